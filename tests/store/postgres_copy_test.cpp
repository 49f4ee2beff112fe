// PostgreSQL: a copy of a store takes no message until it is promoted.
#include "tests/store/consumer_fixture.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

auto is_refused_as_copy() {
  return fails_with(ErrorCode::store_mismatch, "`pullwire store promote`");
}

/// The store is in the database `ledger`, belongs to a role without special rights, and has the
/// receipt of one message.
class PostgresCopy : public ::testing::Test {
 protected:
  PostgresCopy() {
    execute_sql("CREATE ROLE aggregator LOGIN");
    execute_sql("CREATE DATABASE ledger OWNER aggregator");
    const auto store = require_value(open_store("ledger"));
    connection_.attach(*store);
    run_write(*store, connection_.make_write({{0, 1}}));
  }

  std::string get_connection_string(const std::string& database_name) const {
    return backend_.server.get_connection_string() + " user=aggregator dbname=" + database_name;
  }
  Result<std::shared_ptr<ReceiptStore>> open_store(const std::string& database_name) const {
    return postgres::open_receipt_store({get_connection_string(database_name)});
  }
  /// Attaches through a new store object.
  std::string read_outcomes(const std::string& connection_string) {
    return connection_.read_outcomes(
        *require_value(postgres::open_receipt_store({connection_string})));
  }
  void execute_sql(const std::string& text) const {
    ASSERT_TRUE(backend_.execute_sql(text.c_str())) << PQerrorMessage(backend_.connection.get());
  }

  int run_program(std::vector<std::string> arguments) const {
    return ChildProcess(std::move(arguments), directory_.get_path() / "output").wait_for_exit();
  }
  void run_client(std::vector<std::string> arguments) const {
    arguments[0] = std::filesystem::path(POSTGRES_PROGRAM_DIRECTORY) / arguments[0];
    ASSERT_EQ(run_program(std::move(arguments)), 0);
  }
  void execute_in_ledger(const std::string& text) const {
    run_client({"psql", "-X", "-d", get_connection_string("ledger"), "-c", text});
  }
  void dump_ledger(const std::string& selection = "--no-comments") const {
    run_client({"pg_dump", "-Fc", "-f", "dump", selection, get_connection_string("ledger")});
  }
  void restore_dump(const std::string& connection_string) const {
    run_client({"pg_restore", "--no-owner", "-d", connection_string, "dump"});
  }
  void restore_into_new_database(const std::string& database_name) const {
    execute_sql("CREATE DATABASE " + database_name + " OWNER aggregator");
    restore_dump(get_connection_string(database_name));
  }

  PostgresBackend backend_;
  TemporaryDirectory directory_;
  TestConnection connection_;
};

TEST_F(PostgresCopy, ADumpInAnotherDatabaseIsRefusedUntilTheCommandPromotesIt) {
  // This dump lacks the functions.
  dump_ledger("--table=pullwire_*");
  restore_into_new_database("copy");
  EXPECT_THAT(open_store("copy"), is_refused_as_copy());
  EXPECT_EQ(read_outcomes(get_connection_string("ledger")), "0-1 consumed");
  const std::string command = get_build_path("bin/pullwire");
  EXPECT_NE(run_program({command, "store", "promote", get_connection_string("postgres")}), 0);
  ASSERT_EQ(run_program({command, "store", "promote", get_connection_string("copy")}), 0);
  EXPECT_EQ(read_outcomes(get_connection_string("copy")), "0-1 consumed");
}

TEST_F(PostgresCopy, ADumpInAnotherClusterIsRefusedAlthoughItsDatabaseHasTheSameNameAndOid) {
  const PostgresBackend other;
  const std::string oid =
      backend_.query_value("SELECT oid FROM pg_database WHERE datname = 'ledger'");
  ASSERT_TRUE(other.execute_sql(("CREATE DATABASE ledger OID " + oid).c_str()));
  const postgres::StoreOptions copy{other.server.get_connection_string() + " dbname=ledger"};
  dump_ledger();
  restore_dump(copy.connection_string);
  EXPECT_THAT(postgres::open_receipt_store(copy), is_refused_as_copy());
  EXPECT_EQ(require_value(postgres::promote_store(copy)),
            require_value(open_store("ledger"))->get_id());
  EXPECT_EQ(read_outcomes(copy.connection_string), "0-1 consumed");
}

TEST_F(PostgresCopy, ACloneOfATemplateRefusesAConsumerAndTheApplicationsOwnClaim) {
  execute_sql("CREATE DATABASE copy TEMPLATE ledger OWNER aggregator");
  EXPECT_THAT(postgres::open_consumer({get_connection_string("copy")}, {.apply = insert_messages}),
              is_refused_as_copy());
  const ConnectionHandle copy(PQconnectdb(get_connection_string("copy").c_str()), PQfinish);
  PQclear(PQexec(copy.get(), "BEGIN"));
  EXPECT_THAT(postgres::claim_receipts(copy.get(), std::vector{make_claim(connection_, 1)}),
              is_refused_as_copy());
}

