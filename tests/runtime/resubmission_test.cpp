// Flags and reports for a gateway that has lost messages which it had sent.
#include <numeric>

#include "crypto/system_random.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "store/receipts/store_requests.hpp"
#include "store/receipts/verdict_pages.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Tags = std::vector<std::uint64_t>;

/// A sender that has attached.
struct Gateway {
  Gateway(Outbox outbox, const Receiver& receiver)
      : sender(open_sender({.outbox = std::move(outbox), .explicit_acknowledgement = true})),
        connection(connect_sender(sender, receiver.get_addresses())) {
    wait_until([&] {
      std::ranges::move(sender.poll_events(), std::back_inserter(events));
      return has_event(EventKind::connected);
    });
  }

  bool has_event(EventKind kind) const {
    return std::ranges::count(events, kind, &Event::kind) != 0;
  }
  std::vector<SettledTags> get_settled_tags() const {
    const auto event = std::ranges::find(events, EventKind::outbox_behind, &Event::kind);
    return event == events.end() ? std::vector<SettledTags>() : event->settled_tags;
  }

  Sender sender;
  Connection connection;
  std::vector<Event> events;
};

class ResubmissionTest : public testing::Test {
 protected:
  ResubmissionTest() { restart_receiver("receipts"); }

  void restart_receiver(const std::string& store_name) {
    receiver_.reset();
    receiver_ = open_receiver(
        {.listen = {get_private_address()},
         .receipts = unwrap_result(ReceiptStore::in_directory(get_path(store_name)))});
  }
  std::filesystem::path get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }
  Outbox make_outbox(const std::string& directory_name, const std::string& name = {}) const {
    Outbox outbox = Outbox::in_directory(get_path(directory_name));
    outbox.name = name;
    return outbox;
  }

  /// Stores `tags` without a receiver.
  static void store_batches(const Outbox& outbox, const Tags& tags) {
    Sender sender = open_sender({.outbox = outbox});
    std::string unused_address = get_private_address();
    ++unused_address.back();
    Connection connection = connect_sender(sender, {unused_address});
    for (const std::uint64_t tag : tags) {
      send_message(connection, tag);
    }
  }

  /// Delivers `tags` in one start of a gateway, and returns those that arrived flagged.
  Tags deliver_batches(const Outbox& outbox, const Tags& tags) {
    Gateway gateway(outbox, *receiver_);
    Tags flagged_tags;
    for (const std::uint64_t tag : tags) {
      send_message(gateway.connection, tag);
      Message message = receive_message(*receiver_);
      if (message.redelivered()) {
        flagged_tags.push_back(message.tag());
      }
      message.consume();
      expect_delivered(gateway.sender, 1);
    }
    return flagged_tags;
  }

  TemporaryDirectory directory_;
  std::optional<Receiver> receiver_;
  const Outbox spool_ = Outbox::in_memory("spool");
};

TEST_F(ResubmissionTest, HeldBatchIsFlaggedAfterBothEndsHaveStopped) {
  {
    Gateway gateway(spool_, *receiver_);
    send_message(gateway.connection, 7);
    receive_message(*receiver_).release(1h);
  }
  restart_receiver("receipts");
  EXPECT_THAT(deliver_batches(spool_, {7, 8}), ElementsAre(7));
}

TEST_F(ResubmissionTest, FlagsOutlastACrashLoop) {
  deliver_batches(spool_, {1, 29, 30});
  for (std::uint64_t tag = 1; tag <= 18; ++tag) {
    deliver_batches(spool_, {tag});
  }
  EXPECT_THAT(deliver_batches(spool_, {29, 30, 31}), ElementsAre(29, 30));
}

TEST_F(ResubmissionTest, TagZeroCountsOnlyInTheFirstMessage) {
  EXPECT_THAT(deliver_batches(spool_, {0, 0}), IsEmpty());
  EXPECT_THAT(deliver_batches(spool_, {0, 0, 0}), ElementsAre(0));
}

TEST_F(ResubmissionTest, UnnamedOutboxesFlagOnlyCommonTags) {
  deliver_batches(Outbox::in_memory(), {100, UINT64_MAX});
  EXPECT_THAT(deliver_batches(Outbox::in_memory(), {1, 99, UINT64_MAX}), ElementsAre(UINT64_MAX));
  EXPECT_THAT(deliver_batches(spool_, {100}), IsEmpty());
}

TEST_F(ResubmissionTest, ManyStartsOfAnotherProgramFlagNoUnusedTag) {
  deliver_batches(Outbox::in_memory(), {1});
  for (std::uint64_t tag = 1000; tag < 1020; ++tag) {
    deliver_batches(Outbox::in_memory(), {tag});
  }
  EXPECT_THAT(deliver_batches(Outbox::in_memory(), {1, 2, 1000}), ElementsAre(1, 1000));
}

