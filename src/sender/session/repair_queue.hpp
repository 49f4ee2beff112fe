// Chooses the messages whose tails get repair frames, and holds those frames until they are sent.
#pragma once

#include "base/ring_buffer.hpp"
#include "sender/messages/send_queue.hpp"
#include "wire/erasure_code.hpp"

namespace pullwire {

/// A repair frame is at most this much larger than a data frame with as many bytes: by its row, the
/// tag and the fingerprint extension.
inline constexpr std::size_t kRepairHeaderExcess =
    1 + kMaxVarintSize + 3 + kMaxFingerprintValueSize;

struct RepairConditions {
  Duration round_trip_time{};
  double loss_rate = 0;
  /// Bytes per second.
  double send_rate = 0;
  /// The latency above which a message is in the receiver's tail; zero turns repair off.
  Duration latency_target{};

  /// Returns whether data packets must leave kRepairHeaderExcess unused.
  bool may_need_repair() const;
};

/// A retransmission costs a round trip. Repair is spent only where that round trip would put the
/// message in the tail, and only on the bytes of its last round trip: earlier losses are
/// retransmitted in time.
class RepairQueue {
 public:
  /// Called when the last byte of `sequence` has been transmitted for the first time.
  void protect_message(Instant now, const SendQueue& queue, std::uint64_t sequence,
                       const RepairConditions& conditions);

  /// Returns the next frame whose message still needs it. It is valid until `pop_frame`.
  std::optional<DataFrame> peek_frame(const SendQueue& queue);
  void pop_frame();
  void clear();
  /// Returns the payload bytes of the queued frames.
  std::uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Entry {
    std::uint64_t sequence = 0;
    std::uint32_t offset = 0;
    RepairRow row;
  };

  RingBuffer<Entry> entries_;
  std::uint64_t queued_bytes_ = 0;
  /// Earned in proportion to the payload sent.
  double allowance_bytes_ = 16 * 1024;
};

}  // namespace pullwire
