#include <poll.h>

#include <atomic>

#include "crypto/certificate_authority.hpp"
#include "pullwire/testing.hpp"
#include "runtime/forced_settlement.hpp"
#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire {
namespace {

class RelayNetwork final : public TestNetwork {
 public:
  explicit RelayNetwork(UdpSocket socket) : socket_(std::move(socket)) {}

  ~RelayNetwork() override {
    is_stopping_ = true;
    if (thread_.joinable()) {
      thread_.join();
    }
  }

  Result<std::string> start_relay(const std::string& receiver_address) override {
    const auto endpoint = parse_host_and_port(receiver_address);
    const auto receiver = endpoint ? parse_numeric_address(*endpoint) : std::nullopt;
    if (!receiver || thread_.joinable()) {
      return Error{ErrorCode::invalid_argument,
                   receiver ? "the relay has already started"
                            : "receiver_address \"" + receiver_address + "\" is not numeric"};
    }
    auto thread = try_start_thread("pullwire-relay", [this, receiver] { run_loop(*receiver); });
    if (!thread) {
      return thread.error();
    }
    thread_ = std::move(*thread);
    return to_string(socket_.get_local_address());
  }

  void set_outage(bool is_active) override { is_outage_active_ = is_active; }

 private:
  void run_loop(const Address& receiver) {
    constexpr int kStopPollMilliseconds = 10;
    DatagramReader reader(16, kMaxDatagramSize);
    DatagramWriter writer;
    TransmitQueue output;
    Address sender;
    while (!is_stopping_) {
      pollfd entry{.fd = socket_.get_descriptor(), .events = POLLIN};
      poll(&entry, 1, kStopPollMilliseconds);
      for (const Datagram& datagram : reader.read_datagrams(socket_, 0)) {
        const bool is_reply = datagram.route.remote == receiver;
        sender = is_reply ? sender : datagram.route.remote;
        if (!is_outage_active_) {
          output.push_datagram({0, is_reply ? sender : receiver}, datagram.bytes);
        }
      }
      writer.write_datagrams(output, std::array{&socket_});
    }
  }

  const UdpSocket socket_;
  std::atomic<bool> is_outage_active_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<TestNetwork>> TestNetwork::open() {
  auto socket = UdpSocket::open_uplink("", Address::from_ipv4(INADDR_LOOPBACK, 0));
  const auto authority = CertificateAuthority::generate_root("authority.test");
  if (!socket || !authority) {
    return socket ? authority.error() : socket.error();
  }
  const auto sender = authority->issue_credentials("sender.test");
  const auto receiver = authority->issue_credentials("receiver.test");
  if (!sender || !receiver) {
    return sender ? receiver.error() : sender.error();
  }
  std::unique_ptr<TestNetwork> network = std::make_unique<RelayNetwork>(std::move(*socket));
  network->sender_credentials = *sender;
  network->receiver_credentials = *receiver;
  return network;
}

Result<TestPair> TestPair::open(SenderOptions sender_options, ReceiverOptions receiver_options) {
  auto network = TestNetwork::open();
  if (!network) {
    return network.error();
  }
  receiver_options.credentials = (*network)->receiver_credentials;
  receiver_options.listen = {"127.0.0.1:0"};
  if (!receiver_options.receipts) {
    receiver_options.receipts = ReceiptStore::in_memory();
  }
  sender_options.credentials = (*network)->sender_credentials;
  sender_options.outbox = sender_options.outbox.value_or(Outbox::in_memory());
  sender_options.udp_only = receiver_options.udp_only = true;
  auto receiver = Receiver::open(std::move(receiver_options));
  const auto address =
      receiver ? (*network)->start_relay(receiver->get_addresses().front()) : receiver.error();
  auto sender = address ? Sender::open(std::move(sender_options)) : address.error();
  auto connection = sender ? sender->connect({(*network)->receiver_credentials.name(), {*address}})
                           : sender.error();
  if (!connection) {
    return connection.error();
  }
  return TestPair{std::move(*network), std::move(*receiver), std::move(*sender),
                  std::move(*connection)};
}

Status settle_next_message(Receiver& receiver, Duration timeout,
                           const std::function<void(Message&)>& settle) {
  std::optional<Message> message = receiver.receive(timeout);
  if (!message) {
    return Error{ErrorCode::timeout, "no message arrived within the timeout"};
  }
  settle(*message);
  return {};
}

Status TestPair::force_redelivery(Duration timeout) {
  return settle_next_message(receiver, timeout, [](Message& message) { message.release({}); });
}

Status TestPair::force_rejection(std::uint32_t code, std::string_view reason, Duration timeout) {
  return settle_next_message(receiver, timeout,
                             [&](Message& message) { message.reject(code, reason); });
}

}  // namespace pullwire
