#include "receiver/socket_backlog.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

/// After a pause of 40 ms, the thread reads without another one. Each read takes 1 ms, and gets the
/// datagrams that arrived within `arrival_step`. Returns the highest reported wait.
Duration measure_wait_after_pause(Duration arrival_step) {
  SocketBacklog backlog;
  Instant arrival_time{1h};
  Duration max_wait{};
  for (Instant now = arrival_time + 40ms; arrival_time < now && now < Instant(1h + 1s);
       now += 1ms, arrival_time += arrival_step) {
    max_wait = std::max(max_wait, backlog.record_read(now, arrival_time));
    backlog.add_cpu_time(1ms);
  }
  return max_wait;
}

TEST(SocketBacklogTest, ThreadWithSpareCapacityReportsNoWaitWhileItCatchesUp) {
  EXPECT_LE(measure_wait_after_pause(3ms), 1ms);
}

TEST(SocketBacklogTest, ThreadThatHardlyCatchesUpReportsItsWait) {
  EXPECT_GE(measure_wait_after_pause(1050us), 35ms);
  EXPECT_GE(measure_wait_after_pause(900us), 100ms);
}

TEST(SocketBacklogTest, LongPauseDoesNotHideTheOverloadAfterIt) {
  SocketBacklog backlog;
  const Instant pause_time{1h};
  Instant now = pause_time + 5s;
  Duration wait{};
  // The socket kept the first 50 reads of the pause, and then stays full.
  for (int index = 0; index < 200; ++index, now += 1ms) {
    wait = backlog.record_read(now, index < 50 ? pause_time + 1ms * index : now - 51ms);
    backlog.add_cpu_time(1ms);
  }
  EXPECT_EQ(wait, 50ms);
}

}  // namespace
}  // namespace pullwire
