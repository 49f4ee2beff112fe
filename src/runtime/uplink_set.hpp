// The sockets of a sender's uplinks.
#pragma once

#include <array>
#include <optional>

#include "runtime/datagram_writer.hpp"
#include "runtime/logger.hpp"
#include "runtime/sender_poller.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// An uplink whose interface or address is missing has no socket until it appears; meanwhile its
/// datagrams are lost, and the core sees a dead path. Not thread-safe.
class UplinkSet {
 public:
  UplinkSet(SenderCore& core, SenderPoller& poller, const Logger& logger)
      : core_(core), poller_(poller), logger_(logger) {}

  Status add_uplink(Instant now, const Uplink& uplink);
  Status remove_uplink(Instant now, const Uplink& uplink);
  /// Closes every socket, without telling the core.
  void close_sockets();

  /// Returns null if there is no socket.
  const UdpSocket* get_socket(std::uint32_t uplink_index) const { return sockets_[uplink_index]; }
  /// Sends and clears `queue`. After a failure, at most once a second, it opens missing sockets
  /// and replaces those whose interface was recreated.
  void write_datagrams(Instant now, TransmitQueue& queue);

 private:
  struct Entry {
    Uplink uplink;
    std::optional<Address> local_address;
    std::optional<UdpSocket> socket;
    /// The index that the interface had when `socket` was bound to it.
    unsigned interface_index = 0;
    bool is_failure_logged = false;
  };

  std::optional<std::uint32_t> find_uplink(const Uplink& uplink) const;
  void open_socket(std::uint32_t uplink_index);
  void close_socket(std::uint32_t uplink_index);

  SenderCore& core_;
  SenderPoller& poller_;
  const Logger& logger_;
  std::array<std::unique_ptr<Entry>, kMaxPathCount> entries_;
  std::array<const UdpSocket*, kMaxPathCount> sockets_{};
  DatagramWriter writer_;
  Instant next_repair_time_;
};

}  // namespace pullwire
