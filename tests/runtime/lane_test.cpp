// Groups with lanes, on real sockets.
#include <map>

#include "pullwire/fleet.hpp"
#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kKeyCount = 24;
constexpr std::uint32_t kLaneCount = 4;

class GroupLaneTest : public testing::Test {
 protected:
  GroupLaneTest() {
    for (const std::string name : {"a.test", "b.test"}) {
      receivers_.push_back(
          open_receiver({.credentials = issue_credentials(name), .receipts = store_}));
      members_.push_back({name, receivers_.back().get_addresses()});
    }
  }

  Sender open_durable_sender() {
    return open_sender({.outbox = Outbox::in_directory(directory_.get_path() / "outbox")});
  }

  /// The first member is the only seed.
  Result<Group> connect_lanes(Sender& sender, std::uint32_t lane_count = kLaneCount) {
    return sender.connect_group(
        {.name = "ledger", .members = {members_[0]}, .lane_count = lane_count});
  }

  Group connect_members(Sender& sender) {
    return unwrap_result(sender.connect_group({.name = "ledger", .members = members_}));
  }

  static Result<MessageId> try_send_tag(Group& group, std::uint64_t tag) {
    return group.try_send(make_payload(tag, 100), {.tag = tag, .key = tag % kKeyCount});
  }

  static void send_tags(Group& group, std::uint64_t first_tag, std::uint64_t end_tag) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      unwrap_result(
          group.send(make_payload(tag, 100), {.tag = tag, .key = tag % kKeyCount}, kTestTimeout));
    }
  }

  /// Consumes what has arrived, and checks the order of each key's first hand-overs.
  void consume_messages() {
    for (Receiver& receiver : receivers_) {
      for (Message& message : receiver.receive_batch(1ms)) {
        if (flags_by_tag_.emplace(message.tag(), message.redelivered()).second) {
          std::uint64_t& last_tag = last_tags_[message.tag() % kKeyCount];
          EXPECT_GT(message.tag(), std::exchange(last_tag, message.tag()));
        } else {
          EXPECT_TRUE(message.redelivered());
        }
        message.consume();
      }
    }
  }

  void deliver_messages(Sender& sender, std::size_t count) {
    wait_until([&] {
      consume_messages();
      return static_cast<bool>(sender.flush(1ms));
    });
    expect_delivered(sender, count);
  }

  static void wait_for_lanes_at(Sender& sender, const std::string& member_name) {
    wait_until([&] {
      return std::ranges::count(sender.get_statistics().connections, member_name,
                                &ConnectionStatistics::receiver_name) == kLaneCount;
    });
  }

  /// Polls until `kind` has come for each of `names`.
  static void wait_for_reports(Sender& sender, EventKind kind, std::set<std::string> names) {
    wait_until([&] {
      for (const Event& event : sender.poll_events()) {
        if (event.kind == kind) {
          names.erase(event.peer_name);
        }
      }
      return names.empty();
    });
  }

  TemporaryDirectory directory_;
  std::shared_ptr<MemoryReceiptStore> store_ =
      std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  std::vector<Receiver> receivers_;
  std::vector<ReceiverAddress> members_;
  /// Whether the first hand-over of each tag was flagged.
  std::map<std::uint64_t, bool> flags_by_tag_;
  std::map<std::uint64_t, std::uint64_t> last_tags_;
};

TEST_F(GroupLaneTest, LanesFollowAListedHostName) {
  Sender sender = open_durable_sender();
  Group group = unwrap_result(connect_lanes(sender));
  ASSERT_EQ(group.get_connections().size(), kLaneCount);
  wait_for_lanes_at(sender, "a.test");
  send_tags(group, 1, 49);
  Receiver& listed = receivers_.emplace_back(open_receiver(
      {.credentials = issue_credentials("c.test"), .listen = {"127.0.0.1:0"}, .receipts = store_}));
  const std::string address = "localhost:" + get_port(listed.get_addresses().at(0));
  ASSERT_THAT(add_group_member(*store_, "ledger", {"c.test", {address}}), IsOk());
  wait_for_lanes_at(sender, "c.test");
  send_tags(group, 49, 97);
  deliver_messages(sender, 96);
  EXPECT_EQ(flags_by_tag_.size(), 96U);
  EXPECT_EQ(sender.get_statistics().connections.at(3).peer_name, "ledger/3");
}

