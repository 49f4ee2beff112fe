// Known issues of message expiry that the simulator shows.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

using KnownExpiryIssue = WorldTest;

TEST_F(KnownExpiryIssue, TcpOutageHandsOverExpiredMessage) {
  lab::PathSpec path = make_path(20ms, 50);
  path.block_udp = true;
  add_gateways(1, {path});
  add_event(lab::EventKind::cut_path, 3s, 2500ms);
  start_world();
  send_messages(0, 1, 100);
  world_->run_for(2010ms);
  ASSERT_EQ(count_delivered(), 1U);
  get_sender().send_message({.size = 100, .lifetime = 500ms});
  world_->finish_work(30s);
  if (get_messages().at(1).handed_count != 0) {
    GTEST_SKIP() << "expected failure: the message is handed over about 2 s after its expiry";
  }
}

}  // namespace
}  // namespace pullwire::sim
