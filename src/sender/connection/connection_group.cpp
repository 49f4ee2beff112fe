#include "sender/connection/connection_group.hpp"

#include "crypto/peer_name.hpp"
#include "sender/connection/connection_owner.hpp"
#include "wire/priority.hpp"

namespace pullwire {
namespace {

constexpr Duration kWaitCheckInterval = 100ms;

}  // namespace

std::vector<std::string> list_keyed_names(const GroupConfig& config) {
  std::vector<std::string> names(config.lane_count != 0 ? config.lane_count
                                                        : config.members.size());
  for (std::uint32_t index = 0; index < names.size(); ++index) {
    names[index] =
        config.lane_count != 0 ? make_lane_name(config.name, index) : config.members[index].name;
  }
  return names;
}

Membership hash_keyed_names(const GroupConfig& config) {
  Membership hashes;
  std::ranges::transform(list_keyed_names(config), std::back_inserter(hashes), hash_name);
  return hashes;
}

ConnectionGroup::ConnectionGroup(Instant now, SenderContext& context, EndpointTable& endpoints,
                                 GroupConfig config,
                                 const std::vector<SenderConnection*>& connections,
                                 std::span<const std::byte> stored_list)
    : context_(context),
      config_(std::move(config)),
      sender_hash_(hash_name(context.sender_name)),
      members_(hash_keyed_names(config_)),
      tag_ceiling_group_(context) {
  if (config_.lane_count != 0) {
    lanes_.emplace(now, context, endpoints, config_, store_, *connections.front(), stored_list);
  } else {
    std::vector<ReceiverEndpoint*> members;
    for (const ResolvedReceiver& member : config_.members) {
      members.push_back(&endpoints.find_or_create_endpoint(member));
    }
    store_.set_members(members);
  }
  for (SenderConnection* connection : connections) {
    add_connection(now, *connection);
  }
}

void ConnectionGroup::add_connection(Instant now, SenderConnection& connection) {
  connection.mark_group_member();
  tag_ceiling_group_.add_connection(connection);
  connection.set_group_store(store_);
  if (const std::optional<UniqueId>& store_id = connection.get_ledger().get_store_id()) {
    store_.add_recovered_id(*store_id, connection.is_report_only());
  }
  AttachHistory& history = connection.get_history();
  GroupRecord record = decode_group_record(history.get_group_record());
  if (record.find_former_group(config_.name) != nullptr &&
      !is_claimed_by_group(config_, connection.get_name())) {
    // The group only drains it, so the later owner's tags do not become the group's.
    add_departed_connection(connection);
  } else {
    record = transfer_connection(connection, config_.name);
    record.lane_count = config_.lane_count;
    if (connection.get_name() == make_urgent_lane_name(config_.name)) {
      record.routes.clear();
      connection.set_predecessors(urgent_predecessors_);
    }
    std::erase_if(record.routes, [&](const KeyRoute& route) {
      return std::ranges::is_permutation(route.members, members_);
    });
    add_former_routes(connection, record.routes);
    if (!lanes_ && connections_.size() < members_.size()) {
      record.routes.push_back({members_});
    }
  }
  history.join_group(now, config_.name, encode_group_record(record));
  connections_.push_back(&connection);
  if (lanes_) {
    lanes_->add_connection(now, connection);
  }
}

void ConnectionGroup::add_tag_probe(Instant now, SenderConnection& connection) {
  connection.mark_group_member();
  connection.set_group_store(store_);
  tag_ceiling_group_.add_possible_connection(connection);
  if (lanes_) {
    lanes_->add_connection(now, connection);
  }
}

void ConnectionGroup::add_departed_connection(SenderConnection& connection) {
  const GroupRecord record = decode_group_record(connection.get_history().get_group_record());
  add_former_routes(connection, record.find_former_group(config_.name)->routes);
}

void ConnectionGroup::add_former_routes(SenderConnection& connection,
                                        const std::vector<KeyRoute>& routes) {
  const MessageLedger& ledger = connection.get_ledger();
  for (const auto& [members, end_sequence] : routes) {
    if (ledger.get_priority() == Priority::high) {
      urgent_predecessors_.push_back({&ledger, *end_sequence});
    } else {
      former_routes_.push_back({&ledger, *end_sequence, hash_name(connection.get_name()), members});
    }
  }
}

bool ConnectionGroup::remove_connection(SenderConnection& connection) {
  if (lanes_) {
    lanes_->remove_connection(connection);
  }
  std::erase(connections_, &connection);
  return tag_ceiling_group_.remove_connection(connection);
}

std::vector<std::string> ConnectionGroup::take_stored_names() {
  std::vector<std::string> names;
  for (SenderConnection* member : std::span(connections_).first(members_.size())) {
    std::ranges::move(member->get_history().take_group_connections(), std::back_inserter(names));
  }
  // Each name can become a connection, so a receiver must not be able to supply any text.
  std::erase_if(names, [prefix = config_.name + '/'](std::string_view name) {
    if (name.starts_with(prefix)) {
      name.remove_prefix(prefix.size());
    } else if (get_connection_priority(name) == Priority::high) {
      name.remove_suffix(kUrgentLaneSuffix.size());
    }
    return !validate_peer_name(name);
  });
  return names;
}

std::size_t ConnectionGroup::find_member(std::uint64_t key) const {
  return choose_member(members_, sender_hash_, key);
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

Instant ConnectionGroup::update_state(Instant now, bool is_full_poll) {
  remove_finished_routes();
  const Instant hold_deadline = tag_ceiling_group_.update_state(now, is_full_poll);
  return std::min(hold_deadline, check_waits(now, is_full_poll));
}

Instant ConnectionGroup::check_waits(Instant now, bool is_full_poll) {
  // A group without messages needs neither a sample nor a timer.
  if (!is_full_poll && !has_slow_member_ && !context_.poll_schedule.has_busy_connection()) {
    return kNever;
  }
  if (now < wait_check_time_) {
    return wait_check_time_;
  }
  // Each decision reads the waits of the other connections.
  bool has_messages = false;
  for (SenderConnection* connection : connections_) {
    has_messages |= connection->sample_wait(now);
  }
  has_slow_member_ = false;
  if (!has_messages) {
    return kNever;
  }
  wait_check_time_ = now + kWaitCheckInterval;
  for (SenderConnection* connection : connections_) {
    has_slow_member_ |= connection->check_wait(now);
  }
  return has_slow_member_ ? now : wait_check_time_;
}

}  // namespace pullwire
