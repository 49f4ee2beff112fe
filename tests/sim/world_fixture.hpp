// Directed tests in a simulated world. The oracle and the credit audit run in all of them.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "lab/sim/world.hpp"

namespace pullwire::sim {

inline lab::PathSpec make_path(Duration rtt, double mbit) {
  return {.rtt = rtt, .up_bits_per_second = mbit * 1e6, .down_bits_per_second = mbit * 1e6};
}

/// Every test ends with all work finished, the senders closed and the budget whole.
class WorldTest : public testing::Test {
 protected:
  void add_gateways(std::size_t count, const std::vector<lab::PathSpec>& paths) {
    config_.scenario.gateways.insert(config_.scenario.gateways.end(), count, {.paths = paths});
  }

  /// Adds an event for one path of gateway 0.
  lab::Event& add_event(lab::EventKind kind, Duration at, std::optional<Duration> length,
                        std::uint32_t path = 0) {
    return config_.scenario.events.emplace_back(
        lab::Event{.kind = kind, .at = at, .length = length, .gateways = {0}, .path = path});
  }

  /// Creates the world from `config_` and runs it until t=1 s.
  void start_world() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the simulator has one thread.
    if (std::getenv("PULLWIRE_TRACE") != nullptr) {
      config_.trace_level = TraceLevel::packets;
    }
    world_.emplace(config_);
    world_->run_for(1s);
  }

  void TearDown() override {
    ASSERT_TRUE(world_);
    world_->finish_work(60s);
    world_->close_and_check_budgets();
    EXPECT_EQ(world_->get_environment().get_violation(), std::nullopt);
  }

  ObservedSender& get_sender(std::size_t index = 0) { return world_->get_senders()[index]; }
  ObservedReceiver& get_receiver(std::size_t index = 0) { return world_->get_receivers()[index]; }
  const std::vector<MessageHistory>& get_messages() const { return world_->get_messages(); }
  Duration get_elapsed() { return world_->get_environment().get_elapsed(); }
  ReceiverStatistics get_statistics() { return get_receiver().get_host().collect_statistics(); }

  PathStatistics get_path(std::uint32_t index) {
    const SenderHost& host = get_sender().get_host();
    return host.get_core().get_statistics(host.read_clock()).connections.at(0).paths.at(index);
  }

  /// Returns the IP bytes that gateway 0 has offered to `path`.
  std::uint64_t get_offered_bytes(std::uint32_t path) {
    lab::Network& network = world_->get_environment().get_fabric().get_network();
    return network.get_access_link(0, path, lab::Direction::up).get_counters().bytes;
  }

  void send_messages(std::size_t sender, std::size_t count, std::uint64_t size) {
    for (std::size_t index = 0; index < count; ++index) {
      get_sender(sender).send_message({.size = static_cast<std::uint32_t>(size)});
    }
  }

  /// Lets every sender send one message every 10 ms.
  void run_steady_load(Duration duration, std::uint64_t size) {
    for (Duration time{}; time < duration; time += 10ms) {
      for (std::size_t sender = 0; sender < world_->get_senders().size(); ++sender) {
        send_messages(sender, 1, size);
      }
      world_->run_for(10ms);
    }
  }

  void set_policy(std::uint32_t sender, const SenderPolicy& policy) {
    ReceiverHost& host = get_receiver().get_host();
    const std::string name = make_sender_name(sender);
    host.access_shard(name).set_sender_policy(host.read_clock(), name, policy);
  }

  /// Without `sender`, counts those of all senders.
  std::size_t count_delivered(std::optional<std::uint32_t> sender = std::nullopt) const {
    return std::ranges::count_if(get_messages(), [&](const MessageHistory& message) {
      return message.outcome == Outcome::delivered &&
             sender.value_or(message.sender) == message.sender;
    });
  }

  /// Returns the longest simulated time from acceptance to outcome, of all senders by default.
  Duration get_max_latency(std::optional<std::uint32_t> sender = std::nullopt) const {
    Duration latency{};
    for (const MessageHistory& message : get_messages()) {
      if (sender.value_or(message.sender) == message.sender) {
        latency = std::max(latency, message.outcome_time.value_or(1h) - message.accept_time);
      }
    }
    return latency;
  }

  /// Requires that every message is handed over once and delivered within `timeout`.
  void expect_all_delivered_once(Duration timeout) {
    world_->finish_work(timeout);
    EXPECT_EQ(count_delivered(), get_messages().size());
    EXPECT_EQ(std::ranges::count(get_messages(), 1U, &MessageHistory::handed_count),
              std::ssize(get_messages()));
  }

  void expect_no_reconnect() {
    for (ObservedSender& sender : world_->get_senders()) {
      EXPECT_EQ(sender.get_event_count(EventKind::connected), 1U);
      EXPECT_EQ(sender.get_event_count(EventKind::disconnected), 0U);
    }
  }

  WorldConfig config_;
  std::optional<World> world_;
};

}  // namespace pullwire::sim
