// A sender that has missed the outcomes of many messages with gaps between them.
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class FingerprintBoundTest : public RevertTest {
 protected:
  static constexpr std::uint64_t kFirstTag = 1000;

  /// The application settles runs of `run_length` of `count` messages while the sender hears
  /// nothing. The receiver then restarts, so only its store has the fingerprints.
  void settle_with_gaps(std::uint64_t count, std::uint64_t run_length = 1) {
    original_.is_holding = true;
    original_.payload_size = 10;
    original_.send_messages(kFirstTag, count);
    while (original_.held.size() < count) {
      run_for(100ms);
    }
    Fabric& fabric = original_.environment.get_fabric();
    fabric.set_filter([](const Flow& /*flow*/) { return std::nullopt; });
    for (auto& delivery : original_.held) {
      if ((delivery->tag - kFirstTag) % (run_length + 1) != run_length) {
        delivery->settle(Settlement::needs_receipt, Verdict::consumed);
        original_.receiver.settle_message(std::move(delivery));
      }
    }
    std::erase(original_.held, nullptr);
    run_for(1s);
    restart_receiver();
    fabric.set_filter({});
    original_.is_holding = false;
    run_for(20s);
  }
};

TEST_P(FingerprintBoundTest, ThousandsOfGapsGiveNoUnknown) {
  settle_with_gaps(6000);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + 6000; ++tag) {
    ASSERT_EQ(original_.outcomes.at(tag), Outcome::delivered) << "tag " << tag;
    ASSERT_EQ(original_.flags[tag].size(), 1 + tag % 2) << "tag " << tag;
  }
}

TEST_P(FingerprintBoundTest, LongerRunsCountOnceTowardTheBound) {
  constexpr std::uint64_t kCount = 3 * (kMaxFingerprintRangeCount - 1);
  settle_with_gaps(kCount, 2);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kCount; ++tag) {
    ASSERT_EQ(original_.outcomes.at(tag), Outcome::delivered) << "tag " << tag;
  }
}

TEST_P(FingerprintBoundTest, VerdictsBeyondTheBoundOfAReplyAreUnknown) {
  constexpr std::uint64_t kCount = 2 * kMaxFingerprintRangeCount + 100;
  settle_with_gaps(kCount);
  for (std::uint64_t tag = kFirstTag; tag < kFirstTag + kCount; tag += 2) {
    ASSERT_EQ(original_.outcomes.at(tag),
              tag <= kFirstTag + 100 ? Outcome::unknown : Outcome::delivered)
        << "tag " << tag;
    ASSERT_EQ(original_.flags[tag].size(), 1U) << "tag " << tag;
  }
}

INSTANTIATE_TEST_SUITE_P(MemoryOutbox, FingerprintBoundTest, testing::Values(false));

}  // namespace
}  // namespace pullwire::sim
