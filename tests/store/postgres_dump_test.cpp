// PostgreSQL: a store takes nothing until the restore of its dump is complete.
#include <fstream>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

/// Makes the store one of release 0.3.0.
constexpr const char* kRemoveMarker = R"(
  DROP MATERIALIZED VIEW pullwire_restore_marker;
  UPDATE pullwire_store SET row_key = 1 WHERE row_key <> 1;
  DELETE FROM pullwire_rows WHERE position('completion' IN key) > 0)";

auto is_refused_as_incomplete() {
  return fails_with(ErrorCode::storage, "the restore of this database may be incomplete");
}

/// The database `ledger` has a store with the receipt of one message, and a table with a trigger.
class PostgresDump : public ::testing::Test {
 protected:
  PostgresDump() {
    EXPECT_TRUE(backend_.execute_sql("CREATE ROLE aggregator LOGIN"));
    create_database();
    execute_sql(*connect_session(), R"(
      CREATE TABLE transfers (amount BIGINT);
      CREATE INDEX ON transfers (amount);
      CREATE TRIGGER book BEFORE UPDATE ON transfers
        FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger())");
    store_ = require_value(open_store());
    connection_.attach(*store_);
    run_write(*store_, connection_.make_write({{0, 1}}));
  }

  void create_database() const {
    backend_.execute_sql("DROP DATABASE ledger WITH (FORCE)");
    ASSERT_TRUE(backend_.execute_sql("CREATE DATABASE ledger OWNER aggregator"));
  }
  Result<std::shared_ptr<ReceiptStore>> open_store(const std::string& options = "") const {
    return postgres::open_receipt_store({connection_string_ + options});
  }
  ConnectionHandle connect_session(const std::string& options = "") const {
    return {PQconnectdb((connection_string_ + options).c_str()), PQfinish};
  }
  static void execute_sql(PGconn& session, const std::string& text) {
    PQclear(PQexec(&session, text.c_str()));
    ASSERT_STREQ(PQerrorMessage(&session), "") << text;
  }
  void wait_for_sessions_to_end() const {
    wait_until([&] {
      return backend_.query_value(R"(SELECT count(*) FROM pg_stat_activity WHERE datname = 'ledger'
                                     AND application_name <> 'pullwire')") == "0";
    });
  }

  int run_client(std::vector<std::string> arguments) const {
    arguments[0] = std::filesystem::path(POSTGRES_PROGRAM_DIRECTORY) / arguments[0];
    arguments.insert(arguments.end(), {"-d", connection_string_});
    return ChildProcess(std::move(arguments), directory_.get_path() / "output").wait_for_exit();
  }
  void write_dump(const std::string& option = "--no-comments") const {
    ASSERT_EQ(run_client({"pg_dump", "-Fc", "--inserts", option, "-f", "dump"}), 0);
  }

  /// Returns the statements of `pg_restore --clean`, with one entry for each object.
  std::vector<std::string> read_restore_steps() const {
    ChildProcess program({std::filesystem::path(POSTGRES_PROGRAM_DIRECTORY) / "pg_restore",
                          "--clean", "-f", "script", "dump"},
                         directory_.get_path() / "output");
    EXPECT_EQ(program.wait_for_exit(), 0);
    std::vector<std::string> steps(1);
    std::ifstream script(directory_.get_path() / "script");
    for (std::string line; std::getline(script, line);) {
      if (line.starts_with("-- Name:") || line.starts_with("-- Data for Name:")) {
        steps.emplace_back();
      }
      if (!line.starts_with('\\')) {
        steps.back() += line + "\n";
      }
    }
    return steps;
  }

  /// Runs the steps, and requires that neither the running store nor a new one works between them.
  void restore_step_by_step(PGconn& session) {
    const std::vector<std::string> steps = read_restore_steps();
    execute_sql(session, steps.at(0));
    bool has_store_row = false;
    for (const std::string& step : std::span(steps).subspan(1)) {
      ASSERT_FALSE(connection_.try_attach(*store_)) << "before " << step;
      ASSERT_FALSE(has_store_row && open_store()) << "before " << step;
      execute_sql(session, step);
      has_store_row = has_store_row || step.starts_with("-- Data for Name: pullwire_store");
    }
    ASSERT_TRUE(has_store_row);
  }

