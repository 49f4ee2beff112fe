// A sender's replay on real sockets and a real directory.
#include <fstream>
#include <future>

#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::SizeIs;

class SenderReplayTest : public testing::Test {
 protected:
  SenderReplayTest() { restart_receiver(); }

  Sender open_durable_sender(Duration retention = 1h) {
    Outbox outbox = Outbox::in_directory(directory_.get_path());
    outbox.retention = retention;
    return open_sender({.outbox = outbox});
  }

  /// The new store has no receipts.
  void restart_receiver(std::uint8_t store_number = 1, bool is_promoted = true) {
    receiver_.reset();
    store_ = std::make_shared<MemoryReceiptStore>(UniqueId{{store_number}}, true);
    EXPECT_TRUE(!is_promoted || promote_store(*store_, PromotionMode::replay));
    receiver_.emplace(open_receiver({.listen = {get_private_address()}, .receipts = store_}));
  }

  void deliver_messages(std::uint64_t count, std::size_t size = 100) {
    Sender sender = open_durable_sender();
    Connection connection = connect_sender(sender, {get_private_address()});
    for (std::uint64_t tag = 0; tag < count; ++tag) {
      send_message(connection, tag, size);
      receive_message(*receiver_).consume();
    }
    expect_delivered(sender, count);
    EXPECT_THAT(sender.close(kTestTimeout), IsOk());
  }

  TemporaryDirectory directory_;
  std::shared_ptr<MemoryReceiptStore> store_;
  std::optional<Receiver> receiver_;
};

TEST_F(SenderReplayTest, FlushWaitsForTheReplay) {
  deliver_messages(3);
  restart_receiver();
  Sender sender = open_durable_sender();
  connect_sender(sender, {get_private_address()});
  wait_for_event(sender, EventKind::replay_started);
  EXPECT_THAT(sender.flush(10ms), IsError(ErrorCode::timeout, "no outcome"));

  std::future<Status> flush = std::async([&] { return sender.flush(2 * kTestTimeout); });
  consume_messages(*receiver_, 0, 3, true);
  EXPECT_EQ(flush.wait_for(kTestTimeout), std::future_status::ready);
  EXPECT_THAT(flush.get(), IsOk());
  EXPECT_THAT(sender.poll_completions(0s), SizeIs(0));
}

TEST_F(SenderReplayTest, StartWithoutARetentionFinishesTheReplay) {
  deliver_messages(3);
  restart_receiver();
  {
    Sender sender = open_durable_sender();
    connect_sender(sender, {get_private_address()});
    wait_for_event(sender, EventKind::replay_started);
  }
  restart_receiver();
  Sender sender = open_durable_sender(0s);
  connect_sender(sender, {get_private_address()});
  consume_messages(*receiver_, 0, 3, true);
  EXPECT_THAT(sender.flush(kTestTimeout), IsOk());
  EXPECT_EQ(sender.get_statistics().connections.at(0).replay_pending_messages, 0U);
}

TEST_F(SenderReplayTest, FirstPromotionOfAStoreIsAwaitedToo) {
  restart_receiver(1, false);
  deliver_messages(3);
  restart_receiver(1, false);
  Sender sender = open_durable_sender();
  connect_sender(sender, {get_private_address()});
  EXPECT_THAT(wait_for_event(sender, EventKind::promotion_required).ranges, SizeIs(1));
  ASSERT_THAT(promote_store(*store_, PromotionMode::replay), IsOk());
  consume_messages(*receiver_, 0, 3, true);
}

TEST_F(SenderReplayTest, AnotherStoreGetsNoReplay) {
  deliver_messages(3);
  restart_receiver(2);
  Sender sender = open_durable_sender();
  Connection connection = connect_sender(sender, {get_private_address()});
  EXPECT_THAT(wait_for_event(sender, EventKind::receipts_lost).ranges, SizeIs(1));
  EXPECT_EQ(sender.get_statistics().connections.at(0).retained_messages, 0U);
  send_message(connection, 3);
  consume_messages(*receiver_, 3, 4, true);
}

TEST_F(SenderReplayTest, DamagedPayloadIsReportedAndBlocksNothing) {
  constexpr std::size_t kSize = 1_MiB;
  deliver_messages(3, kSize);
  const std::vector<std::byte> payload = make_payload(1, kSize);
  const std::string_view pattern(reinterpret_cast<const char*>(payload.data()), 64);
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    const std::size_t offset = std::string(std::istreambuf_iterator(file), {}).find(pattern);
    if (entry.path().extension() == ".retained" && offset != std::string::npos) {
      file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(~pattern[0]));
    }
  }
  restart_receiver();
  Sender sender = open_durable_sender();
  connect_sender(sender, {get_private_address()});
  consume_messages(*receiver_, 0, 1, true);
  consume_messages(*receiver_, 2, 3, true);
  wait_for_event(sender, EventKind::storage_damaged);
  const Result<std::vector<LostMessages>> losses = list_losses(*store_);
  ASSERT_THAT(losses, IsOk());
  ASSERT_THAT(*losses, SizeIs(1));
  EXPECT_EQ(losses->front().range.sequences, (SequenceRange{1, 2}));
  EXPECT_GE(losses->front().max_tag, 1U);
}

TEST_F(SenderReplayTest, FormerMemberRetainsNothingAfterAChangeoverToLanes) {
  const std::vector<ReceiverAddress> members = {{kReceiverName, {get_private_address()}}};
  {
    Sender sender = open_durable_sender(0s);
    Group group = unwrap_result(sender.connect_group({.name = "ledger", .members = members}));
    unwrap_result(group.send(make_payload(0, 100), {.tag = 0, .key = 7}, kTestTimeout));
  }
  Sender sender = open_durable_sender();
  Group group =
      unwrap_result(sender.connect_group({.name = "ledger", .members = members, .lane_count = 1}));
  consume_messages(*receiver_, 0, 1, true);
  unwrap_result(group.send(make_payload(1, 100), {.tag = 1, .key = 7}, kTestTimeout));
  consume_messages(*receiver_, 1, 2, true);
  expect_delivered(sender, 2);

  // A replay of tag 0 could follow that of tag 1.
  restart_receiver();
  EXPECT_EQ(wait_for_event(sender, EventKind::receipts_lost).peer_name, kReceiverName);
  consume_messages(*receiver_, 1, 2, true);
}

}  // namespace
}  // namespace pullwire
