// A sender's core with a directory outbox on a fake disk, and outcomes from no receiver.
#include "sender/messages/outbox_scheduler.hpp"

#include <numeric>
#include <source_location>

#include "lab/fake_disk/fake_disk.hpp"
#include "sender/sender_core.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint64_t kSendBuffer = 64_KiB;
constexpr std::chrono::system_clock::time_point kWallTime{1000s};

class OutboxSchedulerTest : public ::testing::Test, private ClientHandshakeFactory {
 protected:
  void SetUp() override { start_sender(); }

  void start_sender(std::size_t connection_count = 1) {
    core_.reset();
    store_.reset();
    OpenedOutbox outbox = require_value(open_directory_outbox(
        disk_, random_, "/outbox", {.min_checkpoint_offset = 64_KiB, .retained_file_size = 128_KiB},
        32_KiB));
    store_ = std::move(outbox.store);
    core_ =
        std::make_unique<SenderCore>(SenderConfig{.max_message_size = kSendBuffer,
                                                  .recovered_outbox = outbox.recovered,
                                                  .max_outbox_size = max_outbox_size_,
                                                  .read_wall_clock = [this] { return wall_time_; },
                                                  .start_time = now_ - opening_time_,
                                                  .start_wall_time = wall_time_ - opening_time_},
                                     random_, static_cast<ClientHandshakeFactory&>(*this));
    for (std::size_t index = 0; index < connection_count; ++index) {
      require_value(core_->add_connection(
          now_, {.receivers = {{fmt::format("agg{}", index)}}, .send_buffer = kSendBuffer}));
    }
  }

  MessageLedger& get_ledger(std::uint32_t index = 0) {
    return core_->get_outbox().get_ledger(index);
  }

  Result<MessageId> submit_message(std::size_t size, std::uint32_t index = 0) {
    const StoredMessage message =
        make_message(get_ledger(index).get_progress().next_sequence, size);
    return core_->submit_message(now_, index, message.payload, {message.tag, false});
  }

  void store_messages(std::size_t count, std::size_t size) {
    for (; count != 0; --count) {
      require_value(submit_message(size));
      execute_requests();
    }
  }

  /// Lets `interval` pass, and executes what is due then.
  void execute_requests(Duration interval = {}) {
    now_ += interval;
    while (const OutboxRequest* request = core_->take_outbox_request(now_)) {
      core_->handle_outbox_response(now_, execute_request(*store_, *request));
    }
  }

  /// Consumes what is in the window from `first_sequence` on, and checks the payloads.
  void consume_window(std::uint64_t first_sequence = 0) {
    SendQueue& queue = get_ledger().get_queue();
    const Interval sequences{first_sequence, queue.get_stored_sequence()};
    queue.visit_pending_messages(sequences, [](const OutgoingMessage& message) {
      EXPECT_TRUE(std::ranges::equal(message.payload.bytes,
                                     make_message(message.sequence, message.size).payload.bytes));
    });
    EXPECT_LE(get_ledger().get_statistics(now_).buffered_bytes, kSendBuffer);
    get_ledger().apply_outcomes(now_, {sequences});
  }

  /// Acknowledges them too.
  std::vector<Completion::Data> take_completions() {
    std::vector<Completion::Data> completions;
    core_->take_completions(completions);
    for (const Completion::Data& completion : completions) {
      core_->acknowledge_outcome(now_, completion.connection_index, completion.id.sequence);
    }
    return completions;
  }

  /// Returns the tags of the completions.
  std::vector<std::uint64_t> drain_outbox() {
    std::vector<std::uint64_t> tags;
    for (int round = 0; round < 500; ++round) {
      execute_requests(50ms);
      consume_window();
      std::ranges::transform(take_completions(), std::back_inserter(tags), &Completion::Data::tag);
    }
    return tags;
  }

  static std::vector<std::uint64_t> list_tags(std::uint64_t count) {
    std::vector<std::uint64_t> tags(count);
    std::iota(tags.begin(), tags.end(), 100);
    return tags;
  }

