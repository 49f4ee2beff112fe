// What the SQL receipt stores need to settle a message in the application's transaction.
#pragma once

#include <cstdint>

#include "pullwire/receipts.hpp"

namespace pullwire {

/// `{message.make_receipt(), message.epoch()}`, or the same with a rejection receipt.
struct ReceiptClaim {
  Receipt receipt;
  std::uint64_t epoch = 0;
};

/// Apply a message only if its claim is `granted`, and after the commit call `settle_committed`.
/// Otherwise, and whenever the transaction fails or its result is unknown, release the message.
enum class ClaimResult : std::uint8_t {
  /// The receipt is written, and commits or rolls back with the transaction.
  granted,
  /// Another receiver has taken over the sender.
  fenced,
  /// An earlier transaction settled the message.
  already_settled,
};

}  // namespace pullwire
