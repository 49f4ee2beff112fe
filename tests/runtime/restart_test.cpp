// Durable stores, restarts and standby receivers.
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/faulty_store.hpp"
#include "tests/runtime/udp_relay.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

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

  void consume_with_flag(std::uint64_t first_tag, std::uint64_t end_tag, bool is_flagged) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      Message message = receive_message(*receiver_);
      EXPECT_EQ(message.tag(), tag);
      EXPECT_EQ(message.redelivered(), is_flagged) << "tag " << tag;
      EXPECT_TRUE(has_expected_payload(message)) << "tag " << tag;
      message.consume();
    }
  }

  /// Expects each of 30 messages once and in order, from three receivers in turn.
  void consume_across_drains(bool is_durable = false) {
    for (std::uint64_t tag = 0; tag < 30; ++tag) {
      send_message(*connection_, tag, 20_KiB);
    }
    for (std::uint64_t tag = 0; tag < 30; tag += 10) {
      consume_with_flag(tag, tag + 10, is_durable && tag != 0);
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
  // A copy of the outbox may have sent what was stored before the attach, but nothing later.
  consume_with_flag(3, 4, true);
  send_message(*connection_, 4);
  consume_messages(*receiver_, 4, 5);
  expect_delivered(*sender_, 3);
}

TEST_F(RestartTest, DrainedReceiverRestartsWithoutARepeat) {
  consume_across_drains(true);
}

TEST_F(RestartTest, DrainedReceiverFlagsNothingOfAnOutboxInMemory) {
  sender_ = open_sender({.outbox = Outbox::in_memory()});
  connection_ = connect_sender(*sender_, addresses_);
  consume_across_drains();
}

TEST_F(RestartTest, QueuedMessageOfALostOutboxDoesNotFollowItsSuccessors) {
  sender_ = open_sender({.outbox = Outbox::in_memory()});
  connection_ = connect_sender(*sender_, addresses_);
  send_message(*connection_, 0);
  send_message(*connection_, 1);
  // While the application holds one message, the ownership and its queue outlive the sender.
  const Message held = receive_message(*receiver_);
  wait_until([&] { return receiver_->get_statistics().unconsumed_bytes == 2 * 512; });
  sender_ = open_sender({.outbox = Outbox::in_memory()});
  connection_ = connect_sender(*sender_, addresses_);
  wait_for_event(*sender_, EventKind::connected);
  send_message(*connection_, 2);
  const Message next = receive_message(*receiver_);
  EXPECT_EQ(next.tag(), 2);
  EXPECT_FALSE(receiver_->receive(50ms));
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
            FaultyStore::kErrorText);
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

TEST(StoreFaultTest, SlowOwnershipCheckFlagsNothing) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  store->set_blocking_reads(true);
  send_message(pair.connection, 0);
  const std::jthread unblock([&] {
    std::this_thread::sleep_for(500ms);
    store->set_blocking_reads(false);
  });
  consume_messages(pair.receiver, 0, 1);
}

TEST(ApplicationStoreTest, CommittedReceiptSettlesAMessage) {
  const auto store = std::make_shared<FaultyStore>();
  EndpointPair pair({.receipts = store});
  send_message(pair.connection, 0);
  send_message(pair.connection, 1);
  Message settled = receive_message(pair.receiver);
  Message released = receive_message(pair.receiver);
  EXPECT_EQ(settled.epoch(), 1U);
  const std::array receipts = {settled.make_receipt(), released.make_rejection_receipt(5, "no")};
  {
    const auto transaction = unwrap_result(store->begin_transaction(TransactionKind::write));
    EXPECT_THAT(unwrap_result(claim_receipts(*transaction, receipts)),
                testing::Each(ClaimResult::granted));
    ASSERT_THAT(transaction->commit(), IsOk());
  }
  settled.settle_committed(receipts[0]);
  // As after a commit whose result the application did not learn.
  released.release();
  EXPECT_FALSE(pair.receiver.receive(50ms));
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

TEST_F(StandbyTest, FencedPrimaryHandsNothingOverAndConfirmsNothing) {
  send_message(connection_, 0);
  Message held = receive_message(primary_);
  primary_.poll_events();
  send_message(connection_, 1);
  ASSERT_TRUE(is_readable(primary_.get_descriptor(), 60s));
  // Neither receiver can learn of the other until both have the messages.
  store_->set_blocking_reads(true);
  relay_.set_cut(true);
  wait_until([&] { return standby_.get_statistics().unconsumed_bytes == 2 * 512; });
  held.consume();
  store_->set_blocking_reads(false);

  EXPECT_FALSE(primary_.receive(100ms));
  for (std::uint64_t tag = 0; tag < 2; ++tag) {
    Message message = receive_message(standby_);
    EXPECT_EQ(message.tag(), tag);
    EXPECT_TRUE(message.redelivered());
    message.reject(1, "refused by the standby");
  }
  EXPECT_THAT(collect_completions(sender_, 2),
              testing::Each(testing::Property(&Completion::outcome, Outcome::rejected)));
}

}  // namespace
}  // namespace pullwire
