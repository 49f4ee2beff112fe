// The stamp of an outbox tells a restored copy from the files that its last run wrote.
#include <fstream>

#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

class OutboxStampTest : public testing::Test {
 protected:
  /// Opens the outbox in `path`, stores one message, and returns the stamp.
  std::uint64_t store_message(const std::filesystem::path& path) {
    OpenedOutbox outbox =
        require_value(open_directory_outbox(get_posix_file_system(), random_, path));
    const std::uint64_t sequence = outbox.recovered.connections["agg"].next_sequence;
    require_success(outbox.store->commit_records(
        Records{{"agg", StreamStart{make_id(1), sequence}}, {"agg", make_message(sequence, 100)}}));
    return outbox.identity.stamp;
  }

  SystemRandom random_;
  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "outbox";
  const std::uint64_t stamp_ = store_message(path_);
};

TEST_F(OutboxStampTest, OutlastsStartsAndARenameOfTheDirectory) {
  EXPECT_NE(stamp_, 0U);
  EXPECT_EQ(store_message(path_), stamp_);
  std::filesystem::rename(path_, directory_.get_path() / "renamed");
  EXPECT_EQ(store_message(directory_.get_path() / "renamed"), stamp_);
}

TEST_F(OutboxStampTest, OutlastsAHardLinkAndAChangeOfMode) {
  const std::filesystem::path file = path_ / "outbox.stamp";
  // A modification time in the past differs from each later change time.
  std::filesystem::last_write_time(
      file, std::filesystem::file_time_type::clock::now() - std::chrono::seconds(10));
  const std::uint64_t stamp = store_message(path_);
  std::filesystem::create_hard_link(file, directory_.get_path() / "link");
  std::filesystem::permissions(file, std::filesystem::perms::owner_all);
  EXPECT_EQ(store_message(path_), stamp);
}

TEST_F(OutboxStampTest, DiffersInACopy) {
  std::filesystem::copy(path_, directory_.get_path() / "copy");
  EXPECT_NE(store_message(directory_.get_path() / "copy"), stamp_);
}

TEST_F(OutboxStampTest, ChangesIfTheJournalIsRestoredWithItsTime) {
  // While it is open, a new stamp file cannot get the same inode within one tick of the clock.
  const std::ifstream stamp_file(path_ / "outbox.stamp");
  const std::filesystem::path journal = path_ / "outbox.0.log";
  std::filesystem::last_write_time(
      journal, std::filesystem::last_write_time(journal) - std::chrono::seconds(1));
  const std::uint64_t stamp = store_message(path_);
  EXPECT_NE(stamp, stamp_);
  EXPECT_EQ(store_message(path_), stamp);
}

TEST_F(OutboxStampTest, ChangesIfTheJournalIsCutShort) {
  const std::ifstream stamp_file(path_ / "outbox.stamp");
  std::filesystem::resize_file(path_ / "outbox.0.log", 2 * kFileBlockSize);
  EXPECT_NE(store_message(path_), stamp_);
}

}  // namespace
}  // namespace pullwire
