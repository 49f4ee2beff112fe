// The consumer keeps committing beside slow statements, locks and outages in PostgreSQL.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

struct ConfigurableBackend : PostgresBackend {
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer(store_options, std::move(options));
  }

  postgres::StoreOptions store_options{server.get_connection_string()};
};

using ConsumerProgress = ConsumerTest<ConfigurableBackend>;

TEST_F(ConsumerProgress, TheStatementTimeoutAppliesToEachStatementOfABatch) {
  backend_.store_options.statement_timeout = 2s;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    for (int count = 0; count < 25; ++count) {
      transaction.execute("SELECT pg_sleep(0.1)");
    }
    const auto rows = transaction.run_statements();
    return rows ? Status() : rows.error();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(ConsumerProgress, TheTcpTimeoutDoesNotEndAPayloadThatWaitsBehindASlowStatement) {
  const std::string host = get_private_address().substr(0, get_private_address().find(':'));
  backend_.server.crash_server();
  backend_.server.start_server(host);
  backend_.store_options.connection_string += " tcp_user_timeout=500 host=" + host;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    transaction.execute("SELECT pg_sleep(2)");
    transaction.execute("SELECT length($1)", std::string(4'000'000, 'x'));
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(ConsumerProgress, ACopyStatementFailsItsBatch) {
  open_consumer({.apply = [this](sql::Transaction& transaction, Messages /*messages*/) {
    if (failure_count_ < 2) {
      transaction.execute(failure_count_ == 0 ? "COPY ledger FROM STDIN" : "COPY ledger TO STDOUT");
    }
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(failure_count_, 2);
}

}  // namespace
}  // namespace pullwire
