// A gateway and aggregators with one database, whose applications record the hand-overs.
#pragma once

#include <gmock/gmock.h>

#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {

/// Equal calls give equal states, so a second instance can serve as a snapshot of the gateway.
class GroupDeployment final : public SenderApplication {
 public:
  explicit GroupDeployment(const lab::Scenario& scenario)
      : environment(scenario, {}, {}),
        store(std::make_shared<ApplicationStore>(environment.make_random())),
        sender(environment, make_sender_config(scenario, {}, 0), *this) {
    for (std::uint32_t index = 0; index < scenario.aggregators.count; ++index) {
      ReceiverHostConfig config = make_receiver_config(scenario, {}, index);
      config.shared_store = store;
      PW_CHECK(members.emplace_back(*this, std::move(config)).host.start_process());
    }
    PW_CHECK(sender.start_process());
  }

  void run_for(Duration duration) {
    environment.get_loop().run_until(environment.get_loop().get_time() + duration);
  }

  void send_message(std::uint32_t connection_index, std::uint64_t tag,
                    Priority priority = Priority::normal, std::size_t size = 100) {
    static const std::array<std::byte, 100'000> payload{};
    PW_CHECK(sender.access_core().submit_message(sender.read_clock(), connection_index,
                                                 {std::span(payload).first(size)},
                                                 {.tag = tag, .priority = priority}));
  }

  void handle_start() override {}
  void handle_completion(const Completion::Data& completion) override {
    sender.access_core().acknowledge_outcome(sender.read_clock(), completion.queue_index,
                                             completion.id.sequence);
  }
  void handle_event(const Event& event) override { ++sender_events[event.kind]; }

  /// An aggregator that consumes each message at once.
  class Member final : public ReceiverApplication {
   public:
    Member(GroupDeployment& deployment, ReceiverHostConfig config)
        : host(deployment.environment, std::move(config), *this), deployment_(deployment) {}

    Duration process_messages() override {
      DeliveryList handed;
      host.receive_messages(256, handed);
      for (std::unique_ptr<Delivery>& delivery : handed) {
        deployment_.flags[delivery->tag].push_back(delivery->is_redelivered);
        deployment_.handed_tags.push_back(delivery->tag);
        delivery->settle(Settlement::needs_receipt, Verdict::consumed);
        host.settle_message(std::move(delivery));
      }
      return handed.empty() ? Duration::max() : deployment_.environment.get_elapsed();
    }
    void handle_event(const Event& /*event*/) override {}
    void handle_stop(StopCause /*cause*/) override {}

    ReceiverHost host;

   private:
    GroupDeployment& deployment_;
  };

  Environment environment;
  std::shared_ptr<ApplicationStore> store;
  std::deque<Member> members;
  SenderHost sender;
  EventCounts sender_events;
  /// By tag, the flag of each hand-over.
  std::map<std::uint64_t, std::vector<bool>> flags;
  /// In the order of the hand-overs.
  std::vector<std::uint64_t> handed_tags;
};

}  // namespace pullwire::sim
