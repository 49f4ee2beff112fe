// Delivers packets to a TUN device at their emulated time.
#pragma once

#include "lab/emulator/direction_statistics.hpp"
#include "lab/emulator/packet_queue.hpp"

namespace pullwire::lab {

/// Emulated time is divided into windows, like a network card's interrupt moderation. The packets
/// of a window are coalesced and written when it ends, so batch sizes do not depend on lateness.
class PacketWriter {
 public:
  PacketWriter(const TunDevice& device, Duration window, DirectionStatistics& statistics)
      : device_(device), window_(window), statistics_(statistics) {}

  DelayQueue& get_queue() { return queue_; }
  /// Returns the end of the earliest window that has a packet, or kNever.
  Instant get_deadline() const;
  /// Writes the packets of that window. Those before `origin` are left out of the statistics.
  void write_next_window(Instant origin);

 private:
  std::size_t coalesce_packets();
  void write_batch(PacketBatch& batch, Instant origin);

  const TunDevice& device_;
  Duration window_;
  DirectionStatistics& statistics_;
  DelayQueue queue_;
  std::vector<Packet> packets_;
  std::vector<PacketBatch> batches_;
};

}  // namespace pullwire::lab
