// The receipt directory's pages, under disk faults, kills, power losses and damage.
#include <set>

#include "lab/fake_disk/fake_disk.hpp"
#include "lab/scenario/seeded_random.hpp"
#include "store/backends/directory_receipts.hpp"
#include "store/backends/directory_rows.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/backends/row_pages.hpp"
#include "tests/store/crash_schedule.hpp"
#include "tests/store/receipt_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kLoggedRowCount = 6;

/// Returns a few valid writes. Values are large, so that pages split.
std::vector<StoredRow> draw_writes(lab::SeededRandom& random, const std::vector<StoredRow>& rows) {
  std::set<std::string> keys;
  for (std::uint64_t count = random.draw_below(5) + 1; count > 0; --count) {
    keys.insert(fmt::format("{}{}", "chs"[random.draw_below(3)], random.draw_below(15)));
  }
  std::vector<StoredRow> writes;
  for (const std::string& key : keys) {
    const auto row = std::ranges::find(rows, key, &StoredRow::key);
    const bool deletes = row != rows.end() && random.draw_chance(0.2);
    writes.push_back({key, row == rows.end() ? 1 : row->version + 1,
                      std::string(deletes ? 0 : 1 + random.draw_below(6000),
                                  static_cast<char>(random.draw_below(256)))});
  }
  return writes;
}

void run_receipt_crashes(std::uint64_t seed) {
  CrashSchedule schedule(seed);
  const auto open_store = [&] {
    return open_directory_receipts(schedule.disk, schedule.id_source, "/receipts", kSmallLog,
                                   kLoggedRowCount);
  };
  std::shared_ptr<ReceiptStore> store = schedule.reopen_store(open_store);
  const UniqueId store_id = store->get_id();
  MemoryReceiptStore model({});
  // The last confirmed state, and the states that failed commits would have produced.
  std::vector<std::vector<StoredRow>> allowed(1);
  for (int step = 0; step < 60; ++step) {
    const std::vector<StoredRow> writes = draw_writes(schedule.random, allowed.back());
    require_success(commit_rows(model, writes));
    schedule.draw_faults();
    if (commit_rows(*store, writes)) {
      allowed.clear();
    }
    allowed.push_back(list_all_rows(model));
    if (!schedule.draw_crash()) {
      ASSERT_TRUE(list_all_rows(*store) == allowed.back()) << "step " << step;
      continue;
    }
    do {
      store = schedule.reopen_store(open_store);
    } while (schedule.draw_crash());
    ASSERT_EQ(store->get_id(), store_id);
    const std::vector<StoredRow> recovered = list_all_rows(*store);
    ASSERT_NE(std::ranges::count(allowed, recovered), 0) << "step " << step;
    allowed = {recovered};
    RowMap rows;
    for (const StoredRow& row : recovered) {
      rows[row.key] = {row.version, row.value};
    }
    model.restore_rows(rows);
  }
}

TEST(Crashes, ReceiptStoreKeepsWhatItConfirmedOrRecovered) {
  run_seeds(run_receipt_crashes);
}

/// Flips a bit in the first byte of each occurrence of `pattern`.
void damage_occurrences(std::span<std::byte> bytes, std::span<const std::byte> pattern) {
  while (const auto found = std::ranges::search(bytes, pattern)) {
    found.front() ^= std::byte{1};
    bytes = {found.end(), bytes.end()};
  }
}

class ReceiptDirectory : public ::testing::Test {
 protected:
  ReceiptDirectory() {
    const auto store = require_value(open_store());
    for (TestConnection& connection : connections_) {
      connection = TestConnection(fmt::format("gw{}", &connection - connections_.data()));
      connection.attach(*store);
      run_write(*store, connection.make_write({{0, 3}}));
    }
  }

  Result<std::shared_ptr<ReceiptStore>> open_store() {
    return open_directory_receipts(disk_, random_, "/receipts", kSmallLog, 64);
  }

  lab::DiskImage damage_both_copies(const lab::DiskImage& intact, std::size_t offset) const {
    lab::DiskImage image = intact;
    const std::span rest = std::span(intact.at(page_path_)).subspan(offset);
    damage_occurrences(image[page_path_], rest.first(std::min<std::size_t>(rest.size(), 128)));
    return image;
  }

