// What an outbox says about its messages after whole commits are lost, or its files cannot grow.
#include <sys/stat.h>

#include <fstream>

#include "lab/fake_disk/fake_disk.hpp"
#include "store/outbox/outbox_reader.hpp"
#include "tests/outbox/fixture_image.hpp"
#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr const char* kFirstFile = "/outbox/outbox.0.log";
constexpr const char* kSecondFile = "/outbox/outbox.1.log";

StreamId find_stream_id(const RecoveredConnection& connection, std::uint64_t sequence) {
  const auto next =
      std::ranges::upper_bound(connection.streams, sequence, {}, &StreamStart::first_sequence);
  return next == connection.streams.begin() ? StreamId() : std::prev(next)->stream_id;
}

bool is_unfinished(const RecoveredConnection& connection, std::uint64_t sequence) {
  return connection.pending_messages.contains(sequence) ||
         std::ranges::count(connection.outcomes, sequence, &StoredOutcome::sequence) != 0;
}

class OutboxGapTest : public testing::Test {
 protected:
  Result<OpenedOutbox> open_outbox() {
    return open_directory_outbox(disk_, random_, "/outbox",
                                 {.min_checkpoint_offset = checkpoint_offset_},
                                 4 * kMinMessageCharge);
  }

  /// Leaves finished, answered, removed and pending messages of five streams, and a segment.
  void write_history() {
    const OpenedOutbox outbox = require_value(open_outbox());
    for (std::uint64_t sequence = 0; sequence < 10; ++sequence) {
      Records records{{name_, make_message(sequence, 100)}};
      if (sequence < 5) {
        records.insert(records.begin(), {name_, StreamStart{make_id(sequence + 1), sequence}});
      }
      require_success(outbox.store->commit_records(records));
      records = sequence < 2    ? Records{{name_, StoredAcknowledgement{sequence}}}
                : sequence == 2 ? Records{{name_, StoredOutcome{2, 102, Outcome::delivered}}}
                : sequence == 3 ? Records{{name_, StoredCancellation{{3, 4}}}}
                                : Records();
      require_success(records.empty() ? Status() : outbox.store->commit_records(records));
    }
    original_ = disk_.take_snapshot();
  }

  void load_fixture(const std::string& fixture_name) {
    original_ = read_fixture_image(fixture_name);
    disk_.restore_snapshot(original_);
  }

  void check_recovery(const lab::DiskImage& image, const RecoveredConnection& expected) {
    disk_.restore_snapshot(image);
    OpenedOutbox outbox = require_value(open_outbox());
    const RecoveredConnection& actual = outbox.recovered.connections[name_];
    EXPECT_TRUE(actual.next_sequence == expected.next_sequence ||
                !outbox.recovered.damage_report.text.empty());
    EXPECT_EQ(disk_.take_snapshot().size(), image.size()) << "a segment was deleted";
    for (std::uint64_t sequence = 0; sequence < actual.next_sequence; ++sequence) {
      SCOPED_TRACE(sequence);
      const bool is_named = std::ranges::any_of(actual.damaged_ranges, [&](const auto& range) {
        return sequence >= range.sequences.begin && sequence < range.sequences.end;
      });
      EXPECT_TRUE(!is_unfinished(expected, sequence) || is_unfinished(actual, sequence) ||
                  is_named);
      const StreamId stream_id = find_stream_id(actual, sequence);
      const bool is_confirmed =
          !actual.pending_messages.contains(sequence) && !actual.cancellations.contains(sequence);
      if (stream_id == StreamId()) {
        EXPECT_TRUE(is_confirmed && !is_unfinished(actual, sequence));
      } else if (is_confirmed || expected.pending_messages.contains(sequence)) {
        EXPECT_EQ(stream_id, find_stream_id(expected, sequence));
      }
      if (expected.cancellations.contains(sequence) && sequence + 1 < actual.next_sequence) {
        const OutboxRead read{name_, {sequence, sequence + 1}, UINT64_MAX};
        EXPECT_THAT(require_value(outbox.store->read_messages(read)).messages, testing::IsEmpty());
      }
    }
  }