TEST_F(ResubmissionTest, BackupThatIsNamedAtItsRestoreIsBehind) {
  deliver_batches(make_outbox("outbox"), {1});
  std::filesystem::copy(get_path("outbox"), get_path("backup"));
  deliver_batches(make_outbox("outbox"), {2});
  EXPECT_TRUE(
      Gateway(make_outbox("backup", "main"), *receiver_).has_event(EventKind::outbox_behind));
  EXPECT_THAT(deliver_batches(make_outbox("backup", "main"), {2, 3}), ElementsAre(2));
}

TEST_F(ResubmissionTest, WipedOutboxGetsTheTagsOfAReceiverThatItReachesLater) {
  Receiver other = open_receiver({.credentials = issue_credentials("other.test")});
  for (const char* name : {"lost", "empty"}) {
    Sender sender = open_sender({.outbox = make_outbox(name)});
    Connection connection =
        unwrap_result(sender.connect({.name = "other.test", .addresses = other.get_addresses()}));
    send_message(connection, 1);
    consume_messages(other, 1, 2, true);
    expect_delivered(sender, 1);
  }
  deliver_batches(make_outbox("lost"), {20});
  EXPECT_EQ(Gateway(make_outbox("empty"), *receiver_).get_settled_tags().size(), 1U);
}

TEST_F(ResubmissionTest, SettledTagsDoNotCoverAnExpiredBatch) {
  {
    Gateway gateway(spool_, *receiver_);
    send_message(gateway.connection, 1);
    const SendOptions expired{.tag = 2, .expires_at = std::chrono::system_clock::now() - 1s};
    ASSERT_THAT(gateway.connection.send(make_payload(2, 1), expired, kTestTimeout), IsOk());
    std::vector<Message> messages;
    messages.push_back(receive_message(*receiver_));
    for (const std::uint64_t tag : {3, 4, 5}) {
      send_message(gateway.connection, tag);
      messages.push_back(receive_message(*receiver_));
    }
    Message::consume_all(messages);
    collect_completions(gateway.sender, 5);
  }
  const SettledTags tags = Gateway(spool_, *receiver_).get_settled_tags().at(0);
  EXPECT_EQ(tags.through_tag, 1U);
  EXPECT_THAT(tags.later_tags, ElementsAre(3, 4, 5));
}

class SettledTagsTest : public ResubmissionTest {
 protected:
  /// Delivers `tags` after an expired batch. Returns the `outbox_behind` of an empty outbox, at its
  /// second start, so that the report has been stored and recovered.
  Event report_after_expiry(const Tags& tags) {
    {
      Gateway gateway(make_outbox("outbox", "main"), *receiver_);
      const SendOptions expired{.tag = 1, .expires_at = std::chrono::system_clock::now() - 1s};
      EXPECT_THAT(gateway.connection.send(make_payload(1, 1), expired, kTestTimeout), IsOk());
      for (const std::uint64_t tag : tags) {
        wait_until([&] {
          return static_cast<bool>(gateway.connection.try_send(make_payload(tag, 1), {.tag = tag}));
        });
      }
      for (std::size_t index = 0; index < tags.size(); ++index) {
        receive_message(*receiver_).consume();
      }
      collect_completions(gateway.sender, tags.size() + 1);
    }
    deliver_batches(make_outbox("empty", "main"), {});
    const Gateway gateway(make_outbox("empty", "main"), *receiver_);
    return gateway.events.at(0);
  }
};

TEST_F(SettledTagsTest, BatchThatWasRejectedForAHeaderIsListed) {
  {
    Gateway gateway(make_outbox("outbox", "main"), *receiver_);
    const SendOptions expired{.tag = 1, .expires_at = std::chrono::system_clock::now() - 1s};
    ASSERT_THAT(gateway.connection.send(make_payload(1, 1), expired, kTestTimeout), IsOk());
    const std::vector<Header> headers = {{"unknown", "1", true}};
    ASSERT_THAT(gateway.connection.send(make_payload(2, 1), {.tag = 2, .headers = headers}),
                IsOk());
    send_message(gateway.connection, 3);
    receive_message(*receiver_).consume();
    collect_completions(gateway.sender, 3);
  }
  const Gateway gateway(make_outbox("empty", "main"), *receiver_);
  EXPECT_THAT(gateway.get_settled_tags().at(0).later_tags, ElementsAre(2, 3));
}

TEST_F(SettledTagsTest, EveryTagAfterAnExpiredBatchIsListed) {
  Tags tags;
  for (std::uint64_t index = 0; index < 3000; ++index) {
    tags.push_back(2 + 3 * index + index / 100);
  }
  const Event event = report_after_expiry(tags);
  EXPECT_EQ(event.settled_tags.at(0).through_tag, std::nullopt);
  EXPECT_EQ(event.settled_tags.at(0).later_tags, tags);
  EXPECT_FALSE(event.error);
}