  std::size_t count_refused_connections(const lab::DiskImage& image) {
    disk_.restore_snapshot(image);
    const auto store = require_value(open_store());
    std::size_t refused_count = 0;
    for (TestConnection connection : connections_) {
      if (const auto result = connection.try_attach(*store)) {
        EXPECT_EQ(describe_runs(result->outcomes), "0-3 consumed");
      } else {
        EXPECT_THAT(result, fails_with(ErrorCode::corrupt_storage, "damaged"));
        ++refused_count;
      }
    }
    return refused_count;
  }

  lab::FakeDisk disk_{1};
  SystemRandom random_;
  std::vector<TestConnection> connections_{1500};
  const std::filesystem::path page_path_ = std::filesystem::path("/receipts") / kPageFileName;
};

TEST_F(ReceiptDirectory, OldRowsLeaveTheLogAndKeepTheirOutcomes) {
  const std::size_t page_bytes = disk_.take_snapshot().at(page_path_).size();
  EXPECT_LT(disk_.get_used_bytes() - page_bytes, 100_KiB);
  // Each page has two copies.
  EXPECT_LT(page_bytes / 2, 1_MiB);
  EXPECT_EQ(require_value(inspect_receipts(disk_, "/receipts")).senders.size(),
            connections_.size());
  const auto store = require_value(open_store());
  for (TestConnection& connection : connections_) {
    ASSERT_EQ(connection.read_outcomes(*store), "0-3 consumed");
  }
}

TEST_F(ReceiptDirectory, DamageToOneCopyOfAPageRefusesNobody) {
  const lab::DiskImage intact = disk_.take_snapshot();
  for (std::size_t offset = 0; offset + kFileBlockSize < intact.at(page_path_).size();
       offset += 100_KiB) {
    lab::DiskImage image = intact;
    std::ranges::fill(std::span(image[page_path_]).subspan(offset, kFileBlockSize), std::byte{});
    EXPECT_EQ(count_refused_connections(image), 0U) << offset;
  }
}

TEST_F(ReceiptDirectory, SecondCopyWaitsForFreeSpace) {
  lab::DiskImage image = disk_.take_snapshot();
  std::vector<std::byte>& pages = image[page_path_];
  const auto instance_id = std::as_bytes(std::span(connections_[700].request.instance_id.bytes));
  // Earlier versions of the page may remain, so the first copy of each is damaged.
  std::span<std::byte> rest = pages;
  for (bool is_first = true; const auto found = std::ranges::search(rest, instance_id);
       is_first = !is_first) {
    found.front() ^= std::byte{is_first};
    rest = {found.end(), rest.end()};
  }
  disk_.restore_snapshot(image);
  disk_.set_faults({.capacity = disk_.get_used_bytes() + 1_MiB});
  const auto store =
      require_value(open_directory_receipts(disk_, random_, "/receipts", kSmallLog, 1000));
  EXPECT_EQ(connections_[700].read_outcomes(*store), "0-3 consumed");
  EXPECT_TRUE(disk_.take_snapshot().at(page_path_) == pages);
  disk_.set_faults({});
  connections_[700].attach(*store);
  EXPECT_FALSE(disk_.take_snapshot().at(page_path_) == pages);
}

TEST_F(ReceiptDirectory, DamageToAValueInBothCopiesRefusesOnlyItsSender) {
  lab::DiskImage image = disk_.take_snapshot();
  // The instance id is only in the value of the connection row.
  damage_occurrences(image[page_path_],
                     std::as_bytes(std::span(connections_[700].request.instance_id.bytes)));
  EXPECT_EQ(count_refused_connections(image), 1U);
}

TEST_F(ReceiptDirectory, ADamagedPageCostsOnlyItsRows) {
  const lab::DiskImage intact = disk_.take_snapshot();
  std::size_t max_refused_count = 0;
  for (std::size_t offset = 1; offset < intact.at(page_path_).size(); offset += 100_KiB) {
    max_refused_count =
        std::max(max_refused_count, count_refused_connections(damage_both_copies(intact, offset)));
  }
  EXPECT_GT(max_refused_count, 0U);
  EXPECT_LT(max_refused_count, connections_.size() / 2);
}

TEST_F(ReceiptDirectory, ADamagedPageHidesNoReceiptFromAnEmptyOutbox) {
  const lab::DiskImage intact = disk_.take_snapshot();
  for (std::size_t offset = 9; offset < intact.at(page_path_).size(); offset += 16_KiB) {
    disk_.restore_snapshot(damage_both_copies(intact, offset));
    const auto store = require_value(open_store());
    for (std::size_t index = 0; index < connections_.size(); index += 100) {
      const auto result = TestConnection(connections_[index].key.sender_name).try_attach(*store);
      if (!result || result->positions.size() != 1) {
        ASSERT_THAT(result, fails_with(ErrorCode::corrupt_storage, "damaged"));
      }
    }
  }
}

