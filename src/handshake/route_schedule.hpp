// Which routes a handshake probes, and how often. See docs/contributors/handshake.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "handshake/handshake.hpp"

namespace pullwire {

/// What a sender remembers about one route to one receiver, across handshakes.
struct RouteRecord {
  /// The failed handshakes with its address since the last successful one.
  std::uint32_t failure_count = 0;
  /// The time of the first probe since the receiver last answered, on whichever route.
  Instant silence_start = kNever;
  Instant probe_time;
  /// When a handshake last considered the route.
  Instant use_time;
};

class RouteHistory {
 public:
  std::shared_ptr<RouteRecord> get_record(Instant now, const std::string& receiver_name,
                                          const Route& route);

 private:
  std::map<std::pair<std::string, Route>, std::shared_ptr<RouteRecord>> records_;
};

enum class ProbeSize : std::uint8_t { none, header, hello };

/// The routes of one handshake. An address that has failed more often than another waits until
/// that one has been silent for a while, and probes get smaller and rarer during a long silence.
class RouteSchedule {
 public:
  RouteSchedule(Instant now, RouteHistory& history, const std::string& receiver_name,
                const std::vector<Route>& routes);

  void set_policy(RoutePolicy& policy) { policy_ = &policy; }
  RoutePolicy& get_policy() { return policy_ != nullptr ? *policy_ : default_policy_; }

  /// Omits the routes of the addresses that have failed in this handshake.
  std::vector<Route> list_routes() const;
  /// Returns what may go on `route` while the receiver has not answered, and counts it as sent.
  ProbeSize take_probe(Instant now, const Route& route);
  /// Whether no remaining address has failed less often than that of `route`.
  bool is_preferred(const Route& route) const;

  void record_response();
  /// Notes that no route has answered since `start_time`.
  void record_silence(Instant start_time);
  void record_success(const Address& address);
  void record_failure(const Address& address);

 private:
  struct Entry {
    Route route;
    std::shared_ptr<RouteRecord> record;
    /// `failure_count` at the start of the handshake, less the lowest one among the routes.
    std::uint32_t rank = 0;
  };

  const Entry& get_entry(const Route& route) const;
  std::uint32_t get_best_rank() const;
  bool is_deferred(Instant now, const Entry& entry) const;
  bool has_rare_probe_turn(Instant now, const RouteRecord& record) const;

  std::vector<Entry> entries_;
  RoutePolicy* policy_ = nullptr;
  RoutePolicy default_policy_;
};

}  // namespace pullwire
