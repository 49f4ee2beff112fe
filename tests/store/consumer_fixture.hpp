// A transactional consumer with a ledger table, and a sender that is connecting to it.
#pragma once

#include <map>
#include <set>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {

using Messages = std::span<const Message* const>;

inline Status insert_messages(sql::Transaction& transaction, Messages messages) {
  for (const Message* message : messages) {
    transaction.execute(
        "INSERT INTO ledger SELECT $1, $2, count(*) FROM ledger WHERE sender_name = $1",
        message->sender_name(), message->tag());
  }
  return {};
}

template <typename Backend>
class ConsumerTest : public ::testing::Test {
 protected:
  /// The ledger refuses the tag 1000.
  void open_consumer(ConsumerOptions options = {}) {
    options.receiver.credentials = issue_credentials(kReceiverName);
    options.receiver.listen = {get_private_address()};
    options.receiver.log = log_.make_callback();
    options.schema = {
        R"(CREATE TABLE IF NOT EXISTS ledger (
                           sender_name TEXT, tag BIGINT, row_index BIGINT, CHECK (tag <> 1000)))"};
    options.apply = options.apply ? options.apply : insert_messages;
    options.handle_failure = [this, handler = options.handle_failure](const Message& message,
                                                                      const Error& error) {
      failed_tag_ = message.tag();
      ++failure_count_;
      if (handler) {
        handler(message, error);
      }
    };
    consumer_ = require_value(backend_.open_consumer(std::move(options)));
  }

  /// For callbacks that refer to locals of the test. The result closes the consumer before those
  /// are destroyed, also after a timeout.
  [[nodiscard]] auto open_scoped_consumer(ConsumerOptions options) {
    open_consumer(std::move(options));
    const auto close_consumer = [](ConsumerTest* test) { test->consumer_.reset(); };
    return std::unique_ptr<ConsumerTest, decltype(close_consumer)>(this);
  }

  /// Opens the consumer, and returns while `apply` is blocked in a message with tag 0 and the
  /// consumer has received the messages with `tags`. Clearing `is_blocked_` lets it continue.
  void queue_batch(ConsumerOptions options, const std::vector<std::uint64_t>& tags) {
    options.apply = [this, apply = options.apply](sql::Transaction& transaction,
                                                  Messages messages) {
      if (messages.front()->tag() != 0) {
        return apply(transaction, messages);
      }
      is_blocked_ = messages.front()->delivery_count() == 1;
      wait_until([&] {
        is_blocked_message_cancelled_ = messages.front()->is_cancelled();
        is_blocked_message_revoked_ = messages.front()->is_revoked();
        return !is_blocked_;
      });
      return Status();
    };
    open_consumer(std::move(options));
    message_ids_[0] = send_message(connection_, 0);
    wait_until([this] { return is_blocked_.load(); });
    const auto get_held_bytes = [this] {
      return consumer_->get_receiver().get_statistics().unconsumed_bytes;
    };
    std::uint64_t message_bytes = 0;
    wait_until([&] { return (message_bytes = get_held_bytes()) != 0; });
    for (const std::uint64_t tag : tags) {
      message_ids_[tag] = send_message(connection_, tag);
    }
    wait_until([&] { return get_held_bytes() >= (tags.size() + 1) * message_bytes; });
    // Nothing shows the step to the worker's queue. If it takes longer, the batches are smaller.
    std::this_thread::sleep_for(100ms);
  }

  /// Returns the tags of those of the next `count` completions that have `outcome`.
  std::set<std::uint64_t> collect_tags(std::size_t count, Outcome outcome) {
    std::set<std::uint64_t> tags;
    for (const Completion& completion : collect_completions(sender_, count)) {
      if (completion.outcome() == outcome) {
        tags.insert(completion.tag());
      }
    }
    return tags;
  }

  std::string query_value(const char* text) { return backend_.query_value(text); }

  Backend backend_;
  LogRecorder log_;
  std::atomic<std::uint64_t> failed_tag_ = 0;
  std::atomic<int> failure_count_ = 0;
  std::atomic<bool> is_blocked_ = false;
  /// The state of the message with tag 0, as the blocked `apply` of `queue_batch` last saw it.
  std::atomic<bool> is_blocked_message_cancelled_ = false;
  std::atomic<bool> is_blocked_message_revoked_ = false;
  /// By tag.
  std::map<std::uint64_t, MessageId> message_ids_;
  std::optional<Consumer> consumer_;
  Sender sender_ = open_sender();
  Connection connection_ = connect_sender(sender_, {get_private_address()});
};

}  // namespace pullwire
