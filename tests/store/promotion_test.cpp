// Promotions, and what an attach does with the store's generation.
#include "store/backends/memory_receipts.hpp"
#include "store/receipts/store_generation.hpp"
#include "store/receipts/watch_ownerships.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using enum PromotionMode;
using enum RefusalReason;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

IntervalSet make_sequences(std::initializer_list<Interval> ranges) {
  IntervalSet sequences;
  for (const Interval& range : ranges) {
    sequences.insert(range);
  }
  return sequences;
}

WallTime make_time(std::uint64_t microseconds) {
  return WallTime(std::chrono::microseconds(microseconds));
}

template <typename Backend>
class StorePromotion : public StoreTest<Backend> {};
using Backends = ::testing::Types<MemoryBackend, DirectoryBackend, SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(StorePromotion, Backends);

TYPED_TEST(StorePromotion, TheGenerationIsTheTimeAndRisesAlsoIfTheClockDoesNot) {
  ReceiptStore& store = *this->store_;
  EXPECT_EQ(require_value(read_store_generation(store)), StoreGeneration());
  EXPECT_EQ(require_value(promote_store(store, replay, make_time(500))), StoreGeneration(500, 0));
  EXPECT_EQ(require_value(promote_store(store, discard, make_time(9))), StoreGeneration(501, 501));
  EXPECT_EQ(require_value(promote_store(store, replay, make_time(900))), StoreGeneration(900, 501));
  EXPECT_EQ(require_value(read_store_generation(store)), StoreGeneration(900, 501));
}

TYPED_TEST(StorePromotion, EachPromotionEndsEveryOwnershipAndKeepsTheReceipts) {
  ReceiptStore& store = *this->store_;
  TestConnection connection;
  for (std::uint64_t sequence = 0; sequence < 2; ++sequence) {
    connection.attach(store);
    run_write(store, connection.make_write({{sequence, sequence + 1}}));
    const auto contest_state = require_value(watch_ownerships(store, {})).contest_state;
    connection.request.generation = require_value(promote_store(store, replay)).generation;
    EXPECT_NE(require_value(watch_ownerships(store, {})).contest_state, contest_state);
    EXPECT_TRUE(connection.is_fenced(store));
    EXPECT_EQ(run_write(store, connection.make_write({{5, 6}})), "fenced");
    const auto transaction = require_value(store.begin_transaction(TransactionKind::write));
    EXPECT_THAT(require_value(claim_receipts(*transaction, std::array{connection.make_receipt(5)})),
                ElementsAre(ClaimResult::fenced));
    require_success(transaction->commit());
  }
  EXPECT_EQ(connection.read_outcomes(store), "0-2 consumed");
  EXPECT_FALSE(connection.is_fenced(store));
}

TYPED_TEST(StorePromotion, AcknowledgingDeletesOnlyTheLossesThatWereListed) {
  ReceiptStore& store = *this->store_;
  const std::uint64_t generation = require_value(promote_store(store, discard)).generation;
  const auto report_loss = [&](const std::string& sender_name) {
    TestConnection connection(sender_name);
    connection.request.generation = generation;
    connection.request.confirmed = connection.request.unreplayed_sequences =
        make_sequences({{0, 3}});
    connection.request.max_unreplayed_tag = 102;
    connection.attach(store);
    return LostMessages{
        connection.key, {connection.request.streams[0].stream_id, {0, 3}}, {}, 102, generation};
  };
  const LostMessages first = report_loss("gw1");
  const std::vector<LostMessages> listed = require_value(list_losses(store));
  EXPECT_THAT(listed, ElementsAre(first));
  const LostMessages second = report_loss("gw2");
  for (int count = 0; count < 2; ++count) {
    require_success(acknowledge_losses(store, listed));
    EXPECT_THAT(require_value(list_losses(store)), ElementsAre(second));
  }
}

/// The sender has outcomes for the sequences 0 to 9, and the store has the verdicts of 0 to 3.
class LostCommits : public ::testing::Test {
 protected:
  LostCommits() {
    request_.has_durable_outbox = true;
    request_.generation_store_id = store_.get_id();
    connection_.attach(store_);
    run_write(store_, connection_.make_write({{0, 4}}));
    request_.confirmed.insert({0, 10});
  }

