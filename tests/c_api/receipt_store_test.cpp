#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "c_api/conversions.hpp"
#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

/// An application's table, which runs one transaction at a time.
struct RowTable {
  using Rows = std::map<std::string, std::pair<std::uint64_t, std::string>>;

  struct Transaction {
    RowTable& table;
    std::unique_lock<std::mutex> lock{table.mutex};
    Rows rows = table.rows;
  };

  static Rows& get_rows(void* transaction) { return static_cast<Transaction*>(transaction)->rows; }
  static std::string copy_bytes(const pullwire_bytes& bytes) { return {bytes.data, bytes.size}; }

  static void append_row(void* transaction, const Rows::value_type& entry,
                         pullwire_row_list* list) {
    const auto& [version, value] = entry.second;
    const bool is_unusable = static_cast<Transaction*>(transaction)->table.has_unusable_rows;
    const pullwire_row row{{entry.first.data(), entry.first.size()},
                           version,
                           {is_unusable ? nullptr : value.data(), value.size()}};
    std::ignore = pullwire_row_list_append(list, &row);
  }

  pullwire_receipt_store_callbacks make_callbacks() {
    return {
        .struct_size = sizeof(pullwire_receipt_store_callbacks),
        .context = this,
        .id = {{1}},
        .durable = true,
        .begin_transaction =
            [](void* context, pullwire_transaction_kind /*kind*/, void** transaction) {
              *transaction = new Transaction{*static_cast<RowTable*>(context)};
              return PULLWIRE_OK;
            },
        .lock_rows = [](void*, const pullwire_bytes*, std::size_t) { return PULLWIRE_OK; },
        .read_rows =
            [](void* transaction, const pullwire_bytes* keys, std::size_t count, auto* list) {
              for (const pullwire_bytes& key : std::span(keys, count)) {
                if (const auto row = get_rows(transaction).find(copy_bytes(key));
                    row != get_rows(transaction).end()) {
                  append_row(transaction, *row, list);
                }
              }
              return PULLWIRE_OK;
            },
        .list_rows =
            [](void* transaction, auto* begin, auto* end, std::size_t count, auto* list) {
              const auto last = get_rows(transaction).lower_bound(copy_bytes(*end));
              for (auto row = get_rows(transaction).lower_bound(copy_bytes(*begin));
                   row != last && count-- > 0; ++row) {
                append_row(transaction, *row, list);
              }
              return PULLWIRE_OK;
            },
        .write_rows =
            [](void* transaction, const pullwire_row* written, std::size_t count) {
              for (const pullwire_row& row : std::span(written, count)) {
                get_rows(transaction)[copy_bytes(row.key)] = {row.version, copy_bytes(row.value)};
                if (row.value.size == 0) {
                  get_rows(transaction).erase(copy_bytes(row.key));
                }
              }
              return PULLWIRE_OK;
            },
        .commit =
            [](void* transaction) {
              RowTable& table = static_cast<Transaction*>(transaction)->table;
              if (table.is_failing) {
                return pullwire_set_last_error(PULLWIRE_STORAGE, "the database is down");
              }
              table.rows = get_rows(transaction);
              return PULLWIRE_OK;
            },
        .end_transaction = [](void* transaction) { delete static_cast<Transaction*>(transaction); },
        .destroy_context = [](void* context) { ++static_cast<RowTable*>(context)->destroy_count; }};
  }

  std::mutex mutex;
  Rows rows;
  std::atomic<bool> is_failing = false;
  std::atomic<bool> has_unusable_rows = false;
  std::atomic<int> destroy_count = 0;
};

class CustomStore : public CApi {
 protected:
  void SetUp() override {
    CApi::SetUp();
    pullwire_receipt_store_free(store);
    ASSERT_OK(pullwire_receipt_store_open_custom(&callbacks, &store));
  }

  void TearDown() override {
    CApi::TearDown();
    EXPECT_EQ(table.destroy_count, 1);
  }

  pullwire_claim_result commit_claim(const pullwire_receipt& receipt) {
    RowTable::Transaction transaction{table};
    pullwire_claim_result result = PULLWIRE_CLAIM_FENCED;
    EXPECT_EQ(pullwire_claim_receipts(&callbacks, &transaction, &receipt, 1, &result), PULLWIRE_OK);
    table.rows = transaction.rows;
    return result;
  }

  RowTable table;
  pullwire_receipt_store_callbacks callbacks = table.make_callbacks();
};

