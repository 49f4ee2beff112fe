#include "budget/burst_detector.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr double kMaxCountedBytes = 64e3;
/// How many full-sized messages in excess of the drain fill each bucket.
constexpr double kNearMessageCount = 6;
constexpr double kMinTotalMessageCount = 12;
/// The bucket of all senders holds what the link carries in this part of the detection time.
constexpr double kTotalBucketFraction = 0.17;
/// The near bucket drains at this multiple of its usual inflow.
constexpr double kNearDrainFactor = 2;
constexpr double kAveragingSeconds = 1;

}  // namespace

bool BurstDetector::add_demand(Instant now, std::uint64_t bytes, double share,
                               Duration one_way_delay, Duration detection_time, double link_rate) {
  const double elapsed_seconds = to_seconds(now - std::min(now, update_time_));
  update_time_ = now;
  const double counted_bytes = share * std::min(static_cast<double>(bytes), kMaxCountedBytes);
  const double near_bytes = one_way_delay <= detection_time ? counted_bytes : 0;
  near_rate_ = near_rate_ * std::max(0.0, 1 - elapsed_seconds / kAveragingSeconds) +
               near_bytes / kAveragingSeconds;
  const auto add_to_bucket = [&](double& level, double inflow, double drain_rate, double capacity) {
    level = std::min(2 * capacity, std::max(0.0, level - elapsed_seconds * drain_rate) + inflow);
    return level > capacity;
  };
  const bool is_near_full =
      add_to_bucket(near_level_, near_bytes, kNearDrainFactor * near_rate_ + link_rate / 50,
                    kNearMessageCount * kMaxCountedBytes);
  const bool is_total_full =
      add_to_bucket(total_level_, counted_bytes, link_rate,
                    std::max(kMinTotalMessageCount * kMaxCountedBytes,
                             link_rate * to_seconds(detection_time) * kTotalBucketFraction));
  return is_near_full || is_total_full;
}

}  // namespace pullwire
