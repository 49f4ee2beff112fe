// Finds a receiver with a working store for a connection whose receiver reports a failing one.
#pragma once

#include "sender/connection/receiver_endpoint.hpp"

namespace pullwire {

/// A connection leaves only when another receiver's store has worked for a while during which the
/// own one's has failed. An outage of the database that they share therefore moves nothing.
/// journal/protocol/store-outages.md has the reasons.
class StoreFailover {
 public:
  /// Starts a diagnostic attach in `probe`, at the receiver with `index`.
  using ProbeStarter =
      std::function<void(Instant now, std::optional<Attachment>& probe, std::size_t index)>;
  /// When it opens sessions to receivers that it has none to.
  enum class Probing : std::uint8_t {
    immediate,
    /// As `immediate`, but seldom while another session reports a failure too. Otherwise an outage
    /// of the database would start a handshake from each sender to each member.
    sparing,
    /// Another connection with the same receivers opens them.
    none,
  };
  struct Decision {
    /// The receiver to attach at. The own index means another host behind the own addresses.
    std::optional<std::size_t> target_index;
    /// When `update_state` should next be called.
    Instant deadline = kNever;
  };

  /// `endpoints` outlives it, and changes only after `stop_search`.
  StoreFailover(const std::vector<ReceiverEndpoint*>& endpoints, RandomSource& random,
                ProbeStarter start_probe)
      : endpoints_(endpoints), random_(random), start_probe_(std::move(start_probe)) {}

  void set_probing(Probing probing) { probing_ = probing; }

  /// `own_index` is the receiver at which the connection is attached or attaching.
  Decision update_state(Instant now, std::size_t own_index);
  /// Ends the probe, and forgets the outage.
  void stop_search(Instant now);

 private:
  /// Returns `select_failover_target`, unless that receiver reports a failure. Taking the one whose
  /// proof arrives first would send all connections of a member to the same one.
  std::optional<std::size_t> find_candidate(std::size_t own_index) const;
  /// Selects the receiver with `index` once it has proved that its store is the better one.
  Decision compare_stores(Instant now, std::size_t own_index, std::size_t index);
  /// Asks the own receiver and the one with `index` for fresh reports.
  Instant poll_reports(Instant now, std::size_t own_index, std::size_t index);
  /// Returns whether a probe is so unlikely to find a working store that it waits.
  bool is_probe_unpromising(std::size_t own_index) const;
  void finish_probe(Instant now, std::size_t own_index);
  /// Probes the receivers that no session tells about, one after another.
  Instant start_next_probe(Instant now, std::size_t own_index);

  const std::vector<ReceiverEndpoint*>& endpoints_;
  RandomSource& random_;
  ProbeStarter start_probe_;
  Probing probing_ = Probing::immediate;

  Instant poll_time_ = Instant::min();
  std::optional<Attachment> probe_;
  /// The receiver of the latest probe.
  std::size_t probe_index_ = 0;
  std::uint32_t probe_count_ = 0;
  /// When the next probe may start. Empty outside an outage.
  std::optional<Instant> probe_time_;
  /// When a host behind the own addresses accepted a probe.
  std::optional<Instant> other_host_time_;
};

}  // namespace pullwire
