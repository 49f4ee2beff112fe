// The sender's rules of a replay. docs/contributors/replay.md has their numbers.
#include <gmock/gmock.h>

#include <numeric>

#include "lab/load/names.hpp"
#include "pullwire/fleet.hpp"
#include "store/receipts/verdict_pages.hpp"
#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<Tag> make_tags(std::size_t count) {
  std::vector<Tag> tags(count);
  std::iota(tags.begin(), tags.end(), 0);
  return tags;
}

class ReplayRuleTest : public ReplayTest {
 protected:
  std::uint32_t count_events(EventKind kind) { return get_sender().get_event_count(kind); }
  Outcome get_outcome(Tag tag) {
    return world_->get_replay_oracle()->get_outcomes(kOriginal).at(tag).outcome;
  }
  std::vector<ConnectionStatistics> list_connections() {
    const SenderHost& host = get_sender().get_host();
    return host.get_core().get_statistics(host.read_clock()).connections;
  }
  ConnectionStatistics get_connection() { return list_connections().at(0); }
  ConsumerBehavior& access_consumer() { return get_receiver().access_behavior(); }

  /// Runs until the gateway has followed a promotion, and has finished its work.
  void finish_replay(RowMap replica, PromotionMode mode = PromotionMode::replay) {
    fail_over_and_promote(std::move(replica), mode);
    wait_for_generation();
    world_->finish_work(30s);
  }
  void wait_for_generation() {
    const std::uint64_t generation = read_store_generation(get_database())->generation;
    run_until([&] {
      return std::ranges::all_of(list_connections(), [&](const ConnectionStatistics& connection) {
        return connection.store_generation == generation && !connection.receiver_name.empty();
      });
    });
  }
  /// Leaves the reopened messages in the receiver's queue.
  void start_stalled_replay(RowMap replica) {
    access_consumer().is_receiving = false;
    fail_over_and_promote(std::move(replica));
    wait_for_generation();
    world_->run_for(100ms);
  }
  /// Returns the replica that lacks the message, whose replay the receiver has rejected.
  RowMap reject_replayed_message() {
    const RowMap replica = send_unreplicated_messages(1);
    access_consumer().reject_fraction = 1;
    fail_over_and_promote(replica);
    run_until([&] { return count_events(EventKind::outcome_changed) != 0; });
    access_consumer().reject_fraction = 0;
    return replica;
  }

  /// Returns a former primary that has consumed message 0 and trimmed its verdict. The current
  /// primary has rejected its replay.
  RowMap reject_message_with_trimmed_verdict() {
    const RowMap replica = send_unreplicated_messages(1);
    // Alternate rejections and expiries are many runs in the store, but one range in the summary.
    for (std::size_t count = 0; count < kMaxSummaryRangeCount; ++count) {
      access_consumer() = {.is_receiving = false};
      get_sender().send_message({.size = 100, .lifetime = 50ms});
      world_->finish_work(10s);
      access_consumer() = {};
      access_consumer().reject_fraction = 1;
      send_unreplicated_messages(1);
    }
    // The first attach of a start trims the confirmed verdicts.
    world_->kill_sender(kOriginal);
    world_->start_sender(kOriginal);
    send_unreplicated_messages(1);
    RowMap former_primary = get_database().take_backup();
    finish_replay(replica);
    EXPECT_EQ(get_outcome(0), Outcome::rejected);
    return former_primary;
  }

  /// Afterwards, the verdict summary covers none of the earlier messages.
  void overflow_verdict_summary() {
    for (std::size_t count = 0; count < 2 * kMaxSummaryRangeCount + 4; ++count) {
      access_consumer().reject_fraction = static_cast<double>(count % 2);
      send_messages(kOriginal, 1, 100);
      world_->finish_work(10s);
    }
    access_consumer().reject_fraction = 0;
  }
};

TEST_F(ReplayRuleTest, LostMessagesPrecedeLaterOnes) {
  start_world();
  send_unreplicated_messages(3);
  world_->fail_over_database(send_unreplicated_messages(5));
  send_messages(kOriginal, 4, 100);
  world_->run_for(2s);
  ASSERT_TRUE(world_->promote_database());
  world_->finish_work(30s);

  EXPECT_EQ(list_applied_tags(), make_tags(12));
  EXPECT_EQ(count_events(EventKind::replay_started), 1U);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 0U);
  EXPECT_EQ(get_connection().delivered_messages, 12U);
  EXPECT_EQ(get_connection().pending_messages, 0U);
  for (const MessageHistory& message : std::span(get_messages()).first(8)) {
    const std::uint32_t replay_count = message.batch_number < 3 ? 0 : 1;
    EXPECT_EQ(message.handed_count, 1 + replay_count);
    EXPECT_EQ(message.flagged_count, replay_count);
  }
}

