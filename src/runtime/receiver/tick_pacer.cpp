#include "runtime/receiver/tick_pacer.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// The tick of a thread with a low utilization.
constexpr Duration kBaseTickInterval = 500us;
/// The utilization at which the tick reaches its maximum.
constexpr double kHighUtilization = 0.4;
constexpr int kTicksPerRoundTrip = 16;
/// A shorter tick would save few wake-ups.
constexpr Duration kMinTickInterval = 100us;
constexpr Duration kWindow = 10ms;
constexpr std::size_t kBusyInputCount = 4 * kWindow / kBaseTickInterval;

}  // namespace

void TickPacer::record_round(Instant now, std::size_t input_count, Duration cpu_time) {
  if (const Duration elapsed = now - window_start_; elapsed >= kWindow) {
    was_busy_ = input_count_ >= kBusyInputCount && elapsed < 2 * kWindow;
    utilization_ = to_seconds(cpu_time - window_start_cpu_time_) / to_seconds(elapsed);
    window_start_ = now;
    window_start_cpu_time_ = cpu_time;
    input_count_ = 0;
  }
  input_count_ += input_count;
}

Duration TickPacer::get_tick_interval(Duration round_trip_time) const {
  const Duration interval = std::min(
      round_trip_time / kTicksPerRoundTrip,
      std::clamp(from_seconds(to_seconds(kMaxTickInterval) * utilization_ / kHighUtilization),
                 kBaseTickInterval, kMaxTickInterval));
  const bool is_busy = was_busy_ || input_count_ >= kBusyInputCount;
  return is_busy && interval >= kMinTickInterval ? interval : 0s;
}

}  // namespace pullwire
