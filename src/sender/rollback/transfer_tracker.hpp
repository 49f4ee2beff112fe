// The sender's state of an ownership transfer. See journal/bugs/drain-flags-backlog.md.
#pragma once

#include <optional>

#include "wire/attach.hpp"

namespace pullwire {

/// Never stored, so neither a later start nor a copy of the outbox has it.
class TransferTracker {
 public:
  /// Call it before the first drain request with `nonce`, which is 0 if the target has drawn none.
  void begin_transfer(Instant now, std::uint32_t nonce) {
    if (nonce != 0) {
      notice_ = {.request = {.nonce = nonce}};
      expiry_ = now + kMaxTransferValidity;
    }
  }
  /// Ignores the notice of another nonce.
  void apply_notice(const DrainNotice& notice) {
    if (notice.request.nonce == notice_.request.nonce) {
      notice_ = notice;
    }
  }
  const TransferRequest& get_request() const { return notice_.request; }

  /// Takes the reply to an attach with `get_request()`. Returns `DrainNotice::flagged_end` if the
  /// later messages cannot have been handed over.
  std::optional<std::uint64_t> apply_reply(Instant now, TransferResult result, bool is_same_owner) {
    const bool is_accepted = result == TransferResult::accepted && now < expiry_;
    if (result != TransferResult::unknown || is_same_owner) {
      expiry_ = Instant::min();
    }
    const DrainNotice notice = std::exchange(notice_, {});
    return is_accepted ? std::optional(notice.flagged_end) : std::nullopt;
  }
  /// Returns the time before which nothing may be transmitted. After a revert of the sender's
  /// memory the target could still accept the nonce, and would not know of that transmission.
  Instant get_resume_time() const { return expiry_; }

 private:
  DrainNotice notice_;
  Instant expiry_ = Instant::min();
};

}  // namespace pullwire
