// One of a receiver's I/O threads.
#pragma once

#include <functional>
#include <mutex>

#include "receiver/receiver_shard.hpp"
#include "runtime/net/datapath.hpp"
#include "runtime/os/resident_memory.hpp"
#include "runtime/receiver/inbox.hpp"

namespace pullwire {

/// Drives one ReceiverShard. Its public methods are thread-safe, except `start` and `stop`.
class ShardThread {
 public:
  struct HandshakeSinks {
    std::function<void(const Datagram&)> post_datagram;
    std::function<void(HandshakeReply)> post_reply;
  };

  /// The references outlive this object.
  ShardThread(std::uint32_t index, ReceiverShard& shard, DatapathList datapaths, Inbox& inbox,
              StoreExecutor& executor, ResidentMemory& resident_memory,
              HandshakeSinks handshake_sinks);

  void start();
  /// The thread takes what the application has settled so far, and then ends the ownerships.
  void end_ownerships();
  /// Ends the thread and closes the shard. Returns whether the shard was drained.
  bool stop();

  /// Calls `function(shard, now)` while the I/O thread is not using the shard.
  template <typename Function>
  auto inspect_shard(const Function& function) {
    const std::lock_guard lock(mutex_);
    return function(shard_, read_clock());
  }

  /// As `inspect_shard`; the I/O thread then acts on the change.
  template <typename Function>
  auto update_shard(const Function& function) {
    const std::lock_guard lock(mutex_);
    mailbox_.wake_thread();
    return function(shard_, read_clock());
  }

 private:
  void run_loop();
  /// Both return the number of inputs.
  std::size_t handle_mailbox();
  std::size_t read_sockets(Instant end_time);
  /// Returns the datagrams that remain after it has queued many messages.
  std::span<Datagram> dispatch_datagrams(std::span<Datagram> datagrams);
  void dispatch_datagram(Instant now, const Datagram& datagram);
  /// Passes on the complete messages, and returns the time of the next call.
  Instant produce_output();
  /// Requires `mutex_`. Returns whether the shard was given a result.
  bool start_store_requests(Instant now);

  const std::uint32_t index_;
  const DatapathList datapaths_;
  Inbox& inbox_;
  ShardMailbox& mailbox_;
  StoreExecutor& executor_;
  ResidentMemory& resident_memory_;
  const HandshakeSinks handshake_sinks_;

  /// Guards `shard_`; never held across a socket call or a store call that may block.
  std::mutex mutex_;
  ReceiverShard& shard_;

  // Used by the I/O thread only.
  TransmitQueue output_;
  DatagramBacklog forwarded_;
  DeliveryList settlements_;
  std::vector<Event> events_;
  /// The thread's CPU time when its previous output was ready, and the time that sending it took.
  Duration cpu_time_{};
  Duration send_time_{};
  Duration round_trip_time_{};
  /// For `Inbox::notify_application`.
  Duration poll_interval_{};

  std::atomic<bool> is_ending_ownerships_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace pullwire
