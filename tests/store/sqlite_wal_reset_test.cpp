// SQLite's WAL-reset race, with each kind of client as the writer and as the checkpointer.
#include <functional>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using DatabaseHandle = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

/// Interrupts the checkpoints of the databases that are opened during its lifetime. Each function
/// runs once, and only on the thread that set it.
class CheckpointHooks {
 public:
  CheckpointHooks() {
    original_vfs = sqlite3_vfs_find(nullptr);
    vfs_ = *original_vfs;
    vfs_.zName = "checkpoint-hooks";
    vfs_.xOpen = open_file;
    sqlite3_vfs_register(&vfs_, 1);
  }
  CheckpointHooks(const CheckpointHooks&) = delete;
  CheckpointHooks& operator=(const CheckpointHooks&) = delete;
  ~CheckpointHooks() {
    sqlite3_vfs_unregister(&vfs_);
    sqlite3_vfs_register(original_vfs, 1);
  }

  /// Runs before a passive checkpoint takes its lock.
  static inline thread_local std::function<void()> before_lock;
  /// Runs once a checkpoint has read a WAL index that another connection has changed. Without
  /// memory-mapped I/O, SQLite calls `xUnfetch` only there.
  static inline thread_local std::function<void()> after_index_read;

 private:
  static void run_once(std::function<void()>& function) {
    if (function) {
      std::exchange(function, {})();
    }
  }

  static int open_file(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags,
                       int* output_flags) {
    const int code = original_vfs->xOpen(original_vfs, path, file, flags, output_flags);
    if (code == SQLITE_OK && (flags & SQLITE_OPEN_MAIN_DB) != 0) {
      static const sqlite3_io_methods methods = add_hooks(*file->pMethods);
      file->pMethods = &methods;
    }
    return code;
  }

  static sqlite3_io_methods add_hooks(sqlite3_io_methods methods) {
    constexpr int kWriteLockIndex = 0;
    constexpr int kCheckpointLockIndex = 1;
    static const auto set_locks = methods.xShmLock;
    static thread_local bool is_writing = false;
    methods.xUnfetch = [](sqlite3_file* /*file*/, sqlite3_int64 /*offset*/, void* /*page*/) {
      run_once(after_index_read);
      return SQLITE_OK;
    };
    methods.xShmLock = [](sqlite3_file* file, int first_index, int count, int flags) {
      const bool is_locking = (flags & SQLITE_SHM_LOCK) != 0;
      if (first_index == kWriteLockIndex) {
        is_writing = is_locking;
      } else if (first_index == kCheckpointLockIndex && is_locking && !is_writing) {
        run_once(before_lock);
      }
      return set_locks(file, first_index, count, flags);
    };
    return methods;
  }

  static inline sqlite3_vfs* original_vfs = nullptr;
  sqlite3_vfs vfs_{};
};

struct FrameCounts {
  int total = 0;
  int copied = 0;
};

class SqliteWalReset : public ::testing::Test {
 protected:
  SqliteWalReset() {
    connection_.attach(*store_);
    execute_sql(writer_, "CREATE TABLE padding (bytes); CREATE TABLE ledger (bytes)");
  }

  DatabaseHandle open_client() const {
    sqlite3* handle = nullptr;
    sqlite3_open(path_.c_str(), &handle);
    DatabaseHandle client(handle, sqlite3_close);
    execute_sql(client, "PRAGMA schema_version; PRAGMA wal_autocheckpoint = 0");
    return client;
  }

  /// Returns the first column of the last row, or the error.
  static std::string query_value(const DatabaseHandle& client, const char* text) {
    std::string value;
    const auto keep_value = [](void* output, int /*count*/, char** values, char** /*names*/) {
      *static_cast<std::string*>(output) = values[0];
      return 0;
    };
    const int code = sqlite3_exec(client.get(), text, keep_value, &value, nullptr);
    return code == SQLITE_OK ? value : sqlite3_errmsg(client.get());
  }

  static void execute_sql(const DatabaseHandle& client, const char* text) {
    EXPECT_EQ(sqlite3_exec(client.get(), text, nullptr, nullptr, nullptr), SQLITE_OK) << text;
  }

  /// The next writer would reset the WAL, which is then longer than the following commits.
  void checkpoint_long_wal() const {
    execute_sql(writer_, "INSERT INTO padding VALUES (zeroblob(2000000)); PRAGMA wal_checkpoint");
  }

