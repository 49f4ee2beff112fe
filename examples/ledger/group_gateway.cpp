// Sends batches 1 to BATCH_COUNT to the group "ledger", and prints "BATCH_NUMBER OUTCOME" for each.
// It knows only seeds, and gets the other members from the group. After a crash, run it again with
// the same arguments: it continues where it stopped. With an old or empty outbox, each lane
// continues after the last batch that the group has settled on it.
#include <pullwire/pullwire.hpp>

#include "gateway.hpp"
#include "print_log.hpp"

namespace {

/// The batches of one account keep their order.
constexpr std::uint64_t kAccountCount = 100;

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
  pullwire::GroupOptions options{.name = "ledger", .lane_count = 8};
  for (std::size_t index = 7; index < arguments.size(); index += 2) {
    options.members.push_back({arguments[index], {arguments[index + 1]}});
  }
  auto group = sender->connect_group(options);
  if (!group) {
    return group.error();
  }
  const auto find_route = [&](std::uint64_t batch_number) {
    const std::uint64_t account = batch_number % kAccountCount;
    return Route{options.name + '/' + std::to_string(group->get_member_index(account)), account};
  };
  return send_batches(*sender, *group, group->get_last_stored_tag().value_or(0), find_route,
                      arguments);
}

}  // namespace

int main(int argc, char** argv) {
  return run_gateway_program(std::span(argv, argc), "SEED_NAME HOST:PORT [SEED_NAME HOST:PORT]...",
                             run_gateway);
}
