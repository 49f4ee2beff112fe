// Simulates a scenario whose load fits, and compares it with the ideal.
// docs/contributors/networks.md has the limits.
#pragma once

#include <array>
#include <string>

#include "lab/check/checker.hpp"

namespace pullwire::networks {

enum class Criterion : std::uint8_t {
  collapse,
  latency,
  wire_bytes,
  drops,
  recovery,
  packets,
  fairness,
};
inline constexpr std::array<std::string_view, 7> kCriterionNames = {
    "collapse", "latency", "wire_bytes", "drops", "recovery", "packets", "fairness"};

struct Score {
  double value = 0;
  double limit = 1;
  /// The limit does not apply to this network. The excess is still reported.
  bool is_excluded = false;

  bool exceeds_limit() const { return value > limit; }
  bool has_failed() const { return exceeds_limit() && !is_excluded; }
};

struct Judgement {
  std::array<Score, kCriterionNames.size()> scores;

  Score& operator[](Criterion criterion) { return scores[static_cast<std::size_t>(criterion)]; }
  const Score& operator[](Criterion criterion) const {
    return scores[static_cast<std::size_t>(criterion)];
  }
  /// Returns the first criterion that failed.
  std::optional<Criterion> find_failure() const;
  /// Returns each value and its limit, or only those that exceed it.
  std::string format_scores(bool includes_all) const;
};

Judgement judge_run(const lab::Scenario& scenario, const lab::CheckedRun& run,
                    std::uint64_t return_packet_count);
Judgement simulate_and_judge(const lab::Scenario& scenario);

}  // namespace pullwire::networks
