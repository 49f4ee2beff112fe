// How the two priority classes appear on the wire, and how they share a resource.
// See journal/priority.md.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "pullwire/types.hpp"

namespace pullwire {

/// The high class of a connection or a group is a connection of its own, its *urgent lane*. The
/// lane's name ends with this, which no certificate's name does.
inline constexpr std::string_view kUrgentLaneSuffix = "/urgent";

inline std::string make_urgent_lane_name(std::string_view name) {
  return std::string(name).append(kUrgentLaneSuffix);
}

inline Priority get_connection_priority(std::string_view connection_name) {
  return connection_name.ends_with(kUrgentLaneSuffix) ? Priority::high : Priority::normal;
}

/// While both classes wait for a resource, the normal class gets one of every eight turns.
class PriorityShare {
 public:
  /// Returns how many of the next `turn_count` turns the high class may take.
  std::size_t get_high_limit(std::size_t turn_count) const {
    return turn_count - (turn_count + high_count_) / (kMaxHighCount + 1);
  }
  bool is_high_turn() const { return get_high_limit(1) != 0; }
  /// Returns the classes in the order in which the next turn is offered to them.
  std::array<Priority, 2> get_order() const {
    return is_high_turn() ? std::array{Priority::high, Priority::normal}
                          : std::array{Priority::normal, Priority::high};
  }

  void count_turns(std::size_t high_count, std::size_t normal_count) {
    high_count_ += high_count;
    high_count_ -= normal_count >= high_count_
                       ? high_count_
                       : std::min(high_count_, normal_count * kMaxHighCount);
    high_count_ = std::min(high_count_, kMaxHighCount);
  }
  void count_turn(Priority priority) {
    count_turns(priority == Priority::high ? 1 : 0, priority == Priority::high ? 0 : 1);
  }

 private:
  static constexpr std::size_t kMaxHighCount = 7;
  /// The turns of the high class since the latest one of the normal class.
  std::size_t high_count_ = 0;
};

}  // namespace pullwire
