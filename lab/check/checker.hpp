// Judges a run by the applications' records alone.
#pragma once

#include <array>
#include <limits>
#include <string>
#include <vector>

#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// A time that never came. Later than every other time.
inline constexpr std::int64_t kNoTime = std::numeric_limits<std::int64_t>::max();

enum class ViolationKind : std::uint8_t {
  confirmed_before_taken,
  outcome_mismatch,
  unflagged_repeat,
  applied_twice,
  out_of_order,
  bad_payload,
  memory_bound_exceeded,
  no_outcome,
  lost_after_delivery,
};
inline constexpr std::size_t kViolationKindCount = 9;

std::string_view to_string(ViolationKind kind);
/// Returns an empty string for `none`.
std::string_view to_string(RecordedOutcome outcome);

struct Violations {
  std::array<std::uint64_t, kViolationKindCount> counts{};
  /// Descriptions of the first few violations of each kind.
  std::vector<std::string> examples;

  std::uint64_t get_count(ViolationKind kind) const {
    return counts[static_cast<std::size_t>(kind)];
  }
  std::uint64_t get_total_count() const;
};

/// Both ends' records of one message, in scenario time.
struct MessageRow {
  MessageKey key;
  std::uint32_t size = 0;
  std::int64_t due_ns = 0;
  std::int64_t accepted_ns = kNoTime;
  std::int64_t handed_ns = kNoTime;
  std::int64_t taken_ns = kNoTime;
  /// The time of the outcome `delivered` or `rejected`.
  std::int64_t confirmed_ns = kNoTime;
  std::uint32_t handed_count = 0;
  std::uint16_t redelivered_count = 0;
  std::uint16_t applied_count = 0;
  RecordedOutcome outcome = RecordedOutcome::none;
  bool payload_ok = true;
  /// Unconfirmed because the scenario destroyed the sender's only copy.
  bool copy_destroyed = false;

  std::int64_t get_latency_ns() const {
    return confirmed_ns == kNoTime ? kNoTime : confirmed_ns - due_ns;
  }
};

struct CheckedRun {
  /// Sorted by key.
  std::vector<MessageRow> messages;
  /// One per interval and aggregator, in that order, with `ingress_queue_max_ns` in scenario time.
  std::vector<TimelineSample> timeline;
  /// Merged over all gateways.
  GatewayTotals gateway_totals;
  /// In any order, with any number of samples per second.
  std::vector<ReconnectSample> reconnects;
  Violations violations;
  /// Empty if the run is valid.
  std::vector<std::string> invalid_reasons;
};

/// Merges and checks `records`. Fails if they cannot be those of a run of `scenario`.
Result<CheckedRun> check_records(const Scenario& scenario, const RunMetadata& metadata,
                                 Records records);

}  // namespace pullwire::lab
