#include "receiver/session/unscheduled_account.hpp"

namespace pullwire {

std::uint64_t UnscheduledAccount::make_offer(std::uint64_t bytes) {
  if (std::exchange(has_offer_, bytes != 0) && bytes == 0) {
    may_report_exposure_ = may_report_displacement_ = true;
  }
  const std::uint64_t limit =
      bytes == 0 ? 0 : ledger_.get_limit() - ledger_.get_counters().outstanding + bytes;
  ledger_.raise_limit(limit);
  return limit;
}

void UnscheduledAccount::handle_counts(const BurstCounts& counts) {
  const BurstCounts previous = std::exchange(counts_, counts);
  sample_.is_exposed |=
      counts.exposed > previous.exposed && std::exchange(may_report_exposure_, false);
  sample_.is_displaced |=
      counts.displaced > previous.displaced && std::exchange(may_report_displacement_, false);
}

UnscheduledSample UnscheduledAccount::take_sample() {
  const std::uint64_t bytes = ledger_.get_counters().arrived + ledger_.get_counters().late;
  sample_.arrived_bytes = bytes - std::exchange(sampled_bytes_, bytes);
  return std::exchange(sample_, {});
}

}  // namespace pullwire
