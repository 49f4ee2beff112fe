#include "handshake/source_table.hpp"

#include <algorithm>

namespace pullwire {

SourceTable::Prefix SourceTable::get_prefix(const Address& remote) {
  Prefix prefix = remote.ip;
  if (!remote.is_ipv4()) {
    std::fill(prefix.begin() + 8, prefix.end(), 0);
  }
  return prefix;
}

void SourceTable::add_handshake(const Address& remote, const HandshakeKey& key) {
  const Prefix prefix = get_prefix(remote);
  Source& source = sources_[prefix];
  by_size_.erase({source.keys.size(), prefix});
  source.keys.insert(key);
  by_size_.emplace(source.keys.size(), prefix);
  all_keys_.insert(key);
}

void SourceTable::replace_key(const Address& remote, const HandshakeKey& old_key,
                              const HandshakeKey& new_key) {
  for (std::set<HandshakeKey>* keys : {&sources_.at(get_prefix(remote)).keys, &all_keys_}) {
    keys->erase(old_key);
    keys->insert(new_key);
  }
}

void SourceTable::remove_handshake(const Address& remote, const HandshakeKey& key) {
  const Prefix prefix = get_prefix(remote);
  Source& source = sources_.at(prefix);
  if (queued_ids_.erase(key.second) > 0) {
    source.work.erase(std::ranges::find(source.work, key.second));
    if (source.work.empty()) {
      std::erase(work_order_, prefix);
    }
  }
  by_size_.erase({source.keys.size(), prefix});
  source.keys.erase(key);
  all_keys_.erase(key);
  if (source.keys.empty()) {
    sources_.erase(prefix);
  } else {
    by_size_.emplace(source.keys.size(), prefix);
  }
}

std::optional<std::uint64_t> SourceTable::find_excess_handshake(const Address& remote) const {
  const auto own = sources_.find(get_prefix(remote));
  const std::size_t own_size = own == sources_.end() ? 0 : own->second.keys.size();
  // Without the factor, busy sources of similar size would keep discarding each other's work.
  if (by_size_.empty() || by_size_.rbegin()->first < 8 * own_size + 2) {
    return std::nullopt;
  }
  return sources_.at(by_size_.rbegin()->second).keys.begin()->second;
}

void SourceTable::add_work(const Address& remote, std::uint64_t client_id, bool has_begun) {
  if (!queued_ids_.insert(client_id).second) {
    return;
  }
  const Prefix prefix = get_prefix(remote);
  Source& source = sources_.at(prefix);
  if (source.work.empty()) {
    work_order_.insert(has_begun ? work_order_.begin() : work_order_.end(), prefix);
  }
  source.work.insert(has_begun ? source.work.begin() : source.work.end(), client_id);
}

std::uint64_t SourceTable::take_work() {
  const Prefix prefix = work_order_.front();
  work_order_.pop_front();
  Source& source = sources_.at(prefix);
  const std::uint64_t client_id = source.work.front();
  source.work.pop_front();
  queued_ids_.erase(client_id);
  if (!source.work.empty()) {
    work_order_.push_back(prefix);
  }
  return client_id;
}

}  // namespace pullwire
