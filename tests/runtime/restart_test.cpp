// Durable stores, restarts and standby receivers.
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/udp_relay.hpp"
#include "tests/support/temporary_directory.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

/// A durable store whose calls can be made to fail.
class FaultyStore final : public ReceiptStore {
 public:
  UniqueId get_id() const override { return inner_->get_id(); }
  bool is_durable() const override { return true; }
  Result<SenderReceipts> attach_sender(const std::string& name, const UniqueId& id) override {
    return is_failing_ ? make_error() : inner_->attach_sender(name, id);
  }
  Result<SenderReceipts> load_sender(const std::string& name) override {
    Result<SenderReceipts> receipts = is_failing_ ? make_error() : inner_->load_sender(name);
    if (has_load_hook_.exchange(false)) {
      load_hook_();
    }
    return receipts;
  }
  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& id) override {
    return is_failing_ ? make_error() : inner_->count_takeovers(id);
  }
  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    return is_failing_ ? make_error() : inner_->commit_receipts(receipts, compactions);
  }
  void set_failing(bool is_failing) { is_failing_ = is_failing; }
  /// The next `load_sender` calls `hook` between its read and its return.
  void set_load_hook(std::function<void()> hook) {
    load_hook_ = std::move(hook);
    has_load_hook_ = true;
  }

 private:
  static Error make_error() { return {ErrorCode::storage, "injected fault"}; }

  std::shared_ptr<ReceiptStore> inner_ = ReceiptStore::in_memory();
  std::atomic<bool> is_failing_ = false;
  std::function<void()> load_hook_;
  std::atomic<bool> has_load_hook_ = false;
};

class RestartTest : public testing::Test {
 protected:
  // Destroys the running receiver first. The port stays the same.
  void start_receiver(const char* store_name = "receipts") {
    receiver_.reset();
    receiver_ = open_receiver({.listen = addresses_,
                               .receipts = unwrap_result(ReceiptStore::in_directory(
                                   directory_.get_path() / store_name))});
  }

  void start_sender(const char* outbox_name = "outbox") {
    sender_.reset();
    sender_ = open_sender({.outbox = Outbox::in_directory(directory_.get_path() / outbox_name)});
    connection_ = connect_sender(*sender_, addresses_);
  }

  /// Expects each of 30 messages once and in order, from three receivers in turn.
  void consume_across_drains(bool may_be_flagged) {
    for (std::uint64_t tag = 0; tag < 30; ++tag) {
      send_message(*connection_, tag, 20_KiB);
    }
    for (std::uint64_t tag = 0; tag < 30; tag += 10) {
      consume_messages(*receiver_, tag, tag + 10, may_be_flagged && tag != 0);
      ASSERT_THAT(receiver_->close(kTestTimeout), IsOk());
      start_receiver();
    }
    expect_delivered(*sender_, 30);
  }

  void SetUp() override {
    start_receiver();
    start_sender();
    // The sender dates the receiver's start from the attach reply, so a late reply flags the
    // messages that were stored before it.
    wait_until([this] { return sender_->get_statistics().connections.at(0).connected; });
  }

  TemporaryDirectory directory_;
  std::vector<std::string> addresses_ = {get_private_address()};
  std::optional<Receiver> receiver_;
  std::optional<Sender> sender_;
  std::optional<Connection> connection_;
};

TEST_F(RestartTest, TrySendReportsStored) {
  const MessageId id = unwrap_result(connection_->try_send(make_payload(0, 10)));
  const Event event = wait_for_event(*sender_, EventKind::stored);
  EXPECT_EQ(event.ranges.at(0).sequences, (SequenceRange{id.sequence, id.sequence + 1}));
}

TEST_F(RestartTest, SenderRecoversMessagesAndUnacknowledgedOutcomes) {
  send_message(*connection_, 0);
  send_message(*connection_, 1);
  consume_messages(*receiver_, 0, 2);
  std::vector<Completion> completions = collect_completions(*sender_, 2);
  ASSERT_THAT(receiver_->close(kTestTimeout), IsOk());
  const MessageId pending_id = send_message(*connection_, 2, 1_MiB);
  EXPECT_THAT(sender_->close(0s), IsError(ErrorCode::timeout, ""));
  completions[0].acknowledge();

  start_sender();
  EXPECT_THAT(sender_->get_recovered_names(), ElementsAre(kReceiverName));
  EXPECT_THAT(connection_->get_recovered_state().pending_tags, ElementsAre(2));
  EXPECT_EQ(connection_->get_recovered_state().last_stored_tag, 2);
  EXPECT_THAT(collect_completions(*sender_, 1),
              ElementsAre(testing::Property(&Completion::tag, 1)));
  send_message(*connection_, 3);
  start_receiver();
  Message recovered = receive_message(*receiver_);
  EXPECT_EQ(recovered.id(), pending_id);
  EXPECT_TRUE(recovered.redelivered());
  EXPECT_TRUE(has_expected_payload(recovered));
  recovered.consume();
  // It was on the disk before this receiver started, so a copy could have sent it to another.
  Message early = receive_message(*receiver_);
  EXPECT_EQ(early.tag(), 3);
  EXPECT_TRUE(early.redelivered());
  early.consume();
  expect_delivered(*sender_, 2);
}

TEST_F(RestartTest, DrainedReceiverRestartsWithoutARepeat) {
  consume_across_drains(true);
}

TEST_F(RestartTest, DrainedReceiverFlagsNothingOfAnOutboxInMemory) {
  sender_ = open_sender({.outbox = Outbox::in_memory()});
  connection_ = connect_sender(*sender_, addresses_);
  consume_across_drains(false);
}

