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

/// The messages that a start of a sender has accepted for a group.
struct OfferedLoad {
  std::uint64_t size = 0;
  std::uint64_t message_count = 0;
};

/// The number of different rankings that a sender's lanes use: lane `i` has that of the *slot*
/// `i % width`. The width is a power of two that follows the offered load, so that a lightly loaded
/// sender needs few sessions and a heavily loaded one spreads over the members.
/// See journal/lane-width.md.
class LaneWidth {
 public:
  /// The width doubles when a slot's load exceeds a member's link capacity divided by this, and
  /// also kMinSlotRate bytes per second.
  static constexpr std::uint64_t kSlotsPerLink = 400;
  static constexpr std::uint64_t kMinSlotRate = 50'000;
  /// It also doubles above this many messages per second, since small ones fill a member's CPUs
  /// before its link.
  static constexpr std::uint64_t kSlotMessageRate = 1000;
  /// The load is the mean over this time.
  static constexpr Duration kWindow = 10s;
  /// The first window starts at the first message. It gives an early result after kMinFirstWindow,
  /// if it has the load of one slot for kMinFirstLoadTime. The heaviest senders thus widen first.
  static constexpr Duration kMinFirstWindow = 200ms;
  static constexpr Duration kMinFirstLoadTime = 2s;
  /// The width halves after this time below a quarter of the load that would double it.
  static constexpr Duration kShrinkDelay = 5min;

  /// `initial_width` is rounded down to a valid width.
  LaneWidth(Instant now, std::uint32_t lane_count, std::uint64_t initial_width = 1);

  std::uint32_t get_value() const { return width_; }
  /// Returns whether the first window has started.
  bool has_window() const { return window_start_.has_value(); }
  /// `link_capacity` is in bytes per second. Returns whether the width has changed.
  bool update_value(Instant now, const OfferedLoad& load, std::uint64_t link_capacity);

 private:
  /// Returns the number of slots that the present window's load fills.
  double measure_slot_count(Instant now, const OfferedLoad& load, std::uint64_t link_capacity);

  std::uint32_t lane_count_;
  std::uint32_t width_;
  /// Empty before the first message.
  std::optional<Instant> window_start_;
  /// It is zero in the first window.
  OfferedLoad window_start_load_;
  /// When the load last justified the width.
  Instant load_time_;
};

}  // namespace pullwire
