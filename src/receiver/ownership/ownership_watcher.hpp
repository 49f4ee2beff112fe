// Watches a shard's ownerships in a shared store, whether or not messages arrive.
#pragma once

#include <memory>

#include "base/storage_health.hpp"
#include "receiver/store_request.hpp"
#include "store/receipts/watch_ownerships.hpp"

namespace pullwire {

class ConnectionRecord;
struct ShardContext;

/// Ends the ownerships that were lost, refutes contests while the attached sender answers, and
/// keeps `ShardContext::store_availability` current.
///
/// Each request reads the ContestState. While that stays the same, no copy of an outbox can take a
/// connection, so the request reads the rows of only a fixed number of connections, in rotation.
class OwnershipWatcher {
 public:
  explicit OwnershipWatcher(ShardContext& context) : context_(context) {}

  std::unique_ptr<StoreRequest> take_request(Instant now);
  /// Returns when the next request is due, if that is after `now`.
  Instant get_deadline(Instant now) const { return watch_time_ > now ? watch_time_ : kNever; }
  /// Whether only the connection's own row can show that it is still owned and uncontested.
  bool needs_check(ConnectionRecord& record) const;

 private:
  using RecordList = std::vector<std::shared_ptr<ConnectionRecord>>;

  /// Calls `visit` with each active record whose name is awake.
  void visit_awake_records(const auto& visit) const;
  /// Returns the active records that need a check, and the next ones after `cursor`, which it
  /// advances.
  RecordList select_records(ConnectionKey& cursor) const;
  void finish_request(Instant now, Instant start_time, const RecordList& records,
                      const Result<WatchResult>& result);

  ShardContext& context_;
  Instant watch_time_ = Instant::min();
  bool is_request_in_flight_ = false;
  /// The intervals for which the request has been in flight. Unlike a time, a pause of this process
  /// adds only one.
  std::uint32_t waited_interval_count_ = 0;
  std::uint64_t request_count_ = 0;
  /// As of the latest successful request.
  std::optional<ContestState> contest_state_;
  /// The last keys that the rotations without and with a comparison of the verdicts have reached.
  ConnectionKey ownership_cursor_;
  ConnectionKey verdict_cursor_;
  /// Set when a comparison has ended an ownership, since a restore concerns all connections.
  bool is_full_comparison_due_ = false;
  StorageHealth storage_health_;
};

}  // namespace pullwire
