// The two samples of docs/migrating-from-tcp.md, with records and a ledger in text files.
// Usage: migration_samples gateway|aggregator CERTIFICATE KEY AUTHORITY ADDRESS
#include <algorithm>
#include <fstream>
#include <iostream>
#include <pullwire/pullwire.hpp>
#include <set>

namespace {

using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;

Bytes convert_text(std::string_view text) {
  const auto bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

struct Batch {
  std::uint64_t number = 0;
  Bytes payload;
};

/// Each line of `batches_path` is "NUMBER PAYLOAD", and of `results_path` "NUMBER OUTCOME:REPLY".
struct Records {
  std::vector<Batch> list_batches_without_result(std::uint64_t first_number) const {
    std::set<std::uint64_t> finished_numbers;
    std::uint64_t number = 0;
    std::string text;
    for (std::ifstream file(results_path); file >> number >> text;) {
      finished_numbers.insert(number);
    }
    std::vector<Batch> batches;
    for (std::ifstream file(batches_path); file >> number >> text;) {
      if (number >= first_number && !finished_numbers.contains(number)) {
        batches.push_back({number, convert_text(text)});
      }
    }
    return batches;
  }

  void store_result(std::uint64_t number, pullwire::Outcome outcome, std::string_view reply) const {
    std::ofstream(results_path, std::ios::app)
        << number << ' ' << to_string(outcome) << ':' << reply << '\n';
  }

  std::string batches_path = "batches";
  std::string results_path = "results";
};

struct Entry {
  Bytes payload;
  std::string decision;
};

/// Each line of `path` is "SENDER NUMBER PAYLOAD DECISION".
struct Ledger {
  std::optional<Entry> find_entry(std::string_view sender_name, std::uint64_t tag) const {
    std::string name;
    std::uint64_t number = 0;
    std::string payload;
    std::string decision;
    for (std::ifstream file(path); file >> name >> number >> payload >> decision;) {
      if (name == sender_name && number == tag) {
        return Entry{convert_text(payload), decision};
      }
    }
    return std::nullopt;
  }

  /// Refuses every batch while the file "no_funds" exists.
  std::string commit_decision(const pullwire::Message& message) const {
    const std::string_view payload(reinterpret_cast<const char*>(message.payload().data()),
                                   message.payload().size());
    std::string decision = std::ifstream("no_funds") ? "refused" : "booked";
    std::ofstream(path, std::ios::app) << message.sender_name() << ' ' << message.tag() << ' '
                                       << payload << ' ' << decision << '\n';
    return decision;
  }

  std::string path = "ledger";
};

pullwire::Status run_gateway(const pullwire::Result<pullwire::Credentials>& credentials,
                             const std::string& address) {
  const Records records;
  auto sender = pullwire::Sender::open(
      {.credentials = *credentials, .outbox = pullwire::Outbox::in_directory("outbox", "ledger")});
  auto connection = sender->connect({.name = "agg.example", .addresses = {address}});

  const auto record_outcomes = [&](pullwire::Duration timeout) {
    for (pullwire::Completion& completion : sender->poll_completions(timeout)) {
      records.store_result(completion.tag(), completion.outcome(), completion.reply());
      completion.acknowledge();
    }
  };
  const std::uint64_t last_tag = connection->get_recovered_state().last_stored_tag.value_or(0);
  for (const Batch& batch : records.list_batches_without_result(last_tag + 1)) {
    auto id = connection->try_send(batch.payload, {.tag = batch.number});
    while (!id && id.error().code == pullwire::ErrorCode::would_block) {
      record_outcomes(1s);
      id = connection->try_send(batch.payload, {.tag = batch.number});
    }
    if (!id) {
      return id.error();
    }
  }
  while (!connection->flush(0s)) {
    record_outcomes(100ms);
  }
  record_outcomes(0s);
  return sender->close(5s);
}

pullwire::Status run_aggregator(const pullwire::Result<pullwire::Credentials>& credentials,
                                const std::string& address) {
  const Ledger ledger;
  auto receipts = pullwire::ReceiptStore::in_directory("receipts");
  auto receiver = pullwire::Receiver::open(
      {.credentials = *credentials, .listen = {address}, .receipts = *receipts});

  while (true) {
    for (pullwire::Message& message : receiver->receive_batch(1s)) {
      const std::optional<Entry> known = ledger.find_entry(message.sender_name(), message.tag());
      if (known && !std::ranges::equal(known->payload, message.payload())) {
        message.reject(1, "this batch number has another payload");
        continue;
      }
      const std::string decision = known ? known->decision : ledger.commit_decision(message);
      if (const pullwire::Status status = message.consume_with_reply(decision); !status) {
        return status;
      }
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    return 2;
  }
  const auto credentials =
      pullwire::Credentials::load_files({arguments[2], arguments[3], arguments[4]});
  const auto run_program =
      std::string_view(arguments[1]) == "gateway" ? run_gateway : run_aggregator;
  const pullwire::Status status = run_program(credentials, arguments[5]);
  if (!status) {
    std::cerr << status.error().message << '\n';
  }
  return status ? 0 : 1;
}
