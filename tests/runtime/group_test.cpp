// Groups of receivers on one receipt store.
#include <future>
#include <map>

#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kKeyCount = 12;

class GroupTest : public testing::Test {
 protected:
  struct HandOver {
    std::size_t member_index;
    std::uint64_t tag;
    bool is_flagged;
  };

  GroupTest() {
    for (const std::string name : {"a.test", "b.test", "c.test"}) {
      receivers_.push_back(
          open_receiver({.credentials = issue_credentials(name), .receipts = store_}));
      members_.push_back({name, receivers_.back().get_addresses()});
    }
  }

  Sender open_durable_sender() {
    return open_sender({.outbox = Outbox::in_directory(directory_.get_path() / "outbox")});
  }

  Group connect_group(Sender& sender, std::size_t member_count = 3) {
    return unwrap_result(sender.connect_group(
        {.name = "ledger", .members = {members_.begin(), members_.begin() + member_count}}));
  }

  static void send_tags(Group& group, std::uint64_t first_tag, std::uint64_t end_tag) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      unwrap_result(
          group.send(make_payload(tag, 100), {.tag = tag, .key = tag % kKeyCount}, kTestTimeout));
    }
  }

  /// Consumes at all members until `count` different tags have come. Returns their first
  /// hand-overs.
  std::vector<HandOver> consume_tags(std::size_t count) {
    std::vector<HandOver> hand_overs;
    wait_until([&] {
      for (std::size_t index = 0; index < receivers_.size(); ++index) {
        for (Message& message : receivers_[index].receive_batch(1ms)) {
          if (std::ranges::count(hand_overs, message.tag(), &HandOver::tag) == 0) {
            hand_overs.push_back({index, message.tag(), message.redelivered()});
          }
          message.consume();
        }
      }
      return hand_overs.size() >= count;
    });
    return hand_overs;
  }

  /// Keeps consuming, since a wrong suspicion under load can repeat a message.
  void flush_sender(Sender& sender) {
    wait_until([&] {
      consume_tags(0);
      return static_cast<bool>(sender.flush(1ms));
    });
  }

  void finish_sender(Sender& sender, std::size_t count) {
    flush_sender(sender);
    expect_delivered(sender, count);
  }

  static void expect_key_order(const std::vector<HandOver>& hand_overs) {
    std::map<std::uint64_t, std::uint64_t> last_tags;
    for (const HandOver& hand_over : hand_overs) {
      EXPECT_GT(hand_over.tag, std::exchange(last_tags[hand_over.tag % kKeyCount], hand_over.tag));
    }
  }

  TemporaryDirectory directory_;
  std::shared_ptr<ReceiptStore> store_ =
      std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  std::vector<Receiver> receivers_;
  std::vector<ReceiverAddress> members_;
};

TEST_F(GroupTest, KeysKeepTheirConnectionAndOrderWhileAMemberCloses) {
  Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
  Group group = connect_group(sender);
  send_tags(group, 1, 61);
  expect_key_order(consume_tags(60));
  flush_sender(sender);
  for (Completion& completion : collect_completions(sender, 60)) {
    const std::size_t index = group.get_member_index(completion.tag() % kKeyCount);
    EXPECT_EQ(completion.connection_index(), group.get_connections().at(index).index());
  }
  send_tags(group, 61, 91);
  receivers_.pop_back();
  send_tags(group, 91, 121);
  expect_key_order(consume_tags(60));
  finish_sender(sender, 60);
}

TEST_F(GroupTest, MessagesWithoutAKeyAvoidALongQueue) {
  Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
  Group group = connect_group(sender);
  wait_until([&] {
    return std::ranges::all_of(sender.get_statistics().connections,
                               &ConnectionStatistics::connected);
  });
  for (std::uint64_t tag = 1; tag <= 20; ++tag) {
    unwrap_result(group.send(make_payload(tag, 100), {.tag = tag, .key = 0}));
  }
  for (std::uint64_t tag = 21; tag <= 40; ++tag) {
    unwrap_result(group.try_send(make_payload(tag, 100), {.tag = tag}));
  }
  const SenderStatistics statistics = sender.get_statistics();
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(statistics.connections.at(index).pending_messages,
              index == group.get_member_index(0) ? 20U : 10U);
  }
}

