// Applies batches of messages on one database connection, and isolates those that fail.
#pragma once

#include <set>

#include "sql_connection.hpp"

namespace pullwire::sql {

/// Runs the application's callback `name`, and returns an exception as an error.
Status call_application(const std::string& name, const std::function<Status()>& callback);
/// Runs the application's callback `name`, and logs an exception.
void call_handler(const ConsumerOptions& options, const std::string& name,
                  const std::function<void()>& handler);
void log_warning(const ConsumerOptions& options, std::string text);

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
  /// Splits the last of `batches` so that each rejected message is decided again, alone. A
  /// rejection inside a batch may rest on effects of other messages that never commit.
  static void isolate_rejected_messages(std::vector<Batch>& batches);
  /// An outer error is an outage, and an inner one a failure after the claims. Without an error,
  /// the messages that are still in `batch` need another transaction.
  Result<Status> run_transaction(Batch& batch);
  void roll_back_transaction();
  void return_message(PendingMessage& pending, std::optional<Duration> delay);
  void return_failed_message(PendingMessage& pending, const Error& error);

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
