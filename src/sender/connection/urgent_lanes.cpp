#include "sender/connection/urgent_lanes.hpp"

#include <fmt/core.h>

#include "sender/connection/connection_group.hpp"

namespace pullwire {

UrgentLane& UrgentLanes::add_connections(std::size_t connection_count, UrgentLane lane) {
  UrgentLane& added = lanes_.emplace_back(std::move(lane));
  for (std::size_t count = 0; count < connection_count; ++count) {
    entries_.push_back({&added, static_cast<std::uint32_t>(entries_.size() - open_lanes_.size())});
  }
  return added;
}

Status UrgentLanes::check_opening(const UrgentLane& lane) const {
  const std::string& name = lane.config.name;
  if (lane.config.is_diagnostic) {
    return Error{ErrorCode::invalid_argument, "a diagnostic connection takes no messages"};
  }
  if (name.size() > kMaxOutboxNameSize) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("priority is high, which needs a connection or group name of at most "
                             "{} bytes",
                             kMaxOutboxNameSize - kUrgentLaneSuffix.size())};
  }
  if (std::ranges::count(lanes_, name, [](const auto& other) { return other.config.name; }) > 1) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("priority is high, but a connection and a group would both use the "
                             "name \"{}\" for it; give the group another name",
                             name)};
  }
  return {};
}

void UrgentLanes::open_lane(Instant now, UrgentLane& lane, SenderConnection& connection,
                            bool is_in_store) {
  lane.connection = &connection;
  lane.index = static_cast<std::uint32_t>(entries_.size());
  entries_.push_back({&lane, get_public_index(lane.base_index)});
  open_lanes_.push_back(&lane);
  if (lane.group != nullptr) {
    lane.group->add_connection(now, connection);
    return;
  }
  connection.set_base_ledger(lane.base->get_ledger());
  TagCeilingGroup& tags = lane.tag_ceiling_group.emplace(context_);
  // The store compares a tag only with those of its own class.
  for (SenderConnection* member : {lane.base, &connection}) {
    tags.raise_ceiling(member->get_ledger().get_recovered_state().last_stored_tag);
  }
  tags.add_connection(*lane.base);
  if (!is_in_store && lane.base->get_history().has_reply()) {
    // That reply has shown that the base connection has no lane to wait for.
    tags.update_state(now, true);
  }
  tags.add_connection(connection);
}

const UrgentLane* UrgentLanes::find_open_lane(std::string_view name) const {
  const auto found = std::ranges::find(
      open_lanes_, name, [](const auto* lane) { return std::string_view(lane->config.name); });
  return found != open_lanes_.end() ? *found : nullptr;
}

void UrgentLanes::convert_completion(Completion::Data& completion) const {
  completion.queue_index = completion.connection_index;
  completion.connection_index = get_public_index(completion.queue_index);
}

void UrgentLanes::convert_events(std::vector<Event>& events) const {
  std::erase_if(events, [&](const Event& event) {
    const UrgentLane* lane = find_open_lane(event.peer_name);
    return lane != nullptr &&
           (event.kind == EventKind::connected || event.kind == EventKind::failed_over ||
            event.kind == EventKind::disconnected ||
            (event.kind == EventKind::connect_failed && !lane->base->is_connected()));
  });
  for (Event& event : events) {
    event.priority = std::max(event.priority, get_connection_priority(event.peer_name));
    if (const UrgentLane* lane = find_open_lane(event.peer_name)) {
      event.peer_name = lane->base->get_name();
    }
  }
}

void UrgentLanes::merge_statistics(std::vector<ConnectionStatistics>& connections) const {
  for (const UrgentLane* lane : open_lanes_) {
    const auto urgent =
        std::ranges::find(connections, lane->config.name, &ConnectionStatistics::peer_name);
    ConnectionStatistics& base =
        *std::ranges::find(connections, lane->base->get_name(), &ConnectionStatistics::peer_name);
    if (base.pending_messages == 0 && urgent->pending_messages != 0) {
      base.limiter = urgent->limiter;
    }
    base.oldest_unconfirmed_age =
        std::max(base.oldest_unconfirmed_age, urgent->oldest_unconfirmed_age);
    base.oldest_queued_age = std::max(base.oldest_queued_age, urgent->oldest_queued_age);
    base.buffered_bytes += urgent->buffered_bytes;
    base.pending_messages += urgent->pending_messages;
    base.pending_bytes += urgent->pending_bytes;
    base.delivered_messages += urgent->delivered_messages;
    base.delivered_bytes += urgent->delivered_bytes;
    base.rejected_messages += urgent->rejected_messages;
    connections.erase(urgent);
  }
}

void merge_recovered_state(RecoveredState& state, RecoveredState urgent, bool has_increasing_tags) {
  state.last_high_priority_tag = urgent.last_stored_tag;
  state.error = state.error ? state.error : urgent.error;
  std::vector<std::uint64_t> tags;
  if (has_increasing_tags) {
    std::ranges::merge(state.pending_tags, urgent.pending_tags, std::back_inserter(tags));
  } else {
    tags = std::move(state.pending_tags);
    std::ranges::copy(urgent.pending_tags, std::back_inserter(tags));
  }
  state.pending_tags = state.error ? std::vector<std::uint64_t>() : std::move(tags);
}

}  // namespace pullwire
