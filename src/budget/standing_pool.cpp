#include "budget/standing_pool.hpp"

#include <algorithm>
#include <cmath>

#include "base/datagram.hpp"

namespace pullwire {
namespace {

/// The parts of the buffer and of the link that a burst of standing credit may take on top of
/// the scheduled traffic.
constexpr double kBufferFraction = 0.8;
constexpr double kFreeLinkFraction = 0.23;
/// The further part of the link that is free once every sender's share has arrived.
constexpr double kFreedLinkFraction = 0.3;
constexpr double kDistantQuantile = 0.9;
/// A sender's weight rises steeply with its round trip, relative to the distant one.
constexpr double kFullWeightRatio = 0.85;
constexpr double kWeightExponent = 4;
constexpr double kMinWeight = 0.2;
/// Shares are computed for at least this many senders, so that newcomers find some credit free.
constexpr std::size_t kMinShareCount = 8;
/// A burst is evident once this part of the senders, and at least this many, were heard.
constexpr double kDetectionFraction = 0.05;
constexpr double kMinDetectionCount = 24;
/// Less credit than this carries no full packet, so no change within it is worth a control packet.
constexpr std::uint64_t kMinAdjustedCredit = kBaseDatagramSize;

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

double StandingPool::get_weight(Duration round_trip_time) const {
  const double ratio =
      to_seconds(round_trip_time + 1us) / to_seconds(profile_.distant_round_trip_time + 1us);
  return std::clamp(std::pow(ratio / kFullWeightRatio, kWeightExponent), kMinWeight, 1.0);
}

void StandingPool::update_members(double link_rate) {
  std::ranges::sort(members_, {}, &Member::delay_seconds);
  const auto count = static_cast<double>(members_.size());
  const auto get_delay = [&](double rank) {
    const auto member =
        std::find_if(members_.begin(), members_.end() - 1,
                     [&](const Member& candidate) { return (rank -= candidate.rank_share) < 0; });
    return from_seconds(member->delay_seconds);
  };
  double name_count = 0;
  for (const Member& member : members_) {
    name_count += member.rank_share;
  }
  profile_ = {get_delay(std::max(kMinDetectionCount, kDetectionFraction * name_count)),
              2 * get_delay(kDistantQuantile * name_count)};
  // The ordinary traffic of a sender ends when its part of the burst arrives, or for granted
  // traffic at most a round trip after the burst is detected.
  Member previous;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    const double free_fraction =
        kFreeLinkFraction + kFreedLinkFraction * static_cast<double>(index) / count;
    member.weight = get_weight(2 * from_seconds(member.delay_seconds));
    member.drained_bytes =
        previous.drained_bytes +
        (member.delay_seconds - previous.delay_seconds) * link_rate * free_fraction;
    previous = member;
  }
}

double StandingPool::find_safe_share() const {
  const auto fits_buffer = [&](double share) {
    double queue_bytes = 0;
    double previous_drained = 0;
    return std::ranges::all_of(members_, [&](const Member& member) {
      const double drained =
          member.drained_bytes - std::exchange(previous_drained, member.drained_bytes);
      queue_bytes = std::max(0.0, queue_bytes - drained) + share * member.weight;
      return queue_bytes <= buffer_bytes_;
    });
  };
  double low = 0;
  double high = buffer_bytes_ / kMinShareCount;
  while (high - low > 1 + low / 64) {
    const double middle = (low + high) / 2;
    (fits_buffer(middle) ? low : high) = middle;
  }
  return low;
}

void StandingPool::rebalance(double link_rate, std::vector<AccountIndex>& changed) {
  members_.clear();
  for (const Account& account : accounts_) {
    if (account.is_open) {
      const Demand& demand = account.demand;
      members_.push_back({to_seconds(demand.round_trip_time) / 2,
                          demand.round_trip_time == Duration() ? 0 : demand.name_share});
    }
  }
  if (members_.empty()) {
    return;
  }
  update_members(link_rate);
  double total_weight =
      static_cast<double>(kMinShareCount - std::min(kMinShareCount, members_.size()));
  for (const Member& member : members_) {
    total_weight += member.weight;
  }
  total_ = configured_total_ ? *configured_total_
                             : static_cast<std::uint64_t>(find_safe_share() * total_weight);
  for (AccountIndex index = 0; index < accounts_.size(); ++index) {
    Account& account = accounts_[index];
    const auto share = static_cast<std::uint64_t>(static_cast<double>(total_) / total_weight *
                                                  get_weight(account.demand.round_trip_time));
    // Each change costs a control packet, so a share stays while it is 70 to 100% of its bound.
    const std::uint64_t target =
        std::min(share - share / 8, account.standing_charge + get_free_bytes());
    if (!account.is_open) {
      continue;
    }
    if ((account.standing_credit <= share && account.standing_credit >= target - target / 5) ||
        std::max(account.standing_credit, share) < kMinAdjustedCredit) {
      // The reduction is repeated until the sender reports that it holds no more.
      if (account.standing_charge > account.standing_credit &&
          account.get_ungranted_demand() == 0) {
        changed.push_back(index);
      }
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
