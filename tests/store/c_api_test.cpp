// The SQL stores and the consumer through the C ABI.
#include <fmt/format.h>

#include "pullwire/sql.h"
#include "tests/c_api/c_api_fixture.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

struct SqliteApi : SqliteBackend {
  pullwire_status open_store(pullwire_receipt_store** store) const {
    return pullwire_sqlite_open_receipt_store(&options, store);
  }
  pullwire_status open_consumer(const pullwire_consumer_options& consumer_options,
                                pullwire_consumer** consumer) const {
    return pullwire_sqlite_open_consumer(&options, &consumer_options, consumer);
  }
  pullwire_status claim_receipt(const pullwire_receipt& receipt,
                                pullwire_claim_result* result) const {
    return pullwire_sqlite_claim_receipts(get_handle(), &receipt, 1, result);
  }

  std::string path = get_path();
  pullwire_sqlite_options options{sizeof options, path.c_str(), kTestTimeout};
};

struct PostgresApi : PostgresBackend {
  pullwire_status open_store(pullwire_receipt_store** store) const {
    return pullwire_postgres_open_receipt_store(&options, store);
  }
  pullwire_status open_consumer(const pullwire_consumer_options& consumer_options,
                                pullwire_consumer** consumer) const {
    return pullwire_postgres_open_consumer(&options, &consumer_options, consumer);
  }
  pullwire_status claim_receipt(const pullwire_receipt& receipt,
                                pullwire_claim_result* result) const {
    return pullwire_postgres_claim_receipts(connection.get(), &receipt, 1, kTestTimeout, result);
  }

  std::string connection_string = server.get_connection_string();
  pullwire_postgres_options options{sizeof options, connection_string.c_str()};
};

template <typename Api>
class SqlCApi : public CApi {
 protected:
  Api api_;
};
using Apis = ::testing::Types<SqliteApi, PostgresApi>;
TYPED_TEST_SUITE(SqlCApi, Apis, );

