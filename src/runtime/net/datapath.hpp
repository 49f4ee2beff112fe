// The interface between an I/O thread and its sockets.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/datagram.hpp"

namespace pullwire {

/// The sockets of one transport that one thread uses. Each call handles a batch, so the interface
/// costs nothing per datagram. Not thread-safe.
class Datapath {
 public:
  /// The datagrams are valid until it returns.
  using BatchHandler = std::function<void(std::span<Datagram>)>;

  virtual ~Datapath() = default;

  /// Reads at most one batch from each socket, without blocking. Returns whether more may wait.
  virtual bool read_datagrams(const BatchHandler& handle_batch) = 0;
  /// Sends the datagrams of its own routes, without blocking. One that cannot be sent is lost.
  virtual void write_datagrams(Instant now, const TransmitQueue& queue) = 0;
  /// Returns the descriptors that become readable with input, unless it registers them itself.
  virtual std::vector<int> list_descriptors() const { return {}; }
  /// Follows a receiver's last write. Closes the sockets that it has opened on the listen port.
  virtual void close_send_sockets() {}
};

using DatapathList = std::vector<std::unique_ptr<Datapath>>;

/// Sends and clears `queue`.
inline void flush_datagrams(Instant now, const DatapathList& datapaths, TransmitQueue& queue) {
  for (const auto& datapath : datapaths) {
    datapath->write_datagrams(now, queue);
  }
  queue.clear();
}

}  // namespace pullwire
