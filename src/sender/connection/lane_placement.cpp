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

LaneWidth::LaneWidth(Instant now, std::uint32_t lane_count, std::uint64_t initial_width)
    : lane_count_(lane_count),
      width_(std::bit_floor(static_cast<std::uint32_t>(
          std::clamp<std::uint64_t>(initial_width, 1, std::bit_ceil(lane_count))))),
      load_time_(now) {}

double LaneWidth::measure_slot_count(Instant now, const OfferedLoad& load,
                                     std::uint64_t link_capacity) {
  if (load.message_count == 0) {
    return 0;
  }
  window_start_ = window_start_.value_or(now);
  const Duration elapsed = now - *window_start_;
  const auto size = static_cast<double>(load.size - window_start_load_.size);
  const double link_seconds =
      size / static_cast<double>(std::max(link_capacity / kSlotsPerLink, kMinSlotRate));
  const double cpu_seconds =
      static_cast<double>(load.message_count - window_start_load_.message_count) / kSlotMessageRate;
  // On a slow link, one large message would otherwise be enough.
  const double early_seconds =
      std::max(size >= kMinSlotRate * to_seconds(kWindow) ? link_seconds : 0, cpu_seconds);
  const bool is_first_window = window_start_load_.message_count == 0;
  if (is_first_window && elapsed < kWindow &&
      (elapsed < kMinFirstWindow || early_seconds < to_seconds(kMinFirstLoadTime))) {
    return 0;
  }
  if (elapsed >= kWindow) {
    window_start_ = now;
    window_start_load_ = load;
  }
  // A later window counts in full before its end, so that a short burst changes nothing.
  return std::max(link_seconds, cpu_seconds) /
         to_seconds(is_first_window ? elapsed : std::max(elapsed, kWindow));
}

bool LaneWidth::update_value(Instant now, const OfferedLoad& load, std::uint64_t link_capacity) {
  const double slot_count = measure_slot_count(now, load, link_capacity);
  const std::uint32_t former_width = width_;
  while (width_ < lane_count_ && slot_count > width_) {
    width_ *= 2;
  }
  if (4 * slot_count >= width_) {
    load_time_ = now;
  } else if (width_ > 1 && now >= load_time_ + kShrinkDelay) {
    width_ /= 2;
    load_time_ = now;
  }
  return width_ != former_width;
}

}  // namespace pullwire
