// Path MTU discovery with padded probes, and detection of a black hole. Sizes are of IP packets.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// Probes cost no credit, so a path earns each one by carrying data. Congestion that is mistaken
/// for a black hole therefore cannot cause a storm of probes, and costs only smaller packets.
class MtuSearch {
 public:
  /// `header_size` is that of the IP and UDP headers.
  explicit MtuSearch(std::uint32_t header_size);

  std::uint32_t get_mtu() const { return mtu_; }
  /// Returns whether the path seems to drop even packets of the base size. It then carries no
  /// data while another path can, so its probes follow a timer.
  bool is_below_base() const { return is_below_base_; }
  /// Counts the large data packets that were lost in that state.
  std::uint64_t get_black_hole_loss_count() const { return black_hole_loss_count_; }
  /// Assumes that until a probe of the base size has arrived.
  void require_base_probe() {
    is_below_base_ = true;
    largest_lost_size_ = base_mtu_;
    probe_time_ = Instant::min();
  }
  /// Without `needs_data`, a probe does not have to be earned.
  Instant get_probe_time(bool needs_data = true) const;
  /// Returns the size of the probe to send now, or 0 if the search has ended.
  std::uint32_t start_probe(Instant now, Duration timeout);

  void handle_packet_acked(Instant now, std::uint32_t size, bool is_probe);
  /// Takes a packet, other than a probe, that was lost although a later one arrived. `now` tells
  /// apart episodes of loss.
  void handle_packet_lost(Instant now, std::uint32_t size);

 private:
  std::uint32_t choose_probe_size() const;

  std::uint32_t base_mtu_;
  std::uint32_t max_mtu_;
  std::uint32_t mtu_;
  std::uint64_t black_hole_loss_count_ = 0;
  bool is_below_base_ = false;
  /// The smallest size that is assumed not to pass.
  std::uint32_t failed_size_;
  std::uint32_t probe_size_ = 0;
  std::uint32_t attempt_count_ = 0;
  Instant probe_time_;
  std::uint64_t bytes_since_probe_ = 0;
  /// Episodes of loss, and the largest packet in them, since a packet that large was acked.
  std::uint32_t loss_episode_count_ = 0;
  std::uint32_t largest_lost_size_ = 0;
  Instant loss_time_;
};

}  // namespace pullwire
