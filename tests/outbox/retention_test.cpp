// What a directory outbox retains, reopens, discards and evicts.
#include "store/outbox/outbox_reader.hpp"
#include "tests/outbox/fixture_image.hpp"
#include "tests/outbox/retention_fixture.hpp"

namespace pullwire {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr std::size_t kSize = 1000;

class RetentionTest : public ::testing::Test, protected RetentionHarness {
 protected:
  void SetUp() override { require_success(open_outbox()); }

  const RecoveredConnection& get_recovered() const {
    return outbox.recovered.connections.at(kName);
  }

  void finish_replay(SequenceRange sequences) {
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      commit_records({{kName, make_outcome(sequence, Outcome::delivered, true)}});
    }
  }

  std::uint64_t count_retained_file_bytes() const {
    std::uint64_t size = 0;
    for (const auto& [path, bytes] : disk.take_snapshot()) {
      size += path.extension() == kRetainedSuffix ? bytes.size() : 0;
    }
    return size;
  }
};

TEST_F(RetentionTest, AcknowledgedMessagesReturnFromFilesAndTheJournal) {
  deliver_messages({0, 100}, kSize);
  restart_after_power_loss();
  EXPECT_THAT(get_recovered().pending_messages, IsEmpty());
  EXPECT_EQ(get_summary().sequences, make_interval_set({0, 100}));
  EXPECT_GT(list_retained_files().size(), 2U);
  EXPECT_EQ(outbox.store->get_usage(kName), 0U);

  reopen_messages({10, UINT64_MAX});
  restart_after_power_loss();
  EXPECT_EQ(get_recovered().replayed_messages, make_interval_set({10, 100}));
  EXPECT_EQ(get_recovered().pending_messages, make_interval_set({10, 100}));
  EXPECT_EQ(get_summary().unordered_end, 100U);
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({10, 100}));
  EXPECT_EQ(outbox.store->get_usage(kName), 0U);
}

TEST_F(RetentionTest, MessagesOfSegmentsOutliveThem) {
  store_messages({0, 100}, kSize);
  Records outcomes;
  for (std::uint64_t sequence = 0; sequence < 97; ++sequence) {
    outcomes.push_back({kName, make_outcome(sequence)});
  }
  commit_records(outcomes);
  finish_messages({97, 100});
  restart_after_power_loss();
  EXPECT_EQ(outbox.store->get_usage(kName), 0U);
  reopen_messages({0, 100});
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({0, 100}));
}

TEST_F(RetentionTest, ReopenedMessageKeepsItsFieldsButNeitherExpiresNorIsCancelled) {
  StoredMessage message = make_message(0, kSize);
  message.has_headers = true;
  message.expiry_time = 5;
  message.fingerprint = 77;
  message.saved_size = 300;
  StoredOutcome outcome = make_outcome(0);
  outcome.reply = "booked";
  commit_records({{kName, StreamStart{make_id(1), 0}}, {kName, message}});
  commit_records({{kName, StoredCancelRequest{{0, 1}}}});
  commit_records({{kName, outcome}});
  reopen_messages({0, 1});
  // The second pass finds the message in a file.
  for (int pass = 0; pass < 2; ++pass) {
    restart_after_power_loss();
    const OutboxReadResult result = read_pending();
    ASSERT_THAT(result.messages, SizeIs(1));
    const StoredMessage& read = result.messages[0];
    EXPECT_EQ(std::tie(read.tag, read.has_headers, read.fingerprint, read.saved_size),
              std::tie(message.tag, message.has_headers, message.fingerprint, message.saved_size));
    EXPECT_EQ(read.expiry_time, 0U);
    EXPECT_EQ(read.cancellation, Cancellation::none);
    EXPECT_EQ(result.retained_outcomes.at(0).reply, "booked");
    EXPECT_EQ(require_value(outbox.store->read_messages(
                                {.connection_name = kName, .fingerprint_sequences = {0}}))
                  .fingerprints.at(0),
              77U);
    EXPECT_EQ(list_retained_files().empty(), pass == 0);
    deliver_messages({1 + 20U * pass, 21 + 20U * pass}, kSize);
  }
}