  std::vector<EventKind> take_storage_events() {
    std::vector<Event> events;
    core_->take_events(events);
    std::vector<EventKind> kinds;
    std::ranges::transform(events, std::back_inserter(kinds), &Event::kind);
    std::erase(kinds, EventKind::stored);
    return kinds;
  }

  void fill_disk() { disk_.set_faults({.capacity = disk_.get_used_bytes()}); }

  void close_sender() {
    TransmitQueue output;
    core_->close(now_, output);
  }

  lab::FakeDisk disk_{1};
  SystemRandom random_;
  Instant now_{1000s};
  WallTime wall_time_ = kWallTime;
  Duration opening_time_{};
  std::uint64_t max_outbox_size_ = 1024_MiB;
  std::unique_ptr<OutboxStore> store_;
  std::unique_ptr<SenderCore> core_;

 private:
  std::unique_ptr<ClientHandshake> start_handshake(Instant /*now*/, const std::string& /*name*/,
                                                   std::vector<Route> /*routes*/,
                                                   std::vector<std::byte> /*request*/) override {
    return nullptr;
  }
};

TEST_F(OutboxSchedulerTest, DrainsABacklogThroughItsWindowAndFreesTheSpace) {
  store_messages(1000, 3000);
  EXPECT_GT(disk_.get_used_bytes(), 3'000'000U);
  disk_.lose_power();
  start_sender();
  EXPECT_EQ(core_->get_recovered_state(0).pending_tags, list_tags(1000));
  EXPECT_EQ(drain_outbox(), list_tags(1000));
  EXPECT_LE(disk_.get_used_bytes(), 2 * 128_KiB);
}

TEST_F(OutboxSchedulerTest, ReloadingPayloadsReportsNoDamageForARecoveredWithdrawal) {
  store_messages(2, 20_KiB);
  get_ledger().withdraw_message(require_value(submit_message(100)).sequence);
  store_messages(1, 30_KiB);
  start_sender();
  execute_requests();
  // The receiver acknowledges two payloads, so the sender frees them to load the last one.
  SendQueue& queue = get_ledger().get_queue();
  queue.mark_acked({0, queue.get_position(2)});
  queue.set_throttled(true);
  execute_requests();
  ASSERT_TRUE(queue.get_message(1).is_unloaded);
  ASSERT_EQ(queue.get_next_sequence(), 4U);
  // Reloading both needs room, so the sender unloads the withdrawn and the last message.
  queue.set_throttled(false);
  queue.end_session(false);
  execute_requests();
  ASSERT_FALSE(queue.get_message(1).is_unloaded);
  ASSERT_TRUE(queue.get_message(3).is_unloaded);
  EXPECT_THAT(take_storage_events(), IsEmpty());
}

TEST_F(OutboxSchedulerTest, KeepsOutcomesThatArriveBeforeTheirMessagesAreRead) {
  store_messages(200, 3000);
  get_ledger().apply_outcomes(now_, {{0, 150}});
  get_ledger().apply_outcomes(now_, {{150, 151}, Verdict::rejected, 7, "bad"});
  get_ledger().apply_outcomes(now_, {{100, 199}});
  EXPECT_EQ(get_ledger().get_confirmed_sequences().find_absent(0), 199U);
  std::vector<Completion::Data> completions;
  for (int round = 0; round < 100; ++round) {
    execute_requests();
    std::ranges::move(take_completions(), std::back_inserter(completions));
  }
  ASSERT_EQ(completions.size(), 199U);
  for (const Completion::Data& completion : completions) {
    EXPECT_EQ(completion.outcome, completion.tag == 250 ? Outcome::rejected : Outcome::delivered);
  }
}

