#include "lab/sim/member_list_faults.hpp"

#include "lab/load/names.hpp"
#include "store/fleet/member_edits.hpp"

namespace pullwire::sim {
namespace {

struct Edit {
  const char* name;
  /// Fails while the database does, or if the member is not listed.
  Status (*apply)(ReceiptStore& store, const GroupMember& member);
};

Status add_member(ReceiptStore& store, const GroupMember& member) {
  return store_member(store, lab::kGroupName, member);
}

Status drain_member(ReceiptStore& store, const GroupMember& member) {
  return drain_group_member(store, lab::kGroupName, member.name);
}

Status remove_member(ReceiptStore& store, const GroupMember& member) {
  return remove_group_member(store, lab::kGroupName, member.name);
}

/// The receiver at its address has another name in its certificate.
Status add_absent_member(ReceiptStore& store, const GroupMember& member) {
  return add_member(store, {"absent-" + member.name, member.addresses, member.weight});
}

Status add_malformed_member(ReceiptStore& store, const GroupMember& member) {
  return add_member(store, {"malformed", {"no-port"}, member.weight});
}

Status replace_all_members(ReceiptStore& store, const GroupMember& member) {
  const Result<std::vector<MemberStatus>> listed = list_group_members(store);
  for (const MemberStatus& entry : listed ? *listed : std::vector<MemberStatus>()) {
    std::ignore = remove_member(store, entry.member);
  }
  return add_absent_member(store, member);
}

}  // namespace

void schedule_list_edits(SeededSource random, World& world,
                         std::map<std::string, std::uint64_t>& counts) {
  const WorldConfig& config = world.get_config();
  const auto schedule_edit = [&](Duration time, Edit edit, std::uint32_t index) {
    const Address address =
        make_receiver_address(index, random.draw_chance(0.1) != config.deployment.uses_ipv6);
    const GroupMember member{
        lab::get_aggregator_name(index), {to_string(address)}, random.draw_choice({1U, 1U, 5U})};
    world.get_environment().schedule_at(time, [&world, &counts, edit, member] {
      if (edit.apply(*world.get_store(0), member)) {
        world.get_environment().trace("fault {} ({})", edit.name, member.name);
        ++counts[std::string("fault.") + edit.name];
      }
    });
  };
  const std::uint32_t member_count = config.scenario.aggregators.count;
  for (std::uint32_t index = 0; index < member_count; ++index) {
    if (random.draw_chance(0.7)) {
      schedule_edit({}, {"add_member", add_member}, index);
    }
  }
  for (std::uint32_t count = random.draw_choice({0U, 2U, 6U, 20U}); count > 0; --count) {
    const Duration time = random.draw_duration({}, config.scenario.duration);
    const auto edit = random.draw_choice<Edit>({{"add_member", add_member},
                                                {"add_member", add_member},
                                                {"add_member", add_member},
                                                {"drain_member", drain_member},
                                                {"drain_member", drain_member},
                                                {"remove_member", remove_member},
                                                {"remove_member", remove_member},
                                                {"add_absent_member", add_absent_member},
                                                {"add_malformed_member", add_malformed_member},
                                                {"replace_all_members", replace_all_members}});
    schedule_edit(time, edit, random.draw_index(member_count));
  }
}

void retire_members(SeededSource random, World& world) {
  for (std::uint32_t index = 1; index < world.get_receivers().size(); ++index) {
    if (random.draw_chance(0.15)) {
      world.get_environment().trace("R{} is paused for good", index);
      world.get_receivers()[index].get_host().get_process().pause();
    }
  }
}

}  // namespace pullwire::sim
