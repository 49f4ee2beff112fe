// The receiver's state for one handshake.
#pragma once

#include "handshake/address_token.hpp"
#include "handshake/tls_exchange.hpp"

namespace pullwire {

/// Has no timer: it transmits new fragments once, and again only when the client probes.
class ServerHandshake {
 public:
  enum class Phase : std::uint8_t {
    negotiating,
    awaiting_reply,
    /// TLS has ended. The reply or the alert is kept for retransmission.
    closing,
  };

  /// `engine` and `tokens` outlive it.
  ServerHandshake(std::uint64_t client_id, std::uint32_t state_id, TlsEngine& engine,
                  const AddressTokenIssuer& tokens)
      : engine_(&engine), tokens_(&tokens), client_id_(client_id), state_id_(state_id) {}
  ServerHandshake(const ServerHandshake&) = delete;
  ServerHandshake& operator=(const ServerHandshake&) = delete;

  /// Returns whether the packet shows that the handshake is advancing.
  bool handle_packet(Instant now, const HandshakePacket& packet, const Datagram& datagram,
                     bool is_validated);
  bool has_work() const { return phase_ == Phase::negotiating && channel_.has_input(); }
  /// Whether it has done the work for the hello.
  bool has_begun() const { return exchange_.has_value(); }
  /// Does the TLS work. Returns the sender, without a `handshake_id`, when its request is complete.
  Result<std::optional<IncomingHandshake>> process_input();
  /// Requires Phase::awaiting_reply.
  Status send_reply(std::span<const std::byte> reply);
  void transmit_packets(Instant now, TransmitQueue& output);

  Phase get_phase() const { return phase_; }
  std::uint32_t get_state_id() const { return state_id_; }
  /// Whether a packet has carried a valid token.
  bool is_validated() const { return current_route_index_.has_value(); }
  bool is_finished() const { return phase_ == Phase::closing && channel_.is_acknowledged(); }
  std::size_t get_buffered_size() const;

 private:
  struct ServerRoute {
    Route route;
    AddressToken token{};
    /// The bytes that the amplification limit still allows.
    std::size_t allowance = 0;
    std::uint32_t client_timestamp = 0;
    Instant arrival_time;
    std::uint16_t next_fragment_index = 0;
    bool is_validated = false;
    bool is_answer_due = false;
  };

  std::size_t find_or_add_route(Instant now, const Route& route);
  void transmit_on_route(Instant now, ServerRoute& route, TransmitQueue& output);
  void close_session();

  TlsEngine* engine_;
  const AddressTokenIssuer* tokens_;
  std::uint64_t client_id_;
  std::uint32_t state_id_;
  Phase phase_ = Phase::negotiating;
  FragmentChannel channel_;
  /// Created by the first `process_input`, so that a queued handshake takes little memory.
  std::optional<TlsExchange> exchange_;
  std::vector<ServerRoute> routes_;
  /// The validated route on which the client last made progress or probed.
  std::optional<std::size_t> current_route_index_;
};

}  // namespace pullwire
