// The size classes of completion credit. See journal/completion-credit.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace pullwire {

/// Bit `index` is set if a backlog of that class may be sent at once.
using CompletionClasses = std::uint16_t;
inline constexpr std::size_t kCompletionClassCount = 15;
/// The highest bit is no class. It is set for every sender that may be given classes, so that a
/// sender without any still forfeits its standing credit.
inline constexpr CompletionClasses kCompletionEligibleFlag = 1U << kCompletionClassCount;

/// Returns the most wire bytes by which a backlog of this class exceeds the credit limit. Every
/// second class doubles it.
constexpr std::uint64_t get_completion_bound(std::size_t class_index) {
  return std::uint64_t{class_index % 2 == 0 ? 3000U : 4250U} << class_index / 2;
}

/// The last class also has all larger backlogs, of which it covers only its bound.
constexpr std::size_t find_completion_class(std::uint64_t excess_bytes) {
  std::size_t index = 0;
  while (index + 1 < kCompletionClassCount && get_completion_bound(index) < excess_bytes) {
    ++index;
  }
  return index;
}

constexpr bool has_completion_class(CompletionClasses classes, std::size_t class_index) {
  return (classes >> class_index & 1U) != 0;
}

/// While any bit is set, a new backlog that must wait forfeits a standing credit up to this.
/// Its first few packets would not shorten the wait, and would take the room of complete messages.
inline constexpr std::uint64_t kMaxForfeitedStandingCredit = 16'000;

/// What a completed backlog may spend on repair frames and on the messages behind it.
inline constexpr std::uint64_t kCompletionAllowance = 3000;

/// Returns the most that `classes` lets a sender spend beyond its credit limit.
constexpr std::uint64_t get_max_completion_credit(CompletionClasses classes) {
  std::uint64_t bytes = 0;
  for (std::size_t index = 0; index < kCompletionClassCount; ++index) {
    bytes = has_completion_class(classes, index)
                ? get_completion_bound(index) + kCompletionAllowance
                : bytes;
  }
  return bytes;
}

}  // namespace pullwire
