#include "lab/run/process_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "lab/load/pullwire_transport.hpp"

namespace pullwire::lab {
namespace {

namespace fs = std::filesystem;

fs::path get_snapshot_path(const Node& node, std::size_t event_index) {
  return fmt::format("{}.snapshot{}", node.state_directory.native(), event_index);
}

Status convert_file_error(const std::error_code& error, const fs::path& path) {
  return error ? Error{ErrorCode::storage, fmt::format("{}: {}", path.native(), error.message())}
               : Status();
}

void stop_node(Node& node) {
  ++node.kill_count;
  node.is_closing = true;
  node.process.send_signal(SIGTERM);
}

}  // namespace

Status check_process_events(const Scenario& scenario, const RunOptions& options) {
  for (const Event& event : scenario.events) {
    if (event.is_gateway_fault() && options.gateways_per_process > 1) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("{} needs --gateways-per-process 1", to_string(event.kind))};
    }
    if (event.kind == EventKind::kill_aggregator && event.disk != DiskState::kept &&
        scenario.aggregators.has_sql_store()) {
      return Error{
          ErrorCode::invalid_argument,
          "kill_aggregator needs disk = \"kept\" with a SQL store, which holds the ledger"};
    }
  }
  return {};
}

ProcessEvents::ProcessEvents(const Scenario& scenario, const CommonLaunch& launch, Instant origin,
                             NodeSet& nodes, std::vector<CopyLoss>& copy_losses)
    : scenario_(scenario),
      launch_(launch),
      origin_(origin),
      nodes_(nodes),
      copy_losses_(copy_losses) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (!event.is_aggregator_fault() && !event.is_gateway_fault()) {
      continue;
    }
    if (event.disk == DiskState::stale) {
      actions_.push_back({origin + event.at - scenario.stale_age, Step::snapshot, index});
    }
    const Step step = get_first_step(event);
    actions_.push_back({origin + event.at, step, index});
    if (event.length) {
      actions_.push_back(
          {origin + event.get_end(), step == Step::pause ? Step::resume : Step::restart, index});
    }
  }
  std::stable_sort(actions_.begin(), actions_.end(),
                   [](const Action& left, const Action& right) { return left.time < right.time; });
}

ProcessEvents::Step ProcessEvents::get_first_step(const Event& event) {
  switch (event.kind) {
    case EventKind::stop_aggregator:
      return Step::stop;
    case EventKind::add_member:
      return Step::restart;
    case EventKind::remove_member:
      return Step::drain;
    case EventKind::kill_aggregator:
    case EventKind::kill_gateways:
      return Step::kill;
    default:
      return Step::pause;
  }
}

Status ProcessEvents::apply_due_actions() {
  for (; get_next_time() <= read_clock(); actions_.pop_front()) {
    if (Status status = apply_action(actions_.front()); !status) {
      return status;
    }
  }
  return finish_drains();
}

Status ProcessEvents::start_drain(std::uint32_t aggregator) {
  Result<ChildProcess> process = ChildProcess::start_function(
      {.log_descriptor = nodes_.aggregators[aggregator].environment.log_descriptor},
      [&] { return drain_aggregator(launch_, aggregator); });
  if (!process) {
    return process.error();
  }
  drains_[aggregator] = *std::move(process);
  return {};
}

Status ProcessEvents::finish_drains() {
  for (auto entry = drains_.begin(); entry != drains_.end();) {
    auto& [aggregator, process] = *entry;
    if (process.is_running()) {
      ++entry;
      continue;
    }
    Node& node = nodes_.aggregators[aggregator];
    if (const Status exit = process.wait_for_exit(kNever); !exit) {
      return Error{ErrorCode::closed,
                   fmt::format("the drain of {} {}", node.name, exit.error().message)};
    }
    stop_node(node);
    entry = drains_.erase(entry);
  }
  return {};
}

Status ProcessEvents::apply_action(const Action& action) {
  const Event& event = scenario_.events[action.event_index];
  const bool has_gateways = event.is_gateway_fault();
  std::vector<Node>& nodes = has_gateways ? nodes_.gateways : nodes_.aggregators;
  const std::vector<std::uint32_t>& indexes = has_gateways ? event.gateways : event.aggregators;
  if (action.step == Step::kill) {
    // Every signal is sent before the first wait, so that the processes die together.
    for (const std::uint32_t index : indexes) {
      nodes[index].process.send_signal(SIGKILL);
    }
  }
  for (const std::uint32_t index : indexes) {
    Node& node = nodes[index];
    Status status;
    if (action.step == Step::snapshot) {
      status = take_snapshot(node, action.event_index);
    } else if (action.step == Step::kill) {
      status = finish_kill(node, index, action.event_index);
    } else if (action.step == Step::stop) {
      stop_node(node);
    } else if (action.step == Step::drain) {
      status = start_drain(index);
    } else if (action.step == Step::restart) {
      --node.kill_count;
      status = node.restart_if_due();
    } else if (action.step == Step::pause && ++node.pause_count == 1) {
      node.process.send_signal(SIGSTOP);
    } else if (action.step == Step::resume && --node.pause_count == 0) {
      node.process.send_signal(SIGCONT);
    }
    if (!status) {
      return status;
    }
  }
  return {};
}

Status ProcessEvents::take_snapshot(Node& node, std::size_t event_index) {
  const fs::path snapshot = get_snapshot_path(node, event_index);
  snapshot_times_[snapshot] = read_clock() - origin_;
  std::error_code error;
  if (fs::exists(node.state_directory, error)) {
    // Stopping the process makes the copy an image of one instant, as a disk snapshot is.
    node.process.stop_and_wait();
    fs::copy(node.state_directory, snapshot, fs::copy_options::recursive, error);
    if (node.pause_count == 0) {
      node.process.send_signal(SIGCONT);
    }
  }
  return convert_file_error(error, snapshot);
}

Status ProcessEvents::finish_kill(Node& node, std::uint32_t node_index, std::size_t event_index) {
  const Event& event = scenario_.events[event_index];
  const fs::path snapshot = get_snapshot_path(node, event_index);
  node.process.kill_and_wait();
  node.is_closing = false;
  ++node.kill_count;
  if (event.is_gateway_fault() && (!scenario_.durable || event.disk != DiskState::kept)) {
    const Duration accepted_from = scenario_.durable ? snapshot_times_[snapshot] : 0ns;
    copy_losses_.push_back({.gateway = node_index,
                            .accepted_from_ns = std::max(accepted_from, 0ns).count(),
                            .killed_ns = (read_clock() - origin_).count()});
  }
  std::error_code error;
  if (event.disk != DiskState::kept) {
    fs::remove_all(node.state_directory, error);
  }
  if (!error && fs::exists(snapshot, error)) {
    fs::rename(snapshot, node.state_directory, error);
  }
  return convert_file_error(error, node.state_directory);
}

}  // namespace pullwire::lab
