// A session as the budget sees it.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"
#include "budget/delay_profile.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

using AccountIndex = std::uint32_t;

/// What a session last reported. Credit is cumulative, in wire bytes.
struct Demand {
  std::uint64_t spent = 0;
  /// `spent` plus the backlog.
  std::uint64_t target = 0;
  /// Bytes per second that its paths can carry.
  double rate = 0;
  /// Zero until the sender has reported it.
  Duration round_trip_time{};
  double weight = 1;
  /// A temporary factor on `weight`.
  double size_weight = 1;
  /// The part of its sender name that it stands for: the inverse of the name's active sessions.
  double name_share = 1;
  /// Bytes per second; 0 is unlimited.
  double rate_cap = 0;
  ConditionalOffer offer;

  double get_total_weight() const { return weight * size_weight; }
};

struct Account {
  SessionId session_id;
  bool is_open = false;
  Demand demand;
  std::uint64_t credit_limit = 0;
  std::uint64_t standing_credit = 0;
  /// What it takes out of the standing pool; above `standing_credit` until it reports less held.
  std::uint64_t standing_charge = 0;
  /// Whether its fair share of the link, rather than its own rate, limits its grants.
  bool is_congested = false;

  /// When the data of its grants so far will have arrived.
  Instant arrival_end_time;
  /// When its fair share allows the next grant.
  Instant fair_time;
  /// When the pacer next considers it; kNever if it needs nothing.
  Instant schedule_time = kNever;

  /// Conditional credit that is being spent and has no reservation yet.
  std::uint64_t unreserved_credit = 0;
  std::uint32_t refusal_count = 0;
  /// The order of its queued memory request among all others; 0 if it has none.
  std::uint64_t memory_request_number = 0;

  std::uint64_t get_ungranted_demand() const {
    return demand.target - std::min(demand.target, credit_limit);
  }
  /// Returns the credit limit that would satisfy it. A backlog gets a reserve even without
  /// standing credit, so that repair frames and a retransmission need no further round trip.
  std::uint64_t get_target_limit() const {
    constexpr std::uint64_t kLossReserve = 4'800;
    // The reserve mostly expires unused, which a congested link cannot afford.
    const bool has_reserve = !is_congested && demand.target > demand.spent + kLossReserve;
    return demand.target + std::max(standing_credit, has_reserve ? kLossReserve : 0);
  }
  /// Returns the conditional credit that it has spent and no grant has repaid.
  std::uint64_t get_overdraft() const {
    return demand.spent - std::min(demand.spent, credit_limit);
  }
  std::uint64_t get_held_credit() const {
    return credit_limit - std::min(credit_limit, demand.spent);
  }
};

using AccountTable = std::vector<Account>;

}  // namespace pullwire
