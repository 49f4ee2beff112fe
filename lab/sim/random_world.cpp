#include "lab/sim/random_world.hpp"

#include "lab/sim/fault_simulation.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kRandomStream = 0x52;
/// In half of this time, a receiver forgets an idle sender.
constexpr Duration kLongDuration = 30min;

lab::PathSpec draw_path(SeededSource& random) {
  const double rate = random.draw_log_uniform(1e6, 1e9);
  return {
      .rtt = random.draw_chance(0.03) ? 600ms : random.draw_log_duration(200us, 150ms),
      .up_bits_per_second = rate,
      .down_bits_per_second = random.draw_chance(0.2) ? random.draw_log_uniform(1e6, 1e9) : rate,
      .backup = random.draw_chance(0.15),
      .buffer = random.draw_log_duration(5ms, 300ms),
      .loss = random.draw_choice({0.0, 0.0, 0.001, 0.02, 0.1}),
      .loss_burst = random.draw_choice({1.0, 3.0}),
      .jitter = random.draw_choice<Duration>({0ms, 1ms, 10ms}),
      .reorder = random.draw_choice({0.0, 0.0, 0.02, 0.3}),
      .reorder_delay = random.draw_choice<Duration>({3ms, 3ms, 100ms}),
      .duplicate = random.draw_choice({0.0, 0.0, 0.05}),
      .corrupt = random.draw_choice({0.0, 0.0, 0.02}),
      .mtu = random.draw_choice({1280U, 1400U, 1500U, 1500U, 9000U})};
}

lab::PathChange draw_path_change(SeededSource& random) {
  switch (random.draw_index(6)) {
    case 0:
      return {.rtt = random.draw_log_duration(1ms, 3s)};
    case 1:
      return {.up_bits_per_second = random.draw_log_uniform(1e5, 1e9)};
    case 2:
      return {.loss = random.draw_log_uniform(0.05, 0.8)};
    case 3:
      return {.reorder = 0.5, .duplicate = 0.5};
    case 4:
      return {.corrupt = 0.3};
    default:
      return {.mtu = random.draw_choice({600U, 1280U, 1400U})};
  }
}

void add_network_fault(SeededSource& random, lab::Scenario& scenario) {
  const std::uint32_t gateway = random.draw_index(scenario.gateways.size());
  const std::size_t path_count = scenario.gateways[gateway].paths.size();
  lab::Event event{
      .kind = random.draw_choice({lab::EventKind::cut_path, lab::EventKind::cut_path,
                                  lab::EventKind::set_path, lab::EventKind::set_path,
                                  lab::EventKind::rebind_path, lab::EventKind::set_link,
                                  lab::EventKind::cross_traffic}),
      .at = random.draw_chance(0.1) ? 0s : random.draw_duration({}, scenario.duration),
      .gateways = {gateway},
      .aggregators = {random.draw_index(scenario.aggregators.count)},
      .path = random.draw_index(path_count),
      .direction = random.draw_choice(
          {lab::CutDirection::both, lab::CutDirection::up, lab::CutDirection::down}),
      .path_changes = {draw_path_change(random)},
      .bits_per_second =
          scenario.aggregators.link_bits_per_second * random.draw_log_uniform(0.05, 1.5)};
  event.length = std::min(draw_fault_length(random, scenario), scenario.duration - event.at);
  if (event.kind == lab::EventKind::rebind_path) {
    event.length.reset();
  } else if (event.kind == lab::EventKind::cross_traffic) {
    // Each foreign packet takes simulation time.
    event.length = std::min(*event.length, from_seconds(1e8 / event.bits_per_second));
  }
  scenario.events.push_back(event);
  if (event.kind == lab::EventKind::cut_path && random.draw_chance(0.4)) {
    for (event.path = 0; event.path < path_count; ++event.path) {
      scenario.events.push_back(event);
    }
  }
}

void add_lasting_faults(SeededSource& random, lab::Scenario& scenario, std::uint32_t gateway) {
  const std::size_t path_count = scenario.gateways[gateway].paths.size();
  const std::uint32_t working_path = random.draw_index(path_count);
  for (std::uint32_t path = 0; path < path_count; ++path) {
    if (random.draw_chance(0.2)) {
      scenario.events.push_back(
          {.kind = path == working_path ? lab::EventKind::set_path : lab::EventKind::cut_path,
           .at = random.draw_chance(0.3) ? 0s : random.draw_duration({}, scenario.duration),
           .gateways = {gateway},
           .path = path,
           .direction = random.draw_choice(
               {lab::CutDirection::both, lab::CutDirection::up, lab::CutDirection::down}),
           .path_changes = {{.mtu = 1280}}});
    }
  }
}

