// The member lists of a store, as one shard has last read them.
#pragma once

#include <map>
#include <memory>

#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

struct CachedMemberList {
  explicit CachedMemberList(MemberList new_list);

  MemberList list;
  std::vector<std::byte> bytes;
  std::uint64_t digest;
};

class MemberListCache {
 public:
  /// Counts the changes.
  std::uint64_t get_generation() const { return generation_; }
  /// Takes the result of a read that was requested at `generation`. If the cache has changed since,
  /// that result may be the older one, and is ignored. So is a damaged row.
  void apply_read(std::uint64_t generation, const std::optional<MemberRow>& row);
  /// Returns, once, whether a list has changed.
  bool take_change() { return std::exchange(has_changed_, false); }
  /// Returns an empty list for a group that the store lacks.
  const std::shared_ptr<const CachedMemberList>& get_list(const std::string& group_name) const;
  /// Returns whether the list of any group has `name`.
  bool has_member(const std::string& name) const;

 private:
  std::uint64_t generation_ = 0;
  bool has_changed_ = false;
  MemberRow row_;
  std::map<std::string, std::shared_ptr<const CachedMemberList>> lists_;
  std::shared_ptr<const CachedMemberList> empty_list_ =
      std::make_shared<CachedMemberList>(MemberList());
};

}  // namespace pullwire
