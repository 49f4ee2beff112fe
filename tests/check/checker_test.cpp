#include "lab/check/checker.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tests/check/run_builder.hpp"

namespace pullwire::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Counts = std::map<std::string_view, std::uint64_t>;

/// Two gateways with three messages each, due at 0, 100 and 200 ms.
class CheckerTest : public testing::Test, public RunBuilder {
 protected:
  CheckerTest() {
    for (std::uint32_t position = 0; position < 6; ++position) {
      add_message({.gateway = position / 3, .index = position % 3}, position % 3 * 100 * kMs);
    }
  }

  CheckedRun check_run() const { return *check_records(scenario, metadata, records); }

  Counts count_violations() const {
    const Violations violations = check_run().violations;
    Counts counts;
    for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
      if (violations.counts[kind] > 0) {
        counts[to_string(static_cast<ViolationKind>(kind))] = violations.counts[kind];
      }
    }
    return counts;
  }

  void lose_message(std::size_t position) {
    records.sends[position].outcome = RecordedOutcome::none;
    records.receives[position] = {};
  }

  /// Returns a second record of the message at `position`, as another process would write it.
  ReceiveRecord& add_second_hand_over(std::size_t position, bool redelivered) {
    ReceiveRecord& repeat = records.receives.emplace_back();
    repeat.record_hand_over(records.sends[position].key, 900 * kMs, 0, redelivered, true);
    return repeat;
  }
};

TEST_F(CheckerTest, AcceptsCorrectRecordsInAnyOrder) {
  std::mt19937 random(1);
  std::ranges::shuffle(records.sends, random);
  std::ranges::shuffle(records.receives, random);
  const CheckedRun run = check_run();
  EXPECT_EQ(run.violations.get_total_count(), 0);
  EXPECT_THAT(run.invalid_reasons, IsEmpty());
  EXPECT_EQ(run.messages.size(), 6);
  EXPECT_TRUE(std::ranges::is_sorted(run.messages, {}, &MessageRow::key));
}