/// Member 0 has the fewest pending messages, and no member has room for `payload_`.
class FullGroupTest : public GroupTest {
 protected:
  static constexpr std::size_t kBufferSize = 64_KiB;

  FullGroupTest() {
    for (Receiver& receiver : receivers_) {
      EXPECT_TRUE(receiver.set_sender_policy(kSenderName, {.paused = true}));
    }
    std::vector<Connection> connections = group_.get_connections();
    for (std::size_t index = 0; index < connections.size(); ++index) {
      for (std::size_t count = 0; count <= index; ++count) {
        unwrap_result(connections[index].try_send(make_payload(0, kBufferSize / (index + 1))));
      }
    }
  }

  void drain_last_member(std::size_t message_count = 3) {
    EXPECT_TRUE(receivers_.back().set_sender_policy(kSenderName, {}));
    std::size_t outcome_count = 0;
    wait_until([&] {
      for (Message& message : receivers_.back().receive_batch(1ms)) {
        message.payload().size() == kBufferSize / 3 && message.id().sequence < message_count
            ? message.consume()
            : message.release();
      }
      for (Completion& completion : sender_.poll_completions(0ms)) {
        completion.acknowledge();
        ++outcome_count;
      }
      return outcome_count == message_count;
    });
  }

  Sender sender_ =
      open_sender({.outbox = Outbox::in_memory("spool"), .max_message_size = kBufferSize});
  Group group_ = unwrap_result(
      sender_.connect_group({.name = "ledger", .members = members_, .send_buffer = kBufferSize}));
  std::vector<std::byte> payload_ = make_payload(0, 8_KiB);
};

TEST_F(FullGroupTest, WritableFollowsOnceAnyMemberHasRoomForAMessageWithoutAKey) {
  EXPECT_THAT(group_.try_send(payload_), IsError(ErrorCode::would_block, "send buffer"));
  drain_last_member();
  wait_for_event(sender_, EventKind::writable);
  for (int count = 0; count < 8; ++count) {
    EXPECT_TRUE(group_.try_send(payload_));
  }
}

TEST_F(FullGroupTest, WaitingMessageWithoutAKeyTakesTheFirstMemberWithRoom) {
  EXPECT_THAT(group_.send(payload_, {}, 1ms), IsError(ErrorCode::timeout, "send buffer"));
  const std::jthread sending([&] {
    for (int count = 0; count < 8; ++count) {
      ASSERT_TRUE(group_.send(payload_, {}, kTestTimeout));
    }
  });
  drain_last_member();
}

TEST_F(FullGroupTest, WaitingMessageWithoutAKeyHasATurnAtEveryMember) {
  const std::jthread sending(
      [&] { EXPECT_TRUE(group_.send(make_payload(0, kBufferSize), {}, kTestTimeout)); });
  drain_last_member(2);
  // Empty messages leave room for over 64 attempts.
  Connection connection = group_.get_connections().back();
  Result<MessageId> id = connection.send(make_payload(0, 0), {}, 0ms);
  for (Duration delay = 1ms; id && delay < 4s; delay *= 2) {
    std::this_thread::sleep_for(delay);
    id = connection.send(make_payload(0, 0), {}, 0ms);
  }
  EXPECT_THAT(id, IsError(ErrorCode::timeout, "an earlier send"));
  for (Receiver& receiver : receivers_) {
    EXPECT_TRUE(receiver.set_sender_policy(kSenderName, {}));
  }
  wait_until([&] {
    consume_tags(0);
    std::vector<Completion> completions = sender_.poll_completions(0ms);
    Completion::acknowledge_all(completions);
    return std::ranges::count(completions, 0U, &Completion::connection_index) != 0;
  });
}

TEST_F(GroupTest, FlushIgnoresALaterMessageOfAnotherConnection) {
  Sender sender = open_durable_sender();
  Group group = connect_group(sender, 2);
  std::vector<Connection> connections = group.get_connections();
  std::uint64_t tag = 0;
  // A round also fails if its flush begins only after the later message.
  wait_until([&] {
    send_message(connections[0], ++tag);
    auto status = std::async(std::launch::async, [&] { return group.flush(1s); });
    const bool is_waiting = status.wait_for(100ms) == std::future_status::timeout;
    send_message(connections[1], ++tag);
    receive_message(receivers_[0]).consume();
    const bool has_succeeded = static_cast<bool>(status.get());
    flush_sender(sender);
    return is_waiting && has_succeeded;
  });
}

