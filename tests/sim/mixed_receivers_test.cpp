// A transactional receiver follows one that may have applied a message without a receipt.
#include "sender/messages/outbox_scheduler.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

class MixedReceiversTest : public RevertTest {
 protected:
  /// The receiver is killed while its application holds the message, and starts again with
  /// transactions, on `image` if there is one. Returns the outcome of a cancellation in between.
  Outcome cancel_held_message(std::uint64_t tag, const std::optional<lab::DiskImage>& image = {}) {
    original_.is_holding = true;
    original_.send_messages(tag, 1);
    run_for(5s);
    EXPECT_EQ(original_.held.size(), 1U);
    original_.receiver.kill_process();
    if (image) {
      original_.receiver.get_disk().restore_snapshot(*image);
    }
    original_.receiver.access_traits().is_transactional = true;
    original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
        original_.sender.read_clock(), original_.ids.at(tag).sequence);
    EXPECT_TRUE(original_.receiver.start_process());
    run_for(20s);
    return original_.outcomes.at(tag);
  }

  void replace_receiver(bool is_transactional) {
    original_.receiver.kill_process();
    original_.receiver.access_traits().is_transactional = is_transactional;
    ASSERT_TRUE(original_.receiver.start_process());
  }

  /// Returns a backup in which the current stream has had only a transactional owner.
  lab::DiskImage back_up_transactional_stream() {
    replace_receiver(true);
    restart_sender();
    run_for(2s);
    return original_.receiver.get_disk().take_snapshot();
  }

  /// Cancels tag 11 before the sender has attached to the next receiver, which is transactional.
  Outcome restart_and_cancel_message() {
    original_.sender.kill_process();
    original_.sender.get_disk().set_faults({});
    original_.receiver.kill_process();
    PW_CHECK(original_.sender.start_process());
    original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
        original_.sender.read_clock(), original_.ids.at(11).sequence);
    replace_receiver(true);
    run_for(20s);
    return original_.outcomes.at(11);
  }

  /// While the outbox has `faults`, a receiver on `image` may take the pending tag 11. The store
  /// then returns to its state before that. Returns the outcome of a cancellation after a restart.
  Outcome cancel_after_removed_owner(const lab::DiskFaults& faults, bool is_transactional,
                                     const std::optional<lab::DiskImage>& image = {}) {
    const lab::DiskImage backup = back_up_transactional_stream();
    original_.receiver.kill_process();
    original_.is_holding = true;
    original_.send_messages(11, 1);
    run_for(1s);
    original_.sender.get_disk().set_faults(faults);
    original_.receiver.get_disk().restore_snapshot(image.value_or(backup));
    replace_receiver(is_transactional);
    run_for(10s);
    original_.receiver.kill_process();
    original_.receiver.get_disk().restore_snapshot(backup);
    return restart_and_cancel_message();
  }
};

lab::DiskFaults make_failing_disk() {
  lab::DiskFaults faults;
  faults.operations_until_crash = 0;
  return faults;
}

TEST_P(MixedReceiversTest, OwnerThatOnlyTheOutboxHasRecordedProvesNothing) {
  EXPECT_EQ(cancel_after_removed_owner({}, false), Outcome::unknown);
  EXPECT_EQ(original_.flags[11].size(), 1U);
}

TEST_P(MixedReceiversTest, NontransactionalOwnerGetsNoMessageBeforeTheOutboxHasRecordedIt) {
  EXPECT_EQ(cancel_after_removed_owner(make_failing_disk(), false), Outcome::not_delivered);
  EXPECT_THAT(original_.flags[11], testing::IsEmpty());
}

TEST_P(MixedReceiversTest, OtherStoreGetsNoMessageBeforeTheOutboxHasRecordedIt) {
  EXPECT_EQ(cancel_after_removed_owner(make_failing_disk(), true, lab::DiskImage()),
            Outcome::not_delivered);
  EXPECT_THAT(original_.flags[11], testing::IsEmpty());
}

