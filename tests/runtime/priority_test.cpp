// SendOptions::priority through the public API.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

template <typename Target>
MessageId send_urgent(Target& target, std::uint64_t tag, std::size_t size = 100) {
  return unwrap_result(target.send(
      make_payload(tag, size), {.tag = tag, .key = 1, .priority = Priority::high}, kTestTimeout));
}

/// Returns the number of normal messages that `connection` accepts and stores until it is full.
std::uint64_t fill_connection(Connection& connection, std::size_t size) {
  std::uint64_t count = 0;
  while (connection.send(make_payload(count + 1, size),
                         {.tag = count + 1, .sync_timeout = kTestTimeout}, 0s)) {
    ++count;
  }
  return count;
}

class PriorityTest : public testing::Test {
 protected:
  Outbox make_outbox(const std::string& name = "outbox") const {
    return Outbox::in_directory(directory_.get_path() / name);
  }
  Receiver open_durable_receiver() const {
    return open_receiver(
        {.listen = {get_private_address()},
         .receipts = unwrap_result(ReceiptStore::in_directory(directory_.get_path() / "store"))});
  }

  TemporaryDirectory directory_;
};

TEST_F(PriorityTest, BothEndsSeeTheClassAndTheConnection) {
  EndpointPair pair;
  send_urgent(pair.connection, 1);
  Message message = receive_message(pair.receiver);
  EXPECT_EQ(message.priority(), Priority::high);
  EXPECT_EQ(message.connection_name(), "receiver.test/urgent");
  message.consume();
  EXPECT_THAT(pair.connection.flush(kTestTimeout), IsOk());
  const std::vector<Completion> completions = pair.sender.poll_completions(0s);
  ASSERT_EQ(completions.size(), 1U);
  EXPECT_EQ(completions[0].priority(), Priority::high);
  EXPECT_EQ(completions[0].connection_index(), 0U);
  const SenderStatistics statistics = pair.sender.get_statistics();
  ASSERT_EQ(statistics.connections.size(), 1U);
  EXPECT_EQ(statistics.connections[0].delivered_messages, 1U);
  for (const Event& event : pair.sender.poll_events()) {
    EXPECT_EQ(event.peer_name, kReceiverName);
    EXPECT_EQ(event.priority, Priority::normal);
  }
}

TEST_F(PriorityTest, LaterConnectionsKeepConsecutiveIndexes) {
  EndpointPair pair;
  send_urgent(pair.connection, 1);
  Receiver other = open_receiver({.credentials = issue_credentials("other.test")});
  Connection connection = unwrap_result(
      pair.sender.connect({.name = "other.test", .addresses = other.get_addresses()}));
  EXPECT_EQ(connection.index(), 1U);
  send_message(connection, 2);
  send_urgent(connection, 3);
  receive_message(other).consume();
  receive_message(other).consume();
  std::vector<Completion> completions = collect_completions(pair.sender, 2);
  EXPECT_EQ(std::ranges::count(completions, 1U, &Completion::connection_index), 2);
  Completion::acknowledge_all(completions);
  EXPECT_EQ(pair.sender.get_statistics().connections.at(1).buffered_bytes, 0U);
  EXPECT_THAT(connection.flush(0s), IsOk());
  EXPECT_THAT(pair.connection.flush(0s), IsError(ErrorCode::timeout, kReceiverName));
}

TEST_F(PriorityTest, ConnectionWithoutUrgentMessagesAttachesOnce) {
  Receiver receiver = open_durable_receiver();
  for (std::uint64_t tag = 1; tag <= 2; ++tag) {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_message(connection, tag);
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
    EXPECT_EQ(std::ranges::count(receiver.poll_events(), EventKind::connected, &Event::kind), 1);
  }
}

