#include "budget/ingress_guard.hpp"

#include "budget/congestion_meters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kMaxDoublingCount = 10;

}  // namespace

void IngressGuard::add_sample(Instant now, const UnscheduledSample& sample, double name_share) {
  exposed_count_ += sample.is_exposed ? name_share : 0;
  displaced_count_ += sample.is_displaced ? name_share : 0;
  if (is_rule_trusted(now) &&
      displaced_count_ >= kMinSenderCount + 2 * kFalseDisplacementRate * exposed_count_) {
    unreported_suspension_ = kFirstSuspension * (1U << std::min(failure_count_, kMaxDoublingCount));
    trust_time_ = now + unreported_suspension_;
    ++failure_count_;
    start_burst();
  }
}

}  // namespace pullwire
