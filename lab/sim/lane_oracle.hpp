// Checks the rules of docs/contributors/lanes.md in a world with lanes.
#pragma once

#include "lab/sim/world.hpp"
#include "wire/member_list.hpp"

namespace pullwire::sim {

/// The other oracles cover L4, whose violation stops the progress, and L6.
class LaneOracle {
 public:
  /// From now on, requires that no key changes its lane (L1).
  explicit LaneOracle(World& world);

  /// Runs the healed, idle world until every sender has the store's list and its lanes have reached
  /// their members (L2, L3). Then requires that the lanes stay there (L5).
  void check_convergence();

 private:
  void check_keys();
  /// Returns the senders that run, and for which the world waits.
  std::vector<std::uint32_t> list_checked_senders();
  bool is_working(const GroupMember& member);
  /// Returns whether the lane has reached its preferred member or, if that does not work, any that
  /// is not draining.
  bool is_placed(std::uint32_t sender, std::uint32_t lane_index, const MemberList& list);
  void check_stability();

  World& world_;
  /// By sender: the lanes of the first keys.
  std::map<std::uint32_t, std::vector<std::size_t>> key_lanes_;
};

}  // namespace pullwire::sim