TEST_F(ReplayRuleTest, ReplayHoldsNoMoreThanTheSendBuffer) {
  config_.deployment.max_message_size = 16_KiB;
  config_.scenario.gateways[0].send_buffer_bytes = 64_KiB;
  config_.deployment.max_outbox_size = 1024_MiB;
  start_world();
  const RowMap replica = get_database().take_backup();
  send_messages(kOriginal, 200, 10'000);
  world_->finish_work(30s);

  start_stalled_replay(replica);
  EXPECT_EQ(get_connection().replay_pending_messages, 200U);
  EXPECT_EQ(get_connection().pending_messages, 200U);
  access_consumer().is_receiving = true;
  run_until([&] {
    EXPECT_LE(get_connection().buffered_bytes, 64_KiB);
    return get_connection().replay_pending_messages == 0;
  });
  EXPECT_EQ(list_applied_tags(), make_tags(200));
}

TEST_F(ReplayRuleTest, PowerLossAtAnyStepOfTheReopeningLosesNothing) {
  config_.scenario.gateways[0].paths = {make_path(1ms, 100)};
  start_world();
  for (Duration delay{}; delay < 8ms; delay += 200us) {
    const RowMap replica = send_unreplicated_messages(2);
    world_->kill_sender(kOriginal);
    fail_over_and_promote(replica);
    world_->start_sender(kOriginal);
    world_->run_for(delay);
    world_->kill_sender(kOriginal);
    get_sender().get_host().get_disk().lose_power();
    world_->start_sender(kOriginal);
    wait_for_generation();
    world_->finish_work(30s);
  }
  EXPECT_EQ(list_applied_tags(), make_tags(80));
  EXPECT_EQ(count_events(EventKind::promotion_required), 0U);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
}

TEST_F(ReplayRuleTest, RestartContinuesTheReplay) {
  start_world();
  start_stalled_replay(send_unreplicated_messages(5));
  restart_original();
  world_->run_for(1s);
  EXPECT_EQ(get_connection().replay_pending_messages, 5U);
  access_consumer().is_receiving = true;
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(5));
  EXPECT_EQ(get_connection().delivered_messages, 0U);
}

TEST_F(ReplayRuleTest, SecondFailoverDuringTheReplayReopensEarlierMessages) {
  start_world();
  const RowMap older_replica = send_unreplicated_messages(3);
  start_stalled_replay(send_unreplicated_messages(4));
  send_messages(kOriginal, 2, 100);
  start_stalled_replay(older_replica);
  EXPECT_EQ(get_connection().replay_pending_messages, 7U);
  EXPECT_EQ(get_connection().pending_messages, 9U);
  access_consumer().is_receiving = true;
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(9));
}

TEST_F(ReplayRuleTest, ReplayCoversTheStreamsOfManyStarts) {
  start_world();
  const RowMap replica = get_database().take_backup();
  for (int start = 0; start < 20; ++start) {
    send_unreplicated_messages(1);
    restart_original();
  }
  finish_replay(replica);
  EXPECT_EQ(list_applied_tags(), make_tags(20));
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
  EXPECT_EQ(count_events(EventKind::outbox_behind), 0U);
}

TEST_F(ReplayRuleTest, LossBeforeTheRetainedStreamsSurvivesASecondPromotion) {
  config_.scenario.retention = 0s;
  start_world();
  const RowMap replica = send_unreplicated_messages(1);
  get_sender().get_host().set_retention(1h);
  for (int start = 0; start < 12; ++start) {
    restart_original();
    send_unreplicated_messages(1);
  }
  restart_original();
  start_stalled_replay(replica);
  start_stalled_replay(replica);
  access_consumer().is_receiving = true;
  const Result<std::vector<LostMessages>> losses = list_losses(get_database());
  ASSERT_THAT(*losses, SizeIs(1));
  EXPECT_EQ(losses->front().range.sequences, SequenceRange(0, 1));
}

