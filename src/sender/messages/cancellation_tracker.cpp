#include "sender/messages/cancellation_tracker.hpp"

namespace pullwire {

void CancellationTracker::stop_message(std::uint64_t sequence, Cancellation cause) {
  if (const OutgoingMessage& message = queue_.get_message(sequence); !message.is_cancelled) {
    budget_.remove_message(message.get_buffered_size());
    budget_.add_message(0);
  }
  queue_.cancel_message(sequence, cause);
}

void CancellationTracker::cancel_message(Instant now, std::uint64_t sequence, Cancellation cause,
                                         std::uint64_t stored_sequence) {
  if (sequence < queue_.get_next_sequence()) {
    const OutgoingMessage& message = queue_.get_message(sequence);
    if (message.is_cancelled || message.state != OutgoingMessage::State::pending) {
      return;
    }
    stop_message(sequence, cause);
  }
  if (!context_.is_durable) {
    queue_.announce_cancellation(sequence);
  } else if (unsynced_.emplace(sequence, cause).second && sequence < stored_sequence) {
    handle_stored_message(now, sequence);
  }
}

void CancellationTracker::handle_queued_message(Instant now, std::uint64_t sequence,
                                                Cancellation cause) {
  if (is_unsynced(sequence)) {
    stop_message(sequence, unsynced_.at(sequence));
  } else if (cause == Cancellation::expired) {
    // The read may have found this by the time alone.
    cancel_message(now, sequence, cause, sequence + 1);
  } else if (cause == Cancellation::requested) {
    stop_message(sequence, cause);
    queue_.announce_cancellation(sequence);
  }
}

void CancellationTracker::handle_stored_message(Instant now, std::uint64_t sequence) {
  // A request that was stored before its message would cancel the next start's first message.
  if (is_unsynced(sequence)) {
    context_.outbox.add_record(
        now, connection_index_,
        {name_, StoredCancelRequest{{sequence, sequence + 1}, unsynced_.at(sequence)}});
  }
}

void CancellationTracker::handle_synced_request(const StoredCancelRequest& request) {
  unsynced_.erase(request.sequences.begin);
  queue_.announce_cancellation(request.sequences.begin);
}

Instant CancellationTracker::expire_messages(Instant now) {
  if (expiries_.empty()) {
    return kNever;
  }
  const std::uint64_t time = context_.read_expiry_clock();
  queue_.set_expiry_clock(now, time);
  while (!expiries_.empty() && expiries_.begin()->first <= time) {
    cancel_message(now, expiries_.extract(expiries_.begin()).value().second, Cancellation::expired,
                   queue_.get_stored_sequence());
  }
  // The wall clock may be stepped meanwhile.
  return expiries_.empty()
             ? kNever
             : now + std::chrono::microseconds(std::min(expiries_.begin()->first - time,
                                                        to_microseconds(kMaxPollInterval)));
}

}  // namespace pullwire
