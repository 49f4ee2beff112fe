#include "sender/messages/send_queue.hpp"

#include <ranges>

#include "base/prefetch.hpp"
#include "store/log/crc32c.hpp"

namespace pullwire {
namespace {

/// Overtaking a shorter backlog only spends the credit that was granted for that backlog.
constexpr std::uint64_t kMinOvertakenBytes = 64_KiB;
/// Each overtaking message splits the backlog's intervals, whose number every packet pays for.
constexpr std::size_t kMaxOvertakenIntervalCount = 1024;
constexpr std::size_t kMinCompactedCount = 64;

Interval get_positions(const OutgoingMessage& message) {
  return {message.position, message.position + SendQueue::kHeaderPositions + message.size};
}

/// Returns the first index below `count` for which `is_before` is false, or `count`.
template <typename Predicate>
std::size_t find_partition_index(std::size_t count, const Predicate& is_before) {
  const auto indexes = std::views::iota(std::size_t{0}, count);
  return static_cast<std::size_t>(std::ranges::partition_point(indexes, is_before) -
                                  indexes.begin());
}

}  // namespace

std::uint64_t SendQueue::PositionSet::count_within(Interval positions) const {
  if (intervals_.empty() ||
      (positions.begin <= intervals_.front().begin && positions.end >= intervals_.back().end)) {
    return count_;
  }
  if (positions.end <= intervals_.front().begin) {
    return 0;
  }
  std::uint64_t count = 0;
  for (auto part = std::ranges::upper_bound(intervals_, positions.begin, {}, &Interval::end);
       part != intervals_.end() && part->begin < positions.end; ++part) {
    count += std::min(part->end, positions.end) - std::max(part->begin, positions.begin);
  }
  return count;
}

std::uint64_t SendQueue::PositionSet::insert(Interval positions) {
  const std::uint64_t added_count = intervals_.insert(positions);
  count_ += added_count;
  return added_count;
}

void SendQueue::PositionSet::erase(Interval positions) {
  if (const std::uint64_t erased_count = count_within(positions); erased_count != 0) {
    count_ -= erased_count;
    intervals_.erase(positions);
  }
}

std::size_t SendQueue::find_index(std::uint64_t sequence) const {
  // Unless there is a gap after the message, its distance from the end gives its index.
  const std::uint64_t distance = next_sequence_ - std::min(sequence, next_sequence_);
  const std::size_t index = messages_.size() - std::min<std::uint64_t>(distance, messages_.size());
  if (index == messages_.size() || messages_[index].sequence >= sequence) {
    return index;
  }
  return find_partition_index(
      messages_.size(), [&](std::size_t other) { return messages_[other].sequence < sequence; });
}

std::size_t SendQueue::find_index_at_position(std::uint64_t position) const {
  const std::size_t index = find_index(cursor_sequence_);
  if (index < messages_.size() && position >= messages_[index].position &&
      position < get_positions(messages_[index]).end) {
    return index;
  }
  return find_partition_index(messages_.size(), [&](std::size_t other) {
    return get_positions(messages_[other]).end <= position;
  });
}

const OutgoingMessage& SendQueue::get_message(std::uint64_t sequence) const {
  const std::size_t index = find_index(sequence);
  return index < messages_.size() && messages_[index].sequence == sequence ? messages_[index]
                                                                           : absent_message_;
}

std::uint32_t SendQueue::get_fingerprint(std::uint64_t sequence) const {
  const OutgoingMessage& message = get_message(sequence);
  return &message != &absent_message_ ? message.fingerprint.value
                                      : compacted_fingerprints_.get_value(sequence);
}

OutgoingMessage& SendQueue::access_message(std::uint64_t sequence) {
  const std::size_t index = find_index(sequence);
  PW_CHECK(index < messages_.size() && messages_[index].sequence == sequence);
  return messages_[index];
}

OutgoingMessage* SendQueue::find_pending_message(Interval sequences) {
  for (std::size_t index = find_index(sequences.begin);
       index < messages_.size() && messages_[index].sequence < sequences.end; ++index) {
    if (messages_[index].state == OutgoingMessage::State::pending) {
      return &messages_[index];
    }
  }
  return nullptr;
}

IntervalSet SendQueue::get_pending_sequences() const {
  IntervalSet sequences;
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    if (messages_[index].state == OutgoingMessage::State::pending) {
      sequences.insert_value(messages_[index].sequence);
    }
  }
  return sequences;
}

