#include "lab/run/orchestrator.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "lab/load/sql_ledger.hpp"
#include "lab/run/process_events.hpp"
#include "runtime/os/cpu_affinity.hpp"

namespace pullwire::lab {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kReadyTimeout = 120s;
constexpr Duration kStartNotice = RunControl::kMinStartNotice + 100ms;

sigset_t make_termination_signals() {
  sigset_t signals{};
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    ::sigaddset(&signals, signal_number);
  }
  return signals;
}

/// Sleeps for at most kPollInterval and not past `deadline`. Fails on a termination signal.
Status sleep_interruptibly(Instant deadline = kNever) {
  const sigset_t signals = make_termination_signals();
  const timespec timeout{.tv_nsec =
                             std::clamp(deadline - read_clock(), 0ns, kPollInterval).count()};
  return ::sigtimedwait(&signals, nullptr, &timeout) > 0 ? Error{ErrorCode::closed, "interrupted"}
                                                         : Status();
}

/// The values are column numbers in /proc/stat.
enum class CpuState : std::uint8_t { softirq = 7, steal = 8 };

/// Returns the time that the machine's CPUs have spent in `state` since boot.
Duration read_machine_time(CpuState state) {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  double ticks = 0;
  for (int column = 1; column <= static_cast<int>(state); ++column) {
    file >> ticks;
  }
  return from_seconds(ticks / static_cast<double>(::sysconf(_SC_CLK_TCK)));
}

std::string describe_cpu_plan(const CpuPlan& plan) {
  return plan.emulator.empty()
             ? "The emulator is one thread and shares the CPUs."
             : fmt::format(
                   "CPUs: {} for the emulator's {} shards, {} for aggregators, {} for "
                   "gateways.",
                   plan.emulator.size(), plan.shard_count, plan.aggregators.size(),
                   plan.gateways.size());
}

}  // namespace

