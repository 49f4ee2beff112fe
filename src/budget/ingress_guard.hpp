// Checks a declared ingress rule against what happens in a burst. See journal/ingress-rule.md.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// What a session has newly learned of its unscheduled packets.
struct UnscheduledSample {
  /// In wire bytes.
  std::uint64_t arrived_bytes = 0;
  /// Whether the fields of its BurstCounts have risen. Each counts once per withdrawal.
  bool is_exposed = false;
  bool is_displaced = false;
};

/// With the rule, a burst costs only unscheduled packets. If many of its senders lose others too,
/// the declaration is suspended, for twice as long each time.
class IngressGuard {
 public:
  static constexpr Duration kFirstSuspension = 1h;

  explicit IngressGuard(bool is_declared) : trust_time_(is_declared ? Instant::min() : kNever) {}

  bool is_rule_trusted(Instant now) const { return now >= trust_time_; }
  std::uint64_t get_failure_count() const { return failure_count_; }
  /// Returns, once, for how long the declaration has been suspended, and otherwise zero.
  Duration take_suspension() { return std::exchange(unreported_suspension_, {}); }

  void start_burst() { exposed_count_ = displaced_count_ = 0; }
  /// `name_share` is the session's part of its sender name.
  void add_sample(Instant now, const UnscheduledSample& sample, double name_share);

 private:
  Instant trust_time_;
  std::uint64_t failure_count_ = 0;
  Duration unreported_suspension_{};
  /// Sender names, in the latest burst.
  double exposed_count_ = 0;
  double displaced_count_ = 0;
};

}  // namespace pullwire
