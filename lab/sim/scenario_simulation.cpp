#include "lab/sim/scenario_simulation.hpp"

#include <fmt/core.h>

#include <deque>

#include "lab/load/member_drain.hpp"
#include "lab/load/workload.hpp"
#include "lab/sim/scenario_applications.hpp"
#include "lab/sim/scenario_database.hpp"

namespace pullwire::sim {
namespace {

/// Without `cold_start`, the gateways start this long before t=0.
constexpr Duration kLeadTime = 3s;
constexpr Duration kAuditInterval = 5ms;
constexpr Duration kExitPollInterval = 5ms;

class ScenarioSimulation {
 public:
  ScenarioSimulation(const lab::Scenario& scenario, const SimulationOptions& options)
      : scenario_(scenario),
        interval_(from_seconds(to_seconds(lab::kTimelineInterval) * scenario.time_dilation)),
        network_scenario_(options.hostile_sender ? add_hostile_gateway(scenario) : scenario),
        environment_(network_scenario_, options.host_model, get_lead_time()),
        ledger_(scenario),
        database_(environment_, scenario, ledger_) {
    environment_.set_trace_level(options.trace_level);
    DeploymentOptions deployment = options.deployment;
    deployment.max_message_size = lab::Workload(scenario).get_max_size();
    create_aggregators(deployment);
    for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
      gateways_.emplace_back(environment_, scenario,
                             make_sender_config(scenario, deployment, gateway), ledger_);
    }
    if (options.hostile_sender) {
      hostile_host_.emplace(environment_, network_scenario_, deployment, *options.hostile_sender);
    }
  }

  SimulationResult run_scenario() {
    start_processes();
    for (const lab::Event& event : scenario_.events) {
      schedule_process_event(event);
    }
    database_.schedule_events();
    run_until({});
    for (Aggregator& aggregator : aggregators_) {
      aggregator.take_handshake_count();
    }
    Duration time{};
    for (std::uint32_t interval = 0; !environment_.get_violation() && !is_finished(time) &&
                                     time < scenario_.duration + scenario_.drain_timeout;
         ++interval) {
      time += interval_;
      run_until(time);
      sample_aggregators(interval);
    }
    SimulationResult result = collect_result();
    if (is_finished(time)) {
      close_gateways();
    }
    if (const auto& violation = environment_.get_violation()) {
      result.metadata.invalid_reasons.push_back(*violation);
    }
    return result;
  }

 private:
  Duration get_lead_time() const {
    return from_seconds(to_seconds(kLeadTime) * scenario_.time_dilation);
  }

  void run_until(Duration time) {
    environment_.get_loop().run_until(environment_.get_origin() + time);
  }

  void create_aggregators(const DeploymentOptions& deployment) {
    for (std::uint32_t receiver = 0; receiver < count_receiver_hosts(scenario_); ++receiver) {
      const std::shared_ptr<ApplicationStore> store = database_.open_store(receiver);
      ReceiverHostConfig config = make_receiver_config(scenario_, deployment, receiver);
      config.shared_store = store;
      config.audit_interval = kAuditInterval;
      config.core_count = scenario_.costs.member_core_count;
      config.steal_fraction = scenario_.costs.steal_fraction;
      config.database_server = database_.find_server();
      if (config.database_server != nullptr) {
        config.traits = {.is_transactional = true,
                         .partition_count = BatchWorker::kCountPerConsumer};
      }
      if (scenario_.aggregators.lane_count != 0) {
        config.member = {config.name,
                         {to_string(make_receiver_address(receiver, deployment.uses_ipv6))}};
      }
      database_.add_client(
          aggregators_.emplace_back(environment_, scenario_, config, ledger_, store.get()));
    }
    socket_drop_counts_.resize(aggregators_.size());
  }

  template <typename Host>
  void check_start(const Host& host, const Status& status) {
    if (!status) {
      environment_.report_violation(
          fmt::format("{} did not start: {}", host.get_config().name, status.error().message));
    }
  }

