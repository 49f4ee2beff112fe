// What a sender learns from its attaches, and what it makes of it.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

class AttachRuntimeTest : public testing::Test {
 protected:
  Sender open_durable_sender(SenderOptions options = {}) {
    options.outbox = Outbox::in_directory(outbox_path_);
    return open_sender(std::move(options));
  }

  /// Runs one start of a gateway that continues after its last stored tag, up to `last_tag`.
  /// Returns the tags that arrived flagged.
  std::vector<std::uint64_t> run_gateway(std::uint64_t last_tag, SenderOptions options = {}) {
    Sender sender = open_durable_sender(std::move(options));
    Connection connection = connect_sender(sender, receiver_.get_addresses());
    // What is stored before the reply of a new owner is flagged whatever its tag.
    wait_until([&] { return sender.get_statistics().connections.at(0).connected; });
    const std::uint64_t first_tag =
        connection.get_recovered_state().last_stored_tag.value_or(0) + 1;
    std::vector<std::uint64_t> flagged_tags;
    for (std::uint64_t tag = first_tag; tag <= last_tag; ++tag) {
      send_message(connection, tag);
      Message message = receive_message(receiver_);
      if (message.redelivered()) {
        flagged_tags.push_back(message.tag());
      }
      message.consume();
      expect_delivered(sender, 1);
    }
    return flagged_tags;
  }

  /// Leaves an outbox that ends at tag 2, and receipts that end at tag 6.
  void restore_old_outbox() {
    const std::filesystem::path backup_path = directory_.get_path() / "backup";
    run_gateway(2);
    std::filesystem::copy(outbox_path_, backup_path);
    run_gateway(6);
    std::filesystem::remove_all(outbox_path_);
    std::filesystem::rename(backup_path, outbox_path_);
  }

  /// Starts a sender, and returns whether it reports `outbox_behind` before it is connected.
  bool start_and_poll(SenderOptions options, const std::function<void(Sender&)>& finish) {
    Sender sender = open_durable_sender(std::move(options));
    connect_sender(sender, receiver_.get_addresses());
    wait_until([&] { return sender.get_statistics().connections.at(0).connected; });
    const bool is_behind =
        std::ranges::count(sender.poll_events(), EventKind::outbox_behind, &Event::kind) != 0;
    finish(sender);
    return is_behind;
  }

  TemporaryDirectory directory_;
  std::filesystem::path outbox_path_ = directory_.get_path() / "outbox";
  Receiver receiver_ = open_receiver();
};

TEST_F(AttachRuntimeTest, ResubmissionsAfterARestoreAreFlaggedAcrossRestarts) {
  restore_old_outbox();
  EXPECT_THAT(run_gateway(4), testing::ElementsAre(3, 4));
  EXPECT_THAT(run_gateway(8), testing::ElementsAre(5, 6));
  EXPECT_EQ(wait_for_event(receiver_, EventKind::outbox_behind).settled_tags.back().through_tag,
            6U);
}

TEST_F(AttachRuntimeTest, TagsThatDoNotIncreaseCauseNoFlag) {
  restore_old_outbox();
  EXPECT_THAT(run_gateway(8, {.increasing_tags = false}), testing::IsEmpty());
}

TEST_F(AttachRuntimeTest, TagsThatDoNotIncreaseAreFlaggedUntilAnExplicitAcknowledgement) {
  const SenderOptions options{.explicit_acknowledgement = true, .increasing_tags = false};
  restore_old_outbox();
  EXPECT_THAT(run_gateway(4, options), testing::ElementsAre(3, 4));
  EXPECT_THAT(run_gateway(7, options), testing::ElementsAre(5, 6, 7));
  EXPECT_TRUE(start_and_poll(options, &Sender::acknowledge_reports));
  EXPECT_THAT(run_gateway(9, options), testing::IsEmpty());
}

TEST_F(AttachRuntimeTest, OutboxBehindComesUntilAFurtherPollAcknowledgesIt) {
  restore_old_outbox();
  // A receipt of the restored outbox removes the evidence from the store.
  run_gateway(3);
  EXPECT_TRUE(start_and_poll({}, [](Sender&) {}));
  EXPECT_TRUE(start_and_poll({}, &Sender::poll_events));
  EXPECT_FALSE(start_and_poll({}, [](Sender&) {}));
}

TEST_F(AttachRuntimeTest, ExplicitAcknowledgementIsNotImpliedByAPoll) {
  restore_old_outbox();
  EXPECT_TRUE(start_and_poll({.explicit_acknowledgement = true}, &Sender::poll_events));
  EXPECT_TRUE(start_and_poll({.explicit_acknowledgement = true}, &Sender::acknowledge_reports));
  EXPECT_FALSE(start_and_poll({.explicit_acknowledgement = true}, [](Sender&) {}));
}