void block_termination_signals() {
  const sigset_t signals = make_termination_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Orchestrator::Orchestrator(const Scenario& scenario, RunOptions options, RunControl control,
                           int log_descriptor, RunMetadata& metadata)
    : scenario_(scenario),
      options_(std::move(options)),
      control_(std::move(control)),
      log_descriptor_(log_descriptor),
      metadata_(metadata) {}

Status Orchestrator::start_processes() {
  ProcessEnvironment aggregators{.log_descriptor = log_descriptor_};
  ProcessEnvironment gateways = aggregators;
  std::uint32_t shard_count = 1;
  if (options_.is_direct) {
    const CpuPlan cpus = make_direct_cpu_plan(scenario_, list_usable_cpus(), options_.io_threads);
    aggregators.cpus = cpus.aggregators;
    gateways.cpus = cpus.gateways;
  } else {
    const Result<CpuPlan> cpus = make_cpu_plan(scenario_, options_.launch.transport,
                                               list_usable_cpus(), options_.emulator_shards);
    if (!cpus) {
      return cpus.error();
    }
    Result<EmulatedNetwork> network =
        EmulatedNetwork::start(scenario_, options_.launch.transport, *cpus,
                               get_record_directory(options_.launch.run_directory));
    if (!network) {
      return network.error();
    }
    network_ = *std::move(network);
    shard_count = cpus->shard_count;
    // Kills, snapshots and restarts must not take a polling thread's CPU.
    std::vector<unsigned> own_cpus = cpus->gateways;
    own_cpus.insert(own_cpus.end(), cpus->aggregators.begin(), cpus->aggregators.end());
    set_cpu_affinity(own_cpus);
    metadata_.notes.push_back(describe_cpu_plan(*cpus));
    aggregators = {network_->get_aggregator_namespace(), cpus->aggregators, log_descriptor_};
    gateways = {network_->get_gateway_namespace(), cpus->gateways, log_descriptor_};
  }
  if (scenario_.aggregators.store == StoreKind::postgres) {
    ProcessEnvironment database{.cpus = gateways.cpus, .log_descriptor = log_descriptor_};
    database.cpus.insert(database.cpus.end(), aggregators.cpus.begin(), aggregators.cpus.end());
    database_ = std::make_unique<PostgresCluster>(scenario_.aggregators, database,
                                                  options_.launch.run_directory);
    if (Status status = database_->start_servers(options_.output_directory); !status) {
      return status;
    }
    options_.launch.database = database_->get_connection_string();
  }
  nodes_ = make_nodes(scenario_, options_, shard_count, aggregators, gateways);
  fmt::print(stderr, "Starting {} aggregator and {} gateway processes.\n",
             nodes_.aggregators.size(), nodes_.gateways.size());
  const auto running_count = std::ranges::count(nodes_.aggregators, 0U, &Node::kill_count);
  if (Status status = start_nodes(
          nodes_.aggregators,
          [&] { return std::cmp_equal(control_.count_ready_aggregators(), running_count); });
      !status) {
    return status;
  }
  const Instant start = read_clock();
  Status status = start_nodes(nodes_.gateways, [&] {
    return control_.count_ready_gateways() == scenario_.gateways.size();
  });
  metadata_.counters["gateway_start_seconds"] = to_seconds(read_clock() - start);
  return status && database_ ? database_->wait_for_replica() : status;
}

Status Orchestrator::start_nodes(std::vector<Node>& nodes, const std::function<bool()>& are_ready) {
  for (Node& node : nodes) {
    if (Status status = node.restart_if_due(); !status) {
      return status;
    }
  }
  const Instant deadline = read_clock() + kReadyTimeout;
  while (!are_ready()) {
    for (const Status& status : {check_nodes_running(nodes_.aggregators),
                                 check_nodes_running(nodes), sleep_interruptibly()}) {
      if (!status) {
        return status;
      }
    }
    if (read_clock() > deadline) {
      return Error{ErrorCode::timeout,
                   fmt::format("only {} aggregators and {} gateways were ready after {} s",
                               control_.count_ready_aggregators(), control_.count_ready_gateways(),
                               to_seconds(kReadyTimeout))};
    }
  }
  return {};
}

void Orchestrator::run_load() {
  const Instant origin = read_clock() + kStartNotice;
  if (network_) {
    network_->set_origin(origin);
  }
  control_.set_start_time(origin);
  const Duration softirq_before = read_machine_time(CpuState::softirq);
  const Duration steal_before = read_machine_time(CpuState::steal);
  const Status status = start_competing_flows(origin);
  DatabaseEvents database_events(scenario_, origin, database_.get(), metadata_.database_outages);
  record_failure(status ? watch_load(origin, database_events) : status);
  metadata_.softirq_ns =
      static_cast<std::uint64_t>((read_machine_time(CpuState::softirq) - softirq_before).count());
  metadata_.counters["steal_seconds"] =
      to_seconds(read_machine_time(CpuState::steal) - steal_before);

  for (CompetingFlow& flow : competing_flows_) {
    flow.report_goodput(scenario_, metadata_);
  }
  competing_flows_.clear();
  record_failure(stop_nodes(nodes_.gateways));
  record_failure(database_events.finish_current_event());
  record_failure(stop_nodes(nodes_.aggregators));
  if (scenario_.aggregators.has_sql_store()) {
    record_failure(record_all_ledger_rows(options_.launch));
  }
  if (network_) {
    network_->stop(metadata_);
  }
}

Status Orchestrator::start_competing_flows(Instant origin) {
  for (const std::uint32_t gateway : options_.competing_gateways) {
    Result<CompetingFlow> flow = CompetingFlow::start(
        scenario_, network_.value(), gateway, options_.competing_congestion_control, origin);
    if (!flow) {
      return flow.error();
    }
    competing_flows_.push_back(*std::move(flow));
  }
  return {};
}

Status Orchestrator::watch_load(Instant origin, DatabaseEvents& database_events) {
  ProcessEvents events(scenario_, options_.launch, origin, nodes_, metadata_.copy_losses);
  const Duration progress_interval = from_seconds(2 * scenario_.time_dilation);
  Duration next_progress = progress_interval;
  while (true) {
    for (const Status& status :
         {sleep_interruptibly(std::min(events.get_next_time(), database_events.get_next_time())),
          check_nodes_running(nodes_.aggregators), check_nodes_running(nodes_.gateways),
          events.apply_due_actions(), database_events.apply_due_actions()}) {
      if (!status) {
        return status;
      }
    }
    const Duration time = read_clock() - origin;
    if (time >= next_progress) {
      print_progress(time);
      next_progress += progress_interval;
    }
    const bool is_drained = control_.count_finished_gateways() == scenario_.gateways.size() &&
                            database_events.is_finished();
    if (time >= scenario_.duration + (is_drained ? 0s : scenario_.drain_timeout)) {
      return {};
    }
  }
}

void Orchestrator::print_progress(Duration time) const {
  fmt::print(stderr, "{:5.0f} s of {:g} s: {} messages confirmed{}\n",
             to_seconds(time) / scenario_.time_dilation,
             to_seconds(scenario_.duration) / scenario_.time_dilation,
             control_.count_confirmed_messages(), time > scenario_.duration ? ", draining" : "");
}

void Orchestrator::record_failure(const Status& status) {
  if (!status) {
    metadata_.invalid_reasons.push_back(status.error().message);
  }
}

}  // namespace pullwire::lab