  PostgresBackend backend_;
  const std::string connection_string_ =
      backend_.server.get_connection_string() + " user=aggregator dbname=ledger";
  TemporaryDirectory directory_;
  TestConnection connection_;
  std::shared_ptr<ReceiptStore> store_;
};

TEST_F(PostgresDump, NothingAttachesBeforeTheLastStepOfARestore) {
  write_dump();
  const ConnectionHandle session = connect_session();
  restore_step_by_step(*session);
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresDump, ADumpWithoutTheMarkerWaitsForTheEndOfItsSession) {
  execute_sql(*connect_session(), kRemoveMarker);
  write_dump();
  // This marker is not in the dump, and so outlasts the restore.
  ASSERT_THAT(open_store(), IsOk());
  ConnectionHandle session = connect_session();
  restore_step_by_step(*session);
  EXPECT_THAT(connection_.try_attach(*store_), is_refused_as_incomplete());
  session.reset();
  wait_for_sessions_to_end();
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(PostgresDump, APromotionConfirmsADumpWithoutTheMarkerBesideOtherSessions) {
  execute_sql(*connect_session(), kRemoveMarker);
  write_dump();
  const ConnectionHandle other = connect_session();
  ASSERT_EQ(run_client({"pg_restore", "--clean", "--jobs=2", "dump"}), 0);
  EXPECT_THAT(open_store(), is_refused_as_incomplete());
  ASSERT_THAT(postgres::promote_store({connection_string_}), IsOk());
  EXPECT_EQ(connection_.read_outcomes(*require_value(open_store())), "0-1 consumed");
}

TEST_F(PostgresDump, AStoreThatTheEarlierReleaseHasRestoredAndUsedNeedsNoCommand) {
  execute_sql(*connect_session(), kRemoveMarker);
  write_dump();
  ASSERT_EQ(run_client({"pg_restore", "--clean", "dump"}), 0);
  wait_for_sessions_to_end();
  connection_.attach(*require_value(open_store()));
  const ConnectionHandle other = connect_session();
  execute_sql(*other, kRemoveMarker);
  ASSERT_TRUE(backend_.execute_sql("CREATE ROLE writer LOGIN"));
  execute_sql(*other,
              "GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO writer");
  EXPECT_EQ(connection_.read_outcomes(*require_value(open_store(" user=writer"))), "0-1 consumed");
  // A superuser creates the marker for the owner, who must be able to drop it in a restore.
  ASSERT_THAT(open_store(" user=test"), IsOk());
  execute_sql(*other, kRemoveMarker);
}

TEST_F(PostgresDump, AnInterruptedRestoreStaysClosed) {
  write_dump();
  std::vector<std::string> steps = read_restore_steps();
  steps.pop_back();
  execute_sql(*connect_session(), fmt::to_string(fmt::join(steps, "")));
  wait_for_sessions_to_end();
  EXPECT_THAT(open_store(), is_refused_as_incomplete());
}

TEST_F(PostgresDump, NoStoreIsCreatedWhilePgRestoreIsConnected) {
  create_database();
  const ConnectionHandle restore = connect_session(" application_name=pg_restore");
  EXPECT_THAT(open_store(), fails_with(ErrorCode::storage, "pg_restore is running"));
}

TEST_F(PostgresDump, AStoreThatWasCreatedBeforeTheRestoreDoesNotMixWithTheDump) {
  write_dump();
  create_database();
  store_ = require_value(open_store());
  ASSERT_NE(run_client({"pg_restore", "dump"}), 0);
  const auto is_refused = fails_with(ErrorCode::storage, "restore it again with --clean");
  EXPECT_THAT(connection_.try_attach(*store_), is_refused);
  EXPECT_THAT(open_store(), is_refused);
  ASSERT_EQ(run_client({"pg_restore", "--clean", "dump"}), 0);
  EXPECT_EQ(connection_.read_outcomes(*require_value(open_store())), "0-1 consumed");
}

TEST_F(PostgresDump, ADumpThatIsLoadedIntoAnotherStoreEndsEveryOwnership) {
  write_dump();
  create_database();
  store_ = require_value(open_store());
  TestConnection attached;
  attached.attach(*store_);
  const ConnectionHandle session = connect_session();
  execute_sql(*session, R"(CREATE TEMPORARY TABLE incarnation AS
                           SELECT row_version FROM pullwire_read_rows('{}'))");
  const auto append_entry = [&](int log_key) {
    const std::string text = fmt::format(
        "SELECT pullwire_append_entry('{}', 0, 'c', row_version) FROM incarnation", log_key);
    PQclear(PQexec(session.get(), text.c_str()));
    return std::string(PQerrorMessage(session.get()));
  };
  ASSERT_EQ(append_entry(1), "");
  ASSERT_NE(run_client({"pg_restore", "dump"}), 0);
  // This statement begins each commit of a consumer, which runs no verification.
  EXPECT_THAT(append_entry(2), ::testing::HasSubstr("retired or rolled back"));
  const Result<std::string> written = try_write(*store_, attached.make_write({{0, 1}}));
  EXPECT_TRUE(!written || *written == "fenced");
}

TEST_F(PostgresDump, DataThatIsRestoredAfterItsSchemaWaitsForAPromotion) {
  write_dump("--schema-only");
  std::filesystem::rename(directory_.get_path() / "dump", directory_.get_path() / "schema");
  write_dump("--exclude-table-data=pullwire_restore_marker");
  create_database();
  ASSERT_EQ(run_client({"pg_restore", "schema"}), 0);
  ASSERT_EQ(run_client({"pg_restore", "--data-only", "dump"}), 0);
  EXPECT_THAT(open_store(), is_refused_as_incomplete());
  ASSERT_THAT(postgres::promote_store({connection_string_}), IsOk());
  EXPECT_EQ(connection_.read_outcomes(*require_value(open_store())), "0-1 consumed");
}

// The restore of a whole dump's schema refreshes the marker, before any data is loaded.
TEST_F(PostgresDump, NothingAttachesWhileTheDataIsLoadedAfterItsSchema) {
  write_dump();
  for (const char* option : {"--no-comments", "--single-transaction"}) {
    ASSERT_EQ(run_client({"pg_restore", "--clean", "--schema-only", option, "dump"}), 0);
    ConnectionHandle session = connect_session();
    for (const char* table : {"pullwire_keys", "pullwire_store", "pullwire_rows"}) {
      ASSERT_EQ(run_client({"pg_restore", "--data-only", "--table", table, "dump"}), 0);
      ASSERT_FALSE(connection_.try_attach(*store_)) << option << ", after " << table;
    }
    EXPECT_THAT(open_store(), is_refused_as_incomplete());
    session.reset();
    wait_for_sessions_to_end();
    EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
  }
}

TEST_F(PostgresDump, ConnectionRowsThatWereLoadedAfterTheirKeysAreNoSignOfUse) {
  execute_sql(*connect_session(), kRemoveMarker);
  write_dump();
  const ConnectionHandle other = connect_session();
  ASSERT_EQ(run_client({"pg_restore", "--clean", "--schema-only", "dump"}), 0);
  ASSERT_EQ(run_client({"pg_restore", "--data-only", "dump"}), 0);
  EXPECT_THAT(open_store(), is_refused_as_incomplete());
}

TEST_F(PostgresDump, ARoleThatCanOnlyReadOpensAStoreOfTheEarlierRelease) {
  ASSERT_TRUE(backend_.execute_sql("CREATE ROLE reader LOGIN"));
  const ConnectionHandle session = connect_session();
  execute_sql(*session, kRemoveMarker);
  execute_sql(*session, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader");
  EXPECT_THAT(open_store(" user=reader"), IsOk());
}

TEST_F(PostgresDump, TablesFromADumpWithoutDataBecomeANewStoreWhoseDumpsNeedNoCommand) {
  write_dump("--schema-only");
  create_database();
  ASSERT_EQ(run_client({"pg_restore", "dump"}), 0);
  const ConnectionHandle other = connect_session();
  ASSERT_THAT(open_store(), IsOk());
  write_dump();
  ASSERT_EQ(run_client({"pg_restore", "--clean", "dump"}), 0);
  EXPECT_THAT(open_store(), IsOk());
}

}  // namespace
}  // namespace pullwire
