// The sockets of a sender's uplinks.
#pragma once

#include <array>
#include <optional>

#include "runtime/sender/udp_uplink.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// Returns an ErrorCode::invalid_argument error that names `uplink`.
Error make_uplink_error(const Uplink& uplink, std::string_view cause);

/// Connects the core to the datapaths of each uplink. Not thread-safe.
class UplinkSet {
 public:
  UplinkSet(SenderCore& core, SenderPoller& poller, const Logger& logger, bool is_udp_only)
      : core_(core), poller_(poller), logger_(logger), is_udp_only_(is_udp_only) {}

  /// Without `find_name`, the uplink serves every destination of its IP versions.
  Status add_uplink(Instant now, const Uplink& uplink,
                    decltype(UplinkConfig::find_name) find_name = {},
                    std::optional<bool> is_ipv6_backup = std::nullopt);
  Status remove_uplink(Instant now, const Uplink& uplink);
  /// Closes every socket, without telling the core.
  void close_sockets();

  /// Passes a batch from each socket of the uplink to the core. Returns whether more may wait.
  bool read_datagrams(std::uint32_t uplink_index);
  /// Sends and clears `queue`.
  void write_datagrams(Instant now, TransmitQueue& queue);

 private:
  static constexpr std::size_t kReadBufferCount = 32;

  struct Entry {
    Uplink uplink;
    /// Empty if the index is unused.
    DatapathList datapaths;
  };

  std::optional<std::uint32_t> find_uplink(const Uplink& uplink) const;

  SenderCore& core_;
  SenderPoller& poller_;
  const Logger& logger_;
  const bool is_udp_only_;
  DatagramReader reader_{kReadBufferCount, kMaxDatagramSize};
  std::array<Entry, kMaxPathCount> entries_;
};

}  // namespace pullwire
