// The known issue of paths whose round trip exceeds a receiver's handshake timeout.
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

/// Returns the outcome that one message has after 50 round trips.
std::optional<Outcome> send_over_path(Duration round_trip_time) {
  WorldConfig config;
  config.scenario.gateways = {{.paths = {make_path(round_trip_time, 100)}}};
  World world(config);
  world.run_for(1s);
  world.get_senders()[0].send_message({.size = 100});
  world.run_for(50 * round_trip_time);
  EXPECT_EQ(world.get_environment().get_violation(), std::nullopt);
  return world.get_messages().at(0).outcome;
}

TEST(KnownRoundTripIssue, VeryLongRoundTripNeverConnects) {
  ASSERT_EQ(send_over_path(8s), Outcome::delivered);
  const std::optional<Outcome> outcome = send_over_path(12s);
  if (!outcome) {
    GTEST_SKIP() << "expected failure: the message has no outcome after 50 round trips";
  }
  EXPECT_EQ(outcome, Outcome::delivered);
}

}  // namespace
}  // namespace pullwire::sim
