// How a consumer's worker writes the receipts of its batches: to a receipt log if the database has
// one, and otherwise to the rows of their streams.
#pragma once

#include "worker_transaction.hpp"

namespace pullwire::sql {

/// With a receipt log, a commit's cost hardly depends on its size. So after a batch of several
/// messages that was not full, a worker starts the next one no sooner than this.
inline constexpr Duration kCommitInterval = std::chrono::milliseconds(3);

/// Not thread-safe.
class ClaimWriter {
 public:
  virtual ~ClaimWriter() = default;

  /// If all claims are granted, `rows` has then begun the transaction of `apply`, and has those
  /// claims at least in its queue. After an error, close the connection.
  virtual Result<std::vector<ClaimResult>> claim_receipts(WorkerTransaction& rows,
                                                          std::span<const Receipt> receipts) = 0;
  /// Takes the receipts of `claim_receipts`, with their replies.
  virtual Status store_replies(WorkerTransaction& rows, std::span<const Receipt> receipts) = 0;
  virtual void handle_commit() {}
  /// Call it if a transaction has failed with `WorkerTransaction::has_unconfirmed_claims`.
  virtual void handle_failed_claims() {}
  virtual void handle_closed_connection() {}
  /// Call it periodically while there are no messages.
  virtual void maintain_claims() {}
  /// Saves the next owners of its connections some work, until `is_past_deadline` returns true. A
  /// transaction may then still be running, and the destructor waits for it.
  virtual void close(const std::function<bool()>& /*is_past_deadline*/) {}
};

std::unique_ptr<ClaimWriter> create_claim_writer(ConsumerStore& store);

}  // namespace pullwire::sql