TEST_F(OutboxSchedulerTest, AHeldMessageKeepsOnlyItsSegmentWhileOthersPassAtAnyDistance) {
  while (get_ledger().get_progress().next_sequence < 70'000) {
    for (int count = 0; count < 200; ++count) {
      require_value(submit_message(8));
    }
    execute_requests();
    consume_window(1);
    execute_requests();
    take_completions();
  }
  EXPECT_EQ(get_ledger().get_statistics(now_).pending_messages, 1U);
  EXPECT_LE(disk_.get_used_bytes(), 512_KiB);
  execute_requests(1s);
  start_sender();
  EXPECT_THAT(drain_outbox(), ElementsAre(100));
}

TEST_F(OutboxSchedulerTest, JournalCopiesTheFingerprintsOfOnlyTheMessagesThatAReceiverCanHave) {
  constexpr std::uint64_t kDrainedCount = 2000;
  constexpr std::uint64_t kLastSequence = kMaxPendingMessages + 2 * kDrainedCount;
  while (get_ledger().get_progress().next_sequence <= kLastSequence + 1000) {
    for (int count = 0; count < 200; ++count) {
      require_value(submit_message(8));
    }
    execute_requests();
  }
  start_sender();
  while (get_ledger().get_progress().completed_sequence < kDrainedCount) {
    consume_window();
    execute_requests();
    take_completions();
  }
  const std::uint64_t first_sequence = get_ledger().get_progress().completed_sequence;
  OutboxRead read{.connection_name = "agg0",
                  .fingerprint_sequences = {
                      first_sequence, first_sequence + kMaxPendingMessages - 1, kLastSequence}};
  auto expected = require_value(store_->read_messages(read)).fingerprints;
  ASSERT_THAT(expected, ::testing::Each(::testing::Pair(::testing::_, ::testing::Ne(0U))));
  expected[kLastSequence] = 0;
  lab::DiskImage image = disk_.take_snapshot();
  std::erase_if(image, [](const auto& file) { return file.first.extension() == ".segment"; });
  disk_.restore_snapshot(image);
  start_sender();
  EXPECT_EQ(require_value(store_->read_messages(read)).fingerprints, expected);
}

TEST_F(OutboxSchedulerTest, FlagsReachMessagesOutsideTheWindow) {
  store_messages(50, 3000);
  const Instant flag_time = now_;
  now_ += 1s;
  store_messages(50, 3000);
  get_ledger().flag_stored_messages(flag_time);
  IntervalSet sequences;
  sequences.insert({80, 82});
  get_ledger().flag_sequences(sequences);
  get_ledger().flag_tags_through(159);
  get_ledger().flag_tags_through(std::nullopt);
  IntervalSet flagged;
  for (int round = 0; round < 20; ++round) {
    get_ledger().get_queue().visit_pending_messages({0, 100}, [&](const OutgoingMessage& message) {
      flagged.insert({message.sequence, message.sequence + (message.may_repeat ? 1 : 0)});
    });
    consume_window();
    execute_requests();
    take_completions();
  }
  EXPECT_THAT(std::vector(flagged.begin(), flagged.end()),
              ElementsAre(Interval{0, 60}, Interval{80, 82}));
}

TEST_F(OutboxSchedulerTest, ItsSizeLimitIsBackPressureThatSparesOtherConnections) {
  max_outbox_size_ = 1_MiB;
  start_sender(2);
  std::uint64_t count = 0;
  for (; submit_message(4_KiB); ++count) {
    execute_requests();
  }
  EXPECT_EQ(count, (1_MiB - 1_MiB / 16 - kSendBuffer) / 4_KiB);
  EXPECT_THAT(submit_message(4_KiB), fails_with(ErrorCode::would_block, "max_size is 1048576"));
  EXPECT_TRUE(submit_message(4_KiB, 1));
  EXPECT_THAT(take_storage_events(), IsEmpty());
  consume_window();
  execute_requests();
  EXPECT_THAT(take_storage_events(), ElementsAre(EventKind::writable));
}

