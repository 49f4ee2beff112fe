// One TLS session of a sender, with whichever of its routes' servers answers first.
#pragma once

#include "base/random.hpp"
#include "handshake/route_schedule.hpp"
#include "handshake/tls_exchange.hpp"

namespace pullwire {

/// The client drives all retransmission: the server only answers.
class ClientAttempt {
 public:
  /// The references outlive it. `schedule` loses no route meanwhile.
  ClientAttempt(Instant now, const std::string& receiver_name, RouteSchedule& schedule,
                std::span<const std::byte> request, TlsEngine& engine, RandomSource& random);
  ClientAttempt(const ClientAttempt&) = delete;
  ClientAttempt& operator=(const ClientAttempt&) = delete;

  /// As in ClientHandshake.
  bool handle_datagram(Instant now, const Datagram& datagram);
  Instant poll_transmit(Instant now, TransmitQueue& output);
  std::uint64_t get_client_id() const { return client_id_; }
  bool has_response() const { return response_time_.has_value(); }
  bool can_resume(Instant now) const;
  void resume(Instant now, std::span<const std::byte> request);
  /// Call it after `poll_transmit`, which sends the last acknowledgement.
  std::optional<Result<CompletedHandshake>> take_result();

  /// The address of the server that the attempt used, if one has answered.
  std::optional<Address> get_server_address() const;
  /// After a failure, whether the server may nevertheless have accepted the request.
  bool is_request_exposed() const { return is_request_exposed_; }

 private:
  struct ClientRoute {
    Route route;
    AddressToken token{};
    /// The client's timestamp when `token` arrived.
    std::uint32_t token_timestamp = 0;
    std::uint16_t next_fragment_index = 0;
    bool is_packet_due = true;
    bool is_probe_due = false;
    bool omits_fragments = false;
    bool is_contacted = false;
  };

  void handle_version_mismatch(Instant now, const HandshakePacket& packet, ClientRoute& route);
  void handle_retry(Instant now, const HandshakePacket& packet, Instant arrival_time,
                    ClientRoute& route);
  void handle_server_data(Instant now, const HandshakePacket& packet, Instant arrival_time,
                          ClientRoute& route);
  void select_route(ClientRoute& route, const HandshakePacket& packet, Instant arrival_time);
  void process_input();
  void handle_timeout(Instant now);
  /// Reduces the packets of a timeout, since repeated loss may come from an overloaded link.
  void limit_retransmissions(Instant now);
  void restart_timer(Instant now);
  /// Whether UDP has had its time, so that the TCP routes and the policy's fallbacks may be used.
  bool is_stalled(Instant now) const;
  void transmit_packets(Instant now, ClientRoute& route, TransmitQueue& output);
  void finish_with_error(ErrorCode code, std::string_view predicate);
  std::uint32_t get_timestamp(Instant time) const;

  TlsEngine* engine_;
  RandomSource* random_;
  RouteSchedule* schedule_;
  std::string receiver_name_;
  std::uint64_t client_id_;
  std::uint32_t state_id_ = 0;
  FragmentChannel channel_;
  TlsExchange exchange_;
  std::vector<ClientRoute> routes_;
  ClientRoute* current_route_ = nullptr;
  /// Set by a repeated retry on the current route, until the next timeout.
  bool is_server_full_ = false;
  bool has_current_route_answered_ = false;

  Instant start_time_;
  Instant progress_time_;
  Instant timeout_time_;
  std::optional<Instant> response_time_;
  Duration round_trip_time_{};
  /// The longest round trip so far, or the longest lateness of the timer.
  Duration max_answer_delay_{};
  unsigned timeout_count_ = 0;
  /// When and where fragments that were lost repeatedly are next sent over UDP.
  Instant retransmission_time_;
  std::optional<std::size_t> retransmission_index_;

  std::optional<Result<CompletedHandshake>> result_;
  bool is_request_exposed_ = false;
  bool is_finished_ = false;
};

}  // namespace pullwire
