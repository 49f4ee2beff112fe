#include "runtime/receiver/tcp_admission.hpp"

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxAnonymousCount = 2048;
constexpr Duration kAnonymousLifetime = 10s;
/// Enough for a handshake, so that a crowd of senders does not evict each other without end.
constexpr Duration kMinAnonymousLifetime = 2s;
/// Several times the largest handshake.
constexpr std::size_t kMaxAnonymousDatagramCount = 1024;

}  // namespace

TcpAdmission::Limits TcpAdmission::choose_limits(std::size_t descriptor_limit) {
  const std::size_t total_count = std::max<std::size_t>(descriptor_limit / 2, 4);
  const std::size_t anonymous_count = std::min(total_count / 4, kMaxAnonymousCount);
  return {anonymous_count, total_count - anonymous_count};
}

bool TcpAdmission::add_connection(Instant now, std::uint64_t id, const Address& remote) {
  if (anonymous_.get_handshake_count() >= limits_.anonymous_count) {
    const auto excess_id = anonymous_.find_excess_handshake(remote);
    const auto [oldest_time, oldest_id] = anonymous_.get_oldest_handshake();
    if (!excess_id && now < oldest_time + kMinAnonymousLifetime) {
      return false;
    }
    evict_connection(excess_id.value_or(oldest_id));
  }
  insert_entry(now, id, remote, std::nullopt);
  return true;
}

void TcpAdmission::insert_entry(Instant now, std::uint64_t id, const Address& remote,
                                const std::optional<PathKey>& path) {
  const Entry& entry =
      entries_[id] = {remote, now, now + (path ? kReceiverIdleTimeout : kAnonymousLifetime), path};
  get_table(entry).add_handshake(remote, {now, id});
  if (path) {
    ids_by_path_[*path] = id;
  }
}

void TcpAdmission::remove_connection(std::uint64_t id) {
  if (const auto node = entries_.extract(id)) {
    const Entry& entry = node.mapped();
    get_table(entry).remove_handshake(entry.remote, {entry.entry_time, id});
    if (entry.path) {
      ids_by_path_.erase(*entry.path);
    }
  }
}

bool TcpAdmission::record_reply(Instant now, std::uint64_t id, const PacketHeader& header) {
  const PathKey path(header.session_id, header.path_index);
  Entry& entry = entries_.at(id);
  if (entry.path == path) {
    entry.deadline = now + kReceiverIdleTimeout;
    return true;
  }
  // A path has one connection, so a session cannot collect them.
  std::optional<std::uint64_t> replaced_id;
  if (const auto previous = ids_by_path_.find(path); previous != ids_by_path_.end()) {
    replaced_id = previous->second;
  } else if (!entry.path && ids_by_path_.size() >= limits_.authenticated_count) {
    replaced_id = authenticated_.find_excess_handshake(entry.remote);
    if (!replaced_id) {
      return false;
    }
  }
  const Address remote = entry.remote;
  remove_connection(id);
  if (replaced_id) {
    // It stays open for a while, because a replayed packet may have moved the path.
    const Address replaced_remote = entries_.at(*replaced_id).remote;
    remove_connection(*replaced_id);
    if (!add_connection(now, *replaced_id, replaced_remote)) {
      evictions_.push_back(*replaced_id);
    }
  }
  insert_entry(now, id, remote, path);
  return true;
}

void TcpAdmission::record_input(std::uint64_t id, std::size_t datagram_count) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.path) {
    return;
  }
  entry->second.anonymous_datagram_count += datagram_count;
  if (entry->second.anonymous_datagram_count > kMaxAnonymousDatagramCount) {
    evict_connection(id);
  }
}

void TcpAdmission::evict_expired_connections(Instant now) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (const auto& [id, state] = *entry++; now >= state.deadline) {
      evict_connection(id);
    }
  }
}

void TcpAdmission::evict_connection(std::uint64_t id) {
  remove_connection(id);
  evictions_.push_back(id);
}

}  // namespace pullwire
