// What other threads hand to one of a receiver's I/O threads.
#pragma once

#include <poll.h>

#include <atomic>
#include <mutex>

#include "base/datagram.hpp"
#include "receiver/delivery/delivery.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {

/// Copies of datagrams, with a bound on their total size. Not thread-safe.
class DatagramBacklog {
 public:
  /// Returns false, dropping `datagram`, if the backlog is full.
  bool push_datagram(const Datagram& datagram);
  /// The result is valid until the next `push_datagram` or `clear`.
  std::span<const Datagram> get_datagrams();
  bool empty() const { return datagrams_.empty(); }
  void clear();

 private:
  std::vector<Datagram> datagrams_;
  std::vector<std::byte> storage_;
};

/// Thread-safe. A post makes a system call only if the I/O thread is inside `wait_for_input`.
class ShardMailbox {
 public:
  explicit ShardMailbox(UniqueDescriptor wake_descriptor)
      : wake_descriptor_(std::move(wake_descriptor)) {}

  /// Moves the elements of `deliveries`.
  void post_settlements(std::span<std::unique_ptr<Delivery>> deliveries);
  void post_datagram(const Datagram& datagram);
  void wake_thread();
  /// Drops the contents, and everything posted later.
  void close();

  /// Swaps the contents with the arguments, which are empty.
  void take_input(DeliveryList& settlements, DatagramBacklog& datagrams);
  /// Returns at `deadline`, when one of `entries` is ready, or if `wake_thread` or a post was
  /// called since `take_input`. It overwrites `entries[0]`, which is reserved for the mailbox.
  void wait_for_input(std::span<pollfd> entries, Instant deadline);

 private:
  enum class State : std::uint8_t { running, signaled, waiting };

  UniqueDescriptor wake_descriptor_;
  std::atomic<State> state_ = State::running;
  std::mutex mutex_;
  DeliveryList settlements_;
  DatagramBacklog datagrams_;
  bool is_closed_ = false;
};

}  // namespace pullwire
