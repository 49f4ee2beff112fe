// The UDP sockets of one of a sender's uplinks.
#pragma once

#include <map>

#include "runtime/logger.hpp"
#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "runtime/net/datapath.hpp"
#include "runtime/sender/sender_poller.hpp"
#include "runtime/sender/silence_detector.hpp"

namespace pullwire {

/// What the sockets of one uplink are bound to.
struct UplinkBinding {
  /// Its `Route::socket_index`.
  std::uint32_t index = 0;
  std::string interface;
  std::optional<Address> local_address;
  /// Names the uplink in the log.
  std::string description;
};

/// An uplink whose interface or address is missing has no socket until it appears; meanwhile its
/// datagrams are lost, and the core sees a dead path. An address that stays silent gets a socket of
/// its own, and with it a new source port, so that the other sessions keep theirs.
class UdpUplink final : public Datapath {
 public:
  UdpUplink(UplinkBinding binding, SenderPoller& poller, DatagramReader& reader,
            const Logger& logger);
  ~UdpUplink() override { close_sockets(); }

  bool read_datagrams(const BatchHandler& handle_batch) override;
  /// After a failure, at most once a second, it opens a missing socket or replaces one whose
  /// interface was recreated.
  void write_datagrams(Instant now, const TransmitQueue& queue) override;

 private:
  struct DedicatedSocket {
    UdpSocket socket;
    Instant send_time;
    /// An earlier socket, which stays open until `close_time` to detect late replies.
    std::optional<UdpSocket> replaced_socket;
    Instant close_time;
    /// Whether `socket` has had a reply.
    bool has_reply = false;
  };

  /// Returns a socket that the poller watches.
  Result<UdpSocket> create_socket();
  /// Makes `transmit.route.socket_index` an index into `write_sockets_`.
  void assign_socket(Instant now, const TransmitQueue& queue, Transmit& transmit);
  void replace_source_port(Instant now, const Address& remote);
  /// Returns to `socket`, which is `socket_` or the `replaced_socket` of `remote`.
  void restore_source_port(const Address& remote, const UdpSocket* socket);
  void close_socket(std::optional<UdpSocket>& socket);
  void close_unused_sockets(Instant now);
  unsigned look_up_interface_index() const;
  void open_socket();
  void close_sockets();

  const UplinkBinding binding_;
  SenderPoller& poller_;
  DatagramReader& reader_;
  const Logger& logger_;
  std::optional<UdpSocket> socket_;
  /// The index that the interface had when `socket_` was bound to it.
  unsigned interface_index_ = 0;
  bool is_failure_logged_ = false;
  SilenceDetector silences_;
  /// By remote address.
  std::map<Address, DedicatedSocket> dedicated_sockets_;
  /// This uplink's part of the queue being written, and its sockets.
  std::vector<Transmit> transmits_;
  std::vector<const UdpSocket*> write_sockets_;
  DatagramWriter writer_;
  Instant next_repair_time_;
  Instant next_cleanup_time_;
};

}  // namespace pullwire
