#include "budget/burst_model.hpp"

#include <algorithm>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// The part of the link that ordinary traffic is assumed to take, in equal parts per sender. A
/// lower value shortens the tail and risks drops in a burst; see journal/early-rate.md.
constexpr double kOrdinaryLoad = 0.7;
/// The same for completion credit, whose messages arrive before any ordinary traffic has stopped.
constexpr double kCompletionLoad = 0.8;
/// About what a sender's pacer transmits at once.
constexpr Duration kPacingBurstTime = 1ms;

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

SizedBurstModel::SizedBurstModel(const DelayProfile& profile, double link_rate,
                                 double message_bytes)
    : profile_(&profile),
      link_rate_(link_rate),
      message_bytes_(message_bytes),
      bin_length_((profile.distant_round_trip_time * 3 / 2 + profile.withdrawal_time) /
                      static_cast<int>(kBinCount) +
                  1ns) {}

std::size_t SizedBurstModel::get_end_index(Duration round_trip_time) const {
  return std::min<std::size_t>(kBinCount,
                               (round_trip_time + profile_->withdrawal_time) / bin_length_);
}

std::size_t SizedBurstModel::get_start_index(Duration round_trip_time) const {
  return std::min<std::size_t>(kBinCount, round_trip_time / 2 / bin_length_);
}

bool SizedBurstModel::covers_sender(Duration round_trip_time) const {
  return get_end_index(round_trip_time) < kBinCount;
}

void SizedBurstModel::add_arrivals(Duration round_trip_time, double rate, Duration burst_time,
                                   double sign) {
  const std::size_t start_index = get_start_index(round_trip_time);
  const double first_bytes = std::min(message_bytes_, rate * to_seconds(burst_time));
  const double bin_bytes = rate * to_seconds(bin_length_);
  const double bin_count =
      std::min(static_cast<double>(get_end_index(round_trip_time) - start_index),
               (message_bytes_ - first_bytes) / (bin_bytes + 1));
  const auto whole_count = static_cast<std::size_t>(bin_count);
  const double last_bytes = (bin_count - static_cast<double>(whole_count)) * bin_bytes;
  arrival_steps_[start_index] += sign * (first_bytes + bin_bytes);
  arrival_steps_[start_index + 1] -= sign * first_bytes;
  arrival_steps_[start_index + whole_count] -= sign * (bin_bytes - last_bytes);
  arrival_steps_[start_index + whole_count + 1] -= sign * last_bytes;
}

void SizedBurstModel::add_sender(Duration round_trip_time, double standing_bytes) {
  const std::size_t start_index = get_start_index(round_trip_time);
  arrival_steps_[start_index] += standing_bytes;
  arrival_steps_[start_index + 1] -= standing_bytes;
  add_arrivals(round_trip_time, profile_->get_early_rate(round_trip_time), kEarlyBucketTime, 1);
  ++end_counts_[get_end_index(round_trip_time)];
  ++sender_count_;
}

void SizedBurstModel::add_completion(Duration round_trip_time, double path_rate) {
  add_arrivals(round_trip_time, profile_->get_early_rate(round_trip_time), kEarlyBucketTime, -1);
  add_arrivals(round_trip_time, path_rate, kPacingBurstTime, 1);
}

SizedBurstModel::Queues SizedBurstModel::compute_queues() const {
  const double link_bytes = link_rate_ * to_seconds(bin_length_);
  double ordinary_count = sender_count_;
  double burst_bytes = 0;
  double queue_bytes = 0;
  Queues queues{};
  for (std::size_t index = 0; index < kBinCount; ++index) {
    burst_bytes += arrival_steps_[index];
    // The burst's bytes may all arrive at the start of their bin.
    queues[index] = queue_bytes + burst_bytes;
    queue_bytes =
        std::max(0.0, queue_bytes + burst_bytes +
                          link_bytes * (kCompletionLoad * ordinary_count / sender_count_ - 1));
    ordinary_count -= end_counts_[index];
  }
  return queues;
}

}  // namespace pullwire
