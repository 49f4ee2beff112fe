// The nonces of the moves that a shard has admitted. See journal/bugs/drain-flags-backlog.md.
#pragma once

#include <map>

#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// Its times include the suspensions of the host.
class TransferNonces {
 public:
  /// Replaces the previous nonce of `key`.
  void add_nonce(Instant boot_time, const ConnectionKey& key, std::uint32_t nonce) {
    if (boot_time >= cleanup_time_) {
      std::erase_if(admissions_,
                    [&](const auto& entry) { return boot_time >= entry.second.time + kRetention; });
      cleanup_time_ = boot_time + kRetention;
    }
    admissions_[key] = {nonce, boot_time};
  }

  /// Call it for each attach of `key` that the store has accepted with `result`.
  TransferResult consume_nonce(Instant boot_time, const ConnectionKey& key,
                               const AttachRequest& request, const AttachResult& result) {
    const auto entry = admissions_.find(key);
    if (entry == admissions_.end()) {
      return TransferResult::unknown;
    }
    Admission& admission = entry->second;
    const bool is_first_use = !std::exchange(admission.is_consumed, true);
    if (request.transfer.nonce != admission.nonce) {
      return TransferResult::unknown;
    }
    const Ownership& previous = result.previous_ownership;
    const bool follows_source = previous.owner_token == request.owner_token &&
                                previous.epoch == request.transfer.epoch &&
                                previous.incarnation == result.ownership.incarnation;
    const bool is_in_time = boot_time < admission.time + request.transfer.validity;
    return is_first_use && follows_source && is_in_time ? TransferResult::accepted
                                                        : TransferResult::invalidated;
  }

 private:
  /// Outlasts a slow drain, whose sender would otherwise wait for the expiry of its nonce.
  static constexpr Duration kRetention = 10s;

  struct Admission {
    std::uint32_t nonce = 0;
    Instant time;
    bool is_consumed = false;
  };

  std::map<ConnectionKey, Admission> admissions_;
  Instant cleanup_time_ = Instant::min();
};

}  // namespace pullwire