  /// Zeroes each run of up to 8 blocks of `path`, and cuts the file at each block.
  void check_each_gap(const std::filesystem::path& path) {
    disk_.restore_snapshot(original_);
    const RecoveredConnection expected =
        require_value(open_outbox()).recovered.connections.at(name_);
    const std::size_t file_size = original_.at(path).size();
    for (std::size_t offset = 0; offset < file_size; offset += kFileBlockSize) {
      for (std::size_t block_count = 0; block_count <= 8 && !HasFailure(); ++block_count) {
        SCOPED_TRACE(fmt::format("{} blocks at offset {}", block_count, offset));
        lab::DiskImage image = original_;
        std::fill_n(&image[path][offset],
                    std::min(block_count * kFileBlockSize, file_size - offset), std::byte{});
        image[path].resize(block_count == 0 ? offset : file_size);
        check_recovery(image, expected);
      }
    }
  }

  lab::FakeDisk disk_{1};
  SystemRandom random_;
  std::string name_ = "agg1.example";
  std::uint64_t checkpoint_offset_ = 128_KiB;
  lab::DiskImage original_;
};

TEST_F(OutboxGapTest, LostCommitsChangeNoIdAndHideNoLoss) {
  write_history();
  check_each_gap(kFirstFile);
}

TEST_F(OutboxGapTest, ALostCheckpointHidesNoLoss) {
  checkpoint_offset_ = 80_KiB;
  write_history();
  check_each_gap(kSecondFile);
}

TEST_F(OutboxGapTest, LostCommitsWithoutSummariesConfirmNothingInAWrongStream) {
  load_fixture("outbox-v3-unseparated");
  // Its seal has no copy, so damage from there to the end leaves no evidence.
  require_value(open_outbox());
  original_ = disk_.take_snapshot();
  check_each_gap(kFirstFile);
}

TEST_F(OutboxGapTest, AnOutcomeWhoseStreamIsLostIsNotConfirmedInThePreviousStream) {
  // Two starts of 6d4566f, with one message each. The second outcome is not acknowledged.
  load_fixture("outbox-v3-unacknowledged");
  require_value(open_outbox());
  original_ = disk_.take_snapshot();
  check_each_gap(kFirstFile);
}

TEST_F(OutboxGapTest, LostFramesOfFormat2AreRefusedWithoutAChange) {
  load_fixture("outbox-release-0.1.0");
  // Block 1 is the seal, and block 12 is the last frame.
  for (std::size_t begin = 0; begin <= 12; ++begin) {
    for (std::size_t end = begin + (begin == 1 ? 2 : 1); end <= 12; ++end) {
      SCOPED_TRACE(fmt::format("blocks {} to {}", begin, end));
      lab::DiskImage image = original_;
      std::fill_n(&image[kFirstFile][begin * kFileBlockSize], (end - begin) * kFileBlockSize,
                  std::byte{});
      disk_.restore_snapshot(image);
      const auto outbox = open_outbox();
      ASSERT_FALSE(outbox);
      EXPECT_EQ(outbox.error().code, ErrorCode::corrupt_storage);
      EXPECT_TRUE(disk_.take_snapshot() == image);
    }
  }
}

TEST_F(OutboxGapTest, ASegmentSuppliesTheStreamsThatLaterSummariesOmit) {
  constexpr std::uint64_t kStreamCount = 40;
  const auto open_large_outbox = [&] {
    return require_value(
        open_directory_outbox(disk_, random_, "/outbox", {}, kStreamCount * kMinMessageCharge));
  };
  std::size_t gap_end = 0;
  {
    const OpenedOutbox outbox = open_large_outbox();
    // The last commit moves all messages to a segment.
    for (std::uint64_t sequence = 0; sequence < kStreamCount; ++sequence) {
      original_ = disk_.take_snapshot();
      require_success(outbox.store->commit_records(
          Records{{name_, StreamStart{make_id(sequence + 1), sequence}},
                  {name_, make_message(sequence, 1)}}));
    }
    // The last commit begins at the first change after the seal.
    const ByteSpan before = original_[kFirstFile];
    const lab::DiskImage after = disk_.take_snapshot();
    gap_end = 10 * kFileBlockSize;
    while (std::ranges::equal(before.subspan(gap_end, kFileBlockSize),
                              ByteSpan(after.at(kFirstFile)).subspan(gap_end, kFileBlockSize))) {
      gap_end += kFileBlockSize;
    }
  }
  original_ = disk_.take_snapshot();
  for (std::size_t begin = 0; begin < 10 * kFileBlockSize; begin += kFileBlockSize) {
    SCOPED_TRACE(begin);
    lab::DiskImage image = original_;
    std::fill_n(&image[kFirstFile][begin], gap_end - begin, std::byte{});
    disk_.restore_snapshot(image);
    const RecoveredConnection connection = open_large_outbox().recovered.connections.at(name_);
    ASSERT_THAT(connection.pending_tags, testing::Optional(testing::SizeIs(kStreamCount)));
    for (std::uint64_t sequence = 0; sequence < kStreamCount; ++sequence) {
      ASSERT_EQ(find_stream_id(connection, sequence), make_id(sequence + 1)) << sequence;
    }
  }
}

