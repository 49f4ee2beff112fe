// Until when no other receiver of the store can hand over a message of the names verified here.
// See journal/unflagged-repeats.md.
#pragma once

#include "pullwire/receipts.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// The lease covers a sender name whose epoch was read from the store in the current round. A new
/// round starts whenever a name may have changed its owner. Not thread-safe.
class OwnerLease {
 public:
  OwnerLease(ReceiptStore& store, const UniqueId& receiver_id)
      : store_(store), receiver_id_(receiver_id) {}

  /// Reads the store, which may block, if the lease is about to end.
  Status renew_if_due(Instant now) {
    if (now + kRenewalMargin < expiry_) {
      return {};
    }
    const auto count = store_.count_takeovers(receiver_id_);
    if (!count) {
      return count.error();
    }
    round_ += *count && *count == takeover_count_ ? 0 : 1;
    takeover_count_ = *count;
    expiry_ = now + kOwnerLease;
    return {};
  }

  std::uint64_t get_round() const { return round_; }
  Instant get_expiry() const { return expiry_; }

 private:
  /// A hand-over that takes longer than this may outlast the lease, and is then flagged.
  static constexpr Duration kRenewalMargin = 100ms;

  ReceiptStore& store_;
  UniqueId receiver_id_;
  std::optional<std::uint64_t> takeover_count_;
  std::uint64_t round_ = 0;
  Instant expiry_ = Instant::min();
};

}  // namespace pullwire
