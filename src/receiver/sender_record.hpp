// What a receiver knows of one sender name, across its sessions and connections.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "pullwire/receiver.hpp"
#include "receiver/sender_limits.hpp"

namespace pullwire {

class ConnectionRecord;
class ReceiverConnection;
class ReceiverSession;

/// A connection whose next message its name's limits on memory have refused.
struct LimitWaiter {
  const ConnectionRecord* record = nullptr;
  std::uint64_t charge = 0;
  /// `older_bytes` is the memory of the messages whose `admission_index` is below
  /// `admission_count`. The application may hold those indefinitely, so no quota is kept while they
  /// exclude the waiter.
  std::uint64_t admission_count = 0;
  std::uint64_t older_bytes = 0;
  /// Once quota is kept, all messages count as older if none is freed for `drain_timeout`.
  Duration drain_timeout{};
  Instant progress_time;
  bool has_progress = false;
};

struct SenderRecord {
  std::string name;
  SenderPolicy policy;
  std::vector<ReceiverSession*> sessions;
  std::vector<ReceiverConnection*> connections;
  /// Counts its pending attaches and its ownerships.
  std::size_t use_count = 0;
  /// All memory that its messages hold, and the part for those not yet in the delivery queue.
  std::uint64_t reserved_bytes = 0;
  std::uint64_t incomplete_bytes = 0;
  /// The part of `reserved_bytes` for Priority::high.
  std::uint64_t urgent_bytes = 0;
  /// The turn costs of the urgent messages that were admitted ahead of its turns, and that no turn
  /// has paid for yet.
  std::uint64_t urgent_debt = 0;
  std::uint64_t admission_count = 0;
  /// Oldest first.
  std::vector<LimitWaiter> limit_waiters;
  /// The part of `reserved_bytes` that was admitted ahead of a waiter.
  std::uint64_t passing_bytes = 0;
  /// Verdicts that wait for the store, and have no memory charge.
  std::size_t unstored_entry_count = 0;
  /// The sum of `WriteResult::row_growth` that the AttachLimiter has not been charged.
  std::int64_t row_growth = 0;
  Instant active_time;
  /// Its latest handshake, or packet that was not only a keep-alive.
  Instant input_time;
  /// Set while it sleeps; see SenderSchedule.
  std::optional<Instant> wake_time;

  /// Link credit that was granted, less what its arrivals have earned.
  DecayingSum unearned_credit{kCreditRecoveryTime};
  /// When `policy.rate_cap` has covered the credit of all its sessions so far, the ended ones too.
  Instant rate_cap_time;
  /// Set while it has more than kMaxEntryCount entries.
  bool has_excess_entries = false;
  /// Its entries are counted again at this time, or sooner after many frames.
  Instant entry_count_time = Instant::min();
  std::size_t uncounted_frame_count = 0;

  std::uint64_t consumed_count = 0;
  std::uint64_t rejected_count = 0;
  std::uint64_t consumed_bytes = 0;
  std::uint64_t reconnect_count = 0;

  bool fits_quota(std::uint64_t used_bytes, std::uint64_t charge) const {
    return policy.memory_quota == 0 || used_bytes == 0 ||
           used_bytes + charge <= policy.memory_quota;
  }

  void release_memory(std::uint64_t admission_index, std::uint64_t charge, Priority priority) {
    reserved_bytes -= charge;
    urgent_bytes -= priority == Priority::high ? charge : 0;
    for (LimitWaiter& waiter : limit_waiters) {
      waiter.older_bytes -= admission_index < waiter.admission_count ? charge : 0;
      waiter.has_progress = true;
    }
  }

  bool has_other_waiter(const ConnectionRecord& record) const {
    return std::ranges::any_of(limit_waiters,
                               [&](const LimitWaiter& waiter) { return waiter.record != &record; });
  }
};

}  // namespace pullwire
