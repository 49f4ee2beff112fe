#include "lab/sim/fault_simulation.hpp"

#include <bit>

#include "lab/sim/backlog_oracle.hpp"
#include "lab/sim/configuration_simulation.hpp"
#include "lab/sim/fault_injector.hpp"
#include "lab/sim/lane_oracle.hpp"
#include "lab/sim/member_list_faults.hpp"
#include "lab/sim/random_world.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kRandomStream = 0x53;
constexpr std::uint64_t kMaxBytesPerSender = 1_MiB;

ConsumerBehavior draw_behavior(SeededSource& random) {
  return {.hold_time = {{}, random.draw_choice<Duration>({0ms, 2ms, 50ms, 500ms})},
          .receive_timeout = random.draw_choice<Duration>({0ms, 10ms, 1s, 1s}),
          .batch_size = random.draw_choice({1U, 3U, 256U}),
          .batch_interval = random.draw_choice<Duration>({100us, 1ms, 20ms}),
          .reject_fraction = random.draw_choice({0.0, 0.05, 0.7}),
          .release_probability = random.draw_choice({0.0, 0.0, 0.05, 0.4}),
          .max_release_delay = random.draw_choice<Duration>({0ms, 0ms, 300ms}),
          .release_after_commit_probability = random.draw_choice({0.0, 0.2}),
          .report_delay = random.draw_choice<Duration>({0ms, 50ms, 2s})};
}

PlannedMessage draw_message(SeededSource& random, const WorldConfig& config,
                            double unordered_fraction) {
  const auto max_size = static_cast<std::uint32_t>(config.deployment.max_message_size);
  const auto size = static_cast<std::uint32_t>(random.draw_log_uniform(1, max_size));
  return {.size = random.draw_chance(0.1) ? random.draw_choice({0U, max_size}) : size,
          .aggregator = random.draw_index(config.scenario.aggregators.count_connections()),
          .is_ordered = !random.draw_chance(unordered_fraction)};
}

void draw_message_options(SeededSource& random, double withdrawn_fraction,
                          PlannedMessage& message) {
  constexpr std::uint32_t kHeadersSize = 40;
  if (random.draw_chance(withdrawn_fraction)) {
    (random.draw_chance(0.5) ? message.cancel_delay : message.lifetime) =
        random.draw_chance(0.1) ? 0s : random.draw_log_duration(1ms, 3s);
  }
  if (withdrawn_fraction > 0 && message.size >= kHeadersSize && random.draw_chance(0.3)) {
    message.size -= kHeadersSize;
    const auto trace_id = random.draw_value<std::uint32_t>();
    message.headers = {{trace_id % 2 == 0 ? "known" : kNewerHeader, "", true},
                       {"trace-id", std::to_string(trace_id)}};
  }
}

bool has_reverts(std::uint64_t seed) {
  return seed >= kFirstRevertSeed || (seed % 1000 >= 720 && seed % 1000 < 800);
}

/// No seed that is kept as a test is in these ranges.
bool has_batch_claims(std::uint64_t seed) {
  const std::uint64_t index = seed % 1000;
  return (index >= 622 && index < 677) || (index >= 760 && index < 811) ||
         (seed >= 100'000'000 && index >= 500);
}

void schedule_load(SeededSource& random, SeededSource& feature_random, World& world,
                   ObservedSender& sender) {
  const double withdrawn_fraction = feature_random.draw_choice({0.0, 0.0, 0.0, 0.2, 0.8});
  const double unordered_fraction = random.draw_choice({0.0, 0.0, 0.3, 1.0});
  sender.set_acknowledgement_delay(random.draw_choice<Duration>({0ms, 0ms, 20ms, 1s}));
  sender.set_report_delay(random.draw_choice<Duration>({0ms, 20ms, 1s}));
  // Drawing it would change the other choices of the seeds that are kept as tests.
  // After a revert, only the tag identifies a message.
  const std::uint64_t seed = world.get_config().scenario.seed;
  sender.set_resubmission_count(seed % 3 == 0 && !has_reverts(seed) ? 20 : 0);
  std::uint64_t byte_count = 0;
  Duration time{};
  for (std::uint32_t count = random.draw_choice({3U, 3U, 30U, 30U, 100U, 300U, 1000U});
       count > 0 && byte_count < kMaxBytesPerSender; --count) {
    if (random.draw_chance(0.3)) {
      time = random.draw_duration({}, world.get_config().scenario.duration);
    }
    PlannedMessage message = draw_message(random, world.get_config(), unordered_fraction);
    draw_message_options(feature_random, withdrawn_fraction, message);
    if (const double fraction = world.get_config().scenario.load.urgent_fraction;
        fraction != 0 && feature_random.draw_chance(fraction)) {
      message.priority = Priority::high;
    }
    byte_count += message.size;
    world.get_environment().schedule_at(time, [&sender, message] { sender.send_message(message); });
  }
}

void schedule_burst(World& world, Duration time, std::uint32_t message_count) {
  world.get_environment().schedule_at(time, [&world, message_count] {
    for (std::uint32_t index = 0; index < message_count; ++index) {
      world.get_senders().front().send_message({.size = 200});
    }
  });
}