TEST_F(RestartTest, HeldMessageIsFlaggedAfterARestart) {
  const MessageId id = send_message(*connection_, 0);
  const Message held = receive_message(*receiver_);
  start_receiver();
  const Message repeat = receive_message(*receiver_);
  EXPECT_EQ(repeat.id(), id);
  EXPECT_TRUE(repeat.redelivered());
}

TEST_F(RestartTest, LostReceiptsHoldTheSenderUntilAcknowledged) {
  send_message(*connection_, 0);
  consume_messages(*receiver_, 0, 1);
  expect_delivered(*sender_, 1);
  start_receiver("empty");
  send_message(*connection_, 1);
  EXPECT_EQ(wait_for_event(*receiver_, EventKind::receipts_lost).peer_name, kSenderName);
  EXPECT_EQ(wait_for_event(*sender_, EventKind::receipts_lost).ranges.at(0).sequences,
            (SequenceRange{0, 1}));
  EXPECT_FALSE(receiver_->receive(200ms));
  receiver_->acknowledge_lost_receipts(kSenderName);
  EXPECT_EQ(receive_message(*receiver_).tag(), 1);
}

TEST_F(RestartTest, EmptyOutboxLearnsTheSettledTags) {
  send_message(*connection_, 41);
  consume_messages(*receiver_, 41, 42);
  expect_delivered(*sender_, 1);
  start_sender("empty");
  EXPECT_EQ(wait_for_event(*sender_, EventKind::outbox_behind).settled_tags.at(0).through_tag, 41);
  send_message(*connection_, 42);
  consume_messages(*receiver_, 42, 43);
}

TEST(StoreFaultTest, NothingIsConfirmedWhileCommitsFail) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  send_message(pair.connection, 0);
  Message message = receive_message(pair.receiver);
  store->set_failing(true);
  message.consume();
  EXPECT_EQ(wait_for_event(pair.receiver, EventKind::storage_failed).error->message,
            "injected fault");
  EXPECT_THAT(pair.sender.flush(100ms), IsError(ErrorCode::timeout, ""));
  store->set_failing(false);
  wait_for_event(pair.receiver, EventKind::storage_recovered);
  expect_delivered(pair.sender, 1);
}

TEST(StoreFaultTest, RepeatWaitsForAReadableStore) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  send_message(pair.connection, 0);
  Message message = receive_message(pair.receiver);
  store->set_failing(true);
  message.release();
  EXPECT_FALSE(pair.receiver.receive(50ms));
  wait_for_event(pair.receiver, EventKind::storage_failed);
  store->set_failing(false);
  EXPECT_TRUE(receive_message(pair.receiver).redelivered());
}

TEST(StoreFaultTest, ReadThatOutlastsTheLeaseFlagsNothing) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  store->set_load_hook([] { std::this_thread::sleep_for(2 * kOwnerLease); });
  send_message(pair.connection, 0);
  consume_messages(pair.receiver, 0, 1);
}

TEST(ApplicationStoreTest, CommittedReceiptSettlesAMessage) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  Message settled = receive_message(pair.receiver);
  Message released = receive_message(pair.receiver);
  EXPECT_EQ(settled.epoch(), unwrap_result(store->load_sender(kSenderName)).epoch);
  const std::array receipts = {settled.make_receipt(), released.make_rejection_receipt(5, "no")};
  ASSERT_THAT(store->commit_receipts(receipts, {}), IsOk());
  settled.settle_committed(receipts[0]);
  // As after a commit whose result the application did not learn.
  released.release();
  EXPECT_FALSE(pair.receiver.receive(0s));
  const auto completions = collect_completions(pair.sender, 2);
  EXPECT_EQ(completions[0].outcome(), Outcome::delivered);
  EXPECT_EQ(completions[1].rejection_code(), 5);
}

class StandbyTest : public testing::Test {
 protected:
  std::shared_ptr<FaultyStore> store_ = std::make_shared<FaultyStore>();
  Receiver primary_ = open_receiver({.receipts = store_});
  Receiver standby_ =
      open_receiver({.credentials = issue_credentials("standby"), .receipts = store_});
  UdpRelay relay_{primary_.get_addresses()[0]};
  Sender sender_ = open_sender();
  Connection connection_ =
      unwrap_result(sender_.connect({.name = kReceiverName,
                                     .addresses = {relay_.get_address()},
                                     .standbys = {{"standby", standby_.get_addresses()}}}));
};

TEST_F(StandbyTest, StandbyTakesOverFromASilentPrimary) {
  send_message(connection_, 0);
  consume_messages(primary_, 0, 1, true);
  expect_delivered(sender_, 1);
  relay_.set_cut(true);
  send_message(connection_, 1);
  Message message = receive_message(standby_);
  EXPECT_EQ(message.tag(), 1);
  message.consume();
  expect_delivered(sender_, 1);
}

TEST_F(StandbyTest, TakeoverDuringAStoreReadFlagsTheWholeBatch) {
  send_message(connection_, 0);
  Message first = receive_message(primary_);
  primary_.poll_events();
  send_message(connection_, 1);
  ASSERT_TRUE(is_readable(primary_.get_descriptor(), 60s));
  first.release();
  std::vector<Message> taken_over;
  store_->set_load_hook([&] {
    relay_.set_cut(true);
    taken_over.push_back(receive_message(standby_));
    taken_over.push_back(receive_message(standby_));
  });
  const std::vector<Message> batch = primary_.receive_batch(kTestTimeout);
  ASSERT_EQ(taken_over.size(), 2U);
  ASSERT_EQ(batch.size(), 2U);
  EXPECT_TRUE(batch[0].redelivered());
  EXPECT_TRUE(batch[1].redelivered());
}

}  // namespace
}  // namespace pullwire
