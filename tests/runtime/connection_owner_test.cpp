// A gateway whose groups, members and direct connections change between its starts.
#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr std::size_t kMaxSize = 64_KiB;

class ConnectionOwnerTest : public testing::Test {
 protected:
  ConnectionOwnerTest() {
    for (const std::string name : {"a.test", "b.test"}) {
      receivers_.push_back(
          open_receiver({.credentials = issue_credentials(name), .receipts = store_}));
      members_.push_back({name, receivers_.back().get_addresses()});
    }
  }

  Sender open_gateway() {
    Outbox outbox = Outbox::in_directory(path_, outbox_name_);
    outbox.max_size = 1_MiB;
    return open_sender(
        {.outbox = outbox, .max_message_size = kMaxSize, .increasing_tags = has_increasing_tags_});
  }
  Result<Group> connect_group(Sender& sender, std::initializer_list<std::size_t> indexes,
                              std::uint32_t lane_count = 0, const std::string& name = "ledger") {
    GroupOptions options{.name = name, .lane_count = lane_count};
    for (const std::size_t index : indexes) {
      options.members.push_back(members_[index]);
    }
    return sender.connect_group(options);
  }
  Result<Connection> connect_member(Sender& sender, std::size_t index, bool is_diagnostic = false) {
    ConnectOptions options{members_[index].name, members_[index].addresses};
    options.diagnostic = is_diagnostic;
    return sender.connect(options);
  }

  static std::uint64_t find_key(const Group& group, std::size_t member_index) {
    std::uint64_t key = 0;
    while (group.get_member_index(key) != member_index) {
      ++key;
    }
    return key;
  }
  static void send_tag(auto&& destination, const SendOptions& options) {
    unwrap_result(destination.send(make_payload(options.tag, 100), options, kTestTimeout));
  }
  /// A message that was stored before its connection's first attach is flagged in any case.
  static void wait_for_connections(Sender& sender) {
    wait_until([&] {
      return std::ranges::all_of(sender.get_statistics().connections,
                                 &ConnectionStatistics::connected);
    });
  }

  /// Consumes at both members until `sender` has `count` outcomes. Returns the flags by tag.
  std::map<std::uint64_t, bool> deliver_messages(Sender& sender, std::size_t count) {
    std::map<std::uint64_t, bool> flags;
    wait_until([&] {
      for (Receiver& receiver : receivers_) {
        for (Message& message : receiver.receive_batch(1ms)) {
          flags.emplace(message.tag(), message.redelivered());
          message.consume();
        }
      }
      return static_cast<bool>(sender.flush(1ms));
    });
    expect_delivered(sender, count);
    return flags;
  }

  /// Sends the tag 10 on the connection of a.test and 20 on that of b.test. Returns the key of 20.
  std::uint64_t run_fixed_group(bool is_delivered) {
    Sender sender = open_gateway();
    Group group = unwrap_result(connect_group(sender, {0, 1}));
    send_tag(group, {.tag = 10, .key = find_key(group, 0)});
    send_tag(group, {.tag = 20, .key = find_key(group, 1)});
    if (is_delivered) {
      deliver_messages(sender, 2);
    }
    return find_key(group, 1);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "outbox";
  std::string outbox_name_ = "spool";
  bool has_increasing_tags_ = true;
  std::shared_ptr<ReceiptStore> store_ =
      std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  std::vector<Receiver> receivers_;
  std::vector<ReceiverAddress> members_;
};

TEST_F(ConnectionOwnerTest, GroupFlagsWhatAClosedDirectConnectionHasFoundMissing) {
  outbox_name_.clear();
  run_fixed_group(true);
  std::filesystem::remove_all(path_);
  outbox_name_ = "spool";
  {
    Sender sender = open_gateway();
    Connection connection = unwrap_result(connect_member(sender, 1));
    wait_for_connections(sender);
    send_tag(connection, {.tag = 30});
    deliver_messages(sender, 1);
  }
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}, 4));
  // Every message is flagged until all connections have had their first replies.
  std::uint64_t tag = 100;
  wait_until([&] {
    send_tag(group, {.tag = ++tag, .key = 0});
    return !deliver_messages(sender, 1).at(tag);
  });
  send_tag(group, {.tag = 20, .key = 0});
  EXPECT_TRUE(deliver_messages(sender, 1).at(20));
}

