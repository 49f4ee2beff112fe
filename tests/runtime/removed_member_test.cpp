// Rollback reports and flags for the connection of a member that a group no longer has.
#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/store/released_rows.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::Field;

class RemovedMemberTest : public testing::Test {
 protected:
  Sender open_gateway() {
    return open_sender({.outbox = outbox_, .explicit_acknowledgement = true});
  }

  static Group connect_group(Sender& sender, const std::string& name, const Receiver& member,
                             const std::string& group_name = "ledger") {
    return unwrap_result(
        sender.connect_group({.name = group_name, .members = {{name, member.get_addresses()}}}));
  }

  /// Delivers the tag 5 to a group whose only member is `removed_`.
  MessageId deliver_to_removed_member() {
    Sender sender = open_gateway();
    Group group = connect_group(sender, "a.test", removed_);
    const MessageId id = unwrap_result(group.send(make_payload(5, 100), {.tag = 5, .key = 7}));
    receive_message(removed_).consume();
    expect_delivered(sender, 1);
    return id;
  }

  static void wait_for_connections(Sender& sender) {
    wait_until([&] {
      return std::ranges::all_of(sender.get_statistics().connections,
                                 &ConnectionStatistics::connected);
    });
  }

  void expect_report_and_flag_after_a_wipe() {
    deliver_to_removed_member();
    std::filesystem::remove_all(path_);
    Sender sender = open_gateway();
    Group group = connect_group(sender, "b.test", added_);
    unwrap_result(group.send(make_payload(5, 100), {.tag = 5, .key = 7}));
    const Event event = wait_for_event(sender, EventKind::outbox_behind);
    EXPECT_EQ(event.peer_name, "a.test");
    EXPECT_THAT(event.settled_tags, ElementsAre(Field(&SettledTags::through_tag, 5U)));
    unwrap_result(group.send(make_payload(6, 100), {.tag = 6, .key = 7}));
    for (const bool is_resubmission : {true, false}) {
      Message message = receive_message(added_);
      EXPECT_EQ(message.redelivered(), is_resubmission);
      message.consume();
    }
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "outbox";
  Outbox outbox_ = Outbox::in_directory(path_, "spool");
  std::shared_ptr<MemoryReceiptStore> store_ =
      std::make_shared<MemoryReceiptStore>(UniqueId{{1}}, true, true);
  Receiver removed_ =
      open_receiver({.credentials = issue_credentials("a.test"), .receipts = store_});
  Receiver added_ = open_receiver({.credentials = issue_credentials("b.test"), .receipts = store_});
};

TEST_F(RemovedMemberTest, LossIsReportedAtBothEndsUntilItIsAcknowledged) {
  const MessageId id = deliver_to_removed_member();
  store_->restore_rows({});
  for (int start_count = 0; start_count < 2; ++start_count) {
    Sender sender = open_gateway();
    EXPECT_EQ(connect_group(sender, "b.test", added_).get_connections().size(), 1U);
    const Event event = wait_for_event(sender, EventKind::receipts_lost);
    EXPECT_EQ(event.peer_name, "a.test");
    EXPECT_THAT(event.ranges, ElementsAre(Field(&StreamRange::stream_id, id.stream_id)));
  }
  EXPECT_THAT(wait_for_event(added_, EventKind::receipts_lost).ranges,
              ElementsAre(Field(&StreamRange::stream_id, id.stream_id)));
}

TEST_F(RemovedMemberTest, LossDuringALaterStartIsReported) {
  deliver_to_removed_member();
  Sender sender = open_gateway();
  connect_group(sender, "b.test", added_);
  wait_for_connections(sender);
  store_->restore_rows({});
  EXPECT_EQ(wait_for_event(sender, EventKind::receipts_lost).peer_name, "a.test");
}

TEST_F(RemovedMemberTest, UnacknowledgedOutboxBehindComesAgain) {
  deliver_to_removed_member();
  std::filesystem::remove_all(path_);
  {
    Sender sender = open_gateway();
    connect_group(sender, "a.test", removed_);
    wait_for_event(sender, EventKind::outbox_behind);
    wait_for_connections(sender);
  }
  Sender sender = open_gateway();
  connect_group(sender, "b.test", added_);
  EXPECT_EQ(wait_for_event(sender, EventKind::outbox_behind).peer_name, "a.test");
}

TEST_F(RemovedMemberTest, WipedOutboxIsBehind) {
  expect_report_and_flag_after_a_wipe();
}

TEST_F(RemovedMemberTest, WipedUnnamedOutboxIsBehind) {
  outbox_ = Outbox::in_directory(path_);
  expect_report_and_flag_after_a_wipe();
}

TEST_F(RemovedMemberTest, OutboxInMemoryIsBehind) {
  outbox_ = Outbox::in_memory("spool");
  expect_report_and_flag_after_a_wipe();
}

/// Programs with one certificate and one group name, each with an unnamed directory outbox.
class UnnamedOutboxesTest : public RemovedMemberTest {
 protected:
  /// Starts the outbox in `directory_name`. With `sends_messages_`, it delivers one message to the
  /// last of `members`.
  /// Expects `outbox_behind` for the connections in `expected_names`, and no others.
  void run_program(const std::string& directory_name, const std::vector<std::string>& members,
                   const std::set<std::string>& expected_names = {}) {
    SCOPED_TRACE(testing::Message() << "start " << ++tag_ << ", of " << directory_name);
    outbox_ = Outbox::in_directory(directory_.get_path() / directory_name);
    Sender sender = open_gateway();
    GroupOptions options{.name = "ledger"};
    for (const std::string& name : members) {
      options.members.push_back({name, receivers_.at(name)->get_addresses()});
    }
    Connection last = unwrap_result(sender.connect_group(options)).get_connections().back();
    // A member connects once every connection of the group has had its reply.
    wait_for_connections(sender);
    if (sends_messages_) {
      unwrap_result(last.send(make_payload(tag_, 100), {.tag = tag_, .priority = priority_}));
      Message message = receive_message(*receivers_.at(members.back()));
      was_flagged_ = message.redelivered();
      message.consume();
      expect_delivered(sender, 1);
    }
    std::set<std::string> names;
    wait_until([&] {
      for (const Event& event : sender.poll_events()) {
        if (event.kind == EventKind::outbox_behind) {
          names.insert(event.peer_name);
        }
      }
      return std::ranges::includes(names, expected_names);
    });
    EXPECT_EQ(names, expected_names);
    sender.acknowledge_reports();
  }

