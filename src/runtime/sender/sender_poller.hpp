// What a sender's threads wait for.
#pragma once

#include <bitset>

#include "runtime/os/system.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// The uplinks' sockets and one timer. Their events go to the thread that consumes the outcomes
/// while it waits here, and otherwise to the I/O thread, which saves a wake-up for each outcome.
/// Any thread can move the timer without waking either. See journal/sender-wake-ups.md.
///
/// The waits and `wake_consumer` may overlap other calls; the rest is not thread-safe.
class SenderPoller {
 public:
  /// Bit `index` is set if that uplink's socket is readable. The last bit is the timer's.
  using ReadySet = std::bitset<kMaxPathCount + 2>;
  /// The index of the socket that reports changes of the routing table.
  static constexpr std::uint32_t kRoutingIndex = kMaxPathCount;

  static Result<SenderPoller> open();

  /// A stream is reported once for each change, also when it has become writable.
  Status add_socket(int descriptor, std::uint32_t uplink_index, bool is_stream = false);
  void remove_socket(int descriptor);
  /// From `deadline` on, the waits return at once.
  void set_timer(Instant deadline);
  /// Returns the last argument of `set_timer`.
  Instant get_timer() const { return deadline_; }

  ReadySet wait_on_io_thread(bool may_block) const;
  /// Whether the kernel has the system call that `wait_on_consumer_thread` needs.
  bool supports_consumer_wait() const { return supports_consumer_wait_; }
  /// The I/O thread is not told of the returned events, so the caller must handle all of them.
  ReadySet wait_on_consumer_thread(Instant deadline) const;
  /// Ends the current or the next `wait_on_consumer_thread`.
  void wake_consumer() const { set_event_descriptor(wake_descriptor_); }

 private:
  UniqueDescriptor consumer_epoll_;
  UniqueDescriptor thread_epoll_;
  UniqueDescriptor timer_;
  UniqueDescriptor wake_descriptor_;
  Instant deadline_ = kNever;
  bool supports_consumer_wait_ = false;
};

}  // namespace pullwire