TEST_F(ConnectionOwnerTest, FormerMemberThatGotItsNameInAGroupFindsItsUnnamedUrgentLane) {
  outbox_name_.clear();
  run_fixed_group(true);
  const std::filesystem::path backup_path = directory_.get_path() / "backup";
  std::filesystem::copy(path_, backup_path);
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 1)), {.tag = 55, .priority = Priority::high});
    deliver_messages(sender, 1);
  }
  path_ = backup_path;
  outbox_name_ = "spool";
  {
    Sender sender = open_gateway();
    Group group = unwrap_result(connect_group(sender, {0}, 4));
    // Every message is flagged until all connections have had their first replies.
    std::uint64_t tag = 100;
    wait_until([&] {
      send_tag(group, {.tag = ++tag, .key = 0});
      return !deliver_messages(sender, 1).at(tag);
    });
    ASSERT_THAT(sender.close(kTestTimeout), IsOk());
  }
  Sender sender = open_gateway();
  Connection connection = unwrap_result(connect_member(sender, 1));
  wait_for_connections(sender);
  send_tag(connection, {.tag = 55});
  EXPECT_TRUE(deliver_messages(sender, 1).at(55));
}

TEST_F(ConnectionOwnerTest, BackupThatGetsANameIsBehindTheOutboxThatFollowedIt) {
  outbox_name_.clear();
  const auto run_gateway = [&](std::uint64_t tag) {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 0)), {.tag = tag});
    deliver_messages(sender, 1);
  };
  run_gateway(10);
  const std::filesystem::path backup_path = directory_.get_path() / "backup";
  std::filesystem::rename(path_, backup_path);
  run_gateway(20);
  path_ = backup_path;
  outbox_name_ = "spool";
  Sender sender = open_gateway();
  unwrap_result(connect_member(sender, 0));
  EXPECT_NO_THROW(wait_for_event(sender, EventKind::outbox_behind));
}

TEST_F(ConnectionOwnerTest, GroupKeepsTheLastTagOfADirectlyConnectedMember) {
  run_fixed_group(true);
  for (std::uint64_t tag = 100; tag < 102; ++tag) {
    Sender sender = open_gateway();
    Connection connection = unwrap_result(connect_member(sender, 1));
    EXPECT_EQ(unwrap_result(connect_group(sender, {0, 1}, 4)).get_last_stored_tag(), 20U);
    send_tag(connection, {.tag = tag});
    deliver_messages(sender, 1);
  }
  Sender sender = open_gateway();
  EXPECT_EQ(unwrap_result(connect_group(sender, {0}, 4)).get_last_stored_tag(), 20U);
}

TEST_F(ConnectionOwnerTest, GroupThatDrainsAConnectionTakesNoTagOfItsLaterOwner) {
  run_fixed_group(false);
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 1)), {.tag = 100});
  }
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}));
  EXPECT_EQ(group.get_connections().size(), 2U);
  EXPECT_EQ(group.get_last_stored_tag(), 20U);
}

TEST_F(ConnectionOwnerTest, LastTagStaysBelowARefusedMessageOfAPlainConnectionThatJoins) {
  std::uint64_t tag = 1;
  {
    Sender sender = open_gateway();
    Connection connection = unwrap_result(connect_member(sender, 0));
    while (connection.send(make_payload(tag, kMaxSize), {.tag = tag, .sync_timeout = kTestTimeout},
                           0s)) {
      ++tag;
    }
    send_tag(connection, {.tag = tag + 1, .priority = Priority::high});
    deliver_messages(sender, tag);
  }
  Sender sender = open_gateway();
  EXPECT_EQ(unwrap_result(connect_group(sender, {0})).get_last_stored_tag(), tag - 1);
}

TEST_F(ConnectionOwnerTest, DiagnosticConnectionLeavesAMemberToItsGroup) {
  run_fixed_group(true);
  Sender sender = open_gateway();
  unwrap_result(connect_member(sender, 1, true));
  EXPECT_EQ(unwrap_result(connect_group(sender, {0})).get_last_stored_tag(), 20U);
}