TEST_F(PriorityTest, UrgentMessagePassesFullBuffersAtBothEnds) {
  constexpr std::size_t kSize = 64_KiB;
  EndpointPair pair({.memory_budget = 16 * kSize, .max_message_size = kSize},
                    {.max_message_size = kSize});
  const std::uint64_t count = fill_connection(pair.connection, kSize);
  std::vector<Message> held;
  while (held.size() < 15) {
    held.push_back(receive_message(pair.receiver));
  }
  // Together they exceed both the reserve and what a sender may have ahead of its turns.
  for (std::uint64_t tag = count + 1; tag <= count + 100; ++tag) {
    send_urgent(pair.connection, tag, 2_KiB);
    consume_messages(pair.receiver, tag, tag + 1);
    expect_delivered(pair.sender, 1);
  }
  EXPECT_LE(pair.receiver.get_statistics().peak_unconsumed_bytes, 16 * kSize);
}

TEST_F(PriorityTest, FirstUrgentMessageFitsAFullOutbox) {
  Outbox outbox = make_outbox();
  outbox.max_size = 64_KiB;
  Sender sender = open_sender({.outbox = outbox, .max_message_size = 4_KiB});
  Connection connection = connect_sender(sender, {get_private_address()});
  const std::uint64_t count = fill_connection(connection, 4_KiB);
  send_urgent(connection, count + 1, 4_KiB);
  EXPECT_THAT(connection.try_send(make_payload(0, 4_KiB), {.priority = Priority::high}),
              IsError(ErrorCode::would_block, "max_size"));

  Receiver receiver = open_durable_receiver();
  for (std::uint64_t index = 0; index <= count; ++index) {
    receive_message(receiver).consume();
  }
  expect_delivered(sender, count + 1);
  const Event event = wait_for_event(sender, EventKind::writable);
  EXPECT_EQ(event.peer_name, kReceiverName);
  EXPECT_EQ(event.priority, Priority::high);
}

TEST_F(PriorityTest, RestartRecoversBothClasses) {
  MessageId cancelled_id;
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, {get_private_address()});
    send_message(connection, 1);
    cancelled_id = send_urgent(connection, 2);
    send_message(connection, 3);
    send_urgent(connection, 4);
  }
  Sender sender = open_sender({.outbox = make_outbox()});
  Connection connection = connect_sender(sender, {get_private_address()});
  const RecoveredState state = connection.get_recovered_state();
  EXPECT_THAT(state.pending_tags, ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(state.last_stored_tag, 4U);
  EXPECT_EQ(state.last_high_priority_tag, 4U);
  EXPECT_EQ(sender.get_statistics().connections.at(0).pending_messages, 4U);
  EXPECT_THAT(sender.cancel(cancelled_id, kTestTimeout), IsOk());

  Receiver receiver = open_durable_receiver();
  std::vector<std::uint64_t> tags;
  while (tags.size() < 3) {
    Message message = receive_message(receiver);
    tags.push_back(message.tag());
    message.consume();
  }
  EXPECT_THAT(tags, UnorderedElementsAre(1, 3, 4));
  EXPECT_THAT(sender.flush(kTestTimeout), IsOk());
  for (const Completion& completion : collect_completions(sender, 4)) {
    EXPECT_EQ(completion.priority(), completion.tag() % 2 == 0 ? Priority::high : Priority::normal);
    EXPECT_EQ(completion.outcome() == Outcome::delivered, completion.id() != cancelled_id);
  }
}

TEST_F(PriorityTest, LastStoredTagDoesNotCoverABlockedMessageThatAnUrgentOneHasPassed) {
  Outbox outbox = make_outbox();
  outbox.max_size = 1_MiB;
  const SenderOptions options{.outbox = outbox, .max_message_size = 64_KiB};
  std::uint64_t blocked_tag = 0;
  {
    Sender sender = open_sender(options);
    Connection connection = connect_sender(sender, {get_private_address()});
    blocked_tag = fill_connection(connection, 64_KiB) + 1;
    send_urgent(connection, blocked_tag + 1);
  }
  Sender sender = open_sender(options);
  const RecoveredState state =
      connect_sender(sender, {get_private_address()}).get_recovered_state();
  EXPECT_EQ(state.last_stored_tag, blocked_tag - 1);
  EXPECT_EQ(state.last_high_priority_tag, blocked_tag + 1);
}