const OutgoingMessage* SendQueue::find_unreported_message() const {
  for (std::size_t index = find_index(unreported_sequence_); index < messages_.size(); ++index) {
    const OutgoingMessage& message = messages_[index];
    if (!message.is_silent && message.state != OutgoingMessage::State::completed) {
      return &message;
    }
    unreported_sequence_ = message.sequence + 1;
  }
  return nullptr;
}

std::uint64_t SendQueue::get_position(std::uint64_t sequence) const {
  const std::size_t index = find_index(sequence);
  return index < messages_.size() ? messages_[index].position : end_position_;
}

void SendQueue::push_message(OutgoingMessage message) {
  message.sequence = next_sequence_++;
  message.size = static_cast<std::uint32_t>(message.payload.bytes.size());
  message.position = end_position_;
  message.fingerprint.previous_value = std::exchange(last_fingerprint_, message.fingerprint.value);
  end_position_ += kHeaderPositions + message.size;
  if (message.is_ordered) {
    message.unordered_run = std::exchange(unordered_run_, 0);
  } else {
    unordered_run_ = std::min<std::uint32_t>(unordered_run_ + 1, kMaxPendingMessages);
  }
  messages_.push_back(std::move(message));
}

void SendQueue::skip_to(std::uint64_t sequence) {
  if (sequence > next_sequence_) {
    PW_CHECK(stored_sequence_ == next_sequence_);
    stored_sequence_ = next_sequence_ = sequence;
    unordered_run_ = 0;
    last_fingerprint_ = 0;
  }
}

void SendQueue::cancel_message(std::uint64_t sequence, Cancellation cause) {
  OutgoingMessage& message = access_message(sequence);
  mark_acked(get_positions(message));
  // `size` stays, because waiting lists must agree with frames that are still in flight.
  message.payload = {};
  message.is_cancelled = true;
  erase_unloaded(sequence);
  message.is_silent |= cause == Cancellation::none;
  message.cancellation = cause;
  if (cause == Cancellation::none) {
    // The outbox drops this fingerprint, so it must not replace earlier ones at the receiver.
    message.fingerprint.value = 0;
  }
}

void SendQueue::announce_cancellation(std::uint64_t sequence) {
  if (get_message(sequence).state == OutgoingMessage::State::pending) {
    cancellations_.insert_value(sequence);
    unsent_cancellations_.insert_value(sequence);
  }
}

void SendQueue::write_cancel_frames(ByteWriter& writer, ConnectionId connection_id) {
  while (has_unsent_cancellations() && writer.get_remaining() >= kMaxCancelFrameSize) {
    const auto [begin, max_end] = unsent_cancellations_.front();
    const bool may_repeat = get_message(begin).may_repeat;
    const bool has_fingerprint = get_message(begin).fingerprint.value != 0;
    std::uint64_t end = begin + 1;
    while (end < std::min(max_end, begin + kMaxCancelledMessages) &&
           get_message(end).may_repeat == may_repeat && !stream_starts_.contains(end) &&
           (get_message(end).fingerprint.value != 0) == has_fingerprint) {
      ++end;
    }
    const MessageFingerprint fingerprint{get_message(end - 1).fingerprint.value,
                                         get_message(begin).fingerprint.previous_value};
    write_frame(writer, CancelFrame{connection_id, {begin, end}, may_repeat, fingerprint});
    unsent_cancellations_.erase({begin, end});
    mark_announced(end);
  }
}

void SendQueue::mark_next_stored() {
  const OutgoingMessage& message = access_message(stored_sequence_++);
  if (message.is_cancelled) {
    if (message.is_silent || message.cancellation == Cancellation::none) {
      announce_cancellation(message.sequence);
    }
    return;
  }
  const Interval positions = get_positions(message);
  const bool may_overtake =
      !message.is_ordered || !unsent_.get_intervals().find_first({0, ordered_end_position_});
  const bool overtakes =
      may_overtake &&
      unsent_.get_count() > std::max<std::uint64_t>(kMinOvertakenBytes, 4ULL * message.size) &&
      urgent_.get_count() < unsent_.get_count() &&
      unsent_.get_intervals().size() < kMaxOvertakenIntervalCount;
  (overtakes ? urgent_ : unsent_).insert(positions);
  if (message.is_ordered) {
    ordered_end_position_ = positions.end;
  } else {
    unordered_.insert_value(message.sequence);
  }
}

