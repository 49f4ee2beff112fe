#include "receiver/delivery/cancellation_handler.hpp"

namespace pullwire {

IntervalSet CancellationHandler::add_cancellation(const CancelFrame& frame,
                                                  const StreamTable& streams,
                                                  std::uint64_t completed_sequence) {
  IntervalSet absent;
  for (Interval range = frame.sequences; range.begin < range.end;) {
    StreamRecord& stream = streams.find_stream(range.begin);
    const std::uint64_t sequence = stream.decided.find_absent(range.begin);
    range.begin = std::min(sequence + 1, stream.sequences.end);
    if (sequence >= std::min(range.end, stream.sequences.end)) {
      continue;
    }
    if (!stream.outstanding.contains(sequence)) {
      absent.insert_value(sequence);
      continue;
    }
    if (frame.may_repeat) {
      stream.cancelled_with_flag.insert_value(sequence);
    }
    if (stream.cancelled.insert({sequence, sequence + 1}) != 0) {
      source_.cancelled_end = std::max(source_.cancelled_end.load(), sequence + 1);
      has_new_cancellations_ = true;
      const StreamId& id = stream.write.stream_id;
      const std::scoped_lock lock(source_.cancelled_ids_mutex);
      std::set<MessageId>& ids = source_.cancelled_ids;
      ids.erase(ids.lower_bound({id, 0}), ids.lower_bound({id, completed_sequence}));
      ids.insert({id, sequence});
    }
  }
  return absent;
}

void CancellationHandler::remove_cancellations(const StreamId& stream_id, SequenceRange sequences) {
  if (sequences.begin < source_.cancelled_end) {
    const std::scoped_lock lock(source_.cancelled_ids_mutex);
    erase_messages(source_.cancelled_ids, stream_id, sequences);
  }
}

bool CancellationHandler::may_be_handed_over(const Delivery& delivery) {
  return delivery.retry.delivery_count != 0 || delivery.is_redelivered ||
         delivery.stream->cancelled_with_flag.contains(delivery.id.sequence);
}

}  // namespace pullwire
