// Stores the tags of a shard's complete messages before they are handed over.
#pragma once

#include "base/storage_health.hpp"
#include "receiver/delivery/retry_schedule.hpp"
#include "receiver/store_request.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

class ConnectionRecord;
struct ShardContext;

/// Whichever process or disk is lost afterwards, the store then shows that a resubmission may be a
/// repeat. One transaction is out at a time, and one that fails is repeated.
class TagWriter {
 public:
  explicit TagWriter(ShardContext& context) : context_(context) {}

  /// Appends `delivery` to `ShardContext::deliveries`: at once if neither it nor an earlier one of
  /// its connection waits for a write.
  void add_delivery(std::unique_ptr<Delivery> delivery);
  /// Like `DeliveryQueue::remove_selected`.
  void remove_selected(ConnectionRecord& record, const DeliveryFilter& is_selected,
                       DeliveryList& removed);

  /// Returns null if nothing is due.
  std::unique_ptr<StoreRequest> take_request(Instant now);
  /// Returns when the next transaction may start, if that is after `now`.
  Instant get_deadline(Instant now) const { return retry_time_ > now ? retry_time_ : kNever; }

 private:
  using RecordList = std::vector<std::shared_ptr<ConnectionRecord>>;

  /// `records` has the record of each operation.
  void finish_request(Instant now, const RecordList& records,
                      const Result<std::vector<std::optional<TagRow>>>& rows);
  void publish_row(ConnectionRecord& record, const TagRow& row);

  ShardContext& context_;
  /// Those of the transaction that is out, and those of the next.
  DeliveryList written_;
  DeliveryList due_;
  /// kNever while a request is out.
  Instant retry_time_ = Instant::min();
  /// The earliest start of the transaction after a successful one.
  Instant next_write_time_;
  StorageHealth storage_health_;
};

}  // namespace pullwire