TEST_F(PriorityTest, BothClassesTogetherStayWithinMaxSize) {
  Outbox outbox = make_outbox();
  outbox.max_size = 1_MiB;
  Sender sender = open_sender({.outbox = outbox, .max_message_size = 64_KiB});
  Connection connection = connect_sender(sender, {get_private_address()});
  fill_connection(connection, 16_KiB);
  std::uint64_t urgent_count = 0;
  while (connection.try_send(make_payload(0, 16_KiB), {.priority = Priority::high})) {
    ++urgent_count;
  }
  EXPECT_EQ(urgent_count, 4U);
  EXPECT_EQ(sender.get_statistics().connections.at(0).pending_bytes, outbox.max_size);
}

TEST_F(PriorityTest, ArbitraryTagsHaveALastTagForEachClass) {
  const SenderOptions options{.outbox = make_outbox(), .increasing_tags = false};
  {
    Sender sender = open_sender(options);
    Connection connection = connect_sender(sender, {get_private_address()});
    send_urgent(connection, 9);
    send_urgent(connection, 7);
    send_message(connection, 5);
  }
  Sender sender = open_sender(options);
  const RecoveredState state =
      connect_sender(sender, {get_private_address()}).get_recovered_state();
  EXPECT_THAT(state.pending_tags, ElementsAre(5, 9, 7));
  EXPECT_EQ(state.last_stored_tag, 5U);
  EXPECT_EQ(state.last_high_priority_tag, 7U);
}

TEST_F(PriorityTest, EmptyOutboxLearnsOfUrgentMessagesAndFlagsThemInTheOtherClass) {
  Receiver receiver = open_durable_receiver();
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_urgent(connection, 7);
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
  }
  Sender sender = open_sender({.outbox = make_outbox("empty")});
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 7);
  EXPECT_TRUE(receive_message(receiver).redelivered());
  const Event event = wait_for_event(sender, EventKind::outbox_behind);
  EXPECT_EQ(event.peer_name, kReceiverName);
  EXPECT_EQ(event.priority, Priority::high);
  ASSERT_EQ(event.settled_tags.size(), 1U);
  EXPECT_EQ(event.settled_tags[0].through_tag, 7U);
  EXPECT_EQ(wait_for_event(receiver, EventKind::outbox_behind).priority, Priority::high);
}

TEST_F(PriorityTest, EmptyOutboxOfAGroupLearnsOfTheLaneOfAFormerPlainConnection) {
  Receiver receiver = open_durable_receiver();
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_urgent(connection, 7);
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
  }
  Sender sender = open_sender({.outbox = make_outbox("empty")});
  Group group = unwrap_result(sender.connect_group(
      {.name = "group", .members = {{kReceiverName, receiver.get_addresses()}}}));
  unwrap_result(group.send(make_payload(7, 10), {.tag = 7}));
  EXPECT_TRUE(receive_message(receiver).redelivered());
  EXPECT_EQ(wait_for_event(sender, EventKind::outbox_behind).priority, Priority::high);
}

TEST_F(PriorityTest, GroupRecoversTheUrgentMessagesOfAFormerPlainConnection) {
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, {get_private_address()});
    send_urgent(connection, 1, 1_MiB);
  }
  Sender sender = open_sender({.outbox = make_outbox()});
  Group group = unwrap_result(sender.connect_group(
      {.name = "group", .members = {{kReceiverName, {get_private_address()}}}}));
  EXPECT_EQ(group.get_last_stored_tag(), 1U);
  EXPECT_EQ(group.get_last_high_priority_tag(), 1U);
  const RecoveredState state = group.get_connections().at(1).get_recovered_state();
  EXPECT_EQ(state.last_stored_tag, 1U);
  EXPECT_EQ(state.last_high_priority_tag, 1U);
  send_urgent(group, 2);
  Receiver receiver = open_durable_receiver();
  for (std::uint64_t tag = 1; tag <= 2; ++tag) {
    Message message = receive_message(receiver);
    EXPECT_EQ(message.tag(), tag);
    message.consume();
  }
}