/// Blocks UDP on some paths, from the start or later, for a while or for good.
void add_udp_blocks(SeededSource& random, lab::Scenario& scenario) {
  const double chance = random.draw_choice({0.0, 0.5, 1.0});
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
      const bool is_blocked = random.draw_chance(chance);
      scenario.gateways[gateway].paths[path].block_udp = is_blocked;
      if (random.draw_chance(0.5)) {
        const Duration at = random.draw_duration({}, scenario.duration);
        const Duration length =
            std::min(draw_fault_length(random, scenario), scenario.duration - at);
        scenario.events.push_back(
            {.kind = lab::EventKind::set_path,
             .at = at,
             .length = random.draw_choice<std::optional<Duration>>({std::nullopt, length}),
             .gateways = {gateway},
             .path = path,
             .path_changes = {{.block_udp = !is_blocked}}});
      }
    }
  }
  std::ranges::stable_sort(scenario.events, {}, &lab::Event::at);
}

/// A second address may lead to a receiver with another store. Only a lease then protects the
/// flags, and not from a copy of the outbox.
bool may_have_standby(const WorldConfig& config) {
  return config.receipt_mode >= ReceiptMode::database ||
         (config.receipt_mode == ReceiptMode::memory && config.deployment.hides_standbys &&
          !config.has_clone_host);
}

lab::Scenario draw_scenario(SeededSource& random, const WorldConfig& config, std::uint64_t seed) {
  const std::uint64_t max_size = config.deployment.max_message_size;
  lab::Scenario scenario{
      .name = "random",
      .seed = seed,
      .duration = random.draw_chance(0.005)
                      ? kLongDuration
                      : random.draw_choice<Duration>({300ms, 2s, 2s, 6s, 6s, 60s}),
      .durable = config.has_clone_host || random.draw_chance(0.6),
      .aggregators = {.count = random.draw_choice({1U, 1U, 1U, 2U, 2U, 4U}),
                      .link_bits_per_second = random.draw_log_uniform(5e6, 8e9),
                      .standby = may_have_standby(config) && random.draw_chance(0.7),
                      .link_buffer_bytes = random.draw_choice({64_KiB, 256_KiB, 4_MiB}),
                      .shared_link = random.draw_chance(0.3),
                      .trimming = random.draw_chance(0.3),
                      .memory_budget_bytes = max_size * random.draw_choice({1U, 2U, 4U, 64U})}};
  scenario.gateways.resize(random.draw_choice({1U, 1U, 2U, 3U, 5U}) +
                           (config.has_clone_host ? 1 : 0));
  const std::uint64_t send_buffer = max_size * random.draw_choice({1U, 3U, 16U});
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    scenario.gateways[gateway].send_buffer_bytes =
        get_world_variant(seed) == WorldVariant::none ? send_buffer : 16_MiB;
    for (std::uint32_t count = random.draw_between(1, 3); count > 0; --count) {
      scenario.gateways[gateway].paths.push_back(draw_path(random));
    }
    add_lasting_faults(random, scenario, gateway);
  }
  for (std::uint32_t count = random.draw_choice({0U, 2U, 6U, 20U}); count > 0; --count) {
    add_network_fault(random, scenario);
  }
  std::ranges::stable_sort(scenario.events, {}, &lab::Event::at);
  return scenario;
}

/// No seed that is kept as a test without compression is in these ranges.
bool has_compression(std::uint64_t seed) {
  const std::uint64_t index = seed % 1000;
  return (index >= 304 && index < 338) || (index >= 354 && index < 380) ||
         (index >= 640 && index < 677) || (index >= 770 && index < 811);
}

/// Turns the aggregators into one group with lanes.
void add_lanes(SeededSource random, WorldConfig& config) {
  lab::AggregatorSpec& spec = config.scenario.aggregators;
  spec.count = std::max(spec.count, random.draw_choice({1U, 2U, 3U, 5U}));
  spec.standby = config.deployment.has_mutual_standbys = config.deployment.hides_standbys = false;
  spec.group = config.has_one_database = true;
  spec.lane_count = random.draw_choice({1U, 2U, 3U, 8U, 8U});
  spec.seed_member_count = random.draw_between(1, std::min(spec.count, 2U));
  config.receipt_mode = random.draw_choice(
      {ReceiptMode::database, ReceiptMode::transaction, ReceiptMode::transaction});
  // A new outbox takes the store of a seed, so a seed must have the right one.
  if (spec.count > spec.seed_member_count && random.draw_chance(0.3)) {
    config.foreign_store_receiver = spec.count - 1;
  }
  if (!config.scenario.durable) {
    config.deployment.outbox_name = "ledger";
  }
}

}  // namespace

