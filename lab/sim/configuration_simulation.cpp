#include "lab/sim/configuration_simulation.hpp"

#include <ranges>

#include "lab/sim/configuration_hosts.hpp"
#include "lab/sim/host_configs.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kRandomStream = 0x54;
constexpr std::uint32_t kMemberCount = 3;
constexpr std::uint32_t kKeyCount = 4;
constexpr std::array kGroupNames{"ledger", "audit"};
constexpr Duration kPollInterval = 20ms;
constexpr Duration kDrainTimeout = 60s;
/// Exceeds the time for which a group holds its messages at a start.
constexpr Duration kAttachTime = 5s;

lab::Scenario draw_scenario(std::uint64_t seed, SeededSource& random) {
  lab::Scenario scenario;
  scenario.seed = seed;
  scenario.durable = true;
  scenario.aggregators.count = kMemberCount;
  for (int count = 0; count < 2; ++count) {
    scenario.gateways.push_back({.paths = {{.rtt = random.draw_log_duration(1ms, 80ms),
                                            .up_bits_per_second = 1e8,
                                            .down_bits_per_second = 1e8,
                                            .loss = random.draw_choice({0.0, 0.0, 0.03})}}});
  }
  return scenario;
}

class ConfigurationRun {
 public:
  ConfigurationRun(std::uint64_t seed, TraceLevel trace_level);

  FaultResult run_starts();

 private:
  struct Backup {
    lab::DiskImage image;
    OutboxHistory history;
  };

  /// Runs both gateways for `duration`, or until `is_finished` holds. Returns whether it does.
  bool run_until(Duration duration, const std::function<bool()>& is_finished = {});
  void count_fault(const char* name);
  void set_member_state(std::uint32_t index, bool is_alive, bool is_receiving);
  void heal_members();

  std::vector<ResolvedReceiver> draw_receivers(std::uint32_t first_index, std::uint32_t count);
  DestinationConfig draw_group(std::size_t group_index);
  std::vector<DestinationConfig> draw_destinations();
  Submission draw_submission(const std::string& destination, std::uint64_t tag);

  void change_outbox();
  void queue_resubmissions();
  void run_faulty_start();
  /// Runs a copy of the outbox beside the original. Both send the same tags.
  void run_two_copies();
  /// Connects only `destination`, as the error of a refused change advises, and drains it.
  void drain_destination(const DestinationConfig& destination, bool checks_new_tag = true);

  SeededSource random_;
  lab::Scenario scenario_;
  Environment environment_{scenario_, {}, {}};
  bool has_increasing_tags_ = random_.draw_chance(0.8);
  /// These three are chances for each start.
  double rollback_chance_ = random_.draw_choice({0.0, 0.0, 0.25, 0.5});
  double copy_chance_ = random_.draw_choice({0.0, 0.0, 0.0, 0.05, 0.6});
  double direct_chance_ = random_.draw_choice({0.15, 0.4});
  double high_share_ = random_.draw_choice({0.0, 0.3, 0.3, 0.9});
  std::shared_ptr<ApplicationStore> store_ =
      std::make_shared<ApplicationStore>(environment_.make_random());
  ConfigurationOracle oracle_{environment_, has_increasing_tags_};
  std::deque<CommittingMember> members_;
  /// The original, and the host for its copies.
  std::deque<ConfiguredGateway> gateways_;
  std::vector<ResolvedReceiver> receivers_;
  /// By group. A group that has had lanes keeps them.
  std::array<std::uint32_t, kGroupNames.size()> lane_counts_{};
  std::optional<Backup> backup_;
  std::uint64_t last_tag_ = 0;
  FaultResult result_;
};

