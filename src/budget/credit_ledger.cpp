#include "budget/credit_ledger.hpp"

namespace pullwire {

CreditLedger::~CreditLedger() {
  resolve_credit(&CreditStatistics::expired, counters_.outstanding);
}

void CreditLedger::add_granted(std::uint64_t bytes) {
  for (CreditStatistics* statistics : {&counters_, &totals_}) {
    statistics->granted += bytes;
    statistics->outstanding += bytes;
  }
}

void CreditLedger::raise_limit(std::uint64_t limit) {
  limit_ = std::max(limit_, limit);
  add_granted(limit_ - std::min(limit_, counters_.granted));
}

bool CreditLedger::resolve_credit(std::uint64_t CreditStatistics::*term, std::uint64_t bytes) {
  if (bytes > counters_.outstanding) {
    const std::uint64_t overdraft = bytes - counters_.outstanding;
    if (counters_.granted + overdraft > limit_ + max_overdraft_) {
      return false;
    }
    add_granted(overdraft);
  }
  for (CreditStatistics* statistics : {&counters_, &totals_}) {
    statistics->*term += bytes;
    statistics->outstanding -= bytes;
  }
  return true;
}

bool CreditLedger::record_arrival(std::uint8_t path_index, std::uint32_t truncated_spend,
                                  std::uint32_t wire_size) {
  std::uint64_t& resolved_spend = resolved_spends_[path_index];
  const std::uint64_t spend = expand_truncated(truncated_spend, resolved_spend);
  if (spend < resolved_spend + wire_size) {
    counters_.late += wire_size;
    totals_.late += wire_size;
    return counters_.late <= counters_.lost + counters_.written_off;
  }
  const std::uint64_t gap = spend - wire_size - resolved_spend;
  resolved_spend = spend;
  return (gap == 0 || resolve_credit(&CreditStatistics::lost, gap)) &&
         resolve_credit(&CreditStatistics::arrived, wire_size);
}

bool CreditLedger::record_write_off(std::uint8_t path_index, std::uint64_t path_spend) {
  std::uint64_t& resolved_spend = resolved_spends_[path_index];
  const std::uint64_t bytes = path_spend - std::min(path_spend, resolved_spend);
  resolved_spend += bytes;
  return resolve_credit(&CreditStatistics::written_off, bytes);
}

bool CreditLedger::record_forfeited(std::uint64_t forfeited) {
  return resolve_credit(&CreditStatistics::expired,
                        forfeited - std::min(forfeited, counters_.expired));
}

}  // namespace pullwire
