// Sends batches 1 to BATCH_COUNT through a durable outbox, and prints "BATCH_NUMBER OUTCOME" for
// each. After a crash, run it again with the same arguments: it continues where it stopped.
#include <charconv>
#include <iostream>
#include <pullwire/pullwire.hpp>

using namespace std::chrono_literals;

namespace {

using Clock = std::chrono::steady_clock;

/// Returns 0 unless `text` is a positive integer.
std::uint64_t parse_count(std::string_view text) {
  std::uint64_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() ? value : 0;
}

/// Stands in for the application's data: from 2 KiB to 32 KiB, and the same after a restart.
std::string make_batch(std::uint64_t batch_number) {
  std::string batch = "batch " + std::to_string(batch_number);
  batch.resize(2048 * (1 + batch_number % 16), '.');
  return batch;
}

/// Prints and acknowledges outcomes for up to `timeout`.
void record_outcomes(pullwire::Sender& sender, pullwire::Duration timeout) {
  for (pullwire::Completion& completion : sender.poll_completions(timeout)) {
    // Record first: an outcome that is not acknowledged comes again after a restart.
    std::cout << completion.tag() << ' ' << to_string(completion.outcome()) << '\n' << std::flush;
    completion.acknowledge();
  }
  for (const pullwire::Event& event : sender.poll_events()) {
    if (event.kind != pullwire::EventKind::stored && event.kind != pullwire::EventKind::writable) {
      std::cerr << event.peer_name + ": " + std::string(to_string(event.kind)) +
                       (event.error ? ": " + event.error->message : "") + '\n';
    }
  }
}

pullwire::Status send_batches(std::span<char*> arguments) {
  const auto credentials =
      pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return credentials.error();
  }
  auto sender = pullwire::Sender::open(
      {.credentials = *credentials, .outbox = pullwire::Outbox::in_directory(arguments[4])});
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

  const std::uint64_t batch_count = parse_count(arguments[5]);
  const pullwire::Duration interval = pullwire::Duration(1s) / parse_count(arguments[6]);
  std::uint64_t batch_number = connection->get_recovered_state().last_stored_tag.value_or(0) + 1;
  for (Clock::time_point due_time = Clock::now(); batch_number <= batch_count;) {
    record_outcomes(*sender, std::max<pullwire::Duration>(due_time - Clock::now(), 0s));
    if (Clock::now() < due_time) {
      continue;
    }
    const std::string batch = make_batch(batch_number);
    const auto id = connection->try_send(std::as_bytes(std::span(batch)), {.tag = batch_number});
    if (id) {
      ++batch_number;
      due_time += interval;
    } else if (id.error().code == pullwire::ErrorCode::would_block) {
      record_outcomes(*sender, 1s);
    } else {
      return id.error();
    }
  }
  while (!connection->flush(0s)) {
    record_outcomes(*sender, 1s);
  }
  record_outcomes(*sender, 0s);
  return sender->close(5s);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 9 || argc % 2 == 0 || parse_count(argv[5]) == 0 || parse_count(argv[6]) == 0) {
    std::cerr << "usage: " << argv[0]
              << " CERTIFICATE KEY AUTHORITY OUTBOX_DIRECTORY BATCH_COUNT BATCHES_PER_SECOND"
                 " NAME HOST:PORT [STANDBY_NAME HOST:PORT]...\n";
    return EXIT_FAILURE;
  }
  const pullwire::Status status = send_batches(std::span(argv, argc));
  if (!status) {
    std::cerr << status.error().message << '\n';
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
