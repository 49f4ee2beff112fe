// The age of a backlog whose messages a replay has moved out of the window.
#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

using ReplayAgeTest = ReplayTest;

TEST_F(ReplayAgeTest, UnstoredMessageKeepsItsSubmitTime) {
  start_world();
  SenderHost& host = get_sender().get_host();
  const auto get_connection = [&] {
    return host.get_core().get_statistics(host.read_clock()).connections.at(0);
  };
  world_->fail_over_database(send_unreplicated_messages(1));
  send_messages(kOriginal, 1, 100);
  world_->run_for(5s);
  host.get_disk().set_faults({.capacity = host.get_disk().get_used_bytes()});
  send_messages(kOriginal, 1, 1_MiB);
  const Instant submit_time = host.read_clock();
  ASSERT_TRUE(world_->promote_database());
  run_until([&] { return get_connection().delivered_messages == 2; });
  world_->run_for(1s);

  EXPECT_EQ(get_sender().get_event_count(EventKind::replay_started), 1U);
  EXPECT_EQ(get_connection().pending_messages, 1U);
  EXPECT_NEAR(to_seconds(get_connection().oldest_unconfirmed_age),
              to_seconds(host.read_clock() - submit_time), 0.1);
  host.get_disk().set_faults({});
}

}  // namespace
}  // namespace pullwire::sim