TEST_F(GroupLaneTest, OutboxRefusesAnotherLaneCount) {
  {
    Sender sender = open_durable_sender();
    Group group = unwrap_result(connect_lanes(sender));
    send_tags(group, 1, 2);
  }
  Sender sender = open_durable_sender();
  for (const std::uint32_t lane_count : {0U, 2U, 8U}) {
    EXPECT_THAT(connect_lanes(sender, lane_count),
                IsError(ErrorCode::invalid_argument, "with 4 lanes"));
  }
  EXPECT_EQ(unwrap_result(connect_lanes(sender)).get_last_stored_tag(), 1U);
  deliver_messages(sender, 1);
}

TEST_F(GroupLaneTest, RefusesTooManyLanesAndTooLongAName) {
  Sender sender = open_durable_sender();
  EXPECT_THAT(connect_lanes(sender, 33), IsError(ErrorCode::invalid_argument, "lane_count is 33"));
  EXPECT_THAT(
      sender.connect_group({.name = std::string(247, 'g'), .members = members_, .lane_count = 1}),
      IsError(ErrorCode::invalid_argument, "expected 1 to 246"));
}

TEST_F(GroupLaneTest, ChangeoverKeepsTheOrderOfPendingKeysAcrossRestarts) {
  {
    Sender sender = open_durable_sender();
    Group group = connect_members(sender);
    send_tags(group, 1, 49);
  }
  for (int start = 0; start < 2; ++start) {
    Sender sender = open_durable_sender();
    Group group = unwrap_result(connect_lanes(sender));
    ASSERT_EQ(group.get_connections().size(), kLaneCount + 2);
    EXPECT_EQ(group.get_last_stored_tag(), 48U);
    for (std::uint64_t tag = 49; tag < 49 + kKeyCount; ++tag) {
      EXPECT_THAT(try_send_tag(group, tag), IsError(ErrorCode::would_block, "former connection"));
    }
  }
  {
    Sender sender = open_durable_sender();
    Group group = unwrap_result(connect_lanes(sender));
    for (std::uint64_t tag = 49; tag < 97; ++tag) {
      wait_until([&] {
        consume_messages();
        return static_cast<bool>(try_send_tag(group, tag));
      });
    }
    deliver_messages(sender, 96);
    EXPECT_EQ(flags_by_tag_.size(), 96U);
  }
  Sender sender = open_durable_sender();
  EXPECT_EQ(unwrap_result(connect_lanes(sender)).get_connections().size(), kLaneCount);
}

TEST_F(GroupLaneTest, WipedOutboxIsBehindOnFormerMembersAndOnLanesThatItLacks) {
  const auto open_named_sender = [&] {
    return open_sender({.outbox = Outbox::in_directory(directory_.get_path() / "outbox", "spool")});
  };
  {
    Sender sender = open_named_sender();
    Group group = connect_members(sender);
    send_tags(group, 1, 25);
    deliver_messages(sender, 24);
  }
  {
    Sender sender = open_named_sender();
    Group group = unwrap_result(connect_lanes(sender));
    send_tags(group, 25, 49);
    deliver_messages(sender, 24);
  }
  std::filesystem::remove_all(directory_.get_path() / "outbox");
  Sender sender = open_named_sender();
  Group group = unwrap_result(connect_lanes(sender, 1));
  flags_by_tag_.clear();
  last_tags_.clear();
  send_tags(group, 1, 49);
  wait_for_reports(sender, EventKind::outbox_behind,
                   {"a.test", "b.test", "ledger/0", "ledger/1", "ledger/2", "ledger/3"});
  deliver_messages(sender, 48);
  EXPECT_THAT(flags_by_tag_, testing::Each(testing::Pair(testing::_, true)));
}

}  // namespace
}  // namespace pullwire
