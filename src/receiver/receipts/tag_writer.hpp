// Stores the tags of a shard's complete messages before they are handed over.
#pragma once

#include "receiver/receipts/commit_queue.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

struct ShardContext;

/// Whichever process or disk is lost afterwards, the store then shows that a resubmission may be a
/// repeat. Its transactions lock no connection row. They are separate from those of ReceiptWriter,
/// which can wait for a transaction of the application.
class TagWriter {
 public:
  explicit TagWriter(ShardContext& context);
  TagWriter(const TagWriter&) = delete;
  TagWriter& operator=(const TagWriter&) = delete;
  ~TagWriter();

  /// Appends `delivery` to `ShardContext::deliveries`: at once if neither it nor an earlier one of
  /// its connection waits for a write.
  void add_delivery(std::unique_ptr<Delivery> delivery);
  /// Like `DeliveryQueue::remove_selected`.
  void remove_selected(ConnectionRecord& record, const DeliveryFilter& is_selected,
                       DeliveryList& removed);

  /// Call it periodically for each active record.
  void run_timers(Instant now, ConnectionRecord& record);
  /// For an ownership that hands nothing more over.
  void release_reservation(ConnectionRecord& record);
  /// Releases the tags of the streams that the attach would take for foreign. Returns false until
  /// that is committed. The connection of `key` must be detached.
  bool prepare_attach(const ConnectionKey& key, const AttachRequest& request);
  /// Takes the tag row that an attach has left for `record`.
  void handle_attach(ConnectionRecord& record, const AttachRequest& request, const TagRow& row);

  /// Returns null if nothing is due.
  std::unique_ptr<StoreRequest> take_request(Instant now);
  /// Returns when the next transaction may start, if that is after `now`.
  Instant get_deadline(Instant now) const;
  /// Whether a write is due or in flight, and the latest one has not failed.
  bool is_writing() const { return !commits_.empty() && !commits_.has_failed(); }

 private:
  void schedule_write(ConnectionRecord& record);
  /// Returns the ownerships that use the tag row of `key`.
  std::vector<ConnectionRecord*> list_row_records(const ConnectionKey& key) const;
  void finish_write(Instant now, ConnectionRecord& record, const std::optional<TagRow>& row);

  ShardContext& context_;
  CommitQueue<TagOperation, write_tags> commits_;
  /// The earliest start of the next transaction.
  Instant next_write_time_ = Instant::min();
};

}  // namespace pullwire
