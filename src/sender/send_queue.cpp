#include "sender/send_queue.hpp"

#include <ranges>

#include "base/prefetch.hpp"

namespace pullwire {
namespace {

/// Overtaking a shorter backlog only spends the credit that was granted for that backlog.
constexpr std::uint64_t kMinOvertakenBytes = 64_KiB;

std::uint64_t count_below(const IntervalSet& set, std::uint64_t end) {
  std::uint64_t count = 0;
  for (const Interval& interval : set) {
    count += std::min(interval.end, end) - std::min(interval.begin, end);
  }
  return count;
}

}  // namespace

std::uint64_t SendQueue::get_position(std::uint64_t sequence) const {
  sequence = std::max(sequence, first_sequence_);
  return sequence < get_next_sequence() ? get_message(sequence).position : end_position_;
}

Interval SendQueue::get_positions(std::uint64_t sequence) const {
  const OutgoingMessage& message = get_message(sequence);
  return {message.position, message.position + kHeaderPositions + message.size};
}

void SendQueue::push_message(OutgoingMessage message) {
  message.size = static_cast<std::uint32_t>(message.payload.bytes.size());
  message.position = end_position_;
  end_position_ += kHeaderPositions + message.size;
  if (message.is_ordered) {
    message.unordered_run = std::exchange(unordered_run_, 0);
  } else {
    unordered_run_ = std::min<std::uint32_t>(unordered_run_ + 1, kMaxPendingMessages);
  }
  messages_.push_back(std::move(message));
}

void SendQueue::mark_next_stored() {
  const OutgoingMessage& message = get_message(stored_sequence_);
  const Interval positions = get_positions(stored_sequence_++);
  if (message.state != OutgoingMessage::State::pending) {
    acked_.insert(positions);
    return;
  }
  const bool may_overtake = !message.is_ordered || !unsent_.find_first({0, ordered_end_position_});
  const bool overtakes =
      may_overtake &&
      unsent_.count_values() > std::max<std::uint64_t>(kMinOvertakenBytes, 4ULL * message.size) &&
      urgent_.count_values() < unsent_.count_values();
  (overtakes ? urgent_ : unsent_).insert(positions);
  if (message.is_ordered) {
    ordered_end_position_ = positions.end;
  }
}

void SendQueue::mark_answered(std::uint64_t sequence) {
  OutgoingMessage& message = get_message(sequence);
  message.state = OutgoingMessage::State::answered;
  message.payload = {};
  mark_acked(get_positions(sequence));
}

void SendQueue::mark_completed(std::uint64_t sequence) {
  get_message(sequence).state = OutgoingMessage::State::completed;
  while (!messages_.empty() && messages_.front().state == OutgoingMessage::State::completed) {
    messages_.pop_front();
    ++first_sequence_;
  }
}

std::uint64_t SendQueue::count_unsent(std::uint64_t end_position) const {
  return count_below(urgent_, end_position) + count_below(unsent_, end_position);
}

Instant SendQueue::find_oldest_unsent_time(std::uint64_t end_position) {
  const std::uint64_t position = std::min(urgent_.empty() ? end_position : urgent_.front().begin,
                                          unsent_.empty() ? end_position : unsent_.front().begin);
  return position < end_position ? get_message(find_sequence(position)).submit_time : kNever;
}

std::uint64_t SendQueue::find_sequence(std::uint64_t position) {
  if (cursor_sequence_ < first_sequence_ || cursor_sequence_ >= get_next_sequence() ||
      position < get_positions(cursor_sequence_).begin ||
      position >= get_positions(cursor_sequence_).end) {
    const auto sequences = std::views::iota(first_sequence_, get_next_sequence());
    cursor_sequence_ = *std::ranges::partition_point(
        sequences, [&](std::uint64_t sequence) { return get_positions(sequence).end <= position; });
  }
  return cursor_sequence_;
}

DataFrame SendQueue::make_frame(std::uint64_t sequence, std::uint32_t offset) const {
  const OutgoingMessage& message = get_message(sequence);
  return {.sequence = sequence,
          .message_size = message.size,
          .offset = offset,
          .tag = message.tag,
          .unordered_run = message.unordered_run,
          .is_ordered = message.is_ordered,
          .may_repeat = message.may_repeat};
}

Interval SendQueue::write_data_frames(ByteWriter& writer, std::uint64_t end_position,
                                      std::vector<std::uint64_t>& finished_sequences) {
  IntervalSet& source =
      !urgent_.empty() && urgent_.front().begin < end_position ? urgent_ : unsent_;
  const std::optional<Interval> available = source.find_first({0, end_position});
  if (!available) {
    return {};
  }
  std::uint64_t position = available->begin;
  for (std::uint64_t sequence = find_sequence(position); position < available->end; ++sequence) {
    cursor_sequence_ = sequence;
    OutgoingMessage& message = get_message(sequence);
    const Interval positions = get_positions(sequence);
    const std::uint64_t payload_position = positions.begin + kHeaderPositions;
    const std::uint64_t begin = std::max(position, payload_position);
    DataFrame frame = make_frame(sequence, static_cast<std::uint32_t>(begin - payload_position));
    const std::size_t header_size = get_header_size(frame);
    if (writer.get_remaining() <= header_size) {
      break;
    }
    position =
        std::min({available->end, positions.end, begin + writer.get_remaining() - header_size});
    frame.bytes = message.payload.bytes.subspan(frame.offset, position - begin);
    write_frame(writer, frame);
    // The next frame's bytes load while this packet is encrypted.
    prefetch_successor(message.payload.bytes, frame.offset, frame.bytes.size());
    message.max_fragment_size =
        std::max(message.max_fragment_size, static_cast<std::uint32_t>(frame.bytes.size()));
    if (position != positions.end) {
      break;
    }
    if (!std::exchange(message.was_transmitted, true)) {
      finished_sequences.push_back(sequence);
    }
  }
  source.erase({available->begin, position});
  return {available->begin, position};
}

void SendQueue::mark_acked(Interval positions) {
  acked_.insert(positions);
  urgent_.erase(positions);
  unsent_.erase(positions);
}

std::uint64_t SendQueue::mark_lost(Interval positions) {
  std::uint64_t count = 0;
  for (std::uint64_t begin = acked_.find_absent(positions.begin); begin < positions.end;
       begin = acked_.find_absent(begin)) {
    const std::optional<Interval> acked = acked_.find_first({begin, positions.end});
    const std::uint64_t end = acked ? acked->begin : positions.end;
    count += urgent_.insert({begin, end});
    begin = end;
  }
  return count;
}

void SendQueue::rewind_to(std::uint64_t sequence) {
  for (sequence = std::max(sequence, first_sequence_); sequence < stored_sequence_; ++sequence) {
    if (get_message(sequence).state == OutgoingMessage::State::pending) {
      const Interval positions = get_positions(sequence);
      acked_.erase(positions);
      urgent_.erase(positions);
      unsent_.insert(positions);
    }
  }
}

void SendQueue::end_session(bool was_drained) {
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    OutgoingMessage& message = messages_[index];
    message.may_repeat |= std::exchange(message.was_transmitted, false) && !was_drained;
  }
  rewind_to(first_sequence_);
}

bool SendQueue::is_acked(std::uint64_t sequence) const {
  if (sequence < first_sequence_) {
    return true;
  }
  const Interval positions = get_positions(sequence);
  return acked_.find_absent(positions.begin) >= positions.end;
}

}  // namespace pullwire