TEST_P(MixedReceiversTest, RestoredOutboxKeepsTheProof) {
  back_up_transactional_stream();
  original_.is_holding = true;
  original_.send_messages(11, 1);
  run_for(1s);
  const lab::DiskImage outbox_backup = original_.sender.get_disk().take_snapshot();
  for (int count = 0; count < 3; ++count) {
    restart_sender();
    replace_receiver(true);
    run_for(5s);
  }
  original_.sender.kill_process();
  original_.sender.get_disk().restore_snapshot(outbox_backup);
  EXPECT_EQ(restart_and_cancel_message(), Outcome::not_delivered);
}

TEST_P(MixedReceiversTest, RestoreToALaterEpochProvesNothingAboutAnEarlierOwner) {
  const lab::DiskImage early_backup = back_up_transactional_stream();
  for (int count = 0; count < 4; ++count) {
    replace_receiver(true);
    run_for(5s);
  }
  const lab::DiskImage late_backup = original_.receiver.get_disk().take_snapshot();
  original_.receiver.kill_process();
  original_.receiver.get_disk().restore_snapshot(early_backup);
  original_.is_holding = true;
  original_.send_messages(11, 1);
  for (const bool is_transactional : {false, true}) {
    replace_receiver(is_transactional);
    run_for(5s);
  }
  ASSERT_EQ(original_.flags[11].size(), 2U);
  original_.receiver.kill_process();
  original_.receiver.get_disk().restore_snapshot(late_backup);
  EXPECT_EQ(restart_and_cancel_message(), Outcome::unknown);
}

TEST_P(MixedReceiversTest, CancellationIsUnknownOnlyInAStreamThatHadANontransactionalOwner) {
  EXPECT_EQ(cancel_held_message(11), Outcome::unknown);
  restart_sender();
  EXPECT_EQ(cancel_held_message(12), Outcome::not_delivered);
}

TEST_P(MixedReceiversTest, NewStoreProvesNothingAboutTheFormerOne) {
  back_up_transactional_stream();
  EXPECT_EQ(cancel_held_message(11, lab::DiskImage()), Outcome::unknown);
  restart_sender();
  EXPECT_EQ(cancel_held_message(12), Outcome::not_delivered);
}

TEST_P(MixedReceiversTest, RestoreThatRemovesAnOwnerProvesNothing) {
  const lab::DiskImage backup = back_up_transactional_stream();
  replace_receiver(false);
  EXPECT_EQ(cancel_held_message(11, backup), Outcome::unknown);
}

TEST_P(MixedReceiversTest, RestoreThatRemovesAStreamOfTheSameOwnerProvesNothing) {
  const lab::DiskImage backup = original_.receiver.get_disk().take_snapshot();
  restart_sender();
  EXPECT_EQ(cancel_held_message(11, backup), Outcome::unknown);
}

TEST_P(MixedReceiversTest, RestoreWithinATransactionalOwnershipKeepsTheProof) {
  EXPECT_EQ(cancel_held_message(11, back_up_transactional_stream()), Outcome::not_delivered);
}

TEST_P(MixedReceiversTest, LostReplyKeepsTheProof) {
  back_up_transactional_stream();
  original_.is_holding = true;
  original_.send_messages(11, 1);
  run_for(1s);
  replace_receiver(true);
  const auto count_attaches = [&] { return original_.receiver_events[EventKind::connected]; };
  const auto attach_count = count_attaches();
  Fabric& fabric = original_.environment.get_fabric();
  fabric.set_filter([&](const Flow& /*flow*/) {
    return count_attaches() == attach_count ? std::optional(Duration()) : std::nullopt;
  });
  const auto reply_count = original_.sender_events[EventKind::connected];
  run_for(10s);
  ASSERT_EQ(count_attaches(), attach_count + 1);
  ASSERT_EQ(original_.sender_events[EventKind::connected], reply_count);
  original_.sender.access_core().get_outbox().get_ledger(0).cancel_message(
      original_.sender.read_clock(), original_.ids.at(11).sequence);
  restart_sender(true);
  replace_receiver(true);
  fabric.set_filter({});
  run_for(20s);
  EXPECT_EQ(original_.outcomes.at(11), Outcome::not_delivered);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, MixedReceiversTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
