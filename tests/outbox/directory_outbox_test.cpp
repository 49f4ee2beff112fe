#include "store/outbox/directory_outbox.hpp"

#include <atomic>
#include <thread>

#include "lab/fake_disk/fake_disk.hpp"
#include "store/log/crc32c.hpp"
#include "store/log/log_frame.hpp"
#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr const char* kFirstFile = "/outbox/outbox.0.log";
constexpr const char* kSecondFile = "/outbox/outbox.1.log";

Records make_finished_message(std::uint64_t sequence, std::size_t size) {
  return {{"agg", make_message(sequence, size)},
          {"agg", StoredOutcome{.sequence = sequence}},
          {"agg", StoredAcknowledgement{sequence}}};
}

class OutboxTest : public ::testing::Test {
 protected:
  Result<OpenedOutbox> open_outbox() {
    return open_directory_outbox(disk_, random_, "/outbox",
                                 {.min_checkpoint_offset = 32_KiB, .retained_file_size = 64_KiB});
  }

  /// Commits each message by itself, in a frame of two blocks.
  void store_messages(std::uint64_t count) {
    const OpenedOutbox outbox = require_value(open_outbox());
    for (std::uint64_t sequence = 0; sequence < count; ++sequence) {
      require_success(outbox.store->commit_records(Records{{"agg", make_message(sequence, 5000)}}));
    }
  }

  /// Leaves generation 2 in the second file.
  void force_checkpoint() {
    const OpenedOutbox outbox = require_value(open_outbox());
    require_success(outbox.store->commit_records(make_finished_message(0, 40_KiB)));
    require_success(outbox.store->commit_records(Records{{"agg", make_message(1, 100)}}));
  }

  void edit_image(const std::function<void(lab::DiskImage&)>& edit) {
    lab::DiskImage image = disk_.take_snapshot();
    edit(image);
    disk_.restore_snapshot(image);
  }

  ConnectionContents recover_connection() {
    return read_contents(require_value(open_outbox()))["agg"];
  }

  lab::FakeDisk disk_{1};
  SystemRandom random_;
};

TEST(Crc32c, MatchesTheStandardCheckValueAtEverySplit) {
  const ByteSpan digits = std::as_bytes(std::span(std::string_view("123456789")));
  for (std::size_t split = 0; split <= digits.size(); ++split) {
    EXPECT_EQ(extend_crc32c(extend_crc32c(0, digits.first(split)), digits.subspan(split)),
              0xe3069283U);
  }
}

TEST_F(OutboxTest, KeepsStreamsWithMessagesAndABoundedNumberOfFinishedOnes) {
  constexpr std::uint64_t kPendingSequence = 20;
  for (std::uint64_t sequence = 0; sequence < 40; ++sequence) {
    Records records = make_finished_message(sequence, 3000);
    records.resize(sequence == kPendingSequence ? 1 : 3);
    records.insert(records.begin(), {{"agg", StreamStart{make_id(0), sequence}},
                                     {"agg", StreamStart{make_id(sequence + 1), sequence}}});
    require_success(require_value(open_outbox()).store->commit_records(records));
  }
  require_success(require_value(open_outbox())
                      .store->commit_records(Records{{"agg", StreamStart{make_id(99), 40}}}));
  std::vector<StreamStart> expected;
  for (std::uint64_t sequence = kPendingSequence - kFinishedStreamCount; sequence < 40;
       ++sequence) {
    expected.push_back({make_id(sequence + 1), sequence});
  }
  EXPECT_EQ(recover_connection().streams, expected);
}

TEST_F(OutboxTest, ReclaimsSpaceAfterABacklog) {
  store_messages(200);
  EXPECT_GT(disk_.get_used_bytes(), 1'000'000U);
  const OpenedOutbox outbox = require_value(open_outbox());
  for (std::uint64_t sequence = 0; sequence < 400; ++sequence) {
    require_success(outbox.store->commit_records(make_finished_message(sequence, 5000)));
  }
  EXPECT_LE(disk_.get_used_bytes(), 2 * 64_KiB);
}

