// One sender never delivers a group's messages into two receipt stores.
#include "store/backends/memory_receipts.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;

class GroupStoreTest : public testing::Test {
 protected:
  /// Opens the member at `index`, or replaces it. Members with one `store_index` share a store.
  void open_member(std::size_t index, std::uint8_t store_index) {
    std::shared_ptr<ReceiptStore>& store = stores_.at(store_index);
    store = store ? store
                  : std::make_shared<MemoryReceiptStore>(UniqueId{{store_index, 1}}, true, true);
    const std::string name = "member" + std::to_string(index) + ".test";
    receivers_.erase(index);
    const std::string address = get_private_address();
    const Receiver& receiver =
        receivers_
            .emplace(index, open_receiver({.credentials = issue_credentials(name),
                                           .listen = {address.substr(0, address.size() - 1) +
                                                      std::to_string(index)},
                                           .receipts = store}))
            .first->second;
    members_[index] = {name, receiver.get_addresses()};
  }

  void open_group(const std::string& name = "ledger") {
    group_.reset();
    sender_.reset();
    sender_ = open_sender({.outbox = Outbox::in_directory(directory_.get_path() / "outbox")});
    GroupOptions options{.name = name};
    for (const auto& [index, member] : members_) {
      options.members.push_back(member);
    }
    group_ = unwrap_result(sender_->connect_group(options));
  }

  /// Delivers one message on each connection. Returns the indexes of the members that got any.
  std::set<std::size_t> deliver_on_every_connection() {
    for (Connection connection : group_->get_connections()) {
      send_message(connection, ++last_tag_);
    }
    std::set<std::size_t> indexes;
    wait_until([&] {
      for (auto& [index, receiver] : receivers_) {
        for (const Event& event : receiver.poll_events()) {
          if (event.kind == EventKind::receipts_lost) {
            has_lost_receipts_ = true;
            receiver.acknowledge_lost_receipts(kSenderName);
          }
        }
        for (Message& message : receiver.receive_batch(1ms)) {
          indexes.insert(index);
          message.consume();
        }
      }
      return static_cast<bool>(sender_->flush(1ms));
    });
    expect_delivered(*sender_, group_->get_connections().size());
    return indexes;
  }

  TemporaryDirectory directory_;
  std::array<std::shared_ptr<ReceiptStore>, 2> stores_;
  std::map<std::size_t, Receiver> receivers_;
  std::map<std::size_t, ReceiverAddress> members_;
  std::optional<Sender> sender_;
  std::optional<Group> group_;
  std::uint64_t last_tag_ = 0;
  bool has_lost_receipts_ = false;
};

TEST_F(GroupStoreTest, NewOutboxUsesOnlyOneOfTwoStores) {
  open_member(0, 0);
  open_member(1, 1);
  open_group();
  const std::set<std::size_t> indexes = deliver_on_every_connection();
  EXPECT_EQ(indexes.size(), 1U);
  open_group();
  EXPECT_EQ(deliver_on_every_connection(), indexes);
}

TEST_F(GroupStoreTest, AddedMemberNeedsTheGroupsStore) {
  open_member(1, 0);
  open_group();
  deliver_on_every_connection();
  open_member(0, 1);
  open_group();
  EXPECT_THAT(deliver_on_every_connection(), ElementsAre(1));
}

TEST_F(GroupStoreTest, RemovedMemberSuppliesTheStoreWhenAllMembersAreNew) {
  open_member(0, 0);
  open_group();
  deliver_on_every_connection();
  members_.clear();
  receivers_.clear();
  open_member(1, 1);
  open_member(2, 0);
  open_group();
  EXPECT_THAT(deliver_on_every_connection(), ElementsAre(2));
}

TEST_F(GroupStoreTest, DrainedMembersDoNotOutvoteTheStoreOfACurrentOne) {
  open_member(0, 0);
  open_member(1, 0);
  open_group();
  deliver_on_every_connection();
  members_.clear();
  receivers_.clear();
  // Like release 0.2.0, a group with another name leaves the drained connections unchanged.
  open_member(2, 1);
  open_group("other");
  deliver_on_every_connection();
  // A silent member never refuses the former store.
  open_member(3, 1);
  receivers_.erase(3);
  open_group();
  EXPECT_THAT(deliver_on_every_connection(), ElementsAre(2));
}

TEST_F(GroupStoreTest, MemberThatWasConnectedByItselfHasLeftTheGroup) {
  open_member(0, 0);
  open_member(1, 0);
  open_group();
  deliver_on_every_connection();
  const ReceiverAddress former = members_.extract(1).mapped();
  receivers_.erase(1);
  open_group();
  {
    Connection connection = unwrap_result(sender_->connect({former.name, former.addresses}));
    send_message(connection, ++last_tag_);
    wait_for_event(*sender_, EventKind::stored);
  }
  open_group();
  EXPECT_EQ(group_->get_connections().size(), 1U);
  EXPECT_TRUE(sender_->connect({former.name, former.addresses}));
}

TEST_F(GroupStoreTest, PreferredMemberNeedsTheGroupsStoreAndIsUsedAgainWithIt) {
  open_member(0, 0);
  open_member(1, 0);
  open_group();
  deliver_on_every_connection();
  open_member(0, 1);
  open_group();
  EXPECT_THAT(deliver_on_every_connection(), ElementsAre(1));
  open_member(0, 0);
  wait_until([&] { return deliver_on_every_connection().contains(0); });
  EXPECT_FALSE(has_lost_receipts_);
}

TEST_F(GroupStoreTest, GroupFollowsOnceEveryMemberHasTheNewStore) {
  open_member(0, 0);
  open_member(1, 0);
  open_group();
  deliver_on_every_connection();
  open_member(0, 1);
  EXPECT_THAT(deliver_on_every_connection(), ElementsAre(1));
  open_member(1, 1);
  deliver_on_every_connection();
  EXPECT_TRUE(has_lost_receipts_);
  for (const Connection& connection : group_->get_connections()) {
    wait_until([&] { return connection.get_receipt_store_id() == stores_[1]->get_id(); });
  }
}

}  // namespace
}  // namespace pullwire
