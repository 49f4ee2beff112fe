#include "path/mtu_search.hpp"

#include <algorithm>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kEthernetMtu = 1500;
constexpr std::uint32_t kSearchGranularity = 16;
constexpr std::uint32_t kMaxAttempts = 3;
constexpr std::uint32_t kBlackHoleEpisodes = 3;
constexpr Duration kSearchInterval = 120s;

}  // namespace

MtuSearch::MtuSearch(std::uint32_t header_size, Instant first_probe_time)
    : base_mtu_(kBaseDatagramSize + header_size),
      max_mtu_(kMaxDatagramSize + header_size),
      mtu_(base_mtu_),
      failed_size_(max_mtu_ + 1),
      probe_time_(first_probe_time) {}

std::uint32_t MtuSearch::start_probe(Instant now, Duration timeout) {
  // A jumbo probe fails on most paths, so it gets one attempt.
  if (attempt_count_ == (probe_size_ > kEthernetMtu ? 1 : kMaxAttempts)) {
    failed_size_ = probe_size_;
    attempt_count_ = 0;
  }
  probe_size_ = choose_probe_size();
  if (probe_size_ == 0) {
    failed_size_ = max_mtu_ + 1;
    probe_time_ = now + kSearchInterval;
  } else {
    ++attempt_count_;
    probe_time_ = now + timeout;
  }
  return probe_size_;
}

std::uint32_t MtuSearch::choose_probe_size() const {
  if (mtu_ >= kEthernetMtu) {
    return mtu_ < max_mtu_ && failed_size_ > max_mtu_ ? max_mtu_ : 0;
  }
  if (failed_size_ > kEthernetMtu) {
    return kEthernetMtu;
  }
  return failed_size_ > mtu_ + kSearchGranularity ? (mtu_ + failed_size_) / 2 : 0;
}

void MtuSearch::handle_packet_acked(Instant now, std::uint32_t size, bool is_probe) {
  if (size >= largest_lost_size_) {
    loss_episode_count_ = 0;
  }
  // After a pause of the receiver, the ack may be for a size that the search has given up.
  if (is_probe && size > mtu_) {
    mtu_ = size;
    failed_size_ = failed_size_ > size ? failed_size_ : max_mtu_ + 1;
    attempt_count_ = 0;
    probe_time_ = now;
  }
}

void MtuSearch::handle_packet_lost(Instant now, std::uint32_t size) {
  if (size <= base_mtu_ || size > mtu_) {
    return;
  }
  largest_lost_size_ = loss_episode_count_ == 0 ? size : std::max(largest_lost_size_, size);
  if (loss_episode_count_ == 0 || now != loss_time_) {
    ++loss_episode_count_;
  }
  loss_time_ = now;
  if (loss_episode_count_ >= kBlackHoleEpisodes) {
    *this = MtuSearch(base_mtu_ - kBaseDatagramSize, now);
  }
}

}  // namespace pullwire
