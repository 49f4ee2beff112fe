// The statements of one attempt of a consumer's worker to commit a batch.
#pragma once

#include "sql_log_transaction.hpp"
#include "sql_receipt_store.hpp"

namespace pullwire::sql {

/// Tells the store which connections its open transaction blocks, and ends stalled transactions
/// that block its claims.
class WorkerTransaction final : public LogTransaction {
 public:
  /// Begins the transaction of `apply` anew, and runs its claims. Returns false, with no open
  /// transaction, unless all of them are granted again.
  using ClaimRenewer = std::function<Result<bool>()>;

  /// `worker` is the same for all transactions of one worker.
  WorkerTransaction(ConsumerStore& store, const void* worker, Connection& connection,
                    std::int64_t marker)
      : LogTransaction(store.get_database().dialect, connection, marker),
        store_(store),
        worker_(worker),
        connection_(connection) {}
  WorkerTransaction(const WorkerTransaction&) = delete;
  WorkerTransaction& operator=(const WorkerTransaction&) = delete;
  ~WorkerTransaction() override { publish_keys({}); }

  void begin_checkout() { queue_begin(); }
  /// Commits a checkout. The commit of its first claim makes it durable.
  Status commit() override;
  void begin_apply();
  /// Whether that call has found `Connection::needs_session_guard`.
  bool has_session_guard() const { return has_session_guard_; }
  /// Says that the claims hold if the statements that are queued now succeed. From then on, the
  /// transaction blocks the recalls of `connection_keys`, which must outlive it.
  void end_claims(std::span<const std::string> connection_keys);
  /// Follows `end_claims`. If a recall fails the queued claims, no later statement has run, so
  /// `run_statements` calls `renew_claims` and sends those statements again.
  void set_claim_renewer(ClaimRenewer renew_claims) { renew_claims_ = std::move(renew_claims); }
  /// After an error of the ClaimRenewer, close the connection.
  const Status& get_renewal_status() const { return renewal_status_; }
  /// Whether the statements before `end_claims` were sent, and are not known to have succeeded.
  bool has_unconfirmed_claims() const { return has_sent_claims_ && !has_claims_; }
  /// Follows the statements of `apply`. Drops the guard of `Dialect::begin_apply` if it is
  /// needless.
  void end_apply(bool has_replies);
  /// Does nothing if no statement was sent since `begin_apply`.
  Status roll_back_apply();

  Result<std::vector<Row>> run_statements() override;
  using LogTransaction::get_dialect;

 private:
  std::span<const char* const> get_guard() const;
  /// Follows a failure of the claims. Returns whether a new transaction has them.
  bool renew_claims(const ClaimRenewer& renew);
  Status handle_wait(Duration wait_time) override;
  void publish_keys(std::span<const std::string> keys);

  ConsumerStore& store_;
  const void* worker_;
  Connection& connection_;
  std::span<const std::string> connection_keys_;
  ClaimRenewer renew_claims_;
  Status renewal_status_;
  bool has_dropped_guard_ = false;
  bool has_published_keys_ = false;
  bool has_begun_apply_ = false;
  bool has_session_guard_ = false;
  bool is_open_ = false;
  bool has_ended_claims_ = false;
  bool has_sent_claims_ = false;
  bool has_claims_ = false;
};

}  // namespace pullwire::sql
