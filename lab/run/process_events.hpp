// Applies the events that pause, kill or stop gateways and aggregators, or change the group.
#pragma once

#include <deque>
#include <map>

#include "lab/run/node_set.hpp"

namespace pullwire::lab {

/// Fails if the scenario has a process event that cannot be applied with `options`.
Status check_process_events(const Scenario& scenario, const RunOptions& options);

class ProcessEvents {
 public:
  /// `scenario` is dilated and `origin` is t=0. Gateway kills are added to `copy_losses`.
  ProcessEvents(const Scenario& scenario, const CommonLaunch& launch, Instant origin,
                NodeSet& nodes, std::vector<CopyLoss>& copy_losses);

  Instant get_next_time() const { return actions_.empty() ? kNever : actions_.front().time; }
  Status apply_due_actions();

 private:
  enum class Step : std::uint8_t { snapshot, pause, resume, kill, stop, restart, drain };

  struct Action {
    Instant time;
    Step step;
    std::size_t event_index;
  };

  static Step get_first_step(const Event& event);
  Status apply_action(const Action& action);
  Status start_drain(std::uint32_t aggregator);
  /// Stops each member whose drain has ended.
  Status finish_drains();
  Status take_snapshot(Node& node, std::size_t event_index);
  Status finish_kill(Node& node, std::uint32_t node_index, std::size_t event_index);

  const Scenario& scenario_;
  const CommonLaunch& launch_;
  Instant origin_;
  NodeSet& nodes_;
  std::vector<CopyLoss>& copy_losses_;
  std::deque<Action> actions_;
  /// By aggregator, the process that drains it and waits until it carries nothing.
  std::map<std::uint32_t, ChildProcess> drains_;
  std::map<std::filesystem::path, Duration> snapshot_times_;
};

}  // namespace pullwire::lab
