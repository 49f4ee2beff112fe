#include "sender/session/repair_queue.hpp"

#include <cmath>

namespace pullwire {
namespace {

/// The accepted probability that a block loses more packets than it has rows.
constexpr double kResidualProbability = 0.007;
constexpr double kMinLossRate = 0.00005;
constexpr double kMaxOverhead = 0.15;
constexpr double kMaxAllowanceBytes = 256 * 1024;
constexpr std::uint64_t kMaxBlockCount = 6;

/// Losses are taken as Poisson with mean `expected_losses`.
std::size_t choose_row_count(double expected_losses) {
  double term = std::exp(-expected_losses);
  double failure_probability = 1 - term;
  std::size_t count = 0;
  while (failure_probability > kResidualProbability && count < kMaxRepairRows) {
    term *= expected_losses / static_cast<double>(++count);
    failure_probability -= term;
  }
  return count;
}

}  // namespace

bool RepairConditions::may_need_repair() const {
  return latency_target != Duration() && loss_rate >= kMinLossRate;
}

void RepairQueue::protect_message(Instant now, const SendQueue& queue, std::uint64_t sequence,
                                  const RepairConditions& conditions) {
  const OutgoingMessage& message = queue.get_message(sequence);
  allowance_bytes_ = std::min(kMaxAllowanceBytes, allowance_bytes_ + kMaxOverhead * message.size);
  // A timeout takes over a round trip, and the retransmission usually a slower path.
  if (!conditions.may_need_repair() || message.size == 0 ||
      now - message.submit_time + 5 * conditions.round_trip_time / 2 < conditions.latency_target) {
    return;
  }
  const std::uint64_t stride = message.max_fragment_size;
  const std::uint64_t tail_bytes = std::min<std::uint64_t>(
      {message.size, kMaxBlockCount * kMaxBlockSymbols * stride,
       stride + static_cast<std::uint64_t>(conditions.send_rate *
                                           to_seconds(conditions.round_trip_time))});
  // The last block comes first: credit may run out, and its retransmission would take longest.
  const std::uint64_t max_block_bytes = kMaxBlockSymbols * stride;
  for (std::uint64_t count = (tail_bytes + max_block_bytes - 1) / max_block_bytes; count > 0;
       --count) {
    const std::uint64_t offset = message.size - tail_bytes + (count - 1) * max_block_bytes;
    const Interval range = get_block_range(message.size, offset, stride);
    const std::uint64_t block_bytes = range.end - range.begin;
    const std::uint64_t row_bytes = std::min(stride, block_bytes);
    const std::uint64_t packet_count = (block_bytes + stride - 1) / stride;
    std::vector<RepairRow> rows(
        std::min(choose_row_count(static_cast<double>(packet_count) * conditions.loss_rate),
                 static_cast<std::size_t>(allowance_bytes_) / row_bytes));
    for (std::size_t index = 0; index < rows.size(); ++index) {
      rows[index] = {static_cast<std::uint8_t>(index), std::vector<std::byte>(row_bytes)};
    }
    if (!rows.empty()) {
      add_coded_block(message.payload.bytes.subspan(offset, block_bytes), rows);
    }
    for (RepairRow& row : rows) {
      entries_.push_back({sequence, static_cast<std::uint32_t>(offset), std::move(row)});
      queued_bytes_ += row_bytes;
      allowance_bytes_ -= static_cast<double>(row_bytes);
    }
  }
}

std::optional<DataFrame> RepairQueue::peek_frame(const SendQueue& queue) {
  for (; !entries_.empty(); pop_frame()) {
    const Entry& entry = entries_.front();
    if (!queue.is_acked(entry.sequence)) {
      DataFrame frame = queue.make_frame(entry.sequence, entry.offset);
      frame.repair_row = entry.row.index;
      frame.bytes = entry.row.bytes;
      return frame;
    }
  }
  return std::nullopt;
}

void RepairQueue::pop_frame() {
  queued_bytes_ -= std::exchange(entries_.front().row.bytes, {}).size();
  entries_.pop_front();
}

void RepairQueue::clear() {
  while (!entries_.empty()) {
    pop_frame();
  }
}

}  // namespace pullwire
