// The ingress queue if every sender had a large message at the same moment.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "budget/delay_profile.hpp"

namespace pullwire {

/// A fluid model. A sender's standing credit arrives after its one-way delay. Its early rate and
/// its ordinary traffic go on until the withdrawal has reached it and the last of them has arrived.
class BurstModel {
 public:
  /// `link_rate` is in bytes per second. `round_trip_times` is sorted and not empty.
  BurstModel(std::span<const Duration> round_trip_times, const DelayProfile& profile,
             double link_rate);

  /// Returns the largest standing credit per sender, up to `max_share`, that queues at most
  /// `max_queue_bytes`.
  double find_standing_share(double max_share, double max_queue_bytes) const;
  /// Returns the largest DelayProfile::distant_early_rate, up to `max_rate`, that queues at most
  /// `max_queue_bytes` together with `standing_share`.
  double find_early_rate(double max_rate, double standing_share, double max_queue_bytes) const;

 private:
  /// The start or the end of one sender's arrivals.
  struct Event {
    double seconds = 0;
    double early_weight = 0;
    bool is_start = false;
  };

  double get_peak_queue(double standing_share, double early_rate) const;

  double link_rate_;
  std::vector<Event> events_;
};

/// The same burst if its messages have one size, so that some senders complete them. It has time
/// bins instead of events, so that it can be extended by one sender at a time.
class SizedBurstModel {
 public:
  static constexpr std::size_t kBinCount = 128;
  using Queues = std::array<double, kBinCount>;

  /// `message_bytes` excludes the standing credit that is given to `add_sender`. `profile` must
  /// outlive the model.
  SizedBurstModel(const DelayProfile& profile, double link_rate, double message_bytes);

  /// Adds a sender's standing credit, early rate and ordinary traffic.
  void add_sender(Duration round_trip_time, double standing_bytes);
  /// Returns whether all arrivals of such a sender fall into the bins.
  bool covers_sender(Duration round_trip_time) const;
  /// Lets a sender that was added send its message at `path_rate` instead of its early rate.
  void add_completion(Duration round_trip_time, double path_rate);
  /// Returns the peak of the queue in each bin, in bytes.
  Queues compute_queues() const;

 private:
  /// Returns the bin in which the last packet before the withdrawal arrives, or kBinCount.
  std::size_t get_end_index(Duration round_trip_time) const;
  std::size_t get_start_index(Duration round_trip_time) const;
  /// Adds `sign` times the arrivals of a message that is sent at `rate` until the withdrawal. The
  /// bytes of `burst_time` leave at once.
  void add_arrivals(Duration round_trip_time, double rate, Duration burst_time, double sign);

  const DelayProfile* profile_;
  double link_rate_;
  double message_bytes_;
  Duration bin_length_;
  double sender_count_ = 0;
  /// The change of the burst's bytes per bin, from the previous bin.
  std::array<double, kBinCount + 2> arrival_steps_{};
  /// The senders whose ordinary traffic ends in each bin.
  std::array<double, kBinCount + 1> end_counts_{};
};

}  // namespace pullwire