TEST_F(ConnectionOwnerTest, GroupIsRefusedWhileADiagnosticConnectionHasItsMessages) {
  run_fixed_group(false);
  Sender sender = open_gateway();
  unwrap_result(connect_member(sender, 1, true));
  EXPECT_THAT(connect_group(sender, {0}), IsError(ErrorCode::invalid_argument, "without it"));
}

TEST_F(ConnectionOwnerTest, KeyWaitsForItsMessagesOnADirectConnection) {
  const std::uint64_t key = run_fixed_group(false);
  Sender sender = open_gateway();
  unwrap_result(connect_member(sender, 1));
  Group group = unwrap_result(connect_group(sender, {0}));
  EXPECT_THAT(group.try_send(make_payload(21, 1), {.tag = 21, .key = key}),
              IsError(ErrorCode::would_block, "former connection"));
  deliver_messages(sender, 2);
  send_tag(group, {.tag = 21, .key = key});
}

TEST_F(ConnectionOwnerTest, KeyWaitsForItsMessagesInAnotherGroup) {
  const std::uint64_t key = run_fixed_group(false);
  Sender sender = open_gateway();
  unwrap_result(connect_group(sender, {1}, 0, "audit"));
  Group group = unwrap_result(connect_group(sender, {0}));
  EXPECT_EQ(group.get_last_stored_tag(), 20U);
  EXPECT_THAT(group.try_send(make_payload(21, 1), {.tag = 21, .key = key}),
              IsError(ErrorCode::would_block, "former connection"));
}

TEST_F(ConnectionOwnerTest, KeyWaitsForTheMessagesOfAPlainConnectionThatJoins) {
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 0)), {.tag = 1});
  }
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0, 1}));
  EXPECT_THAT(group.try_send(make_payload(2, 1), {.tag = 2, .key = find_key(group, 1)}),
              IsError(ErrorCode::would_block, "former connection"));
}

TEST_F(ConnectionOwnerTest, ConnectIsRefusedWhileAGroupDrainsItsUrgentLane) {
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 0)), {.tag = 1, .priority = Priority::high});
  }
  {
    Sender sender = open_gateway();
    unwrap_result(connect_group(sender, {0, 1}));
  }
  {
    Sender sender = open_gateway();
    unwrap_result(connect_group(sender, {0, 1}, 4));
    EXPECT_THAT(connect_member(sender, 0), IsError(ErrorCode::invalid_argument, "that group last"));
  }
  Sender sender = open_gateway();
  Connection connection = unwrap_result(connect_member(sender, 0));
  unwrap_result(connect_group(sender, {0, 1}, 4));
  send_tag(connection, {.tag = 2, .priority = Priority::high});
  EXPECT_EQ(deliver_messages(sender, 2).size(), 2U);
}

TEST_F(ConnectionOwnerTest, MemberWithAnUrgentLaneMovesToAnotherGroup) {
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 0)), {.tag = 1, .priority = Priority::high});
    deliver_messages(sender, 1);
  }
  run_fixed_group(true);
  Sender sender = open_gateway();
  unwrap_result(connect_group(sender, {1}));
  send_tag(unwrap_result(connect_group(sender, {0}, 0, "audit")), {.tag = 21});
  deliver_messages(sender, 1);
}

TEST_F(ConnectionOwnerTest, ConnectionWithTheLastArbitraryTagStaysListed) {
  has_increasing_tags_ = false;
  run_fixed_group(true);
  {
    Sender sender = open_gateway();
    Group group = unwrap_result(connect_group(sender, {0, 1}, 1));
    ASSERT_EQ(group.get_connections().size(), 2U);
    EXPECT_EQ(group.get_connections()[1].get_recovered_state().last_stored_tag, 20U);
    send_tag(group, {.tag = 21});
  }
  Sender sender = open_gateway();
  EXPECT_EQ(unwrap_result(connect_group(sender, {0, 1}, 1)).get_connections().size(), 1U);
}

