// A consumer commits no row that would not commit and survive together with its receipt.
#include "tests/store/postgres_consumer_fixture.hpp"

namespace pullwire {
namespace {

class WriteCheck : public PostgresConsumerTest {
 protected:
  /// A single failure that counts would reject a message.
  void open_inserting_consumer() {
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [](sql::Transaction& transaction, Messages messages) {
                     for (const Message* message : messages) {
                       transaction.insert_row("INSERT INTO entries VALUES ($1)", message->tag());
                     }
                     return Status();
                   }});
  }

  /// Its rows are in the table `remote_rows`.
  void create_foreign_table(const std::string& name) {
    run_script(fmt::format(R"(
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{}', dbname 'postgres');
        CREATE USER MAPPING FOR CURRENT_USER SERVER remote OPTIONS (user 'test');
        CREATE TABLE remote_rows (tag BIGINT);
        CREATE FOREIGN TABLE {} (tag BIGINT) SERVER remote OPTIONS (table_name 'remote_rows'))",
                           backend_.server.get_directory().string(), name));
  }

  /// Creates the table `entries` with the trigger `copy_entry`, which runs `statement`.
  void create_deferred_trigger(const char* statement) {
    run_script(fmt::format(R"(
        CREATE TABLE entries (tag BIGINT);
        CREATE FUNCTION copy_entry() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN {}; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER copy_entry AFTER INSERT ON entries INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION copy_entry())",
                           statement));
  }

  /// Sends the tag 7, which is refused with `reason` until `repair` has run.
  void expect_refusal(const char* reason, const char* empty_table, const char* repair) {
    send_message(connection_, 7);
    wait_until([&] { return failure_count_ >= 2 || !sender_.poll_completions(0s).empty(); });
    ASSERT_TRUE(log_.contains(reason));
    EXPECT_EQ(
        query_value(fmt::format("SELECT count(*) FROM {} WHERE tag = 7", empty_table).c_str()),
        "0");
    run_script(repair);
    EXPECT_EQ(wait_for_outcome(), Outcome::delivered);
    EXPECT_EQ(query_value("SELECT count(*) FROM entries WHERE tag = 7"), "1");
  }
};

TEST_P(WriteCheck, AForeignTableIsRefused) {
  create_foreign_table("entries");
  open_inserting_consumer();
  expect_refusal("entries is a foreign table", "remote_rows",
                 "DROP FOREIGN TABLE entries; CREATE TABLE entries (tag BIGINT)");
}

TEST_P(WriteCheck, AWriteOfADeferredTriggerIsRefused) {
  create_foreign_table("copies");
  create_deferred_trigger("INSERT INTO copies VALUES (NEW.tag)");
  open_inserting_consumer();
  expect_refusal("copies is a foreign table", "remote_rows", "DROP TRIGGER copy_entry ON entries");
}

TEST_P(WriteCheck, ATableThatBecomesUnloggedIsRefusedAtOnce) {
  run_script("CREATE TABLE entries (tag BIGINT)");
  open_inserting_consumer();
  for (const std::uint64_t tag : {1, 2}) {
    send_message(connection_, tag);
    expect_delivered(sender_, 1);
  }
  run_script("ALTER TABLE entries SET UNLOGGED");
  expect_refusal("entries is unlogged", "entries", "ALTER TABLE entries SET LOGGED");
}

TEST_P(WriteCheck, AChangeThatIsNewerThanTheSnapshotIsFound) {
  run_script(
      "CREATE TABLE entries (tag BIGINT);"
      "ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read'");
  open_inserting_consumer();
  run_script("BEGIN; ALTER TABLE entries SET UNLOGGED");
  send_message(connection_, 1);
  wait_until([&] { return query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0"; });
  run_script("COMMIT");
  wait_until([&] { return log_.contains("is unlogged") || !sender_.poll_completions(0s).empty(); });
  EXPECT_EQ(query_value("SELECT count(*) FROM entries"), "0");
}

TEST_P(WriteCheck, AnUnloggedPartitionIsRefusedOnlyForItsOwnRows) {
  run_script(R"(
      CREATE TABLE entries (tag BIGINT) PARTITION BY LIST (tag);
      CREATE TABLE other_entries PARTITION OF entries DEFAULT;
      CREATE UNLOGGED TABLE part PARTITION OF entries FOR VALUES IN (7))");
  open_inserting_consumer();
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  expect_refusal("part is unlogged", "entries", "ALTER TABLE part SET LOGGED");
}

TEST_P(WriteCheck, ReadsAndTemporaryTablesAreAllowed) {
  create_foreign_table("rates");
  run_script("CREATE UNLOGGED TABLE cache AS SELECT 2 AS tag; INSERT INTO remote_rows VALUES (3)");
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    transaction.execute("CREATE TEMP TABLE staged ON COMMIT DROP AS TABLE rates UNION TABLE cache");
    transaction.execute("INSERT INTO ledger (tag) TABLE staged");
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sum(tag) FROM ledger"), "5");
  EXPECT_EQ(failure_count_, 0);
}

TEST_P(WriteCheck, ADeferredTriggerMayCreateAndRewriteTables) {
  run_script(R"(
      CREATE TABLE entries (tag BIGINT);
      CREATE TABLE latest_entries (tag BIGINT);
      CREATE MATERIALIZED VIEW totals AS SELECT sum(tag) AS total FROM entries;
      CREATE FUNCTION summarize_entries() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        CREATE TEMP TABLE staged ON COMMIT DROP AS TABLE entries;
        CREATE TABLE copies AS TABLE staged;
        TRUNCATE latest_entries;
        REFRESH MATERIALIZED VIEW totals;
        RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER summarize_entries AFTER INSERT ON entries INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION summarize_entries())");
  open_inserting_consumer();
  send_message(connection_, 7);
  wait_until([&] { return failure_count_ != 0 || !sender_.poll_completions(0s).empty(); });
  EXPECT_EQ(failure_count_, 0);
  EXPECT_EQ(query_value("SELECT count(*) FROM totals WHERE total = 7"), "1");
}

TEST_P(WriteCheck, AnUnloggedTableThatADeferredTriggerCreatesIsRefused) {
  create_deferred_trigger("CREATE UNLOGGED TABLE copies AS TABLE entries");
  open_inserting_consumer();
  expect_refusal("copies is unlogged", "entries", "DROP TRIGGER copy_entry ON entries");
}

INSTANTIATE_TEST_SUITE_P(Drivers, WriteCheck, list_driver_styles(), name_driver_style);

using ClaimWriteCheck = StoreTest<PostgresBackend>;

TEST_F(ClaimWriteCheck, AClaimAfterAWriteToAnUnloggedTableFails) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE UNLOGGED TABLE entries (tag BIGINT); BEGIN; INSERT INTO entries VALUES (1)"));
  TestConnection connection;
  connection.attach(*store_);
  EXPECT_THAT(backend_.claim_receipts({make_claim(connection, 0)}),
              fails_with(ErrorCode::storage, "entries is unlogged"));
}

}  // namespace
}  // namespace pullwire
