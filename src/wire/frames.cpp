#include "wire/frames.hpp"

#include "wire/erasure_code.hpp"

namespace pullwire {
namespace {

constexpr std::uint8_t kDataTypeMask = 0xf0;
constexpr std::uint8_t kUnorderedFlag = 1;
constexpr std::uint8_t kMayRepeatFlag = 2;
constexpr std::uint8_t kUnorderedRunFlag = 4;
constexpr std::uint8_t kRepairFlag = 8;
constexpr std::uint8_t kOpenFlag = 1;
constexpr std::uint8_t kCongestedFlag = 2;
constexpr std::uint64_t kRateUnit = 1024;
constexpr std::uint64_t kMaxRate = std::uint64_t{1} << 40U;
constexpr std::uint64_t kMaxAgeMilliseconds = std::uint64_t{1} << 40U;

void write_duration(ByteWriter& writer, Duration duration) {
  writer.write_varint(to_microseconds(duration));
}

Duration read_duration(ByteReader& reader, std::uint64_t max_microseconds) {
  return std::chrono::microseconds(reader.read_varint(max_microseconds));
}

template <typename T>
T read_bounded(ByteReader& reader, T maximum) {
  return static_cast<T>(reader.read_varint(static_cast<std::uint64_t>(maximum)));
}

std::uint8_t read_path_index(ByteReader& reader) {
  return read_bounded<std::uint8_t>(reader, kMaxPathCount - 1);
}

void read_data(ByteReader& reader, std::uint8_t type, DataFrame& frame) {
  frame.is_ordered = (type & kUnorderedFlag) == 0;
  frame.may_repeat = (type & kMayRepeatFlag) != 0;
  frame.sequence = reader.read_varint(kMaxCounter);
  frame.message_size = read_bounded<std::uint32_t>(reader, kMessageSizeLimit);
  frame.offset = read_bounded(reader, frame.message_size);
  if (frame.offset == 0) {
    frame.tag = reader.read_varint();
  }
  if ((type & kUnorderedRunFlag) != 0) {
    frame.unordered_run = static_cast<std::uint32_t>(
        reader.read_varint(std::min(frame.sequence, kMaxPendingMessages)));
  }
  if ((type & kRepairFlag) != 0) {
    frame.repair_row = read_bounded<std::uint8_t>(reader, kMaxRepairRows - 1);
  }
  frame.bytes = reader.read_bytes(reader.read_fixed<std::uint16_t>());
  if (frame.bytes.size() > frame.message_size - frame.offset ||
      frame.bytes.empty() != (frame.message_size == 0) ||
      (frame.repair_row && frame.bytes.empty())) {
    reader.mark_invalid();
  }
}

void read_status(ByteReader& reader, StatusFrame& frame) {
  frame.number = reader.read_varint(kMaxCounter);
  frame.timestamp = read_duration(reader, kMaxTimestampMicroseconds);
  frame.spent = reader.read_varint(kMaxCounter);
  frame.forfeited = reader.read_varint(frame.spent);
  frame.backlog = reader.read_varint(kMaxCounter);
  frame.rate = reader.read_varint(kMaxRate / kRateUnit) * kRateUnit;
  frame.round_trip_time = read_duration(reader, to_microseconds(kMaxRoundTripTime));
  frame.reply_path = read_path_index(reader);
  frame.outcome_index = reader.read_varint(kMaxCounter);
  frame.completed_sequence = reader.read_varint(kMaxCounter);
  frame.window_epoch = reader.read_varint(kMaxCounter);
  frame.oldest_age = std::chrono::milliseconds(reader.read_varint(kMaxAgeMilliseconds));
  frame.limiter = read_bounded(reader, Limiter::storage);
}

void read_waiting(ByteReader& reader, WaitingFrame& frame) {
  frame.first_sequence = reader.read_varint(kMaxCounter);
  frame.sizes.resize(reader.read_varint(std::min(kMaxWaitingMessages, reader.get_remaining())));
  for (std::uint32_t& size : frame.sizes) {
    size = read_bounded<std::uint32_t>(reader, kMessageSizeLimit);
  }
}

CloseFrame read_close(ByteReader& reader) {
  CloseFrame frame{.error = read_error(reader)};
  if (const std::uint64_t index_plus_one = reader.read_varint(kMaxCounter); index_plus_one != 0) {
    frame.final_outcome_index = index_plus_one - 1;
  }
  return frame;
}

void read_window(ByteReader& reader, WindowFrame& frame) {
  const auto flags = reader.read_fixed<std::uint8_t>();
  frame.is_open = (flags & kOpenFlag) != 0;
  frame.is_congested = (flags & kCongestedFlag) != 0;
  frame.timestamp = read_duration(reader, kMaxTimestampMicroseconds);
  frame.echoed_timestamp = read_duration(reader, 2 * kMaxTimestampMicroseconds);
  frame.credit_limit = reader.read_varint(kMaxCounter);
  frame.standing_credit = reader.read_varint(kMaxCounter);
  frame.conditional_credit = reader.read_varint(kMaxCounter);
  frame.conditional_delay = read_duration(reader, to_microseconds(kMaxRoundTripTime));
  frame.early_rate = reader.read_varint(kMaxCounter);
  frame.latency_target = read_duration(reader, to_microseconds(4 * kMaxRoundTripTime));
  frame.output_delay = read_duration(reader, to_microseconds(kMaxRoundTripTime));
  frame.admitted_sequence = reader.read_varint(2 * kMaxCounter);
  frame.window_epoch = reader.read_varint(kMaxCounter);
  frame.revoked_sequence = reader.read_varint(2 * kMaxCounter);
}

void read_ack(ByteReader& reader, AckFrame& frame) {
  frame.path_index = read_path_index(reader);
  frame.delay = read_duration(reader, kMaxTimestampMicroseconds);
  frame.range_count = reader.read_varint(kMaxAckRanges - 1) + 1;
  std::uint64_t position = reader.read_varint(kMaxCounter);
  for (std::size_t index = 0; index < frame.range_count; ++index) {
    const std::uint64_t end = position - (index == 0 ? 0 : reader.read_varint(position));
    position = end - reader.read_varint(end);
    frame.ranges[index] = {position, end};
    if (position == end) {
      reader.mark_invalid();
    }
  }
}

void read_outcomes(ByteReader& reader, OutcomesFrame& frame) {
  frame.first_index = reader.read_varint(kMaxCounter);
  frame.end_index = frame.first_index + reader.read_varint(kMaxCounter);
  frame.runs.resize(reader.read_varint(reader.get_remaining() / 3));
  for (OutcomeRun& run : frame.runs) {
    run.verdict = read_bounded(reader, Verdict::forgotten);
    run.sequences.begin = reader.read_varint(2 * kMaxCounter);
    const bool is_rejection = run.verdict == Verdict::rejected;
    run.sequences.end = run.sequences.begin + (is_rejection ? 1 : reader.read_varint(kMaxCounter));
    run.rejection_code = is_rejection ? read_bounded<std::uint32_t>(reader, UINT32_MAX) : 0;
    run.rejection_reason = is_rejection ? reader.read_string(kMaxReasonSize) : "";
  }
}

// Both overloads return false for a `type` that is not specific to their direction.
bool read_frame(ByteReader& reader, FrameType type, SenderPacket& packet) {
  if (const auto bits = static_cast<std::uint8_t>(type);
      FrameType(bits & kDataTypeMask) == FrameType::data) {
    read_data(reader, bits, packet.data.emplace_back());
    return true;
  }
  switch (type) {
    case FrameType::padding:
      reader.read_bytes(reader.get_remaining());
      return true;
    case FrameType::ping:
      packet.has_ping = true;
      return true;
    case FrameType::status:
      read_status(reader, packet.status.emplace());
      return true;
    case FrameType::spend:
      packet.truncated_spend = reader.read_fixed<std::uint32_t>();
      return true;
    case FrameType::write_off:
      packet.write_offs.push_back({read_path_index(reader), reader.read_varint(kMaxCounter)});
      return true;
    case FrameType::waiting:
      read_waiting(reader, packet.waiting);
      return true;
    case FrameType::path_response:
      packet.path_response = reader.read_fixed<std::uint64_t>();
      return true;
    default:
      return false;
  }
}

bool read_frame(ByteReader& reader, FrameType type, ReceiverPacket& packet) {
  switch (type) {
    case FrameType::window:
      read_window(reader, packet.window.emplace());
      return true;
    case FrameType::ack:
      read_ack(reader, packet.acks.emplace_back());
      return true;
    case FrameType::outcomes:
      read_outcomes(reader, packet.outcomes);
      return true;
    case FrameType::trimmed:
      packet.trimmed.push_back({read_path_index(reader), reader.read_fixed<std::uint32_t>()});
      return true;
    case FrameType::path_challenge:
      packet.path_challenge = reader.read_fixed<std::uint64_t>();
      return true;
    default:
      return false;
  }
}

template <typename Packet>
bool read_frames(std::span<const std::byte> body, Packet& packet) {
  packet.close.reset();
  ByteReader reader(body);
  while (reader.get_remaining() != 0) {
    const auto type = reader.read_fixed<FrameType>();
    if (type == FrameType::close) {
      packet.close = read_close(reader);
    } else if (!read_frame(reader, type, packet)) {
      return false;
    }
  }
  return reader.is_valid();
}

}  // namespace

bool parse_packet(std::span<const std::byte> body, SenderPacket& packet) {
  packet.truncated_spend.reset();
  packet.data.clear();
  packet.status.reset();
  packet.waiting.sizes.clear();
  packet.write_offs.clear();
  packet.has_ping = false;
  packet.path_response.reset();
  return read_frames(body, packet) && (packet.data.empty() || packet.truncated_spend);
}

bool parse_packet(std::span<const std::byte> body, ReceiverPacket& packet) {
  packet.window.reset();
  packet.acks.clear();
  packet.outcomes.runs.clear();
  packet.trimmed.clear();
  packet.path_challenge.reset();
  // An ack is valid only under the window epoch that accompanies it.
  return read_frames(body, packet) && (packet.acks.empty() || packet.window);
}

std::size_t get_header_size(const DataFrame& frame) {
  return 1 + get_varint_size(frame.sequence) + get_varint_size(frame.message_size) +
         get_varint_size(frame.offset) + (frame.offset == 0 ? get_varint_size(frame.tag) : 0) +
         (frame.unordered_run != 0 ? get_varint_size(frame.unordered_run) : 0) +
         (frame.repair_row ? 1 : 0) + sizeof(std::uint16_t);
}

std::size_t get_max_size(const AckFrame& frame) {
  const std::uint64_t span = frame.ranges[0].end - frame.ranges[frame.range_count - 1].begin;
  return 3 + 2 * kMaxVarintSize + 2 * frame.range_count * get_varint_size(span);
}

std::size_t get_max_size(const OutcomeRun& run) {
  return 1 + get_varint_size(run.sequences.begin) + kMaxVarintSize + run.rejection_reason.size();
}

void write_frame(ByteWriter& writer, const DataFrame& frame) {
  writer.write_fixed(static_cast<std::uint8_t>(
      static_cast<std::uint8_t>(FrameType::data) | (frame.is_ordered ? 0 : kUnorderedFlag) |
      (frame.may_repeat ? kMayRepeatFlag : 0) | (frame.repair_row ? kRepairFlag : 0) |
      (frame.unordered_run != 0 ? kUnorderedRunFlag : 0)));
  writer.write_varint(frame.sequence);
  writer.write_varint(frame.message_size);
  writer.write_varint(frame.offset);
  if (frame.offset == 0) {
    writer.write_varint(frame.tag);
  }
  if (frame.unordered_run != 0) {
    writer.write_varint(frame.unordered_run);
  }
  if (frame.repair_row) {
    writer.write_varint(*frame.repair_row);
  }
  writer.write_fixed(static_cast<std::uint16_t>(frame.bytes.size()));
  writer.write_bytes(frame.bytes);
}

void write_frame(ByteWriter& writer, const StatusFrame& frame) {
  writer.write_fixed(FrameType::status);
  writer.write_varint(frame.number);
  write_duration(writer, frame.timestamp);
  writer.write_varint(frame.spent);
  writer.write_varint(frame.forfeited);
  writer.write_varint(frame.backlog);
  writer.write_varint(std::min(frame.rate, kMaxRate) / kRateUnit);
  write_duration(writer, std::min(frame.round_trip_time, kMaxRoundTripTime));
  writer.write_varint(frame.reply_path);
  writer.write_varint(frame.outcome_index);
  writer.write_varint(frame.completed_sequence);
  writer.write_varint(frame.window_epoch);
  writer.write_varint(to_microseconds(frame.oldest_age) / 1000);
  writer.write_fixed(frame.limiter);
}

void write_frame(ByteWriter& writer, const WaitingFrame& frame) {
  writer.write_fixed(FrameType::waiting);
  writer.write_varint(frame.first_sequence);
  writer.write_varint(frame.sizes.size());
  for (const std::uint32_t size : frame.sizes) {
    writer.write_varint(size);
  }
}

void write_frame(ByteWriter& writer, const WriteOffFrame& frame) {
  writer.write_fixed(FrameType::write_off);
  writer.write_varint(frame.path_index);
  writer.write_varint(frame.path_spend);
}

void write_frame(ByteWriter& writer, const CloseFrame& frame) {
  writer.write_fixed(FrameType::close);
  write_error(writer, frame.error);
  writer.write_varint(frame.final_outcome_index ? *frame.final_outcome_index + 1 : 0);
}

void write_frame(ByteWriter& writer, const WindowFrame& frame) {
  writer.write_fixed(FrameType::window);
  writer.write_fixed(static_cast<std::uint8_t>((frame.is_open ? kOpenFlag : 0) |
                                               (frame.is_congested ? kCongestedFlag : 0)));
  write_duration(writer, frame.timestamp);
  write_duration(writer, frame.echoed_timestamp);
  writer.write_varint(frame.credit_limit);
  writer.write_varint(frame.standing_credit);
  writer.write_varint(frame.conditional_credit);
  write_duration(writer, frame.conditional_delay);
  writer.write_varint(frame.early_rate);
  write_duration(writer, frame.latency_target);
  write_duration(writer, frame.output_delay);
  writer.write_varint(frame.admitted_sequence);
  writer.write_varint(frame.window_epoch);
  writer.write_varint(frame.revoked_sequence);
}

void write_frame(ByteWriter& writer, const AckFrame& frame) {
  writer.write_fixed(FrameType::ack);
  writer.write_varint(frame.path_index);
  write_duration(writer, frame.delay);
  writer.write_varint(frame.range_count - 1);
  for (std::size_t index = 0; index < frame.range_count; ++index) {
    const Interval& range = frame.ranges[index];
    writer.write_varint(index == 0 ? range.end : frame.ranges[index - 1].begin - range.end);
    writer.write_varint(range.end - range.begin);
  }
}

void write_frame(ByteWriter& writer, const OutcomesFrame& frame) {
  writer.write_fixed(FrameType::outcomes);
  writer.write_varint(frame.first_index);
  writer.write_varint(frame.end_index - frame.first_index);
  writer.write_varint(frame.runs.size());
  for (const OutcomeRun& run : frame.runs) {
    writer.write_fixed(run.verdict);
    writer.write_varint(run.sequences.begin);
    if (run.verdict == Verdict::rejected) {
      writer.write_varint(run.rejection_code);
      writer.write_string(run.rejection_reason);
    } else {
      writer.write_varint(run.sequences.end - run.sequences.begin);
    }
  }
}

void write_frame(ByteWriter& writer, const TrimmedFrame& frame) {
  writer.write_fixed(FrameType::trimmed);
  writer.write_varint(frame.path_index);
  writer.write_fixed(frame.truncated_number);
}

void write_error(ByteWriter& writer, const Error& error) {
  writer.write_varint(static_cast<std::uint64_t>(error.code) - 1);
  writer.write_string(std::string_view(error.message).substr(0, kMaxErrorTextSize));
}

Error read_error(ByteReader& reader) {
  const std::uint64_t code =
      reader.read_varint(static_cast<std::uint64_t>(ErrorCode::protocol) - 1);
  return {static_cast<ErrorCode>(code + 1), std::string(reader.read_string(kMaxErrorTextSize))};
}

}  // namespace pullwire
