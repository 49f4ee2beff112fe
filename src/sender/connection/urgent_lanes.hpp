// Which urgent lane carries the high class of each connection, and how the application sees it.
// See journal/priority.md.
#pragma once

#include <deque>

#include "sender/connection/tag_ceiling_group.hpp"

namespace pullwire {

class ConnectionGroup;

/// The high class of a plain connection or of a group. It is a connection of its own, which is
/// opened only once a message, the outbox or the receipt store needs it.
struct UrgentLane {
  ConnectionConfig config;
  /// The connection whose receivers it has, and whose name and index the application sees.
  SenderConnection* base = nullptr;
  std::uint32_t base_index = 0;
  /// Null for a plain connection.
  ConnectionGroup* group = nullptr;

  /// These are set once it is open.
  SenderConnection* connection = nullptr;
  std::uint32_t index = 0;
  /// Of the two connections, unless `group` has them.
  std::optional<TagCeilingGroup> tag_ceiling_group;
};

/// An urgent lane takes the next connection index when it is opened. The application's indexes,
/// the *public* ones, skip the urgent lanes.
class UrgentLanes {
 public:
  explicit UrgentLanes(const SenderContext& context) : context_(context) {}

  auto begin() { return lanes_.begin(); }
  auto end() { return lanes_.end(); }

  /// Takes the `connection_count` connections that the core has just added, whose lane is `lane`.
  UrgentLane& add_connections(std::size_t connection_count, UrgentLane lane);
  UrgentLane& get_lane(std::uint32_t connection_index) const {
    return *entries_.at(connection_index).lane;
  }
  /// Returns why `lane`, which is not open, cannot be opened.
  Status check_opening(const UrgentLane& lane) const;
  /// Takes the connection that the core has just added for `lane`. `is_in_store` is false if the
  /// receipt store is not known to have it.
  void open_lane(Instant now, UrgentLane& lane, SenderConnection& connection, bool is_in_store);
  const std::vector<UrgentLane*>& get_open_lanes() const { return open_lanes_; }

  std::uint32_t get_public_index(std::uint32_t connection_index) const {
    return entries_.at(connection_index).public_index;
  }
  /// These rewrite what a connection has reported, for the application.
  void convert_completion(Completion::Data& completion) const;
  /// Also removes the events that only repeat those of a base connection.
  void convert_events(std::vector<Event>& events) const;
  /// Adds each lane's entry to that of its base connection.
  void merge_statistics(std::vector<ConnectionStatistics>& connections) const;

 private:
  struct Entry {
    UrgentLane* lane = nullptr;
    std::uint32_t public_index = 0;
  };

  const UrgentLane* find_open_lane(std::string_view name) const;

  const SenderContext& context_;
  std::deque<UrgentLane> lanes_;
  std::vector<UrgentLane*> open_lanes_;
  /// By connection index.
  std::vector<Entry> entries_;
};

/// Adds the state of an urgent lane to that of its base connection.
void merge_recovered_state(RecoveredState& state, RecoveredState urgent, bool has_increasing_tags);

}  // namespace pullwire
