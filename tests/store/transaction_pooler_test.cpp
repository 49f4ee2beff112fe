// Behind PgBouncer in transaction mode, a consumer leaves nothing in a session and relies on none.
#include "tests/store/postgres_consumer_fixture.hpp"

namespace pullwire {
namespace {

class TransactionPooler : public PostgresConsumerTest {
 protected:
  using Client = std::unique_ptr<PGconn, decltype(&PQfinish)>;
  /// More than the consumer uses at once.
  static constexpr int kSessionCount = 10;

  /// The pooler uses its sessions in turn, so two transactions in a row do not share one.
  TransactionPooler() {
    backend_.store_options.connection_string =
        backend_.server.start_pooler("transaction", "server_round_robin = 1");
    EXPECT_EQ(list_session_changes(), "");
  }

  Client begin_client_transaction() {
    Client client(PQconnectdb(backend_.store_options.connection_string.c_str()), PQfinish);
    PQclear(PQexec(client.get(), "BEGIN"));
    return client;
  }

  /// Returns what the pooler's free sessions have that a new one lacks.
  std::string list_session_changes() {
    std::string changes;
    std::vector<Client> clients;
    for (int index = 0; index < kSessionCount; ++index) {
      clients.push_back(begin_client_transaction());
      PGresult* result = PQexec(clients.back().get(), R"(
          SELECT string_agg(name || ' ', '') FROM (
            SELECT name FROM pg_settings WHERE setting <> reset_val AND name ~ 'timeout|read_only|client_[cm]'
            UNION ALL SELECT name FROM pg_cursors) AS changes)");
      changes += PQntuples(result) == 1 ? PQgetvalue(result, 0, 0) : "(failed) ";
      PQclear(result);
    }
    for (const Client& client : clients) {
      PQclear(PQexec(client.get(), "ROLLBACK"));
    }
    return changes;
  }

  /// A single failure that counts would reject a message.
  void open_executing_consumer(const char* text) {
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [text](sql::Transaction& transaction, Messages messages) {
                     transaction.execute(text, messages.front()->tag());
                     return Status();
                   }});
  }

  void expect_sequence_to_reject_nothing(const std::string& constraint) {
    run_script("CREATE TABLE entries (id SERIAL, tag BIGINT, UNIQUE (id) " + constraint +
               ", UNIQUE (tag) " + constraint + "); INSERT INTO entries VALUES (1), (2), (3)");
    open_executing_consumer("INSERT INTO entries (tag) VALUES ($1)");
    send_message(connection_, 1);
    EXPECT_EQ(wait_for_outcome(), Outcome::delivered);
    send_message(connection_, 1);
    EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
  }
};

TEST_P(TransactionPooler, TheTimeoutAppliesOnlyToTheConsumersTransactions) {
  backend_.store_options.statement_timeout = 50s;
  open_executing_consumer("INSERT INTO ledger VALUES (current_setting('statement_timeout'), $1)");
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sender_name FROM ledger"), "50s");
  EXPECT_EQ(list_session_changes(), "");
}

TEST_P(TransactionPooler, AFailedCommitLeavesNoSessionReadOnly) {
  run_script(R"(
      CREATE TABLE entries (tag BIGINT);
      CREATE FUNCTION refuse_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE data_exception; END';
      CREATE CONSTRAINT TRIGGER refuse_entry AFTER INSERT ON entries INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION refuse_entry())");
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages /*messages*/) {
                   // After a query, the transaction keeps its guard.
                   std::ignore = transaction.query("INSERT INTO entries VALUES (1)");
                   return Status();
                 }});
  send_message(connection_, 1);
  EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
  EXPECT_EQ(list_session_changes(), "");
}

TEST_P(TransactionPooler, ASequenceThatRepeatsKeysRejectsNothing) {
  expect_sequence_to_reject_nothing("");
}

TEST_P(TransactionPooler, ASequenceThatRepeatsDeferredKeysRejectsNothing) {
  expect_sequence_to_reject_nothing("INITIALLY DEFERRED");
}

INSTANTIATE_TEST_SUITE_P(Drivers, TransactionPooler, list_driver_styles(), name_driver_style);

}  // namespace
}  // namespace pullwire