TEST_F(RetentionTest, RejectedMessageReturnsWithoutItsPayloadUntilItIsDelivered) {
  store_messages({0, 1}, kSize);
  StoredOutcome rejection = make_outcome(0, Outcome::rejected);
  rejection.rejection_reason = "closed account";
  commit_records({{kName, rejection}});
  reopen_messages({0, 1});
  EXPECT_THAT(read_pending().messages.at(0).payload.bytes, IsEmpty());
  EXPECT_EQ(read_pending().retained_outcomes.at(0).rejection_reason, "closed account");

  // Without `changed_from`, only the time of the outcome is new.
  advance_time(5);
  commit_records({{kName, make_outcome(0, Outcome::not_delivered, true)}});
  reopen_messages({0, 1});
  EXPECT_EQ(read_pending().retained_outcomes.at(0).rejection_reason, "closed account");
  EXPECT_EQ(read_pending().retained_outcomes.at(0).outcome_time, time);

  StoredOutcome delivery = make_outcome(0, Outcome::delivered, true);
  delivery.changed_from = Outcome::rejected;
  commit_records({{kName, delivery}});
  restart_after_power_loss();
  reopen_messages({0, 1});
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({0, 1}));
}

TEST_F(RetentionTest, WithdrawnMessageRetainsItsVerdict) {
  commit_records({{kName, StreamStart{make_id(1), 0}}, {kName, StoredCancellation{{0, 1}}}});
  StoredOutcome outcome = make_outcome(0, Outcome::not_delivered);
  outcome.is_silent = true;
  commit_records({{kName, outcome}});
  reopen_messages({0, 1});
  restart_after_power_loss();
  EXPECT_TRUE(read_pending().retained_outcomes.at(0).is_silent);
}

TEST_F(RetentionTest, ReplayGivesNoSecondCompletionAndOutlastsTheAcknowledgement) {
  store_messages({0, 2}, kSize);
  commit_records({{kName, make_outcome(0)}, {kName, make_outcome(1)}});
  reopen_messages({0, 2});
  commit_records({{kName, StoredAcknowledgement{0}}});
  commit_records({{kName, make_outcome(1, Outcome::rejected, true)}});
  restart_after_power_loss();
  EXPECT_EQ(get_recovered().replayed_messages, make_interval_set({0, 1}));
  ASSERT_THAT(get_recovered().outcomes, SizeIs(1));
  EXPECT_EQ(get_recovered().outcomes[0].outcome, Outcome::delivered);

  finish_replay({0, 1});
  restart_after_power_loss();
  EXPECT_THAT(get_recovered().pending_messages, IsEmpty());
  EXPECT_THAT(get_recovered().outcomes, SizeIs(1));
}

TEST_F(RetentionTest, ChangedOutcomeStaysUntilItsAcknowledgement) {
  deliver_messages({0, 1}, kSize);
  reopen_messages({0, 1});
  StoredOutcome change = make_outcome(0, Outcome::rejected, true);
  change.changed_from = Outcome::delivered;
  change.rejection_reason = "closed account";
  commit_records({{kName, change}});
  reopen_messages({0, 1});
  // These cause checkpoints.
  deliver_messages({1, 40}, kSize);
  restart_after_power_loss();
  ASSERT_THAT(get_recovered().changed_outcomes, SizeIs(1));
  EXPECT_EQ(get_recovered().changed_outcomes[0].changed_from, Outcome::delivered);
  EXPECT_EQ(get_recovered().changed_outcomes[0].rejection_reason, "closed account");
  EXPECT_EQ(get_recovered().replayed_messages, make_interval_set({0, 1}));

  commit_records({{kName, StoredChangeAcknowledgement{0}}});
  restart_after_power_loss();
  EXPECT_THAT(get_recovered().changed_outcomes, IsEmpty());
}

