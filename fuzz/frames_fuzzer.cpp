// The input is the body of a protected packet. What parses is within its documented bounds, and
// survives being written and parsed again.
#include "base/datagram.hpp"
#include "fuzz/fuzz_input.hpp"
#include "wire/frames.hpp"
#include "wire/gateway_report.hpp"
#include "wire/member_list.hpp"

namespace pullwire {
namespace {

using Bytes = std::vector<std::byte>;

template <typename Frame>
void write_frames(ByteWriter& writer, const std::optional<Frame>& frame) {
  if (frame) {
    write_frame(writer, *frame);
  }
}

template <typename Frame>
void write_frames(ByteWriter& writer, const std::vector<Frame>& frames) {
  for (const Frame& frame : frames) {
    write_frame(writer, frame);
  }
}

void write_packet(ByteWriter& writer, const SenderPacket& packet) {
  for (const DataFrame& frame : packet.data) {
    PW_CHECK(frame.offset + frame.bytes.size() <= frame.message_size);
    PW_CHECK(std::uint64_t{frame.message_size} + frame.saved_size <= kMaxEncodedMessageSize &&
             frame.unordered_run <= frame.sequence);
    PW_CHECK(frame.extensions.empty() || frame.offset == 0);
    write_frame(writer, ConnectionFrame{frame.connection_id});
    write_frame(writer, frame);
  }
  for (const WaitingFrame& frame : packet.waiting_lists) {
    PW_CHECK(frame.sizes.size() <= kMaxWaitingMessages);
    write_frame(writer, frame);
  }
  write_spend_frame(writer, packet.truncated_spend.value_or(0));
  write_frames(writer, packet.status);
  write_frames(writer, packet.connection_statuses);
  write_frames(writer, packet.write_offs);
  write_frames(writer, packet.member_list_acks);
  write_frames(writer, packet.gateway_report);
  if (const auto report = packet.gateway_report
                              ? decode_gateway_report(packet.gateway_report->bytes)
                              : std::nullopt) {
    PW_CHECK(decode_gateway_report(encode_gateway_report(*report)) == report);
  }
}

void write_packet(ByteWriter& writer, const ReceiverPacket& packet) {
  for (const AckFrame& frame : packet.acks) {
    PW_CHECK(frame.path_index < kMaxPathCount && frame.range_count <= kMaxAckRanges);
    const std::size_t initial_size = writer.get_size();
    write_frame(writer, frame);
    PW_CHECK(writer.get_size() - initial_size <= get_max_size(frame));
  }
  write_frames(writer, packet.window);
  write_frames(writer, packet.connection_windows);
  write_frames(writer, packet.outcomes);
  write_frames(writer, packet.trimmed);
  if (const auto& frame = packet.member_list) {
    PW_CHECK(frame->offset + frame->bytes.size() <= frame->list_size &&
             frame->list_size <= kMaxMemberListSize);
    write_frame(writer, *frame);
    if (const Result<MemberList> list = decode_member_list(frame->bytes)) {
      PW_CHECK(*decode_member_list(encode_member_list(*list)) == *list);
    }
  }
}

// Returns nothing if `body` is malformed.
template <typename Packet>
std::optional<Bytes> normalize_packet(std::span<const std::byte> body) {
  Packet packet;
  if (!parse_packet(body, packet)) {
    return std::nullopt;
  }
  // The writer states the fields that the input may have omitted.
  Bytes bytes(8 * body.size() + kBaseDatagramSize);
  ByteWriter writer(bytes);
  write_packet(writer, packet);
  if (const auto& attach = packet.attach) {
    PW_CHECK(attach->offset + attach->bytes.size() <= attach->payload_size);
    write_frame(writer, *attach);
  }
  write_frames(writer, packet.detaches);
  write_frames(writer, packet.close);
  bytes.resize(writer.get_size());
  return bytes;
}

template <typename Packet>
void check_round_trip(std::span<const std::byte> body) {
  if (const auto bytes = normalize_packet<Packet>(body)) {
    PW_CHECK(normalize_packet<Packet>(*bytes) == bytes);
  }
}

}  // namespace
}  // namespace pullwire

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto body = std::as_bytes(std::span(data, size));
  pullwire::check_round_trip<pullwire::SenderPacket>(body);
  pullwire::check_round_trip<pullwire::ReceiverPacket>(body);
  return 0;
}
