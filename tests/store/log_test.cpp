// What the log does when its files change under it, or its disk fills.
#include "store/log/log.hpp"

#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/store_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr LogFormat kFormat{.name = "test", .magic = {'T', 'E', 'S', 'T'}, .version = 2};

/// A store whose state is the number of its commits.
class CommitCounter {
 public:
  Status open_log(FileSystem& file_system, const std::filesystem::path& path,
                  const LogOptions& options = {}) {
    log_.reset();
    Result<Log> log = Log::open(file_system, random_, path, kFormat, options,
                                [this](FrameKind kind, ByteReader& body) {
                                  count_ = kind == FrameKind::checkpoint ? 0 : count_;
                                  while (body.get_remaining() != 0) {
                                    count_ += body.read_varint();
                                  }
                                });
    if (!log) {
      return log.error();
    }
    log_ = std::make_unique<Log>(std::move(*log));
    return {};
  }

  Status add_commits(std::uint64_t count) {
    FrameBody changes;
    changes.write_varint(1);
    for (; count != 0; --count, ++count_) {
      if (Status status = log_->commit_changes(
              changes, 8, [this](FrameBody& body) { body.write_varint(count_); });
          !status) {
        return status;
      }
    }
    return {};
  }

  Log& get_log() { return *log_; }
  std::uint64_t get_count() const { return count_; }

 private:
  SystemRandom random_;
  std::unique_ptr<Log> log_;
  std::uint64_t count_ = 0;
};

class LogTest : public ::testing::Test {
 protected:
  void SetUp() override {
    require_success(open_log());
    require_success(counter_.add_commits(20));
  }
  Status open_log() { return counter_.open_log(get_posix_file_system(), path_); }

  TemporaryDirectory root_;
  std::filesystem::path path_ = root_.get_path() / "store";
  CommitCounter counter_;
};

TEST_F(LogTest, ConfirmsNothingAfterItsDirectoryWasDeleted) {
  std::filesystem::remove_all(path_);
  EXPECT_THAT(counter_.add_commits(1), fails_with(ErrorCode::storage, "test.0.log"));
}

TEST_F(LogTest, ConfirmsNothingAfterEitherFileWasReplaced) {
  for (const char* name : {"test.0.log", "test.1.log"}) {
    std::filesystem::copy_file(path_ / name, path_ / "copy");
    std::filesystem::rename(path_ / "copy", path_ / name);
    EXPECT_THAT(counter_.add_commits(1), fails_with(ErrorCode::storage, "was replaced"));
    require_success(open_log());
  }
}

TEST_F(LogTest, ResumesWhenItsDirectoryIsMovedBack) {
  std::filesystem::rename(path_, root_.get_path() / "moved");
  EXPECT_FALSE(counter_.add_commits(1));
  std::filesystem::rename(root_.get_path() / "moved", path_);
  require_success(counter_.add_commits(1));
  require_success(open_log());
  EXPECT_EQ(counter_.get_count(), 21U);
}

TEST_F(LogTest, RewritesItsStateAfterATruncationWhileOpen) {
  std::filesystem::resize_file(path_ / "test.0.log", 12 * kLogBlockSize);
  require_success(counter_.add_commits(1));
  require_success(open_log());
  EXPECT_EQ(counter_.get_count(), 21U);
}

TEST_F(LogTest, RefusesAFileThatEndsBeforeTheOffsetInItsSeal) {
  std::filesystem::resize_file(path_ / "test.0.log", 12 * kLogBlockSize);
  EXPECT_THAT(open_log(), fails_with(ErrorCode::corrupt_storage, "cut short at offset 49152"));
}

TEST(Log, CommitsOnAFullDiskWithinItsReserve) {
  lab::FakeDisk disk(1);
  CommitCounter counter;
  disk.set_faults({.capacity = 10 * kLogBlockSize});
  require_success(counter.open_log(disk, "/store", {.min_checkpoint_offset = 0}));
  require_success(counter.get_log().reserve_space(4 * kLogBlockSize));
  // No checkpoint is due before the file has a size that the disk cannot hold.
  disk.set_faults({.capacity = disk.get_used_bytes()});
  require_success(counter.open_log(disk, "/store"));
  require_success(counter.add_commits(100));
  disk.lose_power();
  require_success(counter.open_log(disk, "/store"));
  EXPECT_EQ(counter.get_count(), 100U);
}

}  // namespace
}  // namespace pullwire
