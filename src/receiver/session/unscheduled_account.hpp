// What one session may send, and has sent, in unscheduled packets.
#pragma once

#include "budget/credit_ledger.hpp"
#include "budget/ingress_guard.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// Its ledger is apart from that of the link credit. So an offer allows no unmarked packet, and the
/// loss of a marked one is not taken for the loss of a granted one.
class UnscheduledAccount {
 public:
  explicit UnscheduledAccount(CreditStatistics& totals) : ledger_(totals) {}

  CreditLedger& get_ledger() { return ledger_; }
  /// Returns whether the sender was last told that it may send any.
  bool has_offer() const { return has_offer_; }
  /// Returns WindowFrame::unscheduled_limit for `bytes` beyond those that are accounted for.
  std::uint64_t make_offer(std::uint64_t bytes);
  void handle_counts(const BurstCounts& counts);
  UnscheduledSample take_sample();

 private:
  CreditLedger ledger_;
  std::uint64_t sampled_bytes_ = 0;
  BurstCounts counts_;
  UnscheduledSample sample_;
  bool has_offer_ = false;
  bool may_report_exposure_ = false;
  bool may_report_displacement_ = false;
};

/// Returns the bytes of `credit` that were spent and have not arrived.
inline std::uint64_t count_lost_bytes(const CreditStatistics& credit) {
  return credit.lost + credit.written_off - std::min(credit.late, credit.lost + credit.written_off);
}

}  // namespace pullwire