TEST_F(OutboxGapTest, OneZeroedBlockCostsNoRecord) {
  write_history();
  for (std::size_t offset = 0; offset < original_[kFirstFile].size(); offset += kFileBlockSize) {
    SCOPED_TRACE(offset);
    lab::DiskImage image = original_;
    std::fill_n(&image[kFirstFile][offset], kFileBlockSize, std::byte{});
    disk_.restore_snapshot(image);
    const RecoveredConnection connection =
        require_value(open_outbox()).recovered.connections.at(name_);
    ASSERT_THAT(connection.pending_tags, testing::Optional(testing::SizeIs(6)));
    ASSERT_EQ(connection.outcomes.size(), 1U);
    ASSERT_TRUE(connection.cancellations.contains(3));
  }
}

TEST_F(OutboxGapTest, AnUnreadableBlockFailsTheOpeningOnlyIfItMayBeInUseAndLosesNothing) {
  write_history();
  const std::string expected = describe_outbox(require_value(open_outbox()));
  for (const char* path : {kFirstFile, kSecondFile}) {
    const ByteSpan bytes = original_[path];
    for (std::size_t offset = 0; offset < bytes.size(); offset += kFileBlockSize) {
      SCOPED_TRACE(fmt::format("{} at offset {}", path, offset));
      disk_.restore_snapshot(original_);
      disk_.set_faults(
          {.unreadable_path = path, .unreadable_offset = offset, .unreadable_size = 1});
      // The block after the last frame may hold a further one.
      const ByteSpan tail = bytes.subspan(std::max(offset, kFileBlockSize) - kFileBlockSize);
      EXPECT_TRUE(open_outbox() || std::ranges::count(tail, std::byte{}) != std::ssize(tail));
      disk_.set_faults({});
      ASSERT_EQ(describe_outbox(require_value(open_outbox())), expected);
    }
  }
}

TEST_F(OutboxGapTest, OneLastinglyUnreadableBlockCostsNoRecord) {
  write_history();
  for (const char* path : {kFirstFile, kSecondFile}) {
    for (std::size_t offset = 0; offset < original_[path].size(); offset += kFileBlockSize) {
      SCOPED_TRACE(fmt::format("{} at offset {}", path, offset));
      disk_.restore_snapshot(original_);
      disk_.set_faults(
          {.unreadable_path = path, .unreadable_offset = offset, .unreadable_size = 1});
      const bool is_unused = static_cast<bool>(open_outbox());
      const RecoveredOutbox outbox = require_value(open_outbox()).recovered;
      const RecoveredConnection& connection = outbox.connections.at(name_);
      ASSERT_THAT(connection.pending_tags, testing::Optional(testing::SizeIs(6)));
      ASSERT_EQ(connection.outcomes.size(), 1U);
      ASSERT_TRUE(connection.cancellations.contains(3));
      ASSERT_EQ(outbox.damage_report.text.empty(), is_unused);
      ASSERT_EQ(disk_.take_snapshot().size(), original_.size());
    }
  }
}

