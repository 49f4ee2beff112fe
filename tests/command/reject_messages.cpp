// An aggregator that rejects every message with one code, and prints a line for each.
// With CODE 0 it consumes them instead, and prints 1 for a flagged one and otherwise 0.
//
// Usage: reject_messages CERTIFICATE KEY AUTHORITY HOST:PORT CODE
#include <iostream>
#include <pullwire/pullwire.hpp>

int main(int argument_count, char** arguments) {
  using namespace pullwire;
  if (argument_count != 6) {
    return 2;
  }
  const auto credentials = Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  auto receiver = credentials ? Receiver::open({.credentials = *credentials,
                                                .listen = {arguments[4]},
                                                .receipts = ReceiptStore::in_memory()})
                              : credentials.error();
  if (!receiver) {
    std::cerr << receiver.error().message << '\n';
    return 2;
  }
  std::cerr << "listening\n";
  while (auto message = receiver->receive(kNoTimeout)) {
    if (const auto code = static_cast<std::uint32_t>(std::stoul(arguments[5]))) {
      std::cout << "rejected\n" << std::flush;
      message->reject(code, "unknown account");
    } else {
      std::cout << message->redelivered() << '\n' << std::flush;
      message->consume();
    }
  }
  return 0;
}