ConfigurationRun::ConfigurationRun(std::uint64_t seed, TraceLevel trace_level)
    : random_(seed, {kRandomStream}), scenario_(draw_scenario(seed, random_)) {
  environment_.set_trace_level(trace_level);
  const DeploymentOptions options{.outbox_name = random_.draw_chance(0.5) ? "main" : ""};
  environment_.trace("world: increasing_tags={} outbox_name={}", has_increasing_tags_,
                     options.outbox_name);
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    ReceiverHostConfig config = make_receiver_config(scenario_, options, index);
    config.shared_store = store_;
    config.traits.is_transactional = true;
    members_.emplace_back(environment_, std::move(config), *store_, oracle_);
  }
  for (std::uint32_t index = 0; index < scenario_.gateways.size(); ++index) {
    SenderHostConfig config = make_sender_config(scenario_, options, index);
    config.name = make_sender_name(0);
    config.has_increasing_tags = has_increasing_tags_;
    config.max_outbox_size = Outbox().max_size;
    receivers_.clear();
    for (const ConnectionConfig& connection : std::exchange(config.connections, {})) {
      receivers_.push_back(connection.receivers.front());
    }
    gateways_.emplace_back(environment_, std::move(config), oracle_, index != 0);
  }
}

bool ConfigurationRun::run_until(Duration duration, const std::function<bool()>& is_finished) {
  EventLoop& loop = environment_.get_loop();
  for (const Instant end_time = loop.get_time() + duration; !environment_.get_violation();) {
    std::ranges::for_each(gateways_, &ConfiguredGateway::submit_backlog);
    if (is_finished && is_finished()) {
      return true;
    }
    if (loop.get_time() >= end_time) {
      break;
    }
    loop.run_until(std::min(end_time, loop.get_time() + kPollInterval));
  }
  return false;
}

void ConfigurationRun::count_fault(const char* name) {
  environment_.trace("{}", name);
  ++result_.counts[fmt::format("configuration.{}", name)];
}

void ConfigurationRun::set_member_state(std::uint32_t index, bool is_alive, bool is_receiving) {
  environment_.trace("R{} alive={} receiving={}", index, is_alive, is_receiving);
  ReceiverHost& host = members_[index].get_host();
  if (is_alive && !host.get_process().is_alive()) {
    PW_CHECK(host.start_process());
  } else if (!is_alive && host.get_process().is_alive()) {
    host.kill_process();
  }
  members_[index].set_receiving(is_receiving);
}

void ConfigurationRun::heal_members() {
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    set_member_state(index, true, true);
  }
}

std::vector<ResolvedReceiver> ConfigurationRun::draw_receivers(std::uint32_t first_index,
                                                               std::uint32_t count) {
  std::vector<ResolvedReceiver> receivers;
  const std::uint32_t step = random_.draw_between(1, kMemberCount - 1);
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    receivers.push_back(receivers_[(first_index + offset * step) % kMemberCount]);
  }
  return receivers;
}

DestinationConfig ConfigurationRun::draw_group(std::size_t group_index) {
  std::uint32_t& lane_count = lane_counts_.at(group_index);
  if (lane_count == 0 && random_.draw_chance(0.15)) {
    lane_count = random_.draw_between(1, 4);
  }
  const std::uint32_t count = random_.draw_choice({1U, 1U, 2U, 2U, kMemberCount});
  return {kGroupNames.at(group_index), true,
          draw_receivers(random_.draw_index(kMemberCount), count), lane_count};
}

std::vector<DestinationConfig> ConfigurationRun::draw_destinations() {
  std::vector<DestinationConfig> destinations;
  const auto insert_destination = [&](DestinationConfig config) {
    destinations.insert(destinations.begin() + random_.draw_index(destinations.size() + 1),
                        std::move(config));
  };
  for (std::size_t index = 0; index < kGroupNames.size(); ++index) {
    if (random_.draw_chance(index == 0 ? 0.75 : 0.25)) {
      insert_destination(draw_group(index));
    }
  }
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    if (random_.draw_chance(direct_chance_)) {
      const std::uint32_t count = random_.draw_between(1, 2);
      insert_destination({.name = receivers_[index].name,
                          .receivers = draw_receivers(index, count),
                          .is_diagnostic = random_.draw_chance(0.15)});
    }
  }
  return destinations;
}

