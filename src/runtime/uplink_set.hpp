// The sockets of a sender's uplinks.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "runtime/datagram_reader.hpp"
#include "runtime/datagram_writer.hpp"
#include "runtime/logger.hpp"
#include "runtime/sender_poller.hpp"
#include "runtime/silence_detector.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// Returns an ErrorCode::invalid_argument error that names `uplink`.
Error make_uplink_error(const Uplink& uplink, std::string_view cause);

/// An uplink whose interface or address is missing has no socket until it appears; meanwhile its
/// datagrams are lost, and the core sees a dead path. An address that stays silent gets a socket of
/// its own, and with it a new source port, so that the other sessions keep theirs. Not thread-safe.
class UplinkSet {
 public:
  UplinkSet(SenderCore& core, SenderPoller& poller, const Logger& logger)
      : core_(core), poller_(poller), logger_(logger) {}

  /// Without `find_name`, the uplink serves every destination of its IP versions.
  Status add_uplink(Instant now, const Uplink& uplink,
                    decltype(UplinkConfig::find_name) find_name = {});
  Status remove_uplink(Instant now, const Uplink& uplink);
  /// Closes every socket, without telling the core.
  void close_sockets();

  /// Passes a batch from each socket of the uplink to the core. Returns whether more may wait.
  bool read_datagrams(std::uint32_t uplink_index, DatagramReader& reader);
  /// Sends and clears `queue`. After a failure, at most once a second, it opens missing sockets
  /// and replaces those whose interface was recreated.
  void write_datagrams(Instant now, TransmitQueue& queue);

 private:
  struct DedicatedSocket {
    UdpSocket socket;
    Instant send_time;
  };

  struct Entry {
    Uplink uplink;
    std::optional<Address> local_address;
    std::optional<UdpSocket> socket;
    /// The index that the interface had when `socket` was bound to it.
    unsigned interface_index = 0;
    bool is_failure_logged = false;
    SilenceDetector silences;
    /// By remote address.
    std::map<Address, DedicatedSocket> dedicated_sockets;
  };

  std::optional<std::uint32_t> find_uplink(const Uplink& uplink) const;
  /// Returns a socket that the poller watches.
  Result<UdpSocket> create_socket(std::uint32_t uplink_index);
  /// Makes `transmit.route.socket_index` an index into `sockets_`.
  void assign_socket(Instant now, const TransmitQueue& queue, Transmit& transmit);
  void replace_source_port(std::uint32_t uplink_index, const Address& remote);
  void close_unused_sockets(Instant now);
  void open_socket(std::uint32_t uplink_index);
  void close_socket(std::uint32_t uplink_index);

  SenderCore& core_;
  SenderPoller& poller_;
  const Logger& logger_;
  std::array<std::unique_ptr<Entry>, kMaxPathCount> entries_;
  /// The uplinks' main sockets or nulls, then the dedicated ones of the queue being written.
  std::vector<const UdpSocket*> sockets_ = std::vector<const UdpSocket*>(kMaxPathCount);
  DatagramWriter writer_;
  Instant next_repair_time_;
  Instant next_cleanup_time_;
};

}  // namespace pullwire
