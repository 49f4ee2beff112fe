// The application's ledger: rows beside the receipts, so that a backup has both or neither.
#pragma once

#include "pullwire/receipts.hpp"

namespace pullwire::sim {

/// What one transaction of the application has committed for one message.
struct Effect {
  /// Rises with each commit of the database and its copies.
  std::uint64_t index = 0;
  /// `SendOptions::tag`.
  std::uint64_t tag = 0;
  Verdict verdict = Verdict::consumed;
  /// `std::hash` of the reply.
  std::size_t reply_hash = 0;
};

/// Fails with `invalid_argument` if the database already has an effect of the message.
Status write_effect(ReceiptTransaction& transaction, const Receipt& receipt, std::uint64_t index);
/// Returns nothing for a row of the library.
std::optional<Effect> decode_effect(const StoredRow& row);

}  // namespace pullwire::sim
