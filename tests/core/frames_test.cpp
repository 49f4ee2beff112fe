#include "wire/frames.hpp"

#include <gtest/gtest.h>

#include "wire/attach.hpp"

namespace pullwire {
namespace {

class FramesTest : public testing::Test {
 protected:
  std::span<const std::byte> get_body() const { return std::span(buffer).first(writer.get_size()); }

  std::vector<std::byte> buffer = std::vector<std::byte>(2000);
  ByteWriter writer{buffer};
  std::vector<std::byte> payload = std::vector<std::byte>(100, std::byte{7});
};

TEST_F(FramesTest, DataFrameRoundTripsAtItsStatedSize) {
  const DataFrame frame{.sequence = 1'000'000,
                        .message_size = 100,
                        .tag = UINT64_MAX,
                        .unordered_run = 300,
                        .may_repeat = true,
                        .repair_row = 5,
                        .bytes = payload};
  write_frame(writer, FrameType::spend, std::uint32_t{1234});
  write_frame(writer, frame);
  EXPECT_EQ(writer.get_size(), kSpendFrameSize + get_header_size(frame) + payload.size());
  SenderPacket packet;
  ASSERT_TRUE(parse_packet(get_body(), packet));
  ASSERT_EQ(packet.data.size(), 1U);
  const DataFrame& parsed = packet.data[0];
  EXPECT_EQ(packet.truncated_spend, 1234U);
  EXPECT_EQ(std::tuple(parsed.sequence, parsed.tag, parsed.unordered_run, parsed.may_repeat,
                       parsed.repair_row),
            std::tuple(frame.sequence, frame.tag, frame.unordered_run, frame.may_repeat,
                       frame.repair_row));
  EXPECT_TRUE(std::ranges::equal(parsed.bytes, payload));
  for (std::size_t size = kSpendFrameSize + 1; size < writer.get_size(); ++size) {
    EXPECT_FALSE(parse_packet(get_body().first(size), packet)) << "size " << size;
  }
}

TEST_F(FramesTest, FullDataPacketHasAtMostFiftyBytesOfOverhead) {
  const DataFrame frame{
      .sequence = std::uint64_t{1} << 40U, .message_size = 4_MiB, .offset = 3_MiB};
  EXPECT_LE(kPacketHeaderSize + kSpendFrameSize + get_header_size(frame) + kAuthenticationTagSize,
            50U);
}

TEST_F(FramesTest, DataBeyondTheMessageIsMalformed) {
  write_frame(writer, FrameType::spend, std::uint32_t{0});
  write_frame(writer, DataFrame{.message_size = 150, .offset = 51, .bytes = payload});
  SenderPacket packet;
  EXPECT_FALSE(parse_packet(get_body(), packet));
}

TEST_F(FramesTest, DataWithoutSpendingIsMalformed) {
  write_frame(writer, DataFrame{.message_size = 100, .bytes = payload});
  SenderPacket packet;
  EXPECT_FALSE(parse_packet(get_body(), packet));
}

TEST_F(FramesTest, AcksAndOutcomesRoundTrip) {
  const AckFrame ack{2, 1500us, {{{900, 1000}, {10, 899}, {0, 1}}}, 3};
  const OutcomesFrame outcomes{7, 10, {{{40, 50}}, {{50, 51}, Verdict::rejected, 9, "limit"}}};
  write_frame(writer, WindowFrame{.credit_limit = 99, .is_open = true, .window_epoch = 3});
  write_frame(writer, ack);
  write_frame(writer, outcomes);
  ReceiverPacket packet;
  ASSERT_TRUE(parse_packet(get_body(), packet));
  EXPECT_EQ(packet.window.value_or(WindowFrame()).credit_limit, 99U);
  EXPECT_EQ(packet.acks.at(0).ranges, ack.ranges);
  EXPECT_EQ(packet.acks.at(0).delay, ack.delay);
  EXPECT_EQ(packet.outcomes.end_index, 10U);
  EXPECT_EQ(packet.outcomes.runs.at(0).sequences, (SequenceRange{40, 50}));
  EXPECT_EQ(packet.outcomes.runs.at(1).rejection_reason, "limit");
}

TEST(PacketHeaderTest, TruncatedNumbersExpandAcrossTheWrap) {
  constexpr std::uint64_t kWrap = std::uint64_t{1} << 32U;
  EXPECT_EQ(expand_truncated(3, kWrap - 2), kWrap + 3);
  EXPECT_EQ(expand_truncated(UINT32_MAX, kWrap + 5), kWrap - 1);
  EXPECT_EQ(expand_truncated(UINT32_MAX, 5), kWrap - 1);
}

TEST(AttachTest, RequestRoundTripsAndItsStreamsMustBeContiguous) {
  AttachRequest request{.attach_number = 4,
                        .streams = {{{{1}}, {0, 10}}, {{{2}}, {10, kMaxCounter}}}};
  request.confirmed.insert({0, 3});
  request.confirmed.insert({5, 6});
  const Result<AttachRequest> decoded = decode_attach_request(encode_attach_request(request));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->confirmed, request.confirmed);
  EXPECT_EQ(decoded->streams.at(1).stream_id, request.streams[1].stream_id);
  request.streams[1].sequences.begin = 11;
  EXPECT_FALSE(decode_attach_request(encode_attach_request(request)));
}

TEST(AttachTest, RefusalCarriesItsCause) {
  const Result<AttachReply> reply =
      decode_attach_reply(encode_attach_reply(Error{ErrorCode::unauthorized, "not listed"}));
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::unauthorized);
  EXPECT_EQ(reply.error().message, "not listed");
}

}  // namespace
}  // namespace pullwire
