#include "lab/sim/lane_oracle.hpp"

#include <fmt/core.h>

#include "lab/load/names.hpp"
#include "pullwire/fleet.hpp"
#include "runtime/sender/name_resolver.hpp"
#include "sender/connection/connection_group.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kKeyCount = 16;
constexpr Duration kCheckInterval = 100ms;
/// Covers several returns at the longest backoff.
constexpr Duration kConvergenceTimeout = 10min;
constexpr Duration kStableTime = 20s;

/// On any other path, a working member can seem silent.
bool has_reliable_paths(const lab::Scenario& scenario, std::uint32_t gateway) {
  return std::ranges::all_of(scenario.gateways[gateway].paths,
                             [](const lab::PathSpec& path) {
                               return path.loss == 0 && path.corrupt == 0 && !path.block_udp;
                             }) &&
         std::ranges::none_of(scenario.events, [&](const lab::Event& event) {
           return !event.length && event.selects_gateway(gateway);
         });
}

}  // namespace

LaneOracle::LaneOracle(World& world) : world_(world) {
  check_keys();
}

void LaneOracle::check_keys() {
  Environment& environment = world_.get_environment();
  for (std::uint32_t sender = 0; sender < world_.get_senders().size(); ++sender) {
    const SenderHost& host = world_.get_senders()[sender].get_host();
    if (!host.get_process().is_alive()) {
      continue;
    }
    std::vector<std::size_t> lanes;
    for (std::uint64_t key = 0; key < kKeyCount; ++key) {
      lanes.push_back(host.get_core().get_group(0).find_member(key));
    }
    if (key_lanes_.try_emplace(sender, lanes).first->second != lanes) {
      environment.report_violation(fmt::format("L1: a key of S{} has changed its lane", sender));
    }
  }
  environment.schedule_at(environment.get_elapsed() + kCheckInterval, [this] { check_keys(); });
}

std::vector<std::uint32_t> LaneOracle::list_checked_senders() {
  std::vector<std::uint32_t> senders;
  for (std::uint32_t sender = 0; sender < world_.get_senders().size(); ++sender) {
    if (world_.get_senders()[sender].get_host().get_process().is_running() &&
        !world_.is_sender_excused(sender)) {
      senders.push_back(sender);
    }
  }
  return senders;
}

bool LaneOracle::is_working(const GroupMember& member) {
  const std::optional<std::uint32_t> index = lab::parse_aggregator_name(member.name);
  return index && index != world_.get_config().foreign_store_receiver &&
         world_.get_receivers()[*index].get_host().get_process().is_running();
}

bool LaneOracle::is_placed(std::uint32_t sender, std::uint32_t lane_index, const MemberList& list) {
  const SenderHost& host = world_.get_senders()[sender].get_host();
  const LaneSet& lanes = *host.get_core().get_group(0).get_lanes();
  const std::string owner =
      host.get_core().get_statistics(host.read_clock()).connections.at(lane_index).receiver_name;
  if (lanes.get_member_list().members != list.members || owner.empty()) {
    return false;
  }
  std::vector<std::string> targets;
  bool is_preferred = true;
  // A malformed entry has no share of the slots.
  std::vector<GroupMember> members = list.members;
  std::erase_if(members, [](const GroupMember& member) {
    return !parse_receiver_address({member.name, member.addresses});
  });
  const auto rankings = rank_members(members, hash_name(host.get_config().name), lanes.get_width());
  for (const std::size_t index : rankings[lane_index % rankings.size()]) {
    const GroupMember& member = members[index];
    if (member.weight != 0 && is_working(member)) {
      if (is_preferred) {
        return owner == member.name;
      }
      targets.push_back(member.name);
    }
    is_preferred = false;
  }
  return targets.empty() || std::ranges::count(targets, owner) != 0;
}

void LaneOracle::check_convergence() {
  Environment& environment = world_.get_environment();
  const Result<std::vector<MemberStatus>> listed = list_group_members(*world_.get_store(0));
  PW_CHECK(listed);
  MemberList list;
  std::ranges::transform(*listed, std::back_inserter(list.members), &MemberStatus::member);
  // On a lossy path, the lanes need not all be in place at the same time.
  std::set<std::pair<std::uint32_t, std::uint32_t>> unplaced_lanes;
  for (const std::uint32_t sender : list_checked_senders()) {
    for (std::uint32_t index = 0; index < world_.get_config().scenario.aggregators.lane_count;
         ++index) {
      unplaced_lanes.emplace(sender, index);
    }
  }
  const Duration deadline = environment.get_elapsed() + kConvergenceTimeout;
  while (!unplaced_lanes.empty() && !environment.get_violation()) {
    if (environment.get_elapsed() >= deadline) {
      const auto [sender, index] = *unplaced_lanes.begin();
      environment.report_violation(
          fmt::format("L3: lane {} of S{} does not follow the store's list", index, sender));
    }
    world_.run_for(kCheckInterval);
    std::erase_if(unplaced_lanes,
                  [&](const auto& lane) { return is_placed(lane.first, lane.second, list); });
  }
  check_stability();
}

void LaneOracle::check_stability() {
  std::vector<std::uint32_t> senders = list_checked_senders();
  std::erase_if(senders, [&](std::uint32_t sender) {
    return !has_reliable_paths(world_.get_config().scenario, sender);
  });
  const auto count_detaches = [&] {
    std::uint32_t count = 0;
    for (const std::uint32_t sender : senders) {
      count += world_.get_senders()[sender].get_event_count(EventKind::disconnected);
    }
    return count;
  };
  // A lane may still be on its way to a better member, and delayed packets may still arrive.
  const Duration deadline = world_.get_environment().get_elapsed() + kConvergenceTimeout;
  while (!senders.empty() && !world_.get_environment().get_violation()) {
    const std::uint32_t count = count_detaches();
    world_.run_for(kStableTime);
    if (count_detaches() == count) {
      return;
    }
    if (world_.get_environment().get_elapsed() >= deadline) {
      world_.get_environment().report_violation("L5: lanes keep leaving members that work");
    }
  }
}

}  // namespace pullwire::sim