void SendQueue::mark_answered(std::uint64_t sequence) {
  OutgoingMessage& message = access_message(sequence);
  message.state = OutgoingMessage::State::answered;
  erase_unloaded(sequence);
  if (!message.is_ordered) {
    unordered_.erase({sequence, sequence + 1});
  }
  if (message.is_cancelled) {
    cancellations_.erase({sequence, sequence + 1});
    unsent_cancellations_.erase({sequence, sequence + 1});
  }
  message.payload = {};
  mark_acked(get_positions(message));
}

void SendQueue::mark_completed(std::uint64_t sequence) {
  access_message(sequence).state = OutgoingMessage::State::completed;
  ++completed_count_;
  while (!messages_.empty() && messages_.front().state == OutgoingMessage::State::completed) {
    messages_.pop_front();
    --completed_count_;
  }
  if (completed_count_ > std::max(kMinCompactedCount, messages_.size() / 2)) {
    const std::uint64_t first_sequence = messages_.front().sequence;
    compacted_fingerprints_.erase_chunks(
        {0, first_sequence}, [=](SequenceRange chunk) { return chunk.end > first_sequence; });
    for (std::size_t count = messages_.size(); count != 0; --count) {
      OutgoingMessage message = std::move(messages_.front());
      messages_.pop_front();
      if (message.state != OutgoingMessage::State::completed) {
        messages_.push_back(std::move(message));
      } else if (message.sequence < first_sequence + kRetainedFingerprintCount) {
        compacted_fingerprints_.set_value(message.sequence, message.fingerprint.value);
      }
    }
    completed_count_ = 0;
  }
}

void SendQueue::erase_unloaded(std::uint64_t sequence) {
  if (has_unloaded_messages()) {
    unloaded_.erase({sequence, sequence + 1});
    missing_payloads_.erase({sequence, sequence + 1});
  }
}

void SendQueue::unload_payload(std::uint64_t sequence) {
  OutgoingMessage& message = access_message(sequence);
  message.payload = {};
  message.is_unloaded = true;
  unloaded_.insert_value(sequence);
  // A message that was already cancelled when it was pushed is never acked, and has no payload.
  if (!message.is_cancelled && !is_acked(sequence)) {
    missing_payloads_.insert_value(sequence);
  }
}

void SendQueue::reload_payload(std::uint64_t sequence, std::optional<SharedPayload> payload) {
  OutgoingMessage& message = access_message(sequence);
  message.is_unloaded = false;
  erase_unloaded(sequence);
  if (payload) {
    message.payload = std::move(*payload);
  } else {
    message.is_cancelled = true;
    mark_acked(get_positions(message));
    announce_cancellation(sequence);
  }
}

const OutgoingMessage* SendQueue::find_loaded_message(std::uint64_t sequence) {
  const OutgoingMessage* message = find_pending_message({sequence, stored_sequence_});
  while (message != nullptr && message->is_unloaded) {
    message =
        find_pending_message({unloaded_.find_absent(message->sequence + 1), stored_sequence_});
  }
  return message;
}

std::uint64_t SendQueue::count_unsent(std::uint64_t end_position) const {
  return urgent_.count_within({0, end_position}) + unsent_.count_within({0, end_position});
}

Instant SendQueue::find_oldest_unsent_time(std::uint64_t end_position) const {
  std::uint64_t position = end_position;
  for (const PositionSet* set : {&urgent_, &unsent_}) {
    position =
        set->get_count() == 0 ? position : std::min(position, set->get_intervals().front().begin);
  }
  return position < end_position ? messages_[find_index_at_position(position)].submit_time : kNever;
}

DataFrame SendQueue::make_message_frame(const OutgoingMessage& message, std::uint32_t offset,
                                        bool is_whole_message) const {
  if (offset == 0 && !is_whole_message && !message.checksum) {
    message.checksum = extend_crc32c(0, message.payload.bytes);
  }
  std::optional<std::uint64_t> deadline_us;
  if (message.expiry_time != 0) {
    deadline_us = message.expiry_time - std::min(message.expiry_time, expiry_clock_) +
                  to_microseconds(std::max(expiry_clock_time_ - session_start_time_, Duration()));
  }
  return {.sequence = message.sequence,
          .message_size = message.size,
          .offset = offset,
          .tag = message.tag,
          .unordered_run = message.unordered_run,
          .is_ordered = message.is_ordered,
          .may_repeat = message.may_repeat,
          .has_headers = message.has_headers,
          .extensions = offset == 0
                            ? encode_extensions(deadline_us, message.fingerprint,
                                                is_whole_message ? std::nullopt : message.checksum,
                                                extension_buffer_)
                            : std::span<const std::byte>(),
          .saved_size = message.saved_size};
}