TEST_F(ReplayRuleTest, RestartAfterALossOfUnlistedStreamsAttaches) {
  start_world();
  const RowMap replica = get_database().take_backup();
  // The outbox forgets all streams before the retained ones, until a replay reopens those.
  for (std::size_t start = 0; start < kMaxRetainedStreamCount + 12; ++start) {
    get_sender().get_host().set_retention(start < 12 ? 0s : 1h);
    restart_original();
    send_unreplicated_messages(1);
  }
  restart_original();
  start_stalled_replay(replica);
  restart_original();
  access_consumer().is_receiving = true;
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), SizeIs(kMaxRetainedStreamCount));
  EXPECT_EQ(count_events(EventKind::promotion_required), 0U);
}

TEST_F(ReplayRuleTest, RejectedCancelledAndExpiredMessagesTakeNoEffect) {
  start_world();
  access_consumer().reject_fraction = 1;
  const RowMap replica = send_unreplicated_messages(1);
  access_consumer() = {.is_receiving = false};
  get_sender().send_message({.size = 100, .cancel_delay = 50ms});
  get_sender().send_message({.size = 100, .lifetime = 50ms});
  world_->finish_work(10s);
  access_consumer() = {};
  send_unreplicated_messages(1);

  finish_replay(replica);
  EXPECT_THAT(list_applied_tags(), ElementsAre(3));
  EXPECT_EQ(get_outcome(0), Outcome::rejected);
  EXPECT_EQ(get_outcome(1), Outcome::not_delivered);
  EXPECT_EQ(get_outcome(2), Outcome::not_delivered);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 0U);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
}

TEST_F(ReplayRuleTest, DeliveredMessageCanNeitherExpireNorBeCancelled) {
  start_world();
  const RowMap replica = get_database().take_backup();
  get_sender().send_message({.size = 100, .lifetime = 1s});
  send_unreplicated_messages(1);
  world_->run_for(2s);

  start_stalled_replay(replica);
  SenderHost& host = get_sender().get_host();
  ASSERT_TRUE(host.access_core().cancel_message(host.read_clock(), get_messages()[1].id));
  world_->run_for(1s);
  access_consumer().is_receiving = true;
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(2));
}

TEST_F(ReplayRuleTest, RejectionOfAReplayReplacesTheRetainedOutcome) {
  start_world();
  const RowMap replica = reject_replayed_message();
  EXPECT_EQ(get_outcome(0), Outcome::rejected);
  finish_replay(replica);
  EXPECT_THAT(list_applied_tags(), IsEmpty());
  EXPECT_EQ(count_events(EventKind::outcome_changed), 1U);
}

TEST_F(ReplayRuleTest, ChangedOutcomeComesAgainUntilItIsAcknowledged) {
  start_world();
  get_sender().set_report_delay(5s);
  reject_replayed_message();
  restart_original();
  world_->run_for(10s);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 2U);
  restart_original();
  world_->run_for(1s);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 2U);
}

TEST_F(ReplayRuleTest, AnotherReplyIsReported) {
  start_world();
  access_consumer().reply_fraction = 1;
  finish_replay(send_unreplicated_messages(1));
  EXPECT_EQ(count_events(EventKind::outcome_changed), 1U);
  EXPECT_EQ(get_outcome(0), Outcome::delivered);
}

TEST_F(ReplayRuleTest, DroppedReplyIsNoChange) {
  start_world();
  access_consumer().reply_fraction = 1;
  const RowMap replica = send_unreplicated_messages(1);
  // The first attach of a start drops the replies that the outbox has.
  restart_original();
  world_->run_for(1s);
  start_stalled_replay(replica);
  finish_replay(world_->get_former_primary()->take_backup());
  EXPECT_EQ(get_connection().replay_pending_messages, 0U);
  EXPECT_EQ(count_events(EventKind::outcome_changed), 0U);
}

TEST_F(ReplayRuleTest, FailbackReportsTheEffectOfARejectedMessageAndKeepsItsPayload) {
  start_world();
  const RowMap replica = reject_replayed_message();
  finish_replay(world_->get_former_primary()->take_backup());
  EXPECT_EQ(get_outcome(0), Outcome::delivered);
  finish_replay(replica);
  EXPECT_THAT(list_applied_tags(), ElementsAre(0));
}

