// SQLite: nothing is confirmed into files that will not keep it.
#include <sys/xattr.h>

#include <fstream>
#include <future>
#include <source_location>

#include "store/receipts/receipt_rows.hpp"
#include "tests/store/consumer_fixture.hpp"
#include "tests/support/forked_child.hpp"

namespace pullwire {
namespace {

using DatabaseHandle = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

DatabaseHandle open_client(const std::string& path, const std::string& statements) {
  sqlite3* handle = nullptr;
  sqlite3_open(path.c_str(), &handle);
  sqlite3_busy_timeout(handle, 60000);
  EXPECT_EQ(sqlite3_exec(handle, statements.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
  return {handle, sqlite3_close};
}

void replace_with_copy(const std::string& path) {
  std::filesystem::copy(path, path + ".copy");
  std::filesystem::rename(path + ".copy", path);
}

/// Models one byte of a file whose write-back has failed: it reaches the disk only if SQLite
/// writes it again, and no longer matters once the file is truncated before it.
class UnsyncedByte {
 public:
  UnsyncedByte(const std::string& path, off_t offset) {
    get_state() = {std::filesystem::canonical(path), offset};
    set_system_call("pwrite64", reinterpret_cast<sqlite3_syscall_ptr>(write_file));
    set_system_call("ftruncate", reinterpret_cast<sqlite3_syscall_ptr>(truncate_file));
  }
  UnsyncedByte(const UnsyncedByte&) = delete;
  UnsyncedByte& operator=(const UnsyncedByte&) = delete;
  ~UnsyncedByte() { set_system_call(nullptr, nullptr); }

  /// Whether the database file was written while the byte was not on the disk.
  static bool has_early_checkpoint() { return get_state().has_early_checkpoint; }

  /// Copies the file as a power loss would leave it.
  static void copy_from_disk(const std::string& target_path) {
    std::filesystem::copy(get_state().path, target_path);
    if (get_state().offset >= 0) {
      std::fstream file(target_path);
      const int value = file.seekg(get_state().offset).get();
      file.seekp(get_state().offset).put(static_cast<char>(~value));
    }
  }

 private:
  struct State {
    std::filesystem::path path;
    off_t offset = -1;
    bool has_early_checkpoint = false;
  };

  static State& get_state() {
    static State state;
    return state;
  }
  static void set_system_call(const char* name, sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(vfs->xSetSystemCall(vfs, name, function), SQLITE_OK);
  }
  static void mark_replaced(int descriptor, off_t begin, off_t end) {
    State& state = get_state();
    const std::string path =
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
    state.has_early_checkpoint |= state.offset >= 0 && path + "-wal" == state.path;
    if (begin <= state.offset && state.offset < end && path == state.path) {
      state.offset = -1;
    }
  }
  static ssize_t write_file(int descriptor, const void* data, size_t size, off_t offset) {
    mark_replaced(descriptor, offset, offset + static_cast<off_t>(size));
    return ::pwrite(descriptor, data, size, offset);
  }
  static int truncate_file(int descriptor, off_t size) {
    mark_replaced(descriptor, size, INT64_MAX);
    return ::ftruncate(descriptor, size);
  }
};

class SqliteFiles : public ::testing::Test {
 protected:
  SqliteFiles() { connection_.attach(*store_); }

  Result<std::vector<WriteResult>> write_receipt() {
    return write_receipts(*store_, std::vector{connection_.make_write({{0, 1}})});
  }

  /// Expects that a write fails because the files of its connection are gone, and returns true.
  /// If the test has run for a second, the pool may instead have replaced that connection at a
  /// check of its own. It then returns false.
  bool expect_stale_write() {
    const auto results = write_receipt();
    const auto is_stale = fails_with(ErrorCode::storage, "deleted, moved or replaced");
    if (read_clock() < start_time_ + 1s) {
      EXPECT_THAT(results, is_stale);
    }
    return ::testing::Value(results, is_stale);
  }

  /// Closes the store's connections, and leaves the WAL, as a failing disk does.
  void close_connections_without_checkpoint() {
    const DatabaseHandle client = open_client(path_, "BEGIN IMMEDIATE");
    sqlite3_db_config(client.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    ASSERT_THAT(write_receipt(), fails_with(ErrorCode::storage, "locked"));
  }

  UnsyncedByte fail_last_sync() {
    close_connections_without_checkpoint();
    return {wal_path_, static_cast<off_t>(std::filesystem::file_size(wal_path_) - 1)};
  }

  std::string read_outcomes_after_power_loss() {
    std::filesystem::copy(path_, path_ + ".disk");
    UnsyncedByte::copy_from_disk(path_ + ".disk-wal");
    return connection_.read_outcomes(
        *require_value(open_copy_without_original(path_ + ".disk", path_)));
  }

  Result<std::vector<ClaimResult>> claim_receipt(const DatabaseHandle& client) const {
    return sqlite::claim_receipts(client.get(), std::vector{make_claim(connection_, 0)});
  }

  Instant start_time_ = read_clock();
  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "ledger.db";
  std::string wal_path_ = path_ + "-wal";
  std::shared_ptr<ReceiptStore> store_ = require_value(sqlite::open_receipt_store(path_, 0s));
  TestConnection connection_;
};

TEST_F(SqliteFiles, ACommitAfterAFailedSyncIsDurable) {
  const UnsyncedByte unsynced = fail_last_sync();
  ASSERT_THAT(write_receipt(), IsOk());
  EXPECT_EQ(read_outcomes_after_power_loss(), "0-1 consumed");
}

// After a power loss during that checkpoint, the file would have pages of a commit that is lost.
TEST_F(SqliteFiles, AWalIsNotCheckpointedBeforeItsFailedSyncIsRepaired) {
  const UnsyncedByte unsynced = fail_last_sync();
  store_ = require_value(sqlite::open_receipt_store(path_));
  EXPECT_EQ(std::filesystem::file_size(wal_path_), 0U);
  EXPECT_FALSE(UnsyncedByte::has_early_checkpoint());
}

TEST_F(SqliteFiles, ACommitAfterAFailedSyncIsDurableBesideAReader) {
  const UnsyncedByte unsynced = fail_last_sync();
  const DatabaseHandle reader = open_client(path_, "BEGIN; SELECT * FROM pullwire_rows");
  store_ = require_value(sqlite::open_receipt_store(path_));
  ASSERT_THAT(write_receipt(), IsOk());
  EXPECT_EQ(read_outcomes_after_power_loss(), "0-1 consumed");
}

TEST_F(SqliteFiles, AClaimAfterAFailedSyncIsDurable) {
  const UnsyncedByte unsynced = fail_last_sync();
  const DatabaseHandle client = open_client(path_, "BEGIN IMMEDIATE");
  ASSERT_THAT(claim_receipt(client), IsOk());
  ASSERT_EQ(sqlite3_exec(client.get(), "COMMIT", nullptr, nullptr, nullptr), SQLITE_OK);
  EXPECT_EQ(read_outcomes_after_power_loss(), "0-1 consumed");
}

TEST_F(SqliteFiles, ADeletedDatabaseFailsWritesAndIsNotCreatedAgain) {
  std::filesystem::remove(path_);
  expect_stale_write();
  EXPECT_THAT(write_receipt(), fails_with(ErrorCode::storage, "cannot open"));
  EXPECT_FALSE(std::filesystem::exists(path_));
}

TEST_F(SqliteFiles, ARedirectedSymbolicLinkEndsTheOwnership) {
  const std::filesystem::path link = directory_.get_path() / "current";
  const std::filesystem::path restored = directory_.get_path() / "restored";
  std::filesystem::create_directory(restored);
  std::filesystem::create_directory_symlink(directory_.get_path(), link);
  open_client(path_, fmt::format("VACUUM INTO '{}/ledger.db'", restored.string()));
  store_ = require_value(sqlite::open_receipt_store(link / "ledger.db", 0s));
  // While the store has a connection to the former file, a claim checks the link too.
  const auto transaction = require_value(store_->begin_transaction(TransactionKind::read));
  ASSERT_FALSE(connection_.is_fenced(*store_));
  std::filesystem::remove(link);
  std::filesystem::create_directory_symlink(restored, link);
  const auto is_refused = fails_with(ErrorCode::storage, "deleted, moved or replaced");
  EXPECT_THAT(write_receipt(), is_refused);
  EXPECT_THAT(claim_receipt(open_client(path_, "BEGIN IMMEDIATE")), is_refused);
  EXPECT_EQ(run_write(*store_, connection_.make_write({{0, 1}})), "fenced");
}

TEST_F(SqliteFiles, AClaimFailsWhileTheStoresLinkLeadsToNoFile) {
  const std::filesystem::path link = directory_.get_path() / "link.db";
  std::filesystem::create_symlink(path_, link);
  store_ = require_value(sqlite::open_receipt_store(link, 0s));
  const DatabaseHandle client = open_client(link, "SELECT * FROM pullwire_rows");
  std::filesystem::remove(link);
  ASSERT_FALSE(write_receipt());
  ASSERT_EQ(sqlite3_exec(client.get(), "BEGIN IMMEDIATE", nullptr, nullptr, nullptr), SQLITE_OK);
  EXPECT_THAT(claim_receipt(client), fails_with(ErrorCode::storage, "deleted, moved or replaced"));
}

TEST_F(SqliteFiles, ARelativePathOutlastsTheRemovalOfTheWorkingDirectory) {
  const std::filesystem::path working_directory = std::filesystem::current_path();
  std::filesystem::create_directory(directory_.get_path() / "release");
  std::filesystem::current_path(directory_.get_path() / "release");
  store_ = require_value(sqlite::open_receipt_store("../ledger.db"));
  std::filesystem::current_path(working_directory);
  std::filesystem::remove(directory_.get_path() / "release");
  EXPECT_THAT(write_receipt(), IsOk());
}

TEST_F(SqliteFiles, AnUnreadableBlockAfterTheLastFrameFailsNoCommit) {
  static off_t unreadable_offset;
  const auto read_file = [](int descriptor, void* data, size_t size, off_t offset) -> ssize_t {
    if (offset + static_cast<off_t>(size) > unreadable_offset) {
      errno = EIO;
      return -1;
    }
    return ::pread(descriptor, data, size, offset);
  };
  close_connections_without_checkpoint();
  unreadable_offset = 1 << 20;
  std::filesystem::resize_file(wal_path_, unreadable_offset + 1);
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "pread64", reinterpret_cast<sqlite3_syscall_ptr>(+read_file));
  EXPECT_THAT(write_receipt(), IsOk());
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
}

TEST_F(SqliteFiles, ARelativePathOutlastsAChangeOfTheWorkingDirectory) {
  const std::filesystem::path working_directory = std::filesystem::current_path();
  std::filesystem::current_path(directory_.get_path());
  store_ = require_value(sqlite::open_receipt_store("ledger.db"));
  std::filesystem::current_path(working_directory);
  const auto other = require_value(store_->begin_transaction(TransactionKind::read));
  EXPECT_THAT(write_receipt(), IsOk());
}

TEST_F(SqliteFiles, ADeletedWalFailsOneWriteAndLosesNoCommit) {
  ASSERT_THAT(write_receipt(), IsOk());
  std::filesystem::remove(wal_path_);
  expect_stale_write();
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(SqliteFiles, AClaimIntoADeletedWalFails) {
  const DatabaseHandle client = open_client(path_, "BEGIN IMMEDIATE");
  store_.reset();
  std::filesystem::remove(wal_path_);
  EXPECT_THAT(claim_receipt(client), fails_with(ErrorCode::storage, "deleted, moved or replaced"));
}

TEST_F(SqliteFiles, NothingCommitsWhileTheApplicationKeepsADeletedWalIndexOpen) {
  DatabaseHandle client = open_client(path_, "SELECT * FROM pullwire_rows");
  const auto is_refused = fails_with(ErrorCode::storage, "deleted, moved or replaced");
  std::filesystem::remove(path_ + "-shm");
  EXPECT_THAT(write_receipt(), is_refused);
  EXPECT_THAT(write_receipt(), is_refused);
  std::ofstream(path_ + "-shm") << "of another process";
  EXPECT_THAT(write_receipt(), is_refused);
  EXPECT_THAT(claim_receipt(open_client(path_, "BEGIN IMMEDIATE")), is_refused);
  client.reset();
  EXPECT_THAT(write_receipt(), IsOk());
}

TEST_F(SqliteFiles, NoWalIsCreatedWhileAnotherConnectionUsesADeletedOne) {
  DatabaseHandle client = open_client(path_, "SELECT * FROM pullwire_rows");
  std::filesystem::remove(wal_path_);
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(write_receipt(), fails_with(ErrorCode::storage, "deleted, moved or replaced"));
  }
  EXPECT_FALSE(std::filesystem::exists(wal_path_));
  client.reset();
  EXPECT_THAT(write_receipt(), IsOk());
}

TEST_F(SqliteFiles, ADeletedWalLosesNoCommitAfterAChmodAndAReaderOfAnotherProcess) {
  for (const std::uint64_t sequence : {0, 1}) {
    run_write(*store_, connection_.make_write({{sequence, sequence + 1}}));
    std::filesystem::permissions(path_, std::filesystem::perms::owner_all);
    // Such a reader leaves an empty WAL.
    std::filesystem::remove(wal_path_);
    std::ofstream(wal_path_).close();
    if (sequence == 1) {
      replace_with_copy(path_ + "-shm");
    }
    std::ignore = write_receipt();
    EXPECT_EQ(connection_.read_outcomes(*store_), fmt::format("0-{} consumed", sequence + 1));
  }
}

TEST_F(SqliteFiles, ADeletedWalLosesNoCommitAfterAPartialCheckpoint) {
  DatabaseHandle reader = open_client(path_, "BEGIN; SELECT * FROM pullwire_rows");
  ASSERT_THAT(write_receipt(), IsOk());
  open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
  std::filesystem::last_write_time(path_, std::filesystem::last_write_time(path_) + 1s);
  reader.reset();
  std::filesystem::remove(wal_path_);
  std::filesystem::remove(path_ + "-shm");
  store_.reset();
  EXPECT_EQ(connection_.read_outcomes(*require_value(sqlite::open_receipt_store(path_))),
            "0-1 consumed");
}

TEST_F(SqliteFiles, ADeletedWalIsKeptUntilAReadHasEnded) {
  for (const std::uint64_t sequence : {0, 1}) {
    sqlite3* handle = nullptr;
    sqlite3_open_v2(path_.c_str(), &handle, SQLITE_OPEN_READONLY, nullptr);
    DatabaseHandle reader(handle, sqlite3_close);
    ASSERT_EQ(sqlite3_exec(handle, "BEGIN; SELECT * FROM pullwire_rows", nullptr, nullptr, nullptr),
              SQLITE_OK);
    run_write(*store_, connection_.make_write({{sequence, sequence + 1}}));
    std::filesystem::remove(wal_path_);
    if (sequence == 1) {
      std::filesystem::remove(path_ + "-shm");
    }
    for (int count = 0; count < 2; ++count) {
      EXPECT_THAT(write_receipt(), fails_with(ErrorCode::storage, "deleted, moved or replaced"));
    }
    reader.reset();
    // The store saves it without being used.
    wait_until([&] { return static_cast<bool>(sqlite::open_receipt_store(path_)); });
    EXPECT_EQ(connection_.read_outcomes(*store_), fmt::format("0-{} consumed", sequence + 1));
  }
}

TEST_F(SqliteFiles, ADeletedWalIsSavedBesideAClientThatHasCreatedAnother) {
  ASSERT_THAT(write_receipt(), IsOk());
  auto transaction = require_value(store_->begin_transaction(TransactionKind::read));
  std::filesystem::remove(wal_path_);
  sqlite3* handle = nullptr;
  sqlite3_open(path_.c_str(), &handle);
  const DatabaseHandle client(handle, sqlite3_close);
  // This creates the WAL, and fails on the frames that the shared index has.
  sqlite3_exec(handle, "SELECT * FROM pullwire_rows", nullptr, nullptr, nullptr);
  ASSERT_TRUE(std::filesystem::exists(wal_path_));
  EXPECT_FALSE(transaction->read_rows(std::vector<std::string>{"key"}));
  transaction.reset();
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(SqliteFiles, AnIdleStoreClosesItsStaleConnections) {
  ASSERT_THAT(write_receipt(), IsOk());
  std::filesystem::remove(wal_path_);
  wait_until([&] { return static_cast<bool>(sqlite::open_receipt_store(path_)); });
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

TEST_F(SqliteFiles, TheWalOfAReplacedFileIsRefusedUnlessItIsCopiedToo) {
  if (::setxattr(path_.c_str(), "user.test", "", 0, 0) != 0) {
    GTEST_SKIP() << "the temporary directory's file system has no extended attributes";
  }
  ASSERT_THAT(write_receipt(), IsOk());
  close_connections_without_checkpoint();
  replace_with_copy(path_);
  const std::string expected_content = directory_.read_file("ledger.db");
  EXPECT_THAT(sqlite::open_receipt_store(path_), fails_with(ErrorCode::corrupt_storage, "-wal"));
  ASSERT_TRUE(directory_.read_file("ledger.db") == expected_content);
  replace_with_copy(wal_path_);
  EXPECT_EQ(connection_.read_outcomes(*store_), "0-1 consumed");
}

class SqliteRestore : public SqliteFiles {
 protected:
  void commit_receipt() {
    ++sequence_;
    run_write(*store_, connection_.make_write({{sequence_, sequence_ + 1}}));
  }

  /// Commits one transaction with several claims.
  void commit_claims() {
    const DatabaseHandle client = open_client(path_, "BEGIN IMMEDIATE");
    for (int count = 0; count < 4; ++count) {
      require_value(
          sqlite::claim_receipts(client.get(), std::vector{make_claim(connection_, ++sequence_)}));
    }
    ASSERT_EQ(sqlite3_exec(client.get(), "COMMIT", nullptr, nullptr, nullptr), SQLITE_OK);
  }

  std::string take_backup() const {
    sqlite3_int64 size = 0;
    const std::unique_ptr<unsigned char, decltype(&sqlite3_free)> bytes(
        sqlite3_serialize(open_client(path_, "").get(), "main", &size, 0), sqlite3_free);
    return {bytes.get(), bytes.get() + size};
  }

  /// Another process copies it, because closing a descriptor drops this process's locks on the
  /// file.
  void restore_in_place(const std::string& backup) const {
    std::ofstream(path_ + ".backup") << backup;
    const auto previous_time = std::filesystem::last_write_time(path_);
    wait_until([&] {
      ChildProcess copy({"cp", path_ + ".backup", path_}, directory_.get_path() / "output");
      return copy.wait_for_exit() == 0 && std::filesystem::last_write_time(path_) != previous_time;
    });
  }

  /// Returns the file's content without that of the WAL.
  std::string copy_database_file() const {
    ChildProcess copy({"cp", path_, path_ + ".copy"}, directory_.get_path() / "output");
    EXPECT_EQ(copy.wait_for_exit(), 0);
    return directory_.read_file("ledger.db.copy");
  }

  /// Returns a backup that lacks a commit which is not in the WAL either.
  std::string take_outdated_backup() {
    std::string backup = take_backup();
    commit_receipt();
    open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
    commit_receipt();
    return backup;
  }

  /// Puts a copy of `backup` beside a copy of the current WAL. `TearDown` expects that a store
  /// opens on them if `is_complete`, and refuses them as corrupt otherwise.
  void expect_open_with_wal(bool is_complete, const std::string& backup, bool has_other_client,
                            std::source_location caller = std::source_location::current()) {
    const std::string path = fmt::format("{}.{}", path_, copies_.size());
    std::ofstream(path) << backup;
    std::filesystem::copy(wal_path_, path + "-wal");
    if (has_other_client) {
      open_client(path, "PRAGMA synchronous = OFF; PRAGMA wal_checkpoint(TRUNCATE)");
    }
    copies_.push_back({path, is_complete, caller.line()});
  }

  /// Opening a copy hides the original. An earlier call could therefore make `store_` close its
  /// idle connection, which changes the WAL that the test goes on with.
  void TearDown() override {
    for (const Copy& copy : copies_) {
      SCOPED_TRACE(fmt::format("{} of line {}", copy.path, copy.line_number));
      const auto store = open_copy_without_original(copy.path, path_);
      EXPECT_EQ(static_cast<bool>(store), copy.is_complete);
      EXPECT_TRUE(store || store.error().code == ErrorCode::corrupt_storage);
    }
  }

  struct Copy {
    std::string path;
    bool is_complete = false;
    std::uint32_t line_number = 0;
  };

  std::uint64_t sequence_ = 0;
  std::vector<Copy> copies_;
};

TEST_F(SqliteRestore, ABackupOpensWithAWalUnlessACommitIsInNeither) {
  const std::array checkpoints{"PRAGMA wal_checkpoint", "PRAGMA wal_checkpoint(TRUNCATE)",
                               "PRAGMA wal_checkpoint; PRAGMA user_version = 1"};
  std::string previous_backup = take_backup();
  commit_receipt();
  for (const std::string checkpoint : checkpoints) {
    for (const int commit_count : {1, 1, 2, 5, 1}) {
      const std::string outdated_backup = previous_backup;
      const std::string latest_backup = take_backup();
      open_client(path_, "PRAGMA schema_version; " + checkpoint);
      // The store, unlike a claim, first checkpoints an empty commit.
      const bool is_latest_complete = sequence_ % 3 == 0;
      for (int count = 0; count < commit_count; ++count) {
        previous_backup = take_backup();
        sequence_ % 3 == 0 ? commit_claims() : commit_receipt();
      }
      SCOPED_TRACE(fmt::format("{} commits after {}", commit_count, checkpoint));
      expect_open_with_wal(false, outdated_backup, false);
      expect_open_with_wal(false, outdated_backup, true);
      expect_open_with_wal(is_latest_complete, latest_backup, commit_count == 1);
      expect_open_with_wal(true, copy_database_file(), commit_count == 1);
    }
  }
}

TEST_F(SqliteRestore, ABackupThatLacksOnlyACommitOfTheApplicationIsRefusedWithAWal) {
  open_client(path_, "CREATE TABLE account (credit)");
  // Without a checkpoint of the application, its close or the store's opening runs one.
  for (const std::string checkpoint : {"PRAGMA wal_checkpoint", "PRAGMA wal_checkpoint(TRUNCATE)",
                                       "PRAGMA wal_checkpoint; PRAGMA user_version = 1", ""}) {
    SCOPED_TRACE(checkpoint);
    const std::string backup = take_backup();
    if (checkpoint.empty()) {
      store_.reset();
    }
    open_client(path_, "INSERT INTO account VALUES (5); " + checkpoint);
    // The file's modification time may have a resolution of several milliseconds.
    std::filesystem::last_write_time(path_, std::filesystem::last_write_time(path_) + 1s);
    if (!store_) {
      store_ = require_value(sqlite::open_receipt_store(path_));
    }
    for (int count = 0; count < 5; ++count) {
      count % 2 == 0 ? commit_receipt() : commit_claims();
      expect_open_with_wal(false, backup, false);
      expect_open_with_wal(false, backup, true);
      expect_open_with_wal(true, copy_database_file(), false);
    }
  }
}

// SQLite keeps a connection's cached pages while the WAL is unchanged.
TEST_F(SqliteRestore, NoCachedReceiptIsWrittenToABackupAfterACompleteCheckpoint) {
  const std::string backup = take_backup();
  for (int count = 0; count < 5; ++count) {
    commit_receipt();
  }
  open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
  ASSERT_FALSE(connection_.is_fenced(*store_));
  restore_in_place(backup);
  EXPECT_THAT(write_receipt(), fails_with(ErrorCode::corrupt_storage, "-wal"));
  EXPECT_TRUE(copy_database_file() == backup);
  EXPECT_EQ(connection_.read_outcomes(*store_), "");
}

TEST_F(SqliteRestore, ACommitAfterAPartialCheckpointDoesNotReadALargeWal) {
  static std::atomic<std::size_t> read_count;
  const auto read_file = [](int descriptor, void* data, size_t size, off_t offset) {
    ++read_count;
    return ::pread(descriptor, data, size, offset);
  };
  commit_receipt();
  open_client(path_,
              "PRAGMA wal_autocheckpoint = 0; CREATE TABLE account AS SELECT zeroblob(12000000)");
  const DatabaseHandle reader = open_client(path_, "BEGIN; SELECT count(*) FROM account");
  commit_receipt();
  open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
  read_count = 0;
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "pread64", reinterpret_cast<sqlite3_syscall_ptr>(+read_file));
  commit_receipt();
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  // The WAL has about 3,000 frames.
  EXPECT_LT(read_count, 200U);
}

TEST_F(SqliteRestore, TransactionsThatChangeNoRowCauseNoFurtherCheckpoint) {
  const auto run_empty_transaction = [&] {
    const auto transaction = require_value(store_->begin_transaction(TransactionKind::write));
    require_value(transaction->read_rows(std::vector<std::string>{"key"}));
    require_success(transaction->commit());
  };
  run_empty_transaction();
  const std::string expected_content = take_backup();
  run_empty_transaction();
  EXPECT_TRUE(take_backup() == expected_content);
}

TEST_F(SqliteRestore, AnOutdatedBackupOfAnEarlierReleaseIsRefusedWithAWal) {
  // Their definitions overflow the first page, so that no WAL has the whole schema.
  for (int index = 0; index < 8; ++index) {
    open_client(path_, fmt::format("CREATE TABLE account{} ({:a>1000})", index, ""));
  }
  store_.reset();
  open_client(path_, R"(DROP TABLE pullwire_commits; DROP TABLE pullwire_markers;
                        UPDATE pullwire_store SET rowid = 1; VACUUM)");
  const std::string backup = take_backup();
  open_client(path_, "INSERT INTO account0 VALUES (5)");
  store_ = require_value(sqlite::open_receipt_store(path_));
  connection_.attach(*store_);
  // The first round has the WAL that follows the upgrade.
  for (const std::string checkpoint :
       {"PRAGMA wal_checkpoint", "PRAGMA wal_checkpoint(TRUNCATE)", "PRAGMA wal_checkpoint",
        "PRAGMA wal_checkpoint; UPDATE account0 SET rowid = 2", ""}) {
    for (int count = 0; count < 3; ++count) {
      sequence_ % 3 == 2 ? commit_claims() : commit_receipt();
      SCOPED_TRACE(fmt::format("commit {} before '{}'", count, checkpoint));
      expect_open_with_wal(false, backup, false);
      expect_open_with_wal(false, backup, true);
    }
    open_client(path_, "PRAGMA schema_version; " + checkpoint);
  }
  std::ofstream(path_ + ".restored") << backup;
  require_value(open_copy_without_original(path_ + ".restored", path_));
}

TEST_F(SqliteRestore, AReadDuringTheUpgradeFailsEachOpenUntilItEnds) {
  store_.reset();
  open_client(path_, R"(DROP TABLE pullwire_commits; DROP TABLE pullwire_markers;
                        UPDATE pullwire_store SET rowid = 1;
                        CREATE TABLE account (credit); VACUUM)");
  const std::string backup = take_backup();
  DatabaseHandle reader =
      open_client(path_, "INSERT INTO account VALUES (5); BEGIN; SELECT * FROM account");
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(sqlite::open_receipt_store(path_, 0s),
                fails_with(ErrorCode::storage, "end all open reads"));
  }
  ASSERT_EQ(sqlite3_exec(reader.get(), "ROLLBACK", nullptr, nullptr, nullptr), SQLITE_OK);
  store_ = require_value(sqlite::open_receipt_store(path_));
  reader = open_client(path_, "BEGIN; SELECT * FROM account");
  connection_.attach(*store_);
  commit_receipt();
  expect_open_with_wal(false, backup, false);
  EXPECT_THAT(sqlite::open_receipt_store(path_, 0s), IsOk());
}

TEST_F(SqliteRestore, AnOpenFileThatIsOverwrittenTakesNoCommitAndStaysIntact) {
  const std::string backup = take_outdated_backup();
  restore_in_place(backup);
  EXPECT_THAT(write_receipt(), fails_with(ErrorCode::corrupt_storage, "-wal"));
  EXPECT_THAT(sqlite::open_receipt_store(path_), fails_with(ErrorCode::corrupt_storage, "-wal"));
  EXPECT_TRUE(directory_.read_file("ledger.db") == backup);
  EXPECT_THAT(claim_receipt(open_client(path_, "BEGIN IMMEDIATE")),
              fails_with(ErrorCode::corrupt_storage, "-wal"));
}

/// The parameter is the number of reads that end before the partial checkpoint.
class SqlitePartialCheckpoint : public SqliteRestore, public ::testing::WithParamInterface<int> {
 protected:
  /// Returns a backup that lacks only the last commit that the checkpoint has copied.
  std::string run_partial_checkpoint() {
    open_client(path_, "CREATE TABLE account (credit)");
    std::vector<std::string> backups;
    std::vector<DatabaseHandle> readers;
    for (int index = 0; index < 4; ++index) {
      backups.push_back(take_backup());
      open_client(path_, index == GetParam() ? "INSERT INTO account VALUES (5)" : "");
      commit_receipt();
      readers.push_back(open_client(path_, "BEGIN; SELECT * FROM account"));
      commit_many();
    }
    readers.erase(readers.begin(), readers.begin() + GetParam());
    open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
    commit_many();
    return backups.at(GetParam());
  }

  /// Commits more often than there are markers.
  void commit_many() {
    for (int count = 0; count < 13; ++count) {
      count % 2 == 0 ? commit_claims() : commit_receipt();
    }
  }

  void complete_checkpoint() const {
    open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint(TRUNCATE)");
    ASSERT_EQ(std::filesystem::file_size(wal_path_), 0U);
  }
};

TEST_P(SqlitePartialCheckpoint, ARestoreIsRefusedAfterACompleteCheckpoint) {
  restore_in_place(run_partial_checkpoint());
  complete_checkpoint();
  const auto is_refused = fails_with(ErrorCode::corrupt_storage, "-wal");
  EXPECT_THAT(write_receipt(), is_refused);
  EXPECT_THAT(claim_receipt(open_client(path_, "BEGIN IMMEDIATE")), is_refused);
  store_.reset();
  open_client(path_, "VACUUM");
  EXPECT_THAT(sqlite::open_receipt_store(path_), is_refused);
}

TEST_P(SqlitePartialCheckpoint, TheBackupAloneAndTheUnchangedFileAreAccepted) {
  std::ofstream(path_ + ".restored") << run_partial_checkpoint();
  EXPECT_THAT(open_copy_without_original(path_ + ".restored", path_), IsOk());
  complete_checkpoint();
  EXPECT_THAT(write_receipt(), IsOk());
  EXPECT_THAT(sqlite::open_receipt_store(path_), IsOk());
}

INSTANTIATE_TEST_SUITE_P(EndedReads, SqlitePartialCheckpoint, ::testing::Range(0, 4));

TEST_F(SqliteRestore, ADatabaseWithoutMarkersGetsThemAtItsNextCommit) {
  open_client(path_, "DROP TABLE pullwire_markers");
  store_ = require_value(sqlite::open_receipt_store(path_));
  commit_claims();
  EXPECT_EQ(sqlite3_changes(open_client(path_, "UPDATE pullwire_markers SET slot = slot").get()),
            12);
  EXPECT_THAT(write_receipt(), IsOk());
}

TEST_F(SqliteRestore, ADeletedWalIsNotCheckpointedIntoAnOverwrittenFile) {
  restore_in_place(take_outdated_backup());
  std::filesystem::remove(wal_path_);
  std::filesystem::remove(path_ + "-shm");
  const bool has_failed = expect_stale_write();
  EXPECT_EQ(connection_.read_outcomes(*store_), has_failed ? "" : "0-1 consumed");
}

TEST_F(SqliteRestore, ADeletedWalIsNotCheckpointedIntoABackupThatItWouldContinue) {
  const std::string backup = take_backup();
  commit_receipt();
  restore_in_place(backup);
  std::filesystem::remove(wal_path_);
  std::filesystem::remove(path_ + "-shm");
  store_.reset();
  EXPECT_TRUE(directory_.read_file("ledger.db") == backup);
}

TEST_F(SqliteRestore, APartlyCheckpointedWalIsNotContinuedInABackup) {
  for (const bool is_index_deleted : {true, false}) {
    open_client(path_, "CREATE TABLE IF NOT EXISTS account (credit)");
    connection_.attach(*store_);
    const std::string backup = take_backup();
    open_client(path_, "INSERT INTO account VALUES (5)");
    DatabaseHandle reader = open_client(path_, "BEGIN; SELECT * FROM account");
    commit_receipt();
    open_client(path_, "PRAGMA schema_version; PRAGMA wal_checkpoint");
    reader.reset();
    // The chain in the WAL is then complete.
    for (int count = 0; count < 4; ++count) {
      commit_receipt();
    }
    restore_in_place(backup);
    std::filesystem::remove(wal_path_);
    if (is_index_deleted) {
      std::filesystem::remove(path_ + "-shm");
    }
    store_.reset();
    EXPECT_TRUE(directory_.read_file("ledger.db") == backup);
    store_ = require_value(sqlite::open_receipt_store(path_, 0s));
  }
}

TEST_F(SqliteRestore, AConnectionWithADeletedWalLeavesTheFilesOfItsSuccessorUnchanged) {
  commit_receipt();
  std::filesystem::remove(wal_path_);
  std::filesystem::remove(path_ + "-shm");
  std::ofstream(wal_path_) << "later commits";
  const std::string expected_content = directory_.read_file("ledger.db");
  store_.reset();
  EXPECT_TRUE(directory_.read_file("ledger.db") == expected_content);
  EXPECT_TRUE(std::filesystem::exists(wal_path_));
}

TEST_F(SqliteFiles, ConsecutiveTransactionsLetAWaitingWriterPass) {
  store_ = require_value(sqlite::open_receipt_store(path_, kTestTimeout));
  // Each attach should wait for one transaction. A round on a busy host may take more.
  wait_until([&] {
    auto attaches = std::async([&] {
      for (int count = 0; count < 20; ++count) {
        std::this_thread::sleep_for(1ms);
        connection_.attach(*store_);
      }
    });
    int transaction_count = 0;
    for (; attaches.wait_for(0s) == std::future_status::timeout; ++transaction_count) {
      const auto transaction = require_value(store_->begin_transaction(TransactionKind::write));
      require_value(transaction->read_rows(std::vector<std::string>{"key"}));
      std::this_thread::sleep_for(20ms);
      require_success(transaction->commit());
    }
    return transaction_count <= 35;
  });
}

TEST_F(SqliteFiles, ATagWriteLeavesTheLockFreeForAsLongAsThePreviousOneHeldIt) {
  static constexpr std::chrono::milliseconds kWriteTime{10};
  const auto write_slowly = [](int descriptor, const void* data, size_t size, off_t offset) {
    std::this_thread::sleep_for(kWriteTime);
    return ::pwrite(descriptor, data, size, offset);
  };
  const std::array keys{make_tag_key({"sender", "outbox", "connection"})};
  const auto first = require_value(store_->begin_transaction(TransactionKind::takeover));
  const auto second = require_value(store_->begin_transaction(TransactionKind::takeover));
  require_success(first->lock_rows(keys));
  require_success(first->write_rows({{keys[0], 1, "value"}}));
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "pwrite64", reinterpret_cast<sqlite3_syscall_ptr>(+write_slowly));
  const auto start = std::chrono::steady_clock::now();
  EXPECT_THAT(first->commit(), IsOk());
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  require_success(second->lock_rows(keys));
  require_value(second->read_rows(keys));
  // The commit has written two pages, each with a header.
  EXPECT_GE(std::chrono::steady_clock::now() - start, 2 * 4 * kWriteTime);
}

TEST_F(SqliteFiles, ConsecutiveWritesOfVerdictsLeaveTheLockFree) {
  static constexpr std::chrono::milliseconds kWriteTime{10};
  static std::chrono::steady_clock::time_point write_end_time;
  static Duration max_gap;
  const auto write_slowly = [](int descriptor, const void* data, size_t size, off_t offset) {
    const auto now = std::chrono::steady_clock::now();
    max_gap = std::max<Duration>(max_gap, now - std::min(write_end_time, now));
    std::this_thread::sleep_for(kWriteTime);
    write_end_time = std::chrono::steady_clock::now();
    return ::pwrite(descriptor, data, size, offset);
  };
  write_end_time = std::chrono::steady_clock::time_point::max();
  max_gap = {};
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  vfs->xSetSystemCall(vfs, "pwrite64", reinterpret_cast<sqlite3_syscall_ptr>(+write_slowly));
  for (std::uint64_t sequence = 0; sequence < 4; ++sequence) {
    run_write(*store_, connection_.make_write({{sequence, sequence + 1}}));
  }
  vfs->xSetSystemCall(vfs, nullptr, nullptr);
  // Each commit writes two pages, each with a header.
  EXPECT_GE(max_gap, 4 * kWriteTime);
}

TEST_F(SqliteFiles, AClaimRefusesAWritableAttachedFile) {
  const auto claim_with_attachment = [&](const std::string& name) {
    return claim_receipt(open_client(path_, "ATTACH '" + name + "' AS books; BEGIN IMMEDIATE"));
  };
  EXPECT_THAT(claim_with_attachment(path_ + ".books"),
              fails_with(ErrorCode::invalid_argument, "attached"));
  EXPECT_THAT(claim_with_attachment("file:" + path_ + ".books?mode=ro"), IsOk());
  EXPECT_THAT(claim_with_attachment(":memory:"), IsOk());
}

TEST_F(SqliteFiles, AForkedChildOpensOnlyADatabaseThatItsParentHadClosed) {
  const auto is_refused = [&] {
    const auto store = sqlite::open_receipt_store(path_);
    return !store && store.error().code == ErrorCode::storage_locked;
  };
  EXPECT_TRUE(ForkedChild(is_refused).join_child());
  DatabaseHandle client = open_client(path_, "SELECT * FROM pullwire_rows");
  store_.reset();
  EXPECT_TRUE(ForkedChild(is_refused).join_child());
  client.reset();
  EXPECT_TRUE(ForkedChild([&] {
                return static_cast<bool>(sqlite::open_receipt_store(path_));
              }).join_child());
}

using SqliteConsumer = ConsumerTest<SqliteBackend>;

TEST_F(SqliteConsumer, TextKeepsItsCharactersInAUtf16Database) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "ledger.db";
  open_client(path, "PRAGMA encoding = 'UTF-16le'; CREATE TABLE branch (name)");
  const auto apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    const sql::Row expected{std::int64_t{0xfc}, "\u00a3", ""};
    EXPECT_THAT(require_value(transaction.query("SELECT unicode($1), char(163), ''", "\u00fc")),
                ::testing::ElementsAre(expected));
    return Status();
  };
  Consumer consumer = require_value(
      sqlite::open_consumer(path, {.receiver = {.credentials = issue_credentials(kReceiverName),
                                                .listen = {get_private_address()}},
                                   .apply = apply}));
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(SqliteConsumer, TheBusyTimeoutDoesNotApplyToTheConsumersOwnTransaction) {
  queue_batch({.apply = insert_messages}, {});
  const auto store = require_value(sqlite::open_receipt_store(backend_.get_path(), 200ms));
  auto attach = std::async([&] { return TestConnection().try_attach(*store); });
  EXPECT_EQ(attach.wait_for(1s), std::future_status::timeout);
  is_blocked_ = false;
  expect_delivered(sender_, 1);
}

/// Blocks SQLite's writes on the threads that have set `is_affected`, while `is_hung` is set.
struct HungDisk {
  HungDisk() { set_write_function(reinterpret_cast<sqlite3_syscall_ptr>(write_file)); }
  HungDisk(const HungDisk&) = delete;
  HungDisk& operator=(const HungDisk&) = delete;
  ~HungDisk() { set_write_function(nullptr); }