  void start_host(SenderHost& host) { check_start(host, host.start_process()); }

  /// A member that cannot join while the database is away tries again, as under a service manager.
  void start_host(ReceiverHost& host) {
    const Status status = host.start_process();
    if (!status && status.error().code == ErrorCode::storage && host.get_config().member) {
      environment_.get_loop().schedule_after(lab::kDrainPollInterval,
                                             [this, &host] { start_after_exit(host); });
    } else {
      check_start(host, status);
    }
  }

  void start_processes() {
    const lab::AggregatorSpec& spec = scenario_.aggregators;
    for (Aggregator& aggregator : aggregators_) {
      ReceiverHost& host = aggregator.get_host();
      if (host.get_config().index % spec.count < spec.count_initial_members()) {
        start_host(host);
      } else {
        ++kill_counts_[&host];
      }
    }
    SeededSource random = environment_.make_random();
    for (Gateway& gateway : gateways_) {
      const Duration lead_time = get_lead_time();
      environment_.schedule_at(
          scenario_.cold_start ? 0s : random.draw_duration(-lead_time, -lead_time * 5 / 6),
          [this, &gateway] { start_host(gateway.get_host()); });
    }
  }

  /// The links, the workload and the consumer model apply the other kinds by themselves.
  void schedule_process_event(const lab::Event& event) {
    for (const std::uint32_t index : event.aggregators) {
      ReceiverHost& host = aggregators_[index].get_host();
      if (event.kind == lab::EventKind::pause_aggregator) {
        schedule_pause(event, host.get_process());
      } else if (event.kind == lab::EventKind::kill_aggregator) {
        schedule_kill(event, host, [] {});
      } else if (event.kind == lab::EventKind::stop_aggregator) {
        schedule_stop(event, host);
      } else if (event.kind == lab::EventKind::add_member) {
        environment_.schedule_at(event.at, [this, &host] { end_stop(host); });
      } else if (event.kind == lab::EventKind::remove_member) {
        environment_.schedule_at(event.at, [this, &event, &host] {
          drain_member(host, event.at + lab::kMemberDrainTimeout);
        });
      }
    }
    for (const std::uint32_t index : event.gateways) {
      SenderHost& host = gateways_[index].get_host();
      if (event.kind == lab::EventKind::pause_gateways) {
        schedule_pause(event, host.get_process());
      } else if (event.kind == lab::EventKind::kill_gateways) {
        schedule_kill(event, host, [this, &event, index] { record_copy_loss(event, index); });
      }
    }
  }

  void schedule_pause(const lab::Event& event, Process& process) {
    environment_.schedule_at(event.at, [&process] { process.pause(); });
    if (event.length) {
      environment_.schedule_at(event.get_end(), [&process] { process.resume(); });
    }
  }

  template <typename Host>
  void schedule_kill(const lab::Event& event, Host& host, const Callback& handle_kill) {
    const auto image = std::make_shared<lab::DiskImage>();
    if (event.disk == lab::DiskState::stale) {
      environment_.schedule_at(event.at - scenario_.stale_age,
                               [&host, image] { *image = host.get_disk().take_snapshot(); });
    }
    environment_.schedule_at(event.at, [this, &event, &host, image, handle_kill] {
      ++kill_counts_[&host];
      host.kill_process();
      if (event.disk != lab::DiskState::kept) {
        host.get_disk().restore_snapshot(*image);
      }
      handle_kill();
    });
    if (event.length) {
      environment_.schedule_at(event.get_end(), [this, &host] {
        if (--kill_counts_[&host] == 0) {
          start_host(host);
        }
      });
    }
  }

  void begin_stop(ReceiverHost& host) {
    ++kill_counts_[&host];
    if (host.get_process().is_alive()) {
      host.begin_drain(lab::kAggregatorCloseTimeout);
    }
  }

  void end_stop(ReceiverHost& host) {
    --kill_counts_[&host];
    start_after_exit(host);
  }

