// Path MTU discovery with padded probes, and detection of a black hole. Sizes are of IP packets.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

class MtuSearch {
 public:
  /// `header_size` is that of the IP and UDP headers.
  MtuSearch(std::uint32_t header_size, Instant first_probe_time);

  std::uint32_t get_mtu() const { return mtu_; }
  Instant get_probe_time() const { return probe_time_; }
  /// Returns the size of the probe to send now, or 0 if the search has ended.
  std::uint32_t start_probe(Instant now, Duration timeout);

  void handle_packet_acked(Instant now, std::uint32_t size, bool is_probe);
  /// Takes packets other than probes. `now` tells apart episodes of loss.
  void handle_packet_lost(Instant now, std::uint32_t size);

 private:
  std::uint32_t choose_probe_size() const;

  std::uint32_t base_mtu_;
  std::uint32_t max_mtu_;
  std::uint32_t mtu_;
  /// The smallest size that is assumed not to pass.
  std::uint32_t failed_size_;
  std::uint32_t probe_size_ = 0;
  std::uint32_t attempt_count_ = 0;
  Instant probe_time_;
  /// Episodes of loss, and the largest packet in them, since a packet that large was acked.
  std::uint32_t loss_episode_count_ = 0;
  std::uint32_t largest_lost_size_ = 0;
  Instant loss_time_;
};

}  // namespace pullwire
