// What the two gateways have in common.
#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <iostream>
#include <map>
#include <pullwire/pullwire.hpp>
#include <string>

/// Returns 0 unless `text` is a positive integer.
inline std::uint64_t parse_count(std::string_view text) {
  std::uint64_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() ? value : 0;
}

/// Stands in for the application's data: from 2 KiB to 32 KiB, and the same after a restart.
inline std::string make_batch(std::uint64_t batch_number) {
  std::string batch = "batch " + std::to_string(batch_number);
  batch.resize(2048 * (1 + batch_number % 16), '.');
  return batch;
}

/// Prints the outcome, and then acknowledges it: one that is not acknowledged comes again after a
/// restart.
inline pullwire::Status record_outcome(pullwire::Completion& completion) {
  std::cout << completion.tag() << ' ' << to_string(completion.outcome()) << '\n' << std::flush;
  if (!std::cout) {
    return pullwire::Error{pullwire::ErrorCode::storage, "cannot write to standard output"};
  }
  completion.acknowledge();
  return {};
}

/// What the receivers have told this start about each connection. With an old or empty outbox, they
/// have settled batches above `last_stored_tag`.
///
/// Skipping those is right only because the example sends its batches in ascending order, and
/// never gives a number other content. See docs/ledger.md.
class SettledBatches {
 public:
  void handle_event(const pullwire::Event& event) {
    Position& position = positions_[event.peer_name];
    // outbox_behind precedes these.
    position.has_connected |= event.kind == pullwire::EventKind::connected ||
                              event.kind == pullwire::EventKind::failed_over;
    for (const pullwire::SettledTags& tags : event.settled_tags) {
      position.last_number = std::max(position.last_number, tags.through_tag.value_or(0));
      highest_number_ = std::max(highest_number_, position.last_number);
    }
  }

  /// Returns nothing until `connection_name` has connected.
  std::optional<std::uint64_t> find_last_number(const std::string& connection_name) {
    const Position& position = positions_[connection_name];
    return position.has_connected ? std::optional(position.last_number) : std::nullopt;
  }

  std::uint64_t get_highest_number() const { return highest_number_; }

 private:
  struct Position {
    std::uint64_t last_number = 0;
    bool has_connected = false;
  };

  std::map<std::string, Position> positions_;
  std::uint64_t highest_number_ = 0;
};

struct Progress {
  /// The last batch that the outbox has accepted.
  std::uint64_t accepted_number = 0;
  SettledBatches settled;
};

/// Prints and acknowledges outcomes for up to `timeout`, and applies events to `progress`.
inline pullwire::Status poll_sender(pullwire::Sender& sender, pullwire::Duration timeout,
                                    Progress& progress) {
  for (pullwire::Completion& completion : sender.poll_completions(timeout)) {
    if (pullwire::Status status = record_outcome(completion); !status) {
      return status;
    }
  }
  bool has_stored = false;
  for (const pullwire::Event& event : sender.poll_events()) {
    progress.settled.handle_event(event);
    has_stored |= event.kind == pullwire::EventKind::stored;
  }
  // Until a later batch is stored, only an unacknowledged report tells the next start what to skip.
  if (has_stored && progress.accepted_number > progress.settled.get_highest_number()) {
    sender.acknowledge_reports();
  }
  return {};
}

/// Where a batch goes.
struct Route {
  std::string connection_name;
  std::optional<std::uint64_t> key;
};

/// Sends the batches after `last_stored_tag` to `destination`, a Connection or a Group, and closes
/// `sender`. `find_route` maps a batch number to its Route.
pullwire::Status send_batches(pullwire::Sender& sender, auto& destination,
                              std::uint64_t last_stored_tag, const auto& find_route,
                              std::span<char*> arguments) {
  using namespace std::chrono_literals;
  using Clock = std::chrono::steady_clock;
  const std::uint64_t batch_count = parse_count(arguments[5]);
  const pullwire::Duration interval = pullwire::Duration(1s) / parse_count(arguments[6]);
  Progress progress{.accepted_number = last_stored_tag};
  pullwire::Status status;
  // Even without a batch to send, it connects, so that it reports an old outbox or database.
  while (status && !progress.settled.find_last_number(find_route(1).connection_name)) {
    status = poll_sender(sender, 1s, progress);
  }
  auto due_time = Clock::now();
  for (std::uint64_t number = last_stored_tag + 1; status && number <= batch_count;) {
    const Route route = find_route(number);
    const auto last_settled_number = progress.settled.find_last_number(route.connection_name);
    pullwire::Duration timeout = due_time - Clock::now();
    if (!last_settled_number || number <= *last_settled_number) {
      number += last_settled_number ? 1 : 0;
      timeout = last_settled_number ? 0s : 1s;
      due_time = Clock::now();
    } else if (timeout <= 0s) {
      const std::string batch = make_batch(number);
      const auto id =
          destination.try_send(std::as_bytes(std::span(batch)), {.tag = number, .key = route.key});
      if (id) {
        progress.accepted_number = number++;
        due_time += interval;
      } else if (id.error().code != pullwire::ErrorCode::would_block) {
        return id.error();
      }
      timeout = id ? 0s : 1s;
    }
    status = poll_sender(sender, timeout, progress);
  }
  for (bool is_flushed = false; status && !is_flushed;) {
    is_flushed = static_cast<bool>(destination.flush(0s));
    status = poll_sender(sender, is_flushed ? 0s : 1s, progress);
  }
  return status ? sender.close(5s) : status;
}

/// Checks `arguments`, whose last ones `receiver_usage` describes, and returns the exit status.
inline int run_gateway_program(std::span<char*> arguments, std::string_view receiver_usage,
                               pullwire::Status (*run_gateway)(std::span<char*>)) {
  if (arguments.size() < 9 || arguments.size() % 2 == 0 || parse_count(arguments[5]) == 0 ||
      parse_count(arguments[6]) == 0) {
    std::cerr << "usage: " << arguments[0]
              << " CERTIFICATE KEY AUTHORITY OUTBOX_DIRECTORY BATCH_COUNT BATCHES_PER_SECOND "
              << receiver_usage << '\n';
    return EXIT_FAILURE;
  }
  const pullwire::Status status = run_gateway(arguments);
  if (!status) {
    std::cerr << status.error().message << '\n';
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
