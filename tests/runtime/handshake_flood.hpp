// A client without a certificate that starts handshakes on loopback and never finishes one.
#pragma once

#include <atomic>

#include "crypto/system_random.hpp"
#include "handshake/handshake_packet.hpp"
#include "handshake/openssl_engine.hpp"
#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {

/// Sends up to `hellos_per_second` valid hellos from 127.0.0.2, and answers each retry.
class HandshakeFlood {
 public:
  HandshakeFlood(const Receiver& receiver, std::uint32_t hellos_per_second)
      : route_{.remote = parse_numeric_address(
                             unwrap_result(parse_host_and_port(receiver.get_addresses()[0])))
                             .value()},
        thread_([this, hellos_per_second](const std::stop_token& stop) {
          run_loop(hellos_per_second / 1000, stop);
        }) {}

  /// Returns how many flights the receiver has computed for it.
  std::uint64_t get_flight_count() const { return flight_count_; }

 private:
  static std::vector<std::byte> make_hello() {
    OpenSslEngine engine(issue_credentials("flood.test"));
    const auto session = engine.create_client(kReceiverName);
    std::vector<std::byte> hello;
    PW_CHECK(session->read_records({}, hello));
    session->drain_output(hello);
    return hello;
  }

  void run_loop(std::uint32_t batch_size, const std::stop_token& stop) {
    const UdpSocket socket =
        unwrap_result(UdpSocket::open_uplink("", Address::from_ipv4(INADDR_LOOPBACK + 1, 0)));
    const std::vector<std::byte> hello = make_hello();
    SystemRandom random;
    DatagramReader reader(1024, kMaxDatagramSize);
    DatagramWriter writer;
    TransmitQueue output;
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      std::uint32_t remaining_count = batch_size;
      for (const Datagram& datagram : reader.read_datagrams(socket, 0)) {
        const HandshakePacket answer = parse_handshake_packet(datagram.bytes).value();
        flight_count_ += answer.fragment.bytes.empty() ? 0 : 1;
        if (answer.type == HandshakePacketType::retry && remaining_count > batch_size / 2) {
          --remaining_count;
          queue_handshake_packet(
              {.client_id = answer.client_id, .token = answer.token, .fragment = {0, hello}},
              route_, output, true);
        }
      }
      for (; remaining_count > 0; --remaining_count) {
        queue_handshake_packet(
            {.client_id = random.draw_value<std::uint64_t>(), .fragment = {0, hello}}, route_,
            output, true);
      }
      writer.write_datagrams(output, std::array{&socket});
    }
  }

  Route route_;
  std::atomic<std::uint64_t> flight_count_ = 0;
  std::jthread thread_;
};

}  // namespace pullwire
