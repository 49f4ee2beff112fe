// `apply` cannot end the consumer's transaction in PostgreSQL.
#include "pullwire/sql_driver.h"
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

bool has_transaction_end(std::string_view text) {
  return pullwire_postgres_has_transaction_end(text.data(), text.size()) == 1;
}

class TransactionGuard : public ConsumerTest<OptionalDriverBackend> {
 protected:
  void expect_one_row_after_failures(std::size_t expected_count) {
    send_message(connection_, 1);
    expect_delivered(sender_, 1);
    consumer_.reset();
    EXPECT_EQ(failure_count_, expected_count);
    EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "1");
  }

  /// Returns how many of `texts` end a transaction. The server is the oracle: a text has ended it
  /// if a local setting is gone afterwards.
  int compare_lexer_with_server(const std::vector<std::string>& texts, const char* setup = "") {
    const std::unique_ptr<PGconn, decltype(&PQfinish)> client(
        PQconnectdb(backend_.store_options.connection_string.c_str()), PQfinish);
    PQclear(PQexec(client.get(), setup));
    int end_count = 0;
    for (const std::string& text : texts) {
      PQclear(PQexec(client.get(), "BEGIN; SET LOCAL application_name = 'open'; SAVEPOINT a"));
      PQclear(PQexec(client.get(), text.c_str()));
      EXPECT_NE(PQtransactionStatus(client.get()), PQTRANS_INERROR) << text;
      const bool has_ended =
          std::string_view(PQparameterStatus(client.get(), "application_name")) != "open";
      EXPECT_EQ(has_transaction_end(text), has_ended) << text;
      end_count += has_ended ? 1 : 0;
      PQclear(PQexec(client.get(), "ROLLBACK; DEALLOCATE ALL"));
    }
    return end_count;
  }
};

TEST_F(TransactionGuard, AnEndingCommitsNoRowBehindATransactionPooler) {
  const std::vector<const char*> endings{"COMMIT", "ROLLBACK", "end", "ABORT"};
  backend_.store_options.connection_string = backend_.server.start_pooler("transaction");
  const std::unique_ptr<PGconn, decltype(&PQfinish)> other_client(
      PQconnectdb(backend_.store_options.connection_string.c_str()), PQfinish);
  const auto consumer =
      open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        const std::size_t index = messages.front()->delivery_count() - 1;
        if (index >= endings.size()) {
          return insert_messages(transaction, messages);
        }
        std::ignore = transaction.query(endings[index]);
        // The pooler gives this client the session that it has released last.
        PQclear(PQexec(other_client.get(), "BEGIN; DELETE FROM ledger WHERE false"));
        EXPECT_EQ(PQtransactionStatus(other_client.get()), PQTRANS_INTRANS) << "it is read-only";
        require_success(insert_messages(transaction, messages));
        std::ignore = transaction.query("SELECT 1");
        PQclear(PQexec(other_client.get(), "COMMIT"));
        return Status();
      }});
  expect_one_row_after_failures(endings.size());
}

// The library does not see these texts, so only the guard in the server applies.
TEST_F(TransactionGuard, AnEndingThroughTheNativeHandleCommitsNoRow) {
  const std::vector<const char*> endings{"COMMIT", "ROLLBACK", "ROLLBACK; BEGIN",
                                         "ROLLBACK AND CHAIN", "COMMIT AND CHAIN"};
  const auto consumer =
      open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        require_success(insert_messages(transaction, messages));
        if (const std::size_t index = messages.front()->delivery_count() - 1;
            index < endings.size()) {
          auto* handle = static_cast<PGconn*>(require_value(transaction.get_native_handle()));
          PQclear(PQexec(handle, endings[index]));
          PQclear(PQexec(handle, "INSERT INTO ledger (tag) VALUES (0)"));
        }
        return Status();
      }});
  expect_one_row_after_failures(endings.size());
}

TEST_F(TransactionGuard, ARollbackThroughTheNativeHandleCommitsNoRowBehindASessionPooler) {
  backend_.store_options.connection_string = backend_.server.start_pooler("session");
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) -> Status {
    const Result<void*> handle = transaction.get_native_handle();
    if (handle && messages.front()->delivery_count() == 1) {
      PQclear(PQexec(static_cast<PGconn*>(*handle), "ROLLBACK"));
      PQclear(PQexec(static_cast<PGconn*>(*handle), "INSERT INTO ledger (tag) VALUES (0)"));
    }
    return handle ? insert_messages(transaction, messages) : handle.error();
  }});
  expect_one_row_after_failures(1);
}

TEST_F(TransactionGuard, TheLexerAgreesWithTheServer) {
  const std::string function = "CREATE OR REPLACE FUNCTION f() RETURNS void BEGIN ATOMIC ";
  const std::string alias = "SELECT begin atomic FROM now() AS begin";
  const std::vector<std::string> texts{
      "COMMIT",
      "commit work",
      "End",
      "ABORT TRANSACTION",
      "ROLLBACK",
      "ROLLBACK WORK",
      "COMMIT AND CHAIN",
      "ROLLBACK TRANSACTION AND CHAIN",
      "PREPARE TRANSACTION 'a'",
      ";COMMIT",
      ";;\f/* /* */ */-- a\rCOMMIT",
      "COMMIT; BEGIN",
      "SELECT 1;END",
      R"(SELECT '\'; END --')",
      "SELECT 1 AS a$$; END; SELECT 1 AS b$$",
      "ROLLBACK TO a; ROLLBACK",
      function + "END; END",
      function + "SELECT 1; END; END",
      "SELECT begin atomic FROM (SELECT 1 AS begin) AS t; END",
      "CREATE FUNCTION g() RETURNS date RETURN (" + alias + "); END",
      "CREATE VIEW v AS " + alias + "; END",
      "SELECT '\\', E'a' -- b\n '\\''; ROLLBACK; --'",
      "SELECT '\\', E'a'\n'\\'; END --'",
      "",
      ";",
      "BEGIN",
      "ROLLBACK TO a",
      "rollback work /**/ to savepoint a",
      "RELEASE a",
      "PREPARE transaction AS SELECT 1",
      "PREPARE transaction (int) AS SELECT $1",
      "SELECT CASE WHEN true THEN 1 END",
      "SELECT ';COMMIT'",
      R"(SELECT '\', ';COMMIT')",
      R"(SELECT E'\';COMMIT')",
      R"(SELECT 1 AS ";COMMIT")",
      "SELECT $a$ $$;COMMIT $a$",
      "SELECT 1 --;COMMIT",
      "/* /* */ ;COMMIT */",
      "DO $$ BEGIN NULL; END $$",
      function + "SELECT 1; SELECT 2; END",
      "CREATE TEMP TABLE t () ON COMMIT DROP"};
  EXPECT_EQ(compare_lexer_with_server(texts), 22);
  for (const char* text : {"SELECT '; COMMIT", "/* ; COMMIT", "SELECT $$; COMMIT"}) {
    EXPECT_FALSE(has_transaction_end(text)) << text;
  }
}

TEST_F(TransactionGuard, TheLexerAgreesWithAServerWhoseStringsHaveEscapes) {
  const std::vector<std::string> texts{R"(SELECT 'it\'s'; ROLLBACK)",
                                       R"(SELECT 'it\'s'; END; SELECT 'it\'s')",
                                       R"(SELECT 'it\'s; end')", R"(SELECT '\\', '; end')"};
  EXPECT_EQ(compare_lexer_with_server(texts, "SET standard_conforming_strings = off"), 2);
}

}  // namespace
}  // namespace pullwire
