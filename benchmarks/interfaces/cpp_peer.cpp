// The C++ end of compare_interfaces.py, which describes the arguments.
#include <iostream>
#include <pullwire/pullwire.hpp>

namespace pullwire {
namespace {

using Clock = std::chrono::steady_clock;
/// Compressed messages could take a whole run to fill the send buffer.
constexpr std::size_t kBurstBytes = 4_MiB;

int run_receiver(const Credentials& credentials, std::size_t size) {
  Receiver receiver = *Receiver::open({.credentials = credentials,
                                       .listen = {"127.0.0.1:0"},
                                       .link_rate = 100_gbit,
                                       .receipts = ReceiptStore::in_memory(),
                                       .io_threads = 1});
  std::cout << receiver.get_addresses()[0] << '\n' << std::flush;
  while (true) {
    std::vector<Message> messages = receiver.receive_batch(kNoTimeout);
    for (const Message& message : messages) {
      if (message.payload().size() != size || message.payload().back() != std::byte{'x'}) {
        return 1;
      }
    }
    Message::consume_all(messages);
  }
}

int run_sender(const Credentials& credentials, std::size_t size, const char* address, int seconds,
               Compression compression) {
  Sender sender = *Sender::open(
      {.credentials = credentials, .outbox = Outbox::in_memory(), .compression = compression});
  Connection connection = *sender.connect({.name = "receiver", .addresses = {address}});
  std::vector<std::byte> payload(size);
  std::cin.read(reinterpret_cast<char*>(payload.data()), std::ssize(payload));
  std::uint64_t delivered_count = 0;
  const auto end = Clock::now() + std::chrono::seconds(seconds);
  while (Clock::now() < end) {
    std::size_t sent_bytes = 0;
    while (sent_bytes < kBurstBytes && connection.try_send(payload)) {
      sent_bytes += size;
    }
    const std::chrono::milliseconds timeout(sent_bytes < kBurstBytes ? 10 : 0);
    for (Completion& completion : sender.poll_completions(timeout)) {
      delivered_count += completion.outcome() == Outcome::delivered ? 1 : 0;
      completion.acknowledge();
    }
  }
  std::cout << delivered_count << '\n';
  return 0;
}

}  // namespace
}  // namespace pullwire

int main(int argument_count, char** arguments) {
  if (argument_count != 5 && argument_count != 8) {
    return 2;
  }
  const auto credentials =
      *pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  const std::size_t size = std::stoul(arguments[4]);
  return argument_count == 5
             ? pullwire::run_receiver(credentials, size)
             : pullwire::run_sender(credentials, size, arguments[5], std::stoi(arguments[6]),
                                    static_cast<pullwire::Compression>(std::stoi(arguments[7])));
}
