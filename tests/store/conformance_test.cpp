// What every ReceiptStore must do.
#include <thread>

#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;
using namespace std::string_literals;

template <typename Backend>
using Conformance = StoreTest<Backend>;
using Backends = ::testing::Types<MemoryBackend, DirectoryBackend, SqliteBackend, PostgresBackend,
                                  DatabaseSqlBackend>;
TYPED_TEST_SUITE(Conformance, Backends, );

TYPED_TEST(Conformance, ReadsAndListsRowsInTheOrderOfUnsignedBytes) {
  const std::vector<StoredRow> rows{{"a", 1, "\0'"s},
                                    {"a\0"s, 1, std::string(100'000, 'x')},
                                    {"a\x7f", 1, "3"},
                                    {"a\x80", 1, "4"},
                                    {std::string(kMaxRowKeySize, 'b'), 1, "5"}};
  require_success(commit_rows(*this->store_, rows));
  const auto transaction = require_value(this->store_->begin_transaction(TransactionKind::read));
  EXPECT_THAT(require_value(transaction->read_rows(std::vector{"a\x80"s, "absent"s, "a"s})),
              UnorderedElementsAre(rows[0], rows[3]));
  const std::vector<RowRange> ranges{{"a\0"s, "b", 2}, {"c", "d", 5}, {"a", "a\x80", 9}};
  EXPECT_THAT(require_value(transaction->list_rows(ranges)),
              ElementsAre(ElementsAre(rows[1], rows[2]), IsEmpty(),
                          ElementsAre(rows[0], rows[1], rows[2])));
}

TYPED_TEST(Conformance, AWriteReplacesOnlyThePreviousVersionAndIsAtomic) {
  require_success(commit_rows(*this->store_, {{"b", 1, "first"}, {"c", 1, "first"}}));
  require_success(commit_rows(*this->store_, {{"b", 2, "second"}, {"c", 2, ""}}));
  for (const StoredRow& row : std::vector<StoredRow>{
           {"b", 1, "x"}, {"b", 2, "x"}, {"b", 4, "x"}, {"b", 2, ""}, {"c", 3, "x"}}) {
    EXPECT_THAT(commit_rows(*this->store_, {{"a", 1, "x"}, row}),
                fails_with(ErrorCode::storage, ""));
  }
  require_success(commit_rows(*this->store_, {{"c", 1, "again"}}));
  EXPECT_THAT(list_all_rows(*this->store_),
              ElementsAre(StoredRow{"b", 2, "second"}, StoredRow{"c", 1, "again"}));
}

TYPED_TEST(Conformance, ATransactionSeesItsWritesAndRollsThemBack) {
  require_success(commit_rows(*this->store_, {{"a", 1, "old"}}));
  auto transaction = require_value(this->store_->begin_transaction(TransactionKind::write));
  require_success(transaction->write_rows({{"a", 2, ""}, {"b", 1, "new"}}));
  EXPECT_THAT(require_value(transaction->read_rows(std::vector{"a"s, "b"s})),
              ElementsAre(StoredRow{"b", 1, "new"}));
  EXPECT_THAT(require_value(transaction->list_rows(std::vector<RowRange>{{"a", "z", 1}})),
              ElementsAre(ElementsAre(StoredRow{"b", 1, "new"})));
  transaction.reset();
  EXPECT_THAT(list_all_rows(*this->store_), ElementsAre(StoredRow{"a", 1, "old"}));
}

TYPED_TEST(Conformance, ConcurrentWritesOfOneConnectionAreSerialised) {
  TestConnection connection;
  connection.attach(*this->store_);
  constexpr std::uint64_t kThreadCount = 4;
  std::vector<std::jthread> threads;
  for (std::uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      for (std::uint64_t sequence = index; sequence < 100; sequence += kThreadCount) {
        EXPECT_TRUE(try_write(*this->store_, connection.make_write({{sequence, sequence + 1}})));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(connection.read_outcomes(*this->store_), "0-100 consumed");
}

// Otherwise a restored outbox would hear `delivered` for a message that was rejected.
TYPED_TEST(Conformance, AFormerOwnerCannotWriteAndTheFirstVerdictStands) {
  TestConnection former;
  former.attach(*this->store_);
  TestConnection current = former;
  current.attach(*this->store_);
  EXPECT_TRUE(former.is_fenced(*this->store_));
  EXPECT_EQ(run_write(*this->store_, former.make_write({{0, 1}})), "fenced");
  EXPECT_EQ(run_write(*this->store_, current.make_write({{0, 1}, Verdict::rejected, 7, "bad"})),
            "0-1 rejected 7 bad");
  EXPECT_EQ(run_write(*this->store_, current.make_write({{0, 2}})),
            "0-1 rejected 7 bad, 1-2 consumed");
}

TYPED_TEST(Conformance, KeepsItsIdAndRowsIfItIsDurable) {
  const UniqueId id = this->store_->get_id();
  require_success(commit_rows(*this->store_, {{"a", 1, "x"}}));
  this->store_.reset();
  this->store_ = require_value(this->backend_.open_store());
  EXPECT_EQ(this->store_->is_durable(), TypeParam::kIsDurable);
  EXPECT_EQ(this->store_->get_id() == id, TypeParam::kIsDurable);
  EXPECT_EQ(list_all_rows(*this->store_).size(), TypeParam::kIsDurable ? 1U : 0U);
}

/// Returns whether a drain record holds after `change_files`, which gets the path of a backup.
template <typename Backend>
bool keeps_drain_record(const Backend& backend, const std::filesystem::path& directory,
                        const std::function<void(const std::filesystem::path&)>& change_files) {
  TestConnection connection;
  connection.request.owner_token =
      connection.attach(*require_value(backend.open_store())).ownership.owner_token;
  run_write(*require_value(backend.open_store()),
            {connection.key, connection.ownership, {}, {}, IntervalSet()});
  const TemporaryDirectory backup;
  std::filesystem::copy(directory, backup.get_path());
  // File times may advance only every 10 ms.
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  require_value(backend.open_store());
  change_files(backup.get_path());
  return connection.attach(*require_value(backend.open_store())).drained_sequences.has_value();
}

TEST(Restore, VoidsTheDrainRecordOfADirectoryEvenIfOnlyItsLogsAreOverwritten) {
  for (const bool restores : {false, true}) {
    const DirectoryBackend backend;
    const std::filesystem::path directory = backend.directory.get_path();
    const auto restore_logs = [&](const std::filesystem::path& backup) {
      for (const char* name : {"receipts.0.log", "receipts.1.log"}) {
        std::filesystem::copy(backup / name, directory / name,
                              restores ? std::filesystem::copy_options::overwrite_existing
                                       : std::filesystem::copy_options::skip_existing);
      }
    };
    EXPECT_EQ(keeps_drain_record(backend, directory, restore_logs), !restores);
  }
}

TEST(Restore, VoidsTheDrainRecordOfASqliteFileThatIsReplaced) {
  for (const bool restores : {false, true}) {
    const SqliteBackend backend;
    const auto restore_file = [&](const std::filesystem::path& backup) {
      if (restores) {
        std::filesystem::rename(backup / "ledger.db", backend.get_path());
      }
    };
    EXPECT_EQ(keeps_drain_record(backend, backend.get_path().parent_path(), restore_file),
              !restores);
  }
}

TYPED_TEST(Conformance, PurgeLeavesTombstones) {
  TestConnection retired;
  TestConnection other("gw2");
  for (TestConnection* connection : {&retired, &other}) {
    connection->attach(*this->store_);
    run_write(*this->store_, connection->make_write({{0, 3}}));
  }
  EXPECT_EQ(require_value(purge_receipts(*this->store_, "gw")), 1U);
  // The purged name keeps its tombstone and its tag row.
  EXPECT_EQ(list_all_rows(*this->store_).size(), 2U + 3U);
  EXPECT_TRUE(retired.is_fenced(*this->store_));
  EXPECT_EQ(retired.read_outcomes(*this->store_), "0-3 forgotten");
  EXPECT_EQ(other.read_outcomes(*this->store_), "0-3 consumed");
}

}  // namespace
}  // namespace pullwire
