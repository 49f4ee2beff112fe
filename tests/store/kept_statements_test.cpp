// A consumer's worker keeps its statements prepared in PostgreSQL.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

class KeptStatementsTest : public ConsumerTest<PostgresBackend> {
 protected:
  /// A single failure that counts would reject a message.
  void open_with(const std::function<void(sql::Transaction&, std::uint64_t tag)>& apply_message) {
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [apply_message](sql::Transaction& transaction, Messages messages) {
                     apply_message(transaction, messages.front()->tag());
                     return Status();
                   }});
  }

  /// Each message has its own transaction.
  void deliver_messages(std::uint64_t first_tag, std::uint64_t end_tag) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      send_message(connection_, tag);
      expect_delivered(sender_, 1);
    }
  }
};

TEST_F(KeptStatementsTest, AStatementIsPreparedOnceForAllBatches) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute(
        "INSERT INTO ledger SELECT $2, $1, generic_plans + custom_plans "
        "FROM pg_prepared_statements WHERE statement LIKE $2",
        tag, "INSERT INTO ledger%");
  });
  deliver_messages(0, 5);
  EXPECT_EQ(query_value("SELECT count(*) || ' ' || max(row_index) FROM ledger"), "5 5");
}

TEST_F(KeptStatementsTest, AChangedTableRejectsNothing) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("INSERT INTO ledger VALUES (NULL, $1, $2)", tag, std::nullopt);
    std::ignore = transaction.query("SELECT * FROM ledger");
  });
  deliver_messages(0, 2);
  ASSERT_TRUE(backend_.execute_sql(
      "ALTER TABLE ledger ALTER row_index TYPE BYTEA USING NULL, ADD note TEXT"));
  deliver_messages(2, 4);
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "4");
}

TEST_F(KeptStatementsTest, TheLiteralNowIsTheTimeOfEachTransaction) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("INSERT INTO ledger VALUES ('', $1, (timestamptz 'now' = now())::int)",
                        tag);
  });
  deliver_messages(0, 10);
  EXPECT_EQ(query_value("SELECT sum(row_index) FROM ledger"), "10");
}

TEST_F(KeptStatementsTest, EveryLiteralIsConvertedInEachTransaction) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("SELECT set_config($1, $2, true)", "timezone", std::to_string(tag));
    for (const std::string condition :
         {"lower('[now,)'::tstzrange) = now()", "$$now$$::timestamptz = now()",
          R"(E'\x6eow'::timestamptz = now())",
          "'2020-01-01'::timestamptz = make_date(2020, 1, 1)::timestamptz"}) {
      transaction.execute("INSERT INTO ledger VALUES (NULL, $1, (" + condition + ")::int)", tag);
    }
  });
  deliver_messages(0, 5);
  EXPECT_EQ(query_value("SELECT sum(row_index) FROM ledger"), "20");
}

TEST_F(KeptStatementsTest, ANullDoesNotKeepTheFormerTypeOfItsColumn) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE accounts AS SELECT 1::real AS amount"));
  open_with([](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    transaction.execute("UPDATE accounts SET amount = coalesce($1, amount)", std::nullopt);
  });
  deliver_messages(0, 2);
  ASSERT_TRUE(
      backend_.execute_sql("ALTER TABLE accounts ALTER amount TYPE NUMERIC USING 1234567.89"));
  deliver_messages(2, 3);
  EXPECT_EQ(query_value("SELECT amount FROM accounts"), "1234567.89");
}

TEST_F(KeptStatementsTest, ApplyMayDeallocateAllStatements) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("DEALLOCATE ALL");
    transaction.execute("INSERT INTO ledger VALUES (NULL, $1, pg_backend_pid())", tag);
  });
  deliver_messages(0, 6);
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "6");
  // Only the first unknown name may cost the worker its connection.
  EXPECT_LE(std::stoi(query_value("SELECT count(DISTINCT row_index) FROM ledger")), 2);
}

TEST_F(KeptStatementsTest, StatementsBehindAFailedOneArePreparedLater) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", tag);
    transaction.execute("UPDATE ledger SET row_index = $1", tag);
  });
  send_message(connection_, 1000);
  ASSERT_EQ(collect_completions(sender_, 1).front().outcome(), Outcome::rejected);
  deliver_messages(0, 2);
  EXPECT_FALSE(log_.contains("does not exist"));
}

TEST_F(KeptStatementsTest, TheNumberOfKeptStatementsIsBounded) {
  open_with([](sql::Transaction& transaction, std::uint64_t tag) {
    for (int index = 0; index < 300; ++index) {
      transaction.execute(fmt::format("SELECT {}, {}", tag, index));
    }
    transaction.execute("INSERT INTO ledger (tag) SELECT count(*) FROM pg_prepared_statements");
  });
  deliver_messages(0, 3);
  EXPECT_EQ(query_value("SELECT max(tag) FROM ledger"), "128");
}

// The server keeps a plan until the table is analyzed.
TEST_F(KeptStatementsTest, APlanForASmallTableIsReplacedAfterItHasGrown) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE accounts (id BIGINT PRIMARY KEY) WITH (autovacuum_enabled = off);"
      "INSERT INTO accounts VALUES (0); ANALYZE accounts"));
  const auto has_used_index = std::make_shared<std::atomic<bool>>(false);
  open_with([has_used_index](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.execute("SELECT id FROM accounts WHERE id = $1", tag);
    const auto rows =
        transaction.query("SELECT pg_stat_get_xact_numscans('accounts_pkey'::regclass) > 0");
    *has_used_index = rows && rows->at(0) == sql::make_row(true);
  });
  deliver_messages(0, 10);
  ASSERT_FALSE(*has_used_index);
  ASSERT_TRUE(backend_.execute_sql("INSERT INTO accounts SELECT generate_series(1, 20000)"));
  wait_until([&] {
    deliver_messages(0, 1);
    return has_used_index->load();
  });
}

}  // namespace
}  // namespace pullwire