  void schedule_stop(const lab::Event& event, ReceiverHost& host) {
    environment_.schedule_at(event.at, [this, &host] { begin_stop(host); });
    if (event.length) {
      environment_.schedule_at(event.get_end(), [this, &host] { end_stop(host); });
    }
  }

  /// Stops the member once it carries nothing, or at `deadline`.
  void drain_member(ReceiverHost& host, Duration deadline) {
    const ReceiverHostConfig& config = host.get_config();
    const Result<bool> is_drained = lab::advance_drain(*config.shared_store, config.name);
    if (!(is_drained && *is_drained) && environment_.get_elapsed() < deadline) {
      environment_.get_loop().schedule_after(
          lab::kDrainPollInterval, [this, &host, deadline] { drain_member(host, deadline); });
    } else if (is_drained) {
      begin_stop(host);
    } else {
      environment_.report_violation(
          fmt::format("the drain of {} failed: {}", config.name, is_drained.error().message));
    }
  }

  /// A close may take longer than its event.
  void start_after_exit(ReceiverHost& host) {
    if (host.is_draining()) {
      environment_.get_loop().schedule_after(kExitPollInterval,
                                             [this, &host] { start_after_exit(host); });
    } else if (kill_counts_[&host] == 0 && !host.get_process().is_alive()) {
      start_host(host);
    }
  }

  void record_copy_loss(const lab::Event& event, std::uint32_t gateway) {
    if (scenario_.durable && event.disk == lab::DiskState::kept && event.length) {
      return;
    }
    // A message that was accepted shortly before the snapshot may be missing from it.
    const Duration commit_time = 4 * environment_.get_host_model().disk_delay.high;
    const bool is_stale = scenario_.durable && event.disk == lab::DiskState::stale && event.length;
    const Duration accepted_from = is_stale ? event.at - scenario_.stale_age - commit_time : 0s;
    copy_losses_.push_back({gateway, accepted_from.count(), event.at.count()});
    gateways_[gateway].abandon_accepted_messages();
  }

  bool is_finished(Duration time) const {
    return time >= scenario_.duration && std::ranges::all_of(gateways_, &Gateway::is_finished);
  }

  void sample_aggregators(std::uint32_t interval) {
    for (std::uint32_t receiver = 0; receiver < aggregators_.size(); ++receiver) {
      ReceiverHost& host = aggregators_[receiver].get_host();
      const std::uint64_t drop_count = host.get_socket_drop_count();
      samples_.push_back(
          {.interval = interval,
           .aggregator = receiver % scenario_.aggregators.count,
           .socket_drops = drop_count - std::exchange(socket_drop_counts_[receiver], drop_count),
           .unconsumed_bytes = host.take_peak_unconsumed_bytes(),
           .handshakes = aggregators_[receiver].take_handshake_count()});
      host.trace_statistics();
    }
  }

  SimulationResult collect_result() {
    SimulationResult result{.records = ledger_.copy_records(),
                            .metadata = {.simulated = true,
                                         .time_dilation = scenario_.time_dilation,
                                         .copy_losses = copy_losses_,
                                         .database_outages = database_.get_outages()}};
    result.records.samples = samples_;
    add_link_measurements(result);
    std::map<std::string, double>& counters = result.metadata.counters;
    const auto add_counter = [&](const char* name, std::uint64_t value) {
      counters[name] += static_cast<double>(value);
    };
    for (Gateway& gateway : gateways_) {
      result.records.gateways.push_back(gateway.get_totals());
      std::ranges::copy(gateway.get_reconnects(), std::back_inserter(result.records.reconnects));
      if (const SenderHost& host = gateway.get_host(); host.get_process().is_alive()) {
        add_counter("retransmitted_bytes",
                    host.get_core().get_statistics(host.read_clock()).retransmitted_bytes);
      }
    }
    for (Aggregator& aggregator : aggregators_) {
      if (aggregator.get_host().get_process().is_alive()) {
        for (const auto& [name, value] :
             list_counters(aggregator.get_host().collect_statistics())) {
          add_counter(name, value);
        }
      }
    }
    add_connect_time(counters);
    add_cost_counters(counters);
    add_counter("simulator_events", environment_.get_loop().get_event_count());
    return result;
  }

