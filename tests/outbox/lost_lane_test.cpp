// Damage that destroys one connection's messages while later ones of another survive.
#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

/// The parameter is `LogOptions::min_checkpoint_offset`.
class LostLaneTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct SentMessage {
    std::string name;
    std::uint64_t sequence = 0;
  };

  /// Only the messages of "busy" move to segments. Each tag is an index of `messages_`.
  LostLaneTest() {
    const OpenedOutbox outbox = require_value(open_outbox());
    std::map<std::string, std::uint64_t> next_sequences;
    for (const std::vector<std::string>& names :
         std::vector<std::vector<std::string>>{{"first"},
                                               {"busy"},
                                               {"second"},
                                               {"busy"},
                                               {"first"},
                                               {"busy"},
                                               {"third", "busy"},
                                               {"second"},
                                               {"busy"},
                                               {"fourth"},
                                               {"busy"},
                                               {"busy"},
                                               {"first", "busy"},
                                               {"busy"}}) {
      Records records;
      for (const std::string& name : names) {
        StoredMessage message = make_message(next_sequences[name]++, 100);
        message.tag = messages_.size();
        messages_.push_back({name, message.sequence});
        if (message.sequence == 0) {
          records.push_back({name, StoredAttachState{attach_state_}});
          records.push_back({name, StreamStart{make_id(name.size()), 0}});
        }
        records.push_back({name, std::move(message)});
      }
      require_success(outbox.store->commit_records(records));
    }
    original_ = disk_.take_snapshot();
  }

  Result<OpenedOutbox> open_outbox() {
    return open_directory_outbox(disk_, random_, "/outbox", {.min_checkpoint_offset = GetParam()},
                                 4 * kMinMessageCharge);
  }

  /// A pending message is sent, or reported as damaged when it is read.
  void expect_no_skipped_tag(const lab::DiskImage& image) {
    disk_.restore_snapshot(image);
    for (int opening = 0; opening < 2; ++opening) {
      RecoveredOutbox recovered = require_value(open_outbox()).recovered;
      std::uint64_t end_tag = 0;
      for (const auto& [name, connection] : recovered.connections) {
        end_tag = std::max(end_tag, connection.last_stored_tag.value_or(UINT64_MAX) + 1);
      }
      for (const auto& [name, sequence] : std::span(messages_).first(end_tag)) {
        const RecoveredConnection& connection = recovered.connections[name];
        const StreamId stream_id = make_id(name.size());
        const bool is_named =
            std::ranges::any_of(connection.damaged_ranges, [&](const StreamRange& range) {
              return range.stream_id == stream_id && sequence >= range.sequences.begin &&
                     sequence < range.sequences.end;
            });
        const bool is_pending = connection.pending_messages.contains(sequence) &&
                                connection.streams.at(0).stream_id == stream_id;
        ASSERT_TRUE(is_named || is_pending) << name << ':' << sequence << " below tag " << end_tag;
      }
    }
  }

  const std::vector<std::byte> attach_state_{std::byte{7}};
  lab::FakeDisk disk_{1};
  SystemRandom random_;
  std::vector<SentMessage> messages_;
  lab::DiskImage original_;
  const std::filesystem::path active_path_ =
      GetParam() == 128_KiB ? "/outbox/outbox.0.log" : "/outbox/outbox.1.log";
};

TEST_P(LostLaneTest, ZeroedBlocksHideNoMessageBelowTheLastTag) {
  const std::size_t file_size = original_.at(active_path_).size();
  for (std::size_t offset = 0; offset < file_size; offset += kFileBlockSize) {
    for (std::size_t size = kFileBlockSize; size <= 8 * kFileBlockSize && !HasFailure();
         size += kFileBlockSize) {
      SCOPED_TRACE(fmt::format("{} bytes at offset {}", size, offset));
      lab::DiskImage image = original_;
      std::fill_n(&image[active_path_][offset], std::min(size, file_size - offset), std::byte{});
      expect_no_skipped_tag(image);
    }
  }
}

TEST_P(LostLaneTest, SegmentsOfACutJournalHideNoMessageBelowTheLastTag) {
  for (std::size_t size = 0; size < original_.at(active_path_).size() && !HasFailure();
       size += kFileBlockSize) {
    SCOPED_TRACE(size);
    lab::DiskImage image = original_;
    image[active_path_].resize(size);
    expect_no_skipped_tag(image);
  }
}

// The attach state says to which group a connection belongs.
TEST_P(LostLaneTest, SegmentsKeepTheAttachStates) {
  lab::DiskImage image = original_;
  image.erase(active_path_);
  expect_no_skipped_tag(image);
  const RecoveredOutbox recovered = require_value(open_outbox()).recovered;
  EXPECT_EQ(recovered.connections.size(), 5U);
  for (const auto& [name, connection] : recovered.connections) {
    EXPECT_EQ(connection.attach_state, attach_state_) << name;
  }
}

TEST(LostCheckpoint, FormerConnectionKeepsItsAttachStateAndNamesItsMessage) {
  const std::vector attach_state{std::byte{7}};
  lab::FakeDisk disk(1);
  SystemRandom random;
  const auto open_outbox = [&](std::uint64_t checkpoint_offset) {
    return require_value(open_directory_outbox(disk, random, "/outbox",
                                               {.min_checkpoint_offset = checkpoint_offset}));
  };
  require_success(open_outbox(128_KiB).store->commit_records(
      Records{{"former", StoredAttachState{attach_state}},
              {"former", StreamStart{make_id(1), 0}},
              {"former", make_message(0, 100)}}));
  {
    const OpenedOutbox outbox = open_outbox(0);
    while (require_value(inspect_outbox(disk, "/outbox")).log.generation == 1) {
      require_success(outbox.store->commit_records(Records{{"lane", StoredLastTag{200}}}));
    }
    require_success(outbox.store->commit_records(Records{{"lane", StoredLastTag{201}}}));
  }
  lab::DiskImage image = disk.take_snapshot();
  std::fill_n(image.at("/outbox/outbox.1.log").begin(), 2 * kFileBlockSize, std::byte{});
  disk.restore_snapshot(image);
  const RecoveredConnection former = open_outbox(128_KiB).recovered.connections["former"];
  EXPECT_EQ(former.attach_state, attach_state);
  ASSERT_EQ(former.damaged_ranges.size(), 1U);
  EXPECT_EQ(former.damaged_ranges[0].sequences, (SequenceRange{0, 1}));
}

// The smaller offset causes one checkpoint.
INSTANTIATE_TEST_SUITE_P(CheckpointOffsets, LostLaneTest, testing::Values(128_KiB, 80_KiB));

}  // namespace
}  // namespace pullwire
