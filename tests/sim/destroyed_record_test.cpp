// A sender has missed the outcomes of its messages, and damage then destroys some of their records.
#include "store/outbox/outbox_segment.hpp"
#include "tests/sim/revert_fixture.hpp"

namespace pullwire::sim {
namespace {

/// Zeroes both copies of each block of `kind` that has a message with a tag in `tags`. Returns the
/// tags of all messages of those blocks.
IntervalSet destroy_blocks(lab::FakeDisk& disk, BlockKind kind, Interval tags) {
  constexpr std::size_t kLogIdOffset = 8;
  lab::DiskImage image = disk.take_snapshot();
  const auto log_id = ByteReader(ByteSpan(image.at("outbox/outbox.0.log")).subspan(kLogIdOffset))
                          .read_fixed<UniqueId>();
  IntervalSet destroyed_tags;
  for (auto& [path, bytes] : image) {
    for (const Block& block : find_blocks(bytes, log_id)) {
      IntervalSet block_tags;
      ByteReader records(block.records);
      decode_outbox_records(records, [&](const std::string& /*name*/, const DecodedRecord& record) {
        if (const auto* header = std::get_if<MessageHeader>(&record)) {
          block_tags.insert_value(header->tag);
        }
      });
      if (block.header.kind == kind && block_tags.find_first(tags)) {
        const std::uint64_t begin =
            block.payload_offset - block.records.size() - sizeof(BlockHeader);
        std::ranges::fill(std::span(bytes).subspan(begin, block.end_offset - begin), std::byte());
        destroyed_tags.insert({block_tags.front().begin, block_tags.back().end});
      }
    }
  }
  disk.restore_snapshot(image);
  return destroyed_tags;
}

/// Sends the messages of `tags` in commits of `batch_size`.
void send_batches(Deployment& deployment, Interval tags, std::uint64_t batch_size,
                  const std::function<void(Duration)>& run_for) {
  for (std::uint64_t tag = tags.begin; tag < tags.end; tag += batch_size) {
    deployment.send_messages(tag, batch_size);
    run_for(50ms);
  }
}

void consume_held_messages(Deployment& deployment, Interval tags) {
  for (auto& delivery : deployment.held) {
    if (delivery->tag >= tags.begin && delivery->tag < tags.end) {
      delivery->settle(Settlement::needs_receipt, Verdict::consumed);
      deployment.receiver.settle_message(std::move(delivery));
    }
  }
  std::erase(deployment.held, nullptr);
}

/// The parameter is whether the receiver restarts too, so that only its store has fingerprints.
class DestroyedRecordTest : public testing::TestWithParam<bool> {
 protected:
  /// The receiver gets `received_count` of `sent_count` messages. After the sender's power loss,
  /// the application consumes those below `consumed_end_tag_`.
  void miss_outcomes(std::uint64_t received_count, std::uint64_t sent_count,
                     std::uint64_t batch_size) {
    const auto run_for = std::bind_front(&Deployment::run_for, &deployment_);
    run_for(1s);
    deployment_.is_holding = true;
    send_batches(deployment_, {0, received_count}, batch_size, run_for);
    run_for(3s);
    ASSERT_EQ(deployment_.held.size(), received_count);
    Fabric& fabric = deployment_.environment.get_fabric();
    fabric.set_filter([](const Flow& /*flow*/) { return std::nullopt; });
    send_batches(deployment_, {received_count, sent_count}, batch_size, run_for);
    deployment_.sender.kill_process();
    deployment_.sender.get_disk().lose_power();
    consume_held_messages(deployment_, {0, consumed_end_tag_});
    run_for(1s);
    if (GetParam()) {
      deployment_.receiver.kill_process();
      ASSERT_TRUE(deployment_.receiver.start_process());
    }
    deployment_.is_holding = false;
    fabric.set_filter({});
  }

  void destroy_and_restart(BlockKind kind, Interval tags) {
    destroyed_tags_ = destroy_blocks(deployment_.sender.get_disk(), kind, tags);
    ASSERT_FALSE(destroyed_tags_.empty());
    ASSERT_GT(destroyed_tags_.front().begin, 0U);
    ASSERT_TRUE(deployment_.sender.start_process());
    deployment_.run_for(10s);
  }

  void expect_intact_messages_delivered() {
    std::uint64_t undelivered_count = 0;
    for (const auto& [tag, id] : deployment_.ids) {
      ASSERT_EQ(deployment_.outcomes.contains(tag), !destroyed_tags_.contains(tag)) << tag;
      if (!destroyed_tags_.contains(tag)) {
        ASSERT_EQ(deployment_.flags[tag].size(), 1U) << tag;
        undelivered_count += deployment_.outcomes.at(tag) == Outcome::delivered ? 0 : 1;
      }
    }
    EXPECT_EQ(undelivered_count, 0U);
  }