  FrameCounts run_checkpoint() const {
    FrameCounts counts;
    sqlite3_wal_checkpoint_v2(checkpointer_.get(), "main", SQLITE_CHECKPOINT_PASSIVE, &counts.total,
                              &counts.copied);
    return counts;
  }

  /// Calls `function` inside the race's window of a checkpoint of `client`.
  void interrupt_checkpoint(const DatabaseHandle& client, std::function<void()> function) const {
    checkpoint_long_wal();
    CheckpointHooks::after_index_read = std::move(function);
    sqlite3_wal_checkpoint(client.get(), "main");
    EXPECT_FALSE(std::exchange(CheckpointHooks::after_index_read, {}));
  }

  /// These three count their commit if it succeeds.
  void insert_row() {
    execute_sql(writer_, "INSERT INTO ledger VALUES (randomblob(10000))");
    ++ledger_row_count_;
  }

  Status write_store_row(std::size_t size = 10000) {
    const Status status = commit_rows(
        *store_, {{"test" + std::to_string(store_row_count_), 1, std::string(size, 'x')}});
    store_row_count_ += status ? 1 : 0;
    return status;
  }

  Status commit_claim() {
    execute_sql(application_, "BEGIN IMMEDIATE");
    return finish_claim();
  }

  /// The checkpoint holds its lock while it waits for the write lock of the claim.
  void claim_during_full_checkpoint() {
    execute_sql(application_, "BEGIN IMMEDIATE");
    const auto finish_transaction = [](void* test, int count) {
      if (count == 0) {
        EXPECT_THAT(static_cast<SqliteWalReset*>(test)->finish_claim(), IsOk());
      }
      return count == 0 ? 1 : 0;
    };
    const std::size_t expected_row_count = ledger_row_count_ + 1;
    sqlite3_busy_handler(checkpointer_.get(), finish_transaction, this);
    EXPECT_EQ(query_value(checkpointer_, "PRAGMA wal_checkpoint(FULL)"), "0");
    EXPECT_EQ(ledger_row_count_, expected_row_count);
    verify_rows();
  }

  Status finish_claim() {
    const auto results = sqlite::claim_receipts(
        application_.get(), std::vector{make_claim(connection_, ledger_row_count_)});
    execute_sql(application_,
                results ? "INSERT INTO ledger VALUES (randomblob(10000)); COMMIT" : "ROLLBACK");
    ledger_row_count_ += results ? 1 : 0;
    return results ? Status() : results.error();
  }

  /// Makes the WAL outgrow a stale checkpoint's frame count, and then reads only the file.
  void verify_rows() {
    execute_sql(writer_, "INSERT INTO padding VALUES (zeroblob(3000000))");
    EXPECT_EQ(query_value(writer_, "PRAGMA wal_checkpoint(TRUNCATE)"), "0");
    const DatabaseHandle reader = open_client();
    EXPECT_EQ(query_value(reader, "PRAGMA integrity_check"), "ok");
    EXPECT_EQ(query_value(reader, "SELECT count(*) FROM ledger"),
              std::to_string(ledger_row_count_));
    EXPECT_EQ(
        query_value(reader,
                    "SELECT count(*) FROM pullwire_rows WHERE CAST(key AS TEXT) LIKE 'test%'"),
        std::to_string(store_row_count_));
  }

  CheckpointHooks hooks_;
  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "ledger.db";
  std::shared_ptr<ReceiptStore> store_ = require_value(sqlite::open_receipt_store(path_, 0s));
  TestConnection connection_;
  /// Only `application_` is ever passed to the library.
  DatabaseHandle application_ = open_client();
  DatabaseHandle writer_ = open_client();
  DatabaseHandle checkpointer_ = open_client();
  std::size_t ledger_row_count_ = 0;
  std::size_t store_row_count_ = 0;
};

TEST_F(SqliteWalReset, TheStoreCommitsDuringAnotherClientsCheckpoint) {
  interrupt_checkpoint(checkpointer_, [this] { EXPECT_THAT(write_store_row(), IsOk()); });
  EXPECT_THAT(write_store_row(), IsOk());
  verify_rows();
}

