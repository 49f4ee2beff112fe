// Sends each line of standard input as one message, and prints its outcome.
#include <cstdio>
#include <iostream>
#include <pullwire/pullwire.hpp>

namespace {

using namespace std::chrono_literals;

int report_error(const pullwire::Error& error) {
  std::cerr << "error: " << error.message << '\n';
  return 1;
}

/// Returns whether every outcome was `delivered`, and has been printed.
bool print_outcomes(pullwire::Sender& sender, pullwire::Duration timeout) {
  bool is_all_delivered = true;
  for (pullwire::Completion& completion : sender.poll_completions(timeout)) {
    std::cout << "line " << completion.tag() << ": " << to_string(completion.outcome()) << '\n';
    is_all_delivered &= completion.outcome() == pullwire::Outcome::delivered;
    completion.acknowledge();  // Frees the message's share of the send buffer.
  }
  return std::cout.flush() && is_all_delivered;
}

/// Returns false after an error, or after an outcome other than `delivered`.
bool send_lines(pullwire::Sender& sender, pullwire::Connection& connection) {
  bool is_all_delivered = true;
  std::string line;
  for (std::uint64_t line_number = 1; std::getline(std::cin, line) && std::ferror(stdin) == 0;
       ++line_number) {
    while (true) {
      const auto id = connection.try_send(std::as_bytes(std::span(line)), {.tag = line_number});
      if (!id && id.error().code != pullwire::ErrorCode::would_block) {
        std::cerr << "line " << line_number << " was not sent: " << id.error().message << '\n';
        return false;
      }
      is_all_delivered &= print_outcomes(sender, id ? 0s : 1s);
      if (id) {
        break;
      }
    }
  }
  if (std::ferror(stdin) != 0) {
    std::perror("cannot read standard input");
    return false;
  }
  return is_all_delivered;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    std::cerr << "usage: gateway CERTIFICATE KEY AUTHORITY RECEIVER_NAME HOST:PORT\n";
    return 2;
  }
  auto credentials = pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return report_error(credentials.error());
  }
  auto sender = pullwire::Sender::open(
      {.credentials = *credentials,
       .outbox = pullwire::Outbox::in_memory(),  // in_directory(path) survives a crash.
       .log = [](pullwire::LogLevel, std::string_view line) { std::cerr << line << '\n'; }});
  if (!sender) {
    return report_error(sender.error());
  }
  auto connection = sender->connect({.name = arguments[4], .addresses = {arguments[5]}});
  if (!connection) {
    return report_error(connection.error());
  }

  bool is_all_delivered = send_lines(*sender, *connection);
  const pullwire::Status status = sender->close(30s);
  is_all_delivered &= print_outcomes(*sender, 0s);
  if (!status) {
    return report_error(status.error());
  }
  return is_all_delivered ? 0 : 1;
}
