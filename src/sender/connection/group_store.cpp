#include "sender/connection/group_store.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

void GroupStore::add_recovered_id(const UniqueId& id, bool is_report_only) {
  if (is_report_only && ignores_report_only_ids_) {
    return;
  }
  ignores_report_only_ids_ = !is_report_only;
  recovered_ids_.push_back(id);
  id_ = std::ranges::max(recovered_ids_, {}, [this](const UniqueId& candidate) {
    return std::ranges::count(recovered_ids_, candidate);
  });
}

bool GroupStore::accept_member(const std::string& member_name, const UniqueId& id) {
  if (id_.value_or(id) != id) {
    return false;
  }
  id_ = id;
  refusing_members_.erase(member_name);
  is_second_round_ = false;
  return true;
}

void GroupStore::record_mismatch(const std::string& member_name,
                                 const std::optional<UniqueId>& required_id) {
  if (!id_ || required_id != id_) {
    return;
  }
  refusing_members_.insert(member_name);
  if (refusing_members_.size() < member_count_) {
    return;
  }
  refusing_members_.clear();
  if (std::exchange(is_second_round_, !is_second_round_)) {
    id_.reset();
  }
}

}  // namespace pullwire