TYPED_TEST(SqlCApi, ReceiverJoinsItsGroupAndTheListIsEdited) {
  pullwire_receipt_store_free(std::exchange(this->store, nullptr));
  ASSERT_OK(this->api_.open_store(&this->store));
  const char* public_address = "node.test:7400";
  this->receiver_options.member_group_name = "ledger";
  this->receiver_options.member_addresses = &public_address;
  this->receiver_options.member_address_count = 1;
  this->open_receiver();
  const auto describe_members = [this] {
    const auto append_member = [](void* context, const pullwire_member_status* status) {
      *static_cast<std::string*>(context) += fmt::format(
          "{} {} {} {};", status->group_name, status->name,
          fmt::join(std::span(status->addresses, status->address_count), ","), status->weight);
    };
    std::string text;
    EXPECT_EQ(pullwire_list_group_members(this->store, append_member, &text), PULLWIRE_OK);
    return text;
  };
  ASSERT_OK(pullwire_add_group_member(this->store, "ledger", "other", &public_address, 1, 2));
  EXPECT_EQ(describe_members(), "ledger node node.test:7400 1;ledger other node.test:7400 2;");
  ASSERT_OK(pullwire_drain_group_member(this->store, "ledger", "node"));
  ASSERT_OK(pullwire_remove_group_member(this->store, "ledger", "other"));
  EXPECT_EQ(describe_members(), "ledger node node.test:7400 0;");
  EXPECT_EQ(pullwire_drain_group_member(this->store, "ledger", nullptr), PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(pullwire_list_group_members(this->store, nullptr, nullptr), PULLWIRE_INVALID_ARGUMENT);
}

TYPED_TEST(SqlCApi, GatewayIsListedAndForgotten) {
  pullwire_receipt_store_free(std::exchange(this->store, nullptr));
  ASSERT_OK(this->api_.open_store(&this->store));
  this->open_receiver();
  this->sender_options.outbox_name = "till\xC0";
  this->open_sender();
  this->send_text("abc", 1);
  pullwire_message* message = this->receive_message();
  EXPECT_EQ(pullwire_sender_close(this->sender, 0), PULLWIRE_TIMEOUT);
  const auto describe_gateway = [](void* context, const pullwire_gateway_status* status) {
    *static_cast<std::string*>(context) =
        fmt::format("{} {} {} {} {} {}", status->sender_name, status->outbox_name, status->online,
                    status->pending_messages, status->pending_bytes, status->version);
  };
  std::string text;
  for (; text.find("false") == std::string::npos; std::this_thread::sleep_for(10ms)) {
    ASSERT_OK(pullwire_list_gateways(this->store, describe_gateway, &text));
  }
  EXPECT_EQ(text, fmt::format("node till\xC0\x3F false 1 3 {}", pullwire_version()));
  std::uint64_t count = 0;
  ASSERT_OK(pullwire_forget_gateway(this->store, "node", "till\xC0\x3F", &count));
  EXPECT_EQ(count, 1U);
  pullwire_message_release(message);
}

struct Observations {
  std::atomic<std::int64_t> max_row_count = 0;
  std::atomic<std::uint64_t> failed_tag = 0;
  std::atomic<bool> has_event = false;
};

pullwire_status apply_messages(void* context, pullwire_transaction* transaction,
                               const pullwire_message* messages, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    const pullwire_message& message = messages[index];
    const std::array<pullwire_value, 2> values{
        {{.type = PULLWIRE_VALUE_INTEGER, .integer = static_cast<std::int64_t>(message.tag)},
         {.type = PULLWIRE_VALUE_TEXT,
          .bytes = {reinterpret_cast<const char*>(message.payload), message.size}}}};
    const auto add_row =
        message.tag == 1 ? pullwire_transaction_execute : pullwire_transaction_insert_row;
    add_row(transaction, "INSERT INTO ledger VALUES ($1, $2)", values.data(), 2);
    if (message.tag == 2) {
      pullwire_transaction_reject(transaction, index, 7, "bad", 3);
    } else if (message.tag == 5) {
      EXPECT_EQ(pullwire_transaction_reject(transaction, count, 0, "", 0),
                PULLWIRE_INVALID_ARGUMENT);
    } else if (message.tag == 6) {
      EXPECT_EQ(pullwire_transaction_execute(transaction, "SELECT $1", nullptr, 1),
                PULLWIRE_INVALID_ARGUMENT);
    }
  }
  const auto handle_row = [](void* observations, const pullwire_value* values,
                             std::size_t /*count*/) {
    static_cast<Observations*>(observations)->max_row_count = values[0].integer;
  };
  return pullwire_transaction_query(transaction, "SELECT count(*) FROM ledger", nullptr, 0,
                                    handle_row, context);
}

TYPED_TEST(SqlCApi, ConsumerCommitsRejectsAndIsolates) {
  const char* listen = "127.0.0.1:0";
  this->receiver_options.listen = &listen;
  this->receiver_options.listen_count = 1;
  this->receiver_options.max_delivery_count = 1;
  const char* schema = "CREATE TABLE ledger (tag BIGINT CHECK (tag <> 3), payload TEXT)";
  Observations observations;
  const pullwire_consumer_options options{
      .struct_size = sizeof options,
      .receiver = &this->receiver_options,
      .schema = &schema,
      .schema_count = 1,
      .context = &observations,
      .apply = apply_messages,
      .handle_event =
          [](void* context, pullwire_receiver* handle, const pullwire_event* /*event*/) {
            static_cast<Observations*>(context)->has_event =
                pullwire_receiver_get_address(handle, 0) != nullptr;
          },
      .handle_failure =
          [](void* context, const pullwire_message* message, pullwire_status, const char*) {
            static_cast<Observations*>(context)->failed_tag = message->tag;
          }};
  pullwire_consumer* consumer = nullptr;
  ASSERT_OK(this->api_.open_consumer(options, &consumer));
  this->address = pullwire_receiver_get_address(pullwire_consumer_get_receiver(consumer), 0);
  this->open_sender();
  // With the tags 5 and 6, `apply` ignores the error of a call.
  for (const std::uint64_t tag : {5, 6, 1, 2, 3, 4}) {
    this->send_text("text", tag);
  }
  auto outcomes = this->take_outcomes();
  EXPECT_EQ(pullwire_consumer_close(consumer, kTestTimeout), PULLWIRE_OK);
  pullwire_consumer_free(consumer);
  EXPECT_EQ(outcomes[2], "rejected 7 bad");
  EXPECT_EQ(observations.failed_tag, 3U);
  EXPECT_EQ(observations.max_row_count, 2);
  EXPECT_TRUE(observations.has_event);
  EXPECT_EQ(this->api_.query_value("SELECT sum(tag) FROM ledger WHERE payload = 'text'"), "5");
}