  static void set_write_function(sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(vfs->xSetSystemCall(vfs, "pwrite64", function), SQLITE_OK);
  }
  static ssize_t write_file(int descriptor, const void* data, size_t size, off_t offset) {
    if (is_affected) {
      is_hung.wait(true);
    }
    return ::pwrite(descriptor, data, size, offset);
  }

  static inline thread_local bool is_affected = false;
  static inline std::atomic<bool> is_hung = false;
};

/// With a larger parameter than SQLite's cache, the statement writes before the commit does.
class SqliteConsumerWithHungDisk : protected HungDisk,
                                   public SqliteConsumer,
                                   public ::testing::WithParamInterface<std::int64_t> {};

TEST_P(SqliteConsumerWithHungDisk, RaisesStorageFailedAndRecovers) {
  is_hung = true;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    is_affected = true;
    transaction.execute("INSERT INTO ledger (sender_name) VALUES (randomblob($1))", GetParam());
    return Status();
  }});
  send_message(connection_, 1);
  EXPECT_NO_THROW(wait_until([&] { return log_.contains("storage_failed"); }));
  is_hung = false;
  is_hung.notify_all();
  expect_delivered(sender_, 1);
  wait_until([&] { return !consumer_->get_receiver().get_statistics().health.storage_failing; });
}

