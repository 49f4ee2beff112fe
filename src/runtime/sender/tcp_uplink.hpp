// The TCP connections of one of a sender's uplinks.
#pragma once

#include "runtime/net/tcp_stream.hpp"
#include "runtime/sender/udp_uplink.hpp"

namespace pullwire {

/// A datagram opens the connection of its route. When one fails, the next datagram opens another,
/// and the core sees lost packets and a new source port. See journal/tcp-paths.md.
class TcpUplink final : public Datapath {
 public:
  /// Of the open connections, by remote address.
  using SendStates = std::map<Address, SendState>;

  TcpUplink(UplinkBinding binding, SenderPoller& poller, std::shared_ptr<SendStates> send_states)
      : binding_(std::move(binding)), poller_(poller), send_states_(std::move(send_states)) {}
  ~TcpUplink() override;

  bool read_datagrams(const BatchHandler& handle_batch) override;
  void write_datagrams(Instant now, const TransmitQueue& queue) override;

 private:
  struct Destination {
    std::optional<TcpStream> stream;
    /// When the first datagram was written to `stream` since one arrived.
    Instant unanswered_time = kNever;
    /// The bytes of `stream` that the peer's kernel has acknowledged, with 1 for the SYN.
    std::uint64_t acked_bytes = 0;
    /// The first failure since a datagram arrived.
    Instant failure_time = kNever;
    Instant retry_time;
    bool needs_small_segments = false;
  };

  /// Returns nothing after a failure, which to the core is a dead path.
  std::optional<TcpStream> open_stream(const Route& route, bool needs_small_segments);
  /// Also updates `send_states_`, and closes a stream that has failed.
  void flush_stream(Instant now, Destination& destination);
  void close_stream(Instant now, Destination& destination);

  const UplinkBinding binding_;
  SenderPoller& poller_;
  const std::shared_ptr<SendStates> send_states_;
  std::map<Address, Destination> destinations_;
  StreamInput input_;
};

}  // namespace pullwire
