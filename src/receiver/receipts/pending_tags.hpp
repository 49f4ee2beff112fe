// The tags of one ownership that the store lacks, and the messages that wait for them.
#pragma once

#include <map>

#include "receiver/delivery/retry_queue.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// One write may be in flight at a time.
class PendingTags {
 public:
  void handle_attach(const AttachRequest& request);
  /// Returns the stream that takes new messages.
  const StreamId& get_stream_id() const { return stream_id_; }

  /// Returns `delivery`, unless it or an earlier message must wait for a write.
  std::unique_ptr<Delivery> add_delivery(std::unique_ptr<Delivery> delivery);
  /// Appends the waiting messages that `is_selected` to `removed`.
  void remove_selected(const DeliveryFilter& is_selected, DeliveryList& removed);
  bool has_due_write() const { return is_due_; }

  TagOperation take_write(const DeliverySource& source);
  /// Returns the messages that have waited for it.
  DeliveryList finish_write();

 private:
  /// Returns whether the store covers the tag already.
  bool add_tag(const Delivery& delivery);

  bool has_increasing_tags_ = false;
  /// Whether 0 counts as a tag in the first message of a stream.
  bool may_begin_with_zero_ = false;
  StreamId stream_id_;

  bool is_due_ = false;
  /// What the next write must add.
  std::map<StreamId, TagRange> due_ranges_;
  DeliveryList due_deliveries_;
  DeliveryList in_flight_deliveries_;
};

}  // namespace pullwire
