// Applies batches of messages on one database connection, and isolates those that fail.
#pragma once

#include <set>

#include "sql_connection.hpp"

namespace pullwire::sql {

struct PendingMessage {
  explicit PendingMessage(Message received);

  Message message;
  ConnectionKey key;
  Receipt receipt;
  /// For a returned message. Without a delay, its release counts toward the delivery limit.
  std::optional<Duration> release_delay = Duration::zero();
};

/// Messages that go back to the receiver.
struct ReturnedMessages {
  /// Whether `pending` is ordered behind one of them, so that it must go back too.
  bool blocks(const PendingMessage& pending) const;
  void add_message(PendingMessage pending);

  std::vector<PendingMessage> messages;
  std::set<ConnectionKey> blocked_keys;
};

/// Not thread-safe.
class ConsumerWorker {
 public:
  /// `wait_for_retry` returns false if the consumer is closing.
  ConsumerWorker(const Database& database, const ConsumerOptions& options,
                 std::function<bool()> wait_for_retry)
      : database_(database), options_(options), wait_for_retry_(std::move(wait_for_retry)) {}

  /// Settles each of `messages`, or returns it.
  ReturnedMessages apply_messages(std::vector<PendingMessage> messages);
  /// Call it periodically while there are no messages.
  void maintain_connection();

 private:
  using Batch = std::vector<PendingMessage*>;

  void apply_batch(Batch batch);
  /// An outer error is an outage, and an inner one a failure after the claims. Without an error,
  /// the messages that are still in `batch` need another transaction.
  Result<Status> run_transaction(Batch& batch);
  void roll_back_transaction();
  void return_message(PendingMessage& pending, std::optional<Duration> delay);
  void return_failed_message(PendingMessage& pending, const Error& error);
  void log_warning(std::string text) const;

  const Database& database_;
  const ConsumerOptions& options_;
  std::function<bool()> wait_for_retry_;
  std::unique_ptr<Connection> connection_;
  ReturnedMessages returned_;
  /// Each of these messages gets a transaction of its own when it comes again.
  std::set<MessageId> failed_ids_;
  bool is_in_outage_ = false;
};

}  // namespace pullwire::sql