Submission ConfigurationRun::draw_submission(const std::string& destination, std::uint64_t tag) {
  return {.destination = destination,
          .tag = tag,
          .key = random_.draw_index(kKeyCount),
          .priority = random_.draw_chance(high_share_) ? Priority::high : Priority::normal};
}

void ConfigurationRun::change_outbox() {
  SenderHost& host = gateways_[0].get_host();
  if (host.get_config().outbox_name.empty() && random_.draw_chance(0.15)) {
    count_fault("name_outbox");
    for (ConfiguredGateway& gateway : gateways_) {
      gateway.get_host().set_outbox_name("main");
    }
  }
  if (random_.draw_chance(rollback_chance_)) {
    const Backup backup = random_.draw_chance(0.5) ? backup_.value_or(Backup()) : Backup();
    count_fault(backup.history.accepted.empty() ? "wipe_outbox" : "restore_outbox");
    host.get_disk().restore_snapshot(backup.image);
    oracle_.record_rollback(backup.history);
  } else if (random_.draw_chance(rollback_chance_)) {
    count_fault("back_up_outbox");
    backup_ = {host.get_disk().take_snapshot(), oracle_.get_history()};
  }
}

void ConfigurationRun::queue_resubmissions() {
  for (const std::string& name : gateways_[0].list_destinations()) {
    std::set<std::uint64_t, std::greater<>> tags;
    for (const Submission& submission : oracle_.get_submissions()) {
      if (submission.destination == name) {
        tags.insert(submission.tag);
      }
    }
    for (const std::uint64_t tag : tags | std::views::take(random_.draw_index(3))) {
      gateways_[0].queue_submission(draw_submission(name, tag));
    }
  }
}

void ConfigurationRun::run_faulty_start() {
  const auto draw_member_state = [&](std::uint32_t index) {
    const bool is_alive = random_.draw_chance(0.75);
    set_member_state(index, is_alive, random_.draw_chance(0.65));
  };
  for (std::uint32_t index = 0; index < kMemberCount; ++index) {
    draw_member_state(index);
  }
  ConfiguredGateway& gateway = gateways_[0];
  gateway.set_acknowledging(random_.draw_chance(0.85));
  result_.counts["configuration.refused"] += gateway.start_process(draw_destinations());
  ++result_.counts["configuration.start"];
  const std::vector<std::string> names = gateway.list_destinations();
  // What an outbox stores before a connection's first attach is flagged whatever its tag.
  run_until(random_.draw_choice<Duration>({0ms, 100ms, 2s, kAttachTime}));
  if (has_increasing_tags_) {
    queue_resubmissions();
  }
  for (std::uint32_t count = names.empty() ? 0 : random_.draw_index(12); count > 0; --count) {
    const std::string& name = names[random_.draw_index(names.size())];
    gateway.queue_submission(draw_submission(name, ++last_tag_));
    run_until(random_.draw_choice<Duration>({0ms, 0ms, 1ms, 200ms}));
    if (random_.draw_chance(0.1)) {
      draw_member_state(random_.draw_index(kMemberCount));
    }
  }
  run_until(random_.draw_log_duration(100us, 10s));
  environment_.trace("S0 stops");
  gateway.get_host().kill_process();
  if (random_.draw_chance(0.2)) {
    count_fault("cut_power");
    gateway.get_host().get_disk().lose_power();
  }
  if (random_.draw_chance(0.1)) {
    count_fault("restart_database");
    store_->restart();
  }
}