TEST_F(GroupTest, RemovedMemberDrainsIntoTheNewStoreOfTheOthers) {
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    send_tags(group, 1, 37);
    consume_tags(36);
    finish_sender(sender, 36);
    receivers_.clear();
    send_tags(group, 37, 73);
  }
  receivers_.push_back(open_receiver({.credentials = issue_credentials(members_[0].name)}));
  members_[0].addresses = receivers_[0].get_addresses();
  Sender sender = open_durable_sender();
  EXPECT_EQ(connect_group(sender, 1).get_connections().size(), 3U);
  EXPECT_THAT(consume_tags(36), testing::Each(testing::Field(&HandOver::is_flagged, true)));
  flush_sender(sender);
}

TEST_F(GroupTest, DirectConnectKeepsTheKeyOrderOfPendingMessages) {
  std::uint64_t moved_key = 0;
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    while (group.get_member_index(moved_key) != 2) {
      ++moved_key;
    }
    ASSERT_LT(moved_key, kKeyCount);
    send_tags(group, 1, 37);
  }
  {
    Sender sender = open_durable_sender();
    Connection connection = unwrap_result(sender.connect({"c.test", members_[2].addresses}));
    unwrap_result(connection.send(make_payload(37, 100), {.tag = 37}, kTestTimeout));
  }
  receivers_.pop_back();
  Sender sender = open_durable_sender();
  Group group = connect_group(sender, 2);
  ASSERT_EQ(group.get_connections().size(), 3U);
  EXPECT_THAT(group.try_send(make_payload(0, 1), {.key = moved_key}),
              IsError(ErrorCode::would_block, "former connection"));
  expect_key_order(consume_tags(37));
  finish_sender(sender, 37);
}

TEST_F(GroupTest, DirectConnectLeavesTheGroupOnceItsMessagesHaveOutcomes) {
  const auto connect_directly = [&](Sender& sender) {
    return sender.connect({"c.test", members_[2].addresses});
  };
  {
    Sender sender = open_durable_sender();
    Connection connection = connect_group(sender).get_connections().at(2);
    unwrap_result(connection.send(make_payload(1, 100), {.tag = 1}, kTestTimeout));
  }
  {
    Sender sender = open_durable_sender();
    Connection connection = unwrap_result(connect_directly(sender));
    finish_sender(sender, 1);
    unwrap_result(connection.send(make_payload(2, 100), {.tag = 2}, kTestTimeout));
  }
  Sender sender = open_durable_sender();
  EXPECT_EQ(connect_group(sender, 2).get_connections().size(), 2U);
  EXPECT_TRUE(connect_directly(sender));
}

TEST_F(GroupTest, KeyOfARemovedMemberWaitsForItsRecoveredMessages) {
  std::uint64_t moved_key = 0;
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    while (group.get_member_index(moved_key) != 2) {
      ++moved_key;
    }
    ASSERT_LT(moved_key, kKeyCount);
    send_tags(group, 1, 37);
  }
  receivers_.pop_back();
  Sender sender = open_durable_sender();
  Group group = connect_group(sender, 2);
  EXPECT_EQ(group.get_connections().size(), 3U);
  EXPECT_THAT(group.try_send(make_payload(0, 1), {.key = moved_key}),
              IsError(ErrorCode::would_block, "former connection"));
  std::jthread sending([&] { send_tags(group, 37, 73); });
  expect_key_order(consume_tags(72));
  sending.join();
  wait_for_event(sender, EventKind::writable);
  finish_sender(sender, 72);
}

TEST_F(GroupTest, RemovedMemberLeavesTheStatisticsOnceItHasDrained) {
  {
    Sender sender = open_durable_sender();
    std::vector<Connection> connections = connect_group(sender).get_connections();
    send_message(connections[2], 1);
    receivers_.pop_back();
  }
  Sender sender = open_durable_sender();
  const Group group = connect_group(sender, 2);
  EXPECT_EQ(sender.get_statistics().connections.at(2).pending_messages, 1U);
  consume_tags(1);
  flush_sender(sender);
  EXPECT_THAT(
      sender.get_statistics().connections,
      testing::ElementsAre(testing::Field(&ConnectionStatistics::peer_name, members_[0].name),
                           testing::Field(&ConnectionStatistics::peer_name, members_[1].name)));
}

