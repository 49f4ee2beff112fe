// What the emulator measures about itself.
#pragma once

#include "base/time.hpp"
#include "lab/record/histogram.hpp"

namespace pullwire::lab {

/// Covers one direction from t=0. Trivially copyable.
struct DirectionStatistics {
  /// Per packet, from its emulated arrival until it was written to the kernel.
  Histogram lateness;
  /// Per read, the time since the device was last seen empty: an upper bound on the packet's wait.
  Histogram read_wait;
  std::uint64_t read_count = 0;
  std::uint64_t offered_packets = 0;
  std::uint64_t offered_bytes = 0;
  std::uint64_t write_count = 0;
  std::uint64_t written_packets = 0;
  std::uint64_t failed_packets = 0;
  /// The receiving kernel stack runs inside each write.
  Duration write_time{};

  void merge(const DirectionStatistics& other) {
    lateness.merge(other.lateness);
    read_wait.merge(other.read_wait);
    read_count += other.read_count;
    offered_packets += other.offered_packets;
    offered_bytes += other.offered_bytes;
    write_count += other.write_count;
    written_packets += other.written_packets;
    failed_packets += other.failed_packets;
    write_time += other.write_time;
  }
};

}  // namespace pullwire::lab