void ConfigurationRun::run_two_copies() {
  count_fault("copy_outbox");
  heal_members();
  const DestinationConfig destination =
      random_.draw_chance(0.7)
          ? draw_group(0)
          : DestinationConfig{.name = receivers_[0].name, .receivers = {receivers_[0]}};
  drain_destination(destination, false);
  gateways_[1].get_host().get_disk().restore_snapshot(
      gateways_[0].get_host().get_disk().take_snapshot());
  oracle_.record_copy();
  for (ConfiguredGateway& gateway : gateways_) {
    gateway.start_process({destination});
    run_until(random_.draw_choice<Duration>({0ms, 30ms, kAttachTime}));
  }
  const std::size_t leading_index = random_.draw_index(2);
  for (std::uint32_t count = 0; count < 20; ++count) {
    ++last_tag_;
    for (const std::size_t index : {leading_index, 1 - leading_index}) {
      Submission submission = draw_submission(destination.name, last_tag_);
      submission.has_rival = true;
      gateways_[index].queue_submission(std::move(submission));
      run_until(random_.draw_log_duration(1ms, 500ms));
    }
    if (random_.draw_chance(0.03)) {
      heal_members();
      set_member_state(random_.draw_index(kMemberCount), false, true);
    }
    if (random_.draw_chance(0.25)) {
      const std::uint32_t index = random_.draw_index(2);
      environment_.trace("S{} pauses", index);
      Process& process = gateways_[index].get_host().get_process();
      process.pause();
      environment_.get_loop().schedule_after(random_.draw_log_duration(50ms, 4s),
                                             [&process] { process.resume(); });
    }
  }
  heal_members();
  if (!run_until(kDrainTimeout,
                 [&] { return std::ranges::any_of(gateways_, &ConfiguredGateway::is_drained); })) {
    environment_.report_violation("P8: neither of two copies delivers its messages");
  }
  run_until(kAttachTime);
  for (ConfiguredGateway& gateway : gateways_) {
    gateway.get_host().kill_process();
  }
}

void ConfigurationRun::drain_destination(const DestinationConfig& destination,
                                         bool checks_new_tag) {
  ConfiguredGateway& gateway = gateways_[0];
  const auto wait_for_drain = [&] {
    if (!run_until(kDrainTimeout, [&] { return gateway.is_drained(); })) {
      environment_.report_violation("P8: the messages do not drain for " + destination.name);
    }
  };
  gateway.set_acknowledging(true);
  gateway.start_process({destination});
  // Lane 0, the other lanes and the listed connections may each wait for a contest in turn.
  run_until(checks_new_tag ? 3 * kAttachTime : kAttachTime);
  wait_for_drain();
  if (checks_new_tag) {
    // A receiver reserves, and may flag, the tags within 32 times the latest increase.
    last_tag_ = 64 * (last_tag_ + 1);
    gateway.queue_submission(
        {.destination = destination.name, .tag = last_tag_, .must_be_unflagged = true});
    wait_for_drain();
  }
  gateway.get_host().kill_process();
}

FaultResult ConfigurationRun::run_starts() {
  for (std::uint32_t count = random_.draw_between(3, 10);
       count > 0 && !environment_.get_violation(); --count) {
    change_outbox();
    if (random_.draw_chance(copy_chance_)) {
      run_two_copies();
    } else {
      run_faulty_start();
    }
  }
  heal_members();
  for (std::size_t index = 0; index < kGroupNames.size(); ++index) {
    drain_destination(draw_group(index));
  }
  for (const ResolvedReceiver& receiver : receivers_) {
    drain_destination({.name = receiver.name, .receivers = {receiver}});
  }
  oracle_.check_end();
  result_.violation = environment_.get_violation();
  return result_;
}

}  // namespace

bool has_configuration_changes(std::uint64_t seed) {
  // No seed that is kept as a test is in that range.
  return seed >= kFirstConfigurationSeed ||
         (seed >= 100'000'000 && seed % 1000 >= 200 && seed % 1000 < 250);
}

FaultResult simulate_configurations(std::uint64_t seed, TraceLevel trace_level) {
  return ConfigurationRun(seed, trace_level).run_starts();
}

}  // namespace pullwire::sim