TEST_F(RetentionTest, DiscardDeletesReopenedMessagesAndNoPendingOne) {
  deliver_messages({0, 50}, kSize);
  store_messages({50, 52}, kSize);
  reopen_messages({40, 50});
  commit_records({{kName, StoredDiscard{make_interval_set({0, UINT64_MAX})}}});
  EXPECT_THAT(list_retained_files(), IsEmpty());
  restart_after_power_loss();
  reopen_messages({0, 50});
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({50, 52}));
  EXPECT_EQ(get_summary().max_evicted_tag, 149U);
}

TEST_F(RetentionTest, OldMessagesAreEvictedOnlyWithAPermit) {
  for (std::uint64_t sequence = 0; sequence < 20; ++sequence) {
    deliver_messages({sequence, sequence + 1}, kSize);
    advance_time(kMaxAge / 10);
  }
  EXPECT_EQ(get_summary().sequences, make_interval_set({0, 20}));
  EXPECT_EQ(get_summary().horizon_time, 0U);

  set_permit(true);
  EXPECT_EQ(get_summary().sequences, make_interval_set({10, 20}));
  EXPECT_EQ(get_summary().oldest_time, time - kMaxAge);
  EXPECT_EQ(get_summary().horizon_time, time - kMaxAge / 10 * 11);
  EXPECT_EQ(get_summary().max_evicted_tag, 109U);

  set_permit(false);
  advance_time(2 * kMaxAge);
  EXPECT_EQ(get_summary().sequences, make_interval_set({10, 20}));
  set_permit(true);
  EXPECT_EQ(get_summary().byte_count, 0U);
  EXPECT_THAT(list_retained_files(), IsEmpty());
}

TEST_F(RetentionTest, MessageThatFinishesLateIsRetainedFromItsOutcome) {
  set_permit(true);
  store_messages({0, 1}, kSize);
  deliver_messages({1, 50}, kSize);
  advance_time(kMaxAge);
  finish_messages({0, 1});
  advance_time(kMaxAge / 2);
  reopen_messages({0, 50});
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({0, 1}));
}

TEST_F(RetentionTest, ReopenedMessageIsNotEvictedAndKeepsNoOther) {
  deliver_messages({0, 100}, kSize);
  reopen_messages({5, 6});
  set_permit(true);
  advance_time(2 * kMaxAge);
  EXPECT_EQ(get_summary().sequences, make_interval_set({5, 6}));
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({5, 6}));
  EXPECT_THAT(list_retained_files(), SizeIs(1));

  finish_replay({5, 6});
  advance_time(kMaxAge / 2);
  EXPECT_EQ(get_summary().sequences, make_interval_set({5, 6}));
  EXPECT_THAT(list_retained_files(), IsEmpty());
}

TEST_F(RetentionTest, EvictedMessageDoesNotReturnAfterTheNextCommit) {
  deliver_messages({0, 2}, kSize);
  set_permit(true);
  advance_time(2 * kMaxAge);
  reopen_messages({0, 2});
  restart_after_power_loss();
  EXPECT_THAT(get_summary().sequences, IsEmpty());
  EXPECT_THAT(get_recovered().pending_messages, IsEmpty());
}

TEST_F(RetentionTest, SizeIsBoundedAndAConnectionBelowItsShareLosesNothing) {
  limits.max_size = 1_MiB;
  restart_after_power_loss();
  set_permit(true);
  set_permit(true, "light");
  deliver_messages({0, 50}, kSize, "light");
  for (std::uint64_t sequence = 0; sequence < 1500; ++sequence) {
    deliver_messages({sequence, sequence + 1}, kSize);
    ASSERT_LE(get_summary().byte_count + get_summary("light").byte_count, limits.max_size);
  }
  EXPECT_LE(count_retained_file_bytes(), limits.max_size);
  EXPECT_GT(get_summary().byte_count, limits.max_size * 3 / 4);
  EXPECT_EQ(get_summary("light").sequences, make_interval_set({0, 50}));
  ASSERT_EQ(get_summary().sequences.size(), 1U);
  EXPECT_EQ(get_summary().sequences.back().end, 1500U);
}

