#include "sender/connection/wait_meter.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxSampleCount = 256;

}  // namespace

void WaitMeter::add_sample(Instant now, const AttachedConnection& connection, bool is_congested) {
  const ConnectionWindowFrame& window = connection.get_window();
  if (window.is_throttled) {
    samples_.clear();
    return;
  }
  SendQueue& queue = connection.get_queue();
  // A message that was admitted after its sample, or revoked, is up to the sender again.
  if (!samples_.empty() && !is_congested && !queue.is_acked(get_waiting_sequence()) &&
      (window.is_open || window.admitted_sequence > get_waiting_sequence())) {
    samples_.clear();
  }
  const std::uint64_t begin = samples_.empty() ? outcome_end_ : samples_.back().end_sequence;
  std::uint64_t end = begin;
  while (const OutgoingMessage* message =
             queue.find_pending_message({end, queue.get_stored_sequence()})) {
    const bool is_refused = !window.is_open && window.admitted_sequence <= message->sequence;
    // Only the first message waits for the receiver's memory; the others wait for that one.
    if (!is_congested && !queue.is_acked(message->sequence) &&
        !(is_refused && samples_.empty() && end == begin)) {
      break;
    }
    end = message->sequence + 1;
  }
  if (end != begin && samples_.size() < kMaxSampleCount) {
    samples_.push_back({now, end});
  }
}

void WaitMeter::record_outcome(Instant now, std::uint64_t end_sequence) {
  if (end_sequence > outcome_end_) {
    outcome_end_ = end_sequence;
    outcome_time_ = now;
  }
  while (!samples_.empty() && samples_.front().end_sequence <= outcome_end_) {
    samples_.pop_front();
  }
}

}  // namespace pullwire
