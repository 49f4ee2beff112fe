// A sender that misses an outcome of one store, attaches to another, and returns to the first.
#include "store/outbox/fingerprint_copies.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

struct StoreReturnCase {
  bool is_durable = false;
  /// Many large messages are in segments of the outbox, and few small ones in its journal.
  std::uint64_t message_count = 0;
  std::size_t payload_size = 0;
  /// Whether the later messages get their outcomes from the second store.
  bool is_confirmed_by_second_store = false;

  friend std::ostream& operator<<(std::ostream& output, const StoreReturnCase& value) {
    return output << (value.is_durable ? "directory_" : "memory_") << value.message_count
                  << (value.is_confirmed_by_second_store ? "_second" : "_first");
  }
};

class StoreReturnTest : public testing::TestWithParam<StoreReturnCase> {
 protected:
  /// The first store gets a verdict for each message, and keeps no fingerprint of kMissedTag.
  void settle_at_first_store() {
    deployment_.run_for(1s);
    deployment_.is_holding = true;
    deployment_.is_ordered = false;
    deployment_.payload_size = GetParam().payload_size;
    deployment_.send_messages(0, GetParam().message_count);
    deployment_.run_for(5s);
    ASSERT_EQ(deployment_.held.size(), GetParam().message_count);
    if (!GetParam().is_confirmed_by_second_store) {
      settle_other_messages();
    }
    Fabric& fabric = deployment_.environment.get_fabric();
    fabric.set_max_return_size(0);
    settle_held_messages(deployment_, [](std::uint64_t /*tag*/) { return true; });
    deployment_.run_for(1s);
    first_store_ = replace_store(deployment_, {});
    fabric.set_max_return_size(SIZE_MAX);
  }

  void settle_other_messages() {
    settle_held_messages(deployment_, [](std::uint64_t tag) { return tag != kMissedTag; });
    deployment_.run_for(1s);
  }

  static constexpr std::uint64_t kMissedTag = 1;
  lab::Scenario scenario_{.durable = GetParam().is_durable,
                          .gateways = {{.paths = {make_path(20ms, 100)}}}};
  Deployment deployment_{scenario_};
  lab::DiskImage first_store_;
};

TEST_P(StoreReturnTest, LaterMessagesStillProveTheMissedOutcome) {
  settle_at_first_store();
  deployment_.run_for(20s);
  settle_other_messages();
  ASSERT_EQ(deployment_.flags[kMissedTag].size(), 2U);
  ASSERT_EQ(deployment_.outcomes.size(), GetParam().message_count - 1);
  // The second start reads the checkpoint of the first.
  for (int count = GetParam().is_durable ? 2 : 0; count != 0; --count) {
    deployment_.sender.kill_process();
    deployment_.outcomes.clear();
    ASSERT_TRUE(deployment_.sender.start_process());
    deployment_.run_for(2s);
  }
  replace_store(deployment_, first_store_);
  deployment_.run_for(20s);
  EXPECT_EQ(deployment_.outcomes.at(kMissedTag), Outcome::delivered);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, StoreReturnTest,
                         testing::Values(StoreReturnCase{false, 5000, 10, false},
                                         StoreReturnCase{false, 5000, 10, true},
                                         StoreReturnCase{true, 200, 10, false},
                                         StoreReturnCase{true, 200, 10, true},
                                         StoreReturnCase{true, 5000, 2000, false},
                                         StoreReturnCase{true, 5000, 2000, true}),
                         testing::PrintToStringParamName());