TEST_F(CheckerTest, FindsConfirmationOneNanosecondEarly) {
  records.sends[1].confirmed_ns = records.receives[1].taken_ns - 1;
  EXPECT_EQ(count_violations(), (Counts{{"confirmed_before_taken", 1}}));
  EXPECT_THAT(check_run().violations.examples,
              ElementsAre(HasSubstr("gateway 0 aggregator 0 index 1")));
  metadata.time_dilation = 10;
  EXPECT_EQ(count_violations(), (Counts{{"confirmed_before_taken", 1}}));
  metadata.clock_uncertainty_ns = 1;
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(CheckerTest, FindsConfirmationOfMessageNeverTaken) {
  records.receives[1].decision = RecordedOutcome::none;
  records.receives[5] = {};
  EXPECT_EQ(count_violations(), (Counts{{"confirmed_before_taken", 2}}));
}

TEST_F(CheckerTest, FindsOutcomeThatDiffersFromDecision) {
  records.receives[0].decision = RecordedOutcome::rejected;
  records.sends[1].outcome = RecordedOutcome::rejected;
  records.sends[2].record_outcome(900 * kMs, RecordedOutcome::rejected);
  records.sends[3].record_outcome(900 * kMs, RecordedOutcome::delivered);
  EXPECT_EQ(count_violations(), (Counts{{"outcome_mismatch", 3}}));
}

TEST_F(CheckerTest, FindsUnknownAsARepeatedOutcome) {
  records.sends[0].record_outcome(900 * kMs, RecordedOutcome::unknown);
  EXPECT_EQ(count_violations(), (Counts{{"outcome_mismatch", 1}}));
}

TEST_F(CheckerTest, FindsNotDeliveredForMessageThatWasHandedOver) {
  records.sends[0].outcome = RecordedOutcome::not_delivered;
  EXPECT_EQ(count_violations(), (Counts{{"outcome_mismatch", 1}, {"no_outcome", 1}}));
}

TEST_F(CheckerTest, FindsUnflaggedDuplicate) {
  records.receives[0].record_hand_over(records.sends[0].key, 900 * kMs, 0, false, true);
  add_second_hand_over(1, false);
  EXPECT_EQ(count_violations(), (Counts{{"unflagged_repeat", 2}}));
}

TEST_F(CheckerTest, FindsUnflaggedRepeatAfterFlaggedFirstHandOver) {
  for (const std::size_t position : {0, 1}) {
    std::swap(records.receives[position].unflagged_count,
              records.receives[position].redelivered_count);
  }
  EXPECT_THAT(count_violations(), IsEmpty());
  records.receives[0].record_hand_over(records.sends[0].key, 900 * kMs, 0, false, true);
  add_second_hand_over(1, false);
  EXPECT_EQ(count_violations(), (Counts{{"unflagged_repeat", 2}}));
}

TEST_F(CheckerTest, AcceptsFlaggedRepeatUnlessAppliedTwice) {
  ReceiveRecord& repeat = add_second_hand_over(0, true);
  repeat.record_decision(901 * kMs, RecordedOutcome::delivered);
  EXPECT_THAT(count_violations(), IsEmpty());
  const MessageRow row = check_run().messages[0];
  EXPECT_EQ(std::tuple(row.handed_count, row.redelivered_count, row.handed_ns, row.taken_ns),
            std::tuple(2, 1, 10 * kMs, 12 * kMs));
  repeat.record_application();
  EXPECT_EQ(count_violations(), (Counts{{"applied_twice", 1}}));
}

class SqlCheckerTest : public CheckerTest {
 protected:
  SqlCheckerTest() {
    scenario.aggregators.store = StoreKind::postgres;
    for (ReceiveRecord& receive : records.receives) {
      receive.applied_count = 0;
    }
  }

  /// `row_counts` is parallel to `records.sends`.
  void add_ledger_read(std::int64_t read_ns, const std::vector<std::uint16_t>& row_counts) {
    records.ledger_counts.push_back({.read_ns = read_ns});
    for (std::size_t position = 0; position < row_counts.size(); ++position) {
      if (row_counts[position] > 0) {
        records.ledger_counts.push_back(
            {0, records.sends[position].key, read_ns, row_counts[position]});
      }
    }
  }
};

TEST_F(SqlCheckerTest, CountsTheRowsOfOneTableOnce) {
  add_second_hand_over(0, true);
  add_ledger_read(1000 * kMs, {1, 1, 1, 1, 1, 1});
  add_ledger_read(1001 * kMs, {1, 1, 1, 1, 1, 1});
  EXPECT_THAT(count_violations(), IsEmpty());
  EXPECT_THAT(check_run().invalid_reasons, IsEmpty());
  add_ledger_read(1002 * kMs, {2, 1, 1, 1, 1, 1});
  EXPECT_EQ(count_violations(), (Counts{{"applied_twice", 1}}));
}

TEST_F(SqlCheckerTest, FindsARowThatOnlyAnEarlierReadHas) {
  add_ledger_read(2000 * kMs, {1, 0, 1, 1, 1, 1});
  add_ledger_read(1000 * kMs, {1, 1, 1, 1, 1, 1});
  EXPECT_EQ(count_violations(), (Counts{{"lost_after_delivery", 1}}));
  add_ledger_read(3000 * kMs, {});
  EXPECT_EQ(count_violations(), (Counts{{"lost_after_delivery", 6}}));
}

TEST_F(SqlCheckerTest, RunIsInvalidWithoutAReadAfterTheDeliveries) {
  EXPECT_THAT(check_run().invalid_reasons, ElementsAre(HasSubstr("delivery of 6 messages")));
  EXPECT_THAT(count_violations(), IsEmpty());
  add_ledger_read(199 * kMs, {1, 1, 0, 1, 1, 0});
  EXPECT_THAT(check_run().invalid_reasons, ElementsAre(HasSubstr("delivery of 2 messages")));
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(SqlCheckerTest, FindsRowsOfRejectedAndUnofferedMessages) {
  records.sends[1].outcome = records.receives[1].decision = RecordedOutcome::rejected;
  add_ledger_read(1000 * kMs, {1, 1, 1, 1, 1, 1});
  records.ledger_counts.push_back({0, {.index = 99}, 1000 * kMs, 1});
  EXPECT_EQ(count_violations(), (Counts{{"outcome_mismatch", 1}, {"bad_payload", 1}}));
}

TEST_F(CheckerTest, FindsADeliveredMessageThatTheSimulatedTableLacks) {
  scenario.aggregators.store = StoreKind::postgres;
  metadata.simulated = true;
  records.receives[1].applied_count = 0;
  EXPECT_EQ(count_violations(), (Counts{{"lost_after_delivery", 1}}));
}

TEST_F(CheckerTest, FindsLoss) {
  lose_message(2);
  EXPECT_EQ(count_violations(), (Counts{{"no_outcome", 1}}));
  lose_message(4);
  EXPECT_EQ(count_violations(), (Counts{{"no_outcome", 2}, {"out_of_order", 1}}));
}

TEST_F(CheckerTest, FindsUnknownOutcomeAndOutcomeAfterDrainTimeout) {
  records.sends[0].outcome = RecordedOutcome::unknown;
  records.sends[1].confirmed_ns = 40'000 * kMs + 1;
  records.sends[2].confirmed_ns = 40'000 * kMs;
  EXPECT_EQ(count_violations(), (Counts{{"no_outcome", 2}}));
}

TEST_F(CheckerTest, ExcusesOnlyCopiesThatAKillDestroyed) {
  metadata.copy_losses = {{.gateway = 0, .accepted_from_ns = 50 * kMs, .killed_ns = 150 * kMs}};
  lose_message(1);
  EXPECT_THAT(count_violations(), IsEmpty());
  for (const std::size_t position : {0, 2, 3, 4, 5}) {
    lose_message(position);
  }
  EXPECT_EQ(count_violations(), (Counts{{"no_outcome", 5}}));
  records.sends[1].accepted = false;
  EXPECT_EQ(count_violations(), (Counts{{"no_outcome", 6}}));
}

TEST_F(CheckerTest, FindsReorderingUnlessUnordered) {
  records.receives[1].handed_ns = records.receives[2].handed_ns + 1;
  EXPECT_EQ(count_violations(), (Counts{{"out_of_order", 1}}));
  scenario.load.ordered = false;
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(CheckerTest, FindsReorderingWithinOneBatch) {
  records.receives[1].handed_ns = records.receives[0].handed_ns;
  records.receives[1].handed_rank = 1;
  EXPECT_THAT(count_violations(), IsEmpty());
  records.receives[0].handed_rank = 2;
  EXPECT_EQ(count_violations(), (Counts{{"out_of_order", 1}}));
}

TEST_F(CheckerTest, FindsCorruptUnidentifiedAndUnofferedPayloads) {
  records.receives[0].record_hand_over(records.sends[0].key, 900 * kMs, 0, true, false);
  records.samples.push_back({.unidentified_messages = 2});
  records.receives.emplace_back().record_hand_over({.index = 3}, 0, 0, false, true);
  records.receives.emplace_back().record_hand_over({.gateway = 2}, 0, 0, false, true);
  EXPECT_EQ(count_violations(), (Counts{{"bad_payload", 5}}));
}

TEST_F(CheckerTest, FindsExceededMemoryBounds) {
  records.samples.push_back({.unconsumed_bytes = 256_MiB});
  records.gateways.push_back({.max_send_buffer_bytes = 16_MiB, .gateway = 1});
  EXPECT_THAT(count_violations(), IsEmpty());
  ++records.samples[0].unconsumed_bytes;
  ++records.gateways[0].max_send_buffer_bytes;
  EXPECT_EQ(count_violations(), (Counts{{"memory_bound_exceeded", 2}}));
}

TEST_F(CheckerTest, FindsExceededBudgetWithoutTransportCounter) {
  scenario.aggregators.memory_budget_bytes = 4095;
  records.receives[0].taken_ns = 21 * kMs;
  EXPECT_THAT(count_violations(), IsEmpty());
  records.receives[3].taken_ns = 21 * kMs;
  EXPECT_EQ(count_violations(), (Counts{{"memory_bound_exceeded", 1}}));
}

TEST_F(CheckerTest, InvalidatesRunThatFellBehind) {
  metadata.emulator_lateness_up.add_value(kMs);
  records.gateways.emplace_back().lateness.add_value(5 * kMs);
  EXPECT_THAT(check_run().invalid_reasons, IsEmpty());
  metadata.accidental_drops = 1;
  metadata.emulator_lateness_up.add_value(2 * kMs);
  metadata.emulator_lateness_down.add_value(2 * kMs);
  records.gateways.emplace_back().lateness.add_value(6 * kMs);
  EXPECT_THAT(check_run().invalid_reasons,
              ElementsAre(HasSubstr("by accident"), HasSubstr("(up)"), HasSubstr("(down)"),
                          HasSubstr("load generator")));
  metadata.time_dilation = 2;
  EXPECT_THAT(check_run().invalid_reasons, ElementsAre(HasSubstr("by accident")));
}

TEST_F(CheckerTest, InvalidatesRunWithoutMessages) {
  records = {};
  EXPECT_THAT(check_run().invalid_reasons, ElementsAre(HasSubstr("no message")));
}

TEST_F(CheckerTest, RefusesRecordsOfAnotherRun) {
  const Records original = records;
  for (const MessageKey key : {MessageKey{2, 0, 0}, {0, 1, 0}, {0, 0, 0}, {0, 0, 4'000'000'000}}) {
    records.sends[1].key = key;
    EXPECT_FALSE(check_records(scenario, metadata, std::exchange(records, original)));
  }
  records.samples.push_back({.interval = 4'000'000'000});
  EXPECT_FALSE(check_records(scenario, metadata, std::exchange(records, original)));
  records.gateways.push_back({.gateway = 2});
  EXPECT_FALSE(check_records(scenario, metadata, records));
}

}  // namespace
}  // namespace pullwire::lab
