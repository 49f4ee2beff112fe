#include "sender/connection/connection_group.hpp"

#include "crypto/peer_name.hpp"

namespace pullwire {
namespace {

/// Covers a failover, and a takeover from a dead instance of the outbox.
constexpr Duration kMaxHoldTime = 3s;
constexpr Duration kWaitCheckInterval = 100ms;

}  // namespace

Membership hash_members(const GroupConfig& config) {
  Membership members;
  for (const ResolvedReceiver& member : config.members) {
    members.push_back(hash_name(member.name));
  }
  return members;
}

ConnectionGroup::ConnectionGroup(Instant now, SenderContext& context, GroupConfig config,
                                 const std::vector<SenderConnection*>& connections)
    : context_(context),
      config_(std::move(config)),
      sender_hash_(hash_name(context.sender_name)),
      members_(hash_members(config_)),
      is_holding_(connections.front()->get_history().flags_resubmissions()) {
  for (SenderConnection* connection : connections) {
    add_connection(now, *connection);
  }
}

void ConnectionGroup::add_connection(Instant now, SenderConnection& connection) {
  connection.mark_group_member();
  connection.set_held(is_holding_);
  connection.set_group_store(store_);
  if (const std::optional<UniqueId>& store_id = connection.get_ledger().get_store_id()) {
    store_.add_recovered_id(*store_id, connection.is_report_only());
  }
  const SendProgress progress = connection.get_ledger().get_progress();
  GroupRecord record = decode_group_record(connection.get_history().get_group_record());
  if (record.group_name != config_.name) {
    record = {config_.name};
  }
  close_routes(record, progress.next_sequence, progress.completed_sequence);
  std::erase_if(record.routes, [&](const GroupRecord::Route& route) {
    return std::ranges::is_permutation(route.members, members_);
  });
  for (const auto& [former_members, end_sequence] : record.routes) {
    former_routes_.push_back({&connection.get_ledger(), *end_sequence,
                              hash_name(connection.get_name()), former_members});
  }
  if (connections_.size() < members_.size()) {
    record.routes.push_back({members_});
  }
  connection.get_history().join_group(now, config_.name, encode_group_record(record));
  connections_.push_back(&connection);
}

void ConnectionGroup::add_possible_connection(SenderConnection& connection) {
  if (std::ranges::count(connections_, &connection) == 0 &&
      std::ranges::count(possible_connections_, &connection) == 0) {
    possible_connections_.push_back(&connection);
  }
}

void ConnectionGroup::remove_connection(const SenderConnection& connection) {
  if (std::erase(connections_, &connection) + std::erase(possible_connections_, &connection) != 0) {
    reply_count_ = 0;
  }
}

std::vector<std::string> ConnectionGroup::take_stored_names() {
  std::vector<std::string> names;
  for (SenderConnection* member : std::span(connections_).first(members_.size())) {
    std::ranges::move(member->get_history().take_group_connections(), std::back_inserter(names));
  }
  // Each name can become a connection, so a receiver must not be able to supply any text.
  std::erase_if(names, [](const std::string& name) { return !validate_peer_name(name); });
  return names;
}

std::optional<std::size_t> ConnectionGroup::find_shortest_queue(
    const std::function<bool(std::size_t)>& is_eligible) {
  std::optional<std::size_t> best_index;
  std::pair best_rank(true, UINT64_MAX);
  for (std::size_t offset = 0; offset < members_.size(); ++offset) {
    const std::size_t index = (next_member_index_ + offset) % members_.size();
    const std::pair rank(connections_[index]->find_attachment() == nullptr,
                         connections_[index]->get_ledger().count_pending_messages());
    if (rank < best_rank && is_eligible(index)) {
      best_index = index;
      best_rank = rank;
    }
  }
  next_member_index_ = best_index ? *best_index + 1 : next_member_index_;
  return best_index;
}

bool ConnectionGroup::check_key_order(std::uint64_t key) {
  remove_finished_routes();
  for (FormerRoute& route : former_routes_) {
    const std::size_t index = find_member(key);
    if (route.members[choose_member(route.members, sender_hash_, key)] == route.connection_hash &&
        members_[index] != route.connection_hash) {
      route.blocked_members.insert(index);
      return false;
    }
  }
  return true;
}

void ConnectionGroup::remove_finished_routes() {
  std::erase_if(former_routes_, [&](const FormerRoute& route) {
    if (route.ledger->get_progress().completed_sequence < route.end_sequence) {
      return false;
    }
    for (const std::size_t index : route.blocked_members) {
      context_.events.push_back({EventKind::writable, connections_[index]->get_name()});
    }
    return true;
  });
}

Instant ConnectionGroup::update_state(Instant now) {
  remove_finished_routes();
  return std::min(share_tag_ceiling(now), check_waits(now));
}

Instant ConnectionGroup::check_waits(Instant now) {
  if (now < wait_check_time_) {
    return wait_check_time_;
  }
  // Each decision reads the waits of the other connections.
  bool has_messages = false;
  for (SenderConnection* connection : connections_) {
    has_messages |= connection->sample_wait(now);
  }
  if (!has_messages) {
    return kNever;
  }
  wait_check_time_ = now + kWaitCheckInterval;
  bool has_moved = false;
  for (SenderConnection* connection : connections_) {
    has_moved |= connection->check_wait(now);
  }
  return has_moved ? now : wait_check_time_;
}

Instant ConnectionGroup::share_tag_ceiling(Instant now) {
  // A resubmission may take another connection than its original, so every first reply counts.
  const std::size_t connection_count = connections_.size() + possible_connections_.size();
  if (!connections_.front()->get_history().flags_resubmissions() ||
      reply_count_ == connection_count) {
    return kNever;
  }
  std::size_t reply_count = 0;
  std::optional<std::uint64_t> ceiling = missing_tag_;
  for (SenderConnection* connection : possible_connections_) {
    reply_count += connection->get_history().has_attached() ? 1 : 0;
    ceiling = std::max(ceiling, connection->get_history().get_missing_tag());
  }
  for (SenderConnection* connection : connections_) {
    reply_count += connection->get_history().has_reply() ? 1 : 0;
    ceiling = std::max(ceiling, connection->get_history().get_tag_ceiling());
  }
  const bool has_new_reply = std::exchange(reply_count_, reply_count) != reply_count;
  const bool is_complete = reply_count == connection_count;
  if (has_new_reply) {
    hold_deadline_ = std::min(hold_deadline_, now + kMaxHoldTime);
  }
  if (is_holding_ ? !is_complete && now < hold_deadline_ : !has_new_reply) {
    return is_holding_ ? hold_deadline_ : kNever;
  }
  is_holding_ = false;
  for (SenderConnection* connection : connections_) {
    connection->get_history().raise_tag_ceiling(now, ceiling);
    if (!is_complete && connection->get_history().has_reply()) {
      connection->get_ledger().flag_tags_through(UINT64_MAX);
    }
    connection->set_held(false);
  }
  return now;
}

}  // namespace pullwire
