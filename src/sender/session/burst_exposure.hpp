// The packets that one path had in flight when the receiver reported a burst.
#pragma once

#include <utility>

#include "path/sent_packets.hpp"

namespace pullwire {

/// An ingress rule discards the unscheduled ones among those packets, and only those. The loss of
/// the others, beyond what the path usually loses, is evidence that the rule is missing.
class BurstExposure {
 public:
  const BurstCounts& get_counts() const { return counts_; }
  /// Returns the wire bytes in flight that the rule has probably discarded.
  std::uint64_t get_expendable_bytes() const { return expendable_bytes_; }
  /// Returns whether no packet follows them yet, whose ack would show their fate.
  bool needs_probe() const { return needs_probe_ && expendable_bytes_ != 0; }
  /// Returns, once, whether an unscheduled flight has ended with a loss. If that was at its tail,
  /// no gap shows it to the receiver.
  bool take_tail_loss() { return unscheduled_count_ == 0 && std::exchange(has_tail_loss_, false); }

  /// Sets `is_exposed` of the unresolved packets, if any of them is unscheduled.
  void expose_packets(SentPackets& packets);
  /// The first packet after `expose_packets` is exposed too.
  void add_packet(SentPacket& packet);
  void remove_from_flight(const SentPacket& packet);
  /// Takes a packet that was acked, or lost on a path that works.
  void add_result(const SentPacket& packet, bool is_lost);

 private:
  BurstCounts counts_;
  std::uint64_t expendable_bytes_ = 0;
  /// The latest burst's exposed packets that are not unscheduled, and the lost ones among them.
  std::uint32_t protected_count_ = 0;
  std::uint32_t displaced_count_ = 0;
  /// Bounds the probability that the path itself lost that many.
  double chance_probability_ = 1;
  /// Of the packets that were not exposed. A new path is presumed lossy.
  double usual_count_ = 50;
  double usual_lost_count_ = 1;
  /// Counts those in flight.
  std::uint32_t unscheduled_count_ = 0;
  bool has_tail_loss_ = false;
  bool needs_probe_ = false;
};

}  // namespace pullwire
