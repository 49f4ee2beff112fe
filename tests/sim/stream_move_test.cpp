// Several copies of a reverted sender, or several stores, give no message two ids and no false
// outcome.
#include "sender/messages/outbox_scheduler.hpp"
#include "store/backends/directory_receipts.hpp"
#include "tests/sim/revert_fixture.hpp"
#include "tests/store/receipt_helpers.hpp"
#include "wire/parameters.hpp"

namespace pullwire::sim {
namespace {

MessageLedger& get_ledger(Deployment& deployment) {
  return deployment.sender.access_core().get_outbox().get_ledger(0);
}

void restore_outbox(Deployment& deployment, const lab::DiskImage& backup) {
  deployment.sender.kill_process();
  deployment.sender.get_disk().restore_snapshot(backup);
  deployment.outcomes.clear();
  ASSERT_TRUE(deployment.sender.start_process());
}

/// Calls `function` while the receiver is stopped.
void edit_store(Deployment& deployment, const std::function<void(ReceiptStore&)>& function) {
  deployment.receiver.kill_process();
  SystemRandom random;
  function(
      *require_value(open_directory_receipts(deployment.receiver.get_disk(), random, "receipts")));
  ASSERT_TRUE(deployment.receiver.start_process());
}

void purge_sender(ReceiptStore& store) {
  require_value(purge_receipts(store, make_sender_name(0)));
}

/// Returns a copy of the sender's outbox that has `stream_id`, and the outcomes of the snapshot.
TestConnection make_copy(ReceiptStore& store, const StreamId& stream_id) {
  const RowRange range =
      make_prefix_range(std::string(1, static_cast<char>(RowKind::connection)), 1);
  const StoredRow row =
      require_value(
          require_value(store.begin_transaction(TransactionKind::read))->list_rows({&range, 1}))
          .at(0)
          .at(0);
  TestConnection copy;
  copy.key = decode_connection_key(row.key);
  copy.request.has_durable_outbox = true;
  copy.request.confirmed.insert({0, 10});
  copy.request.streams = {{stream_id, {0, kMaxCounter}}};
  return copy;
}

/// Records the moves of `count` histories, each from `id` on, with consecutive fingerprints.
/// Returns how many were abandoned.
std::size_t record_other_moves(ReceiptStore& store, const MessageId& id, std::size_t count,
                               std::uint32_t first_fingerprint = 1) {
  TestConnection copy = make_copy(store, id.stream_id);
  std::size_t abandoned_count = 0;
  for (std::uint32_t index = 0; index < count; ++index) {
    const std::uint32_t fingerprint = first_fingerprint + index;
    copy.request.streams = {{id.stream_id, {0, kMaxCounter}}};
    copy.request.moves.clear();
    copy.request.owner_token = copy.attach(store).ownership.owner_token;
    copy.request.moves = {{{id.stream_id, id.sequence, fingerprint},
                           id.sequence + 1,
                           copy.request.instance_id,
                           copy.request.attach_number}};
    copy.restart_sender(id.sequence);
    abandoned_count += copy.attach(store).outcomes.size();
  }
  return abandoned_count;
}

/// Claims one extended receipt for each series of consecutive held messages, and restarts the
/// receiver.
void claim_held_messages(Deployment& deployment) {
  std::ranges::sort(deployment.held, {}, [](const auto& delivery) { return delivery->id; });
  std::vector<Receipt> receipts;
  for (const auto& delivery : deployment.held) {
    Receipt receipt = delivery->make_receipt(Verdict::consumed);
    if (!receipts.empty() && receipts.back().sequences.end == receipt.sequences.begin) {
      receipt.sequences.begin = receipts.back().sequences.begin;
      receipts.pop_back();
    }
    receipts.push_back(receipt);
  }
  edit_store(deployment, [&](ReceiptStore& store) {
    const auto transaction = require_value(store.begin_transaction(TransactionKind::write));
    ASSERT_THAT(require_value(claim_receipts(*transaction, receipts)),
                testing::Contains(ClaimResult::granted));
    require_success(transaction->commit());
  });
}

/// The receiver holds three messages of the discarded run, and forgets them when it restarts.
/// The reverted sender has stored messages 101 to 103 under their ids.
class StreamMoveTest : public RevertTest {
 protected:
  StreamMoveTest() {
    original_.is_holding = true;
    send_one_by_one(11, 3);
    revert_sender();
    is_link_up_ = false;
    send_one_by_one(101, 3);
    unmoved_backup_ = sending_->sender.get_disk().take_snapshot();
    is_link_up_ = true;
  }