TEST_F(RetentionTest, SmallDiskKeepsRoomForTheBacklogOfAnOutage) {
  disk.set_faults({.capacity = 2_MiB});
  set_permit(true);
  deliver_messages({0, 1500}, kSize);
  set_permit(false);
  const IntervalSet retained = get_summary().sequences;
  EXPECT_GT(retained.count_values(), 100U);
  store_messages({1500, 2200}, kSize);
  EXPECT_EQ(get_summary().sequences, retained);
}

TEST_F(RetentionTest, FullDiskEvictsForANewMessageOnlyWithAPermit) {
  deliver_messages({0, 300}, kSize);
  const Records large_message = {{kName, make_message(300, 100_KiB)}};
  disk.set_faults({.capacity = disk.get_used_bytes()});
  EXPECT_THAT(try_commit(large_message), fails_with(ErrorCode::storage, "No space"));
  reopen_messages({290, 300});
  EXPECT_EQ(get_summary().sequences, make_interval_set({0, 300}));

  disk.set_faults({});
  set_permit(true);
  disk.set_faults({.capacity = disk.get_used_bytes()});
  commit_records(large_message);
  EXPECT_FALSE(get_summary().sequences.contains(0));
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({290, 300}));
}

TEST_F(RetentionTest, FullDiskDrainsWithoutAnythingToEvict) {
  store_messages({0, 200}, kSize);
  for (std::uint64_t sequence = 0; sequence < 200; ++sequence) {
    // Another program takes each block that becomes free.
    disk.set_faults({.capacity = disk.get_used_bytes()});
    finish_messages({sequence, sequence + 1});
  }
  EXPECT_EQ(outbox.store->get_usage(kName), 0U);
  const IntervalSet dropped = make_interval_set({0, 200}).subtract(get_summary().sequences);
  ASSERT_FALSE(dropped.empty());
  EXPECT_EQ(get_summary().max_evicted_tag, dropped.back().end + 99);
  EXPECT_EQ(get_summary().horizon_time, time);
}

TEST_F(RetentionTest, LowerRetentionEvictsTheExcessOnceTheConnectionIsAttached) {
  deliver_messages({0, 50}, kSize);
  advance_time(kMaxAge / 2);
  deliver_messages({50, 100}, kSize);
  limits.max_age = kMaxAge / 4;
  restart_after_power_loss();
  advance_time(1);
  EXPECT_EQ(get_summary().sequences, make_interval_set({0, 100}));
  set_permit(true);
  EXPECT_EQ(get_summary().sequences, make_interval_set({50, 100}));
}

TEST_F(RetentionTest, OpeningWithoutRetentionKeepsOnlyReopenedMessagesUntilTheyFinish) {
  deliver_messages({0, 100}, kSize);
  reopen_messages({20, 22});
  limits.max_age = 0;
  restart_after_power_loss();
  EXPECT_EQ(get_summary().sequences, make_interval_set({20, 22}));
  EXPECT_EQ(list_intact_messages(kSize), make_interval_set({20, 22}));
  finish_replay({20, 22});
  deliver_messages({100, 120}, kSize);
  EXPECT_THAT(list_retained_files(), IsEmpty());

  limits.max_age = kMaxAge;
  restart_after_power_loss();
  EXPECT_THAT(get_summary().sequences, IsEmpty());
  EXPECT_EQ(get_summary().horizon_time, std::nullopt);
  EXPECT_EQ(get_summary().max_evicted_tag, 219U);
  set_permit(true);
  EXPECT_EQ(get_summary().horizon_time, time);
}

TEST_F(RetentionTest, WithoutRetentionAnOutcomeTimeChangesNoStoredByte) {
  std::vector<lab::DiskImage> images;
  for (const std::uint64_t outcome_time : {0, 1000}) {
    RetentionHarness harness;
    harness.limits = {};
    harness.time = outcome_time;
    require_success(harness.open_outbox());
    harness.deliver_messages({0, 50}, kSize);
    harness.reopen_messages({0, 50});
    EXPECT_THAT(harness.outbox.store->take_retention_changes(), IsEmpty());
    images.push_back(harness.disk.take_snapshot());
  }
  EXPECT_TRUE(images[0] == images[1]);
}

