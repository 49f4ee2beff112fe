#include "budget/completion_planner.hpp"

#include <algorithm>
#include <utility>

#include "budget/burst_model.hpp"
#include "budget/congestion_meters.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kClassesPerCall = 2;
constexpr Duration kMessageCountTime = 4s;
/// A rarer sender's offer would have expired by its next message.
constexpr double kMinMessageCount = 4;
/// A class is full once this many groups of candidates have not fitted.
constexpr int kMaxRejectionCount = 64;
/// The part of the buffer that a burst may fill. The rest holds the queue that grants cause.
constexpr double kBufferFraction = 0.8;
/// A sender's rate is a pacing rate, and includes paths with a longer delay.
constexpr double kUsableRateFraction = 0.6;

struct Candidate {
  double benefit = 0;
  AccountIndex index = 0;
};

/// Returns the waiting time that completion credit for `bytes` saves the account's messages.
double estimate_benefit(const Account& account, double bytes, const DelayProfile& profile) {
  const Demand& demand = account.demand;
  const double rate = kUsableRateFraction * demand.rate;
  const double wait = to_seconds(
      std::min(demand.round_trip_time, profile.withdrawal_time + demand.round_trip_time / 2));
  const double early_bytes = profile.get_early_rate(demand.round_trip_time) * wait;
  const double seconds =
      bytes > early_bytes ? wait + (bytes - early_bytes) / rate : wait * bytes / early_bytes;
  return account.message_count * demand.name_share * std::max(0.0, seconds - bytes / rate);
}

}  // namespace

void CompletionPlanner::plan_next_classes(Instant now, const DelayProfile& profile,
                                          double link_rate, double buffer_bytes) {
  const double decay = get_decay_factor(now - std::exchange(plan_time_, now), kMessageCountTime);
  for (Account& account : accounts_) {
    account.message_count *= decay;
    const bool is_eligible = profile.uses_completion_credit && account.demand.rate_cap == 0 &&
                             account.message_count >= kMinMessageCount;
    account.completion_classes =
        is_eligible ? account.completion_classes | kCompletionEligibleFlag : 0;
  }
  if (!profile.uses_completion_credit) {
    return;
  }
  for (std::size_t count = 0; count < kClassesPerCall; ++count) {
    plan_class(next_class_index_, profile, link_rate, buffer_bytes);
    next_class_index_ = (next_class_index_ + 1) % kCompletionClassCount;
  }
}

void CompletionPlanner::plan_class(std::size_t class_index, const DelayProfile& profile,
                                   double link_rate, double buffer_bytes) {
  const auto mask = static_cast<CompletionClasses>(1U << class_index);
  const auto bytes = static_cast<double>(get_completion_bound(class_index));
  // A message that is completed spends its standing credit too.
  const auto max_standing_bytes = static_cast<double>(
      std::ranges::max(accounts_, {}, &Account::standing_credit).standing_credit);
  SizedBurstModel model(profile, link_rate, bytes + max_standing_bytes);
  std::vector<Candidate> candidates;
  for (AccountIndex index = 0; index < accounts_.size(); ++index) {
    Account& account = accounts_[index];
    const bool is_eligible = account.completion_classes != 0;
    account.completion_classes &= static_cast<CompletionClasses>(~mask);
    if (!account.is_open) {
      continue;
    }
    const Demand& demand = account.demand;
    model.add_sender(demand.round_trip_time,
                     is_eligible ? 0 : static_cast<double>(account.standing_credit));
    if (is_eligible && model.covers_sender(demand.round_trip_time)) {
      candidates.push_back({estimate_benefit(account, bytes, profile), index});
    }
  }
  std::ranges::sort(candidates, std::greater<>(), &Candidate::benefit);
  // Where early rates alone fill the buffer, completion credit must add nothing.
  SizedBurstModel::Queues max_queues = model.compute_queues();
  for (double& queue : max_queues) {
    queue = std::max(queue + 1, kBufferFraction * buffer_bytes);
  }
  std::span<const Candidate> remaining = candidates;
  for (int rejection_count = 0; !remaining.empty() && rejection_count < kMaxRejectionCount;) {
    // The groups grow, so that thousands of candidates need few evaluations.
    const auto group = remaining.first(
        std::min(remaining.size(), 1 + (candidates.size() - remaining.size()) / 32));
    remaining = remaining.subspan(group.size());
    SizedBurstModel extended = model;
    for (const Candidate& candidate : group) {
      const Demand& demand = accounts_[candidate.index].demand;
      extended.add_completion(demand.round_trip_time, std::min(demand.rate, link_rate));
    }
    if (!std::ranges::equal(extended.compute_queues(), max_queues, std::less_equal<>())) {
      ++rejection_count;
      continue;
    }
    model = extended;
    for (const Candidate& candidate : group) {
      accounts_[candidate.index].completion_classes |= mask;
    }
  }
}

}  // namespace pullwire
