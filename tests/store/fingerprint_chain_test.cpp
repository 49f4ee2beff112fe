#include "store/receipts/fingerprint_chain.hpp"

#include <gmock/gmock.h>

#include <random>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

std::uint32_t get_value(std::uint64_t sequence, bool is_diverged = false) {
  return static_cast<std::uint32_t>(2 * (sequence + 2)) + (is_diverged ? 1 : 0);
}

MessageFingerprint get_fingerprint(std::uint64_t sequence, bool is_diverged = false) {
  return {get_value(sequence, is_diverged), get_value(sequence - 1, is_diverged)};
}

bool add_message(FingerprintChain& chain, std::uint64_t sequence, bool is_diverged = false) {
  return chain.add_messages({sequence, sequence + 1}, get_fingerprint(sequence, is_diverged));
}

std::vector<FingerprintRange> list_ranges(const FingerprintChain& chain,
                                          const IntervalSet& settled = {},
                                          std::uint64_t listed_end = kMaxCounter) {
  std::vector<FingerprintRange> ranges;
  chain.append_ranges({0, listed_end}, {}, settled, ranges);
  return ranges;
}

IntervalSet make_set(Interval interval) {
  IntervalSet set;
  set.insert(interval);
  return set;
}

/// Returns the sequences whose range has the fingerprint of this history.
IntervalSet list_proven(const FingerprintChain& chain, bool is_diverged = false) {
  IntervalSet proven;
  for (const FingerprintRange& range : list_ranges(chain)) {
    if (range.value == get_value(range.sequences.end - 1, is_diverged)) {
      proven.insert(range.sequences);
    }
  }
  return proven;
}

TEST(FingerprintChain, KeepsTheLastMessageBeforeAnotherHistoryInAnyOrder) {
  constexpr std::uint64_t kDivergedSequence = 337;
  constexpr std::uint64_t kMessageCount = 8192;
  for (const std::uint64_t reorder_mask : {0, 1, 7}) {
    FingerprintChain chain;
    int conflict_count = 0;
    for (std::uint64_t index = 0; index < kMessageCount; ++index) {
      const std::uint64_t sequence = index ^ reorder_mask;
      conflict_count += add_message(chain, sequence, sequence >= kDivergedSequence) ? 0 : 1;
    }
    EXPECT_EQ(conflict_count, 1);
    EXPECT_EQ(chain.entries.size(), 16U);
    EXPECT_EQ(list_proven(chain), make_set({0, kDivergedSequence}));
    EXPECT_EQ(list_proven(chain, true), make_set({kDivergedSequence, kMessageCount}));
  }
}

TEST(FingerprintChain, ProvesExactlyTheMessagesThatItHasOfEachHistory) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    FingerprintChain chain;
    std::array<IntervalSet, 2> expected;
    const std::uint32_t sequence_count = seed % 2 == 0 ? 40 : 400;
    for (int step = 0; step < 1000; ++step) {
      const std::uint64_t sequence = random() % sequence_count;
      const bool is_diverged = expected[1].contains(sequence);
      if (!is_diverged && !expected[0].contains(sequence)) {
        const std::size_t history = random() % 16 == 0 ? 1 : 0;
        add_message(chain, sequence, history == 1);
        expected[history].insert_value(sequence);
      } else if (random() % 4 == 0) {
        chain.remove_message(sequence, get_fingerprint(sequence, is_diverged));
        expected[is_diverged ? 1 : 0].erase({sequence, sequence + 1});
      }
    }
    ASSERT_EQ(list_proven(chain), expected[0]) << "seed " << seed;
    ASSERT_EQ(list_proven(chain, true), expected[1]) << "seed " << seed;
  }
}

TEST(FingerprintChain, RemovingAMessageWithAnUnknownPredecessorKeepsTheEarlierProofs) {
  FingerprintChain chain;
  for (std::uint64_t sequence = 0; sequence < 1000; ++sequence) {
    add_message(chain, sequence);
  }
  chain.remove_message(10, {get_value(10), 0});
  EXPECT_GE(list_proven(chain).find_absent(0), 10U);
}

