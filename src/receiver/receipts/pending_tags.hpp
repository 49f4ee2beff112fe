// Which tags of one ownership the store covers, and the messages that wait for a write of theirs.
#pragma once

#include <map>

#include "receiver/delivery/retry_queue.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// A message is handed over only once the store covers its tag. For the *current* stream, which
/// takes new messages, a TagReservation or an OpenStream usually does so before the message
/// arrives. One write may be in flight at a time.
class PendingTags {
 public:
  /// `row` is the tag row after the attach. If the current stream changes, `needs_release` and
  /// `is_releasing` must be false.
  void handle_attach(const AttachRequest& request, const TagRow& row);
  const StreamId& get_stream_id() const { return stream_id_; }

  /// Returns `delivery`, unless it or an earlier message must wait for a write.
  std::unique_ptr<Delivery> add_delivery(std::unique_ptr<Delivery> delivery);
  /// Appends the waiting messages that `is_selected` to `removed`.
  void remove_selected(const DeliveryFilter& is_selected, DeliveryList& removed);

  /// Whether a message or a release waits for the next write.
  bool has_due_write() const { return is_due_; }
  bool has_reservation() const { return reserved_tag_ || (is_in_flight_ && requested_tag_); }
  /// Whether half of the reservation is used, or it is old enough to be too large.
  bool needs_renewal(Instant now) const;
  /// Whether the store has other tags for the current stream than those that have arrived.
  bool needs_release() const;
  /// Has the next write store exactly those tags.
  void request_release() { is_due_ = is_release_due_ = true; }
  bool is_releasing() const { return is_release_due_ || is_release_in_flight_; }
  /// Returns false if the ownership is in the queue for a write already.
  bool mark_queued() { return !std::exchange(is_queued_, true); }
  bool is_queued() const { return is_queued_; }

  TagOperation take_write(Instant now, const DeliverySource& source);
  /// Returns the messages that have waited for it. `row` is empty if the store has lost it.
  DeliveryList finish_write(const TagRow& row);

 private:
  /// Returns whether the store covers the tag already.
  bool add_tag(const Delivery& delivery);
  /// Returns how many tags to reserve above the highest one that has arrived.
  std::uint64_t select_reservation_size(Instant now);

  bool has_increasing_tags_ = false;
  /// Whether 0 counts as a tag in the first message of a stream.
  bool may_begin_with_zero_ = false;
  bool is_stream_open_ = false;
  StreamId stream_id_;

  /// Of the current stream: the tags that have arrived, and one past their highest sequence.
  std::optional<TagRange> arrived_;
  std::uint64_t end_sequence_ = 0;
  /// Its range in the store, and the end of its reservation. Neither the write in flight nor a
  /// later one uncovers a tag that has arrived within them.
  std::optional<TagRange> stored_;
  std::optional<std::uint64_t> reserved_tag_;
  /// The reservation of the write in flight.
  std::optional<std::uint64_t> requested_tag_;
  /// When the latest write was taken, the highest tag then, and its rise since the write before.
  Instant write_time_;
  std::optional<std::uint64_t> written_tag_;
  std::uint64_t written_increase_ = 0;

  bool is_due_ = false;
  bool is_queued_ = false;
  bool is_in_flight_ = false;
  bool is_release_due_ = false;
  bool is_release_in_flight_ = false;
  /// What the next write must add for the other streams.
  std::map<StreamId, TagRange> due_ranges_;
  DeliveryList due_deliveries_;
  DeliveryList in_flight_deliveries_;
};

}  // namespace pullwire
