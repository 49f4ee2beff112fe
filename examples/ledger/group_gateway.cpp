// Sends batches 1 to BATCH_COUNT to the group "ledger", and prints "BATCH_NUMBER OUTCOME" for each.
// It knows only seeds, and gets the other members from the group. After a crash, run it again with
// the same arguments: it continues where it stopped.
#include <pullwire/pullwire.hpp>

#include "gateway.hpp"
#include "print_log.hpp"

using namespace std::chrono_literals;

namespace {

/// The batches of one account keep their order.
constexpr std::uint64_t kAccountCount = 100;

/// Prints and acknowledges outcomes for up to `timeout`.
pullwire::Status record_outcomes(pullwire::Sender& sender, pullwire::Duration timeout) {
  for (pullwire::Completion& completion : sender.poll_completions(timeout)) {
    if (pullwire::Status status = record_outcome(completion); !status) {
      return status;
    }
  }
  // The log has the events.
  sender.poll_events();
  return {};
}

pullwire::Status send_batches(pullwire::Sender& sender, pullwire::Group& group,
                              std::uint64_t batch_count, pullwire::Duration interval) {
  pullwire::Status status;
  std::uint64_t batch_number = group.get_last_stored_tag().value_or(0) + 1;
  for (auto due_time = std::chrono::steady_clock::now(); status && batch_number <= batch_count;) {
    pullwire::Duration timeout = due_time - std::chrono::steady_clock::now();
    if (timeout <= 0s) {
      const std::string batch = make_batch(batch_number);
      const auto id = group.try_send(std::as_bytes(std::span(batch)),
                                     {.tag = batch_number, .key = batch_number % kAccountCount});
      if (id) {
        ++batch_number;
        due_time += interval;
      } else if (id.error().code != pullwire::ErrorCode::would_block) {
        return id.error();
      }
      timeout = id ? 0s : 1s;
    }
    status = record_outcomes(sender, timeout);
  }
  for (bool is_flushed = false; status && !is_flushed;) {
    is_flushed = static_cast<bool>(group.flush(0s));
    status = record_outcomes(sender, is_flushed ? 0s : 1s);
  }
  return status ? sender.close(5s) : status;
}

pullwire::Status run_gateway(std::span<char*> arguments) {
  const auto credentials =
      pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return credentials.error();
  }
  auto sender = pullwire::Sender::open({.credentials = *credentials,
                                        .outbox = pullwire::Outbox::in_directory(arguments[4]),
                                        .log = print_log});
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
  return send_batches(*sender, *group, parse_count(arguments[5]),
                      pullwire::Duration(1s) / parse_count(arguments[6]));
}

}  // namespace

int main(int argc, char** argv) {
  return run_gateway_program(std::span(argv, argc), "SEED_NAME HOST:PORT [SEED_NAME HOST:PORT]...",
                             run_gateway);
}