TEST_F(ConnectionOwnerTest, TagOfARecoveredMessageIsFlaggedOnAnotherConnection) {
  {
    Sender sender = open_gateway();
    members_[0].addresses = {get_private_address()};
    Group group = unwrap_result(connect_group(sender, {0}, 2));
    send_tag(group, {.tag = 5, .key = find_key(group, 0)});
    members_[0].addresses = receivers_[0].get_addresses();
  }
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}, 2));
  deliver_messages(sender, 1);
  wait_for_connections(sender);
  send_tag(group, {.tag = 5, .key = find_key(group, 1)});
  send_tag(group, {.tag = 6, .key = find_key(group, 1)});
  EXPECT_THAT(deliver_messages(sender, 2), ElementsAre(std::pair(5U, true), std::pair(6U, false)));
}

TEST_F(ConnectionOwnerTest, WipedOutboxFlagsTheTagsOfAConnectionThatHasLeft) {
  // The store first sees the tag 20 after the connection has left.
  const std::vector<ReceiverAddress> members = members_;
  for (ReceiverAddress& member : members_) {
    member.addresses = {get_private_address()};
  }
  run_fixed_group(false);
  members_ = members;
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(connect_member(sender, 1)), {.tag = 100});
    unwrap_result(connect_group(sender, {0}));
    deliver_messages(sender, 3);
  }
  std::filesystem::remove_all(path_);
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}));
  wait_for_connections(sender);
  send_tag(group, {.tag = 20});
  send_tag(group, {.tag = 21});
  EXPECT_THAT(deliver_messages(sender, 2),
              ElementsAre(std::pair(20U, true), std::pair(21U, false)));
}

TEST_F(ConnectionOwnerTest, GroupComparesAMemberThatTheOutboxHasOnlyAsADirectConnection) {
  run_fixed_group(true);
  std::filesystem::remove_all(path_);
  {
    Sender sender = open_gateway();
    send_tag(unwrap_result(sender.connect({members_[1].name, {get_private_address()}})),
             {.tag = 100});
  }
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}));
  wait_until([&] { return sender.get_statistics().connections.front().connected; });
  for (const std::uint64_t tag : {20, 21}) {
    send_tag(group, {.tag = tag});
    Message message = receive_message(receivers_[0]);
    EXPECT_EQ(message.redelivered(), tag == 20);
    message.consume();
  }
  unwrap_result(connect_member(sender, 1));
  EXPECT_TRUE(deliver_messages(sender, 3).contains(100));
}

TEST_F(ConnectionOwnerTest, WipedOutboxThatGetsANameIsBehind) {
  outbox_name_.clear();
  run_fixed_group(true);
  std::filesystem::remove_all(path_);
  outbox_name_ = "spool";
  Sender sender = open_gateway();
  Group group = unwrap_result(connect_group(sender, {0}, 2));
  wait_for_connections(sender);
  send_tag(group, {.tag = 20});
  send_tag(group, {.tag = 21});
  EXPECT_THAT(deliver_messages(sender, 2),
              ElementsAre(std::pair(20U, true), std::pair(21U, false)));
  // The tags may be another program's, and an application skips those of a report.
  const Event event = wait_for_event(sender, EventKind::outbox_behind);
  EXPECT_THAT(event.settled_tags, testing::IsEmpty());
  EXPECT_THAT(event.error, testing::Optional(Field(&Error::code, ErrorCode::limit_exceeded)));
}

TEST_F(ConnectionOwnerTest, FirstUrgentMessageTakesTheStoreOfItsConnection) {
  Sender sender = open_gateway();
  ConnectOptions options{members_[0].name, {get_private_address()}};
  options.standbys = {members_[1]};
  Connection connection = unwrap_result(sender.connect(options));
  send_tag(connection, {.tag = 1});
  deliver_messages(sender, 1);
  receivers_[0] = open_receiver(
      {.credentials = issue_credentials(members_[0].name), .listen = options.addresses});
  send_tag(connection, {.tag = 2, .priority = Priority::high});
  wait_until([&] {
    EXPECT_THAT(receivers_[0].receive_batch(1ms), testing::IsEmpty());
    return HasFailure() || !receivers_[1].receive_batch(1ms).empty();
  });
}

}  // namespace
}  // namespace pullwire
