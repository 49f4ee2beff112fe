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

}  // namespace pullwire
