#include "sender/connection/lane_placement.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "sender/connection/group_routing.hpp"

namespace pullwire {
namespace {

std::vector<std::size_t> rank_by_hash(const std::vector<GroupMember>& members,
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

}  // namespace

std::vector<std::vector<std::size_t>> rank_members(const std::vector<GroupMember>& members,
                                                   std::uint64_t sender_hash, std::uint32_t width) {
  std::uint64_t total_weight = 0;
  for (const GroupMember& member : members) {
    total_weight += member.weight;
  }
  std::vector<std::vector<std::size_t>> rankings;
  std::vector<std::uint64_t> slot_counts(members.size());
  for (std::uint32_t slot = 0; slot < width; ++slot) {
    auto& ranking = rankings.emplace_back(rank_by_hash(members, sender_hash, slot));
    // The share is that of the lowest width with this slot.
    const auto preferred = std::ranges::find_if(ranking, [&](std::size_t index) {
      return slot_counts[index] * total_weight <
             std::uint64_t{std::bit_ceil(slot + 1)} * members[index].weight;
    });
    if (preferred != ranking.end()) {
      ++slot_counts[*preferred];
      std::rotate(ranking.begin(), preferred, std::next(preferred));
    }
  }
  return rankings;
}

bool LaneWidth::update_value(Instant now, std::uint64_t offered_size, std::uint64_t link_rate) {
  if (offered_size == 0) {
    return false;
  }
  window_start_ = window_start_.value_or(now);
  const Duration elapsed = now - *window_start_;
  const bool is_first_window = window_start_size_ == 0;
  if (is_first_window && elapsed < kWindow &&
      (elapsed < kMinFirstWindow || offered_size < kMinSlotRate * (kWindow / 1s))) {
    return false;
  }
  // A later window counts in full before its end, so that a short burst changes nothing.
  const double slot_count = static_cast<double>(offered_size - window_start_size_) /
                            to_seconds(is_first_window ? elapsed : std::max(elapsed, kWindow)) /
                            static_cast<double>(std::max(link_rate / kSlotsPerLink, kMinSlotRate));
  const std::uint32_t former_width = width_;
  while (width_ < lane_count_ && slot_count > width_) {
    width_ *= 2;
  }
  // The end of the first window corrects an early result.
  while (width_ > 1 && 4 * slot_count < width_ &&
         (is_first_window ? elapsed >= kWindow : now >= load_time_ + kShrinkDelay)) {
    width_ /= 2;
    load_time_ = now;
  }
  if (4 * slot_count >= width_) {
    load_time_ = now;
  }
  if (elapsed >= kWindow) {
    window_start_ = now;
    window_start_size_ = offered_size;
  }
  return width_ != former_width;
}

}  // namespace pullwire
