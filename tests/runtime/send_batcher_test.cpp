#include "runtime/sender/send_batcher.hpp"

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

/// Returns 'd' for each deferred message and 'T' for each that causes a transmission.
std::string list_decisions(int count, Duration gap, std::size_t size) {
  SendBatcher batcher;
  std::string decisions;
  for (int index = 0; index < count; ++index) {
    const bool is_deferred = batcher.try_defer_message(Instant() + index * gap, size);
    decisions += is_deferred ? 'd' : 'T';
    if (!is_deferred) {
      batcher.finish_batch();
    }
  }
  return decisions;
}

TEST(SendBatcher, DefersOnlyAFastSeriesWithinItsTimeAndSize) {
  EXPECT_EQ(list_decisions(6, 101us, 1), "TTTTTT");
  EXPECT_EQ(list_decisions(11, 40us, 1), "TTTdddTdddT");
  EXPECT_EQ(list_decisions(9, 1us, 20_KiB), "TTTddTddT");
}

TEST(SendBatcher, OnlyTheSendingThreadEndsItsSeries) {
  SendBatcher batcher;
  while (!batcher.try_defer_message(Instant(), 1)) {
  }
  EXPECT_TRUE(batcher.has_own_deferred_message());
  std::thread([&] { EXPECT_FALSE(batcher.has_own_deferred_message()); }).join();
}

TEST(SendBatcher, TheEndOfASeriesArrivesWithoutAnotherCall) {
  constexpr std::uint64_t kMessageCount = 3000;
  EndpointPair pair;
  wait_for_event(pair.sender, EventKind::connected);
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    send_message(pair.connection, tag, tag % 70);
  }
  consume_messages(pair.receiver, 0, kMessageCount);
  expect_delivered(pair.sender, kMessageCount);
}

}  // namespace
}  // namespace pullwire
