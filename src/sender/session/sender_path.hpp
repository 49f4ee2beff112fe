// One path of a session as the sender sees it: packets in flight, delay, loss, MTU and liveness.
#pragma once

#include <memory>

#include "path/delay_estimator.hpp"
#include "path/loss_estimator.hpp"
#include "path/mtu_search.hpp"
#include "sender/congestion/rate_sampler.hpp"
#include "sender/sender_context.hpp"
#include "sender/session/burst_exposure.hpp"
#include "sender/session/keep_alive.hpp"

namespace pullwire {

/// One timeout is usually a lost packet. After this many in a row the path counts as down.
inline constexpr std::uint32_t kTimeoutsOfOutage = 2;

/// How soon a session needs to know the state of a path.
enum class ProbeUrgency : std::uint8_t {
  idle,
  /// The session has traffic, and a path that is at least as fast carries it.
  active,
  /// The session has traffic, and no such path.
  needed,
};

/// Acks return on whichever path is fastest, so the two directions are measured separately.
class SenderPath final : private PacketObserver {
 public:
  /// `initial_round_trip_time` stands in until there are samples. `data_observer` hears of each
  /// packet but the MTU probes.
  SenderPath(std::uint8_t index, const Route& route, SenderContext& context,
             PacketObserver& data_observer, Duration initial_round_trip_time);
  ~SenderPath() override;
  SenderPath(const SenderPath&) = delete;
  SenderPath& operator=(const SenderPath&) = delete;

  std::uint8_t get_index() const { return index_; }
  const Route& get_route() const { return route_; }
  UplinkController& get_uplink() const { return *controller_; }
  bool is_backup() const { return uplink_->config.is_backup_for(route_.remote); }
  std::uint32_t get_mtu() const { return mtu_search_.get_mtu(); }
  MtuSearch& get_mtu_search() { return mtu_search_; }
  bool drops_full_packets() const { return mtu_search_.is_below_base(); }
  std::uint64_t get_next_packet_number() const { return sent_packets_.get_next_number(); }
  /// Returns the cumulative spending of this path's packets of that kind.
  std::uint64_t add_spending(std::uint32_t wire_size, bool is_unscheduled) {
    return (is_unscheduled ? unscheduled_spend_ : spend_) += wire_size;
  }
  const BurstExposure& get_exposure() const { return exposure_; }
  /// The receiver allows no unscheduled packets, so those in flight may have met a burst.
  void expose_packets() { exposure_.expose_packets(sent_packets_); }

  /// Whether its uplink or address was removed. Its numbers continue if it is reassigned.
  bool is_retired() const { return is_retired_; }
  void retire(Instant now);
  void reassign(Instant now, const Route& route);
  /// For the path that carried the handshake.
  void mark_working() {
    is_usable_ = can_reply_ = has_worked_ = true;
    timeout_count_ = 0;
  }
  /// Whether the session's receiver has ever answered on its route.
  bool has_worked() const { return has_worked_; }
  /// Whether unscheduled packets keep being lost, as on a link that granted packets keep full.
  bool drops_unscheduled_packets() const { return unscheduled_loss_count_ > 64; }
  /// Whether statistics list it. A TCP path that has never answered is only an attempt.
  bool is_listed() const { return !is_retired_ && (has_worked_ || !route_.is_tcp); }
  /// Whether packets reach the receiver, and whether they come back.
  bool is_usable() const { return is_usable_; }
  bool can_reply() const { return can_reply_; }
  std::uint32_t get_timeout_count() const { return timeout_count_; }

  /// Returns the time to the receiver and back over `reply_path`, without the sender's own queue.
  Duration get_round_trip_time(const SenderPath& reply_path) const;
  /// Returns that round trip plus the time that a short message is expected to need for repairs.
  Duration get_delivery_time(const SenderPath& reply_path) const;
  /// Returns how long an ack may take without being late, apart from the sender's own queue.
  Duration get_ack_timeout(const SenderPath& reply_path, Duration ack_delay) const;
  double get_loss_rate() const { return losses_.get_long_term_rate(); }
  std::uint64_t get_bytes_in_flight() const { return bytes_in_flight_; }
  std::uint64_t get_acked_bytes() const { return acked_bytes_; }