TEST_F(ReplayRuleTest, FailbackReportsARejectedMessageWhoseVerdictIsTrimmed) {
  start_world();
  finish_replay(reject_message_with_trimmed_verdict());
  EXPECT_EQ(get_outcome(0), Outcome::delivered);
}

TEST_F(ReplayRuleTest, FailbackReportsARejectedMessageWhoseVerdictIsDeleted) {
  start_world();
  RowMap former_primary = reject_message_with_trimmed_verdict();
  const RowRange pages = make_verdict_page_range(get_messages()[0].id.stream_id);
  former_primary.erase(former_primary.lower_bound(pages.begin),
                       former_primary.lower_bound(pages.end));
  finish_replay(former_primary);
  EXPECT_EQ(get_outcome(0), Outcome::unknown);
  EXPECT_THAT(*list_losses(get_database()), IsEmpty());
}

TEST_F(ReplayRuleTest, ReplayWithoutTransactionsKeepsARejection) {
  config_.receipt_mode = ReceiptMode::database;
  start_world();
  access_consumer().reject_fraction = 1;
  const RowMap replica = send_unreplicated_messages(1);
  access_consumer().reject_fraction = 0;
  send_unreplicated_messages(1);
  finish_replay(replica);
  EXPECT_THAT(list_applied_tags(), ElementsAre(1));
  EXPECT_EQ(get_outcome(0), Outcome::rejected);
}

TEST_F(ReplayRuleTest, FailbackComparesAVerdictThatTheSummaryNoLongerHas) {
  start_world();
  reject_replayed_message();
  overflow_verdict_summary();
  finish_replay(world_->get_former_primary()->take_backup());
  EXPECT_EQ(get_outcome(0), Outcome::delivered);
}

TEST_F(ReplayRuleTest, FailbackComparesAVerdictFromAGenerationThatTheLineageNoLongerHas) {
  start_world();
  reject_replayed_message();
  overflow_verdict_summary();
  for (std::size_t count = 0; count < kMaxLineageLength; ++count) {
    ASSERT_TRUE(world_->promote_database());
    wait_for_generation();
  }
  finish_replay(world_->get_former_primary()->take_backup());
  EXPECT_EQ(get_outcome(0), Outcome::delivered);
}

TEST_F(ReplayRuleTest, LossAtAnEqualGenerationWaitsForThePromotion) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  world_->kill_sender(kOriginal);
  world_->fail_over_database(replica, {.keeps_identity = true});
  world_->start_sender(kOriginal);
  send_messages(kOriginal, 1, 100);
  world_->run_for(5s);
  EXPECT_GT(count_events(EventKind::promotion_required), 0U);
  EXPECT_THAT(list_applied_tags(), IsEmpty());

  ASSERT_TRUE(world_->promote_database());
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(4));
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
}

TEST_F(ReplayRuleTest, DiscardedMessagesStayDiscardedAtALaterFailover) {
  start_world();
  fail_over_and_promote(send_unreplicated_messages(3), PromotionMode::discard);
  // It lacks the verdicts `forgotten`.
  const Replica replica = world_->take_replica();
  wait_for_generation();
  EXPECT_EQ(count_events(EventKind::receipts_lost), 1U);
  send_unreplicated_messages(1);

  world_->fail_over_database(replica.rows, {.discarded_tags = replica.discarded_tags});
  ASSERT_TRUE(world_->promote_database());
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), ElementsAre(3));
}

TEST_F(ReplayRuleTest, OfflineGatewayFollowsAnEarlierDiscard) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  world_->kill_sender(kOriginal);
  fail_over_and_promote(replica, PromotionMode::discard);
  ASSERT_TRUE(world_->promote_database(PromotionMode::replay));
  world_->start_sender(kOriginal);
  send_unreplicated_messages(1);
  EXPECT_THAT(list_applied_tags(), ElementsAre(3));
}

TEST_F(ReplayRuleTest, DiscardEndsAReplay) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  start_stalled_replay(replica);
  send_messages(kOriginal, 1, 100);
  fail_over_and_promote(replica, PromotionMode::discard);
  wait_for_generation();
  access_consumer().is_receiving = true;
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), ElementsAre(3));
  EXPECT_EQ(get_connection().pending_messages, 0U);
  ASSERT_THAT(get_sender().get_lost_ranges(), SizeIs(1));
  EXPECT_EQ(get_sender().get_lost_ranges()[0].sequences, SequenceRange(0, 3));
}