TEST_F(SettledTagsTest, ListThatExceedsItsLimitComesWithAnError) {
  Tags tags;
  for (std::uint64_t index = 0; index < 2100; ++index) {
    tags.push_back(2 + index * index);
  }
  const Event event = report_after_expiry(tags);
  tags.resize(2048);
  EXPECT_EQ(event.settled_tags.at(0).later_tags, tags);
  EXPECT_EQ(event.error.value_or(Error{ErrorCode::closed}).code, ErrorCode::limit_exceeded);
}

TEST_F(SettledTagsTest, BothEndsGetAnErrorAboveTheirTagCounts) {
  constexpr std::uint64_t kTagCount = (1U << 20U) + 1;
  {
    const auto store = unwrap_result(ReceiptStore::in_directory(get_path("filled")));
    const ConnectionKey key{kSenderName, "main", kReceiverName};
    const StreamId stream_id{{1}};
    const AttachOperation attach{key, {.streams = {{stream_id, {0, kMaxCounter}}}}};
    // Sequence 0 was cancelled, and each other one is its own tag.
    StreamWrite::Entry entry{{{1, kTagCount + 1}}, kTagCount, kTagCount, Tags(kTagCount - 1)};
    std::iota(entry.earlier_tags.begin(), entry.earlier_tags.end(), 1);
    const WriteOperation write{
        key,
        unwrap_result(attach_connections(*store, {&attach, 1}))[0]->ownership,
        {{.stream_id = stream_id, .entries = {{{{0, 1}, Verdict::cancelled}}, std::move(entry)}}}};
    ASSERT_THAT(write_receipts(*store, {&write, 1}), IsOk());
  }
  restart_receiver("filled");
  const Gateway gateway(make_outbox("empty", "main"), *receiver_);
  const std::array events{gateway.events.at(0),
                          wait_for_event(*receiver_, EventKind::outbox_behind)};
  EXPECT_EQ(events[0].settled_tags.at(0).later_tags.size(), kTagCount - 1);
  EXPECT_EQ(events[1].settled_tags.at(0).later_tags.size(), kMaxLaterTags);
  for (const Event& event : events) {
    EXPECT_EQ(event.error.value_or(Error{ErrorCode::closed}).code, ErrorCode::limit_exceeded);
  }
}

TEST_F(ResubmissionTest, RestoredBacklogGetsItsOutcomesOverSeveralAttaches) {
  constexpr std::size_t kMessageCount = 2 * kMaxPagedRunCount;
  {
    Gateway gateway(make_outbox("outbox"), *receiver_);
    for (std::uint64_t tag = 1; tag < kMessageCount; ++tag) {
      wait_until([&] {
        return static_cast<bool>(gateway.connection.try_send(make_payload(tag, 1), {.tag = tag}));
      });
    }
    send_message(gateway.connection, kMessageCount);
  }
  std::filesystem::copy(get_path("outbox"), get_path("backup"),
                        std::filesystem::copy_options::recursive);
  {
    Gateway gateway(make_outbox("outbox"), *receiver_);
    // Each batch becomes a verdict page.
    constexpr std::size_t kBatchSize = 1024;
    for (std::size_t count = 1; count <= kMessageCount; ++count) {
      receive_message(*receiver_).reject(7, "bad");
      if (count % kBatchSize == 0) {
        collect_completions(gateway.sender, kBatchSize);
      }
    }
  }
  Gateway gateway(make_outbox("backup"), *receiver_);
  for (const Completion& completion : collect_completions(gateway.sender, kMessageCount)) {
    ASSERT_EQ(completion.outcome(), Outcome::rejected) << completion.tag();
  }
  EXPECT_FALSE(receiver_->receive(0s));
}

TEST_F(ResubmissionTest, IntactUnnamedOutboxGetsNoTagsOfAnother) {
  deliver_batches(make_outbox("first"), {1});
  deliver_batches(make_outbox("second"), {100});
  for (const SettledTags& tags : Gateway(make_outbox("first"), *receiver_).get_settled_tags()) {
    EXPECT_EQ(tags.through_tag, 1U);
  }
  EXPECT_EQ(Gateway(make_outbox("empty"), *receiver_).get_settled_tags().size(), 2U);
}

TEST_F(ResubmissionTest, EveryRestoreOfOneBackupIsReported) {
  store_batches(make_outbox("backup", "main"), {1});
  deliver_batches(make_outbox("empty", "main"), {1, 2});
  for (const char* name : {"first", "second"}) {
    std::filesystem::copy(get_path("backup"), get_path(name));
    Gateway gateway(make_outbox(name, "main"), *receiver_);
    EXPECT_TRUE(gateway.has_event(EventKind::outbox_behind)) << name;
    wait_until([&] {
      if (std::optional<Message> message = receiver_->receive(0s)) {
        message->consume();
      }
      return !gateway.sender.poll_completions(0s).empty();
    });
  }
}