TEST_F(OutboxTest, DropsATornTailAndContinues) {
  store_messages(2);
  const std::vector<std::byte> confirmed = disk_.take_snapshot()[kFirstFile];
  require_success(
      require_value(open_outbox()).store->commit_records(Records{{"agg", make_message(2, 5000)}}));
  // Only the first 1000 bytes of the third commit were written, and so no seal for it.
  edit_image([&](lab::DiskImage& image) {
    std::ranges::copy(std::span(confirmed).first(6 * kLogBlockSize), image[kFirstFile].begin());
    image[kFirstFile].resize(6 * kLogBlockSize + 1000);
  });
  EXPECT_TRUE(require_value(inspect_outbox(disk_, "/outbox")).log.has_torn_tail);
  EXPECT_EQ(recover_connection().next_sequence, 2U);
  require_success(
      require_value(open_outbox()).store->commit_records(Records{{"agg", make_message(2, 10)}}));
  EXPECT_EQ(recover_connection().messages.size(), 3U);
}

TEST_F(OutboxTest, KeepsCommitsToABackupThatWasRestoredWithoutASync) {
  store_messages(2);
  const lab::DiskImage backup = disk_.take_snapshot();
  for (int attempt = 0; attempt < 20; ++attempt) {
    disk_.restore_snapshot({});
    const auto directory =
        require_value(disk_.open_directory("/outbox", DirectoryAccess::read_only));
    for (const auto& [path, bytes] : backup) {
      const std::array pieces{ByteSpan(bytes)};
      require_success(
          require_value(directory->create_file(path.filename()))->write_bytes(0, pieces));
    }
    require_success(
        require_value(open_outbox()).store->commit_records(Records{{"agg", make_message(2, 10)}}));
    disk_.lose_power();
    ASSERT_EQ(recover_connection().messages.size(), 3U) << "attempt " << attempt;
  }
}

TEST_F(OutboxTest, AFrameThatRecoveryDroppedDoesNotReturnAfterAPowerLoss) {
  for (int attempt = 0; attempt < 200; ++attempt) {
    disk_.restore_snapshot({});
    const OpenedOutbox outbox = require_value(open_outbox());
    // In odd attempts, the next frame is a checkpoint.
    require_success(
        outbox.store->commit_records(make_finished_message(0, attempt % 2 == 0 ? 1_KiB : 40_KiB)));
    // The first write may reach the disk; the second one hides it in the cache.
    Records records{{"agg", make_message(1, 100)}};
    disk_.set_faults({.sync_failure_probability = 1});
    ASSERT_FALSE(outbox.store->commit_records(records));
    records.push_back({"agg", make_message(2, 9000)});
    disk_.set_faults({.short_write_probability = 1});
    ASSERT_FALSE(outbox.store->commit_records(records));
    disk_.set_faults({});
    disk_.kill_process();
    const std::uint64_t recovered_count = recover_connection().next_sequence;
    disk_.lose_power();
    ASSERT_EQ(recover_connection().next_sequence, recovered_count) << "attempt " << attempt;
  }
}

TEST_F(OutboxTest, SmallCommitsNeedOneSyncAndNoNewSpace) {
  const OpenedOutbox outbox = require_value(open_outbox());
  const std::uint64_t initial_sync_count = disk_.get_sync_count();
  disk_.set_faults({.capacity = disk_.get_used_bytes()});
  for (std::uint64_t sequence = 0; sequence < 50; ++sequence) {
    require_success(outbox.store->commit_records(make_finished_message(sequence, 5000)));
  }
  EXPECT_EQ(disk_.get_sync_count() - initial_sync_count, 50U);
}

TEST_F(OutboxTest, DoesNotFallBackToTheOlderFile) {
  force_checkpoint();
  edit_image([](lab::DiskImage& image) { image[kSecondFile].clear(); });
  const RecoveredOutbox recovered = require_value(open_outbox()).recovered;
  EXPECT_THAT(recovered.damage_report.text, ::testing::HasSubstr("has lost its checkpoint"));
  EXPECT_TRUE(recovered.connections.empty());
}

TEST_F(OutboxTest, RefusesAFileOfAnotherOutbox) {
  store_messages(1);
  const lab::DiskImage other = disk_.take_snapshot();
  disk_.restore_snapshot({});
  store_messages(1);
  edit_image([&](lab::DiskImage& image) { image[kSecondFile] = other.at(kSecondFile); });
  EXPECT_THAT(open_outbox(), fails_with(ErrorCode::corrupt_storage, "belongs to another store"));
}