DataFrame SendQueue::make_frame(std::uint64_t sequence, std::uint32_t offset) const {
  return make_message_frame(get_message(sequence), offset, false);
}

Interval SendQueue::write_data_frames(ByteWriter& writer, std::uint64_t end_position,
                                      std::vector<std::uint64_t>& finished_sequences) {
  PositionSet& source = urgent_.get_intervals().find_first({0, end_position}) ? urgent_ : unsent_;
  const std::optional<Interval> available = source.get_intervals().find_first({0, end_position});
  if (!available) {
    return {};
  }
  std::uint64_t position = available->begin;
  for (std::size_t index = find_index_at_position(position); position < available->end; ++index) {
    OutgoingMessage& message = messages_[index];
    cursor_sequence_ = message.sequence;
    const Interval positions = get_positions(message);
    const std::uint64_t payload_position = positions.begin + kHeaderPositions;
    const std::uint64_t begin = std::max(position, payload_position);
    const auto offset = static_cast<std::uint32_t>(begin - payload_position);
    DataFrame frame = make_message_frame(message, offset, true);
    if (offset == 0 && (available->end < positions.end ||
                        get_header_size(frame) + message.size > writer.get_remaining())) {
      frame = make_message_frame(message, offset, false);
    }
    const std::size_t header_size = get_header_size(frame);
    if (writer.get_remaining() <= header_size) {
      break;
    }
    position =
        std::min({available->end, positions.end, begin + writer.get_remaining() - header_size});
    frame.bytes = message.payload.bytes.subspan(frame.offset, position - begin);
    write_frame(writer, frame);
    mark_announced(message.sequence + 1);
    // The next frame's bytes load while this packet is encrypted.
    prefetch_successor(message.payload.bytes, frame.offset, frame.bytes.size());
    message.max_fragment_size =
        std::max(message.max_fragment_size, static_cast<std::uint32_t>(frame.bytes.size()));
    if (position != positions.end) {
      break;
    }
    if (!std::exchange(message.was_transmitted, true)) {
      finished_sequences.push_back(message.sequence);
    }
  }
  source.erase({available->begin, position});
  return {available->begin, position};
}

void SendQueue::mark_acked(Interval positions) {
  acked_.insert(positions);
  urgent_.erase(positions);
  unsent_.erase(positions);
}

std::uint64_t SendQueue::mark_lost(Interval positions) {
  std::uint64_t count = 0;
  for (std::uint64_t begin = acked_.find_absent(positions.begin); begin < positions.end;
       begin = acked_.find_absent(begin)) {
    const std::optional<Interval> acked = acked_.find_first({begin, positions.end});
    const std::uint64_t end = acked ? acked->begin : positions.end;
    count += urgent_.insert({begin, end});
    begin = end;
  }
  return count;
}

void SendQueue::rewind_to(std::uint64_t sequence, const IntervalSet& kept_sequences) {
  repeat_cancellations();
  visit_pending_messages({sequence, stored_sequence_}, [&](const OutgoingMessage& message) {
    if (message.is_cancelled ||
        (kept_sequences.contains(message.sequence) && is_acked(message.sequence))) {
      return;
    }
    const Interval positions = get_positions(message);
    // The receiver has it from an earlier attach, and would ignore its frames.
    if (kept_sequences.contains(message.sequence) && message.may_repeat &&
        message.sequence < get_announced_sequence()) {
      mark_acked(positions);
      missing_payloads_.erase({message.sequence, message.sequence + 1});
      return;
    }
    message.checksum.reset();
    if (message.is_unloaded) {
      missing_payloads_.insert_value(message.sequence);
    }
    acked_.erase(positions);
    urgent_.erase(positions);
    unsent_.insert(positions);
  });
}

void SendQueue::end_session(bool was_drained) {
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    OutgoingMessage& message = messages_[index];
    message.may_repeat |= std::exchange(message.was_transmitted, false) && !was_drained;
  }
  rewind_to(0);
}

bool SendQueue::is_acked(std::uint64_t sequence) const {
  const OutgoingMessage& message = get_message(sequence);
  return message.state != OutgoingMessage::State::pending ||
         acked_.find_absent(message.position) >= get_positions(message).end;
}

}  // namespace pullwire