TEST_F(PostgresCopy, ARenamedDatabaseStaysTheStoreAndACopyUnderItsFormerNameIsRefused) {
  dump_ledger();
  execute_sql("ALTER DATABASE ledger RENAME TO renamed");
  restore_into_new_database("ledger");
  EXPECT_EQ(read_outcomes(get_connection_string("renamed")), "0-1 consumed");
  EXPECT_THAT(open_store("ledger"), is_refused_as_copy());
}

TEST_F(PostgresCopy, ARenamedSchemaStaysTheStoreAndACopyInAnotherSchemaIsRefused) {
  dump_ledger();
  execute_in_ledger("ALTER SCHEMA public RENAME TO renamed; CREATE SCHEMA public");
  restore_dump(get_connection_string("ledger"));
  EXPECT_EQ(read_outcomes(get_connection_string("ledger") + " options=--search_path=renamed"),
            "0-1 consumed");
  EXPECT_THAT(open_store("ledger"), is_refused_as_copy());
}

TEST_F(PostgresCopy, OnlyTheRestoreWithTheNameOfADroppedOriginalNeedsNoPromotion) {
  dump_ledger();
  execute_sql("DROP DATABASE ledger WITH (FORCE)");
  restore_into_new_database("ledger");
  EXPECT_EQ(read_outcomes(get_connection_string("ledger")), "0-1 consumed");
  execute_sql("ALTER DATABASE ledger RENAME TO first_restore");
  restore_into_new_database("ledger");
  EXPECT_EQ(read_outcomes(get_connection_string("ledger")), "0-1 consumed");
  EXPECT_THAT(open_store("first_restore"), is_refused_as_copy());
}

TEST_F(PostgresCopy, AStoreWithoutALocationGetsOneFromARoleWithOnlyRowPrivileges) {
  execute_sql("CREATE ROLE writer LOGIN");
  execute_in_ledger(R"(
    DELETE FROM pullwire_rows WHERE position('location' IN key) > 0;
    GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO writer)");
  EXPECT_EQ(read_outcomes(get_connection_string("ledger") + " user=writer"), "0-1 consumed");
  execute_sql("CREATE DATABASE copy TEMPLATE ledger");
  EXPECT_THAT(open_store("copy"), is_refused_as_copy());
  EXPECT_THAT(postgres::promote_store({get_connection_string("copy") + " user=writer"}), IsOk());
  EXPECT_THAT(open_store("copy"), IsOk());
}

TEST_F(PostgresCopy, APromotedPhysicalReplicaNeedsNoCommand) {
  PostgresServer replica;
  replica.stop_server();
  const std::filesystem::path data_directory = replica.get_directory() / "data";
  std::filesystem::remove_all(data_directory);
  ASSERT_EQ(run_program(make_server_command({"pg_basebackup", "--no-sync", "--checkpoint=fast",
                                             "--write-recovery-conf", "-D", data_directory, "-d",
                                             backend_.server.get_connection_string()})),
            0);
  backend_.server.stop_server();
  replica.start_server();
  run_client({"psql", "-X", "-d", replica.get_connection_string(), "-c", "SELECT pg_promote()"});
  EXPECT_EQ(read_outcomes(replica.get_connection_string() + " dbname=ledger"), "0-1 consumed");
}

TEST_F(PostgresCopy, ARunningConsumerWhoseAddressLeadsToACopyWaitsForThePromotion) {
  LogRecorder log;
  const Consumer consumer = require_value(postgres::open_consumer(
      {get_connection_string("ledger")},
      {.receiver = {.credentials = issue_credentials(kReceiverName),
                    .listen = {get_private_address()},
                    .log = log.make_callback()},
       .schema = {"CREATE TABLE ledger (sender_name TEXT, tag BIGINT, row_index BIGINT)"},
       .apply = insert_messages}));
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, {get_private_address()});
  send_message(connection, 1);
  expect_delivered(sender, 1);
  dump_ledger();
  restore_into_new_database("copy");
  execute_sql("ALTER DATABASE ledger ALLOW_CONNECTIONS false");
  backend_.query_value(
      "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE datname = 'ledger'");
  execute_sql("ALTER DATABASE ledger RENAME TO original; ALTER DATABASE copy RENAME TO ledger");
  send_message(connection, 2);
  wait_until([&] { return log.contains("`pullwire store promote`"); });
  EXPECT_TRUE(sender.poll_completions(0s).empty());
  ASSERT_THAT(postgres::promote_store({get_connection_string("ledger")}), IsOk());
  expect_delivered(sender, 1);
  execute_in_ledger("DO 'BEGIN ASSERT (SELECT array_agg(tag) FROM ledger) = ''{1,2}''; END'");
}

}  // namespace
}  // namespace pullwire
