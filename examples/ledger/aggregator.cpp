#include "aggregator.hpp"

#include <csignal>
#include <iostream>
#include <mutex>
#include <set>

#include "print_log.hpp"

namespace {

constexpr std::uint32_t kRejectedOtherPayload = 1;

/// Receipts stop every repeat of a message. A batch that a gateway submits again, as after the loss
/// of its outbox, is a new message, which only this key can stop.
constexpr const char* kCreateLedger = R"(
  CREATE TABLE IF NOT EXISTS ledger (
    sender_name TEXT, batch_number BIGINT, payload BYTEA, submission_count BIGINT DEFAULT 1,
    PRIMARY KEY (sender_name, batch_number)))";
constexpr std::string_view kInsertBatch =
    "INSERT INTO ledger (sender_name, batch_number, payload) VALUES ($1, $2, $3)";
constexpr const char* kCountSubmission = R"(
  ON CONFLICT (sender_name, batch_number)
  DO UPDATE SET submission_count = ledger.submission_count + 1
  WHERE ledger.payload = excluded.payload RETURNING 1)";

pullwire::Status insert_batches(pullwire::sql::Transaction& transaction,
                                std::span<const pullwire::Message* const> messages) {
  // These rows share one round trip. If a key exists, its message comes again, alone.
  if (messages.size() > 1) {
    for (const pullwire::Message* message : messages) {
      transaction.insert_row(kInsertBatch, message->sender_name(), message->tag(),
                             message->payload());
    }
    return {};
  }
  const pullwire::Message& message = *messages.front();
  const auto rows = transaction.query(std::string(kInsertBatch) + kCountSubmission,
                                      message.sender_name(), message.tag(), message.payload());
  if (rows && rows->empty()) {
    transaction.reject(message, kRejectedOtherPayload, "this batch number has another payload");
  }
  return rows ? pullwire::Status() : rows.error();
}

int report_failure(const pullwire::Error& error) {
  std::cerr << error.message << '\n';
  return EXIT_FAILURE;
}

/// The senders that wait after `receipts_lost`, until an operator has reconciled the ledger.
class WaitingSenders {
 public:
  void handle_event(const pullwire::Event& event) {
    if (event.kind == pullwire::EventKind::receipts_lost) {
      const std::lock_guard lock(mutex_);
      names_.insert(event.peer_name);
    }
  }

  void acknowledge_reports(pullwire::Receiver& receiver) {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : names_) {
      receiver.acknowledge_lost_receipts(name);
    }
    names_.clear();
  }

 private:
  std::mutex mutex_;
  std::set<std::string> names_;
};

/// After a failure to load `files`, the receiver keeps its credentials.
void reload_credentials(pullwire::Receiver& receiver, const pullwire::CredentialFiles& files) {
  const auto credentials = pullwire::Credentials::load_files(files);
  const pullwire::Status status =
      credentials ? receiver.set_credentials(*credentials) : credentials.error();
  print_log(pullwire::LogLevel::info, status ? "reloaded the credentials" : status.error().message);
}

}  // namespace

int run_aggregator(std::span<char*> arguments, ConsumerFactory open_consumer) {
  if (arguments.size() < 6) {
    std::cerr << "usage: " << arguments[0]
              << " CERTIFICATE KEY AUTHORITY ADDRESS:PORT DATABASE [PUBLIC_HOST:PORT]...\n";
    return EXIT_FAILURE;
  }
  const pullwire::CredentialFiles files{arguments[1], arguments[2], arguments[3]};
  const auto credentials = pullwire::Credentials::load_files(files);
  if (!credentials) {
    return report_failure(credentials.error());
  }
  // The consumer's threads inherit the mask, so only sigwait gets these signals.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1}) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pullwire::ReceiverOptions receiver{
      .credentials = *credentials, .listen = {arguments[4]}, .log = print_log};
  // With public addresses it joins the member list, by which `group_gateway` finds it.
  if (arguments.size() > 6) {
    receiver.member = {.group_name = "ledger",
                       .addresses = {arguments.begin() + 6, arguments.end()}};
  }
  // The log has the events, with the ranges of each `receipts_lost`.
  WaitingSenders waiting_senders;
  const auto handle_event = [&](pullwire::Receiver&, const pullwire::Event& event) {
    waiting_senders.handle_event(event);
  };
  auto consumer = open_consumer(arguments[5], {.receiver = std::move(receiver),
                                               .schema = {kCreateLedger},
                                               .apply = insert_batches,
                                               .handle_event = handle_event});
  if (!consumer) {
    return report_failure(consumer.error());
  }
  std::cout << consumer->get_receiver().get_addresses().front() << '\n' << std::flush;
  for (int signal_number = 0; signal_number != SIGINT && signal_number != SIGTERM;) {
    sigwait(&signals, &signal_number);
    if (signal_number == SIGHUP) {
      reload_credentials(consumer->get_receiver(), files);
    } else if (signal_number == SIGUSR1) {
      waiting_senders.acknowledge_reports(consumer->get_receiver());
    }
  }
  const pullwire::Status status = consumer->close(std::chrono::seconds(5));
  return status ? EXIT_SUCCESS : report_failure(status.error());
}