using DriverCApi = SqlCApi<JdbcBackend>;

pullwire_status apply_with_driver(void* /*context*/, pullwire_transaction* transaction,
                                  const pullwire_message* messages, std::size_t count) {
  PGconn* connection = TestDriver::get_handle(pullwire_transaction_get_connection(transaction));
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t tag = messages[index].tag;
    PQclear(PQexec(connection, fmt::format("INSERT INTO ledger VALUES ({})", tag).c_str()));
    if (tag == 2) {
      pullwire_transaction_reject(transaction, index, 7, "bad", 3);
    } else if (tag == 3) {
      const pullwire_sql_error error{.struct_size = sizeof error, .message = "malformed"};
      return pullwire_transaction_fail(transaction, &error);
    }
  }
  return PULLWIRE_OK;
}

TEST_F(DriverCApi, ConsumerCommitsRejectsAndIsolates) {
  const char* listen = "127.0.0.1:0";
  receiver_options.listen = &listen;
  receiver_options.listen_count = 1;
  receiver_options.max_delivery_count = 1;
  const char* schema = "CREATE TABLE ledger (tag BIGINT)";
  const pullwire_consumer_options options{.struct_size = sizeof options,
                                          .receiver = &receiver_options,
                                          .schema = &schema,
                                          .schema_count = 1,
                                          .apply = apply_with_driver};
  const pullwire_sql_driver driver = api_.driver.make_callbacks();
  pullwire_consumer* consumer = nullptr;
  ASSERT_OK(pullwire_postgres_open_driver_consumer(&driver, &options, &consumer));
  address = pullwire_receiver_get_address(pullwire_consumer_get_receiver(consumer), 0);
  open_sender();
  for (const std::uint64_t tag : {1, 2, 3, 4}) {
    send_text("text", tag);
  }
  auto outcomes = take_outcomes();
  pullwire_consumer_free(consumer);
  EXPECT_EQ(outcomes[2], "rejected 7 bad");
  EXPECT_THAT(outcomes[3], ::testing::StartsWith("rejected"));
  EXPECT_EQ(api_.query_value("SELECT sum(tag) FROM ledger"), "5");
}

TEST_F(DriverCApi, AnIncompleteDriverIsRefusedAndReleased) {
  pullwire_sql_driver driver = api_.driver.make_callbacks();
  driver.abort = nullptr;
  pullwire_consumer* consumer = nullptr;
  EXPECT_EQ(pullwire_postgres_open_driver_consumer(&driver, nullptr, &consumer),
            PULLWIRE_INVALID_ARGUMENT);
  EXPECT_THAT(pullwire_get_last_error(), ::testing::HasSubstr("a callback of driver is NULL"));
  EXPECT_EQ(api_.driver.get_user_count(), 0);
}

TYPED_TEST(SqlCApi, ClaimsInTheApplicationsTransaction) {
  pullwire_receipt_store_free(this->store);
  ASSERT_OK(this->api_.open_store(&this->store));
  this->open_receiver();
  this->open_sender();
  this->send_text("text", 1);
  pullwire_message* message = this->receive_message();
  pullwire_receipt receipt{};
  ASSERT_OK(pullwire_message_make_receipt(message, &receipt));
  ASSERT_TRUE(this->api_.begin_transaction());
  for (const auto expected : {PULLWIRE_CLAIM_GRANTED, PULLWIRE_CLAIM_ALREADY_SETTLED}) {
    pullwire_claim_result result = PULLWIRE_CLAIM_FENCED;
    ASSERT_OK(this->api_.claim_receipt(receipt, &result));
    EXPECT_EQ(result, expected);
  }
  ASSERT_TRUE(this->api_.execute_sql("COMMIT"));
  ASSERT_OK(pullwire_message_settle_committed(message, &receipt));
  EXPECT_EQ(this->take_outcomes()[1], "delivered 0 ");
}

}  // namespace
}  // namespace pullwire