TEST_F(ReplayRuleTest, DiscardListsNoMessageWhoseOnlyCommitTheStoreHas) {
  start_world();
  start_stalled_replay(send_unreplicated_messages(3));
  finish_replay(world_->get_former_primary()->take_backup(), PromotionMode::discard);
  EXPECT_EQ(list_applied_tags(), make_tags(3));
  EXPECT_THAT(*list_losses(get_database()), IsEmpty());
}

TEST_F(ReplayRuleTest, DiscardListsNoMessageFromAGenerationThatTheStalledReplicaLacks) {
  start_world();
  send_unreplicated_messages(1);
  RowMap replica = get_database().take_backup();
  ASSERT_TRUE(world_->promote_database());
  wait_for_generation();
  send_unreplicated_messages(3);
  start_stalled_replay(std::move(replica));
  world_->kill_sender(kOriginal);
  world_->start_sender(kOriginal);
  finish_replay(world_->get_former_primary()->take_backup(), PromotionMode::discard);
  EXPECT_EQ(list_applied_tags(), make_tags(4));
  EXPECT_THAT(*list_losses(get_database()), IsEmpty());
}

TEST_F(ReplayRuleTest, DiscardAfterAPartialReplayListsOnlyTheAnsweredMessages) {
  start_world();
  send_unreplicated_messages(1);
  RowMap replica = get_database().take_backup();
  ASSERT_TRUE(world_->promote_database());
  wait_for_generation();
  send_unreplicated_messages(20);
  access_consumer().batch_size = 1;
  access_consumer().batch_interval = 500ms;
  fail_over_and_promote(std::move(replica));
  run_until([&] { return list_applied_tags().size() > 2; });
  access_consumer().is_receiving = false;
  world_->run_for(5s);
  const std::uint64_t reopened_count = get_connection().replay_pending_messages;
  ASSERT_GT(reopened_count, 0U);
  finish_replay(world_->get_former_primary()->take_backup(), PromotionMode::discard);
  const Result<std::vector<LostMessages>> losses = list_losses(get_database());
  ASSERT_THAT(*losses, SizeIs(1));
  EXPECT_EQ(losses->front().range.sequences, (SequenceRange{1, 21 - reopened_count}));
}

TEST_F(ReplayRuleTest, EvictedMessagesAreReportedWithTheirTagsAndBlockNothing) {
  config_.scenario.retention = 5s;
  start_world();
  get_sender().set_report_delay(30s);
  access_consumer().report_delay = 30s;
  send_unreplicated_messages(2);
  const RowMap replica = send_unreplicated_messages(3);
  run_until([&] { return get_connection().retained_messages == 0; });
  send_unreplicated_messages(2);

  fail_over_and_promote(replica);
  send_messages(kOriginal, 1, 100);
  world_->run_for(10s);
  EXPECT_THAT(list_applied_tags(), ElementsAre(0, 1, 5, 6, 7));
  const Result<std::vector<LostMessages>> losses = list_losses(get_database());
  ASSERT_THAT(*losses, SizeIs(1));
  EXPECT_EQ(losses->front().previous_tag, 1U);
  EXPECT_EQ(losses->front().max_tag, 4U);
}

TEST_F(ReplayRuleTest, OutageOfTheNetworkEvictsNothing) {
  config_.scenario.retention = 10s;
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  isolate_pairs({{kOriginal, kPrimary}});
  world_->run_for(60s);
  fail_over_and_promote(replica);
  isolate_pairs({});
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(3));
}

TEST_F(ReplayRuleTest, OutageOfTheDatabaseEvictsNothing) {
  config_.scenario.retention = 10s;
  start_world();
  world_->fail_over_database(send_unreplicated_messages(3));
  world_->run_for(60s);
  ASSERT_TRUE(world_->promote_database());
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(3));
}

TEST_F(ReplayRuleTest, RestoredOutboxReplaysWhatItRetains) {
  start_world();
  const RowMap replica = send_unreplicated_messages(3);
  const DiskSnapshot snapshot = take_outbox_snapshot();
  world_->restore_outbox(kOriginal, snapshot);
  fail_over_and_promote(replica);
  world_->start_sender(kOriginal);
  world_->finish_work(30s);
  EXPECT_EQ(list_applied_tags(), make_tags(3));

  // The snapshot has the former generation, so it compares the fingerprints.
  world_->restore_outbox(kOriginal, snapshot);
  world_->start_sender(kOriginal);
  wait_for_generation();
  world_->finish_work(30s);
  EXPECT_EQ(get_messages()[0].handed_count, 2U);
  EXPECT_EQ(count_events(EventKind::receipts_lost), 0U);
}