void schedule_variant(SeededSource& random, World& world, WorldVariant variant) {
  const WorldConfig& config = world.get_config();
  Environment& environment = world.get_environment();
  if (variant == WorldVariant::reply_backlog) {
    schedule_burst(world, config.scenario.duration, 5000);
  } else if (variant == WorldVariant::slow_syncs) {
    schedule_burst(world, random.draw_duration({}, config.scenario.duration), 400);
    environment.set_disk_delay({50us, 1s});
    environment.schedule_at(config.scenario.duration, [&environment, &config] {
      environment.set_disk_delay(config.host_model.disk_delay);
    });
  }
}

/// Restarts some gateways of a group without its last member.
void schedule_member_removals(SeededSource random, World& world) {
  const lab::Scenario& scenario = world.get_config().scenario;
  for (std::uint32_t index = 0; index < world.get_senders().size(); ++index) {
    if (scenario.aggregators.group && random.draw_chance(0.5)) {
      world.get_environment().schedule_at(
          random.draw_duration({}, scenario.duration), [&world, index] {
            SenderHost& host = world.get_senders()[index].get_host();
            world.get_environment().trace("S{} removes the last member", index);
            host.remove_last_member();
            if (host.get_process().is_alive() && !host.is_closing()) {
              world.kill_sender(index);
              world.start_sender(index);
            }
          });
    }
  }
}

void trace_world(World& world) {
  const WorldConfig& config = world.get_config();
  const lab::AggregatorSpec& spec = config.scenario.aggregators;
  Environment& environment = world.get_environment();
  environment.trace(
      "world: durable={} receipt_mode={} aggregators={} standby={} shards={} link_mbit={:.0f} "
      "memory_budget={} max_message_size={} standing_credit={} clone={} hides_standbys={} "
      "one_database={} outbox_name={} max_delivery_count={} healing at {:.3f}",
      config.scenario.durable, static_cast<int>(config.receipt_mode), spec.count, spec.standby,
      config.deployment.shard_count, spec.link_bits_per_second / 1e6, spec.memory_budget_bytes,
      config.deployment.max_message_size,
      config.deployment.standing_credit ? std::to_string(*config.deployment.standing_credit)
                                        : "default",
      config.has_clone_host, config.deployment.hides_standbys, config.has_one_database,
      config.deployment.outbox_name, config.deployment.max_delivery_count.value_or(0),
      to_seconds(config.scenario.duration));
  if (spec.lane_count != 0) {
    environment.trace("lanes={} seeds={} foreign_store={}", spec.lane_count,
                      spec.count_seed_members(), config.foreign_store_receiver.has_value());
  }
  for (std::size_t gateway = 0; gateway < config.scenario.gateways.size(); ++gateway) {
    for (const lab::PathSpec& path : config.scenario.gateways[gateway].paths) {
      environment.trace(
          "S{} path: rtt={:.4f} mbit={:.1f}/{:.1f} buffer={:.3f} loss={} reorder={} mtu={} "
          "backup={}",
          gateway, to_seconds(path.rtt), path.up_bits_per_second / 1e6,
          path.down_bits_per_second / 1e6, to_seconds(path.buffer), path.loss, path.reorder,
          path.mtu, path.backup);
    }
  }
  for (const lab::Event& event : config.scenario.events) {
    environment.trace("S{} path {}: {} direction={} during [{:.3f}, {:.3f})", event.gateways[0],
                      event.path, to_string(event.kind), static_cast<int>(event.direction),
                      to_seconds(event.at), to_seconds(event.get_end()));
  }
}

/// A packet keeps the departure time that it got at a degraded rate, up to minutes ahead.
void drain_ingress_queues(World& world) {
  Environment& environment = world.get_environment();
  Duration delay{};
  for (std::uint32_t index = 0; index < world.get_config().scenario.aggregators.count; ++index) {
    lab::IngressLink& link = environment.get_fabric().get_network().get_ingress_link(index);
    delay = std::max(delay, link.measure_queue_delay(environment.get_loop().get_time()));
  }
  world.run_for(delay);
}

void count_observations(World& world, std::map<std::string, std::uint64_t>& counts) {
  for (const lab::Event& event : world.get_config().scenario.events) {
    ++counts[fmt::format("fault.{}", to_string(event.kind))];
  }
  for (const MessageHistory& message : world.get_messages()) {
    ++counts[fmt::format("outcome.{}", message.outcome ? to_string(*message.outcome) : "none")];
    if (message.outcome && message.sender == 0 && counts.contains("fault.revert_sender")) {
      ++counts[fmt::format("reverted_sender.{}", to_string(*message.outcome))];
    }
    if (message.outcome && message.is_withdrawn(*message.outcome_time)) {
      ++counts[fmt::format("withdrawn.{}", to_string(*message.outcome))];
    }
    counts["unknown_without_hand_over"] +=
        message.outcome == Outcome::unknown && message.handed_count == 0 ? 1 : 0;
    counts["flagged_first_hand_overs"] += message.handed_count == 1 ? message.flagged_count : 0;
    counts["repeated_hand_overs"] += std::max(message.handed_count, 1U) - 1;
  }
  for (ObservedSender& sender : world.get_senders()) {
    for (const EventKind kind :
         {EventKind::disconnected, EventKind::writable, EventKind::storage_failed,
          EventKind::receipts_lost, EventKind::outbox_behind}) {
      counts[fmt::format("event.{}", to_string(kind))] += sender.get_event_count(kind);
    }
  }
  for (const ObservedReceiver& receiver : world.get_receivers()) {
    counts["fenced_transactions"] += receiver.get_fenced_count();
  }
  counts["simulator_events"] += world.get_environment().get_loop().get_event_count();
}

