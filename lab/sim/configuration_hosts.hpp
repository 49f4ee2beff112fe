// The applications of `simulate_configurations`: a gateway with several destinations, and a member.
#pragma once

#include <deque>

#include "lab/sim/application_store.hpp"
#include "lab/sim/configuration_oracle.hpp"
#include "lab/sim/receiver_host.hpp"
#include "lab/sim/sender_host.hpp"

namespace pullwire::sim {

/// A group, or else a direct connection to the first of `receivers`.
struct DestinationConfig {
  std::string name;
  bool is_group = false;
  std::vector<ResolvedReceiver> receivers;
  std::uint32_t lane_count = 0;
  bool is_diagnostic = false;
};

class ConfiguredGateway final : public SenderApplication {
 public:
  /// With `is_copy`, it runs on a copy of another gateway's outbox.
  ConfiguredGateway(Environment& environment, SenderHostConfig config, ConfigurationOracle& oracle,
                    bool is_copy);

  SenderHost& get_host() { return host_; }
  /// Starts the process, which connects `destinations` in their order. It continues without those
  /// that the sender refuses, and returns their number.
  std::size_t start_process(const std::vector<DestinationConfig>& destinations);
  /// Returns the connected destinations that take messages.
  std::vector<std::string> list_destinations() const;
  /// The submission waits until its key's order and the process allow it, or until a restart.
  void queue_submission(Submission submission) { backlog_.push_back(std::move(submission)); }
  void submit_backlog();
  bool is_drained() const;
  void set_acknowledging(bool is_acknowledging) { is_acknowledging_ = is_acknowledging; }

  void handle_start() override {}
  void handle_completion(const Completion::Data& completion) override;
  void handle_event(const Event& event) override;

 private:
  struct Destination {
    /// The core's index of its first connection.
    std::uint32_t first_index = 0;
    std::optional<GroupLayout> layout;
  };

  Status connect_group(const DestinationConfig& config);
  Status connect_directly(const DestinationConfig& config);
  /// Returns false if the submission must wait.
  bool submit_message(Submission submission);

  Environment& environment_;
  ConfigurationOracle& oracle_;
  bool is_copy_;
  SenderHost host_;
  std::map<std::string, Destination> destinations_;
  std::deque<Submission> backlog_;
  bool is_acknowledging_ = true;
};

/// Commits each message in a transaction of its own.
class CommittingMember final : public ReceiverApplication {
 public:
  CommittingMember(Environment& environment, ReceiverHostConfig config, ApplicationStore& store,
                   ConfigurationOracle& oracle);

  ReceiverHost& get_host() { return host_; }
  void set_receiving(bool is_receiving);

  Duration process_messages() override;
  void handle_event(const Event& event) override;
  void handle_stop(StopCause /*cause*/) override {}

 private:
  Environment& environment_;
  ApplicationStore& store_;
  ConfigurationOracle& oracle_;
  ReceiverHost host_;
  bool is_receiving_ = true;
};

}  // namespace pullwire::sim
