// Sends batches 1 to BATCH_COUNT through a durable outbox, and prints "BATCH_NUMBER OUTCOME" for
// each. After a crash, run it again with the same arguments: it continues where it stopped.
// With an old or empty outbox, it continues after the last batch that the receiver has settled.
#include <pullwire/pullwire.hpp>

#include "gateway.hpp"
#include "print_log.hpp"

namespace {

pullwire::Status run_gateway(std::span<char*> arguments) {
  const auto credentials =
      pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return credentials.error();
  }
  auto sender = pullwire::Sender::open({.credentials = *credentials,
                                        .outbox = pullwire::Outbox::in_directory(arguments[4]),
                                        .log = print_log,
                                        .explicit_acknowledgement = true});
  if (!sender) {
    return sender.error();
  }
  pullwire::ConnectOptions options{.name = arguments[7], .addresses = {arguments[8]}};
  for (std::size_t index = 9; index < arguments.size(); index += 2) {
    options.standbys.push_back({arguments[index], {arguments[index + 1]}});
  }
  auto connection = sender->connect(options);
  if (!connection) {
    return connection.error();
  }
  const auto find_route = [&](std::uint64_t /*batch_number*/) { return Route{options.name}; };
  return send_batches(*sender, *connection,
                      connection->get_recovered_state().last_stored_tag.value_or(0), find_route,
                      arguments);
}

}  // namespace

int main(int argc, char** argv) {
  return run_gateway_program(std::span(argv, argc), "NAME HOST:PORT [STANDBY_NAME HOST:PORT]...",
                             run_gateway);
}
