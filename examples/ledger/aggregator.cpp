#include "aggregator.hpp"

#include <csignal>
#include <iostream>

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

}  // namespace

int run_aggregator(std::span<char*> arguments, ConsumerFactory open_consumer) {
  if (arguments.size() < 6) {
    std::cerr << "usage: " << arguments[0]
              << " CERTIFICATE KEY AUTHORITY ADDRESS:PORT DATABASE [PUBLIC_HOST:PORT]...\n";
    return EXIT_FAILURE;
  }
  const auto credentials =
      pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return report_failure(credentials.error());
  }
  // The consumer's threads inherit the mask, so only sigwait gets these signals.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pullwire::ReceiverOptions receiver{
      .credentials = *credentials, .listen = {arguments[4]}, .log = print_log};
  // With public addresses it joins the member list, by which `group_gateway` finds it.
  if (arguments.size() > 6) {
    receiver.member = {.group_name = "ledger",
                       .addresses = {arguments.begin() + 6, arguments.end()}};
  }
  // The log has the events. After receipts_lost the sender waits: in `handle_event`, reconcile the
  // ledger with the event's `ranges`, then call Receiver::acknowledge_lost_receipts.
  auto consumer = open_consumer(
      arguments[5],
      {.receiver = std::move(receiver), .schema = {kCreateLedger}, .apply = insert_batches});
  if (!consumer) {
    return report_failure(consumer.error());
  }
  std::cout << consumer->get_receiver().get_addresses().front() << '\n' << std::flush;
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  const pullwire::Status status = consumer->close(std::chrono::seconds(5));
  return status ? EXIT_SUCCESS : report_failure(status.error());
}