TEST_F(OutboxGapTest, AnUnreadableBlockOfASegmentHidesNoTagAndNoOtherEntry) {
  require_success(require_value(open_outbox())
                      .store->commit_records(Records{{name_, StreamStart{make_id(1), 0}},
                                                     {name_, make_message(0, 20'000)}}));
  require_success(require_value(open_outbox())
                      .store->commit_records(Records{{name_, make_message(1, 20'000)}}));
  const lab::DiskImage image = disk_.take_snapshot();
  const auto segment = std::ranges::find(image, ".segment",
                                         [](const auto& entry) { return entry.first.extension(); });
  ASSERT_NE(segment, image.end());
  for (const std::uint64_t offset : {0, 10'000}) {
    disk_.set_faults(
        {.unreadable_path = segment->first, .unreadable_offset = offset, .unreadable_size = 1});
    EXPECT_THAT(require_value(open_outbox()).recovered.connections.at(name_).pending_tags,
                testing::Optional(testing::ElementsAre(100, 101)));
    std::size_t intact_count = 0;
    require_success(require_value(inspect_outbox(disk_, "/outbox"))
                        .reader->visit_entries(name_, [&](const OutboxEntry& entry) {
                          EXPECT_TRUE(entry.tag);
                          intact_count += entry.payload ? 1 : 0;
                        }));
    EXPECT_EQ(intact_count, offset == 0 ? 2U : 1U);
  }
}

TEST_F(OutboxGapTest, AnUnreadableBlockOfTheWithdrawalFileCostsNothing) {
  write_history();
  Withdrawal withdrawal{name_, {make_id(5), 9}};
  withdrawal.sequences.insert_value(9);
  require_success(require_value(open_outbox()).store->note_withdrawals({&withdrawal, 1}));
  const lab::DiskImage image = disk_.take_snapshot();
  const char* path = "/outbox/outbox.withdrawn";
  for (const std::uint64_t offset : {0UL, image.at(path).size() - 1}) {
    disk_.restore_snapshot(image);
    disk_.set_faults({.unreadable_path = path, .unreadable_offset = offset, .unreadable_size = 1});
    EXPECT_TRUE(
        require_value(open_outbox()).recovered.connections.at(name_).cancellations.contains(9));
  }
  lab::DiskImage zeroed_image = image;
  std::fill_n(zeroed_image[path].begin(), kFileBlockSize, std::byte{});
  disk_.restore_snapshot(zeroed_image);
  disk_.set_faults({});
  EXPECT_TRUE(
      require_value(open_outbox()).recovered.connections.at(name_).cancellations.contains(9));
}

TEST_F(OutboxGapTest, AnUnreadableFileFailsTheOpeningAndChangesNothing) {
  write_history();
  disk_.set_faults({.unreadable_path = kFirstFile, .unreadable_size = 1_MiB});
  EXPECT_THAT(open_outbox(), fails_with(ErrorCode::storage, "input/output error"));
  EXPECT_EQ(disk_.take_snapshot(), original_);
}

TEST_F(OutboxGapTest, AnOutboxWithoutAReserveDrainsOnAFullDisk) {
  load_fixture("outbox-release-0.1.0");
  // The active file has outgrown its preallocation, and the state does not fit into the spare one.
  name_ = "receiver.test";
  const auto open_unsegmented = [&] {
    return require_value(open_directory_outbox(disk_, random_, "/outbox"));
  };
  OpenedOutbox outbox = open_unsegmented();
  const std::uint64_t sequence = outbox.recovered.connections[name_].next_sequence;
  require_success(outbox.store->commit_records(Records{{name_, make_message(sequence, 2_MiB)}}));
  lab::DiskImage image = disk_.take_snapshot();
  std::vector<std::byte>& bytes = image[kFirstFile];
  while (std::ranges::count(std::span(bytes).last(kFileBlockSize), std::byte{}) == kFileBlockSize) {
    bytes.resize(bytes.size() - kFileBlockSize);
  }
  image[kSecondFile].resize(1_MiB);
  disk_.restore_snapshot(image);
  disk_.set_faults({.capacity = disk_.get_used_bytes()});
  outbox = open_unsegmented();
  for (const OutboxEntry& entry : require_value(outbox.store->read_entries(
           name_, outbox.recovered.connections[name_].pending_messages.front().begin))) {
    require_success(
        outbox.store->commit_records(Records{{name_, StoredOutcome{entry.id.sequence}}}));
  }
  EXPECT_EQ(outbox.store->get_usage(name_), 0U);
}

TEST(SparseOutboxTest, OpeningAllocatesTheHolesOfARestoredJournal) {
  const TemporaryDirectory directory;
  SystemRandom random;
  require_value(open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  const std::filesystem::path path = directory.get_path() / "outbox.1.log";
  const auto count_blocks = [&] {
    struct stat attributes {};
    return ::stat(path.c_str(), &attributes) == 0 ? attributes.st_blocks : -1;
  };
  const auto block_count = count_blocks();
  const std::uint64_t size = std::filesystem::file_size(path);
  std::filesystem::resize_file(path, kFileBlockSize);
  std::filesystem::resize_file(path, size);
  require_value(open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  EXPECT_GE(count_blocks(), block_count * 9 / 10);
}

}  // namespace
}  // namespace pullwire
