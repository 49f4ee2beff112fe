// What the C entry points of both databases share.
#pragma once

#include "c_api/conversions.hpp"
#include "pullwire/consumer.hpp"
#include "pullwire/sql.h"
#include "pullwire/transaction.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_transaction {
  pullwire::sql::Transaction& transaction;
  std::span<const pullwire::Message* const> messages;
  /// The postgres::DriverConnection, or null.
  void* driver_connection = nullptr;
  /// Of the first call whose arguments did not reach `transaction`.
  pullwire_status failure = PULLWIRE_OK;
};

namespace pullwire::c_api {

Status export_store(Result<std::shared_ptr<ReceiptStore>> result, pullwire_receipt_store*& store);

Status export_consumer(const pullwire_consumer_options* options,
                       const std::function<Result<Consumer>(ConsumerOptions)>& open_consumer,
                       pullwire_consumer*& consumer, bool has_driver = false);

Status export_claims(
    const pullwire_receipt* receipts, std::size_t receipt_count,
    const std::function<Result<std::vector<ClaimResult>>(std::span<const ReceiptClaim>)>& claim,
    pullwire_claim_result* results);

/// Returns `default_timeout` for 0.
inline Duration read_timeout(std::int64_t timeout, Duration default_timeout) {
  return timeout == 0 ? default_timeout : read_timeout(timeout);
}

}  // namespace pullwire::c_api
