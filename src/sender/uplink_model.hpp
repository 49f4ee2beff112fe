// The rate estimate and pacer of one uplink, shared by all connections of a sender.
#pragma once

#include <cstdint>

#include "path/sent_packets.hpp"

namespace pullwire {

/// How fast a run of packets came out of the uplink's bottleneck.
struct RateSample {
  /// Bytes per second at which the run arrived, and at which it was sent.
  double arrival_rate = 0;
  double send_rate = 0;
  /// One-way delay of its last packet above the path's minimum, less the path's jitter.
  Duration queue_delay{};
  Duration round_trip_time{};
  /// False for a run so short that `arrival_rate` is only a lower bound.
  bool is_precise = false;
  /// Whether it lost too many packets for random loss.
  bool has_heavy_loss = false;
};

/// Models the bottleneck as a FIFO queue that drains at the estimated rate. Random loss and idle
/// gaps leave the estimate alone; a growing queue or heavy loss lowers it.
class UplinkModel {
 public:
  /// Returns bytes per second.
  double get_rate() const { return rate_; }
  double get_pacing_rate() const { return rate_ * gain_; }
  /// Returns how long a packet sent now would wait in the bottleneck.
  Duration get_queue_delay(Instant now) const { return std::max(Duration(), drain_time_ - now); }

  /// Returns how many bytes may be sent now, for a burst of up to `burst_time` at the pacing rate.
  std::uint64_t get_allowance(Instant now, Duration burst_time, Duration round_trip_time) const;
  /// Returns when the next burst is due, or kNever if an ack must come first.
  Instant get_next_send_time(Duration burst_time, Duration round_trip_time) const;

  UplinkMark add_packet(Instant now, std::uint32_t wire_size);
  /// Called once per packet, when it is acked or lost.
  void remove_packet(std::uint32_t wire_size) { bytes_in_flight_ -= wire_size; }
  void add_sample(Instant now, const RateSample& sample);

 private:
  static constexpr double kInitialRate = 100_mbit;
  static constexpr double kStartupGain = 2;

  std::uint64_t get_window(Duration round_trip_time) const;

  double rate_ = kInitialRate;
  double gain_ = kStartupGain;
  /// The highest rate that samples support; until there are any, `rate_` is a guess.
  double proven_rate_ = 0;
  bool is_in_startup_ = true;
  Instant drain_time_;
  Instant pacing_time_;
  Instant gain_expiry_;
  Instant busy_start_time_;
  std::uint64_t busy_start_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t bytes_in_flight_ = 0;
};

}  // namespace pullwire