  void promote_at(std::uint64_t generation) {
    require_value(promote_store(store_, replay, make_time(generation)));
  }
  AttachResult attach_outbox() { return connection_.attach(store_); }
  IntervalSet read_lost_sequences() { return attach_outbox().refusal.value().lost_sequences; }
  /// Promotes the store, and attaches as a sender that reopens `reopened` of what it has lost.
  AttachResult follow_promotion(const IntervalSet& reopened = {}) {
    promote_at(request_.generation + 100);
    request_.unreplayed_sequences = read_lost_sequences().subtract(reopened);
    request_.confirmed = request_.confirmed.subtract(reopened);
    request_.generation += 100;
    return attach_outbox();
  }
  std::vector<SequenceRange> list_lost_ranges() {
    std::vector<SequenceRange> ranges;
    for (const LostMessages& loss : require_value(list_losses(store_))) {
      ranges.push_back(loss.range.sequences);
    }
    return ranges;
  }
  /// Describes all verdicts of the store.
  std::string read_verdicts() {
    TestConnection copy = connection_;
    copy.request.confirmed.clear();
    return copy.read_outcomes(store_);
  }
  void damage_row(const std::string& key) {
    RowMap rows = store_.copy_rows();
    rows.at(key).value.back() ^= 1;
    store_.restore_rows(std::move(rows));
  }

  MemoryReceiptStore store_{make_id(1), true, true};
  TestConnection connection_;
  AttachRequest& request_ = connection_.request;
};

struct RefusalCase {
  const char* name;
  std::uint64_t store_generation = 0;
  std::uint64_t generation = 0;
  std::uint64_t min_generation = 0;
  bool is_retaining = false;
  bool is_diagnostic = false;
  bool has_other_store = false;
  bool has_loss = true;
  std::optional<RefusalReason> expected_reason;
};

class GenerationRefusals : public LostCommits, public ::testing::WithParamInterface<RefusalCase> {};

TEST_P(GenerationRefusals, AnAttachGetsItsReasonAndARefusalChangesNoRow) {
  const RefusalCase& test_case = GetParam();
  if (test_case.store_generation != 0) {
    promote_at(test_case.store_generation);
  }
  request_.generation = test_case.generation;
  request_.min_generation = test_case.min_generation;
  request_.is_retaining = test_case.is_retaining;
  request_.is_diagnostic = test_case.is_diagnostic;
  request_.generation_store_id = make_id(test_case.has_other_store ? 2 : 1);
  request_.confirmed = make_sequences({{0, test_case.has_loss ? 10U : 4U}});
  const std::vector<StoredRow> rows = list_all_rows(store_);
  const AttachResult result = attach_outbox();
  EXPECT_EQ(result.generation.generation, test_case.store_generation);
  ASSERT_EQ(result.refusal.has_value(), test_case.expected_reason.has_value());
  if (!result.refusal) {
    EXPECT_EQ(result.pending_reports.receipts_lost.has_value(),
              test_case.has_loss && !test_case.is_diagnostic);
    return;
  }
  EXPECT_EQ(result.refusal->reason, test_case.expected_reason);
  const bool lists_loss = test_case.has_loss && test_case.expected_reason != store_superseded;
  EXPECT_EQ(result.refusal->lost_sequences, lists_loss ? make_sequences({{4, 10}}) : IntervalSet());
  EXPECT_EQ(list_all_rows(store_), rows);
}