INSTANTIATE_TEST_SUITE_P(RowSizes, SqliteConsumerWithHungDisk, ::testing::Values(1, 8'000'000));

TEST_F(SqliteConsumer, ALongComputationRaisesNoStorageFailed) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    const auto get_time = [](sqlite3_context* context, int /*count*/, sqlite3_value** /*values*/) {
      sqlite3_result_int64(context, read_clock().time_since_epoch() / 1ms);
    };
    sqlite3_create_function(static_cast<sqlite3*>(require_value(transaction.get_native_handle())),
                            "get_time_ms", 0, SQLITE_UTF8, nullptr, get_time, nullptr, nullptr);
    transaction.execute(R"(
      WITH RECURSIVE ticks(end_time) AS (
        SELECT get_time_ms() + 6000 UNION ALL SELECT * FROM ticks WHERE get_time_ms() < end_time)
      SELECT count(*) FROM ticks)");
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_FALSE(log_.contains("no progress"));
}

TEST_F(SqliteConsumer, ContinuesInAFileThatIsRestoredWhileItRuns) {
  open_consumer();
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  const std::string path = backend_.get_path();
  open_client(path, "VACUUM INTO '" + path + ".backup'");
  for (const char* suffix : {"", "-wal", "-shm"}) {
    std::filesystem::remove(path + suffix);
  }
  std::filesystem::rename(path + ".backup", path);
  send_message(connection_, 2);
  expect_delivered(sender_, 1);
  EXPECT_EQ(sqlite3_changes(open_client(path, "UPDATE ledger SET tag = tag").get()), 2);
}