bool has_priorities(std::uint64_t seed) {
  // No seed that is kept as a test without priorities is in these ranges.
  const std::uint64_t index = seed % 1000;
  return seed % 1'000'000 >= kFirstPrioritySeed || (index >= 543 && index < 570) ||
         (index >= 730 && index < 750) || (index >= 785 && index < 795) ||
         (index >= 840 && index < 854) || (index >= 905 && index < 915);
}

bool has_lanes(std::uint64_t seed) {
  // No seed that is kept as a test without lanes is in these ranges.
  const std::uint64_t index = seed % 1000;
  return (seed >= kFirstLaneSeed && seed < kFirstRevertSeed) || (index >= 470 && index < 490) ||
         (index >= 780 && index < 800) || (index >= 900 && index < 920) ||
         (index >= 926 && index < 950);
}

Duration draw_fault_length(SeededSource& random, const lab::Scenario& scenario) {
  if (scenario.duration == kLongDuration && random.draw_chance(0.2)) {
    return kLongDuration / 2;
  }
  return random.draw_chance(0.15) ? random.draw_duration(3s, 45s)
                                  : random.draw_log_duration(2ms, 3s);
}

WorldVariant get_world_variant(std::uint64_t seed) {
  const std::uint64_t percentile = seed % 1000 / 10;
  return percentile == 96   ? WorldVariant::reply_backlog
         : percentile == 97 ? WorldVariant::slow_syncs
                            : WorldVariant::none;
}

WorldConfig draw_world_config(std::uint64_t seed) {
  SeededSource random(seed, {kRandomStream});
  WorldConfig config{
      .deployment = {.shard_count = random.draw_between(1, 3),
                     .socket_buffer = random.draw_choice({256_KiB, 16_MiB}),
                     .standing_credit = random.draw_choice<std::optional<std::uint64_t>>(
                         {std::nullopt, std::nullopt, 0, 16_MiB}),
                     .max_message_size = random.draw_choice({4_KiB, 32_KiB, 32_KiB, 256_KiB}),
                     .uses_ipv6 = random.draw_chance(0.3),
                     .hides_standbys = random.draw_chance(0.2),
                     .outbox_name = random.draw_choice({"", "ledger"}),
                     .max_delivery_count = random.draw_choice<std::optional<std::uint32_t>>(
                         {std::nullopt, std::nullopt, std::nullopt, 1, 4})},
      .host_model = {.sender_tick = random.draw_choice<Duration>({10us, 50us, 1ms}),
                     .receiver_tick = random.draw_choice<Duration>({20us, 250us, 2ms}),
                     .disk_delay = {50us, random.draw_log_duration(200us, 100ms)},
                     .memory_store_delay = {1us, random.draw_log_duration(10us, 20ms)},
                     .log_options = {.min_checkpoint_offset = random.draw_choice({2_KiB, 64_KiB}),
                                     .retained_file_size = 64_KiB}},
      .receipt_mode = random.draw_choice({ReceiptMode::memory, ReceiptMode::directory,
                                          ReceiptMode::directory, ReceiptMode::database,
                                          ReceiptMode::transaction, ReceiptMode::transaction}),
      .has_one_database = random.draw_chance(0.6),
      .has_clone_host = random.draw_chance(0.2),
      .has_compression = has_compression(seed)};
  config.scenario = draw_scenario(random, config, seed);
  const lab::AggregatorSpec& aggregators = config.scenario.aggregators;
  config.deployment.has_mutual_standbys = config.receipt_mode >= ReceiptMode::database &&
                                          config.has_one_database && aggregators.count > 1 &&
                                          random.draw_chance(aggregators.standby ? 0.3 : 0.7);
  if (config.deployment.has_mutual_standbys && !aggregators.standby && random.draw_chance(0.5)) {
    config.deployment.has_mutual_standbys = false;
    config.scenario.aggregators.group = true;
    if (!config.scenario.durable) {
      config.deployment.outbox_name = "ledger";
    }
  }
  if (has_lanes(seed)) {
    add_lanes({seed, {kRandomStream, 1}}, config);
  }
  config.deployment.uses_tcp = random.draw_chance(0.4);
  if (config.deployment.uses_tcp) {
    add_udp_blocks(random, config.scenario);
  }
  config.scenario.aggregators.ingress_rule = random.draw_chance(0.4);
  config.scenario.aggregators.ingress_action = random.draw_choice(
      {lab::IngressAction::trim, lab::IngressAction::drop, lab::IngressAction::none});
  config.scenario.aggregators.ingress_threshold = random.draw_choice({0.0, 0.02, 0.5});
  if (has_priorities(seed)) {
    config.scenario.load.urgent_fraction = random.draw_choice({0.02, 0.3, 0.9});
  }
  return config;
}

}  // namespace pullwire::sim
