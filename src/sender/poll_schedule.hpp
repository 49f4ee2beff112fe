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
    return connection.is_due(now) || is_endpoint_due(now, connection.endpoint_index);
  }
  bool is_endpoint_due(Instant now, std::size_t index) const {
    return endpoints_[index].is_due(now);
  }

  /// Records a visit. A connection that is not steady also depends on other endpoints, so every
  /// poll visits it.
  void finish_connection(std::size_t index, Instant deadline, std::size_t endpoint_index,
                         bool is_steady);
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
  };

  std::vector<Connection> connections_;
  std::vector<Entry> endpoints_;
  Instant full_poll_time_ = Instant::min();
};

}  // namespace pullwire
