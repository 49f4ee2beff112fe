#include "tests/runtime/udp_relay.hpp"

#include "handshake/session_reset.hpp"
#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

UdpSocket open_loopback_socket() {
  return unwrap_result(UdpSocket::open_uplink("", Address::from_ipv4(INADDR_LOOPBACK, 0)));
}

UdpSocket open_source_socket(const Address& target) {
  return unwrap_result(UdpSocket::open_uplink("", Address{.ip = target.ip}));
}

void queue_forgeries(std::span<const std::byte> genuine, const Route& route,
                     std::mt19937& generator, TransmitQueue& output) {
  std::vector forged(genuine.begin(), genuine.end());
  forged[generator() % forged.size()] ^= std::byte{1} << (generator() % 8);
  output.push_datagram(route, forged);
  output.push_datagram(route, genuine.first(1 + generator() % (genuine.size() - 1)));
  forged = make_payload(generator(), genuine.size());
  std::ranges::copy(genuine.first(kPacketHeaderSize), forged.begin());
  output.push_datagram(route, forged);
  forged[0] = static_cast<std::byte>(PacketKind::reset_hint);
  forged.resize(kResetSize);
  output.push_datagram(route, forged);
}

}  // namespace

UdpRelay::UdpRelay(const std::string& target)
    : target_(parse_numeric_address(unwrap_result(parse_host_and_port(target))).value()),
      front_(open_loopback_socket()),
      thread_([this] { run_loop(); }) {}

UdpRelay::~UdpRelay() {
  is_stopping_ = true;
  thread_.join();
}

void UdpRelay::run_loop() {
  UdpSocket back = open_source_socket(target_);
  std::uint32_t rebind_count = 0;
  Address sender;
  std::optional<Address> stale_sender;
  std::mt19937 generator(1);
  DatagramReader reader(64, kMaxDatagramSize);
  DatagramWriter writer;
  TransmitQueue output;
  const auto forward_datagram = [&](const Datagram& datagram, const Route& route, bool is_cut) {
    if (!is_cut && datagram.bytes.size() <= faults_.max_size &&
        !std::bernoulli_distribution(faults_.loss)(generator)) {
      if (faults_.is_tampering) {
        queue_forgeries(datagram.bytes, route, generator, output);
      }
      for (int count = faults_.is_tampering ? 2 : 1; count > 0; --count) {
        output.push_datagram(route, datagram.bytes);
      }
    }
  };
  while (!is_stopping_) {
    if (const std::uint32_t count = faults_.rebind_count; count != rebind_count) {
      rebind_count = count;
      back = open_source_socket(target_);
    }
    std::array<pollfd, 2> entries = {
        {{front_.get_descriptor(), POLLIN, 0}, {back.get_descriptor(), POLLIN, 0}}};
    poll(entries.data(), entries.size(), 5);
    for (const Datagram& datagram : reader.read_datagrams(front_, 0)) {
      sender = datagram.route.remote;
      if (faults_.has_stale_entry && !stale_sender) {
        stale_sender = sender;
      }
      forward_datagram(datagram, {1, target_}, faults_.is_upstream_cut || sender == stale_sender);
    }
    for (const Datagram& datagram : reader.read_datagrams(back, 1)) {
      forward_datagram(datagram, {0, sender}, faults_.is_downstream_cut);
    }
    writer.write_datagrams(output, std::array<const UdpSocket*, 2>{&front_, &back});
  }
}

}  // namespace pullwire
