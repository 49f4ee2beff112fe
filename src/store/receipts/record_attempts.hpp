// Records hand-overs in the store before they begin, so that a crash during one leaves a trace.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

struct AttemptOperation {
  /// Empty if the operation only removes attempts.
  std::optional<DeliveryAttempt> new_attempt;
  /// `new_attempt` is refused if its message has this many attempts whose processes have ended.
  std::uint32_t max_attempt_count = 0;
  /// Whether no other message is handed over during `new_attempt`. The last attempt requires that.
  bool is_exclusive = false;
  std::vector<DeliveryAttempt> finished_attempts;
  /// The other attempts of this process. Any further one of `receiver_identity` is of an earlier
  /// one.
  std::vector<DeliveryAttempt> running_attempts;
  std::string receiver_identity;
};

/// Of `AttemptOperation::new_attempt`.
enum class AttemptResult : std::uint8_t { recorded, needs_exclusion, refused };

/// Takes one operation.
Result<AttemptResult> record_attempts(ReceiptStore& store,
                                      std::span<const AttemptOperation> operations);

}  // namespace pullwire