  void add_cost_counters(std::map<std::string, double>& counters) {
    DatabaseServer* server = database_.find_server();
    if (server != nullptr) {
      counters["database_cpu_seconds"] = to_seconds(server->get_processor().get_used_time());
    }
    for (Aggregator& aggregator : aggregators_) {
      if (const Processor* processor = aggregator.get_host().find_processor()) {
        counters["member_cpu_seconds"] += to_seconds(processor->get_used_time());
      }
      if (server != nullptr) {
        counters["failed_appends"] += static_cast<double>(aggregator.get_repeat_count());
      }
    }
  }

  void add_connect_time(std::map<std::string, double>& counters) const {
    std::vector<Duration> times;
    std::ranges::transform(gateways_, std::back_inserter(times), &Gateway::get_connect_time);
    std::ranges::sort(times);
    const Duration time = times[(times.size() * 99 + 99) / 100 - 1];
    if (scenario_.cold_start && time != Duration::max()) {
      counters["connect_p99_seconds"] = to_seconds(time);
    }
  }

  void add_link_measurements(SimulationResult& result) {
    const lab::Network& network = environment_.get_fabric().get_network();
    for (std::uint32_t aggregator = 0; aggregator < scenario_.aggregators.count; ++aggregator) {
      std::uint32_t interval = 0;
      for (const lab::IngressCounters& counters : network.get_ingress_timeline(aggregator)) {
        result.records.samples.push_back(
            {.interval = interval++,
             .aggregator = aggregator,
             .ingress_packets = counters.packets,
             .ingress_bytes = counters.bytes,
             .buffer_drops = counters.drops + counters.trims,
             .unscheduled_drops = counters.unscheduled_drops,
             .ingress_queue_max_ns = static_cast<std::uint64_t>(counters.max_queue_delay.count())});
      }
    }
    const lab::AccessCounters up = network.sum_access_counters(lab::Direction::up);
    const lab::AccessCounters down = network.sum_access_counters(lab::Direction::down);
    result.metadata.return_packets = down.packets;
    result.metadata.return_bytes = down.bytes;
    result.metadata.drops_by_queue = {{"access_up", up.buffer_drops},
                                      {"access_down", down.buffer_drops},
                                      {"random_loss", up.random_losses + down.random_losses},
                                      {"cut", up.cut_drops + down.cut_drops},
                                      {"mtu", up.mtu_drops + down.mtu_drops},
                                      {"nat", down.binding_drops}};
  }

  /// Closes every sender and requires each receiver's budget to become whole.
  void close_gateways() {
    if (hostile_host_) {
      hostile_host_->stop();
    }
    for (Gateway& gateway : gateways_) {
      gateway.get_host().begin_close();
    }
    for (Aggregator& aggregator : aggregators_) {
      aggregator.get_host().expect_whole_budget();
    }
  }

  const lab::Scenario& scenario_;
  Duration interval_;
  lab::Scenario network_scenario_;
  Environment environment_;
  Ledger ledger_;
  ScenarioDatabase database_;
  std::deque<Aggregator> aggregators_;
  std::deque<Gateway> gateways_;
  std::optional<HostileHost> hostile_host_;
  /// The active kill and stop events of each host. Never iterated, so the addresses decide nothing.
  std::map<const Endpoint*, int> kill_counts_;
  std::vector<lab::CopyLoss> copy_losses_;
  std::vector<lab::TimelineSample> samples_;
  std::vector<std::uint64_t> socket_drop_counts_;
};

}  // namespace

SimulationResult simulate_scenario(const lab::Scenario& scenario,
                                   const SimulationOptions& options) {
  return ScenarioSimulation(scenario, options).run_scenario();
}

}  // namespace pullwire::sim
