// Tells buffer overflow from a path's random loss.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>

namespace pullwire {

/// Overflow stops when the sender backs off, and random loss does not. The loss in the interval
/// after each back-off is therefore the baseline, and only loss well above it is congestion.
class LossClassifier {
 public:
  void count_packets(std::uint64_t arrived_count, std::uint64_t lost_count) {
    arrived_count_ += arrived_count;
    lost_count_ += lost_count;
  }
  /// For a packet that was counted as lost and then arrived.
  void retract_loss() { lost_count_ -= lost_count_ != 0 ? 1 : 0; }

  /// Call once per round trip. Returns the share of packets that overflowed, if any did; the caller
  /// then backs off, and counts no packet that it sent before.
  std::optional<double> finish_round() {
    const std::uint64_t packet_count = arrived_count_ + lost_count_;
    const double loss =
        static_cast<double>(lost_count_) / std::max(1.0, static_cast<double>(packet_count));
    const double excess = loss - baseline_;
    // Random loss comes in runs, so its count varies more than a Poisson count does.
    const double expected_count = baseline_ * static_cast<double>(packet_count);
    const bool is_congested =
        excess > baseline_ / 2 + kMinExcess &&
        static_cast<double>(lost_count_) >=
            expected_count + kMinLossCount + kDeviationFactor * std::sqrt(expected_count);
    if (!is_congested && packet_count < kMinPacketCount) {
      return std::nullopt;
    }
    if (std::exchange(has_backed_off_, is_congested)) {
      baseline_ = std::min(kMaxBaseline, baseline_ + excess / 2);
    } else if (excess < 0) {
      baseline_ += excess / 32;
    }
    arrived_count_ = lost_count_ = 0;
    return is_congested ? std::optional(excess) : std::nullopt;
  }

 private:
  static constexpr double kMinLossCount = 8;
  static constexpr double kDeviationFactor = 6;
  static constexpr std::uint64_t kMinPacketCount = 128;
  static constexpr double kMinExcess = 0.02;
  static constexpr double kMaxBaseline = 0.15;

  std::uint64_t arrived_count_ = 0;
  std::uint64_t lost_count_ = 0;
  double baseline_ = 0;
  bool has_backed_off_ = false;
};

}  // namespace pullwire
