#include "sender/connection/group_store.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

void GroupStore::set_members(const std::vector<ReceiverEndpoint*>& members) {
  members_ = {members.begin(), members.end()};
  refusing_members_.clear();
  is_second_round_ = false;
}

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

bool GroupStore::accept_member(const ReceiverEndpoint& member, const UniqueId& id) {
  if (id_.value_or(id) != id) {
    return false;
  }
  id_ = id;
  refusing_members_.erase(&member);
  is_second_round_ = false;
  return true;
}

void GroupStore::record_mismatch(const ReceiverEndpoint& member,
                                 const std::optional<UniqueId>& required_id) {
  if (!id_ || required_id != id_ || !members_.contains(&member)) {
    return;
  }
  refusing_members_.insert(&member);
  if (refusing_members_.size() < members_.size()) {
    return;
  }
  refusing_members_.clear();
  if (std::exchange(is_second_round_, !is_second_round_)) {
    id_.reset();
  }
}

}  // namespace pullwire
