// Completion credit saves the wait for a grant, and a burst of any size still fits the buffer.
#include <numeric>

#include "lab/scenario/seeded_random.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

constexpr std::size_t kGatewayCount = 200;

class CompletionCreditTest : public WorldTest {
 protected:
  CompletionCreditTest() {
    for (std::size_t index = 0; index < kGatewayCount; ++index) {
      add_gateways(1, {make_path(8ms + 150us * index, 300)});
    }
    config_.scenario.aggregators.link_bits_per_second = 2e9;
    config_.scenario.aggregators.link_buffer_bytes = 1_MiB;
  }

  /// Every sender sends a small message each 200 ms, and `busy_sender` one each 50 ms.
  void run_light_load(Duration duration, std::size_t busy_sender) {
    for (std::size_t step = 0; 1ms * step < duration; ++step) {
      send_messages(step % kGatewayCount, 1, 2000);
      send_messages(busy_sender, step % 50 == 0 ? 1 : 0, 2000);
      world_->run_for(1ms);
    }
    world_->run_for(100ms);
  }

  std::uint64_t get_drop_count() {
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    std::uint64_t drop_count = 0;
    for (const lab::IngressCounters& counters : network.get_ingress_link(0).get_timeline(0)) {
      drop_count += counters.drops;
    }
    return drop_count;
  }
};

TEST_F(CompletionCreditTest, BusySenderNeedsNoGrantBeyondItsStandingCredit) {
  // Its round trip is 20 ms, and its standing credit under 4 kB.
  constexpr std::size_t kSender = 80;
  start_world();
  run_light_load(2s, kSender);
  const std::size_t index = get_messages().size();
  send_messages(kSender, 1, 16_KiB);
  expect_all_delivered_once(1s);
  const MessageHistory& message = get_messages()[index];
  EXPECT_LT(*message.outcome_time - message.accept_time, 25ms);
}

TEST_F(CompletionCreditTest, BurstOfEachSizeFitsTheBuffer) {
  start_world();
  run_light_load(2s, 0);
  for (const std::uint64_t size : {6'000, 12'000, 17'000, 24'000, 48'000, 96'000}) {
    for (std::size_t sender = 0; sender < kGatewayCount; ++sender) {
      send_messages(sender, 1, size);
    }
    expect_all_delivered_once(2s);
    EXPECT_EQ(get_drop_count(), 0U) << size << " bytes";
    run_light_load(400ms, 0);
  }
  expect_no_reconnect();
}

// A running receiver grants a backlog before most of it has arrived, which hides the overdraft.
TEST_F(CompletionCreditTest, LedgerAllowsABacklogThatArrivesBeforeAnyGrant) {
  start_world();
  run_light_load(2s, 0);
  Process& receiver = get_receiver().get_host().get_process();
  for (const std::uint64_t size : {12'000, 24'000, 96'000}) {
    receiver.pause();
    // The nearest senders have the least conditional credit, which the ledger allows too.
    for (std::size_t sender = 0; sender < 10; ++sender) {
      send_messages(sender, 1, size);
    }
    world_->run_for(15ms);
    receiver.resume();
    expect_all_delivered_once(2s);
    run_light_load(400ms, 0);
  }
  expect_no_reconnect();
}

TEST_F(CompletionCreditTest, RateCapEndsCompletionCredit) {
  constexpr std::uint32_t kSender = 80;
  constexpr std::uint64_t kRateCap = 100'000;
  constexpr std::uint64_t kSize = 16_KiB;
  start_world();
  run_light_load(2s, kSender);
  const std::size_t initial_count = count_delivered(kSender);
  set_policy(kSender, {.rate_cap = kRateCap});
  for (int step = 0; step < 100; ++step) {
    send_messages(kSender, 1, kSize);
    world_->run_for(30ms);
  }
  EXPECT_LT((count_delivered(kSender) - initial_count) * kSize, 4 * kRateCap);
  expect_all_delivered_once(30s);
  expect_no_reconnect();
}

// The worlds of the fault simulator have too few senders for completion credit.
TEST_F(CompletionCreditTest, LossesCutsAndPausesBreakNoCreditLimit) {
  for (lab::GatewaySpec& gateway : config_.scenario.gateways) {
    lab::PathSpec& path = gateway.paths.front();
    path.loss = path.reorder = path.duplicate = 0.02;
    path.jitter = 3ms;
    gateway.paths.push_back(make_path(60ms, 30));
  }
  lab::Event& cut = add_event(lab::EventKind::cut_path, 3500ms, 300ms);
  cut.gateways.resize(kGatewayCount / 2);
  std::iota(cut.gateways.begin(), cut.gateways.end(), 0);
  start_world();
  run_light_load(2s, 0);
  lab::SeededRandom random(1, {});
  Process& receiver = get_receiver().get_host().get_process();
  for (int step = 0; step < 1500; ++step) {
    // Low indexes send more, and so get more classes.
    const std::size_t sender = random.draw_below(1 + random.draw_below(kGatewayCount));
    send_messages(sender, 1 + random.draw_below(3), random.draw_below(1000U << step % 9));
    if (step % 500 == 200) {
      receiver.pause();
    } else if (step % 500 == 240) {
      receiver.resume();
    }
    world_->run_for(1ms);
  }
  expect_all_delivered_once(5s);
  expect_no_reconnect();
}

}  // namespace
}  // namespace pullwire::sim
