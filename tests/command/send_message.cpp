// Sends the content of a file as one message without a tag, and prints its rejection code.
//
// Usage: send_message CERTIFICATE KEY AUTHORITY RECEIVER_NAME HOST:PORT FILE
#include <fstream>
#include <iostream>
#include <pullwire/pullwire.hpp>
#include <sstream>

int main(int argument_count, char** arguments) {
  using namespace pullwire;
  if (argument_count != 7) {
    return 2;
  }
  std::ostringstream content;
  content << std::ifstream(arguments[6], std::ios::binary).rdbuf();
  const std::string payload = content.str();
  const auto credentials = Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  auto sender = credentials
                    ? Sender::open({.credentials = *credentials, .outbox = Outbox::in_memory()})
                    : credentials.error();
  auto connection = sender ? sender->connect({.name = arguments[4], .addresses = {arguments[5]}})
                           : sender.error();
  const auto id =
      connection ? connection->send(std::as_bytes(std::span(payload))) : connection.error();
  if (!id) {
    std::cerr << id.error().message << '\n';
    return 2;
  }
  std::vector<Completion> completions;
  while (completions.empty()) {
    sender->poll_events();
    completions = sender->poll_completions(kNoTimeout);
  }
  std::cout << completions.front().rejection_code() << '\n';
  return completions.front().outcome() == Outcome::delivered ? 0 : 1;
}
