// The transaction that a consumer's `apply` gets, from the claims of a batch to its commit.
#pragma once

#include "insert_joiner.hpp"
#include "pending_message.hpp"
#include "worker_transaction.hpp"

namespace pullwire::sql {

inline bool is_database_at_fault(const Error& error) {
  return error.code == ErrorCode::storage || error.code == ErrorCode::corrupt_storage;
}

class BatchTransaction final : public Transaction {
 public:
  /// Adds the replies of `receipts` to the claims of the transaction.
  using ReplyWriter = std::function<Status(std::span<const Receipt> receipts)>;

  /// `rows` has begun the transaction, and has the claims of `receipts`, at least in its queue.
  BatchTransaction(WorkerTransaction& rows, Connection& connection,
                   std::span<PendingMessage* const> batch, std::span<Receipt> receipts)
      : rows_(rows), connection_(connection), batch_(batch), receipts_(receipts) {}

  void reject(const Message& message, std::uint32_t code, std::string_view reason) override;
  void set_reply(const Message& message, std::string_view reply) override;
  Result<void*> get_native_handle() override;

  /// Returns whether the transaction is committed; after a rejection it is not.
  Result<bool> apply_and_commit(const Dialect& dialect, const ApplyFunction& apply,
                                const ReplyWriter& write_replies);
  /// Returns whether the transaction could commit.
  bool apply_without_commit(const ApplyFunction& apply);

  /// Whether its error is a refusal, as RefusalHistory defines it.
  bool is_refused() const { return is_statement_error_ && !is_database_at_fault(*error_); }
  /// See `InsertJoiner::has_met_rule`. Call it before the connection is closed.
  bool has_met_rule() const { return inserts_.has_met_rule(); }
  /// It must have failed.
  const Error& get_error() const { return *error_; }

 private:
  void call_apply(const ApplyFunction& apply);
  void queue_statement(std::string_view text, Row parameters) override;
  void queue_insert(std::string_view text, Row parameters) override;
  /// Queues a statement of the application, without flushing `inserts_`.
  void append_statement(Statement statement);
  Result<std::vector<Row>> run_statements() override;
  void keep_statement_error(const Status& status);
  std::optional<std::size_t> find_index(const Message& message);
  /// Keeps the first error, unless only a later one says that the message is not at fault.
  void keep_error(const Error& error);

  WorkerTransaction& rows_;
  Connection& connection_;
  std::span<PendingMessage* const> batch_;
  std::span<Receipt> receipts_;
  InsertJoiner inserts_{std::bind_front(&BatchTransaction::append_statement, this),
                        std::bind_front(&Connection::has_refused_probe, &connection_)};
  bool has_replies_ = false;
  std::vector<std::pair<PendingMessage*, Receipt>> rejections_;
  std::optional<Error> error_;
  /// Whether the first error came from the database, and not from `apply`.
  bool is_statement_error_ = false;
};

}  // namespace pullwire::sql