TEST(FingerprintChain, LinksExtendedReceiptsInAnyOrder) {
  FingerprintChain chain;
  for (std::uint64_t index = 0; index < 1024; ++index) {
    const std::uint64_t begin = 10 * (index ^ 5U);
    chain.add_messages({begin, begin + 10}, {get_value(begin + 9)});
  }
  EXPECT_LE(chain.entries.size(), 16U);
  EXPECT_EQ(list_proven(chain), make_set({0, 10'240}));
}

TEST(FingerprintChain, NoLaterEntryProvesWhatTheBoundHasRemoved) {
  constexpr std::uint64_t kEndSequence = 2 * (FingerprintChain::kMaxEntryCount + 1);
  FingerprintChain chain;
  IntervalSet settled;
  for (std::uint64_t sequence = 0; sequence < kEndSequence; sequence += 2) {
    add_message(chain, sequence, sequence < 10);
    settled.insert_value(sequence);
  }
  EXPECT_LE(chain.entries.size(), FingerprintChain::kMaxEntryCount);
  const std::uint64_t removed_end = chain.entries.front().sequence + 1;
  for (std::uint64_t sequence = 1; sequence <= removed_end; sequence += 2) {
    add_message(chain, sequence);
  }
  EXPECT_EQ(list_ranges(chain, settled).front(), (FingerprintRange{{0, removed_end}}));
  EXPECT_EQ(list_proven(chain).front().begin, removed_end);
  OutcomeRun run{{0, 1}};
  EXPECT_EQ(chain.split_run(run, kMaxCounter).proof.value, 0U);
}

TEST(FingerprintChain, AdjacentExtendedReceiptProvesNoRemovedEntry) {
  FingerprintChain chain;
  for (std::uint64_t sequence = 0; sequence < 2000; sequence += 4) {
    add_message(chain, sequence, true);
  }
  chain.trim_runs(1000);
  const std::uint64_t removed_end = chain.get_trimmed_end();
  ASSERT_NE(removed_end, 0U);
  // Such a receipt has no fingerprint of its predecessor.
  chain.add_messages({removed_end, removed_end + 2}, {get_value(removed_end + 1)});
  EXPECT_EQ(list_proven(chain), make_set({removed_end, removed_end + 2}));
}

TEST(FingerprintChain, TrimsOnlyCompletedRuns) {
  FingerprintChain chain;
  IntervalSet pending;
  for (std::uint64_t sequence = 0; sequence < 2000; sequence += 2) {
    add_message(chain, sequence);
    pending.insert_value(sequence);
  }
  chain.trim_runs(0);
  EXPECT_EQ(list_proven(chain), pending);
  const FingerprintChain removed = chain.trim_runs(1000);
  // The latest 32 completed entries stay.
  EXPECT_EQ(list_proven(removed), pending.intersect({0, 936}));
  EXPECT_EQ(list_proven(chain), pending.intersect({936, 2000}));
}

TEST(FingerprintChain, MissingPartOfATrimmedChainHasNoProof) {
  FingerprintChain chain;
  for (std::uint64_t sequence = 0; sequence < 2000; sequence += 2) {
    add_message(chain, sequence);
  }
  const IntervalSet settled = make_set({0, 2000});
  const std::vector<FingerprintRange> all_ranges = list_ranges(chain, settled);
  FingerprintChain whole = chain.trim_runs(500);
  FingerprintChain partial = whole;
  whole.append_chain(chain.trim_runs(1000));
  whole.append_chain(chain);
  EXPECT_EQ(list_ranges(whole, settled), all_ranges);
  partial.append_chain(chain);
  EXPECT_THAT(list_ranges(partial, settled),
              testing::IsSupersetOf(
                  {FingerprintRange{{435, 935}}, FingerprintRange{{935, 937}, get_value(936)}}));
}

TEST(FingerprintChain, AnEntryOfAnOlderRowProvesTheSettledMessagesBeforeIt) {
  FingerprintChain chain;
  chain.entries = {{9, get_fingerprint(9)}};
  IntervalSet settled;
  settled.insert({4, 12});
  EXPECT_THAT(list_ranges(chain, settled),
              ElementsAre(FingerprintRange{{4, 10}, get_value(9)}, FingerprintRange{{10, 12}}));
  EXPECT_THAT(list_ranges(chain, settled, 6),
              ElementsAre(FingerprintRange{{4, 6}, 0, false, true}));
}

TEST(FingerprintChain, WithdrawnMessageJoinsNoTwoHistories) {
  FingerprintChain chain;
  add_message(chain, 0);
  chain.add_messages({1, 2}, {0, get_value(0)});
  add_message(chain, 2, true);
  EXPECT_FALSE(list_ranges(chain).back().is_linked);
  EXPECT_TRUE(list_proven(chain).contains(0));
  EXPECT_FALSE(list_proven(chain, true).contains(1));
}

}  // namespace
}  // namespace pullwire