TEST_F(ReceiptDirectory, InspectionHasTheTrimmedVerdicts) {
  TestConnection connection;
  std::string outcomes;
  {
    const auto store = require_value(open_store());
    connection.attach(*store);
    for (std::uint64_t sequence = 0; sequence < 600; ++sequence) {
      const Verdict verdict = sequence % 3 == 0 ? Verdict::rejected : Verdict::consumed;
      WriteOperation write = connection.make_write({{sequence, sequence + 1}, verdict});
      write.streams.at(0).completed_sequence = sequence;
      run_write(*store, write);
    }
    outcomes = connection.read_outcomes(*store);
  }
  const ReceiptInspection inspection = require_value(inspect_receipts(disk_, "/receipts"));
  EXPECT_EQ(describe_runs(inspection.senders.at("gw").begin()->second.runs), outcomes);
}

TEST(ReceiptFiles, LargeRowsLeaveTheMemoryBeforeThereAreMany) {
  lab::FakeDisk disk(1);
  const auto directory =
      require_value(disk.open_directory("/receipts", DirectoryAccess::exclusive));
  DirectoryRows rows;
  const auto make_value = [](int index) { return std::string(50_KiB, static_cast<char>(index)); };
  for (int index = 0; index < 500; ++index) {
    rows.apply_changes({require_value(rows.write_pages(*directory, kMaxLoggedRowCount)),
                        {{fmt::format("w{}", index), {1, make_value(index)}}}});
    ASSERT_LT(rows.estimate_state_size(), 17_MiB);
  }
  for (int index = 0; index < 500; ++index) {
    ASSERT_TRUE(require_value(rows.find_row(fmt::format("w{}", index))).value == make_value(index));
  }
}

TEST(ReceiptFiles, NothingIsConfirmedWithoutThePageFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / kPageFileName;
  SystemRandom random;
  const auto store = require_value(
      open_directory_receipts(get_posix_file_system(), random, directory.get_path(), kSmallLog, 1));
  for (const char* key : {"a", "b", "c"}) {
    require_success(commit_rows(*store, {{key, 1, "value"}}));
  }
  std::filesystem::rename(path, directory.get_path() / "moved");
  EXPECT_FALSE(commit_rows(*store, {{"d", 1, "value"}}));
  std::filesystem::rename(directory.get_path() / "moved", path);
  EXPECT_TRUE(commit_rows(*store, {{"e", 1, "value"}}));
}

TEST(ReceiptFiles, LogThatIsOverwrittenInPlaceIsWrittenAgain) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "receipts";
  auto store = require_value(ReceiptStore::in_directory(path));
  require_success(commit_rows(*store, {{"a", 1, "value"}}));
  std::filesystem::copy(path, directory.get_path() / "backup");
  require_success(commit_rows(*store, {{"b", 1, "value"}}));
  std::filesystem::copy(
      directory.get_path() / "backup", path,
      std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  require_success(commit_rows(*store, {{"c", 1, "value"}}));
  store.reset();
  EXPECT_EQ(list_all_rows(*require_value(ReceiptStore::in_directory(path))).size(), 3U);
}

TEST_F(ReceiptDirectory, UnsyncedCopySurvivesAPowerLossOnceItIsOpen) {
  const std::vector<StoredRow> expected = list_all_rows(*require_value(open_store()));
  const lab::DiskImage image = disk_.take_snapshot();
  disk_.restore_snapshot({});
  for (const auto& [path, bytes] : image) {
    const auto directory =
        require_value(disk_.open_directory(path.parent_path(), DirectoryAccess::exclusive));
    const std::array pieces{ByteSpan(bytes)};
    require_success(require_value(directory->create_file(path.filename()))->write_bytes(0, pieces));
  }
  require_value(open_store());
  disk_.lose_power();
  EXPECT_TRUE(list_all_rows(*require_value(open_store())) == expected);
}

TEST_F(ReceiptDirectory, RefusesToOpenWithoutItsPages) {
  lab::DiskImage image = disk_.take_snapshot();
  image.erase(page_path_);
  disk_.restore_snapshot(image);
  EXPECT_THAT(open_store(), fails_with(ErrorCode::corrupt_storage, kPageFileName));
}

}  // namespace
}  // namespace pullwire