TEST_F(CustomStore, FailedCommitConfirmsNothingAndIsRetried) {
  open_receiver();
  open_sender();
  send_text("x", 1);
  pullwire_message* message = receive_message();
  table.is_failing = true;
  ASSERT_OK(pullwire_message_consume(message));
  EXPECT_THAT(
      wait_for_event(receiver, pullwire_receiver_poll_events, PULLWIRE_EVENT_STORAGE_FAILED),
      testing::HasSubstr("commit failed: the database is down"));
  EXPECT_EQ(pullwire_connection_flush(connection, 20 * PULLWIRE_MILLISECOND), PULLWIRE_TIMEOUT);
  table.is_failing = false;
  EXPECT_EQ(take_outcomes(), (Outcomes{{1, "delivered 0 "}}));
}

TEST_F(CustomStore, ReceiptCommittedBeforeARestartPreventsARepeat) {
  open_receiver();
  open_sender();
  send_text("first", 1);
  pullwire_message* message = receive_message();
  EXPECT_EQ(message->epoch, 1U);
  pullwire_receipt receipt{};
  ASSERT_OK(pullwire_message_make_rejection_receipt(message, 4, "why", 3, &receipt));
  EXPECT_EQ(commit_claim(receipt), PULLWIRE_CLAIM_GRANTED);
  EXPECT_EQ(commit_claim(receipt), PULLWIRE_CLAIM_ALREADY_SETTLED);
  pullwire_receiver_free(receiver);
  pullwire_message_release(message);

  open_receiver();
  send_text("second", 2);
  message = receive_message();
  EXPECT_EQ(message->tag, 2U);
  ASSERT_OK(pullwire_message_make_receipt(message, &receipt));
  EXPECT_EQ(commit_claim(receipt), PULLWIRE_CLAIM_GRANTED);
  ASSERT_OK(pullwire_message_settle_committed(message, &receipt));
  EXPECT_EQ(take_outcomes(), (Outcomes{{1, "rejected 4 why"}, {2, "delivered 0 "}}));
}

TEST_F(CustomStore, ImportsAndPurgesUnlessARowIsUnusable) {
  const pullwire_receipt receipt{
      .sender_name = "gw", .stream_id = {{2}}, .stream_index = 1, .end = 5};
  ASSERT_OK(pullwire_receipt_store_import_legacy(store, &receipt, 1));
  std::uint64_t stream_count = 0;
  table.has_unusable_rows = true;
  EXPECT_EQ(pullwire_receipt_store_purge(store, "gw", &stream_count), PULLWIRE_STORAGE);
  EXPECT_STREQ(pullwire_get_last_error(), "list_rows could not append a row");
  table.has_unusable_rows = false;
  ASSERT_OK(pullwire_receipt_store_purge(store, "gw", &stream_count));
  EXPECT_EQ(stream_count, 1U);
}

TEST_F(CustomStore, NeedsEveryRequiredCallback) {
  callbacks.commit = nullptr;
  pullwire_receipt_store* other = nullptr;
  EXPECT_EQ(pullwire_receipt_store_open_custom(&callbacks, &other), PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CustomStore, RefusesANullOutput) {
  EXPECT_EQ(pullwire_receipt_store_open_custom(&callbacks, nullptr), PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CustomStore, ContextOutlivesItsReceiversAndTheirMessages) {
  open_receiver();
  pullwire_receipt_store_free(std::exchange(store, nullptr));
  open_sender();
  send_text("x", 1);
  pullwire_message* message = receive_message();
  EXPECT_EQ(pullwire_receiver_close(receiver, 0), PULLWIRE_TIMEOUT);
  EXPECT_EQ(table.destroy_count, 0);
  pullwire_receiver_free(std::exchange(receiver, nullptr));
  EXPECT_EQ(table.destroy_count, 0);
  pullwire_message_release(message);
}

TEST_F(CustomStore, ClaimsForAnOutboxNameWithANul) {
  open_receiver();
  Outbox outbox = Outbox::in_memory();
  outbox.name = {'a', '\0', '\xC0', 'b'};
  auto other = Sender::open({.credentials = credentials->credentials, .outbox = outbox});
  ASSERT_TRUE(other);
  ASSERT_TRUE(other->connect({.name = "node", .addresses = {address}})
                  ->send(std::as_bytes(std::span("x"))));
  pullwire_message* message = receive_message();
  pullwire_receipt receipt{};
  ASSERT_OK(pullwire_message_make_receipt(message, &receipt));
  EXPECT_EQ(commit_claim(receipt), PULLWIRE_CLAIM_GRANTED);
  ASSERT_OK(pullwire_message_settle_committed(message, &receipt));
}

}  // namespace
}  // namespace pullwire
