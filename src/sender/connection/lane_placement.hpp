// Which member each lane of a group prefers. See journal/lanes.md.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "pullwire/members.hpp"

namespace pullwire {

/// Returns, for each of `width` slots, the indexes of `members` with the preferred one first.
///
/// Each slot ranks the members by weighted rendezvous hashing, with the draining ones last. It then
/// prefers the best one that does not yet have its share of the sender's slots. A slot's result
/// does not depend on `width`.
std::vector<std::vector<std::size_t>> rank_members(const std::vector<GroupMember>& members,
                                                   std::uint64_t sender_hash, std::uint32_t width);

/// The number of different rankings that a sender's lanes use: lane `i` has that of the *slot*
/// `i % width`. The width is a power of two that follows the offered load, so that a lightly loaded
/// sender needs few sessions and a heavily loaded one spreads over the members.
class LaneWidth {
 public:
  /// The width doubles when a slot's load exceeds a member's link rate divided by this, and also
  /// kMinSlotRate bytes per second.
  static constexpr std::uint64_t kSlotsPerLink = 400;
  static constexpr std::uint64_t kMinSlotRate = 50'000;
  /// The load is the mean over this time. The first window starts at the first message, and gives
  /// a result after kMinFirstWindow and a whole window's bytes at kMinSlotRate, so that a restarted
  /// sender soon regains its width.
  static constexpr Duration kWindow = 10s;
  static constexpr Duration kMinFirstWindow = 200ms;
  /// The width halves after this time below a quarter of the load that would double it.
  static constexpr Duration kShrinkDelay = 5min;

  explicit LaneWidth(std::uint32_t lane_count) : lane_count_(lane_count) {}

  std::uint32_t get_value() const { return width_; }
  /// Returns whether the first window has started.
  bool has_window() const { return window_start_.has_value(); }
  /// `offered_size` is the sum of all messages so far. `link_rate` is in bytes per second. Returns
  /// whether the width has changed.
  bool update_value(Instant now, std::uint64_t offered_size, std::uint64_t link_rate);

 private:
  std::uint32_t lane_count_;
  std::uint32_t width_ = 1;
  /// Empty before the first message.
  std::optional<Instant> window_start_;
  /// The `offered_size` at `window_start_`. It is 0 in the first window.
  std::uint64_t window_start_size_ = 0;
  /// When the load last justified the width.
  Instant load_time_;
};

}  // namespace pullwire
