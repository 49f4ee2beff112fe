#include "lab/sim/process.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pullwire::sim {
namespace {

using testing::ElementsAre;

class ProcessTest : public testing::Test {
 protected:
  ProcessTest() { process_.start(); }
  void run_until(Duration time) { loop_.run_until(start_ + time); }
  void record_time() { times_.push_back(loop_.get_time() - start_); }

  EventLoop loop_;
  Instant start_ = loop_.get_time();
  Process process_{loop_, 7h};
  std::vector<Duration> times_;
};

TEST_F(ProcessTest, PausePostponesCallbacksAndKillDropsThem) {
  process_.post(1ms, [this] { record_time(); });
  process_.post(20ms, [this] { record_time(); });
  process_.pause();
  run_until(10ms);
  process_.resume();
  run_until(15ms);
  process_.kill();
  process_.start();
  run_until(1s);
  EXPECT_THAT(times_, ElementsAre(10ms));
}

TEST_F(ProcessTest, SuspendStopsTheClock) {
  const Instant start_time = process_.read_clock();
  process_.begin_suspend();
  run_until(1s);
  EXPECT_EQ(process_.read_clock(), start_time);
  process_.end_suspend(true);
  run_until(1100ms);
  EXPECT_EQ(process_.read_clock(), start_time + 100ms);
  EXPECT_EQ(process_.to_local_time(start_ + 500ms), start_time);
  EXPECT_EQ(process_.get_suspended_time(), 1s);
}

TEST_F(ProcessTest, ThreadKeepsItsTickAndItsLatestDeadline) {
  Thread thread(process_, 1ms, [this] {
    record_time();
    return times_.size() < 3 ? process_.read_clock() + 10ms : kNever;
  });
  thread.wake();
  run_until(100us);
  thread.wake();
  run_until(1s);
  EXPECT_THAT(times_, ElementsAre(0ms, 1ms, 11ms));
}

TEST_F(ProcessTest, UnreadSocketOverflowsAndKeepsArrivalTimes) {
  PacketPool pool;
  Socket socket(pool, 2000);
  for (const Duration arrival : {3ms, 1ms, 2ms, 9ms}) {
    Packet* packet = pool.allocate_packet();
    *packet = {.arrival = start_ + arrival, .bytes = std::vector<std::byte>(1000)};
    socket.push_packet(packet);
  }
  socket.read_packets(start_ + 5ms,
                      [this](const Packet& packet) { times_.push_back(packet.arrival - start_); });
  EXPECT_THAT(times_, ElementsAre(1ms, 2ms));
  EXPECT_EQ(socket.get_drop_count(), 1U);
  EXPECT_EQ(socket.get_next_arrival(), start_ + 9ms);
}

}  // namespace
}  // namespace pullwire::sim
