// Which member each lane of a group prefers. See journal/lanes.md.
#pragma once

#include "base/time.hpp"
#include "pullwire/members.hpp"

namespace pullwire {

/// Returns the indexes of `members`, the preferred one first. A member is first for a share of all
/// senders and slots that follows its weight, and a change of one member moves no lane between two
/// others. Draining members come last.
std::vector<std::size_t> rank_members(const std::vector<GroupMember>& members,
                                      std::uint64_t sender_hash, std::uint32_t slot);

/// The number of different rankings that a sender's lanes use: lane `i` has that of the *slot*
/// `i % width`. The width is a power of two that follows the offered load, so that a lightly loaded
/// sender needs few sessions and a heavily loaded one spreads over the members.
class LaneWidth {
 public:
  /// The load is measured over this time.
  static constexpr Duration kWindow = 10s;
  /// The width halves after this time below a quarter of the rate that would double it.
  static constexpr Duration kShrinkDelay = 5min;

  /// The width doubles when the load exceeds `slot_rate` bytes per second and slot.
  LaneWidth(Instant now, std::uint32_t lane_count, std::uint64_t slot_rate)
      : lane_count_(lane_count), slot_rate_(slot_rate), window_start_(now), load_time_(now) {}

  std::uint32_t get_value() const { return width_; }
  /// `offered_size` is the sum of all messages so far. Returns whether the width has changed.
  bool update_value(Instant now, std::uint64_t offered_size);

 private:
  std::uint32_t lane_count_;
  std::uint64_t slot_rate_;
  std::uint32_t width_ = 1;
  Instant window_start_;
  /// The `offered_size` at `window_start_`.
  std::uint64_t window_start_size_ = 0;
  /// When the load last justified the width.
  Instant load_time_;
};

}  // namespace pullwire
