// What a sender's I/O thread waits for.
#pragma once

#include <bitset>

#include "runtime/system.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// An epoll instance with the uplinks' sockets and one timer. Any thread can move the timer
/// without waking the thread that waits. Only `wait_for_input` may overlap other calls.
class SenderPoller {
 public:
  /// Bit `index` is set if that uplink's socket is readable.
  using ReadySet = std::bitset<kMaxPathCount + 1>;

  static Result<SenderPoller> open();

  Status add_socket(int descriptor, std::uint32_t uplink_index);
  void remove_socket(int descriptor);
  /// From `deadline` on, `wait_for_input` returns at once.
  void set_timer(Instant deadline);
  ReadySet wait_for_input(bool may_block) const;

 private:
  UniqueDescriptor epoll_;
  UniqueDescriptor timer_;
  Instant deadline_ = kNever;
};

}  // namespace pullwire
