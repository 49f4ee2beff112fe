// One session at the sender: applies the receiver's packets and runs the transmitters.
#pragma once

#include "path/received_packets.hpp"
#include "sender/session/clock_stop_detector.hpp"
#include "sender/session/control_transmitter.hpp"
#include "sender/session/data_transmitter.hpp"
#include "sender/session/reverted_end.hpp"
#include "wire/session_parameters.hpp"

namespace pullwire {

class SenderSession {
 public:
  SenderSession(Instant now, SenderContext& context, CompletedHandshake handshake,
                const SessionParameters& parameters);

  SessionId get_id() const { return id_; }
  const PeerIdentity& get_peer_identity() const { return *peer_.identity; }
  bool is_exhausted() const { return peer_.protector->is_exhausted(); }
  Duration get_control_interval() const { return state_.window.control_interval; }
  const DelayReport& get_delays() const { return state_.window.delays; }
  /// Returns whether the receiver's link, and not an uplink, limits the latest grant.
  bool is_congested() const { return state_.window.is_congested; }
  Duration get_round_trip_time() const { return state_.paths.get_round_trip_time(); }
  /// Includes the delay that an overloaded receiver has announced.
  Duration get_output_delay() const { return state_.window.output_delay; }
  Duration get_ack_delay() const { return state_.get_ack_delay(); }
  Instant get_start_time() const { return start_time_; }
  /// Returns the latest time from which the receiver may count the lease of a sender with one
  /// address. An attach renews that lease too.
  Instant get_lease_time() const { return std::max(writer_.get_lease_time(), receive_time_); }
  /// Returns when the latest ack arrived, or the start time. An ack would have shown a revert.
  Instant get_ack_time() const { return ack_time_; }
  ConnectionSet& get_connections() { return state_.connections; }
  /// Returns false once every path has timed out since its last ack.
  bool is_answering() const {
    return std::ranges::any_of(state_.paths, [](const auto& path) {
      return !path->is_retired() && path->get_timeout_count() == 0;
    });
  }
  /// Returns since when no path has answered its probes, or kNever.
  Instant get_silence_start() const;
  /// Returns whether data waited for an uplink or credit at the end of the last poll.
  bool is_backlogged() const { return data_.is_backlogged(); }
  /// Returns what limits the data that may be sent: no_path, link_budget or uplink.
  Limiter get_limiter() const { return state_.get_limiter(); }
  void set_routes(Instant now, std::span<const Route> routes) {
    state_.paths.set_routes(now, routes);
  }

  /// Returns the packet, for its outcomes and close frame, or null if it is not valid.
  const ReceiverPacket* handle_datagram(Instant now, const Datagram& datagram);
  /// Once a packet has shown a revert, the session must end without sealing a further packet.
  RevertedEnd get_reverted_end() const { return reverted_end_; }
  /// See AttachedConnection::count_outcomes.
  void count_outcomes(Instant now, AttachedConnection& connection, const OutcomesFrame& frame,
                      bool is_retained);
  /// Until the next valid packet, the paths are probed as those of an idle session.
  void handle_reset_hint() { control_.set_presumed_reset(true); }
  /// Asks for one answer.
  void request_window() { writer_.request_status(); }
  /// Asks for an answer on every path.
  void probe_paths() { control_.request_probes(); }
  /// Returns whether one of those two waits for `poll_transmit`.
  bool has_request() const { return writer_.is_status_due() || control_.are_probes_due(); }
  const PathSet& get_paths() const { return state_.paths; }
  Instant poll_transmit(Instant now, TransmitQueue& output);
  void send_close(Instant now, const Error& error, TransmitQueue& output) {
    control_.send_close(now, error, output);
  }

  void add_statistics(ConnectionStatistics& statistics) const;

 private:
  void handle_duplicate(const Datagram& datagram, const PacketHeader& header);
  bool proves_own_revert(const ReceiverPacket& packet);
  /// Returns the time of the next call.
  Instant count_silent_intervals(Instant now);
  /// `is_in_order` is whether no earlier packet of the receiver is missing.
  void apply_acks(Instant now, const ReceiverPacket& packet, Instant receiver_time,
                  bool is_in_order);
  void apply_window(Instant now, const WindowFrame& window);
  void apply_window(Instant now, const ConnectionWindowFrame& window);

  SenderContext& context_;
  SessionId id_;
  AuthenticatedPeer peer_;
  /// The zero of the session clock.
  Instant start_time_;
  Instant receive_time_;
  Instant ack_time_;
  /// When the first keep-alive after `receive_time_` was due at the latest.
  Instant keep_alive_time_;
  /// The intervals without an answer, of which a pause of the sender adds one, and the last one's
  /// end.
  std::int64_t silent_interval_count_ = 0;
  Instant silence_count_time_ = Instant::min();
  ReceivedPackets received_packets_;
  /// By path index, the next packet number when the latest valid packet arrived.
  std::array<std::uint64_t, kMaxPathCount> sent_ends_{};
  RevertedEnd reverted_end_ = RevertedEnd::none;
  ClockStopDetector clock_stop_detector_;
  SessionState state_;
  SessionWriter writer_;
  DataTransmitter data_;
  ControlTransmitter control_;
};

}  // namespace pullwire