TEST_F(OutboxTest, RefusesALaterFormatVersion) {
  store_messages(1);
  const auto directory = require_value(disk_.open_directory("/outbox", DirectoryAccess::read_only));
  FrameHeader header =
      parse_frame_header(disk_.take_snapshot()[kFirstFile], 0).value_or(FrameHeader());
  header.version = 200;
  require_success(write_frame(*require_value(directory->open_file("outbox.0.log")), header, {}));
  EXPECT_THAT(open_outbox(), fails_with(ErrorCode::corrupt_storage, "has format version 200"));
}

TEST_F(OutboxTest, OpensOnAFullDiskAndResumesWhenSpaceReturns) {
  store_messages(2);
  disk_.set_faults({.capacity = disk_.get_used_bytes()});
  const OpenedOutbox outbox = require_value(open_outbox());
  const Records records{{"agg", make_message(2, 40'000)}};
  EXPECT_THAT(outbox.store->commit_records(records), fails_with(ErrorCode::storage, "no space"));
  disk_.set_faults({});
  require_success(outbox.store->commit_records(records));
  disk_.lose_power();
  EXPECT_EQ(recover_connection().messages.size(), 3U);
}

TEST(PosixOutbox, IsLockedWhileOpenAndCreatesParentDirectories) {
  const TemporaryDirectory root;
  const std::filesystem::path path = root.get_path() / "a" / "b" / "";
  SystemRandom random;
  const auto open_outbox = [&] {
    return open_directory_outbox(get_posix_file_system(), random, path);
  };
  OpenedOutbox first = require_value(open_outbox());
  Records records;
  for (std::uint64_t sequence = 0; sequence < 2000; ++sequence) {
    records.push_back({"agg", make_message(sequence, sequence % 3)});
  }
  require_success(first.store->commit_records(records));
  EXPECT_THAT(open_outbox(), fails_with(ErrorCode::storage_locked, path.string()));
  first.store.reset();
  EXPECT_EQ(
      require_value(open_outbox()).recovered.connections["agg"].pending_messages.count_values(),
      2000U);
}

// The temporary directory normally supports direct I/O, and /dev/shm does not.
TEST(PosixOutbox, KeepsCommitsOfEverySizeOnADiskAndOnTmpfs) {
  for (const auto& parent : {std::filesystem::temp_directory_path(), {"/dev/shm"}}) {
    const TemporaryDirectory root(parent);
    SystemRandom random;
    const auto open_outbox = [&] {
      return require_value(open_directory_outbox(get_posix_file_system(), random, root.get_path()));
    };
    OutboxContents expected;
    ConnectionContents& connection = expected["agg"];
    for (const std::size_t size : {1_KiB, 3_MiB, 9_MiB, 4_KiB, 1_MiB - 100, 1_MiB, 1_KiB}) {
      const StoredMessage message = make_message(connection.next_sequence++, size);
      require_success(open_outbox().store->commit_records(Records{{"agg", message}}));
      connection.messages.push_back(message);
      connection.last_stored_tag = message.tag;
    }
    EXPECT_EQ(describe_outbox(open_outbox()), describe_outbox(expected)) << parent;
  }
}

TEST(PosixOutbox, ErrorsNameThePath) {
  const TemporaryDirectory root;
  SystemRandom random;
  EXPECT_THAT(inspect_outbox(get_posix_file_system(), root.get_path()),
              fails_with(ErrorCode::invalid_argument, "has no file outbox.0.log"));
  require_value(open_directory_outbox(get_posix_file_system(), random, root.get_path()));
  EXPECT_THAT(
      open_directory_outbox(get_posix_file_system(), random, root.get_path() / "outbox.0.log"),
      fails_with(ErrorCode::storage, "outbox.0.log: Not a directory"));
}

TEST(PosixOutbox, CanBeInspectedWhileInUse) {
  const TemporaryDirectory root;
  SystemRandom random;
  const OpenedOutbox outbox =
      require_value(open_directory_outbox(get_posix_file_system(), random, root.get_path()));
  std::atomic<std::uint64_t> stored_count = 0;
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      require_success(outbox.store->commit_records(make_finished_message(stored_count, 10'000)));
      ++stored_count;
    }
  });
  for (std::uint64_t confirmed = 0; confirmed < 300; confirmed = stored_count) {
    auto inspection = require_value(inspect_outbox(get_posix_file_system(), root.get_path()));
    ASSERT_GE(inspection.recovered.connections["agg"].next_sequence, confirmed);
  }
}

}  // namespace
}  // namespace pullwire
