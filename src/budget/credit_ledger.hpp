// Accounts for every byte of link credit that one session was granted.
#pragma once

#include <array>

#include "pullwire/statistics.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// Each path's cumulative spending is resolved in order and exactly once: as arrived, as lost
/// when a later packet shows a gap, or as written off when the sender abandons the path. The
/// `bool` methods return false if the sender has spent credit that it never had.
class CreditLedger {
 public:
  /// Every change is also applied to `totals`.
  explicit CreditLedger(CreditStatistics& totals) : totals_(totals) {}
  /// Counts what is outstanding as expired.
  ~CreditLedger();
  CreditLedger(const CreditLedger&) = delete;
  CreditLedger& operator=(const CreditLedger&) = delete;

  std::uint64_t get_limit() const { return limit_; }
  const CreditStatistics& get_counters() const { return counters_; }

  void raise_limit(std::uint64_t limit);
  /// Lets spending exceed the limit by `bytes` of conditional credit from now on.
  void allow_overdraft(std::uint64_t bytes) { max_overdraft_ = std::max(max_overdraft_, bytes); }

  [[nodiscard]] bool record_arrival(std::uint8_t path_index, std::uint32_t truncated_spend,
                                    std::uint32_t wire_size);
  [[nodiscard]] bool record_write_off(std::uint8_t path_index, std::uint64_t path_spend);
  [[nodiscard]] bool record_forfeited(std::uint64_t forfeited);

 private:
  bool resolve_credit(std::uint64_t CreditStatistics::*term, std::uint64_t bytes);
  void add_granted(std::uint64_t bytes);

  CreditStatistics& totals_;
  CreditStatistics counters_;
  /// `counters_.granted` exceeds this by the conditional credit that was spent and not yet repaid.
  std::uint64_t limit_ = 0;
  std::uint64_t max_overdraft_ = 0;
  std::array<std::uint64_t, kMaxPathCount> resolved_spends_{};
};

}  // namespace pullwire