TEST_F(RetentionTest, StreamsOfRetainedMessagesAreKeptUpToABound) {
  constexpr std::uint64_t kStreamCount = kMaxRetainedStreamCount + 10;
  for (std::uint64_t sequence = 0; sequence < kStreamCount; ++sequence) {
    commit_records({{kName, StreamStart{make_id(sequence + 1), sequence}},
                    {kName, make_message(sequence, 10)}});
    finish_messages({sequence, sequence + 1});
  }
  restart_after_power_loss();
  EXPECT_THAT(get_recovered().streams, SizeIs(kMaxRetainedStreamCount));
  EXPECT_EQ(get_summary().sequences, make_interval_set({10, kStreamCount}));
}

TEST_F(RetentionTest, JournalDoesNotGrowWithTheRetainedMessages) {
  limits = choose_retention_limits(1h, 1024_MiB);
  restart_after_power_loss();
  constexpr std::uint64_t kBatchCount = 50;
  commit_records({{kName, StreamStart{make_id(1), 0}}});
  const auto deliver_batches = [&](SequenceRange sequences) {
    for (std::uint64_t begin = sequences.begin; begin < sequences.end; begin += kBatchCount) {
      Records messages;
      Records outcomes;
      for (std::uint64_t sequence = begin; sequence < begin + kBatchCount; ++sequence) {
        messages.push_back({kName, make_message(sequence, 10)});
        outcomes.push_back({kName, make_outcome(sequence, sequence % 2 == 0 ? Outcome::delivered
                                                                            : Outcome::rejected)});
        outcomes.push_back({kName, StoredAcknowledgement{sequence}});
      }
      commit_records(messages);
      commit_records(outcomes);
    }
    return require_value(inspect_outbox(disk, "/outbox")).log.disk_bytes;
  };
  const std::uint64_t journal_size = deliver_batches({0, 20'000});
  EXPECT_LE(deliver_batches({20'000, 100'000}), journal_size * 3 / 2);
  EXPECT_EQ(get_summary().sequences, make_interval_set({0, 100'000}));
}

// The fixture has six delivered messages of 3,000 bytes, of which 0 is discarded. 2 to 5 were
// reopened. The replay of 2 was rejected, and that of 3 delivered.
TEST_F(RetentionTest, FixtureKeepsItsRetainedMessages) {
  disk.restore_snapshot(read_fixture_image("outbox-v3-retention"));
  require_success(open_outbox());
  EXPECT_EQ(get_summary().sequences, make_interval_set({1, 6}));
  // The bound for a part of a file is the highest tag in that file.
  EXPECT_EQ(get_summary().max_evicted_tag, 105U);
  EXPECT_EQ(list_intact_messages(3000), make_interval_set({4, 6}));
  EXPECT_EQ(get_recovered().changed_outcomes.at(0).rejection_reason, "closed account");
  reopen_messages({0, 6});
  EXPECT_EQ(read_pending().retained_outcomes.at(2).outcome, Outcome::rejected);
  EXPECT_EQ(list_intact_messages(3000).count_values(), 4U);
}

TEST_F(RetentionTest, InspectionListsRetainedAndReopenedMessages) {
  deliver_messages({0, 30}, kSize);
  reopen_messages({28, 30});
  const OutboxInspection inspection = require_value(inspect_outbox(disk, "/outbox"));
  IntervalSet listed;
  require_success(inspection.reader->visit_retained(
      kName, [&](const MessageId& id, const StoredOutcome& outcome) {
        EXPECT_EQ(id.stream_id, make_id(1));
        EXPECT_EQ(outcome.tag, id.sequence + 100);
        listed.insert_value(id.sequence);
      }));
  EXPECT_EQ(listed, make_interval_set({0, 30}));
  const auto entries = require_value(inspection.reader->read_entries(kName, 0));
  ASSERT_THAT(entries, SizeIs(2));
  EXPECT_TRUE(entries[0].pending && entries[0].payload && entries[0].tag == 128U);
}

}  // namespace
}  // namespace pullwire