INSTANTIATE_TEST_SUITE_P(
    , GenerationRefusals,
    ::testing::ValuesIn(std::vector<RefusalCase>{
        {.name = "NeitherGenerationNorRetention"},
        {.name = "RetentionAlone", .is_retaining = true, .expected_reason = promotion_required},
        {.name = "RetentionWithoutLoss", .is_retaining = true, .has_loss = false},
        {.name = "RetentionAtAnotherStore", .is_retaining = true, .has_other_store = true},
        {"EqualGeneration", 5, 5, 0, false, false, false, true, promotion_required},
        {"EqualGenerationWithoutLoss", 5, 5, 5, true, false, false, false, {}},
        {"FirstPromotion", 5, 0, 0, true, false, false, true, replay_required},
        {"HigherGeneration", 6, 5, 6, true, false, false, true, replay_required},
        {"HigherGenerationWithoutLoss", 6, 5, 0, true, false, false, false, replay_required},
        {"LowerGeneration", 4, 5, 0, true, false, false, true, store_superseded},
        {"NoGeneration", 0, 5, 0, false, false, false, false, store_superseded},
        {"LowerThanTheGroup", 5, 5, 6, true, false, false, false, store_superseded},
        {"LowerGenerationOfAnotherStore", 4, 5, 5, true, false, true, true, replay_required},
        {"DiagnosticAtLowerGeneration", 4, 0, 5, true, true, false, true, store_superseded},
        {"DiagnosticAtHigherGeneration", 6, 5, 0, true, true, false, true, {}}}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_F(LostCommits, ReopenedMessagesGetNoVerdictAndNoReport) {
  const AttachResult result = follow_promotion(make_sequences({{4, 10}}));
  EXPECT_FALSE(result.refusal);
  EXPECT_FALSE(result.receipts_lost);
  EXPECT_THAT(result.outcomes, IsEmpty());
  EXPECT_THAT(list_lost_ranges(), IsEmpty());
  EXPECT_EQ(run_write(store_, connection_.make_write({{4, 10}})), "4-10 consumed");
}

TEST_F(LostCommits, WhatIsNotReplayedIsStoredOnceWithItsTagsAndBlocksNothing) {
  request_.max_unreplayed_tag = 106;
  const AttachResult result = follow_promotion(make_sequences({{7, 10}}));
  const StreamRange range{request_.streams[0].stream_id, {4, 7}};
  EXPECT_FALSE(result.pending_reports.receipts_lost);
  EXPECT_THAT(result.receipts_lost.value().lost_ranges, ElementsAre(range));
  EXPECT_THAT(result.unreplayed_ranges, ElementsAre(range));
  // The reply is lost.
  EXPECT_THAT(attach_outbox().unreplayed_ranges, IsEmpty());
  EXPECT_THAT(require_value(list_losses(store_)),
              ElementsAre(LostMessages{connection_.key, range, 103, 106, 100}));
  EXPECT_EQ(read_verdicts(), "0-4 consumed, 4-7 forgotten");
}

TEST_F(LostCommits, TheTagBeforeAStreamThatTheStoreLacksIsThatOfTheEarlierStream) {
  request_.confirmed = make_sequences({{0, 6}});
  connection_.restart_sender(4);
  follow_promotion();
  const LostMessages loss = require_value(list_losses(store_)).at(0);
  EXPECT_EQ(loss.range, StreamRange(request_.streams[1].stream_id, {4, 6}));
  EXPECT_EQ(loss.previous_tag, 103);
}

TEST_F(LostCommits, ARejectedMessageIsNoLossAndCanNeverTakeEffect) {
  request_.verdicts.refused.insert({5, 7});
  follow_promotion();
  EXPECT_THAT(list_lost_ranges(), ElementsAre(SequenceRange{4, 5}, SequenceRange{7, 10}));
  EXPECT_EQ(read_verdicts(), "0-4 consumed, 4-5 forgotten, 5-7 cancelled, 7-10 forgotten");
}

TEST_F(LostCommits, AVerdictThatDiffersIsLostButNeverWaitsForAPromotion) {
  request_.confirmed = make_sequences({{0, 4}});
  request_.verdicts.refused.insert({1, 2});
  EXPECT_FALSE(follow_promotion().pending_reports.receipts_lost);
  EXPECT_THAT(list_lost_ranges(), ElementsAre(SequenceRange{1, 2}));
  request_.unreplayed_sequences.clear();
  const AttachResult repeated = attach_outbox();
  EXPECT_FALSE(repeated.refusal);
  EXPECT_FALSE(repeated.pending_reports.receipts_lost);
}

TEST_F(LostCommits, ASecondFailoverThatLosesTheReportStoresItAgainButTellsTheSenderNothing) {
  const RowMap replica = store_.copy_rows();
  follow_promotion();
  request_.verdicts.unknown.insert({4, 10});
  store_.restore_rows(replica);
  EXPECT_FALSE(follow_promotion().receipts_lost);
  EXPECT_THAT(list_lost_ranges(), ElementsAre(SequenceRange{4, 10}));
}

TEST_F(LostCommits, ALossBeyondThePromotionWaitsForTheNextOne) {
  follow_promotion();
  request_.confirmed.insert({10, 12});
  const GenerationRefusal refusal = attach_outbox().refusal.value();
  EXPECT_EQ(refusal.reason, promotion_required);
  EXPECT_EQ(refusal.lost_sequences, make_sequences({{10, 12}}));
}

TEST_F(LostCommits, APromotionTakesOverTheReportThatBlockedAConnection) {
  ASSERT_TRUE(attach_outbox().pending_reports.receipts_lost);
  EXPECT_FALSE(follow_promotion().pending_reports.receipts_lost);
  EXPECT_THAT(require_value(exchange_reports(store_, {})), IsEmpty());
  EXPECT_THAT(list_lost_ranges(), ElementsAre(SequenceRange{4, 10}));
}

TEST_F(LostCommits, ALossInTheOldestListedStreamIncludesTheUnlistedOnes) {
  connection_.restart_sender(8);
  request_.streams.erase(request_.streams.begin());
  EXPECT_FALSE(follow_promotion(make_sequences({{8, 10}})).pending_reports.receipts_lost);
  EXPECT_EQ(require_value(list_losses(store_)).at(0).range, StreamRange({}, {0, 8}));
}

TEST_F(LostCommits, ManyGapsFitInARefusalAndInTheStore) {
  for (std::uint64_t sequence = 11; sequence < 5000; sequence += 2) {
    run_write(store_, connection_.make_write({{sequence, sequence + 1}}));
  }
  request_.confirmed.insert({0, 5001});
  EXPECT_FALSE(follow_promotion().refusal);
  EXPECT_EQ(request_.unreplayed_sequences.size(), kMaxRefusalRangeCount);
  EXPECT_THAT(list_lost_ranges(), ElementsAre(SequenceRange{4, 5001}));
}

TEST_F(LostCommits, PurgedVerdictsAreNotReplayed) {
  require_value(purge_receipts(store_, "gw"));
  promote_at(100);
  EXPECT_EQ(read_lost_sequences(), make_sequences({{4, 10}}));
}

TEST_F(LostCommits, ThePurgeOfADamagedStreamIsReportedAndNotReplayed) {
  damage_row(make_stream_key(request_.streams[0].stream_id));
  require_value(purge_receipts(store_, "gw"));
  request_.is_retaining = true;
  EXPECT_TRUE(follow_promotion().pending_reports.receipts_lost);
  EXPECT_THAT(request_.unreplayed_sequences, IsEmpty());
}

TEST_F(LostCommits, OnlyADiscardReplacesADamagedGeneration) {
  follow_promotion();
  damage_row(kGenerationRowKey);
  const auto is_damage = fails_with(ErrorCode::corrupt_storage, "generation row");
  EXPECT_THAT(connection_.try_attach(store_), is_damage);
  EXPECT_THAT(read_store_generation(store_), is_damage);
  EXPECT_THAT(promote_store(store_, replay), is_damage);
  require_value(promote_store(store_, discard));
  EXPECT_EQ(attach_outbox().refusal.value().reason, replay_required);
}

TEST_F(LostCommits, AllOfManyLossesAreListedAndAcknowledged) {
  constexpr std::size_t kConnectionCount = 5000;
  promote_at(100);
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    TestConnection connection(fmt::format("gw{}", index));
    connection.request.generation = 100;
    connection.request.confirmed = connection.request.unreplayed_sequences =
        make_sequences({{0, 1}});
    connection.attach(store_);
  }
  const std::vector<LostMessages> losses = require_value(list_losses(store_));
  EXPECT_EQ(losses.size(), kConnectionCount);
  require_success(acknowledge_losses(store_, losses));
  EXPECT_THAT(list_lost_ranges(), IsEmpty());
}

}  // namespace
}  // namespace pullwire
