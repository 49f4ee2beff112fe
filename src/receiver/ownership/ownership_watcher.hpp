// Reads a shard's ownerships from a shared store, whether or not messages arrive.
#pragma once

#include <memory>

#include "base/storage_health.hpp"
#include "receiver/store_request.hpp"

namespace pullwire {

struct ShardContext;

/// Ends the ownerships that were lost, refutes contests while the attached sender answers, and
/// keeps `ShardContext::store_availability` current.
class OwnershipWatcher {
 public:
  explicit OwnershipWatcher(ShardContext& context) : context_(context) {}

  std::unique_ptr<StoreRequest> take_request(Instant now);
  /// Returns when the next request is due, if that is after `now`.
  Instant get_deadline(Instant now) const { return watch_time_ > now ? watch_time_ : kNever; }

 private:
  ShardContext& context_;
  Instant watch_time_ = Instant::min();
  bool is_request_out_ = false;
  /// The intervals for which the request has been out. Unlike a time, a pause of this process adds
  /// only one.
  std::uint32_t waited_interval_count_ = 0;
  std::uint64_t request_count_ = 0;
  StorageHealth storage_health_;
};

}  // namespace pullwire
