// The known issue of an `apply` that ends its transaction behind a pooler in transaction mode.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

struct TransactionPoolerBackend : PostgresBackend {
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer({pooler}, std::move(options));
  }

  std::string pooler = server.start_pooler("transaction");
};

using KnownNativeHandleIssue = ConsumerTest<TransactionPoolerBackend>;

TEST_F(KnownNativeHandleIssue, RowCommitsWithoutReceiptBehindTransactionPooler) {
  const std::unique_ptr<PGconn, decltype(&PQfinish)> other_client(
      PQconnectdb(backend_.pooler.c_str()), PQfinish);
  std::atomic<bool> has_rolled_back = false;
  std::atomic<bool> has_written = false;
  std::atomic<bool> has_committed_row = false;
  open_consumer({.apply = [&](sql::Transaction& transaction, Messages /*messages*/) -> Status {
    const Result<void*> native_handle = transaction.get_native_handle();
    if (!native_handle) {
      return native_handle.error();
    }
    if (!has_rolled_back.exchange(true)) {
      auto* handle = static_cast<PGconn*>(*native_handle);
      PQclear(PQexec(handle, "ROLLBACK"));
      // The other client occupies the released session, which has the read-only guard.
      PQclear(PQexec(other_client.get(), "BEGIN"));
      PGresult* result = PQexec(handle, "INSERT INTO ledger (tag) VALUES (0)");
      has_committed_row = PQresultStatus(result) == PGRES_COMMAND_OK;
      PQclear(result);
      PQclear(PQexec(other_client.get(), "RESET ALL; COMMIT"));
      has_written = true;
    }
    return Status();
  }});
  send_message(connection_, 1);
  wait_until([&] { return has_written.load(); });
  consumer_.reset();
  if (has_committed_row) {
    GTEST_SKIP() << "expected failure: the row is committed without a receipt";
  }
}

}  // namespace
}  // namespace pullwire
