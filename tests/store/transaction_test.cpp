// Receipts in the application's transaction, and fencing.
#include <future>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum ClaimResult;

template <typename Backend>
using Transaction = StoreTest<Backend>;
using Backends = ::testing::Types<SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(Transaction, Backends, );

TYPED_TEST(Transaction, ReceiptsCommitAndRollBackWithIt) {
  const std::vector<ReceiptClaim> claims{{make_receipt("gw", 0, 1), this->attach_sender("gw", 1)}};
  EXPECT_THAT(this->backend_.claim_receipts(claims),
              fails_with(ErrorCode::invalid_argument, "claim_receipts"));
  for (const char* ending : {"ROLLBACK", "COMMIT"}) {
    ASSERT_TRUE(this->backend_.begin_transaction());
    EXPECT_THAT(require_value(this->backend_.claim_receipts(claims)), ElementsAre(granted));
    EXPECT_THAT(this->load_receipts("gw"), IsEmpty());
    ASSERT_TRUE(this->backend_.execute_sql(ending));
  }
  EXPECT_THAT(this->load_receipts("gw"), ElementsAre(claims[0].receipt));
}

TYPED_TEST(Transaction, EachClaimOfABatchHasItsOwnResult) {
  const std::uint64_t stale_epoch = this->attach_sender("moved", 1);
  this->attach_sender("moved", 2);
  const std::uint64_t returned_epoch = this->attach_sender("moved", 1);
  const std::uint64_t epoch = this->attach_sender("gw", 1);
  require_success(commit_receipt(*this->store_, make_receipt("gw", 0, 10)));
  ASSERT_TRUE(this->backend_.begin_transaction());
  EXPECT_THAT(
      require_value(this->backend_.claim_receipts({{make_receipt("gw", 9, 10), epoch},
                                                   {make_receipt("gw", 10, 11), epoch},
                                                   {make_receipt("gw", 10, 11), epoch},
                                                   {make_receipt("moved", 0, 1), stale_epoch},
                                                   {make_receipt("moved", 0, 1), returned_epoch},
                                                   {make_receipt("absent", 0, 1), 0}})),
      ElementsAre(already_settled, granted, already_settled, fenced, granted, fenced));
}

TYPED_TEST(Transaction, TakeoverSeesTheTransactionThatCheckedTheOlderEpoch) {
  const ReceiptClaim claim{make_receipt("gw", 0, 1), this->attach_sender("gw", 1)};
  const auto standby = require_value(this->backend_.open_store());
  EXPECT_EQ(standby->get_id(), this->store_->get_id());
  ASSERT_TRUE(this->backend_.begin_transaction());
  require_value(this->backend_.claim_receipts({claim}));
  EXPECT_EQ(this->attach_sender("gw", 1), claim.epoch);
  auto takeover = std::async([&] { return standby->attach_sender("gw", make_id(2)); });
  EXPECT_EQ(takeover.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  ASSERT_TRUE(this->backend_.execute_sql("COMMIT"));
  const SenderReceipts attached = require_value(takeover.get());
  EXPECT_GT(attached.epoch, claim.epoch);
  EXPECT_THAT(attached.receipts, ElementsAre(claim.receipt));
}

TYPED_TEST(Transaction, TakesABatchLargerThanTheSocketBuffers) {
  const std::uint64_t epoch = this->attach_sender("gw", 1);
  std::vector<ReceiptClaim> claims;
  for (std::uint64_t sequence = 0; sequence < 20'000; ++sequence) {
    claims.push_back({make_receipt("gw", sequence, sequence + 1), epoch});
  }
  ASSERT_TRUE(this->backend_.begin_transaction());
  EXPECT_THAT(require_value(this->backend_.claim_receipts(claims)), Each(granted));
  ASSERT_TRUE(this->backend_.execute_sql("COMMIT"));
  EXPECT_EQ(this->load_receipts("gw").size(), claims.size());
}

TYPED_TEST(Transaction, CompactionDoesNotHideReceiptsThatARollbackRemoved) {
  const std::vector receipts{make_receipt("gw", 0, 2), make_receipt("gw", 3, 5)};
  require_success(this->store_->commit_receipts(receipts, {}));
  const std::vector<ReceiptCompaction> compactions{
      {"gw", make_id(1), 4, {make_receipt("gw", 0, 4)}}};
  EXPECT_THAT(this->store_->commit_receipts({}, compactions),
              fails_with(ErrorCode::corrupt_storage, "sequence 2"));
  EXPECT_THAT(this->load_receipts("gw"), ::testing::UnorderedElementsAreArray(receipts));
  EXPECT_TRUE(this->store_->commit_receipts(std::vector{make_receipt("gw", 2, 3)}, compactions));
}

TYPED_TEST(Transaction, RefusesALaterSchemaVersion) {
  ASSERT_TRUE(this->backend_.execute_sql("UPDATE pullwire_store SET schema_version = 200"));
  EXPECT_THAT(this->backend_.open_store(),
              fails_with(ErrorCode::corrupt_storage, "schema_version 200"));
}

using SqliteStore = StoreTest<SqliteBackend>;

TEST_F(SqliteStore, RefusesAConnectionWhoseCommitsAreNotDurable) {
  ASSERT_TRUE(backend_.execute_sql("PRAGMA synchronous = NORMAL; BEGIN IMMEDIATE"));
  EXPECT_THAT(backend_.claim_receipts({}), fails_with(ErrorCode::invalid_argument, "synchronous"));
  EXPECT_THAT(sqlite::open_receipt_store(":memory:"),
              fails_with(ErrorCode::invalid_argument, "WAL"));
}

TEST_F(SqliteStore, ReportsAWriteLockHeldPastTheTimeoutAndThenResumes) {
  store_ = require_value(sqlite::open_receipt_store(backend_.get_path(), Duration::zero()));
  ASSERT_TRUE(backend_.begin_transaction());
  EXPECT_THAT(commit_receipt(*store_, make_receipt("gw", 0, 1)),
              fails_with(ErrorCode::storage, "database is locked"));
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  EXPECT_TRUE(commit_receipt(*store_, make_receipt("gw", 0, 1)));
}

TEST_F(SqliteStore, OpensWhileAnotherConnectionHoldsTheWriteLock) {
  ASSERT_TRUE(backend_.begin_transaction());
  EXPECT_THAT(sqlite::open_receipt_store(backend_.get_path(), Duration::zero()), IsOk());
}

using PostgresStore = StoreTest<PostgresBackend>;

TEST_F(PostgresStore, NeedsOnlyRowPrivilegesOnExistingTablesButAWritableServer) {
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE ROLE aggregator LOGIN;
    GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO aggregator)"));
  const std::string connection_string =
      backend_.server.get_connection_string() + " user=aggregator";
  store_ = require_value(postgres::open_receipt_store({connection_string}));
  EXPECT_EQ(attach_sender("gw", 1), 1U);
  EXPECT_THAT(commit_receipt(*store_, make_receipt("gw", 0, 1)), IsOk());
  EXPECT_THAT(postgres::open_receipt_store(
                  {connection_string + " options=--default_transaction_read_only=on"}),
              fails_with(ErrorCode::storage, "read-only"));
}