TEST_F(SqliteConsumer, AnOnlineRestoreIsReportedToAnIdleSender) {
  const auto copy_database = [](const std::string& source_path, const std::string& target_path) {
    const DatabaseHandle source = open_client(source_path, "");
    const DatabaseHandle target = open_client(target_path, "");
    sqlite3_backup* backup = sqlite3_backup_init(target.get(), "main", source.get(), "main");
    EXPECT_EQ(sqlite3_backup_step(backup, -1), SQLITE_DONE);
    sqlite3_backup_finish(backup);
  };
  open_consumer();
  const std::string path = backend_.get_path();
  for (const std::uint64_t tag : {1, 2}) {
    copy_database(path, path + ".backup");
    send_message(connection_, tag);
    expect_delivered(sender_, 1);
  }
  copy_database(path + ".backup", path);
  wait_for_event(sender_, EventKind::receipts_lost);
  wait_until([&] { return log_.contains("receipts_lost"); });
}

TEST_F(SqliteConsumer, ALossBehindAFailingMessageIsReported) {
  const std::string path = backend_.get_path();
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    return messages.front()->tag() == 1 ? Error{ErrorCode::storage, "injected"}
                                        : insert_messages(transaction, messages);
  }});
  const auto send_unordered = [&](std::uint64_t tag) {
    require_value(connection_.send(make_payload(tag, 100), {.tag = tag, .ordered = false}));
  };
  send_unordered(1);
  wait_until([&] { return failure_count_ > 0; });
  send_unordered(2);
  expect_delivered(sender_, 1);
  open_client(path, "CREATE TABLE backup AS SELECT * FROM pullwire_rows");
  send_unordered(3);
  expect_delivered(sender_, 1);
  open_client(path, "REPLACE INTO pullwire_rows SELECT * FROM backup");
  send_unordered(4);
  wait_for_event(sender_, EventKind::receipts_lost);
}

TEST_F(SqliteConsumer, ReadsAnAttachedFileButDoesNotWriteToIt) {
  const std::string path = backend_.get_path().string() + ".books";
  open_client(path, "CREATE TABLE entries (tag)");
  open_consumer({.apply = [&, path](sql::Transaction& transaction, Messages messages) {
    if (failure_count_ == 0) {
      transaction.execute("ATTACH $1 AS books", path);
      transaction.execute("INSERT INTO entries VALUES (1)");
    }
    transaction.execute("CREATE TEMP TABLE copied AS SELECT * FROM books.entries");
    return insert_messages(transaction, messages);
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(failure_count_, 1);
  EXPECT_TRUE(log_.contains("attached database file must be read-only"));
}

}  // namespace
}  // namespace pullwire
