#include "budget/burst_model.hpp"

#include <algorithm>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// The part of the link that ordinary traffic is assumed to take, in equal parts per sender. A
/// lower value shortens the tail and risks drops in a burst; see journal/early-rate.md.
constexpr double kOrdinaryLoad = 0.7;

/// Returns the largest value up to `high`, within 2%, that `is_allowed` accepts, or 0.
template <typename Predicate>
double find_largest(double high, Predicate is_allowed) {
  double low = 0;
  while (high - low > 1 + low / 64) {
    const double middle = (low + high) / 2;
    (is_allowed(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

BurstModel::BurstModel(std::span<const Duration> round_trip_times, const DelayProfile& profile,
                       double link_rate)
    : link_rate_(link_rate), events_(2 * round_trip_times.size()) {
  const std::size_t count = round_trip_times.size();
  for (std::size_t index = 0; index < count; ++index) {
    const Duration round_trip_time = round_trip_times[index];
    const double weight = profile.get_early_weight(round_trip_time);
    events_[index] = {to_seconds(round_trip_time / 2), weight, true};
    events_[count + index] = {to_seconds(round_trip_time + profile.withdrawal_time), weight, false};
  }
  std::ranges::inplace_merge(events_, events_.begin() + std::ssize(round_trip_times), {},
                             &Event::seconds);
}

double BurstModel::get_peak_queue(double standing_share, double early_rate) const {
  const double ordinary_rate = 2 * kOrdinaryLoad * link_rate_ / static_cast<double>(events_.size());
  double growth_rate = (kOrdinaryLoad - 1) * link_rate_;
  double queue_bytes = 0;
  double peak_bytes = 0;
  double seconds = 0;
  for (const Event& event : events_) {
    queue_bytes = std::max(0.0, queue_bytes + growth_rate * (event.seconds - seconds));
    seconds = event.seconds;
    const double rate = early_rate * event.early_weight;
    if (event.is_start) {
      queue_bytes += standing_share + rate * to_seconds(kEarlyBucketTime);
      growth_rate += rate;
    } else {
      growth_rate -= rate + ordinary_rate;
    }
    peak_bytes = std::max(peak_bytes, queue_bytes);
  }
  return peak_bytes;
}

double BurstModel::find_standing_share(double max_share, double max_queue_bytes) const {
  return find_largest(max_share,
                      [&](double share) { return get_peak_queue(share, 0) <= max_queue_bytes; });
}

double BurstModel::find_early_rate(double max_rate, double standing_share,
                                   double max_queue_bytes) const {
  return find_largest(max_rate, [&](double rate) {
    return get_peak_queue(standing_share, rate) <= max_queue_bytes;
  });
}

}  // namespace pullwire
