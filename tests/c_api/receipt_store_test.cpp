#include <atomic>
#include <deque>
#include <mutex>
#include <span>

#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

/// An application's table of receipts, for one sender name.
struct ReceiptTable {
  void add_receipts(const pullwire_receipt* receipts, std::size_t count) {
    const std::lock_guard lock(mutex);
    for (pullwire_receipt row : std::span(receipts, count)) {
      row.sender_name = "node";
      row.rejection_reason =
          reasons.emplace_back(row.rejection_reason, row.rejection_reason_size).data();
      rows.push_back(row);
    }
  }

  static pullwire_status load_sender(void* context, const char* /*sender_name*/,
                                     std::uint64_t* epoch, pullwire_receipt_list* receipts) {
    auto& table = *static_cast<ReceiptTable*>(context);
    const std::lock_guard lock(table.mutex);
    *epoch = 7;
    for (const pullwire_receipt& row : table.rows) {
      std::ignore = pullwire_receipt_list_append(receipts, &row);
    }
    return PULLWIRE_OK;
  }

  static pullwire_status commit_receipts(void* context, const pullwire_receipt* receipts,
                                         std::size_t count,
                                         const pullwire_receipt_compaction* compactions,
                                         std::size_t compaction_count) {
    auto& table = *static_cast<ReceiptTable*>(context);
    if (table.is_failing) {
      return pullwire_set_last_error(PULLWIRE_STORAGE, "the database is down");
    }
    table.add_receipts(receipts, count);
    for (const auto& compaction : std::span(compactions, compaction_count)) {
      table.add_receipts(compaction.summary, compaction.summary_count);
    }
    return PULLWIRE_OK;
  }

  std::mutex mutex;
  std::deque<std::string> reasons;
  std::vector<pullwire_receipt> rows;
  std::atomic<bool> is_failing = false;
  std::atomic<int> destroy_count = 0;
  std::atomic<int> takeover_query_count = 0;
};

class CustomStore : public CApi {
 protected:
  void SetUp() override {
    CApi::SetUp();
    pullwire_receipt_store_free(store);
    const pullwire_receipt_store_callbacks callbacks{
        .struct_size = struct_size,
        .context = &table,
        .id = {{1}},
        .durable = true,
        .attach_sender =
            [](void* context, const char* name, const pullwire_id*, auto* epoch, auto* list) {
              return ReceiptTable::load_sender(context, name, epoch, list);
            },
        .load_sender = ReceiptTable::load_sender,
        .commit_receipts = ReceiptTable::commit_receipts,
        .destroy_context =
            [](void* context) { ++static_cast<ReceiptTable*>(context)->destroy_count; },
        .count_takeovers =
            [](void* context, const pullwire_id*, std::uint64_t* count) {
              ++static_cast<ReceiptTable*>(context)->takeover_query_count;
              *count = 0;
              return PULLWIRE_OK;
            }};
    ASSERT_OK(pullwire_receipt_store_open_custom(&callbacks, &store));
  }

  void TearDown() override {
    CApi::TearDown();
    EXPECT_EQ(table.destroy_count, 1);
  }

  void deliver_message() {
    open_receiver();
    open_sender();
    send_text("x", 1);
    ASSERT_OK(pullwire_message_consume(receive_message()));
    EXPECT_EQ(take_outcomes(), (Outcomes{{1, "delivered 0 "}}));
  }

  std::size_t struct_size = sizeof(pullwire_receipt_store_callbacks);
  ReceiptTable table;
};

class FirstVersionStore : public CustomStore {
 protected:
  FirstVersionStore() { struct_size = offsetof(pullwire_receipt_store_callbacks, count_takeovers); }
};

TEST_F(CustomStore, IsAskedForTakeoversBeforeAHandOver) {
  deliver_message();
  EXPECT_GT(table.takeover_query_count, 0);
}

TEST_F(FirstVersionStore, IsNotReadBeyondItsStructSize) {
  deliver_message();
  EXPECT_EQ(table.takeover_query_count, 0);
}

TEST_F(CustomStore, FailedCommitConfirmsNothingAndIsRetried) {
  open_receiver();
  open_sender();
  send_text("x", 1);
  pullwire_message* message = receive_message();
  table.is_failing = true;
  ASSERT_OK(pullwire_message_consume(message));
  EXPECT_THAT(
      wait_for_event(receiver, pullwire_receiver_poll_events, PULLWIRE_EVENT_STORAGE_FAILED),
      testing::HasSubstr("commit_receipts failed: the database is down"));
  EXPECT_EQ(pullwire_connection_flush(connection, 20 * PULLWIRE_MILLISECOND), PULLWIRE_TIMEOUT);
  table.is_failing = false;
  EXPECT_EQ(take_outcomes(), (Outcomes{{1, "delivered 0 "}}));
}

TEST_F(CustomStore, ReceiptCommittedBeforeARestartPreventsARepeat) {
  open_receiver();
  open_sender();
  send_text("first", 1);
  pullwire_message* message = receive_message();
  EXPECT_EQ(message->epoch, 7U);
  pullwire_receipt receipt{};
  ASSERT_OK(pullwire_message_make_rejection_receipt(message, 4, "why", 3, &receipt));
  table.add_receipts(&receipt, 1);
  pullwire_receiver_free(receiver);
  pullwire_message_release(message);

  open_receiver();
  send_text("second", 2);
  message = receive_message();
  EXPECT_EQ(message->tag, 2U);
  ASSERT_OK(pullwire_message_make_receipt(message, &receipt));
  table.add_receipts(&receipt, 1);
  ASSERT_OK(pullwire_message_settle_committed(message, &receipt));
  EXPECT_EQ(take_outcomes(), (Outcomes{{1, "rejected 4 why"}, {2, "delivered 0 "}}));
}

TEST_F(CustomStore, UnusableReceiptFailsTheLoad) {
  table.rows.push_back({.sender_name = nullptr});
  open_receiver();
  open_sender();
  EXPECT_THAT(wait_for_event(sender, pullwire_sender_poll_events, PULLWIRE_EVENT_CONNECT_FAILED),
              testing::StartsWith("storage: "));
}

}  // namespace
}  // namespace pullwire
