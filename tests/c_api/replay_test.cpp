// Retention, promotions and losses through the C ABI.
#include <fmt/core.h>

#include <filesystem>
#include <span>

#include "tests/c_api/c_api_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

class CApiReplay : public CApi {
 protected:
  void close_receiver() {
    pullwire_receiver_free(std::exchange(receiver, nullptr));
    pullwire_receipt_store_free(std::exchange(store, nullptr));
  }

  /// Replaces the receiver with one whose store is in `name`.
  void open_receipts(const char* name) {
    close_receiver();
    ASSERT_OK(pullwire_receipt_store_open_directory((directory.get_path() / name).c_str(), &store));
    open_receiver();
  }

  void deliver_tag(std::uint64_t tag) {
    send_text("payload", tag);
    ASSERT_OK(pullwire_message_consume(receive_message()));
    EXPECT_EQ(take_outcomes(), (Outcomes{{tag, "delivered 0 "}}));
  }

  /// Delivers the tags 1 to 3, and continues with a backup that has only the first.
  void lose_receipts() {
    sender_options.outbox_in_memory = false;
    sender_options.outbox_directory = outbox_directory.c_str();
    sender_options.outbox_retention = 3600 * PULLWIRE_SECOND;
    open_receipts("primary");
    open_sender();
    deliver_tag(1);
    close_receiver();
    std::filesystem::copy(directory.get_path() / "primary", directory.get_path() / "backup");
    open_receipts("primary");
    deliver_tag(2);
    deliver_tag(3);
    open_receipts("backup");
    wait_for_event(sender, pullwire_sender_poll_events, PULLWIRE_EVENT_PROMOTION_REQUIRED);
  }

  /// Returns "<sender> <message count> <previous tag> <highest tag>" by id.
  std::map<std::string, std::string> list_losses() {
    std::map<std::string, std::string> losses;
    const auto record_loss = [](void* context, const pullwire_lost_messages* loss) {
      (*static_cast<decltype(losses)*>(context))[loss->id] = fmt::format(
          "{} {} {} {}", loss->sender_name, loss->lost_range.end - loss->lost_range.begin,
          loss->previous_tag, loss->max_tag);
    };
    EXPECT_EQ(pullwire_list_losses(store, record_loss, &losses), PULLWIRE_OK);
    return losses;
  }

  TemporaryDirectory directory;
  std::string outbox_directory = directory.get_path() / "outbox";
};

TEST_F(CApiReplay, PromotionReplaysAndReportsAChangedOutcome) {
  lose_receipts();
  ASSERT_OK(pullwire_promote_store(store, PULLWIRE_PROMOTION_REPLAY));
  pullwire_message* second = receive_message();
  EXPECT_EQ(second->tag, 2U);
  EXPECT_TRUE(second->redelivered);
  pullwire_sender_statistics* statistics = nullptr;
  ASSERT_OK(pullwire_sender_get_statistics(sender, &statistics));
  std::uint64_t generation = 0;
  ASSERT_OK(pullwire_read_store_generation(store, &generation));
  EXPECT_EQ(statistics->connections[0]->store_generation, generation);
  EXPECT_EQ(statistics->connections[0]->replay_pending_messages, 2U);
  pullwire_sender_statistics_free(statistics);
  ASSERT_OK(pullwire_message_consume(second));
  ASSERT_OK(pullwire_message_reject(receive_message(), 7, "no funds", 8));

  std::string changes;
  const auto record_changes = [](void* context, const pullwire_event* event) {
    for (const auto& change : std::span(event->changed_outcomes, event->changed_outcome_count)) {
      *static_cast<std::string*>(context) += fmt::format(
          "{} {} {} {} {}", change.tag, pullwire_get_outcome_name(change.previous_outcome),
          pullwire_get_outcome_name(change.outcome), change.rejection_code,
          change.rejection_reason);
    }
  };
  while (changes.empty()) {
    EXPECT_THAT(take_outcomes(), testing::IsEmpty());
    ASSERT_OK(pullwire_sender_poll_events(sender, record_changes, &changes));
  }
  EXPECT_EQ(changes, "3 delivered rejected 7 no funds");
  EXPECT_THAT(list_losses(), testing::IsEmpty());
}

TEST_F(CApiReplay, DiscardedMessagesAreListedUntilTheirAcknowledgement) {
  lose_receipts();
  EXPECT_EQ(pullwire_promote_store(store, PULLWIRE_PROMOTION_NONE), PULLWIRE_INVALID_ARGUMENT);
  ASSERT_OK(pullwire_promote_store(store, PULLWIRE_PROMOTION_DISCARD));
  deliver_tag(4);
  const char* id = "unknown";
  ASSERT_OK(pullwire_acknowledge_losses(store, &id, 1));
  const auto losses = list_losses();
  ASSERT_THAT(losses, testing::ElementsAre(testing::Pair(testing::_, "node 2 1 3")));
  id = losses.begin()->first.c_str();
  ASSERT_OK(pullwire_acknowledge_losses(store, &id, 1));
  EXPECT_THAT(list_losses(), testing::IsEmpty());
}

TEST_F(CApiReplay, NegativeRetentionIsRefused) {
  sender_options.outbox_retention = -1;
  EXPECT_EQ(pullwire_sender_open(&sender_options, &sender), PULLWIRE_INVALID_ARGUMENT);
  EXPECT_THAT(pullwire_get_last_error(), testing::HasSubstr("retention is -1 ns"));
}

}  // namespace
}  // namespace pullwire
