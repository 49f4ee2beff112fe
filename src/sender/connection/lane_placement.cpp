#include "sender/connection/lane_placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "sender/connection/group_routing.hpp"

namespace pullwire {

std::vector<std::size_t> rank_members(const std::vector<GroupMember>& members,
                                      std::uint64_t sender_hash, std::uint32_t slot) {
  // Each member draws an exponential variate whose rate is its weight.
  std::vector<std::pair<bool, double>> ranks;
  for (const GroupMember& member : members) {
    const std::uint64_t score = compute_score(hash_name(member.name), sender_hash, slot);
    const double variate = -std::log(std::ldexp(static_cast<double>(score) + 1, -64));
    ranks.emplace_back(member.weight == 0, variate / std::max(member.weight, 1U));
  }
  std::vector<std::size_t> indexes(members.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::size_t index) { return ranks[index]; });
  return indexes;
}

bool LaneWidth::update_value(Instant now, std::uint64_t offered_size) {
  const std::uint32_t former_width = width_;
  // A window counts in full before its end, so a heavy load needs only a part of it.
  const double rate = static_cast<double>(offered_size - window_start_size_) /
                      to_seconds(std::max(now - window_start_, kWindow));
  while (width_ < lane_count_ && rate > static_cast<double>(width_ * slot_rate_)) {
    width_ *= 2;
  }
  if (4 * rate >= static_cast<double>(width_ * slot_rate_)) {
    load_time_ = now;
  } else if (width_ > 1 && now >= load_time_ + kShrinkDelay) {
    width_ /= 2;
    load_time_ = now;
  }
  if (now >= window_start_ + kWindow) {
    window_start_ = now;
    window_start_size_ = offered_size;
  }
  return width_ != former_width;
}

}  // namespace pullwire