TEST_F(SqliteWalReset, AFirstClaimCommitsDuringAnotherClientsCheckpoint) {
  interrupt_checkpoint(checkpointer_, [this] { EXPECT_THAT(commit_claim(), IsOk()); });
  EXPECT_THAT(commit_claim(), IsOk());
  verify_rows();
}

TEST_F(SqliteWalReset, AClaimCommitsDuringACheckpointOfTheWalThatItsConnectionBegan) {
  checkpoint_long_wal();
  ASSERT_THAT(commit_claim(), IsOk());
  interrupt_checkpoint(checkpointer_, [this] { EXPECT_THAT(commit_claim(), IsOk()); });
  verify_rows();
}

TEST_F(SqliteWalReset, AnotherClientCommitsDuringACheckpointOfTheStore) {
  CheckpointHooks::before_lock = [this] {
    checkpoint_long_wal();
    CheckpointHooks::after_index_read = [this] { insert_row(); };
  };
  // An automatic checkpoint follows this commit.
  EXPECT_THAT(write_store_row(5'000'000), IsOk());
  ASSERT_EQ(ledger_row_count_, 1U);
  EXPECT_THAT(write_store_row(), IsOk());
  verify_rows();
}

TEST_F(SqliteWalReset, AnotherClientCommitsDuringACheckpointOfTheApplication) {
  ASSERT_THAT(commit_claim(), IsOk());
  interrupt_checkpoint(application_, [this] { insert_row(); });
  EXPECT_THAT(commit_claim(), IsOk());
  verify_rows();
}

TEST_F(SqliteWalReset, ACheckpointOfTheApplicationCompletesAfterTheResetThatItWaitedFor) {
  ASSERT_THAT(commit_claim(), IsOk());
  checkpoint_long_wal();
  execute_sql(writer_, "BEGIN IMMEDIATE; INSERT INTO padding VALUES (1)");
  const auto commit_once = [](void* writer, int /*count*/) {
    const int code =
        sqlite3_exec(static_cast<sqlite3*>(writer), "COMMIT", nullptr, nullptr, nullptr);
    return code == SQLITE_OK ? 1 : 0;
  };
  sqlite3_busy_handler(application_.get(), commit_once, writer_.get());
  EXPECT_EQ(query_value(application_, "PRAGMA wal_checkpoint(TRUNCATE)"), "0");
  verify_rows();
}

TEST_F(SqliteWalReset, AClaimDoesNotWaitInAWalThatAnotherGuardedConnectionBegan) {
  checkpoint_long_wal();
  ASSERT_THAT(commit_claim(), IsOk());
  application_ = open_client();
  claim_during_full_checkpoint();
}

TEST_F(SqliteWalReset, AClaimDoesNotWaitInAWalThatACheckpointTruncated) {
  execute_sql(checkpointer_, "PRAGMA wal_checkpoint(TRUNCATE)");
  claim_during_full_checkpoint();
}

TEST_F(SqliteWalReset, NothingIsConfirmedIntoTheRaceOfTwoOtherClients) {
  interrupt_checkpoint(checkpointer_, [this] {
    execute_sql(writer_, "PRAGMA user_version = 1");
    EXPECT_THAT(write_store_row(), fails_with(ErrorCode::storage, "database is locked"));
    EXPECT_THAT(commit_claim(), fails_with(ErrorCode::storage, "database is locked"));
  });
  if (const FrameCounts counts = run_checkpoint(); counts.copied <= counts.total) {
    // This SQLite has the fix.
    EXPECT_THAT(write_store_row(), IsOk());
    verify_rows();
    return;
  }
  const auto is_refused = fails_with(ErrorCode::corrupt_storage, "before 3.51.3");
  EXPECT_THAT(write_store_row(), is_refused);
  EXPECT_THAT(commit_claim(), is_refused);
  verify_rows();
  EXPECT_THAT(write_store_row(), is_refused);
}

TEST_F(SqliteWalReset, TheWalIsResetOnceTheCheckpointHasEnded) {
  interrupt_checkpoint(checkpointer_, [this] { EXPECT_THAT(commit_claim(), IsOk()); });
  run_checkpoint();
  ASSERT_THAT(commit_claim(), IsOk());
  EXPECT_THAT(run_checkpoint().total, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(100)));
}

}  // namespace
}  // namespace pullwire
