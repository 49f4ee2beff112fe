// A replay finds damage in the files of retained messages.
#include <gmock/gmock.h>

#include "store/outbox/retained_file.hpp"
#include "tests/sim/replay_fixture.hpp"

namespace pullwire::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Each retained message of this size has a block of its own.
constexpr std::size_t kMessageSize = 1100_KiB;

/// The parameter says whether the damage destroys a message's records as well as its payload.
class DamagedReplayTest : public ReplayTest, public testing::WithParamInterface<bool> {
 protected:
  DamagedReplayTest() {
    config_.deployment.max_message_size = 2_MiB;
    config_.deployment.max_outbox_size = 4096_MiB;
    // The window holds two messages.
    config_.scenario.gateways[0].send_buffer_bytes = 2500_KiB;
  }

  /// Returns a replica that lacks the messages.
  RowMap deliver_messages(std::size_t count) {
    RowMap replica = get_database().take_backup();
    for (std::size_t index = 0; index < count; ++index) {
      send_messages(kOriginal, 1, kMessageSize);
      world_->finish_work(30s);
    }
    return replica;
  }

  /// Stops the gateway, and damages the retained messages with `tags`.
  void damage_messages(const std::set<Tag>& tags) {
    world_->kill_sender(kOriginal);
    lab::FakeDisk& disk = get_sender().get_host().get_disk();
    lab::DiskImage image = disk.take_snapshot();
    std::size_t damaged_count = 0;
    for (auto& [path, bytes] : image) {
      if (path.extension() == kRetainedSuffix) {
        damaged_count += damage_blocks(bytes, tags);
      }
    }
    ASSERT_EQ(damaged_count, tags.size());
    disk.restore_snapshot(image);
    for (const Tag tag : tags) {
      world_->get_replay_oracle()->get_evictions().record_damage(tag);
    }
  }

  /// Returns the tags that a loss of the store covers with both its sequences and its tags.
  std::vector<Tag> list_lost_tags() {
    const std::vector<LostMessages> losses = *list_losses(get_database());
    std::vector<Tag> tags;
    for (Tag tag = 0; tag < get_messages().size(); ++tag) {
      if (std::ranges::any_of(losses, [&](const LostMessages& loss) {
            return is_in_range(get_messages()[tag].id, loss.range) && loss.previous_tag < tag &&
                   loss.max_tag >= tag;
          })) {
        tags.push_back(tag);
      }
    }
    return tags;
  }

  /// Runs until the gateway is attached and has no pending message.
  void finish_replay() {
    const SenderHost& host = get_sender().get_host();
    run_until([&] {
      const auto connection = host.get_core().get_statistics(host.read_clock()).connections.at(0);
      return connection.connected && connection.pending_messages == 0;
    });
    world_->finish_work(30s);
  }

 private:
  static std::size_t damage_blocks(std::span<std::byte> file, const std::set<Tag>& tags) {
    std::size_t damaged_count = 0;
    for (const Block& block : find_blocks(file, parse_block(file, 0).value().header.log_id)) {
      bool has_tag = false;
      ByteReader records(block.records);
      decode_outbox_records(records, [&](const std::string& /*name*/, const DecodedRecord& record) {
        const auto* retained = std::get_if<RetainedHeader>(&record);
        has_tag |= retained != nullptr && tags.contains(retained->header.tag);
      });
      const std::uint64_t begin = block.payload_offset - block.records.size() - sizeof(BlockHeader);
      if (has_tag && GetParam()) {
        std::ranges::fill(file.subspan(begin, block.end_offset - begin), std::byte());
      } else if (has_tag) {
        file[block.payload_offset] ^= std::byte{1};
      }
      damaged_count += has_tag ? 1 : 0;
    }
    return damaged_count;
  }
};

TEST_P(DamagedReplayTest, StoreListsTheDamagedMessagesAsLosses) {
  start_world();
  const RowMap replica = deliver_messages(9);
  damage_messages({1, 6, 7});
  fail_over_and_promote(replica);
  world_->start_sender(kOriginal);
  send_messages(kOriginal, 2, 100);
  finish_replay();
  EXPECT_THAT(list_applied_tags(), ElementsAre(0, 2, 3, 4, 5, 8, 9, 10));
  EXPECT_THAT(list_lost_tags(), ElementsAre(1, 6, 7));
  EXPECT_NE(get_sender().get_event_count(EventKind::storage_damaged), 0U);
  EXPECT_EQ(get_sender().get_event_count(EventKind::outcome_changed), 0U);
}

TEST_P(DamagedReplayTest, MessageThatTheStoreHasIsNoLoss) {
  start_world();
  const RowMap replica = deliver_messages(2);
  fail_over_and_promote(replica);
  run_until([&] { return !list_applied_tags().empty(); });
  damage_messages({0});
  world_->start_sender(kOriginal);
  finish_replay();
  EXPECT_THAT(list_applied_tags(), ElementsAre(0, 1));
  EXPECT_THAT(list_lost_tags(), IsEmpty());
  EXPECT_EQ(get_sender().get_event_count(EventKind::outcome_changed), 0U);
}

TEST_P(DamagedReplayTest, PowerLossAtAnyStepNeedsNoFurtherPromotion) {
  config_.scenario.gateways[0].paths = {make_path(1ms, 1000)};
  start_world();
  std::vector<Tag> damaged_tags;
  for (Duration delay{}; delay < 6ms; delay += 300us) {
    const RowMap replica = deliver_messages(1);
    damaged_tags.push_back(get_messages().size() - 1);
    damage_messages({damaged_tags.back()});
    fail_over_and_promote(replica);
    const std::uint32_t event_count = get_sender().get_event_count(EventKind::storage_damaged);
    world_->start_sender(kOriginal);
    run_until(
        [&] { return get_sender().get_event_count(EventKind::storage_damaged) != event_count; });
    world_->run_for(delay);
    world_->kill_sender(kOriginal);
    get_sender().get_host().get_disk().lose_power();
    world_->start_sender(kOriginal);
    finish_replay();
  }
  EXPECT_EQ(list_lost_tags(), damaged_tags);
  EXPECT_EQ(get_sender().get_event_count(EventKind::promotion_required), 0U);
}

INSTANTIATE_TEST_SUITE_P(PayloadOrRecords, DamagedReplayTest, testing::Bool());

}  // namespace
}  // namespace pullwire::sim
