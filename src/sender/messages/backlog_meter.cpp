#include "sender/messages/backlog_meter.hpp"

namespace pullwire {
namespace {

/// Keeps the report short. A receiver counts much less than this.
constexpr std::uint64_t kMaxBlockedBytes = 256_MiB;

}  // namespace

BacklogMeter::BacklogMeter(const SendQueue& queue, const MessageBacklog& backlog,
                           const RecoveredConnection& recovered)
    : queue_(queue),
      backlog_(backlog),
      message_count_(recovered.pending_messages.count_values()),
      byte_count_(recovered.backlog.byte_count),
      next_sequence_(recovered.next_sequence) {}

void BacklogMeter::add_message(Instant now, std::uint64_t size) {
  ++message_count_;
  ++next_sequence_;
  byte_count_ += size;
  accept_time_ = now;
  if (blockage_) {
    blockage_->accepted_bytes += size;
    blockage_->unrefused_bytes += size;
    // An application that is still behind would have been refused again.
    if (2 * blockage_->unrefused_bytes > byte_count_) {
      blockage_.reset();
    }
  }
}

void BacklogMeter::record_refusal() {
  const Instant oldest_time = find_oldest_time();
  if (blockage_) {
    blockage_->unrefused_bytes = 0;
  } else if (oldest_time < accept_time_) {
    blockage_ = {
        .start_time = accept_time_,
        .input_rate = static_cast<double>(byte_count_) / to_seconds(accept_time_ - oldest_time)};
  }
}

std::uint64_t BacklogMeter::estimate_blocked_bytes(Instant now) const {
  // An application that reports its input needs no estimate.
  if (!blockage_ || has_unsent_input()) {
    return 0;
  }
  const double bytes = blockage_->input_rate * to_seconds(now - blockage_->start_time) -
                       static_cast<double>(blockage_->accepted_bytes);
  return static_cast<std::uint64_t>(std::clamp<double>(bytes, 0, kMaxBlockedBytes));
}

void BacklogMeter::remove_message(std::uint64_t size) {
  byte_count_ = --message_count_ == 0 ? 0 : byte_count_ - std::min(byte_count_, size);
}

void BacklogMeter::set_input(Instant now, const InputBacklog& input) {
  input_ = {std::min(input.message_count, kMaxBacklogCount),
            std::min(input.byte_count, kMaxBacklogCount)};
  const bool is_empty = input.message_count == 0 && input.oldest_age <= Duration();
  input_time_ = is_empty ? kNever : now - std::clamp(input.oldest_age, Duration(), kMaxBacklogAge);
}

Instant BacklogMeter::find_oldest_time() const {
  if (const OutgoingMessage* message = queue_.find_unreported_message()) {
    return message->original_submit_time;
  }
  return message_count_ == 0 || backlog_.empty() ? kNever : backlog_.get_first_original_time();
}

BacklogReport BacklogMeter::make_report(Instant now) const {
  if (message_count_ == 0 && !has_unsent_input()) {
    return {};
  }
  return {.message_count = std::min(message_count_ + input_.message_count, kMaxBacklogCount),
          .byte_count = std::min(byte_count_ + input_.byte_count, kMaxBacklogCount),
          .oldest_age =
              std::min(now - std::min({now, find_oldest_time(), input_time_}), kMaxBacklogAge),
          .sequence_count = has_unsent_input() ? 0 : next_sequence_ - queue_.get_first_sequence(),
          .blocked_bytes = estimate_blocked_bytes(now)};
}

}  // namespace pullwire