  /// A message would wait behind the `receipts_lost` of a restore.
  bool sends_messages_ = true;
  Priority priority_ = Priority::normal;
  bool was_flagged_ = false;
  std::uint64_t tag_ = 0;
  Receiver third_ = open_receiver({.credentials = issue_credentials("c.test"), .receipts = store_});
  std::map<std::string, Receiver*> receivers_{
      {"a.test", &removed_}, {"b.test", &added_}, {"c.test", &third_}};
};

TEST_F(UnnamedOutboxesTest, ProgramsWithoutACommonMemberHaveOneReport) {
  run_program("older", {"a.test"});
  // This start is the same as one after a wipe.
  run_program("newer", {"b.test"}, {"a.test"});
  for (int round = 0; round < 2; ++round) {
    run_program("older", {"a.test"});
    run_program("newer", {"b.test"});
  }
}

TEST_F(UnnamedOutboxesTest, UrgentLaneIsACommonMemberOnlyOnceBothProgramsHaveUsedIt) {
  priority_ = Priority::high;
  run_program("older", {"a.test"});
  priority_ = Priority::normal;
  run_program("newer", {"b.test"}, {"b.test"});
  for (int round = 0; round < 2; ++round) {
    priority_ = Priority::high;
    run_program("older", {"a.test"});
    priority_ = Priority::normal;
    run_program("newer", {"b.test"});
  }
  // Both send one tag. It is above the reported ones, so only the store can flag it.
  priority_ = Priority::high;
  tag_ = 1'000'000;
  run_program("older", {"a.test"});
  tag_ = 1'000'000;
  run_program("newer", {"b.test"});
  EXPECT_TRUE(was_flagged_);
}

TEST_F(UnnamedOutboxesTest, NewMemberOfAnotherProgramRaisesNoReport) {
  run_program("older", {"a.test"});
  run_program("newer", {"b.test"}, {"a.test"});
  run_program("older", {"a.test", "c.test"});
  run_program("newer", {"b.test"});
}

TEST_F(UnnamedOutboxesTest, WipedOutboxIsBehindOnceARestoreReturnsTheReceipts) {
  run_program("original", {"a.test"});
  auto later_rows = store_->copy_rows();
  store_->restore_rows({});
  sends_messages_ = false;
  run_program("replacement", {"b.test"});
  store_->restore_rows(std::move(later_rows));
  run_program("replacement", {"b.test"}, {"a.test"});
}

TEST_F(UnnamedOutboxesTest, WipedOutboxIsBehindAgainOnceARestoreReturnsMoreReceipts) {
  run_program("original", {"a.test"});
  auto earlier_rows = store_->copy_rows();
  run_program("original", {"a.test"});
  auto later_rows = store_->copy_rows();
  store_->restore_rows(std::move(earlier_rows));
  sends_messages_ = false;
  run_program("replacement", {"b.test"}, {"a.test"});
  store_->restore_rows(std::move(later_rows));
  run_program("replacement", {"b.test"}, {"a.test"});
}

TEST_F(UnnamedOutboxesTest, BackupIsBehindALaterOutboxWithACommonMember) {
  run_program("backup", {"b.test"});
  run_program("replacement", {"b.test", "c.test"}, {"b.test"});
  run_program("backup", {"b.test"}, {"c.test"});
  run_program("replacement", {"b.test", "c.test"}, {"b.test"});
  run_program("backup", {"b.test"}, {"c.test"});
}

/// Only release 0.2.0 has attached the connection of the removed member, so its row names no group.
class UpgradedRemovedMemberTest : public RemovedMemberTest {
 protected:
  UpgradedRemovedMemberTest() {
    deliver_to_removed_member();
    store_->restore_rows(remove_group_names(store_->copy_rows()));
  }

