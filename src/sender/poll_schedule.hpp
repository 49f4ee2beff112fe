// Which connections and endpoints a poll of the sender visits.
#pragma once

#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// A poll visits a connection together with the endpoint that it uses, if either has had an input
/// or has reached its deadline. The cost of a message then does not grow with the size of a group.
/// A *full* poll visits all of them. See journal/gateway-cpu.md.
class PollSchedule {
 public:
  /// Each call from this long after a full poll on starts another. It needs no timer.
  static constexpr Duration kFullPollInterval = 100ms;

  enum class Activity : std::uint8_t {
    /// An idle lane. It is due with its endpoint only while another connection is unsteady, since
    /// the cause may concern it too.
    dormant,
    idle,
    has_messages,
    /// It also depends on other endpoints, so every poll visits it.
    unsteady,
  };

  void add_connection();
  /// Call it after adding or removing endpoints, which may change the indexes of the others.
  void set_endpoint_count(std::size_t count);

  /// These record an input.
  void mark_connection(std::size_t index) { connections_[index].is_marked = true; }
  void mark_endpoint(std::size_t index) { endpoints_[index].is_marked = true; }
  void request_full_poll() { full_poll_time_ = Instant::min(); }
  /// Makes the first poll from `time` on a full one.
  void request_full_poll_at(Instant time) { full_poll_time_ = std::min(full_poll_time_, time); }

  /// Returns whether the poll is a full one.
  bool begin_poll(Instant now);
  bool is_connection_due(Instant now, std::size_t index) const {
    const Connection& connection = connections_[index];
    return connection.is_due(now) ||
           (is_endpoint_due(now, connection.endpoint_index) &&
            (connection.activity != Activity::dormant || had_unsteady_connection_));
  }
  bool is_endpoint_due(Instant now, std::size_t index) const {
    return endpoints_[index].is_due(now);
  }

  /// Records a visit.
  void finish_connection(std::size_t index, Instant deadline, std::size_t endpoint_index,
                         Activity activity);
  /// Returns whether a connection had messages or was unsteady at its latest visit.
  bool has_busy_connection() const;
  /// Records a visit. Every poll visits a backlogged session, because the acks of another can free
  /// their uplink.
  void finish_endpoint(Instant now, std::size_t index, Instant deadline, bool is_backlogged);
  /// Returns the earliest deadline of all latest visits.
  Instant get_deadline() const;

 private:
  struct Entry {
    Instant deadline = kNever;
    bool is_marked = true;

    bool is_due(Instant now) const { return is_marked || deadline <= now; }
  };
  struct Connection : Entry {
    std::uint32_t endpoint_index = 0;
    Activity activity = Activity::idle;
  };

  std::vector<Connection> connections_;
  std::vector<Entry> endpoints_;
  Instant full_poll_time_ = Instant::min();
  /// Whether this poll and the previous one have left a connection unsteady.
  bool has_unsteady_connection_ = false;
  bool had_unsteady_connection_ = false;
};

}  // namespace pullwire
