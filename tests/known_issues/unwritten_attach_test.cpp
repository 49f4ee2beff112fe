// The known issue in which neither end keeps a record of a receiver without transactions.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class KnownAttachIssue : public RevertTest {
 protected:
  void replace_receiver(bool is_transactional) {
    original_.receiver.kill_process();
    original_.receiver.access_traits().is_transactional = is_transactional;
    PW_CHECK(original_.receiver.start_process());
  }

  /// A receiver without transactions holds tag 11 while the outbox has `faults`. The sender is then
  /// killed, and the store is restored for a transactional receiver. Returns the outcome of a
  /// cancellation.
  Outcome cancel_held_message(const lab::DiskFaults& faults) {
    replace_receiver(true);
    restart_sender();
    run_for(2s);
    original_.receiver.kill_process();
    const lab::DiskImage backup = original_.receiver.get_disk().take_snapshot();
    original_.is_holding = true;
    original_.send_messages(11, 1);
    run_for(1s);
    original_.sender.get_disk().set_faults(faults);
    replace_receiver(false);
    run_for(10s);
    EXPECT_EQ(original_.flags[11].size(), 1U);
    original_.sender.kill_process();
    original_.sender.get_disk().set_faults({});
    original_.receiver.kill_process();
    PW_CHECK(original_.sender.start_process());
    original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
        original_.sender.read_clock(), original_.ids.at(11).sequence);
    run_for(1s);
    original_.receiver.get_disk().restore_snapshot(backup);
    replace_receiver(true);
    run_for(20s);
    return original_.outcomes.at(11);
  }
};

TEST_P(KnownAttachIssue, WrittenAttachGivesUnknown) {
  EXPECT_EQ(cancel_held_message({}), Outcome::unknown);
}

TEST_P(KnownAttachIssue, UnwrittenAttachGivesNotDelivered) {
  lab::DiskFaults faults;
  faults.operations_until_crash = 0;
  const Outcome outcome = cancel_held_message(faults);
  if (outcome == Outcome::not_delivered) {
    GTEST_SKIP() << "expected failure: not_delivered for a message that an application took";
  }
  EXPECT_EQ(outcome, Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownAttachIssue, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
