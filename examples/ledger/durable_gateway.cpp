// Sends batches 1 to BATCH_COUNT through a durable outbox, and prints "BATCH_NUMBER OUTCOME" for
// each. After a crash, run it again with the same arguments: it continues where it stopped.
// With an old or empty outbox, it continues after the last batch that the receiver has settled.
#include <algorithm>
#include <pullwire/pullwire.hpp>

#include "gateway.hpp"
#include "print_log.hpp"

using namespace std::chrono_literals;

namespace {

using Clock = std::chrono::steady_clock;

struct Progress {
  std::uint64_t last_batch_number = 0;
  /// Until then, an outbox that is old or empty may understate `last_batch_number`.
  bool has_connected = false;
};

/// Prints and acknowledges outcomes for up to `timeout`, and applies events to `progress`.
pullwire::Status poll_sender(pullwire::Sender& sender, pullwire::Duration timeout,
                             Progress& progress) {
  for (pullwire::Completion& completion : sender.poll_completions(timeout)) {
    if (pullwire::Status status = record_outcome(completion); !status) {
      return status;
    }
  }
  const std::vector<pullwire::Event> events = sender.poll_events();
  for (const pullwire::Event& event : events) {
    progress.has_connected |= event.kind == pullwire::EventKind::connected;
    // Until a new batch is stored, only an unacknowledged report tells the next start its position.
    if (event.kind == pullwire::EventKind::stored &&
        std::ranges::count(events, pullwire::EventKind::outbox_behind, &pullwire::Event::kind) ==
            0) {
      sender.acknowledge_reports();
    }
    // From outbox_behind, which precedes connected. Sent again, these would be new messages.
    for (const pullwire::SettledTags& tags : event.settled_tags) {
      progress.last_batch_number =
          std::max(progress.last_batch_number, tags.through_tag.value_or(0));
    }
  }
  return {};
}

pullwire::Status send_batches(pullwire::Sender& sender, pullwire::Connection& connection,
                              std::uint64_t batch_count, pullwire::Duration interval) {
  Progress progress{connection.get_recovered_state().last_stored_tag.value_or(0)};
  pullwire::Status status;
  while (status && !progress.has_connected) {
    status = poll_sender(sender, 1s, progress);
  }
  for (auto due_time = Clock::now(); status && progress.last_batch_number < batch_count;) {
    pullwire::Duration timeout = due_time - Clock::now();
    if (timeout <= 0s) {
      const std::uint64_t batch_number = progress.last_batch_number + 1;
      const std::string batch = make_batch(batch_number);
      const auto id = connection.try_send(std::as_bytes(std::span(batch)), {.tag = batch_number});
      if (id) {
        progress.last_batch_number = batch_number;
        due_time += interval;
      } else if (id.error().code != pullwire::ErrorCode::would_block) {
        return id.error();
      }
      timeout = id ? 0s : 1s;
    }
    status = poll_sender(sender, timeout, progress);
  }
  for (bool is_flushed = false; status && !is_flushed;) {
    is_flushed = static_cast<bool>(connection.flush(0s));
    status = poll_sender(sender, is_flushed ? 0s : 1s, progress);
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
  return send_batches(*sender, *connection, parse_count(arguments[5]),
                      pullwire::Duration(1s) / parse_count(arguments[6]));
}

}  // namespace

int main(int argc, char** argv) {
  return run_gateway_program(std::span(argv, argc), "NAME HOST:PORT [STANDBY_NAME HOST:PORT]...",
                             run_gateway);
}
