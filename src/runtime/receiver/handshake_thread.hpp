// One of a receiver's threads for TLS handshakes.
#pragma once

#include <condition_variable>
#include <mutex>

#include "handshake/handshake_server.hpp"
#include "runtime/net/datapath.hpp"
#include "runtime/receiver/shard_mailbox.hpp"

namespace pullwire {

/// Drives one HandshakeServer. Its public methods are thread-safe, except `start` and `stop`.
class HandshakeThread {
 public:
  /// Called on the handshake thread; must not block.
  struct Callbacks {
    std::function<void(HandshakeThread&, IncomingHandshake)> handle_incoming;
    std::function<void(const HandshakeFailure&)> handle_failure;
  };

  /// The references outlive this object.
  HandshakeThread(TlsEngine& engine, RandomSource& random, DatapathList datapaths,
                  Callbacks callbacks);

  void start();
  void stop();

  /// Copies `datagram`, or drops it if the backlog is full.
  void post_datagram(const Datagram& datagram);
  void post_reply(std::uint64_t handshake_id, std::vector<std::byte> reply);

 private:
  using Replies = std::vector<std::pair<std::uint64_t, std::vector<std::byte>>>;

  void run_loop();

  HandshakeServer server_;
  const DatapathList datapaths_;
  const Callbacks callbacks_;

  std::mutex mutex_;
  std::condition_variable condition_;
  DatagramBacklog datagrams_;
  Replies replies_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace pullwire
