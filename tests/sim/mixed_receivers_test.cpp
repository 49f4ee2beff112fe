// A transactional receiver follows one that may have applied a message without a receipt.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class MixedReceiversTest : public RevertTest {
 protected:
  /// The receiver is killed while its application holds the message, and starts again with
  /// transactions. Returns the outcome of a cancellation in between.
  Outcome cancel_held_message(std::uint64_t tag) {
    original_.is_holding = true;
    original_.send_messages(tag, 1);
    run_for(5s);
    EXPECT_EQ(original_.held.size(), 1U);
    original_.receiver.kill_process();
    original_.receiver.access_traits().is_transactional = true;
    original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
        original_.sender.read_clock(), original_.ids.at(tag).sequence);
    EXPECT_TRUE(original_.receiver.start_process());
    run_for(10s);
    return original_.outcomes.at(tag);
  }
};

TEST_P(MixedReceiversTest, CancellationIsUnknownOnlyInAStreamThatHadANontransactionalOwner) {
  EXPECT_EQ(cancel_held_message(11), Outcome::unknown);
  restart_sender();
  EXPECT_EQ(cancel_held_message(12), Outcome::not_delivered);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, MixedReceiversTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
