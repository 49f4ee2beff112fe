#include "sender/session/attached_connection.hpp"

#include <numeric>

namespace pullwire {
namespace {

/// Two full packets. The receiver may wait for their acknowledgement before it sends more.
constexpr std::size_t kOutcomeBytesPerStatus = 1500;
constexpr std::uint64_t kMaxListedPerPacket = 128;
constexpr std::size_t kMaxAnnouncements = 4096;
constexpr Duration kMaxAnnouncementDelay = 1h;
constexpr Duration kAnnouncementMargin = 5ms;
constexpr Duration kAnnouncementLifetime = 100ms;
/// Below this age of the oldest message, a receiver soon learns as much from the age itself.
constexpr Duration kMinAgeForAcceptedSequence = 250ms;

/// Returns the first message that is not stored and was submitted after `time`, or the next one.
std::uint64_t find_unstored_after(const SendQueue& queue, Instant time) {
  std::uint64_t begin = queue.get_stored_sequence();
  for (std::uint64_t end = queue.get_next_sequence(); begin < end;) {
    const std::uint64_t middle = std::midpoint(begin, end);
    if (queue.get_message(middle).submit_time <= time) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace

void AttachedConnection::stop_new_messages() {
  end_sequence_ = std::min(queue_.get_announced_sequence(),
                           window_.is_open ? kMaxCounter : window_.admitted_sequence);
}

std::uint64_t AttachedConnection::get_sendable_end() const {
  const std::uint64_t end_sequence =
      window_.is_open ? end_sequence_ : std::min(window_.admitted_sequence, end_sequence_);
  const std::uint64_t end =
      end_sequence == kMaxCounter ? UINT64_MAX : queue_.get_position(end_sequence);
  const IntervalSet& missing = queue_.get_missing_payloads();
  return missing.empty() ? end : std::min(end, queue_.get_position(missing.front().begin));
}

std::uint64_t AttachedConnection::get_backlog() const {
  return !can_send() ? 0
                     : estimate_wire_size(queue_.count_unsent(get_sendable_end()) +
                                          repairs_.get_queued_bytes());
}

Limiter AttachedConnection::get_limiter(Limiter session_limiter) const {
  const std::uint64_t first_sequence = queue_.get_first_sequence();
  if (first_sequence == queue_.get_next_sequence()) {
    return Limiter::none;
  }
  if (!queue_.has_stored_messages() ||
      queue_.get_message(first_sequence).state == OutgoingMessage::State::answered) {
    return Limiter::storage;
  }
  if (session_limiter == Limiter::no_path) {
    return Limiter::no_path;
  }
  if (queue_.is_acked(first_sequence)) {
    return Limiter::application;
  }
  if (!window_.is_open && window_.admitted_sequence <= first_sequence) {
    return window_.has_loss_report ? Limiter::application : Limiter::memory;
  }
  return session_limiter;
}

std::optional<std::uint64_t> AttachedConnection::apply_window(const ConnectionWindowFrame& window) {
  queue_.set_throttled(window.is_throttled);
  if (std::exchange(window_, window).window_epoch >= window.window_epoch) {
    return std::nullopt;
  }
  queue_.rewind_to(window.revoked_sequence, window.kept_sequences);
  repairs_.clear();
  restart_waiting_list();
  return queue_.get_position(window.revoked_sequence);
}

bool AttachedConnection::count_outcomes(const OutcomesFrame& frame, bool is_retained) {
  has_dropped_outcomes_ |= !is_retained;
  if (!is_retained) {
    return false;
  }
  latest_outcome_index_ = frame.first_index;
  if ((frame.first_index > get_outcome_index() && received_outcomes_.size() >= kMaxOutcomeGaps) ||
      received_outcomes_.insert({frame.first_index, frame.end_index}) == 0) {
    return false;
  }
  for (const OutcomeRun& run : frame.runs) {
    sync_tracker_.add_outcomes(queue_, run.sequences);
    unreported_outcome_bytes_ += run.reply.size() + run.rejection_reason.size();
  }
  return true;
}

bool AttachedConnection::are_outcomes_unreported() const {
  return latest_outcome_index_ > get_outcome_index() ||
         unreported_outcome_bytes_ >= kOutcomeBytesPerStatus;
}

Interval AttachedConnection::find_later_outcomes() const {
  const Interval* range =
      std::ranges::upper_bound(received_outcomes_, latest_outcome_index_, {}, &Interval::end);
  return range != received_outcomes_.end() && range->begin != 0 ? *range : Interval();
}

void AttachedConnection::handle_detach(const DetachFrame& frame) {
  detach_ = frame;
}

const DetachFrame* AttachedConnection::find_final_detach() const {
  // The next attach brings the outcomes that the ledger could not retain.
  const bool is_final = detach_ && (get_outcome_index() >= detach_->final_outcome_index ||
                                    has_dropped_outcomes_ || !queue_.has_stored_messages());
  return is_final ? &*detach_ : nullptr;
}

void AttachedConnection::announce_message(Instant now, std::uint64_t size, Duration delay) {
  if (announcements_.size() < kMaxAnnouncements) {
    announcements_.push_back({size, now + std::clamp(delay, Duration(), kMaxAnnouncementDelay)});
  }
}

void AttachedConnection::finish_announcement() {
  if (!announcements_.empty()) {
    announcements_.pop_front();
  }
}

std::uint64_t AttachedConnection::update_announcements(Instant now, Duration round_trip_time,
                                                       Instant& deadline) {
  while (!announcements_.empty() &&
         now >= announcements_.front().due_time + kAnnouncementLifetime) {
    announcements_.pop_front();
  }
  // Asking one round trip ahead makes the grants arrive when the receiver expects them used.
  std::uint64_t bytes = 0;
  for (std::size_t index = 0; index < announcements_.size(); ++index) {
    const Instant request_time =
        announcements_[index].due_time - round_trip_time - kAnnouncementMargin;
    if (request_time > now) {
      deadline = std::min(deadline, request_time);
      break;
    }
    bytes += estimate_wire_size(announcements_[index].size);
  }
  return bytes;
}

std::uint64_t AttachedConnection::count_syncing_bytes(Instant now, Duration round_trip_time,
                                                      const OutboxWriter::SyncForecast& forecast,
                                                      Instant& deadline) const {
  // A message that was submitted during a commit waits for the next one.
  const std::uint64_t first_sequence = queue_.get_stored_sequence();
  std::uint64_t end_sequence = first_sequence;
  // Credit that arrives before the sync has ended would be spent outside the receiver's schedule.
  Instant request_time = forecast.start_time - round_trip_time;
  for (const std::uint64_t batch_end :
       {find_unstored_after(queue_, forecast.start_time), queue_.get_next_sequence()}) {
    request_time += forecast.duration;
    if (request_time <= now) {
      end_sequence = batch_end;
    } else if (batch_end > end_sequence) {
      deadline = std::min(deadline, request_time);
    }
  }
  const std::uint64_t begin = queue_.get_position(first_sequence);
  const std::uint64_t end = std::min(get_sendable_end(), queue_.get_position(end_sequence));
  return can_send() && end > begin ? estimate_wire_size(end - begin) : 0;
}

std::size_t AttachedConnection::get_data_prefix_size() const {
  return get_id() == 0 ? 0 : 2 + get_varint_size(get_id());
}

void AttachedConnection::write_data_prefix(ByteWriter& writer) const {
  if (get_id() != 0) {
    write_frame(writer, ConnectionFrame{get_id()});
  }
}

Interval AttachedConnection::write_data_frames(Instant now, ByteWriter& writer,
                                               const RepairConditions& conditions,
                                               bool is_congested) {
  write_data_prefix(writer);
  finished_sequences_.clear();
  const Interval positions =
      queue_.write_data_frames(writer, get_sendable_end(), finished_sequences_);
  PW_CHECK(positions.begin != positions.end);
  // While the receiver holds a backlog back, repair would only add to it.
  if (!finished_sequences_.empty() &&
      ((window_.is_open && !is_congested) || queue_.count_unsent(UINT64_MAX) == 0)) {
    for (const std::uint64_t sequence : finished_sequences_) {
      repairs_.protect_message(now, queue_, sequence, conditions);
    }
  }
  return positions;
}

BacklogReport AttachedConnection::take_backlog_report(Instant now, Limiter limiter) {
  if (meter_ == nullptr) {
    return {};
  }
  has_reported_input_ = meter_->has_unsent_input();
  const BacklogReport report = meter_->make_report(now);
  // On a slow line nearly every packet has a status, and a report in each would cost 1% of it.
  const std::array counts = {queue_.get_first_sequence(), report.message_count, report.byte_count};
  if (std::exchange(reported_counts_, counts) == counts && limiter != Limiter::none &&
      now < report_repeat_time_) {
    return {};
  }
  report_repeat_time_ = now + kMaxPollInterval;
  return report;
}

ConnectionStatusFrame AttachedConnection::make_status(Instant now, Limiter session_limiter) {
  status_time_ = now;
  // A connection that keeps sending data does not poll.
  if (now >= cancellation_repeat_time_) {
    cancellation_repeat_time_ = now + kMaxPollInterval;
    queue_.repeat_cancellations();
  }
  has_requested_drain_ = is_draining();
  is_acknowledgement_due_ = false;
  unreported_outcome_bytes_ = 0;
  const Limiter limiter = get_limiter(session_limiter);
  const std::uint64_t first_sequence = queue_.get_first_sequence();
  const Duration oldest_age = first_sequence == queue_.get_next_sequence()
                                  ? Duration()
                                  : now - queue_.get_message(first_sequence).submit_time;
  return {.connection_id = get_id(),
          .outcome_index = get_outcome_index(),
          .completed_sequence = first_sequence,
          .window_epoch = window_.window_epoch,
          .oldest_age = oldest_age,
          .limiter = limiter,
          .requests_drain = is_draining(),
          .later_outcomes = find_later_outcomes(),
          .synced_outcome_index = sync_tracker_.update_synced_index(queue_, get_outcome_index()),
          .acknowledges_loss = acknowledges_loss_,
          .lease_extension = lease_extension_,
          .has_waiting_unordered = queue_.has_waiting_unordered(window_.admitted_sequence),
          .accepted_sequence =
              oldest_age >= kMinAgeForAcceptedSequence ? queue_.get_accepted_sequence() : 0,
          .backlog = take_backlog_report(now, limiter),
          .transfer_nonce = is_draining() ? transfer_nonce_ : 0};
}

bool AttachedConnection::write_report(Instant now, ByteWriter& writer) const {
  if (!is_report_due() ||
      writer.get_remaining() < kMaxFramePrefixSize + 2 * kMaxVarintSize + report_.size()) {
    return false;
  }
  write_frame(writer, GatewayReportFrame{get_id(), now - report_time_, report_});
  return true;
}

bool AttachedConnection::is_waiting_list_due() const {
  if (window_.is_open || !can_send() || end_sequence_ != kMaxCounter) {
    return false;
  }
  const std::uint64_t first = std::max(window_.admitted_sequence, queue_.get_first_sequence());
  const std::uint64_t end = std::min(queue_.get_stored_sequence(), first + kMaxWaitingMessages);
  const std::uint64_t listed = std::max(first, listed_sequence_);
  // While the receiver still has a long list, new entries can wait and share a packet.
  return end > listed && end - listed >= std::min((listed - first) / 2, kMaxListedPerPacket);
}

void AttachedConnection::write_waiting_list(ByteWriter& writer) {
  const std::uint64_t first = std::max(window_.admitted_sequence, queue_.get_first_sequence());
  WaitingFrame frame{.first_sequence = std::max(first, listed_sequence_),
                     .connection_id = get_id()};
  const std::uint64_t end = std::min({queue_.get_stored_sequence(), first + kMaxWaitingMessages,
                                      frame.first_sequence + kMaxListedPerPacket});
  std::size_t max_frame_size = kMaxWaitingHeaderSize;
  for (std::uint64_t sequence = frame.first_sequence; sequence < end; ++sequence) {
    const OutgoingMessage& message = queue_.get_message(sequence);
    const bool is_oversized =
        message.size + message.saved_size > queue_.get_receiver_size_limit() + kMaxUncountedSize;
    const std::size_t saved_count =
        message.saved_size != 0 ? frame.sizes.size() + 1 : frame.saved_sizes.size();
    max_frame_size += kMaxWaitingEntrySize + (is_oversized ? kMaxOversizedEntrySize : 0);
    // The saved sizes follow two counts, which together take no more than one entry.
    if (max_frame_size + (saved_count != 0 ? saved_count + 1 : 0) * kMaxWaitingEntrySize >
        writer.get_remaining()) {
      break;
    }
    if (message.saved_size != 0) {
      frame.saved_sizes.resize(saved_count);
      frame.saved_sizes.back() = message.saved_size;
    }
    if (is_oversized) {
      frame.oversized_messages.push_back(
          {frame.sizes.size(), message.tag, message.fingerprint, message.may_repeat});
    }
    frame.sizes.push_back(message.size);
  }
  if (frame.sizes.empty()) {
    return;
  }
  listed_sequence_ = frame.first_sequence + frame.sizes.size();
  write_frame(writer, frame);
  queue_.mark_announced(listed_sequence_);
}

}  // namespace pullwire