  /// Cuts the link before the receiver hears of the move. Returns the new stream.
  StreamId run_until_move() {
    const std::uint64_t sequence = sending_->ids[101].sequence;
    const auto get_stream_id = [&] { return get_ledger(*sending_).get_stream(sequence).stream_id; };
    for (int step = 0; step < 10'000 && get_stream_id() == sending_->ids[101].stream_id; ++step) {
      run_for(1ms);
    }
    is_link_up_ = false;
    run_for(100ms);
    EXPECT_NE(get_stream_id(), sending_->ids[101].stream_id);
    return get_stream_id();
  }

  /// A restarted sender reports the ids that its outbox has.
  void expect_stream(const StreamId& stream_id) {
    for (const std::uint64_t tag : {101, 102, 103}) {
      sending_->ids[tag].stream_id = stream_id;
    }
  }

  void drop_discarded_messages() {
    restart_receiver();
    original_.is_holding = false;
    is_link_up_ = true;
    run_for(10s);
  }

  lab::DiskImage unmoved_backup_;
};

TEST_P(StreamMoveTest, BackupRepeatsAMoveWhoseCauseTheReceiverHasLost) {
  run_until_move();
  drop_discarded_messages();
  expect_delivered(101, 3);
  restore_outbox(*sending_, unmoved_backup_);
  expect_delivered(101, 3);
}

TEST_P(StreamMoveTest, MoveIsRecordedAfterARestartOfTheSender) {
  const StreamId former_id = sending_->ids[101].stream_id;
  expect_stream(run_until_move());
  restart_sender();
  drop_discarded_messages();
  expect_delivered(101, 3);
  expect_stream(former_id);
  restore_outbox(*sending_, unmoved_backup_);
  expect_delivered(101, 3);
}

TEST_P(StreamMoveTest, MoveIsRecordedAfterTheLateAttachOfADeadStart) {
  expect_stream(run_until_move());
  // The discarded messages get their receipts between the comparison and the record.
  settle_held_messages(original_, [](std::uint64_t /*tag*/) { return true; });
  run_for(100ms);
  edit_store(original_, [&](ReceiptStore& store) {
    make_copy(store, original_.ids[1].stream_id).attach(store);
  });
  restart_sender();
  drop_discarded_messages();
  expect_delivered(101, 3);
}

TEST_P(StreamMoveTest, MoveIsAbandonedIfACopyHasMovedItsLaterMessages) {
  expect_stream(run_until_move());
  const std::uint64_t sequence = sending_->ids[102].sequence;
  const std::uint32_t fingerprint = get_ledger(*sending_).request_fingerprint(sequence).value();
  edit_store(original_, [&](ReceiptStore& store) {
    EXPECT_EQ(record_other_moves(store, original_.ids[12], 1, fingerprint), 0U);
  });
  restart_sender();
  drop_discarded_messages();
  for (const std::uint64_t tag : {101, 102, 103}) {
    EXPECT_EQ(sending_->outcomes.at(tag), Outcome::unknown);
    EXPECT_THAT(receiving_->flags[tag], testing::IsEmpty());
  }
}

TEST_P(StreamMoveTest, MoveIsAbandonedIfACopyHasDeliveredBeforeItsRecord) {
  const StreamId stream_id = run_until_move();
  const lab::DiskImage moved_backup = sending_->sender.get_disk().take_snapshot();
  restore_outbox(*sending_, unmoved_backup_);
  drop_discarded_messages();
  expect_delivered(101, 3);
  expect_stream(stream_id);
  restore_outbox(*sending_, moved_backup);
  expect_true_outcomes(101, 3);
  sending_->send_messages(104, 1);
  expect_delivered(104, 1);
}

TEST_P(StreamMoveTest, BackupThatCannotRepeatAMoveAbandonsItsMessages) {
  run_until_move();
  drop_discarded_messages();
  expect_delivered(101, 3);
  // The backup gives the messages to another store under their former ids.
  const lab::DiskImage first_store = replace_store(original_, {});
  original_.is_holding = true;
  restore_outbox(*sending_, unmoved_backup_);
  run_for(10s);
  ASSERT_EQ(original_.held.size(), 3U);
  replace_store(original_, first_store);
  original_.is_holding = false;
  run_for(10s);
  for (const std::uint64_t tag : {101, 102, 103}) {
    EXPECT_EQ(sending_->outcomes.at(tag), Outcome::unknown);
    EXPECT_EQ(receiving_->flags[tag].size(), 2U);
  }
}

TEST_P(StreamMoveTest, LaterMovesDisplaceNone) {
  run_until_move();
  drop_discarded_messages();
  expect_delivered(101, 3);
  edit_store(original_, [&](ReceiptStore& store) {
    // The limit of a stream's row abandons the last two.
    EXPECT_EQ(record_other_moves(store, sending_->ids[101], 1025), 2U);
  });
  restore_outbox(*sending_, unmoved_backup_);
  run_for(10s);
  expect_delivered(101, 3);
}

TEST_P(StreamMoveTest, PurgeKeepsAMove) {
  run_until_move();
  drop_discarded_messages();
  expect_delivered(101, 3);
  edit_store(original_, purge_sender);
  restore_outbox(*sending_, unmoved_backup_);
  run_for(10s);
  expect_true_outcomes(101, 3);
}

TEST_P(StreamMoveTest, PurgeHidesNoAttachOfACopy) {
  const StreamId stream_id = run_until_move();
  const lab::DiskImage moved_backup = sending_->sender.get_disk().take_snapshot();
  restore_outbox(*sending_, unmoved_backup_);
  drop_discarded_messages();
  expect_delivered(101, 3);
  edit_store(original_, purge_sender);
  expect_stream(stream_id);
  restore_outbox(*sending_, moved_backup);
  run_for(10s);
  expect_true_outcomes(101, 3);
}

TEST_P(StreamMoveTest, MoveBeyondThePendingLimitIsAbandoned) {
  // The attach state gets 64 moves of message 101. 31 is their parameter type.
  const std::uint64_t sequence = sending_->ids[101].sequence;
  ParameterWriter<std::byte> writer;
  for (std::uint8_t index = 1; index <= 64; ++index) {
    writer.add_parameter(std::byte{31},
                         encode_pending_move({{{{index}}, sequence, 1}, sequence + 1}));
  }
  std::vector<std::byte> state = get_ledger(*sending_).get_attach_state();
  std::ranges::copy(writer.take_bytes(), std::back_inserter(state));
  is_link_up_ = false;
  get_ledger(*sending_).store_attach_state(sending_->sender.read_clock(), state);
  restart_sender(true);
  is_link_up_ = true;
  run_for(10s);
  drop_discarded_messages();
  for (const std::uint64_t tag : {101, 102, 103}) {
    EXPECT_EQ(sending_->outcomes.at(tag), Outcome::unknown);
    EXPECT_THAT(receiving_->flags[tag], testing::IsEmpty());
  }
  sending_->send_messages(104, 1);
  expect_delivered(104, 1);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, StreamMoveTest, testing::Values(true));

/// Message 103 passes the gap at 102, so one stream has it and message 1000 of the discarded run.
class MixedStreamTest : public TwoPathRevertTest {
 protected:
  MixedStreamTest() {
    revert_behind_held_messages(1, 2);
    sending_->send_messages(103, 1);
    run_for(8ms);
    backup_ = sending_->sender.get_disk().take_snapshot();
    run_for(5s);
  }

