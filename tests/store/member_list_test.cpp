// The member lists of a store, and the receivers that join them.
#include <fmt/core.h>

#include <thread>

#include "store/fleet/member_edits.hpp"
#include "store/fleet/member_rows.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

template <typename Backend>
class MemberListTest : public StoreTest<Backend> {
 protected:
  ReceiptStore& get_store() { return *this->store_; }

  std::vector<GroupMember> list_members(const std::string& group_name = "ledger") {
    std::vector<GroupMember> members;
    for (const MemberStatus& status : require_value(list_group_members(get_store()))) {
      if (status.group_name == group_name) {
        members.push_back(status.member);
      }
    }
    return members;
  }

  MemberStatus get_only_status() { return require_value(list_group_members(get_store())).at(0); }

  Result<Receiver> open_member(const MemberOptions& member, std::string listen = "127.0.0.1:0") {
    return try_open_receiver(
        {.listen = {std::move(listen)}, .receipts = this->store_, .member = member});
  }
};

using Backends = ::testing::Types<SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(MemberListTest, Backends, );

TYPED_TEST(MemberListTest, EditsChangeOnlyTheirGroup) {
  const GroupMember first{"a.test", {"192.0.2.1:7400", "[2001:db8::1]:7400"}, 2};
  const GroupMember second{"b.test", {"b.test:7400"}};
  require_success(add_group_member(this->get_store(), "ledger", second));
  require_success(add_group_member(this->get_store(), "ledger", first));
  require_success(add_group_member(this->get_store(), "logs", first));
  EXPECT_THAT(this->list_members(), ElementsAre(first, second));

  require_success(drain_group_member(this->get_store(), "ledger", "a.test"));
  EXPECT_THAT(this->list_members(), ElementsAre(GroupMember{"a.test", first.addresses, 0}, second));
  require_success(add_group_member(this->get_store(), "ledger", {"a.test", {}, 2}));
  require_success(remove_group_member(this->get_store(), "ledger", "b.test"));
  EXPECT_THAT(this->list_members(), ElementsAre(first));
  require_success(remove_group_member(this->get_store(), "ledger", "a.test"));
  EXPECT_THAT(this->list_members(), IsEmpty());
  EXPECT_THAT(this->list_members("logs"), ElementsAre(first));
}

TYPED_TEST(MemberListTest, RefusesBadInputAndChangesNothing) {
  const std::vector<std::pair<GroupMember, const char*>> cases = {
      {{"a b", {"a:1"}}, "is not a DNS name"},
      {{"a", {"a"}}, "has no port"},
      {{"a", {"0.0.0.0:1"}}, "wildcard"},
      {{"a", {"a:0"}}, "port 0"},
      {{"a", {"[fe80::1%lo]:1"}}, "has a scope"},
      {{"a", std::vector<std::string>(17, "a:1")}, "has 17 addresses"},
      {{"a", {"a:" + std::string(300, '0') + "1"}}, "bytes; expected at most"},
      {{"a", {"a:1"}, 1001}, "weight is 1001"},
      {{"a", {}}, "a new member needs an address"}};
  for (const auto& [member, text] : cases) {
    EXPECT_THAT(add_group_member(this->get_store(), "ledger", member),
                fails_with(ErrorCode::invalid_argument, text));
  }
  EXPECT_THAT(add_group_member(this->get_store(), "", {"a", {"a:1"}}),
              fails_with(ErrorCode::invalid_argument, "the group name has 0 bytes"));
  for (const auto edit : {drain_group_member, remove_group_member}) {
    EXPECT_THAT(edit(this->get_store(), "ledger", "a"),
                fails_with(ErrorCode::invalid_argument, R"(group "ledger" has no member "a")"));
  }
  EXPECT_THAT(list_all_rows(this->get_store()), IsEmpty());
}

TYPED_TEST(MemberListTest, RefusesAListThatSendersWouldRefuse) {
  const std::string label(60, 'x');
  const std::vector<std::string> addresses(16, fmt::format("{0}.{0}.{0}.{0}:1", label));
  Status status;
  std::size_t count = 0;
  for (; status; ++count) {
    status = add_group_member(this->get_store(), "ledger", {fmt::format("m{}", count), addresses});
  }
  EXPECT_THAT(status, fails_with(ErrorCode::limit_exceeded, "32768 bytes"));
  EXPECT_EQ(this->list_members().size(), count - 1);
}

