#include "receiver/fleet/member_list_cache.hpp"

namespace pullwire {

CachedMemberList::CachedMemberList(MemberList new_list)
    : list(std::move(new_list)), bytes(encode_member_list(list)), digest(compute_digest(list)) {}

void MemberListCache::apply_read(std::uint64_t generation, const std::optional<MemberRow>& row) {
  if (generation != generation_ || !row || *row == row_) {
    return;
  }
  ++generation_;
  has_changed_ = true;
  row_ = *row;
  lists_.clear();
  for (const GroupList& group : row_.groups) {
    lists_[group.group_name] = std::make_shared<CachedMemberList>(group.list);
  }
}

const std::shared_ptr<const CachedMemberList>& MemberListCache::get_list(
    const std::string& group_name) const {
  const auto found = lists_.find(group_name);
  return found != lists_.end() ? found->second : empty_list_;
}

bool MemberListCache::has_member(const std::string& name) const {
  return std::ranges::any_of(row_.groups, [&](const GroupList& group) {
    return std::ranges::binary_search(group.list.members, name, {}, &GroupMember::name);
  });
}

}  // namespace pullwire
