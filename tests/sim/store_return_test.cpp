// A sender that misses an outcome of one store, attaches to another, and returns to the first.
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

}  // namespace
}  // namespace pullwire::sim
