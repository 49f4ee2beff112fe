// PostgreSQL: no statement of the store visits the old versions that a backup's snapshot keeps.
#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

constexpr std::uint64_t kVersionCount = 3000;

class PostgresSnapshot : public StoreTest<PostgresBackend> {
 protected:
  PostgresSnapshot() {
    // The statistics would count the pages that autovacuum reads. The tests run ANALYZE instead.
    EXPECT_TRUE(backend_.execute_sql("ALTER TABLE pullwire_rows SET (autovacuum_enabled = off)"));
    connection_.attach(*store_);
    PQclear(PQexec(backup_.get(), "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pullwire_rows"));
    EXPECT_TRUE(backend_.execute_sql("ANALYZE pullwire_rows"));
  }

  ConnectionHandle open_connection() const {
    return {PQconnectdb(backend_.server.get_connection_string().c_str()), PQfinish};
  }

  /// Closes the store, and returns the column `name` of the statistics of pullwire_rows.
  std::uint64_t read_statistic(const std::string& name) {
    store_.reset();
    // A server process reports its statistics before it disappears.
    wait_until([&] {
      return backend_.query_value(R"(SELECT count(*) FROM pg_stat_activity
                                     WHERE backend_type = 'client backend')") == "2";
    });
    backend_.query_value("SELECT pg_stat_force_next_flush()");
    const std::string query = "SELECT " + name + R"(
      FROM pg_stat_user_tables JOIN pg_statio_user_tables AS io USING (relid)
      WHERE io.relname = 'pullwire_rows')";
    return std::stoull(backend_.query_value(query.c_str()));
  }

  /// Returns how many pages of pullwire_rows `use_store` reads.
  std::uint64_t count_pages(const std::function<void()>& use_store) {
    const std::string name = "heap_blks_hit + heap_blks_read";
    const std::uint64_t initial_count = read_statistic(name);
    store_ = require_value(backend_.open_store());
    use_store();
    return read_statistic(name) - initial_count;
  }

  ConnectionHandle backup_ = open_connection();
  TestConnection connection_;
};

TEST_F(PostgresSnapshot, AClaimReadsFewPages) {
  for (std::uint64_t sequence = 0; sequence < kVersionCount; ++sequence) {
    run_write(*store_, connection_.make_write({{sequence, sequence + 1}}));
  }
  const char* query = "SELECT pg_stat_get_xact_blocks_fetched('pullwire_rows'::regclass)";
  // The second claim is planned for a table with many pages and few live rows.
  for (const std::uint64_t sequence : {kVersionCount, kVersionCount + 1}) {
    ASSERT_TRUE(backend_.begin_transaction());
    const int page_count = std::stoi(backend_.query_value(query));
    require_value(backend_.claim_receipts({make_claim(connection_, sequence)}));
    EXPECT_THAT(std::stoi(backend_.query_value(query)) - page_count,
                ::testing::AllOf(::testing::Gt(0), ::testing::Lt(20)));
    ASSERT_TRUE(backend_.execute_sql("COMMIT; ANALYZE pullwire_rows"));
  }
}

TEST_F(PostgresSnapshot, ALockAndAListReadFewPages) {
  const std::array<std::string, 1> keys{"key"};
  for (std::uint64_t version = 1; version <= kVersionCount; ++version) {
    require_success(commit_rows(*store_, {{keys[0], version, std::string(400, 'x')}}));
  }
  for (int round = 0; round < 2; ++round) {
    const std::uint64_t page_count = count_pages([&] {
      const auto transaction = require_value(store_->begin_transaction(TransactionKind::write));
      require_success(transaction->lock_rows(keys));
      const auto rows = require_value(transaction->list_rows(std::array{RowRange{"k", "l", 10}}));
      EXPECT_EQ(rows.at(0).at(0).version, kVersionCount);
    });
    EXPECT_THAT(page_count, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(20)));
    ASSERT_TRUE(backend_.execute_sql("ANALYZE pullwire_rows"));
  }
}

TEST_F(PostgresSnapshot, ATakeoverFindsItsBlockersWithoutScanningTheTable) {
  const std::uint64_t initial_count = read_statistic("seq_tup_read");
  store_ = require_value(backend_.open_store(20ms));
  TestConnection other("other");
  other.attach(*store_);
  std::vector<ConnectionHandle> paused;
  for (const TestConnection* connection : {&connection_, &other}) {
    paused.push_back(open_connection());
    PQclear(PQexec(paused.back().get(), "BEGIN"));
    require_value(
        postgres::claim_receipts(paused.back().get(), std::vector{make_claim(*connection, 0)}));
  }
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(connection_.read_outcomes(*store_), "");
  paused.clear();
  EXPECT_EQ(read_statistic("seq_tup_read"), initial_count);
}

}  // namespace
}  // namespace pullwire
