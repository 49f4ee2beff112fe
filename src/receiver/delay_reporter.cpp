#include "receiver/delay_reporter.hpp"

#include <utility>

namespace pullwire {
namespace {

/// The waits of this many senders can be due to their own messages, and not to the receiver.
constexpr std::size_t kMaxOutlierCount = 3;
/// A receiver whose transactions are slow has short waits after each commit. A peak must therefore
/// outlast several such transactions.
constexpr int kPeakHoldFactor = 4;
constexpr Duration kMaxPeakHoldTime = 30s;
/// Outcomes in this many later intervals, all with shorter waits, show that its cause has ended.
constexpr std::uint32_t kMinProgressCount = 5;
constexpr Duration kMinFreezeTime = 1s;

/// Returns the wait that `rank` others of `waits` reach or exceed, or 0. Empties `waits`.
Duration take_wait(std::vector<Duration>& waits, std::size_t rank) {
  waits.resize(std::max(waits.size(), rank + 1));
  std::ranges::nth_element(waits, waits.begin() + static_cast<std::ptrdiff_t>(rank),
                           std::greater());
  const Duration wait = waits[rank];
  waits.clear();
  return wait;
}

}  // namespace

void DelayReporter::add_wait(const void* sender, Duration wait, Duration receiver_wait) {
  if (std::exchange(last_sender_, sender) != sender || waits_.empty()) {
    waits_.emplace_back();
    receiver_waits_.emplace_back();
  }
  waits_.back() = std::max(waits_.back(), wait);
  receiver_waits_.back() = std::max(receiver_waits_.back(), receiver_wait);
}

Duration DelayReporter::update_peak(Instant now, std::vector<Sample>& peaks, Duration wait) const {
  for (Sample& peak : peaks) {
    if (has_outcome_ && ++peak.progress_count == kMinProgressCount) {
      peak.expiry_time = peak.time + kMinPeakHoldTime;
    }
  }
  std::erase_if(peaks,
                [&](const Sample& peak) { return peak.expiry_time < now || peak.wait <= wait; });
  peaks.push_back(
      {.wait = wait,
       .expiry_time = now + std::clamp(kPeakHoldFactor * wait, kMinPeakHoldTime, kMaxPeakHoldTime),
       .time = now});
  return peaks.front().wait;
}

void DelayReporter::finish_interval(Instant now) {
  // A wait that a frozen process has caused must not keep its connections from returning.
  resume_time_ = max_pause_ >= kMinFreezeTime ? now : resume_time_;
  const Duration max_wait = now - resume_time_;
  const std::size_t count = waits_.size();
  const Duration median =
      std::min(take_wait(waits_, std::max(count / 2, kMaxOutlierCount)), max_wait);
  std::erase_if(medians_, [&](const Sample& sample) { return sample.expiry_time <= now; });
  // A median holds until the next one, also through a pause of the thread.
  medians_.back().expiry_time = now + kLastingWaitPeriod;
  medians_.push_back({median, kNever});
  report_.lasting_wait = std::ranges::min(medians_, {}, &Sample::wait).wait;
  report_.peak_median_wait = update_peak(now, median_peaks_, median);
  const Duration wait = std::min(take_wait(receiver_waits_, count / 10), max_wait);
  report_.peak_wait = update_peak(now, peaks_, wait);
  peak_stall_time_ = update_peak(now, stall_peaks_, now - std::max(outcome_time_, now - wait));
  has_outcome_ = false;

  pauses_.add_pause(now, std::exchange(max_pause_, {}));
  report_.recurring_pause = pauses_.get_recurring_pause(now);
}

DelayReport DelayReporter::make_report(Instant now, double link_rate, Duration store_time) const {
  DelayReport report = report_;
  // Every outcome waits for the store, so a receiver without messages can show that it is slow.
  report.peak_wait = std::max(report.peak_wait, store_time);
  report.idle_time = now - std::max(outcome_time_, now - kMaxReportedDelay);
  report.link_rate = static_cast<std::uint64_t>(link_rate);
  return report;
}

}  // namespace pullwire