TEST_F(PriorityTest, TagOfAnEarlierStartIsFlaggedInTheOtherClass) {
  Receiver receiver = open_durable_receiver();
  for (const Priority priority : {Priority::normal, Priority::high}) {
    Sender sender = open_sender({.outbox = make_outbox()});
    Connection connection = connect_sender(sender, receiver.get_addresses());
    unwrap_result(connection.send(make_payload(7, 10), {.tag = 7, .priority = priority}));
    Message message = receive_message(receiver);
    EXPECT_TRUE(priority == Priority::normal || message.redelivered());
    message.consume();
    expect_delivered(sender, 1);
  }
}

TEST_F(PriorityTest, InvalidUsesAreRefused) {
  Sender sender = open_sender({.outbox = Outbox::in_memory("spool")});
  Connection connection = connect_sender(sender, {get_private_address()});
  EXPECT_THAT(connection.try_send(make_payload(0, 1), {.priority = static_cast<Priority>(2)}),
              IsError(ErrorCode::invalid_argument, "priority is 2"));
  unwrap_result(sender.connect_group(
      {.name = kReceiverName, .members = {{"member.test", {get_private_address()}}}}));
  EXPECT_THAT(connection.try_send(make_payload(0, 1), {.priority = Priority::high}),
              IsError(ErrorCode::invalid_argument, "give the group another name"));
}

/// The parameter is `GroupOptions::lane_count`.
class GroupPriorityTest : public PriorityTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  Group connect_group(Sender& sender) const {
    return unwrap_result(
        sender.connect_group({.name = "group",
                              .members = {{kReceiverName, {get_private_address()}}},
                              .lane_count = GetParam()}));
  }
};

TEST_P(GroupPriorityTest, UrgentMessagesAreRecoveredInOrder) {
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Group group = connect_group(sender);
    send_urgent(group, 1);
    send_urgent(group, 2);
    EXPECT_THAT(group.flush(0s), IsError(ErrorCode::timeout, "no outcome"));
  }
  Sender sender = open_sender({.outbox = make_outbox()});
  Group group = connect_group(sender);
  EXPECT_EQ(group.get_last_stored_tag(), 2U);
  EXPECT_EQ(group.get_last_high_priority_tag(), 2U);
  ASSERT_EQ(group.get_connections().size(), std::max(GetParam(), 1U));
  EXPECT_THAT(group.get_connections()[0].get_recovered_state().pending_tags, ElementsAre(1, 2));
  send_urgent(group, 3);
  Receiver receiver = open_durable_receiver();
  for (std::uint64_t tag = 1; tag <= 3; ++tag) {
    Message message = receive_message(receiver);
    EXPECT_EQ(message.tag(), tag);
    EXPECT_EQ(message.connection_name(), "group/urgent");
    message.consume();
  }
  EXPECT_THAT(group.flush(kTestTimeout), IsOk());
  expect_delivered(sender, 3);
}

TEST_P(GroupPriorityTest, EmptyOutboxLearnsOfUrgentMessages) {
  Receiver receiver = open_durable_receiver();
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    Group group = connect_group(sender);
    send_urgent(group, 7);
    receive_message(receiver).consume();
    expect_delivered(sender, 1);
  }
  Sender sender = open_sender({.outbox = make_outbox("empty")});
  Group group = connect_group(sender);
  unwrap_result(group.send(make_payload(7, 10), {.tag = 7}));
  EXPECT_TRUE(receive_message(receiver).redelivered());
  EXPECT_EQ(wait_for_event(sender, EventKind::outbox_behind).priority, Priority::high);
}

TEST_P(GroupPriorityTest, ProgramThatNeverSendsUrgentMessagesStoresNoLane) {
  {
    Sender sender = open_sender({.outbox = make_outbox()});
    unwrap_result(connect_group(sender).send(make_payload(1, 10), {.tag = 1}));
  }
  Sender sender = open_sender({.outbox = make_outbox()});
  EXPECT_THAT(sender.remove_from_outbox("group/urgent", 1),
              IsError(ErrorCode::invalid_argument, "not in the outbox"));
  EXPECT_THAT(sender.poll_events(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(LaneCounts, GroupPriorityTest, testing::Values(0, 4));

}  // namespace
}  // namespace pullwire