// A COMMIT whose connection broke takes effect after the message has come again. The snapshot of
// the second transaction lacks that receipt, so only the receipt's key can refuse the claim.
TEST_F(PostgresStore, CommitInDoubtIsNotRepeatedUnderSnapshotIsolation) {
  const TemporaryDirectory directory;
  const SenderOptions options{.outbox = Outbox::in_directory(directory.get_path())};
  Receiver receiver = open_receiver({.receipts = store_});
  std::optional<Sender> sender = open_sender(options);
  Connection connection = connect_sender(*sender, receiver.get_addresses());
  constexpr std::uint64_t kMessageCount = 200;
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    ASSERT_THAT(connection.try_send(make_payload(tag, 1)), IsOk());
  }
  send_message(connection, kMessageCount);
  const Message held = receive_message(receiver);
  ASSERT_TRUE(backend_.execute_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; DO 'BEGIN END'"));
  require_success(commit_receipt(*store_, held.make_receipt()));

  // The next attach finds the receipt, and the later messages cause a compaction.
  sender.reset();
  sender = open_sender(options);
  connect_sender(*sender, receiver.get_addresses());
  for (std::uint64_t count = 0; count < kMessageCount; ++count) {
    expect_delivered(*sender, 1);
    receive_message(receiver).consume();
  }
  const auto results = backend_.claim_receipts({{held.make_receipt(), held.epoch()}});
  EXPECT_THAT(results, fails_with(ErrorCode::storage, "could not serialize access"));
}

TEST_F(PostgresStore, TakeoverEndsTheTransactionOfAPausedOwner) {
  const ReceiptClaim claim{make_receipt("gw", 0, 1), attach_sender("gw", 1)};
  ASSERT_TRUE(backend_.begin_transaction());
  require_value(backend_.claim_receipts({claim}));
  store_ = require_value(backend_.open_store(std::chrono::milliseconds(20)));
  EXPECT_GT(attach_sender("gw", 2), claim.epoch);
  EXPECT_FALSE(backend_.execute_sql("COMMIT"));
  EXPECT_THAT(load_receipts("gw"), IsEmpty());
}

// Otherwise a connection abandoned during a partition blocks every later claim of its messages.
TEST_F(PostgresStore, ClaimSetsTheServersTcpTimeoutsForItsTransactionOnly) {
  const char* query =
      "SELECT count(*) FROM pg_settings WHERE name ~ '^tcp_' AND source = 'session'";
  ASSERT_TRUE(backend_.begin_transaction());
  require_value(backend_.claim_receipts({}));
  EXPECT_EQ(backend_.query_value(query), "3");
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  EXPECT_EQ(backend_.query_value(query), "0");
}

// The server's own setting is synchronous_commit = off.
TEST_F(PostgresStore, ResumesAfterAServerCrashWithEveryConfirmedReceipt) {
  const ReceiptClaim claim{make_receipt("gw", 0, 1), attach_sender("gw", 1)};
  ASSERT_TRUE(backend_.begin_transaction());
  require_value(backend_.claim_receipts({claim}));
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  backend_.server.crash_server();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(store_->load_sender("gw"), fails_with(ErrorCode::storage, "PostgreSQL: "));
  }
  backend_.server.start_server();
  require_success(commit_receipt(*store_, make_receipt("gw", 1, 2)));
  backend_.server.crash_server();
  backend_.server.start_server();
  EXPECT_FALSE(store_->load_sender("gw"));
  EXPECT_EQ(load_receipts("gw").size(), 2U);
}

TEST_F(PostgresStore, TimesOutAndThenRefusesADatabaseWithAnotherStoreId) {
  store_ = require_value(
      postgres::open_receipt_store({.connection_string = backend_.server.get_connection_string(),
                                    .statement_timeout = std::chrono::seconds(2)}));
  ASSERT_TRUE(backend_.execute_sql("BEGIN; DROP TABLE pullwire_store, pullwire_receipts"));
  EXPECT_THAT(store_->load_sender("gw"), fails_with(ErrorCode::storage, "timeout"));
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  require_value(backend_.open_store());
  EXPECT_THAT(store_->load_sender("gw"), fails_with(ErrorCode::store_mismatch, "receipt store"));
}

}  // namespace
}  // namespace pullwire