TEST_F(AttachRuntimeTest, DamageReportComesUntilItIsAcknowledged) {
  {
    Sender sender = open_durable_sender();
    Connection connection = connect_sender(sender, {get_private_address()});
    for (std::uint64_t tag = 1; tag <= 600; ++tag) {
      ASSERT_TRUE(connection.try_send(make_payload(tag, 16_KiB), {.tag = tag}));
    }
    ASSERT_TRUE(connection.send(make_payload(601, 1), {.tag = 601}));
  }
  const std::filesystem::directory_iterator files(outbox_path_);
  const auto segment = std::ranges::find(files, ".segment",
                                         [](const auto& file) { return file.path().extension(); });
  ASSERT_TRUE(segment != std::filesystem::directory_iterator());
  std::filesystem::remove(segment->path());
  const auto reports_damage = [&](SenderOptions options,
                                  const std::function<void(Sender&)>& finish) {
    Sender sender = open_durable_sender(std::move(options));
    // `flush` does not wait for messages without records. Until they are settled, as this one
    // shows, each start finds their damage again.
    Connection connection = connect_sender(sender, receiver_.get_addresses());
    send_message(connection, connection.get_recovered_state().last_stored_tag.value_or(0) + 1);
    wait_until([&] {
      for (Message& message : receiver_.receive_batch(1ms)) {
        message.consume();
      }
      for (Completion& completion : sender.poll_completions(0s)) {
        completion.acknowledge();
      }
      return static_cast<bool>(sender.flush(0s));
    });
    const bool has_report =
        std::ranges::count(sender.poll_events(), EventKind::storage_damaged, &Event::kind) != 0;
    finish(sender);
    return has_report;
  };
  EXPECT_TRUE(reports_damage({}, [](Sender&) {}));
  EXPECT_TRUE(reports_damage({.explicit_acknowledgement = true}, &Sender::poll_events));
  EXPECT_TRUE(reports_damage({}, &Sender::poll_events));
  EXPECT_FALSE(reports_damage({}, [](Sender&) {}));
}

TEST_F(AttachRuntimeTest, DiagnosticDoesNotDisconnectTheOutboxOfItsName) {
  Sender sender = open_sender({.outbox = Outbox::in_memory("ledger")});
  Connection connection = connect_sender(sender, receiver_.get_addresses());
  wait_for_event(sender, EventKind::connected);

  Sender doctor = open_sender({.outbox = Outbox::in_memory("ledger")});
  Connection diagnostic = unwrap_result(doctor.connect(
      {.name = kReceiverName, .addresses = receiver_.get_addresses(), .diagnostic = true}));
  wait_for_event(doctor, EventKind::connected);
  EXPECT_THAT(diagnostic.try_send(make_payload(1, 1)),
              IsError(ErrorCode::invalid_argument, "diagnostic"));

  send_message(connection, 1);
  consume_messages(receiver_, 1, 2);
  expect_delivered(sender, 1);
  EXPECT_EQ(sender.get_statistics().connections.at(0).reconnects, 0U);
}

TEST_F(AttachRuntimeTest, OutboxesWithTwoNamesDoNotWaitForEachOther) {
  Sender blue = open_sender({.outbox = Outbox::in_memory("blue")});
  Sender green = open_sender({.outbox = Outbox::in_memory("green")});
  Connection blue_connection = connect_sender(blue, receiver_.get_addresses());
  Connection green_connection = connect_sender(green, receiver_.get_addresses());
  for (Connection* connection : {&blue_connection, &green_connection, &blue_connection}) {
    send_message(*connection, 1);
    consume_messages(receiver_, 1, 2);
  }
  expect_delivered(blue, 2);
  expect_delivered(green, 1);
  EXPECT_EQ(std::ranges::count(green.poll_events(), EventKind::outbox_behind, &Event::kind), 0);
  EXPECT_THAT(try_open_sender({.outbox = Outbox::in_memory("@blue")}),
              IsError(ErrorCode::invalid_argument, "@blue"));
}

TEST_F(AttachRuntimeTest, ReceiverThatRefusesDoesNotBlockAStandby) {
  const Receiver refusing = open_receiver({.authorize = [](const auto&) { return false; }});
  Sender sender = open_sender();
  Connection connection =
      unwrap_result(sender.connect({.name = kReceiverName,
                                    .addresses = refusing.get_addresses(),
                                    .standbys = {{kReceiverName, receiver_.get_addresses()}}}));
  send_message(connection, 1);
  consume_messages(receiver_, 1, 2, true);
  expect_delivered(sender, 1);
}

TEST_F(AttachRuntimeTest, AddressThatRefusesDoesNotBlockAnother) {
  const Receiver refusing = open_receiver({.authorize = [](const auto&) { return false; }});
  Sender sender = open_sender();
  Connection connection =
      connect_sender(sender, {refusing.get_addresses().at(0), receiver_.get_addresses().at(0)});
  send_message(connection, 1);
  consume_messages(receiver_, 1, 2, true);
  expect_delivered(sender, 1);
}

}  // namespace
}  // namespace pullwire
