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
  /// `may_join` is that of InsertJoiner.
  BatchTransaction(WorkerTransaction& rows, Connection& connection,
                   std::span<PendingMessage* const> batch, std::span<Receipt> receipts,
                   bool may_join);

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
  /// Whether that refusal counts only for a message that is proved bad.
  bool needs_proof() const { return needs_proof_; }
  /// Whether joined rows or a missing guard may explain its error, which then says nothing about
  /// the messages. The next transaction must not join rows.
  bool must_repeat() const { return must_repeat_; }
  /// It must have failed.
  const Error& get_error() const { return *error_; }

 private:
  void call_apply(const ApplyFunction& apply);
  Status commit(const Dialect& dialect, const ReplyWriter& write_replies);
  /// Makes an error of a statement that ran on the native handle that of the transaction.
  void find_native_error(const Dialect& dialect);
  /// Finds out whether a join or a sequence explains the error of a statement.
  void examine_error();
  /// Whether an error has occurred that no message can cause.
  bool has_database_fault() const;
  void queue_statement(std::string_view text, Row parameters) override;
  void queue_insert(std::string_view text, Row parameters) override;
  /// Queues a statement of the application, without flushing `inserts_`.
  void append_statement(Statement statement);
  Result<std::vector<Row>> run_statements() override;
  /// A lack of memory in `call` fails the transaction, and is no fault of a message.
  void catch_failed_allocation(const auto& call);
  void keep_statement_error(const Status& status);
  std::optional<std::size_t> find_index(const Message& message);
  /// Keeps the first error, unless only a later one says that the message is not at fault.
  void keep_error(const Error& error);

  WorkerTransaction& rows_;
  Connection& connection_;
  std::span<PendingMessage* const> batch_;
  std::span<Receipt> receipts_;
  InsertJoiner inserts_;
  /// Whether `apply` may have written with another call than `insert_row`.
  bool has_other_statements_ = false;
  bool has_lent_handle_ = false;
  bool has_replies_ = false;
  std::vector<std::pair<PendingMessage*, Receipt>> rejections_;
  std::optional<Error> error_;
  /// Whether the first error came from the database, and not from `apply`.
  bool is_statement_error_ = false;
  /// See `Connection::has_ambiguous_error`.
  bool is_error_ambiguous_ = false;
  bool needs_proof_ = false;
  bool must_repeat_ = false;
};

}  // namespace pullwire::sql