TEST_F(ResubmissionTest, BackupWithoutAStreamFromBeforeAnUpgradeIsReported) {
  {
    const auto store = unwrap_result(ReceiptStore::in_directory(get_path("migrated")));
    const LegacyReceipt receipt{kSenderName, StreamId{{1}}, 1, {0, 20}, Verdict::consumed, 20};
    ASSERT_THAT(import_legacy_receipts(*store, {&receipt, 1}), IsOk());
    // This is all that an attach of wire version 3 left in an outbox.
    const OutboxRecord record{kReceiverName, StoredReceiptStoreId{store->get_id()}};
    SystemRandom random;
    ASSERT_THAT(
        unwrap_result(open_directory_outbox(get_posix_file_system(), random, get_path("outbox")))
            .store->commit_records({&record, 1}),
        IsOk());
  }
  restart_receiver("migrated");
  EXPECT_EQ(Gateway(make_outbox("outbox"), *receiver_).get_settled_tags().size(), 1U);
}

TEST_F(ResubmissionTest, WipeJustAfterNamingIsReported) {
  deliver_batches(make_outbox("outbox"), {1});
  deliver_batches(make_outbox("outbox", "main"), {});
  EXPECT_EQ(Gateway(make_outbox("empty", "main"), *receiver_).get_settled_tags().size(), 1U);
  EXPECT_THAT(deliver_batches(make_outbox("empty", "main"), {1, 2}), ElementsAre(1));
}

TEST_F(ResubmissionTest, NamingDoesNotRepeatAnAcknowledgedReport) {
  deliver_batches(make_outbox("outbox"), {1});
  std::filesystem::copy(get_path("outbox"), get_path("backup"));
  for (std::uint64_t tag = 2; tag < 15; ++tag) {
    deliver_batches(make_outbox(tag < 13 ? "outbox" : "empty"), {tag});
  }
  {
    Gateway restored(make_outbox("backup"), *receiver_);
    ASSERT_TRUE(restored.has_event(EventKind::outbox_behind));
    restored.sender.acknowledge_reports();
    ASSERT_THAT(restored.sender.close(kTestTimeout), IsOk());
  }
  const Outbox named = make_outbox("backup", "main");
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_FALSE(Gateway(named, *receiver_).has_event(EventKind::outbox_behind));
  }
  deliver_batches(make_outbox("outbox", "main"), {15});
  EXPECT_TRUE(Gateway(named, *receiver_).has_event(EventKind::outbox_behind));
}

TEST_F(ResubmissionTest, OutboxWithPendingMessagesCanBeNamed) {
  store_batches(make_outbox("outbox"), {1});
  std::filesystem::copy(get_path("outbox"), get_path("backup"));
  deliver_batches(make_outbox("outbox"), {});
  {
    Gateway gateway(make_outbox("outbox", "main"), *receiver_);
    consume_messages(*receiver_, 1, 2, true);
    expect_delivered(gateway.sender, 1);
  }
  Gateway restored(make_outbox("backup", "main"), *receiver_);
  expect_delivered(restored.sender, 1);
  EXPECT_FALSE(receiver_->receive(0s));
}

TEST_F(ResubmissionTest, NamingKeepsAnOpenLossReport) {
  deliver_batches(make_outbox("outbox"), {1});
  restart_receiver("empty");
  for (const char* name : {"", "main"}) {
    EXPECT_TRUE(
        Gateway(make_outbox("outbox", name), *receiver_).has_event(EventKind::receipts_lost));
  }
  EXPECT_EQ(receiver_->get_statistics().unacknowledged_reports, 1U);
}

TEST_F(ResubmissionTest, AcknowledgementCoversOnlyPolledReports) {
  deliver_batches(make_outbox("first", "first"), {1});
  deliver_batches(make_outbox("second", "second"), {1});
  restart_receiver("empty");
  const Gateway first(make_outbox("first", "first"), *receiver_);
  wait_for_event(*receiver_, EventKind::receipts_lost);
  const Gateway second(make_outbox("second", "second"), *receiver_);
  receiver_->acknowledge_lost_receipts(kSenderName);
  ASSERT_EQ(receiver_->get_statistics().unacknowledged_reports, 1U);
  wait_for_event(*receiver_, EventKind::receipts_lost);
  receiver_->acknowledge_lost_receipts(kSenderName);
  EXPECT_EQ(receiver_->get_statistics().unacknowledged_reports, 0U);
}

}  // namespace
}  // namespace pullwire