TEST_F(OutboxSchedulerTest, DrainsOnAFullDiskThatStaysFull) {
  for (const std::size_t size : {1, 3000, 50'000}) {
    disk_.restore_snapshot({});
    disk_.set_faults({.capacity = 600_KiB});
    start_sender();
    while (submit_message(size)) {
      execute_requests(10ms);
    }
    EXPECT_THAT(take_storage_events(), ::testing::Contains(EventKind::storage_failed));
    const std::uint64_t stored_count = get_ledger().get_progress().stored_sequence;
    disk_.kill_process();
    // Other programs take all space that the outbox frees.
    disk_.set_faults({.capacity = 0});
    start_sender();
    require_value(submit_message(60'000));
    EXPECT_EQ(drain_outbox(), list_tags(stored_count)) << size;
  }
}

TEST_F(OutboxSchedulerTest, StoresWhatWaitedOnceItsOwnDrainHasFreedSpace) {
  store_messages(100, 3000);
  fill_disk();
  while (submit_message(3000)) {
    execute_requests(10ms);
  }
  EXPECT_EQ(drain_outbox(), list_tags(get_ledger().get_progress().next_sequence));
  EXPECT_FALSE(core_->get_outbox().has_failed());
}

TEST_F(OutboxSchedulerTest, AMessageThatAFullDiskRefusedIsNotDeliveredAndNotRecovered) {
  fill_disk();
  store_messages(1, 60'000);
  close_sender();
  disk_.set_faults({});
  EXPECT_THAT(take_completions(),
              ElementsAre(::testing::Field(&Completion::Data::outcome, Outcome::not_delivered)));
  execute_requests();
  start_sender();
  EXPECT_THAT(core_->get_recovered_state(0).pending_tags, IsEmpty());
}

TEST_F(OutboxSchedulerTest, AMessageWhoseSyncFailedIsErasedBeforeItsOutcome) {
  disk_.set_faults({.sync_failure_probability = 1});
  store_messages(1, 100);
  close_sender();
  disk_.set_faults({});
  EXPECT_THAT(take_completions(), IsEmpty());
  execute_requests();
  EXPECT_THAT(take_completions(),
              ElementsAre(::testing::Field(&Completion::Data::outcome, Outcome::unknown)));
  EXPECT_FALSE(core_->has_outbox_records());
  start_sender();
  EXPECT_THAT(core_->get_recovered_state(0).pending_tags, IsEmpty());
}

TEST_F(OutboxSchedulerTest, AMessageThatAFailingDiskKeepsHasItsOnlyOutcomeAtTheNextStart) {
  disk_.set_faults({.sync_failure_probability = 1});
  require_value(submit_message(100));
  const OutboxRequest* request = core_->take_outbox_request(now_);
  core_->handle_outbox_response(now_, execute_request(*store_, *request));
  close_sender();
  // The disk now refuses every write.
  ASSERT_NE(core_->take_outbox_request(now_), nullptr);
  core_->handle_outbox_response(now_, {.status = Error{ErrorCode::storage, "read-only"}});
  EXPECT_THAT(take_completions(), IsEmpty());
  disk_.set_faults({});
  start_sender();
  EXPECT_THAT(drain_outbox(), ElementsAre(100));
}

TEST_F(OutboxSchedulerTest, ReportsAWriteThatHangsAndCancelsAMessageWithdrawnDuringIt) {
  store_messages(1, 100);
  require_value(submit_message(100));
  const OutboxRequest* request = core_->take_outbox_request(now_);
  now_ = core_->get_outbox().run_timers(now_);
  core_->get_outbox().run_timers(now_);
  EXPECT_THAT(take_storage_events(), ElementsAre(EventKind::storage_failed));
  get_ledger().withdraw_message(1);
  core_->handle_outbox_response(now_, execute_request(*store_, *request));
  EXPECT_THAT(take_storage_events(), ElementsAre(EventKind::storage_recovered));
  EXPECT_TRUE(get_ledger().get_queue().get_message(1).is_cancelled);
  EXPECT_TRUE(get_ledger().get_queue().has_unsent_cancellations());
  execute_requests();
  start_sender();
  EXPECT_THAT(core_->get_recovered_state(0).pending_tags, ElementsAre(100));
  EXPECT_EQ(core_->get_recovered_state(0).last_stored_tag, 100);
  EXPECT_THAT(drain_outbox(), ElementsAre(100));
  EXPECT_EQ(get_ledger().get_progress().completed_sequence, 2U);
}

TEST_F(OutboxSchedulerTest, StoredEventOmitsMessagesWithdrawnBeforeOrDuringTheirSync) {
  for (int count = 0; count < 5; ++count) {
    require_value(submit_message(100));
  }
  get_ledger().withdraw_message(1);
  const OutboxRequest* request = core_->take_outbox_request(now_);
  get_ledger().withdraw_message(3);
  core_->handle_outbox_response(now_, execute_request(*store_, *request));
  execute_requests(1s);
  std::vector<Event> events;
  core_->take_events(events);
  std::vector<SequenceRange> stored_sequences;
  for (const Event& event : events) {
    ASSERT_EQ(event.kind, EventKind::stored);
    std::ranges::transform(event.ranges, std::back_inserter(stored_sequences),
                           &StreamRange::sequences);
  }
  EXPECT_THAT(stored_sequences,
              ElementsAre(SequenceRange{0, 1}, SequenceRange{2, 3}, SequenceRange{4, 5}));
}

TEST_F(OutboxSchedulerTest, LastStoredTagNamesNoCancelledMessageAfterAnyPartOfABatch) {
  for (const std::size_t record_count : {1, 2}) {
    store_messages(1, 100);
    const std::uint64_t sequence = require_value(submit_message(100)).sequence;
    const OutboxRequest* request = core_->take_outbox_request(now_);
    get_ledger().withdraw_message(sequence);
    core_->handle_outbox_response(now_, execute_request(*store_, *request));
    require_success(
        store_->commit_records(core_->take_outbox_request(now_)->records.first(record_count)));
    start_sender();
    const RecoveredState state = core_->get_recovered_state(0);
    EXPECT_THAT(state.pending_tags, testing::Contains(state.last_stored_tag));
  }
}

TEST_F(OutboxSchedulerTest, UnreadableBlockOfASegmentCostsOnlyItsMessageAndOnlyIfItLasts) {
  store_messages(4, 10'000);
  const lab::DiskImage image = disk_.take_snapshot();
  const auto segment = std::ranges::find(image, ".segment",
                                         [](const auto& entry) { return entry.first.extension(); });
  ASSERT_NE(segment, image.end());
  const auto list_damaged_sequences = [&](std::uint64_t offset, std::uint64_t size,
                                          Duration duration) {
    disk_.restore_snapshot(image);
    disk_.set_faults(
        {.unreadable_path = segment->first, .unreadable_offset = offset, .unreadable_size = size});
    start_sender();
    for (; duration > 0s; duration -= 100ms) {
      execute_requests(100ms);
    }
    const std::uint64_t loaded_count = get_ledger().get_queue().get_next_sequence();
    disk_.set_faults({});
    execute_requests(10s);
    std::vector<std::uint64_t> sequences;
    for (std::uint64_t sequence = 0; sequence < 4; ++sequence) {
      if (get_ledger().get_queue().get_message(sequence).payload.bytes.empty()) {
        sequences.push_back(sequence);
      }
    }
    return std::pair(loaded_count, sequences);
  };
  EXPECT_THAT(list_damaged_sequences(13'000, 1, 20s), testing::Pair(1, IsEmpty()));
  EXPECT_THAT(list_damaged_sequences(0, 1_MiB, 100s), testing::Pair(0, IsEmpty()));
  EXPECT_THAT(list_damaged_sequences(0, 4096, 40s), testing::Pair(4, ElementsAre(0)));
  EXPECT_THAT(list_damaged_sequences(13'000, 1, 40s), testing::Pair(4, ElementsAre(1)));
  EXPECT_THAT(take_storage_events(), testing::Contains(EventKind::storage_damaged));
}

TEST_F(OutboxSchedulerTest, ReadOutageOfMostOfASegmentCostsNoMessage) {
  store_messages(4, 10'000);
  const lab::DiskImage image = disk_.take_snapshot();
  const auto segment = std::ranges::find(image, ".segment",
                                         [](const auto& entry) { return entry.first.extension(); });
  ASSERT_NE(segment, image.end());
  disk_.set_faults(
      {.unreadable_path = segment->first, .unreadable_offset = 4096, .unreadable_size = 1_MiB});
  start_sender();
  for (int step = 0; step < 1000; ++step) {
    execute_requests(100ms);
  }
  disk_.set_faults({});
  execute_requests(10s);
  for (std::uint64_t sequence = 0; sequence < 4; ++sequence) {
    EXPECT_EQ(get_ledger().get_queue().get_message(sequence).payload.bytes.size(), 10'000U);
  }
}

TEST_F(OutboxSchedulerTest, MessageThatExpiresAndIsThenWithdrawnLeavesTheWindowOpen) {
  require_value(
      core_->submit_message(now_, 0, make_message(0, 10'000).payload, {.expires_at = kWallTime}));
  get_ledger().expire_messages(now_);
  get_ledger().withdraw_message(0);
  store_messages(1, 100);
  EXPECT_EQ(get_ledger().get_queue().get_stored_sequence(), 2U);
  EXPECT_EQ(get_ledger().get_statistics(now_).buffered_bytes, 2 * kMinMessageCharge);
}

TEST_F(OutboxSchedulerTest, AnyOrderOfExpiryCancellationAndWithdrawalRefundsAMessageOnce) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::set<std::uint64_t> expected_tags;
    const OutboxRequest* request = nullptr;
    for (int step = 0; step < 100 || request != nullptr; ++step) {
      MessageLedger& ledger = get_ledger();
      const std::uint64_t next_sequence = ledger.get_progress().next_sequence;
      const std::uint64_t sequence = next_sequence - 1 - random() % 3;
      const std::uint64_t choice = random() % 10;
      if (choice < 4) {
        SendOptions options{.tag = next_sequence};
        options.expires_at = choice == 0 ? std::optional(kWallTime) : std::nullopt;
        if (core_->submit_message(now_, 0, make_message(0, random() % 12'000).payload, options)) {
          expected_tags.insert(next_sequence);
        }
      } else if (choice == 4) {
        ledger.expire_messages(now_);
      } else if (choice == 5 && expected_tags.contains(sequence)) {
        ledger.cancel_message(now_, sequence);
      } else if (choice == 6 && sequence >= ledger.get_progress().stored_sequence &&
                 expected_tags.erase(sequence) != 0) {
        ledger.withdraw_message(sequence);
      } else if (request == nullptr) {
        request = core_->take_outbox_request(now_ += 1s);
      } else {
        core_->handle_outbox_response(
            now_, random() % 8 == 0 ? OutboxResponse{.status = Error{ErrorCode::storage, "failed"}}
                                    : execute_request(*store_, *request));
        request = nullptr;
      }
      ASSERT_LE(ledger.get_statistics(now_).buffered_bytes, kSendBuffer);
    }
    if (seed % 2 == 0) {
      execute_requests(1s);
      execute_requests(1s);
      start_sender();
    }
    std::vector<std::uint64_t> tags;
    for (int round = 0; round < 50; ++round) {
      execute_requests(1s);
      get_ledger().apply_outcomes(now_, {{0, get_ledger().get_queue().get_stored_sequence()}});
      std::ranges::transform(take_completions(), std::back_inserter(tags), &Completion::Data::tag);
    }
    ASSERT_THAT(tags, testing::UnorderedElementsAreArray(expected_tags));
    ASSERT_EQ(get_ledger().get_statistics(now_).buffered_bytes, 0U);
    ASSERT_EQ(get_ledger().count_pending_messages(), 0U);
  }
}

TEST_F(OutboxSchedulerTest, LostMessagesAreReportedAtEachStartUntilTheEventIsTaken) {
  store_messages(11, 3000);
  lab::DiskImage image = disk_.take_snapshot();
  std::erase_if(image, [](const auto& entry) { return entry.first.extension() == ".segment"; });
  disk_.restore_snapshot(image);
  start_sender();
  ASSERT_THAT(drain_outbox(), IsEmpty());
  start_sender();
  std::vector<Event> events;
  core_->take_events(events);
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].ranges.at(0).sequences, (Interval{0, 11}));
  core_->get_outbox().acknowledge_damage_report(now_);
  execute_requests();
  start_sender();
  EXPECT_THAT(take_storage_events(), IsEmpty());
}

TEST_F(OutboxSchedulerTest, ABacklogLeavesRoomForTheLargerSendBufferOfAnotherConnection) {
  max_outbox_size_ = 1_MiB;
  start_sender();
  require_value(core_->add_connection(now_, {.receivers = {{"other"}}, .send_buffer = 384_KiB}));
  std::array<std::uint64_t, 2> sizes{};
  for (const std::uint32_t index : {0, 1}) {
    for (; submit_message(4_KiB, index); sizes[index] += 4_KiB) {
      execute_requests();
    }
  }
  EXPECT_THAT(sizes, ElementsAre(640_KiB - 1_MiB / 16, 384_KiB));
}

TEST_F(OutboxSchedulerTest, WithdrawnMessagesAreBoundedWhileAWriteHangs) {
  require_value(submit_message(100));
  const OutboxRequest* request = core_->take_outbox_request(now_);
  while (const Result<MessageId> id = submit_message(100)) {
    ASSERT_LT(id->sequence, kMaxPendingMessages);
    get_ledger().withdraw_message(id->sequence);
  }
  core_->handle_outbox_response(now_, execute_request(*store_, *request));
  EXPECT_THAT(take_storage_events(), ElementsAre(EventKind::writable));
}

TEST_F(OutboxSchedulerTest, OutcomesFillTheWindowAgainOnceNoFlushWaits) {
  store_messages(600, 100);
  get_ledger().extend_flush(600, now_ + 50ms);
  for (int round = 0; round < 5; ++round) {
    get_ledger().expire_messages(now_ += 50ms);
    consume_window();
    execute_requests();
  }
  EXPECT_EQ(take_completions().size(), kSendBuffer / kMinMessageCharge);
}

TEST_F(OutboxSchedulerTest, KeepsItsAttachStateAndTellsWhenItIsSynced) {
  const std::vector state(3, std::byte{7});
  get_ledger().store_attach_state(now_, state);
  EXPECT_FALSE(get_ledger().is_attach_state_synced());
  execute_requests();
  EXPECT_TRUE(get_ledger().is_attach_state_synced());
  store_messages(100, 3000);
  start_sender();
  EXPECT_EQ(get_ledger().get_attach_state(), state);
}

class BacklogStatisticsTest : public OutboxSchedulerTest {
 protected:
  void advance_clocks(Duration interval) {
    wall_time_ += interval;
    execute_requests(interval);
  }

  void step_wall_clock(Duration step) {
    wall_time_ += step;
    execute_requests();
  }

  /// The monotonic clock of the next run has another origin.
  void restart_sender(Duration wall_interval, std::size_t connection_count = 1) {
    wall_time_ += wall_interval;
    now_ = Instant(5s);
    start_sender(connection_count);
  }

  void expect_backlog(std::uint64_t message_count, std::uint64_t byte_count, Duration age,
                      const std::source_location& location = std::source_location::current()) {
    const ConnectionStatistics statistics = core_->get_statistics(now_).connections.at(0);
    EXPECT_EQ(std::tuple(statistics.pending_messages, statistics.pending_bytes,
                         to_seconds(statistics.oldest_unconfirmed_age)),
              std::tuple(message_count, byte_count, to_seconds(age)))
        << "line " << location.line();
  }

  void consume_messages(SequenceRange sequences) {
    get_ledger().apply_outcomes(now_, {sequences});
    execute_requests();
  }
};

TEST_F(BacklogStatisticsTest, CoverSegmentsThatArePartlySettledAtARestart) {
  for (int count = 0; count < 10; ++count) {
    store_messages(100, 100);
    advance_clocks(10s);
  }
  consume_messages({0, 150});
  consume_messages({160, 170});
  take_completions();
  advance_clocks(1s);
  expect_backlog(840, 84'000, 91s);
  restart_sender(9s);
  expect_backlog(840, 84'000, 100s);
  advance_clocks(1s);
  consume_messages({150, 200});
  expect_backlog(800, 80'000, 91s);
  drain_outbox();
  expect_backlog(0, 0, 0s);
}

TEST_F(BacklogStatisticsTest, AgeIsThatOfTheNextMessageWhileOutcomesFillTheWindow) {
  store_messages(2, 30_KiB);
  advance_clocks(50s);
  store_messages(1, kSendBuffer);
  restart_sender(10s);
  execute_requests();
  consume_messages({0, 2});
  expect_backlog(1, kSendBuffer, 10s);
}

TEST_F(BacklogStatisticsTest, CancelledMessagesCountUntilTheirOutcomesAndWithdrawnOnesDoNot) {
  const MessageId withdrawn_id = require_value(submit_message(1000));
  get_ledger().withdraw_message(withdrawn_id.sequence);
  advance_clocks(7s);
  store_messages(8, 16_KiB);
  const MessageId late_id = require_value(submit_message(500));
  get_ledger().withdraw_message(late_id.sequence);
  get_ledger().cancel_message(now_, 8);
  advance_clocks(1s);
  expect_backlog(8, 128_KiB, 1s);
  restart_sender(1s);
  execute_requests();
  expect_backlog(8, 128_KiB, 2s);
  store_messages(1, 300);
  for (std::uint64_t sequence = 0; sequence < 10; ++sequence) {
    consume_messages({sequence, sequence + 1});
    take_completions();
    execute_requests();
  }
  expect_backlog(1, 300, 0s);
}

TEST_F(BacklogStatisticsTest, CoverANameThatIsNotConnected) {
  store_messages(10, 10_KiB);
  advance_clocks(20s);
  store_messages(10, 10_KiB);
  restart_sender(5s, 0);
  expect_backlog(20, 200_KiB, 25s);
  ASSERT_TRUE(core_->get_outbox().remove_entries(now_, "agg0", 12));
  execute_requests();
  expect_backlog(8, 80_KiB, 5s);
}

TEST_F(BacklogStatisticsTest, StepsOfTheWallClockDuringARunChangeNoAge) {
  store_messages(1, 100);
  Duration age{};
  for (const Duration step : {Duration(std::chrono::years(57)), Duration(-48h), Duration(2h)}) {
    advance_clocks(10s);
    step_wall_clock(step);
    expect_backlog(1, 100, age += 10s);
    restart_sender(3s);
    expect_backlog(1, 100, age += 3s);
  }
}

TEST_F(BacklogStatisticsTest, TheTimeThatAnOpeningTakesCountsOnce) {
  store_messages(1, 100);
  opening_time_ = 300ms;
  restart_sender(3s);
  expect_backlog(1, 100, 3s);
}

TEST_F(BacklogStatisticsTest, ImplausibleDowntimeCountsAsNone) {
  store_messages(1, 100);
  advance_clocks(30s);
  store_messages(1, 100);
  for (const Duration downtime : {Duration(-900s), Duration(std::chrono::years(57))}) {
    restart_sender(downtime);
    expect_backlog(2, 200, 30s);
    execute_requests();
  }
  restart_sender(4s);
  expect_backlog(2, 200, 34s);
}

TEST_F(BacklogStatisticsTest, MessagesWithoutASubmitTimeAgeFromTheirFirstOpening) {
  const Records records = {{"agg0", StreamStart{{1}, 0}}, {"agg0", make_message(0, 100)}};
  ASSERT_TRUE(store_->commit_records(records));
  restart_sender(1h);
  advance_clocks(0s);
  expect_backlog(1, 100, 0s);
  restart_sender(1min);
  expect_backlog(1, 100, 1min);
}

}  // namespace
}  // namespace pullwire