TEST_F(GroupTest, LastStoredTagIncludesARemovedMemberThatIsEmpty) {
  {
    Sender sender = open_durable_sender();
    std::vector<Connection> connections = connect_group(sender).get_connections();
    send_message(connections[0], 1);
    send_message(connections[2], 2);
    consume_tags(2);
    finish_sender(sender, 2);
  }
  Sender sender = open_durable_sender();
  const Group group = connect_group(sender, 2);
  EXPECT_EQ(group.get_connections().size(), 2U);
  EXPECT_EQ(group.get_last_stored_tag(), 2U);
}

TEST_F(GroupTest, ResubmissionOnAnotherConnectionIsFlagged) {
  std::size_t first_index = 0;
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    first_index = group.get_member_index(0);
    unwrap_result(group.send(make_payload(5, 100), {.tag = 5, .key = 0}));
    consume_tags(1);
    finish_sender(sender, 1);
  }
  std::filesystem::remove_all(directory_.get_path() / "outbox");
  Sender sender = open_durable_sender();
  Group group = connect_group(sender);
  wait_until([&] {
    return std::ranges::all_of(sender.get_statistics().connections,
                               &ConnectionStatistics::connected);
  });
  Connection other = group.get_connections().at((first_index + 1) % 3);
  send_message(other, 5);
  EXPECT_TRUE(consume_tags(1).at(0).is_flagged);
}

TEST_F(GroupTest, UnnamedOutboxInMemoryIsRefused) {
  Sender sender = open_sender();
  EXPECT_THAT(sender.connect_group({.name = "ledger", .members = members_}),
              IsError(ErrorCode::invalid_argument, "set the outbox name"));
  EXPECT_TRUE(sender.get_statistics().connections.empty());
}

TEST_F(GroupTest, FinishedChangeOfMembersRefusesNoKeyAtALaterStart) {
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender, 1);
    send_tags(group, 1, 13);
  }
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    consume_tags(12);
    finish_sender(sender, 12);
    receivers_.clear();
    send_tags(group, 13, 25);
    ASSERT_NE(sender.get_statistics().connections.at(0).pending_messages, 0U);
  }
  Sender sender = open_durable_sender();
  Group group = connect_group(sender);
  for (std::uint64_t key = 0; key < kKeyCount; ++key) {
    EXPECT_TRUE(group.try_send(make_payload(0, 1), {.tag = 25 + key, .key = key})) << key;
  }
}

TEST_F(GroupTest, UnfinishedChangeOfMembersRefusesAMovedKeyAtEachStart) {
  receivers_.clear();
  {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender, 1);
    send_tags(group, 1, 13);
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    Sender sender = open_durable_sender();
    Group group = connect_group(sender);
    for (std::uint64_t key = 0; key < kKeyCount; ++key) {
      EXPECT_EQ(static_cast<bool>(group.try_send(make_payload(0, 1), {.key = key})),
                group.get_member_index(key) == 0);
    }
  }
}

TEST_F(GroupTest, InvalidOptionsConnectNothing) {
  Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
  EXPECT_THAT(sender.connect_group({.members = members_}),
              IsError(ErrorCode::invalid_argument, "group name"));
  EXPECT_THAT(sender.connect_group({.name = "ledger"}),
              IsError(ErrorCode::invalid_argument, "members has 0"));
  EXPECT_THAT(
      sender.connect_group({.name = "ledger", .members = {members_[0], members_[1], members_[1]}}),
      IsError(ErrorCode::invalid_argument, "b.test"));
  EXPECT_TRUE(sender.get_statistics().connections.empty());
  connect_group(sender, 1);
  EXPECT_THAT(sender.connect_group({.name = "ledger", .members = {members_[1]}}),
              IsError(ErrorCode::invalid_argument, "already exists"));
}

}  // namespace
}  // namespace pullwire
