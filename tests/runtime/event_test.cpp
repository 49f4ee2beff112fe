#include "runtime/event_queue.hpp"
#include "runtime/logger.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

TEST(EventQueueTest, OverflowKeepsEventsThatNeedAction) {
  EventQueue queue;
  queue.push_event({.kind = EventKind::receipts_lost, .peer_name = "a", .ranges = {{{}, {0, 5}}}});
  queue.push_event({.kind = EventKind::outbox_behind, .peer_name = "a"});
  queue.push_event({.kind = EventKind::writable, .peer_name = "a"});
  for (std::size_t index = 0; index < kMaxStateEventCount + 10; ++index) {
    queue.push_event({.kind = EventKind::connected, .peer_name = std::to_string(index)});
  }
  const std::vector<Event> events = queue.take_events();
  ASSERT_EQ(events.size(), kMaxStateEventCount + 3);
  EXPECT_EQ(events[0].kind, EventKind::receipts_lost);
  EXPECT_EQ(events[1].kind, EventKind::outbox_behind);
  EXPECT_EQ(events[2].kind, EventKind::writable);
  EXPECT_EQ(events[3].peer_name, "10");
  EXPECT_TRUE(queue.empty());
}

TEST(EventQueueTest, RangesOfOnePeerAreMerged) {
  EventQueue queue;
  for (const SequenceRange range : {SequenceRange{0, 2}, {2, 4}, {9, 10}}) {
    queue.push_event({.kind = EventKind::stored, .peer_name = "a", .ranges = {{{}, range}}});
  }
  queue.push_event({.kind = EventKind::stored, .peer_name = "b"});
  const std::vector<Event> events = queue.take_events();
  ASSERT_EQ(events.size(), 2);
  ASSERT_EQ(events[0].ranges.size(), 2);
  EXPECT_EQ(events[0].ranges[0].sequences, (SequenceRange{0, 4}));
  EXPECT_EQ(events[0].ranges[1].sequences, (SequenceRange{9, 10}));
}

TEST(LoggerTest, ControlCharactersAreEscaped) {
  LogRecorder log;
  Logger(log.make_callback())
      .write_event({.kind = EventKind::disconnected,
                    .peer_name = "a",
                    .error = Error{ErrorCode::protocol, "one\ntwo\x1b[0m"}});
  EXPECT_TRUE(log.contains(R"(disconnected peer=a error=protocol: one\x0atwo\x1b[0m)"));
}

}  // namespace
}  // namespace pullwire
