#include "path/attach_exchange.hpp"

#include <gtest/gtest.h>

#include <random>

#include "handshake/handshake.hpp"
#include "receiver/session/attach_responder.hpp"

namespace pullwire {
namespace {

/// Returns the frame that `write` writes into `buffer`.
template <typename Function>
std::optional<AttachFrame> capture_frame(std::span<std::byte> buffer, const Function& write) {
  ByteWriter writer(buffer);
  write(writer);
  ReceiverPacket packet;
  EXPECT_TRUE(parse_packet(buffer.first(writer.get_size()), packet));
  return packet.attach;
}

TEST(AttachExchangeTest, LongPayloadsCrossALossyLinkWithVaryingPacketSizes) {
  std::mt19937 random(5);
  std::vector<std::byte> request(20'000);
  std::ranges::generate(request, [&] { return static_cast<std::byte>(random()); });
  const std::vector<std::byte> reply(request.rbegin(), request.rend());
  AttachExchange initiator(1);
  initiator.set_outgoing_payload(request);
  AttachResponder responder;
  std::vector<std::byte> buffer(kBaseDatagramSize);
  std::optional<std::vector<std::byte>> received_reply;
  int request_count = 0;
  for (int step = 0; step < 2000 && !received_reply; ++step) {
    const std::span<std::byte> packet = std::span(buffer).first(100 + random() % 1000);
    auto frame =
        capture_frame(packet, [&](ByteWriter& writer) { initiator.write_fragment(writer); });
    if (random() % 3 != 0) {
      responder.handle_frame(Instant(), frame.value());
    }
    if (const auto attach = responder.take_request()) {
      ++request_count;
      EXPECT_EQ(attach->request, request);
      responder.set_reply(attach->connection_id, reply);
    }
    frame = capture_frame(packet, [&](ByteWriter& writer) { responder.write_due_frame(writer); });
    if (frame && random() % 3 != 0) {
      initiator.handle_frame(*frame);
    }
    received_reply = initiator.take_incoming_payload();
  }
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(received_reply, reply);
}

TEST(AttachResponderTest, DelayedFrameDoesNotRepeatAnAttach) {
  const std::array<std::byte, 3> request{};
  AttachResponder responder;
  for (const ConnectionId id : {2U, 1U}) {
    responder.handle_frame(Instant(), {.connection_id = id, .payload_size = 3, .bytes = request});
    EXPECT_TRUE(responder.take_request());
    responder.remove_attach(id);
  }
  for (const ConnectionId id : {0U, 1U, 2U}) {
    responder.handle_frame(Instant(), {.connection_id = id, .payload_size = 3, .bytes = request});
    EXPECT_FALSE(responder.take_request());
  }
}

TEST(AttachResponderTest, AttachBeyondTheMemoryBoundWaitsForAnAbandonedOne) {
  const std::array<std::byte, 3> request{};
  const AttachFrame short_frame{.connection_id = 2, .payload_size = 3, .bytes = request};
  AttachResponder responder;
  responder.handle_frame(
      Instant(), {.connection_id = 1, .payload_size = kMaxHandshakePayloadSize, .bytes = request});
  responder.handle_frame(Instant(), short_frame);
  EXPECT_FALSE(responder.take_request());
  responder.remove_expired_attaches(Instant(1min));
  responder.handle_frame(Instant(1min), short_frame);
  EXPECT_TRUE(responder.take_request());
}

}  // namespace
}  // namespace pullwire
