#include "budget/overflow_detector.hpp"

#include <algorithm>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

/// The part of all bytes that the ingress may drop.
constexpr double kLossTolerance = 0.003;
/// A policer drops without a busy link. Loss this far above the random loss counts at any time.
constexpr double kPolicerLoss = 0.15;
/// A packet that has queued for less than this did not follow a drop at a full buffer.
constexpr Duration kMinBufferTime = 100us;
/// The base loss is the mean over this many bytes.
constexpr double kBaseLossBytes = 1e6;

}  // namespace

void OverflowDetector::discard_gaps() {
  gaps_.clear();
  buffer_meter_ = policer_meter_ = {};
}

bool OverflowDetector::detect_overflow(double arrived_bytes, const LinkState& link) {
  double lost_bytes = 0;
  for (const SenderSample& gap : gaps_) {
    const auto gap_bytes = static_cast<double>(gap.lost_bytes);
    lost_bytes += gap_bytes;
    policer_meter_.add_loss(gap.sender, gap_bytes);
    if (link.is_busy && gap.min_queue_delay > kMinBufferTime) {
      buffer_meter_.add_loss(gap.sender, gap_bytes);
    }
  }
  gaps_.clear();
  const double bytes = arrived_bytes + std::max(0.0, lost_bytes);
  // Heavy loss is random only if it has persisted at a lower delivery rate.
  random_loss_ =
      std::min(base_loss_,
               link.is_load_reduced ? 2 * kPolicerLoss : std::max(random_loss_, kPolicerLoss / 2));
  policer_meter_.add_tolerance(bytes * (random_loss_ + kPolicerLoss));
  buffer_meter_.add_tolerance(bytes * ((link.is_busy ? 1.5 * base_loss_ : 0) + kLossTolerance));
  if (!link.is_busy) {
    base_loss_bytes_ = std::clamp(base_loss_bytes_, kBaseLossBytes / 10, kBaseLossBytes) + bytes;
    base_loss_ = std::max(0.0, base_loss_ + (lost_bytes - base_loss_ * bytes) / base_loss_bytes_);
  }
  // Loss elsewhere comes in runs, so the more there is of it, the more its sum varies.
  const double threshold_bytes =
      kBaseDatagramSize * (6 + 200 * base_loss_) + link.flight_bytes / 100;
  // A stall loses about a round trip of packets once; a policer goes on.
  return buffer_meter_.detect_excess(link.sender_count, threshold_bytes) ||
         policer_meter_.detect_excess(link.sender_count,
                                      3 * threshold_bytes + 1.5 * link.flight_bytes);
}

}  // namespace pullwire
