// The cancellations of one ownership that wait for a message which is queued or held.
#pragma once

#include "receiver/delivery/delivery.hpp"
#include "receiver/receipts/stream_table.hpp"

namespace pullwire {

/// Keeps the `cancelled` sets of the streams, and the copy in `source` that the application reads.
class CancellationHandler {
 public:
  explicit CancellationHandler(DeliverySource& source) : source_(source) {}

  /// Marks the outstanding messages of `frame` as cancelled. Returns the others that have no
  /// verdict, which need one at once. The sender has durable outcomes below `completed_sequence`.
  IntervalSet add_cancellation(const CancelFrame& frame, const StreamTable& streams,
                               std::uint64_t completed_sequence);
  /// Whether a message was marked since `take_new_cancellations`.
  bool has_new_cancellations() const { return has_new_cancellations_; }
  bool take_new_cancellations() { return std::exchange(has_new_cancellations_, false); }
  /// For messages that have a verdict, or have arrived again.
  void remove_cancellations(const StreamId& stream_id, SequenceRange sequences);

  static bool is_cancelled(const Delivery& delivery) {
    return delivery.stream->cancelled.contains(delivery.id.sequence);
  }
  /// Returns whether this or another receiver has possibly handed over the cancelled `delivery`.
  static bool may_be_handed_over(const Delivery& delivery);

 private:
  DeliverySource& source_;
  bool has_new_cancellations_ = false;
};

}  // namespace pullwire
