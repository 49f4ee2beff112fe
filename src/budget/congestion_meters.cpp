#include "budget/congestion_meters.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

/// A measurement of the queue ends early once it has this many senders.
constexpr std::size_t kFullSenderCount = 16;
/// A train is long enough to outlast the batches of a network card.
constexpr double kMinTrainBytes = 8 * kBaseDatagramSize;
constexpr Duration kMinTrainTime = 2ms;
/// The part of the peak rate above which the link is busy.
constexpr double kBusyFraction = 0.75;

/// Returns the entry of `initial.sender`, which is added if it is new, or nullptr if `entries`
/// is full; further senders would only lengthen the search.
template <typename Entry>
Entry* find_or_add_entry(std::vector<Entry>& entries, const Entry& initial) {
  const auto found = std::ranges::find(entries, initial.sender, &Entry::sender);
  if (found != entries.end()) {
    return &*found;
  }
  return entries.size() < 4 * kFullSenderCount ? &entries.emplace_back(initial) : nullptr;
}

}  // namespace

double get_decay_factor(Duration elapsed, Duration time_constant) {
  return std::exp(-to_seconds(elapsed) / to_seconds(time_constant));
}

Duration get_measurement_timeout(Duration round_trip_time) {
  return std::max<Duration>(100ms, 2 * round_trip_time);
}

void QueueMeter::add_sample(const SenderSample& sample) {
  if (sample.min_queue_delay == Duration::max()) {
    return;
  }
  if (Entry* entry = find_or_add_entry(entries_, {sample.sender, sample.min_queue_delay})) {
    entry->min_delay = std::min(entry->min_delay, sample.min_queue_delay);
    if (sample.has_independent_delay && !std::exchange(entry->is_independent, true)) {
      ++independent_count_;
    }
  }
}

std::optional<Duration> QueueMeter::finish_measurement(Instant now, Duration round_trip_time) {
  const std::size_t count = entries_.size();
  const bool is_valid = independent_count_ >= kMinSenderCount;
  const Duration length = is_valid ? round_trip_time / (count >= kFullSenderCount ? 32 : 2)
                                   : get_measurement_timeout(round_trip_time);
  if (now < start_time_ + length) {
    return std::nullopt;
  }
  Duration delay{};
  if (is_valid) {
    std::ranges::sort(entries_, {}, &Entry::min_delay);
    // The line through the 12.5th and 50th percentiles, extended to the 0th.
    const Duration low_delay = entries_[count / 8].min_delay;
    delay = std::max(Duration(), low_delay - (entries_[count / 2].min_delay - low_delay) / 3);
  }
  entries_.clear();
  independent_count_ = 0;
  start_time_ = now;
  return delay;
}

double CapacityMeter::add_observation(const LinkObservation& observation) {
  const auto bytes = static_cast<double>(observation.data_bytes + observation.control_bytes);
  if (bytes == 0) {
    return 0;
  }
  // The observations of several shards overlap in time.
  const Instant end_time = std::max(train_end_time_, observation.last_arrival_time);
  const double gap_seconds = to_seconds(end_time - std::exchange(train_end_time_, end_time));
  virtual_queue_bytes_ =
      std::clamp(virtual_queue_bytes_ + bytes - kBusyFraction * peak_rate_ * gap_seconds, 0.0,
                 kMinTrainBytes + peak_rate_ * to_seconds(kMinTrainTime));
  train_bytes_ += bytes * std::clamp(to_seconds(observation.last_arrival_time - train_start_time_) /
                                         to_seconds(observation.last_arrival_time -
                                                    observation.first_arrival_time + 1ns),
                                     0.0, 1.0);
  const Duration duration = end_time - train_start_time_;
  if (duration < kMinTrainTime) {
    return 0;
  }
  const double rate = train_bytes_ / to_seconds(duration);
  if (train_bytes_ < kMinTrainBytes && rate >= peak_rate_) {
    return 0;
  }
  peak_rate_ *= get_decay_factor(end_time - std::exchange(peak_time_, end_time), kLinkMemoryTime);
  peak_rate_ = std::max(peak_rate_, rate);
  train_start_time_ = end_time;
  return std::exchange(train_bytes_, 0) >= kMinTrainBytes ? rate : 0;
}

bool CapacityMeter::is_link_busy() const {
  return virtual_queue_bytes_ > kMinTrainBytes * 0.4;
}

void PauseMeter::add_observation(const LinkObservation& observation, Duration min_gap) {
  if (observation.last_arrival_time <= last_arrival_time_) {
    return;
  }
  // A gap within the observation counts only as far as no other shard has reported arrivals.
  const Duration gap = std::max(
      observation.first_arrival_time - last_arrival_time_,
      std::min(observation.max_arrival_gap, observation.last_arrival_time - last_arrival_time_));
  last_arrival_time_ = observation.last_arrival_time;
  if (gap > min_gap) {
    gap_ = gap;
    gap_end_time_ = last_arrival_time_;
  }
}

Duration PauseMeter::take_pause(Duration delay_increase, Duration round_trip_time) {
  // The queue has partly drained before its lower edge is measured.
  const bool is_pause =
      delay_increase > gap_ / 4 && last_arrival_time_ < gap_end_time_ + round_trip_time;
  return is_pause ? std::exchange(gap_, {}) : Duration();
}

void LossMeter::add_loss(const void* sender, double bytes) {
  excess_bytes_ += bytes;
  if (Entry* entry = find_or_add_entry(entries_, {sender, 0})) {
    entry->lost_bytes += bytes;
  }
}

bool LossMeter::detect_excess(std::size_t sender_count, double threshold_bytes) {
  double max_lost_bytes = 0;
  std::size_t affected_count = 0;
  for (const Entry& entry : entries_) {
    max_lost_bytes = std::max(max_lost_bytes, entry.lost_bytes);
    affected_count += entry.lost_bytes > 0 ? 1 : 0;
  }
  const bool is_excessive =
      affected_count >= std::min(kMinSenderCount, sender_count / 2 + 1) &&
      excess_bytes_ - (sender_count >= kMinSenderCount ? max_lost_bytes : 0) > threshold_bytes;
  if (is_excessive || excess_bytes_ <= 0) {
    *this = {};
  }
  return is_excessive;
}

}  // namespace pullwire