  /// From before the reverted sender attached.
  lab::DiskImage backup_;
};

TEST_P(MixedStreamTest, BatchReceiptProvesNoOtherHistoryToABackup) {
  claim_held_messages(original_);
  original_.is_holding = false;
  restore_outbox(*sending_, backup_);
  run_for(10s);
  expect_true_outcomes(101, 3);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, MixedStreamTest, testing::Values(true));

using SharedBatchTest = RevertTest;

TEST_P(SharedBatchTest, MessageInAnotherHistorysBatchKeepsItsId) {
  for (Deployment* deployment : {&original_, &snapshots_[1]}) {
    deployment->is_holding = true;
    deployment->is_ordered = false;
    deployment->send_messages(11, 7);
    deployment->run_for(1s);
  }
  send_one_by_one(18, 3);
  // One receipt covers tags 16 to 20, of which snapshot 1 has the first two.
  std::erase_if(original_.held, [](const auto& delivery) { return delivery->tag < 16; });
  ASSERT_EQ(original_.held.size(), 5U);
  claim_held_messages(original_);
  original_.is_holding = false;
  // A third history uses the ids of tags 11 to 13.
  revert_sender();
  sending_->send_messages(101, 3);
  run_for(10s);
  expect_delivered(101, 3);
  ASSERT_THAT(original_.handed_ids[103], testing::ElementsAre(original_.ids[13]));
  revert_sender(1);
  run_for(10s);
  expect_true_outcomes(16, 2);
  sending_->send_messages(200, 1);
  expect_delivered(200, 1);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, SharedBatchTest, testing::Bool());

using LateReceiptTest = RevertTest;

TEST_P(LateReceiptTest, CopyThatHasHadItsReportFlagsAResubmission) {
  lab::FakeDisk& disk = original_.sender.get_disk();
  const lab::DiskImage backup = disk.take_snapshot();
  // Message 11 stays pending behind more streams than a reply shows.
  original_.is_holding = true;
  original_.is_ordered = false;
  for (std::uint64_t tag = 11; tag <= 12 + kLatestStreamCount; ++tag) {
    restart_sender();
    original_.send_messages(tag, 1);
    run_for(2s);
    settle_held_messages(original_, [](std::uint64_t held_tag) { return held_tag != 11; });
    run_for(1s);
  }
  const lab::DiskImage original_image = disk.take_snapshot();
  restore_outbox(original_, backup);
  run_for(3s);
  ASSERT_EQ(original_.sender_events[EventKind::outbox_behind], 1U);
  const lab::DiskImage reported_image = disk.take_snapshot();
  restore_outbox(original_, original_image);
  original_.is_holding = false;
  run_for(5s);
  ASSERT_EQ(original_.outcomes.at(11), Outcome::delivered);
  restore_outbox(original_, reported_image);
  original_.flags.clear();
  original_.send_messages(11, 1);
  run_for(5s);
  EXPECT_THAT(original_.flags[11], testing::ElementsAre(true));
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, LateReceiptTest, testing::Values(true));

/// The discarded run has sent 500 messages to a second store. The reverted one reaches the first.
class TwoStoreRevertTest : public RevertTest {
 protected:
  static constexpr std::uint64_t kCount = 500;