  Deployment deployment_{{.durable = true, .gateways = {{.paths = {make_path(20ms, 1000)}}}}};
  std::uint64_t consumed_end_tag_ = UINT64_MAX;
  IntervalSet destroyed_tags_;
};

TEST_P(DestroyedRecordTest, LaterSegmentCostsNoOutcome) {
  miss_outcomes(8000, 9000, 100);
  destroy_and_restart(BlockKind::segment, {7999, 8000});
  expect_intact_messages_delivered();
}

TEST_P(DestroyedRecordTest, LaterSegmentsCostNoOutcome) {
  miss_outcomes(8000, 9000, 100);
  destroy_and_restart(BlockKind::segment, {3000, 9000});
  expect_intact_messages_delivered();
}

TEST_P(DestroyedRecordTest, LargeCommitCostsNoOutcome) {
  deployment_.payload_size = 10;
  consumed_end_tag_ = 1100;
  miss_outcomes(1500, 2000, 500);
  destroy_and_restart(BlockKind::changes, {1499, 1500});
  expect_intact_messages_delivered();
}

TEST_P(DestroyedRecordTest, SeveralSmallCommitsCostNoOutcome) {
  deployment_.payload_size = 10;
  miss_outcomes(300, 330, 10);
  destroy_and_restart(BlockKind::changes, {260, 320});
  expect_intact_messages_delivered();
}

INSTANTIATE_TEST_SUITE_P(ReceiverRestarts, DestroyedRecordTest, testing::Bool());

/// The discarded run and the reverted one share 400 pending messages, and then each stores its own.
class DestroyedRevertTest : public RevertTest {
 protected:
  static constexpr Interval kSharedTags{100, 500};
  static constexpr Interval kDiscardedTags{1000, 1200};
  static constexpr Interval kRevertedTags{2000, 2400};
  /// So few that the receiver has no sample among them.
  static constexpr Interval kIntactTags{2000, 2002};

  /// The reverted run is killed before it hears from the receiver. Damage destroys the commits of
  /// its messages from `kIntactTags.end` to `destroyed_end_tag`.
  void store_both_histories(std::uint64_t destroyed_end_tag) {
    const auto run_both = [this](Duration duration) { run_for(duration); };
    run_before_snapshot([](Deployment& deployment) {
      deployment.is_holding = true;
      deployment.payload_size = 10;
      send_batches(deployment, kSharedTags, 100,
                   std::bind_front(&Deployment::run_for, &deployment));
    });
    send_batches(original_, kDiscardedTags, 100, run_both);
    run_for(1s);
    is_link_up_ = false;
    revert_sender();
    send_batches(*sending_, kIntactTags, 2, run_both);
    send_batches(*sending_, {kIntactTags.end, kRevertedTags.end + 2}, 100, run_both);
    sending_->sender.kill_process();
    destroy_blocks(sending_->sender.get_disk(), BlockKind::changes,
                   {kIntactTags.end, destroyed_end_tag});
    is_link_up_ = true;
  }

  void finish_run() {
    original_.is_holding = false;
    run_for(10s);
    expect_true_outcomes(kSharedTags.begin, kSharedTags.end - kSharedTags.begin);
    expect_true_outcomes(kIntactTags.begin, kIntactTags.end - kIntactTags.begin);
  }
};

TEST_P(DestroyedRevertTest, CopiedFingerprintsProveNoMessageOfTheDiscardedRun) {
  store_both_histories(kIntactTags.end + 1);
  consume_held_messages(original_, {0, kDiscardedTags.end});
  ASSERT_TRUE(sending_->sender.start_process());
  finish_run();
}

TEST_P(DestroyedRevertTest, MessagesAreUnknownIfTheCopiesAreDestroyedToo) {
  store_both_histories(kIntactTags.end + 300);
  consume_held_messages(original_, {0, kDiscardedTags.end});
  ASSERT_TRUE(sending_->sender.start_process());
  finish_run();
  EXPECT_EQ(sending_->outcomes.at(kIntactTags.begin), Outcome::unknown);
}

TEST_P(DestroyedRevertTest, VerdictOfADestroyedMessageProvesNoEarlierOne) {
  store_both_histories(kIntactTags.end + 300);
  consume_held_messages(original_, {kDiscardedTags.begin + 2, kDiscardedTags.end});
  ASSERT_TRUE(sending_->sender.start_process());
  run_for(5s);
  restart_sender();
  run_for(5s);
  finish_run();
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, DestroyedRevertTest, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
