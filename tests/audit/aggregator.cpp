// Consumes, rejects, releases and holds messages at random, and journals every call and result.
// Arguments: SEED CREDENTIALS MEMORY_BUDGET MODE LOCATION. MODE is memory, directory, postgres,
// sqlite, postgres_transaction or sqlite_transaction. SIGTERM closes the receiver; SIGUSR1 stalls
// the application for a second, and SIGUSR2 until the next SIGUSR2. Between two SIGHUP signals it
// settles nothing, and between two SIGWINCH signals it keeps releasing one ordered message of gw0.
// With --ignores_reports=1, it acknowledges no report.
#include <poll.h>

#include <thread>

#include "ledger.hpp"

namespace audit {
namespace {

std::string make_reason(std::uint32_t code) {
  return "reason-" + std::to_string(code);
}

class Aggregator {
 public:
  Aggregator(Receiver receiver, std::string mode, std::string location, std::uint64_t seed,
             bool ignores_reports)
      : receiver_(std::move(receiver)),
        mode_(std::move(mode)),
        location_(std::move(location)),
        random_(seed),
        ignores_reports_(ignores_reports) {
    write_record("opened", receiver_.get_addresses().at(0));
  }

  void run_until_closed() {
    while (!has_close_request) {
      pollfd request{.fd = receiver_.get_descriptor(), .events = POLLIN};
      // An idle application relies on the descriptor, so a missing wake-up fails the progress
      // check.
      if (::poll(&request, 1, held_.empty() ? 50 : 3) == 1) {
        receive_messages();
      }
      wait_while_suspended();
      if (has_user_signal.exchange(false)) {
        std::this_thread::sleep_for(1s);
      }
      if (random_() % 500 == 0) {
        receiver_.pause();
        std::this_thread::sleep_for(20ms);
        receiver_.resume();
      }
      if (!is_holding) {
        settle_messages(random_() % (held_.size() + 1));
      } else if (!held_.empty()) {
        write_record("holding", held_.size());
      }
    }
    write_record("closing");
    const std::size_t unsettled_count = random_() % 2 * held_.size() / 2;
    const Duration timeout = unsettled_count == 0 && random_() % 4 != 0 ? 5s : 200ms;
    std::jthread settler([&] { settle_messages(held_.size() - unsettled_count); });
    const Status status = receiver_.close(timeout);
    settler.join();
    if (status) {
      write_record("drained");
    }
  }

 private:
  void receive_messages() {
    const std::int64_t call_time = read_clock();
    std::vector<Message> messages = receiver_.receive_batch(0s, 1 + random_() % 100);
    // Consecutive calls that return nothing count as one with the next.
    const std::int64_t first_call_time = empty_call_time_.value_or(call_time);
    empty_call_time_ = messages.empty() ? std::optional(first_call_time) : std::nullopt;
    // An event that preceded a hand-over also precedes it in the journal.
    handle_events();
    for (Message& message : messages) {
      write_record("handed", message.tag(), format_id(message.id()), message.sender_name(),
                   message.redelivered(),
                   std::ranges::equal(message.payload(), make_payload(message.tag())), call_time,
                   first_call_time, message.epoch());
    }
    for (Message& message : messages) {
      if (!release_if_failing(message)) {
        held_.push_back(std::move(message));
      }
    }
  }

  bool release_if_failing(Message& message) {
    if (!is_failing) {
      failing_tag_.reset();
    } else if (!failing_tag_ && message.ordered() && message.sender_name() == "gw0") {
      failing_tag_ = message.tag();
    }
    if (failing_tag_ != message.tag()) {
      return false;
    }
    write_record("release", message.tag());
    message.release();
    return true;
  }

  void handle_events() {
    for (const Event& event : receiver_.poll_events()) {
      write_event(event);
      if (event.kind == EventKind::receipts_lost && !ignores_reports_) {
        receiver_.acknowledge_lost_receipts(event.peer_name);
      }
    }
  }

