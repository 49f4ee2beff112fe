// The paths of one session, and the choice of those that carry control and data.
#pragma once

#include <memory>
#include <vector>

#include "sender/session/path_scheduler.hpp"
#include "sender/session/sender_path.hpp"

namespace pullwire {

class PathSet {
 public:
  /// `first_route` carried the handshake and becomes path 0.
  PathSet(SenderContext& context, PacketObserver& data_observer, const Route& first_route,
          Duration round_trip_time);

  /// Retires the paths that are not in `routes` and adds the missing ones.
  void set_routes(Instant now, std::span<const Route> routes);
  /// Notes a packet from the receiver that came over `path`.
  void handle_reply(Instant now, SenderPath& path, Duration one_way_delay);
  /// Detects losses and timeouts, and selects the paths. Returns whether a usable path lost a
  /// packet.
  bool run_timers(Instant now, Duration ack_delay);
  Instant get_deadline(Instant now, Duration ack_delay) const;

  auto begin() const { return paths_.begin(); }
  auto end() const { return paths_.end(); }
  SenderPath* find_path(std::size_t index) const {
    return index < paths_.size() ? paths_[index].get() : nullptr;
  }
  /// The path on which the receiver should answer.
  SenderPath& get_reply_path() const { return *reply_path_; }
  /// The usable path on which a packet sent now is expected to arrive first, or null.
  SenderPath* get_control_path() const { return control_path_; }
  /// Returns the round trip over the best usable path and the reply path.
  Duration get_round_trip_time() const { return round_trip_time_; }
  /// Returns the bytes per second that the data paths can offer this session.
  double get_offered_rate() const { return offered_rate_; }
  bool uses_backups() const { return uses_backups_; }
  bool has_data_path() const;
  /// Returns the start of the latest outage of a path that has not ended, kNever while no path is
  /// usable, or Instant::min().
  Instant get_outage_time() const;
  /// Returns whether a data path is at least as fast as `path` was.
  bool has_substitute(const SenderPath& path) const;

  /// Returns the data paths that should carry a part of `backlog`, earliest arrival first.
  /// `max_rate` bounds the bytes per second of all paths together, unless it is 0.
  std::span<const PathShare> split_over_paths(Instant now, std::uint64_t backlog,
                                              std::uint64_t max_rate);

 private:
  bool is_data_path(const SenderPath& path) const;
  /// Returns the bytes per second of the path's uplink that this session can count on.
  double get_rate_share(const SenderPath& path) const;
  /// Returns when data that is sent now is expected to be acked, from now.
  Duration get_arrival_delay(Instant now, const SenderPath& path) const;
  Instant get_timeout(Instant now, const SenderPath& path, Duration ack_delay) const;
  void select_paths(Instant now);
  void update_offered_rate();

  SenderContext& context_;
  PacketObserver& data_observer_;
  std::vector<std::unique_ptr<SenderPath>> paths_;
  SenderPath* reply_path_;
  SenderPath* control_path_;
  /// When a packet first came over another path since the last one over the reply path.
  Instant bypass_time_ = kNever;
  Duration round_trip_time_;
  double offered_rate_ = 1;
  bool uses_backups_ = false;
  bool avoids_black_holes_ = false;
  std::array<PathShare, kMaxPathCount> shares_;
};

}  // namespace pullwire
