#include "budget/standing_pool.hpp"

#include <algorithm>

#include "base/tune.hpp"

namespace pullwire {
namespace {

/// The parts of the buffer and of the link that a burst of standing credit may take on top of
/// the scheduled traffic.
const double kBufferFraction = TUNE(sbf, 0.7);
const double kLinkFraction = TUNE(slf, 0.3);
/// Shares are computed for at least this many senders, so that newcomers find some credit free.
constexpr std::size_t kMinShareCount = 8;
/// A burst is evident once this part of the senders, and at least this many, were heard.
const double kDetectionFraction = TUNE(df, 0.05);
constexpr std::size_t kMinDetectionCount = 24;

}  // namespace

StandingPool::StandingPool(AccountTable& accounts, std::optional<std::uint64_t> configured_total,
                           double buffer_bytes)
    : accounts_(accounts),
      configured_total_(configured_total),
      buffer_bytes_(buffer_bytes * kBufferFraction),
      total_(configured_total.value_or(static_cast<std::uint64_t>(buffer_bytes_))) {}

void StandingPool::open_account(Account& account, std::size_t account_count) {
  account.standing_credit =
      std::min(get_free_bytes(), total_ / std::max(account_count, kMinShareCount));
  account.credit_limit = account.standing_charge = account.standing_credit;
  charged_bytes_ += account.standing_charge;
}

void StandingPool::close_account(Account& account) {
  charged_bytes_ -= std::exchange(account.standing_charge, 0);
}

void StandingPool::settle_account(Account& account) {
  const std::uint64_t charge =
      std::clamp(account.get_held_credit(), account.standing_credit, account.standing_charge);
  charged_bytes_ -= std::exchange(account.standing_charge, charge) - charge;
}

double StandingPool::find_safe_share(double link_rate) const {
  const auto fits_buffer = [&](double share) {
    double queue_bytes = 0;
    double previous_delay = 0;
    return std::ranges::all_of(delays_, [&](double delay) {
      const double drained =
          (delay - std::exchange(previous_delay, delay)) * link_rate * kLinkFraction;
      queue_bytes = std::max(0.0, queue_bytes - drained) + share;
      return queue_bytes <= buffer_bytes_;
    });
  };
  double low = 0;
  double high = buffer_bytes_ / kMinShareCount;
  while (high - low > 64) {
    const double middle = (low + high) / 2;
    (fits_buffer(middle) ? low : high) = middle;
  }
  return low;
}

void StandingPool::rebalance(double link_rate, std::vector<AccountIndex>& changed) {
  delays_.clear();
  for (const Account& account : accounts_) {
    if (account.is_open) {
      delays_.push_back(to_seconds(account.demand.round_trip_time) / 2);
    }
  }
  if (delays_.empty()) {
    return;
  }
  std::ranges::sort(delays_);
  const std::size_t detection_count =
      std::max(kMinDetectionCount,
               static_cast<std::size_t>(kDetectionFraction * static_cast<double>(delays_.size())));
  detection_time_ = from_seconds(delays_[std::min(detection_count, delays_.size() - 1)]);

  const std::size_t share_count = std::max(delays_.size(), kMinShareCount);
  total_ = configured_total_ ? *configured_total_
                             : static_cast<std::uint64_t>(find_safe_share(link_rate)) * share_count;
  const std::uint64_t share = total_ / share_count;
  for (AccountIndex index = 0; index < accounts_.size(); ++index) {
    Account& account = accounts_[index];
    // Each change costs a control packet, so a share within 10% below its target stays.
    const std::uint64_t target = share - share / 20;
    if (!account.is_open ||
        (account.standing_credit <= share && account.standing_credit >= share - share / 10)) {
      continue;
    }
    if (target > account.standing_charge + get_free_bytes()) {
      continue;
    }
    account.standing_credit = target;
    if (target > account.standing_charge) {
      charged_bytes_ += target - std::exchange(account.standing_charge, target);
    }
    changed.push_back(index);
  }
}

}  // namespace pullwire
