// What a sender recovers from its outbox can be polled as soon as the recovering call returns.
#include "pullwire/group.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

/// Each start is a race against the I/O thread.
constexpr int kStartCount = 20;

class RecoveredOutputTest : public testing::Test {
 protected:
  /// Leaves an outbox with one unacknowledged outcome.
  void SetUp() override {
    Sender sender = open_durable_sender();
    Connection connection = connect_sender(sender, receiver_.get_addresses());
    send_message(connection, 4);
    receive_message(receiver_).consume();
    ASSERT_TRUE(sender.flush(kTestTimeout));
  }

  Sender open_durable_sender() { return open_sender({.outbox = Outbox::in_directory(path_)}); }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "outbox";
  Receiver receiver_ = open_receiver();
};

TEST_F(RecoveredOutputTest, ConnectPublishesTheRecoveredOutcomes) {
  for (int index = 0; index < kStartCount; ++index) {
    Sender sender = open_durable_sender();
    connect_sender(sender, receiver_.get_addresses());
    ASSERT_TRUE(sender.flush(kTestTimeout));
    ASSERT_EQ(sender.poll_completions(0s).size(), 1U);
  }
}

TEST_F(RecoveredOutputTest, ConnectGroupPublishesTheRecoveredOutcomes) {
  for (int index = 0; index < kStartCount; ++index) {
    Sender sender = open_durable_sender();
    Group group = unwrap_result(sender.connect_group(
        {.name = "ledger", .members = {{kReceiverName, receiver_.get_addresses()}}}));
    ASSERT_TRUE(group.flush(kTestTimeout));
    ASSERT_EQ(sender.poll_completions(0s).size(), 1U);
  }
}

TEST_F(RecoveredOutputTest, OpenPublishesTheDamageReport) {
  for (int index = 0; index < kStartCount; ++index) {
    std::filesystem::remove(path_ / "outbox.1.log");
    Sender sender = open_durable_sender();
    ASSERT_EQ(std::ranges::count(sender.poll_events(), EventKind::storage_damaged, &Event::kind),
              1);
  }
}

}  // namespace
}  // namespace pullwire