TEST_F(ReplayRuleTest, UrgentLaneHasItsOwnReplay) {
  config_.scenario.load.urgent_fraction = 0.5;
  start_world();
  const RowMap replica = get_database().take_backup();
  get_sender().send_message({.size = 100, .priority = Priority::high});
  send_unreplicated_messages(1);
  restart_original();
  finish_replay(replica);
  EXPECT_THAT(list_applied_tags(), testing::UnorderedElementsAre(0, 1));
  EXPECT_EQ(count_events(EventKind::replay_started), 2U);
}

TEST_F(ReplayRuleTest, GenerationOfOneConnectionBindsTheOthersAfterARestart) {
  config_.scenario.aggregators.count = 2;
  start_world();
  world_->fail_over_database(get_database().take_backup(), {.stranded_receivers = {1}});
  ASSERT_TRUE(world_->promote_database());
  run_until([&] { return count_events(EventKind::store_superseded) != 0; });
  world_->run_for(1s);

  isolate_pairs({{kOriginal, 0}});
  restart_original();
  get_sender().send_message({.size = 100, .aggregator = 1});
  world_->run_for(10s);
  EXPECT_EQ(get_messages()[0].handed_count, 0U);
  isolate_pairs({});
  world_->stop_former_primary();
}

TEST_F(ReplayRuleTest, GroupWithoutLanesIsRefused) {
  start_world();
  SenderHost& host = get_sender().get_host();
  const Result<GroupLayout> layout = host.access_core().add_group(
      host.read_clock(), {.name = "ledger", .members = {{"member"}}, .send_buffer = 16_MiB});
  ASSERT_FALSE(layout);
  EXPECT_EQ(layout.error().code, ErrorCode::invalid_argument);
  EXPECT_THAT(layout.error().message, testing::HasSubstr("set lane_count"));
}

/// Eight lanes on two members.
class LaneReplayTest : public ReplayRuleTest {
 protected:
  static constexpr std::uint32_t kLaneCount = 8;

  LaneReplayTest() {
    config_.scenario.gateways[0].paths = {make_path(20ms, 1000)};
    config_.scenario.aggregators = {.count = 2, .group = true, .lane_count = kLaneCount};
  }

  void send_on_each_lane(std::uint32_t size = 100) {
    for (std::uint32_t lane = 0; lane < kLaneCount; ++lane) {
      get_sender().send_message({.size = size, .aggregator = lane});
    }
  }
  std::set<std::string> collect_owners() {
    std::set<std::string> names;
    for (const ConnectionStatistics& connection : list_connections()) {
      names.insert(connection.receiver_name);
    }
    return names;
  }
};

TEST_F(LaneReplayTest, NoLaneStaysAtTheFormerPrimary) {
  world_.emplace(config_);
  for (const std::uint32_t index : {0, 1}) {
    ASSERT_TRUE(add_group_member(
        get_database(), lab::kGroupName,
        {lab::get_aggregator_name(index), {to_string(make_receiver_address(index, false))}}));
  }
  for (int round = 0; round < 100; ++round) {
    send_on_each_lane(40'000);
    world_->run_for(100ms);
  }
  ASSERT_THAT(collect_owners(), SizeIs(2));
  const RowMap replica = get_database().take_backup();
  send_on_each_lane();
  world_->finish_work(10s);

  world_->fail_over_database(replica, {.stranded_receivers = {1}});
  ASSERT_TRUE(world_->promote_database());
  wait_for_generation();
  send_on_each_lane();
  world_->finish_work(30s);
  EXPECT_THAT(list_applied_tags(), SizeIs(get_messages().size()));
  EXPECT_THAT(collect_owners(), ElementsAre(lab::get_aggregator_name(0)));
  run_until([&] { return count_events(EventKind::store_superseded) != 0; });

  // The outbox keeps the generation.
  isolate_pairs({{kOriginal, 0}});
  restart_original();
  world_->run_for(10s);
  EXPECT_THAT(collect_owners(), ElementsAre(""));
  isolate_pairs({});
  world_->stop_former_primary();
}

}  // namespace
}  // namespace pullwire::sim