  TwoStoreRevertTest() {
    const lab::DiskImage first_store = replace_store(original_, {});
    original_.send_messages(1000, kCount);
    run_for(10s);
    expect_delivered(1000, kCount);
    second_store_ = replace_store(original_, first_store);
    revert_sender();
    run_for(10s);
    original_.is_holding = true;
    sending_->send_messages(101, kCount);
    run_for(3s);
    EXPECT_EQ(original_.held.size(), kCount);
  }

  void move_to_second_store() {
    run_for(1s);
    replace_store(original_, second_store_);
    original_.is_holding = false;
    is_link_up_ = true;
    run_for(20s);
  }

  lab::DiskImage second_store_;
};

TEST_P(TwoStoreRevertTest, MessageThatTheFormerStoreMayHaveKeepsItsId) {
  is_link_up_ = false;
  original_.is_holding = false;
  move_to_second_store();
  expect_true_outcomes(101, kCount);
  sending_->send_messages(2000, 1);
  expect_delivered(2000, 1);
}

TEST_P(TwoStoreRevertTest, OutcomeOfTheFormerStoreProvesNoEarlierMessage) {
  settle_held_messages(original_, [](std::uint64_t tag) { return tag != 102; });
  move_to_second_store();
  EXPECT_EQ(sending_->outcomes.at(102), Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(Outboxes, TwoStoreRevertTest, testing::Bool());

using TwoStoreRestartTest = TwoStoreRevertTest;

TEST_P(TwoStoreRestartTest, OutcomeOfTheFormerStoreProvesNoEarlierMessage) {
  settle_held_messages(original_, [](std::uint64_t tag) { return tag != 102; });
  run_for(1s);
  // The next start has the outcomes of the later messages, and has not read their fingerprints.
  is_link_up_ = false;
  restart_sender();
  move_to_second_store();
  EXPECT_EQ(sending_->outcomes.at(102), Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, TwoStoreRestartTest, testing::Values(true));

/// Message 11 is untransmitted in the snapshot, and the discarded run has had it handed over.
class UntransmittedRevertTest : public RevertTest {
 protected:
  UntransmittedRevertTest() {
    run_before_snapshot([](Deployment& deployment) {
      deployment.receiver.begin_drain();
      deployment.run_for(1s);
      deployment.send_messages(11, 1);
      deployment.run_for(6s);
    });
    PW_CHECK(original_.receiver.start_process());
    original_.is_holding = true;
    run_for(10s);
    EXPECT_EQ(original_.held.size(), 1U);
  }

  void revert_and_cancel() {
    revert_sender();
    get_ledger(*sending_).cancel_message(sending_->sender.read_clock(), sending_->ids[11].sequence);
  }
};

TEST_P(UntransmittedRevertTest, CancellationIsUnknownAfterTheReceiverHasLostItsHandOver) {
  restart_receiver();
  run_for(10s);
  restart_receiver();
  revert_and_cancel();
  run_for(10s);
  EXPECT_EQ(sending_->outcomes.at(11), Outcome::unknown);
}

TEST_P(UntransmittedRevertTest, CloseIsUnknownIfTheReplyHadTheMessage) {
  revert_and_cancel();
  // The unanswered attaches use up the numbers of the discarded run, which would show the revert.
  is_link_up_ = false;
  run_for(30s);
  is_link_up_ = true;
  run_for(10s);
  TransmitQueue output;
  sending_->sender.access_core().close(sending_->sender.read_clock(), output);
  run_for(100ms);
  EXPECT_EQ(sending_->outcomes.at(11), Outcome::unknown);
}

INSTANTIATE_TEST_SUITE_P(MemoryOutbox, UntransmittedRevertTest, testing::Values(false));

}  // namespace
}  // namespace pullwire::sim
