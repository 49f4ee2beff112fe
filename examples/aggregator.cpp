// Prints each message that it receives, until SIGINT or SIGTERM.
#include <csignal>
#include <iostream>
#include <pullwire/pullwire.hpp>

namespace {

using namespace std::chrono_literals;

volatile std::sig_atomic_t is_stopping = 0;

void request_stop(int /*signal_number*/) {
  is_stopping = 1;
}

int report_error(const pullwire::Error& error) {
  std::cerr << "error: " << error.message << '\n';
  return 1;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    std::cerr << "usage: aggregator CERTIFICATE KEY AUTHORITY ADDRESS:PORT\n";
    return 2;
  }
  auto credentials = pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return report_error(credentials.error());
  }
  auto receiver = pullwire::Receiver::open(
      {.credentials = *credentials,
       .listen = {arguments[4]},
       .receipts = pullwire::ReceiptStore::in_memory(),  // in_directory(path) survives a crash.
       .log = [](pullwire::LogLevel, std::string_view line) { std::cerr << line << '\n'; }});
  if (!receiver) {
    return report_error(receiver.error());
  }
  std::signal(SIGINT, request_stop);
  std::signal(SIGTERM, request_stop);
  std::cout << "listening on " << receiver->get_addresses()[0] << '\n' << std::flush;

  while (is_stopping == 0) {
    for (pullwire::Message& message : receiver->receive_batch(100ms)) {
      const std::string_view text(reinterpret_cast<const char*>(message.payload().data()),
                                  message.payload().size());
      if (!(std::cout << message.sender_name() << ": " << text << '\n' << std::flush)) {
        return 1;  // The unsettled messages stay with their senders.
      }
      message.consume();  // Only now does the sender hear `delivered`.
    }
  }
  const pullwire::Status status = receiver->close(5s);
  return status ? 0 : report_error(status.error());
}
