#include "aggregator_loop.hpp"

#include <csignal>
#include <iostream>
#include <thread>

#include "print_log.hpp"

using namespace std::chrono_literals;

namespace {

volatile std::sig_atomic_t is_stopping = 0;

/// Commits the ledger rows and the receipts of `messages` in one transaction, and settles the
/// messages that it applied. The caller drops the others, which releases them.
pullwire::Status apply_batch(Ledger& ledger, std::span<pullwire::Message> messages) {
  std::vector<pullwire::ReceiptClaim> claims;
  for (const pullwire::Message& message : messages) {
    claims.push_back({message.make_receipt(), message.epoch()});
  }
  pullwire::Status status = ledger.begin_transaction();
  const auto results = status ? ledger.claim_receipts(claims) : status.error();
  if (!results) {
    return results.error();
  }
  std::vector<const pullwire::Message*> granted;
  for (std::size_t index = 0; index < messages.size(); ++index) {
    if ((*results)[index] == pullwire::ClaimResult::granted) {
      granted.push_back(&messages[index]);
    }
  }
  status = ledger.insert_rows(granted);
  if (status) {
    status = ledger.commit_transaction();
  }
  for (std::size_t index = 0; status && index < messages.size(); ++index) {
    if ((*results)[index] == pullwire::ClaimResult::granted) {
      messages[index].settle_committed(claims[index].receipt);
    }
  }
  return status;
}

int report_failure(const pullwire::Error& error) {
  std::cerr << error.message << '\n';
  return EXIT_FAILURE;
}

void receive_until_signal(pullwire::Receiver& receiver, Ledger& ledger) {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int /*signal_number*/) { is_stopping = 1; });
  }
  while (is_stopping == 0) {
    std::vector<pullwire::Message> messages = receiver.receive_batch(100ms);
    if (const auto status = messages.empty() ? pullwire::Status() : apply_batch(ledger, messages);
        !status) {
      // Even a failed COMMIT may have taken effect. The receipts decide what comes again.
      report_failure(status.error());
      ledger.close_connection();
      std::this_thread::sleep_for(100ms);
    }
    // The log has these events too. After receipts_lost the sender waits: reconcile the ledger
    // with the event's `ranges`, then call Receiver::acknowledge_lost_receipts.
    receiver.poll_events();
  }
}

}  // namespace

int run_aggregator(std::span<char*> arguments, LedgerFactory make_ledger) {
  if (arguments.size() != 6) {
    std::cerr << "usage: " << arguments[0] << " CERTIFICATE KEY AUTHORITY ADDRESS:PORT DATABASE\n";
    return EXIT_FAILURE;
  }
  const auto credentials =
      pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]});
  if (!credentials) {
    return report_failure(credentials.error());
  }
  const std::unique_ptr<Ledger> ledger = make_ledger(arguments[5]);
  const auto receipts = ledger->open_receipt_store();
  if (!receipts) {
    return report_failure(receipts.error());
  }
  auto receiver = pullwire::Receiver::open({.credentials = *credentials,
                                            .listen = {arguments[4]},
                                            .receipts = *receipts,
                                            .log = print_log});
  if (!receiver) {
    return report_failure(receiver.error());
  }
  std::cout << receiver->get_addresses().front() << '\n' << std::flush;
  receive_until_signal(*receiver, *ledger);
  const pullwire::Status status = receiver->close(5s);
  return status ? EXIT_SUCCESS : report_failure(status.error());
}
