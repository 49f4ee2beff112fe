// The input rewrites, replays and drops the packets of running handshakes, in both directions.
// State stays bounded, no wrong payload is accepted, and afterwards a new handshake succeeds.
#include "fuzz/fuzz_input.hpp"
#include "handshake/handshake_packet.hpp"
#include "lab/fake_crypto/fake_tls_engine.hpp"
#include "tests/handshake/handshake_network.hpp"

namespace pullwire {
namespace {

using Bytes = std::vector<std::byte>;

constexpr HandshakeLimits kLimits{.max_handshake_count = 3,
                                  .retry_threshold = 2,
                                  .max_buffered_size = 24_KiB,
                                  .idle_timeout = 3s};
constexpr std::size_t kMaxClientCount = 8;
constexpr std::size_t kMaxStepCount = 24;

Bytes rewrite_fields(FuzzInput& input, HandshakePacket packet) {
  const auto rewrite_field = [&]<typename T>(T& field) {
    field = static_cast<T>(input.take_number(static_cast<std::uint64_t>(field)));
  };
  rewrite_field(packet.type);
  rewrite_field(packet.client_id);
  rewrite_field(packet.state_id);
  rewrite_field(packet.timestamp);
  rewrite_field(packet.acknowledgement.next_index);
  rewrite_field(packet.acknowledgement.bitmap);
  rewrite_field(packet.fragment.index);
  if (input.take_flag()) {
    packet.fragment.bytes = input.take_bytes(input.take_byte());
  }
  TransmitQueue queue;
  queue_handshake_packet(packet, {}, queue, input.take_flag());
  const auto bytes = queue.get_bytes(queue.get_transmits()[0]);
  return {bytes.begin(), bytes.end()};
}

void tamper_with_datagram(FuzzInput& input, Bytes& bytes) {
  const std::uint8_t selector = input.take_byte();
  const auto packet = parse_handshake_packet(bytes);
  if (selector >= 240) {
    bytes.resize(input.take_number() % kMaxDatagramSize);
  } else if (selector >= 208) {
    const std::size_t offset = input.take_byte() % bytes.size();
    std::ranges::copy(input.take_bytes(std::min<std::size_t>(selector % 16, bytes.size() - offset)),
                      bytes.begin() + static_cast<std::ptrdiff_t>(offset));
  } else if (selector >= 160 && packet) {
    bytes = rewrite_fields(input, *packet);
  }
}

void replay_datagram(FuzzInput& input, HandshakeNetwork& network) {
  auto [route, bytes] =
      network.client_datagrams[input.take_byte() % network.client_datagrams.size()];
  route.remote.port = static_cast<std::uint16_t>(input.take_number(route.remote.port));
  tamper_with_datagram(input, bytes);
  TransmitQueue output;
  network.server->handle_datagram(network.now, {route, bytes, network.now}, output);
  PW_CHECK(output.get_byte_count() <= bytes.size());
}

void fuzz_handshakes(FuzzInput& input) {
  FakeRandom random(1);
  // The hello has one to four packets.
  FakeTlsEngine engine("peer", random, 280 + input.take_byte() % 4 * kMaxFragmentSize);
  HandshakeNetwork network(engine, 1, kLimits);
  network.tamper_with_datagram = [&](Bytes& bytes) { tamper_with_datagram(input, bytes); };
  for (std::size_t step = 0; step < kMaxStepCount && !input.empty(); ++step) {
    const std::uint8_t selector = input.take_byte();
    if (selector < 96 && network.clients.size() < kMaxClientCount) {
      network.add_client(engine, "peer", Bytes(input.take_byte() * 90, std::byte{7}),
                         1 + selector % 3, selector / 32);
    } else if (selector < 160 && !network.client_datagrams.empty()) {
      replay_datagram(input, network);
    } else if (selector < 168) {
      network.restart_server();
    } else if (selector < 176) {
      network.port_offset += 100;
    }
    network.run_for(input.take_duration() / 16);
    PW_CHECK(network.server->get_buffered_size() <= kLimits.max_buffered_size);
    PW_CHECK(network.server->get_handshake_count() <= 4 * kLimits.max_handshake_count);
  }
  for (const TestClient& client : network.clients) {
    if (client.result && *client.result) {
      const Bytes& reply = (*client.result)->reply;
      PW_CHECK(reply.size() % 90 == 0 && reply == Bytes(reply.size(), std::byte{7}));
    }
  }
  network.tamper_with_datagram = {};
  network.conditions.dead_uplinks = {0, 1, 2};
  network.run_for(kLimits.idle_timeout + 1s);
  PW_CHECK(network.server->get_handshake_count() == 0 && network.server->get_buffered_size() == 0);
  const TestClient& client = network.add_client(engine, "peer", {}, 4);
  network.run_for(40ms);
  PW_CHECK(client.result && *client.result);
}

}  // namespace
}  // namespace pullwire

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  pullwire::FuzzInput input(data, size);
  pullwire::fuzz_handshakes(input);
  return 0;
}
