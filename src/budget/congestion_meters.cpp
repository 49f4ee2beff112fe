#include "budget/congestion_meters.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

/// A measurement of the queue ends early once it has this many senders.
constexpr std::size_t kFullSenderCount = 16;
/// Loss up to this much above the base loss is not congestion.
constexpr double kLossTolerance = 0.02;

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

Duration get_measurement_timeout(Duration round_trip_time) {
  return std::max<Duration>(100ms, 2 * round_trip_time);
}

void QueueMeter::add_sample(const void* sender, Duration delay) {
  if (delay == Duration::max()) {
    return;
  }
  if (Entry* entry = find_or_add_entry(entries_, {sender, delay})) {
    entry->min_delay = std::min(entry->min_delay, delay);
  }
}

std::optional<Duration> QueueMeter::finish_measurement(Instant now, Duration round_trip_time) {
  const std::size_t count = entries_.size();
  const Duration length = count >= kFullSenderCount  ? round_trip_time / 32
                          : count >= kMinSenderCount ? round_trip_time / 2
                                                     : get_measurement_timeout(round_trip_time);
  if (now < start_time_ + length) {
    return std::nullopt;
  }
  Duration delay{};
  if (count >= kMinSenderCount) {
    std::ranges::sort(entries_, {}, &Entry::min_delay);
    // The line through the 12.5th and 50th percentiles, extended to the 0th.
    const Duration low_delay = entries_[count / 8].min_delay;
    delay = std::max(Duration(), low_delay - (entries_[count / 2].min_delay - low_delay) / 3);
  }
  entries_.clear();
  start_time_ = now;
  return delay;
}

void LossMeter::add_sample(const SenderSample& sample, Instant start_time) {
  if (start_time < valid_time_) {
    return;
  }
  arrived_bytes_ += sample.arrived_bytes;
  lost_bytes_ += sample.lost_bytes;
  if (sample.lost_bytes != 0) {
    if (Entry* entry = find_or_add_entry(entries_, {sample.sender, 0})) {
      entry->lost_bytes += sample.lost_bytes;
    }
  }
}

void LossMeter::ignore_until(Instant time) {
  start_round(valid_time_ = std::max(valid_time_, time));
}

void LossMeter::start_round(Instant time) {
  entries_.clear();
  arrived_bytes_ = 0;
  lost_bytes_ = 0;
  start_time_ = time;
}

std::optional<LossMeter::Round> LossMeter::finish_round(Instant now, Duration round_trip_time,
                                                        double base_loss) {
  if (now < start_time_ + round_trip_time / 2) {
    return std::nullopt;
  }
  std::int64_t max_lost_bytes = 0;
  std::size_t sender_count = 0;
  for (const Entry& entry : entries_) {
    max_lost_bytes = std::max(max_lost_bytes, entry.lost_bytes);
    sender_count += entry.lost_bytes > 0 ? 1 : 0;
  }
  const double lost_count =
      std::max(0.0, static_cast<double>(lost_bytes_ - max_lost_bytes) / kBaseDatagramSize);
  const double packet_count = lost_count + static_cast<double>(arrived_bytes_) / kBaseDatagramSize;
  // Random loss comes in runs, so its count varies more than a Poisson count does.
  const double base_count = base_loss * packet_count;
  const bool is_excessive =
      sender_count >= kMinSenderCount &&
      lost_count > 1.5 * base_count + 3 * std::sqrt(base_count) + kLossTolerance * packet_count;
  if (!is_excessive && kLossTolerance * packet_count < static_cast<double>(kMinSenderCount)) {
    return std::nullopt;
  }
  start_round(now);
  return Round{lost_count / packet_count, is_excessive};
}

}  // namespace pullwire