TYPED_TEST(MemberListTest, MembersThatJoinTogetherAreAllListed) {
  constexpr int kMemberCount = 8;
  {
    std::vector<std::jthread> threads;
    for (int index = 0; index < kMemberCount; ++index) {
      threads.emplace_back([index, store = require_value(this->backend_.open_store())] {
        EXPECT_THAT(join_group(*store, "ledger", {fmt::format("m{}", index), {"a:1"}}), IsOk());
      });
    }
  }
  EXPECT_EQ(this->list_members().size(), kMemberCount);
}

TYPED_TEST(MemberListTest, AReceiverWithoutAGroupNameJoinsNothing) {
  unwrap_result(this->open_member({}));
  EXPECT_THAT(require_value(list_group_members(this->get_store())), IsEmpty());
}

TYPED_TEST(MemberListTest, ARestartKeepsTheDrainAndUpdatesTheAddress) {
  const Receiver first = unwrap_result(this->open_member({.group_name = "ledger", .weight = 3}));
  EXPECT_THAT(this->list_members(),
              ElementsAre(GroupMember{kReceiverName, first.get_addresses(), 3}));
  require_success(drain_group_member(this->get_store(), "ledger", kReceiverName));
  const Receiver second = unwrap_result(this->open_member({"ledger"}));
  EXPECT_THAT(this->list_members(),
              ElementsAre(GroupMember{kReceiverName, second.get_addresses(), 0}));
}

TYPED_TEST(MemberListTest, ARestartKeepsTheAddressesOfTheOperator) {
  unwrap_result(this->open_member({"ledger"}));
  const GroupMember translated{kReceiverName, {"192.0.2.1:7400"}};
  require_success(add_group_member(this->get_store(), "ledger", translated));
  unwrap_result(this->open_member({"ledger"}));
  EXPECT_THAT(this->list_members(), ElementsAre(translated));
}

TYPED_TEST(MemberListTest, AWildcardListenerNeedsAddresses) {
  EXPECT_THAT(this->open_member({"ledger"}, "0.0.0.0:0"),
              IsError(ErrorCode::invalid_argument, "set the member's addresses"));
  EXPECT_THAT(this->list_members(), IsEmpty());
  unwrap_result(this->open_member({"ledger", {"receiver.test:7400"}}, "0.0.0.0:0"));
  EXPECT_THAT(this->list_members(),
              ElementsAre(GroupMember{kReceiverName, {"receiver.test:7400"}}));
}

TYPED_TEST(MemberListTest, AMemberReportsItsConnections) {
  Receiver receiver = unwrap_result(this->open_member({"ledger"}));
  Sender sender = open_sender();
  connect_sender(sender, receiver.get_addresses());
  require_success(drain_group_member(this->get_store(), "ledger", kReceiverName));
  wait_until([&] { return this->get_only_status().connection_count == 1; });
  EXPECT_FALSE(this->get_only_status().is_drained());
  EXPECT_TRUE(this->get_only_status().report_time);
  // The sender is still attached when the receiver begins to close.
  EXPECT_THAT(receiver.close(kTestTimeout), IsOk());
  EXPECT_TRUE(this->get_only_status().is_drained());
}

TYPED_TEST(MemberListTest, ADamagedListStopsNoReceiverAndCanBeReplaced) {
  require_success(commit_rows(this->get_store(), {{make_member_key(), 1, "damaged"}}));
  EXPECT_THAT(list_group_members(this->get_store()),
              fails_with(ErrorCode::corrupt_storage, "add each member again"));
  LogRecorder log;
  open_receiver({.receipts = this->store_, .log = log.make_callback(), .member = {"ledger"}});
  EXPECT_TRUE(log.contains("cannot join group \"ledger\""));
  require_success(add_group_member(this->get_store(), "ledger", {"a", {"a:1"}}));
  EXPECT_THAT(this->list_members(), ElementsAre(GroupMember{"a", {"a:1"}}));
}

TEST(MemberOptionsTest, NeedASharedStoreAndAGroupName) {
  EXPECT_THAT(try_open_receiver({.member = {"ledger"}}),
              IsError(ErrorCode::invalid_argument, "needs a receipt store that the members share"));
  EXPECT_THAT(try_open_receiver({.member = {.addresses = {"a:1"}}}),
              IsError(ErrorCode::invalid_argument, "member.addresses needs member.group_name"));
}

}  // namespace
}  // namespace pullwire