  /// Sets `packet.uplink_mark` and `packet.ack_deadline`.
  void add_packet(SentPacket packet, Duration ack_timeout);
  /// Notes a packet from the receiver that came over this path.
  void handle_reply(Instant now, Duration one_way_delay);
  void mark_replies_lost() { can_reply_ = false; }
  /// `arrival_time` is that of the frame's highest packet, on the receiver's clock.
  /// Returns whether that packet was not acked before.
  bool handle_ack(Instant now, const AckFrame& frame, Instant arrival_time,
                  const SenderPath& reply_path);
  void handle_trimmed(Instant now, const TrimmedFrame& frame);
  void clip_positions(ConnectionId connection_id, std::uint64_t position) {
    sent_packets_.clip_positions(connection_id, position);
  }

  /// Returns when the oldest unanswered packet times out. `failover_time` is how long another path
  /// would need for the data in flight, if there is one.
  Instant get_timeout(const SenderPath& reply_path, Duration ack_delay,
                      std::optional<Duration> failover_time) const;
  /// Requeues all that is in flight. The path is unusable until an ack shows it has no backlog.
  void handle_timeout(Instant now);
  void detect_losses(Instant now);
  Instant get_loss_deadline() const { return sent_packets_.get_loss_deadline(); }
  bool has_unanswered_packet() const { return sent_packets_.find_oldest_unanswered() != nullptr; }
  /// Returns, once, whether a packet was lost while the path was usable.
  bool take_loss_flag() { return std::exchange(has_new_loss_, false); }

  KeepAlive& get_keep_alive() { return keep_alive_; }
  const KeepAlive& get_keep_alive() const { return keep_alive_; }
  bool has_sent() const { return send_time_ != Instant::min(); }
  /// Returns when its current outage began, or Instant::min().
  Instant get_outage_time() const {
    return has_worked_ && !is_retired_ && timeout_count_ >= kTimeoutsOfOutage ? failure_time_
                                                                              : Instant::min();
  }
  /// Returns when the path needs a probe. The IdleBudget does not delay the first packet after
  /// `outage_time`, which is that of another path.
  Instant get_probe_time(ProbeUrgency urgency, const SenderPath& reply_path, Duration ack_delay,
                         Instant outage_time) const;
  void mark_probe_sent(Instant now);
  /// Returns the frame for the next status if spending was recently written off.
  std::optional<WriteOffFrame> take_write_off();

  PathStatistics get_statistics(const SenderPath& reply_path) const;

  /// The token to echo in the next probe.
  std::optional<std::uint64_t> pending_challenge;

 private:
  void handle_packet_acked(const SentPacket& packet) override;
  void handle_packet_lost(const SentPacket& packet) override;
  void handle_loss_confirmed(const SentPacket& packet) override;
  /// Returns the change of a delay that counts as a new route or queue rather than as jitter.
  Duration get_step_threshold() const;
  void write_off_flight(Instant now);
  void select_controller();

  std::uint8_t index_;
  Route route_;
  SenderContext& context_;
  PacketObserver& data_observer_;
  std::shared_ptr<UplinkState> uplink_;
  /// That of `uplink_`, except on a TCP path.
  std::shared_ptr<UplinkController> controller_;
  Duration initial_round_trip_time_;
  SentPackets sent_packets_;
  DelayEstimator forward_delay_;
  DelayEstimator return_delay_;
  LossEstimator losses_;
  BurstExposure exposure_;
  RateSampler rate_sampler_;
  MtuSearch mtu_search_;
  /// The time of the event being processed, for the observer's methods.
  Instant event_time_;
  Instant send_time_ = Instant::min();
  Instant ack_time_;
  Instant probe_send_time_ = Instant::min();
  /// The first timeout since the last ack.
  Instant failure_time_;
  Instant reassign_time_ = Instant::min();
  KeepAlive keep_alive_;
  /// How far the latest packet's delay exceeded the mean.
  Duration excess_delay_{};
  std::uint64_t bytes_in_flight_ = 0;
  std::uint64_t acked_bytes_ = 0;
  /// One past the last packet that was sent before the path became unusable.
  std::uint64_t overdue_end_ = 0;
  std::uint64_t spend_ = 0;
  std::uint64_t unscheduled_spend_ = 0;
  WriteOffFrame write_off_;
  std::uint32_t write_off_repeat_count_ = 0;
  std::uint32_t timeout_count_ = 0;
  bool is_retired_ = false;
  bool is_usable_ = false;
  bool can_reply_ = false;
  bool has_worked_ = false;
  /// The unscheduled packets that were lost since data was last acknowledged.
  std::uint32_t unscheduled_loss_count_ = 0;
  bool has_new_loss_ = false;
  PathStatistics statistics_;
};

}  // namespace pullwire
