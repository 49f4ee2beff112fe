// PostgreSQL: the upgrade of the tables that release 0.2.0 wrote.
#include <fstream>

#include "tests/store/store_backends.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire {
namespace {

class PostgresUpgrade : public ::testing::Test {
 protected:
  PostgresUpgrade() {
    std::ostringstream script;
    script << std::ifstream(get_build_path("tests/store/release-639a5f2/postgres/receipts.sql"))
                  .rdbuf();
    EXPECT_TRUE(backend_.execute_sql(script.str().c_str()));
    EXPECT_TRUE(backend_.execute_sql("RESET ALL"));
  }

  PostgresBackend backend_;
};

// That release reads the version when it connects, and calls the function in each write.
TEST_F(PostgresUpgrade, TheEarlierReleaseCanNeitherConnectNorWrite) {
  const char* lock_rows = "DO 'BEGIN PERFORM pullwire_lock_rows(NULL); END'";
  ASSERT_TRUE(backend_.execute_sql(lock_rows));
  require_value(backend_.open_store());
  EXPECT_EQ(backend_.query_value("SELECT schema_version FROM pullwire_store"), "4");
  EXPECT_FALSE(backend_.execute_sql(lock_rows));
}

TEST_F(PostgresUpgrade, ARoleWithOnlyRowPrivilegesNeedsTheCommandAndNoNewGrant) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE aggregator LOGIN;
    GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO aggregator)"));
  const std::string owner = backend_.server.get_connection_string();
  const postgres::StoreOptions options{owner + " user=aggregator"};
  EXPECT_THAT(postgres::open_receipt_store(options),
              fails_with(ErrorCode::storage, "`pullwire store upgrade`"));
  EXPECT_EQ(backend_.query_value("SELECT schema_version FROM pullwire_store"), "2");

  const TemporaryDirectory directory;
  ChildProcess command({get_build_path("bin/pullwire"), "store", "upgrade", owner},
                       directory.get_path() / "output");
  ASSERT_EQ(command.wait_for_exit(), 0);
  const auto store = require_value(postgres::open_receipt_store(options));
  TestConnection connection;
  connection.attach(*store);
  EXPECT_EQ(run_write(*store, connection.make_write({{0, 1}})), "0-1 consumed");
}

}  // namespace
}  // namespace pullwire
