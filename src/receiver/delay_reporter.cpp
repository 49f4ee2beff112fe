#include "receiver/delay_reporter.hpp"

#include <utility>

namespace pullwire {
namespace {

/// The waits of this many connections can be due to their own messages, and not to the receiver.
constexpr std::size_t kMaxOutlierCount = 3;
/// A receiver whose transactions are slow has short waits after each commit. A peak must therefore
/// outlast several such transactions.
constexpr int kPeakHoldFactor = 4;
constexpr Duration kMaxPeakHoldTime = 30s;

}  // namespace

Duration DelayReporter::select_wait(std::size_t rank) {
  if (rank >= waits_.size()) {
    return {};
  }
  std::ranges::nth_element(waits_, waits_.begin() + static_cast<std::ptrdiff_t>(rank),
                           std::greater());
  return waits_[rank];
}

void DelayReporter::finish_interval(Instant now) {
  const Duration median = select_wait(std::max(waits_.size() / 2, kMaxOutlierCount));
  std::erase_if(medians_, [&](const Sample& sample) { return sample.expiry_time < now; });
  medians_.push_back({median, now + kLastingWaitPeriod});
  report_.lasting_wait = std::ranges::min(medians_, {}, &Sample::wait).wait;

  const Duration peak = select_wait(waits_.size() / 10);
  std::erase_if(peaks_, [&](const Sample& sample) {
    return sample.expiry_time < now || sample.wait <= peak;
  });
  peaks_.push_back(
      {peak, now + std::clamp(kPeakHoldFactor * peak, kMinPeakHoldTime, kMaxPeakHoldTime)});
  report_.peak_wait = peaks_.front().wait;
  waits_.clear();

  pauses_.add_pause(now, std::exchange(max_pause_, {}));
  report_.recurring_pause = pauses_.get_recurring_pause(now);
}

DelayReport DelayReporter::make_report(Instant now, double link_rate) const {
  DelayReport report = report_;
  report.idle_time = now - std::max(outcome_time_, now - kMaxReportedDelay);
  report.link_rate = static_cast<std::uint64_t>(link_rate);
  return report;
}

}  // namespace pullwire
