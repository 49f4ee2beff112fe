#include "store/fleet/member_edits.hpp"

#include <fmt/format.h>

#include "store/fleet/member_rows.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxGroupCount = 16;
/// No lock covers a row that does not exist, so the first writes of two editors can conflict.
constexpr int kMaxAttemptCount = 3;

enum class DamagedRow : std::uint8_t { refuse, replace };

using EditFunction = std::function<Status(GroupList&)>;

auto find_member(GroupList& group, const std::string& name) {
  return std::ranges::find(group.list.members, name, &GroupMember::name);
}

void insert_member(GroupList& group, const GroupMember& member) {
  std::vector<GroupMember>& members = group.list.members;
  members.insert(std::ranges::upper_bound(members, member.name, {}, &GroupMember::name), member);
}

Error make_unlisted_error(const GroupList& group, const std::string& name) {
  return {ErrorCode::invalid_argument,
          fmt::format(R"(group "{}" has no member "{}")", group.group_name, name)};
}

Status check_limits(const MemberRow& row, const GroupList& group) {
  if (row.groups.size() > kMaxGroupCount) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("a store may have the member lists of {} groups", kMaxGroupCount)};
  }
  if (group.list.members.size() > kMaxListedMemberCount ||
      encode_member_list(group.list).size() > kMaxMemberListSize) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("a member list may have {} members, and {} bytes with their addresses",
                             kMaxListedMemberCount, kMaxMemberListSize)};
  }
  return {};
}

Status edit_row(CachedRow& cached, const std::string& group_name, const EditFunction& edit) {
  MemberRow row = cached.is_damaged ? MemberRow() : read_member_row(cached).value();
  auto group = std::ranges::lower_bound(row.groups, group_name, {}, &GroupList::group_name);
  if (group == row.groups.end() || group->group_name != group_name) {
    group = row.groups.insert(group, {group_name});
  }
  const GroupList previous = *group;
  if (Status status = edit(*group); !status || *group == previous) {
    return status;
  }
  group->list.version += group->list != previous.list ? 1 : 0;
  if (Status status = check_limits(row, *group); !status) {
    return status;
  }
  if (group->list.members.empty()) {
    row.groups.erase(group);
  }
  // A row that is never deleted can always be locked.
  cached.change_content<MemberRow>() = std::move(row);
  return {};
}

/// Calls `edit` with the locked list of `group_name`, and stores its changes.
Status edit_list(ReceiptStore& store, const std::string& group_name, DamagedRow damaged_row,
                 const EditFunction& edit) {
  for (int attempt_count = 1;; ++attempt_count) {
    bool may_conflict = false;
    // The lock's holder may be a member that was paused while it joined.
    Status status =
        run_transaction(store, TransactionKind::takeover,
                        [&](ReceiptTransaction& /*transaction*/, RowCache& cache) -> Status {
                          CachedRow& cached = cache.request_locked_row(make_member_key());
                          if (Status loaded = cache.load_rows(); !loaded) {
                            return loaded;
                          }
                          if (cached.is_damaged && damaged_row == DamagedRow::refuse) {
                            return make_damaged_members_error();
                          }
                          Status edited = edit_row(cached, group_name, edit);
                          may_conflict = static_cast<bool>(edited);
                          return edited;
                        });
    if (status || !may_conflict || attempt_count == kMaxAttemptCount) {
      return status;
    }
  }
}

}  // namespace

Status store_member(ReceiptStore& store, const std::string& group_name, const GroupMember& member) {
  return edit_list(store, group_name, DamagedRow::replace, [&](GroupList& group) -> Status {
    const auto listed = find_member(group, member.name);
    if (listed == group.list.members.end() && member.addresses.empty()) {
      Error error = make_unlisted_error(group, member.name);
      error.message += ", and a new member needs an address";
      return error;
    }
    if (listed == group.list.members.end()) {
      insert_member(group, member);
    } else if (member.addresses.empty()) {
      listed->weight = member.weight;
    } else {
      *listed = member;
      std::erase(group.joined_names, member.name);
    }
    return {};
  });
}

Status join_group(ReceiptStore& store, const std::string& group_name, const GroupMember& member) {
  return edit_list(store, group_name, DamagedRow::refuse, [&](GroupList& group) -> Status {
    if (const auto listed = find_member(group, member.name); listed == group.list.members.end()) {
      insert_member(group, member);
      group.joined_names.push_back(member.name);
    } else if (std::ranges::count(group.joined_names, member.name) != 0) {
      listed->addresses = member.addresses;
    }
    return {};
  });
}

Status drain_group_member(ReceiptStore& store, const std::string& group_name,
                          const std::string& member_name) {
  return edit_list(store, group_name, DamagedRow::refuse, [&](GroupList& group) -> Status {
    const auto listed = find_member(group, member_name);
    if (listed == group.list.members.end()) {
      return make_unlisted_error(group, member_name);
    }
    listed->weight = 0;
    return {};
  });
}

Status remove_group_member(ReceiptStore& store, const std::string& group_name,
                           const std::string& member_name) {
  // An attempt that has failed may have committed.
  bool was_listed = false;
  return edit_list(store, group_name, DamagedRow::refuse, [&](GroupList& group) -> Status {
    std::erase(group.joined_names, member_name);
    was_listed |= std::erase_if(group.list.members, [&](const GroupMember& member) {
                    return member.name == member_name;
                  }) != 0;
    return was_listed ? Status() : make_unlisted_error(group, member_name);
  });
}

}  // namespace pullwire