TEST(StoreReturnBoundTest, RangeWithoutAProofLeavesItsPendingMessageProvable) {
  // The sender keeps no fingerprint of the completed messages around this one.
  constexpr std::uint64_t kTag = kRetainedFingerprintCount + 100;
  const lab::Scenario scenario{.gateways = {{.paths = {make_path(20ms, 100)}}}};
  Deployment deployment(scenario);
  deployment.run_for(1s);
  deployment.is_holding = true;
  deployment.is_ordered = false;
  deployment.payload_size = 10;
  // With so many gaps, the store keeps only the ends of its runs.
  const auto is_settled = [](std::uint64_t tag) {
    return tag != 0 && (tag < kTag || tag >= kTag + 200 || tag % 4 != kTag % 4);
  };
  for (std::uint64_t tag = 0; tag < kTag + 10'000; tag += 5000) {
    deployment.send_messages(tag, 5000);
    deployment.run_for(1s);
    settle_held_messages(deployment, is_settled);
    deployment.run_for(1s);
  }
  const lab::DiskImage first_store = replace_store(deployment, {});
  deployment.run_for(20s);
  replace_store(deployment, first_store);
  deployment.run_for(20s);
  ASSERT_EQ(deployment.flags[kTag].size(), 3U);
  // The next reply has the message in a range of the store that ends at a completed one, and in a
  // range of its own from the receiver's memory.
  Fabric& fabric = deployment.environment.get_fabric();
  fabric.set_max_return_size(0);
  settle_held_messages(deployment, [](std::uint64_t tag) { return tag == kTag; });
  deployment.run_for(100ms);
  const std::string name = make_sender_name(0);
  deployment.receiver.access_shard(name).disconnect_sender(deployment.receiver.read_clock(), name,
                                                           {ErrorCode::closed, "test"});
  deployment.run_for(100ms);
  ASSERT_FALSE(deployment.outcomes.contains(kTag));
  fabric.set_max_return_size(SIZE_MAX);
  deployment.run_for(20s);
  EXPECT_EQ(deployment.outcomes.at(kTag), Outcome::delivered);
}

class RevertedStoreReturnTest : public RevertTest {
 protected:
  /// Sends `count` unordered messages, and settles those whose index is not selected by `is_held`.
  static void settle_new_messages(Deployment& deployment, std::uint64_t first_tag,
                                  std::uint64_t count,
                                  const std::function<bool(std::uint64_t index)>& is_held) {
    deployment.is_holding = true;
    deployment.is_ordered = false;
    deployment.payload_size = 10;
    deployment.send_messages(first_tag, count);
    deployment.run_for(10s);
    settle_held_messages(deployment, [&](std::uint64_t tag) {
      return tag >= first_tag && !is_held(tag - first_tag);
    });
    deployment.run_for(2s);
  }
};

TEST_P(RevertedStoreReturnTest, UnknownOutcomeProvesNoEarlierMessage) {
  constexpr std::uint64_t kDiscardedTag = 100'000;
  constexpr std::uint64_t kRevertedTag = 200'000;
  // The outbox keeps no fingerprint of a completed message that is this far behind a pending one.
  run_before_snapshot([](Deployment& deployment) {
    settle_new_messages(deployment, 100, kRetainedFingerprintCount + 5000,
                        [](std::uint64_t index) { return index == 0; });
  });
  // The discarded run leaves two states of the first store. With so many gaps, each keeps only the
  // ends of its runs. One has a run that ends at index 302, and the other a run from 301 to 304.
  settle_new_messages(original_, kDiscardedTag, 5000, [](std::uint64_t /*index*/) { return true; });
  const lab::DiskImage initial_state = original_.receiver.get_disk().take_snapshot();
  original_.environment.get_fabric().set_max_return_size(0);
  settle_held_messages(original_,
                       [](std::uint64_t tag) { return tag >= kDiscardedTag && tag % 5 != 3; });
  original_.run_for(1s);
  const lab::DiskImage other_state = replace_store(original_, initial_state);
  original_.environment.get_fabric().set_max_return_size(SIZE_MAX);
  original_.run_for(10s);
  settle_held_messages(original_, [](std::uint64_t tag) { return tag % 5 != 0; });
  original_.run_for(1s);
  // The reverted sender gets the outcomes of all other messages from a second store.
  replace_store(snapshots_[0], {});
  settle_new_messages(snapshots_[0], kRevertedTag, 5000,
                      [](std::uint64_t index) { return index == 300 || index == 302; });
  revert_sender();
  restart_sender();
  run_for(10s);
  ASSERT_EQ(sending_->outcomes.at(kRevertedTag + 302), Outcome::unknown);
  ASSERT_FALSE(sending_->outcomes.contains(kRevertedTag + 300));
  restart_sender(true);
  replace_store(original_, other_state);
  run_for(10s);
  EXPECT_EQ(sending_->outcomes.at(kRevertedTag + 300), Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, RevertedStoreReturnTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