  /// Settles `count` of the held messages, chosen at random.
  void settle_messages(std::size_t count) {
    std::ranges::shuffle(held_, random_);
    std::vector<Message> batch;
    std::vector<ReceiptClaim> claims;
    for (; count != 0; --count, held_.pop_back()) {
      Message& message = held_.back();
      const std::uint64_t choice = random_() % 100;
      if (choice < 4) {
        write_record("release", message.tag());
        continue;  // The destructor releases it.
      }
      const auto code = static_cast<std::uint32_t>(choice < 12 ? 1 + random_() % 1000 : 0);
      write_record("settle", message.tag(), code);
      if (mode_.ends_with("transaction")) {
        claims.push_back({code == 0 ? message.make_receipt()
                                    : message.make_rejection_receipt(code, make_reason(code)),
                          message.epoch()});
        batch.push_back(std::move(message));
      } else if (code != 0) {
        message.reject(code, make_reason(code));
      } else if (choice < 50) {
        message.consume();
      } else {
        batch.push_back(std::move(message));
      }
    }
    if (claims.empty()) {
      Message::consume_all(batch);
    } else {
      settle_in_transaction(batch, claims);
    }
  }

  void settle_in_transaction(std::span<Message> batch, std::span<const ReceiptClaim> claims) {
    const std::vector<ClaimResult> results = commit_claims(claims);
    // Some commits are treated as failed, like one whose reply was lost.
    const bool is_committed = !results.empty() && random_() % 20 != 0;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (is_committed && results[index] == ClaimResult::granted) {
        batch[index].settle_committed(claims[index].receipt);
      } else {
        write_record("release", batch[index].tag());
        batch[index].release();
      }
    }
  }

  /// Adds a ledger row for each granted claim. Returns nothing if the result is unknown.
  std::vector<ClaimResult> commit_claims(std::span<const ReceiptClaim> claims) {
    if (!connection_ && mode_.starts_with("sqlite")) {
      connection_ = std::make_unique<SqliteConnection>(location_);
    } else if (!connection_) {
      connection_ = std::make_unique<PostgresConnection>(location_);
    }
    if (connection_->begin_transaction()) {
      if (const auto results = connection_->claim_receipts(claims)) {
        std::ostringstream statements;
        for (std::size_t index = 0; index < claims.size(); ++index) {
          if ((*results)[index] == ClaimResult::granted) {
            statements << "INSERT INTO ledger VALUES (" << claims[index].receipt.tag.value() << ","
                       << claims[index].receipt.rejection_code << ");";
          }
        }
        // Some transactions are rolled back.
        if (random_() % 50 != 0 && connection_->execute_sql(statements.str() + "COMMIT")) {
          return *results;
        }
      }
    }
    connection_.reset();
    return {};
  }

  Receiver receiver_;
  std::string mode_;
  std::string location_;
  std::unique_ptr<LedgerConnection> connection_;
  std::mt19937_64 random_;
  bool ignores_reports_;
  std::vector<Message> held_;
  std::optional<std::int64_t> empty_call_time_;
  std::optional<std::uint64_t> failing_tag_;
};

std::shared_ptr<ReceiptStore> open_store(const std::string& mode, const std::string& location) {
  if (mode == "memory") {
    return ReceiptStore::in_memory();
  }
  if (mode.starts_with("sqlite")) {
    return require_value(sqlite::open_receipt_store(location));
  }
  return require_value(mode == "directory"
                           ? ReceiptStore::in_directory(location)
                           : postgres::open_receipt_store({.connection_string = location}));
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  configure_signals();
  std::vector<std::string> arguments(argv + 1, argv + argc);
  const bool ignores_reports = take_flags(arguments).contains("ignores_reports");
  const std::string& location = arguments.at(4);
  Receiver receiver = require_value(Receiver::open({.credentials = load_credentials(arguments[1]),
                                                    .listen = {"127.0.0.1:0"},
                                                    .link_rate = 1_gbit,
                                                    .memory_budget = std::stoull(arguments[2]),
                                                    .receipts = open_store(arguments[3], location),
                                                    .max_message_size = kMaxMessageSize,
                                                    .io_threads = 2,
                                                    .explicit_acknowledgement = ignores_reports}));
  Aggregator(std::move(receiver), arguments[3], location, std::stoull(arguments[0]),
             ignores_reports)
      .run_until_closed();
}
