// A world in which the test itself receives and releases messages.
#pragma once

#include "base/containers.hpp"
#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {

/// The oracle does not see these hand-overs, so each must end in a release. The observed
/// application settles the messages when the test ends.
class ManualReceiveTest : public CloneTest {
 protected:
  using Tags = std::vector<Tag>;

  void start_without_application() {
    start_world();
    get_receiver().access_behavior().is_receiving = false;
  }

  /// Returns `max_count` messages, or those that were handed over within `timeout`.
  DeliveryList receive_deliveries(std::size_t max_count, Duration timeout = 5s) {
    DeliveryList deliveries;
    for (const Duration deadline = get_elapsed() + timeout;
         deliveries.size() < max_count && get_elapsed() < deadline; world_->run_for(1ms)) {
      DeliveryList batch;
      get_receiver().get_host().receive_messages(max_count - deliveries.size(), batch);
      move_elements(batch, deliveries);
    }
    return deliveries;
  }

  void release_delivery(std::unique_ptr<Delivery>& delivery, std::optional<Duration> delay = 0s) {
    get_receiver().get_host().release_message(std::move(delivery), delay);
  }

  /// Releases the result of `receive_deliveries` without a delay, and returns its tags.
  Tags receive_tags(std::size_t max_count, Duration timeout = 5s) {
    Tags tags;
    for (auto& delivery : receive_deliveries(max_count, timeout)) {
      tags.push_back(delivery->tag);
      release_delivery(delivery);
    }
    return tags;
  }

  void TearDown() override {
    isolate_pairs({});
    get_receiver().access_behavior() = {};
    CloneTest::TearDown();
  }
};

}  // namespace pullwire::sim