WorldConfig draw_traced_config(std::uint64_t seed, TraceLevel trace_level) {
  WorldConfig config = draw_world_config(seed);
  config.trace_level = trace_level;
  return config;
}

/// A world with its load and its faults scheduled. Two runs of one seed pass through equal states,
/// so a run that has stopped early is a snapshot of the other's memory.
struct FaultRun {
  FaultRun(std::uint64_t seed, TraceLevel trace_level);

  /// A reverted sender uses the objects of its snapshot, so these outlive `world`.
  std::vector<std::unique_ptr<FaultRun>> snapshots;
  World world;
  SeededSource random;
  FaultResult result;
  FaultInjector injector{world, random, result.counts};
};

FaultRun::FaultRun(std::uint64_t seed, TraceLevel trace_level)
    : world(draw_traced_config(seed, trace_level)), random(seed, {kRandomStream}) {
  trace_world(world);
  ConsumerBehavior behavior = draw_behavior(random);
  // A stream of its own keeps the faults of each seed.
  SeededSource feature_random(seed, {kRandomStream, 1});
  behavior.reply_fraction = feature_random.draw_choice({0.0, 0.0, 0.3, 1.0});
  if (has_batch_claims(seed)) {
    behavior.transaction_size = 16;
    behavior.extends_receipts = seed % 4 != 0;
    behavior.log_seed = seed % 3 != 0 ? std::optional(seed) : std::nullopt;
  }
  if (get_world_variant(seed) == WorldVariant::reply_backlog) {
    behavior.reply_fraction = 1;
    // The application must consume the whole burst within the limit of the final budget check.
    behavior.batch_size = ConsumerBehavior().batch_size;
  }
  for (ObservedReceiver& receiver : world.get_receivers()) {
    receiver.access_behavior() = behavior;
  }
  for (ObservedSender& sender : world.get_senders()) {
    schedule_load(random, feature_random, world, sender);
  }
  schedule_variant(feature_random, world, get_world_variant(seed));
  injector.schedule_faults();
  if (has_reverts(seed)) {
    injector.schedule_reverts(
        {seed, {kRandomStream, 2}}, [this, seed](Duration time) -> FaultInjector& {
          FaultRun& snapshot =
              *snapshots.emplace_back(std::make_unique<FaultRun>(seed, TraceLevel::none));
          snapshot.world.run_for(time);
          return snapshot.injector;
        });
  }
  if (has_lanes(seed)) {
    schedule_list_edits({seed, {kRandomStream, 3}}, world, result.counts);
  } else {
    schedule_member_removals({seed, {kRandomStream, 3}}, world);
  }
}

}  // namespace

FaultResult simulate_faults(std::uint64_t seed, TraceLevel trace_level) {
  if (has_configuration_changes(seed)) {
    return simulate_configurations(seed, trace_level);
  }
  FaultRun run(seed, trace_level);
  auto& [snapshots, world, random, result, injector] = run;
  const WorldConfig& config = world.get_config();
  // A reverted sender has the clocks of its snapshot, by which its messages are younger.
  std::optional<BacklogOracle> backlog_oracle;
  if (!has_reverts(seed)) {
    backlog_oracle.emplace(world);
  }
  std::optional<LaneOracle> lane_oracle;
  if (has_lanes(seed)) {
    lane_oracle.emplace(world);
  }
  world.run_for(config.scenario.duration);

  injector.heal_world();
  if (lane_oracle) {
    retire_members({seed, {kRandomStream, 4}}, world);
  }
  drain_ingress_queues(world);
  for (ObservedSender& sender : world.get_senders()) {
    sender.send_message(draw_message(random, config, 0));
  }
  const Duration max_stall = result.max_stall = world.finish_work();
  if (injector.end_message_failures()) {
    world.finish_work();
  }
  ++result.counts[fmt::format("longest_stall_below_{:02}_s",
                              std::bit_ceil<std::uint64_t>(max_stall / 1s + 1))];
  world.get_environment().trace("the longest stall took {:.1f} s", to_seconds(max_stall));
  if (lane_oracle) {
    lane_oracle->check_convergence();
  }
  world.close_and_check_budgets();
  count_observations(world, result.counts);
  result.violation = world.get_environment().get_violation();
  return result;
}

}  // namespace pullwire::sim
