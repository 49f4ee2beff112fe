// A transactional consumer with a ledger table, and a sender that is connecting to it.
#pragma once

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
    options.handle_failure = [this](const Message& message, const Error& /*error*/) {
      failed_tag_ = message.tag();
      ++failure_count_;
    };
    consumer_ = require_value(backend_.open_consumer(std::move(options)));
  }

  std::string query_value(const char* text) { return backend_.query_value(text); }

  Backend backend_;
  LogRecorder log_;
  std::atomic<std::uint64_t> failed_tag_ = 0;
  std::atomic<int> failure_count_ = 0;
  std::optional<Consumer> consumer_;
  Sender sender_ = open_sender();
  Connection connection_ = connect_sender(sender_, {get_private_address()});
};

}  // namespace pullwire