  /// Returns the flags of the tags 5 and 6.
  static std::vector<bool> deliver_tags(Sender& sender, Group& group, Receiver& member) {
    // A message that was stored before the first attach is flagged in any case.
    wait_for_connections(sender);
    std::vector<bool> flags;
    for (const std::uint64_t tag : {5, 6}) {
      unwrap_result(group.send(make_payload(tag, 100), {.tag = tag, .key = 7}));
      Message message = receive_message(member);
      flags.push_back(message.redelivered());
      message.consume();
    }
    return flags;
  }

  void report_through_other_group(Sender& sender) {
    connect_group(sender, "c.test", other_, "archive");
    EXPECT_EQ(wait_for_event(sender, EventKind::outbox_behind).peer_name, "a.test");
    wait_for_connections(sender);
  }

  Receiver other_ = open_receiver({.credentials = issue_credentials("c.test"), .receipts = store_});
};

TEST_F(UpgradedRemovedMemberTest, WipedOutboxIsBehindInEveryGroup) {
  std::filesystem::remove_all(path_);
  Sender sender = open_gateway();
  Group other = connect_group(sender, "c.test", other_, "archive");
  Group group = connect_group(sender, "b.test", added_);
  EXPECT_THAT(deliver_tags(sender, group, added_), ElementsAre(true, false));
  EXPECT_THAT(deliver_tags(sender, other, other_), ElementsAre(true, false));
  EXPECT_EQ(wait_for_event(sender, EventKind::outbox_behind).peer_name, "a.test");
}

TEST_F(UpgradedRemovedMemberTest, GroupFlagsAfterAnotherHasHadTheReport) {
  std::filesystem::remove_all(path_);
  Sender sender = open_gateway();
  report_through_other_group(sender);
  Group group = connect_group(sender, "b.test", added_);
  EXPECT_THAT(deliver_tags(sender, group, added_), ElementsAre(true, false));
}

TEST_F(UpgradedRemovedMemberTest, GroupFlagsAfterAnEarlierStartHasHadTheReport) {
  std::filesystem::remove_all(path_);
  {
    Sender sender = open_gateway();
    report_through_other_group(sender);
  }
  Sender sender = open_gateway();
  Group group = connect_group(sender, "b.test", added_);
  EXPECT_THAT(deliver_tags(sender, group, added_), ElementsAre(true, false));
}

TEST_F(UpgradedRemovedMemberTest, IntactOutboxFlagsNothingInAnotherGroup) {
  Sender sender = open_gateway();
  Group other = connect_group(sender, "c.test", other_, "archive");
  connect_group(sender, "b.test", added_);
  EXPECT_THAT(deliver_tags(sender, other, other_), ElementsAre(false, false));
}

TEST_F(RemovedMemberTest, IntactEndsRaiseOnlyTheEventsOfTheMembers) {
  deliver_to_removed_member();
  Sender sender = open_gateway();
  connect_group(sender, "b.test", added_);
  // A member connects once every connection of the group has had its reply.
  std::vector<Event> events;
  wait_until([&] {
    std::ranges::move(sender.poll_events(), std::back_inserter(events));
    return std::ranges::count(events, EventKind::connected, &Event::kind) != 0;
  });
  EXPECT_THAT(events, ElementsAre(Field(&Event::peer_name, "b.test")));
}

TEST_F(RemovedMemberTest, NameCanJoinAnotherGroup) {
  deliver_to_removed_member();
  Sender sender = open_gateway();
  connect_group(sender, "b.test", added_);
  wait_for_connections(sender);
  Group other = connect_group(sender, "a.test", removed_, "archive");
  unwrap_result(other.send(make_payload(6, 100), {.tag = 6, .key = 7}));
  Message message = receive_message(removed_);
  EXPECT_EQ(message.id().sequence, 1U);
  message.consume();
  expect_delivered(sender, 1);
  EXPECT_THAT(
      sender.poll_events(),
      testing::Each(Field(&Event::kind, testing::Not(testing::AnyOf(EventKind::outbox_behind,
                                                                    EventKind::receipts_lost,
                                                                    EventKind::connect_failed)))));
}

}  // namespace
}  // namespace pullwire
