// The names that a directory outbox stores.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

class OutboxNameTest : public testing::Test {
 protected:
  Result<Sender> open_as(const std::string& sender_name, const std::string& outbox_name = {}) {
    return try_open_sender({.credentials = issue_credentials(sender_name),
                            .outbox = Outbox::in_directory(directory_.get_path(), outbox_name)});
  }

  TemporaryDirectory directory_;
};

TEST_F(OutboxNameTest, OpensUnderNoOtherSenderName) {
  ASSERT_THAT(open_as("gw1"), IsOk());
  EXPECT_THAT(open_as("gw2"), IsError(ErrorCode::invalid_argument, "belongs to the sender 'gw1'"));
  EXPECT_THAT(open_as("gw1"), IsOk());
}

TEST_F(OutboxNameTest, KeepsItsFirstOutboxName) {
  ASSERT_THAT(open_as("gw1"), IsOk());
  ASSERT_THAT(open_as("gw1", "blue"), IsOk());
  EXPECT_THAT(open_as("gw1"), IsOk());
  EXPECT_THAT(open_as("gw1", "green"), IsError(ErrorCode::invalid_argument, "stored name 'blue'"));
}

TEST_F(OutboxNameTest, KeepsItsPendingMessagesWhenItIsNamed) {
  {
    Sender sender = unwrap_result(open_as("gw1"));
    Connection connection = connect_sender(sender, {get_private_address()});
    send_message(connection, 0);
  }
  Sender sender = unwrap_result(open_as("gw1", "blue"));
  EXPECT_EQ(
      connect_sender(sender, {get_private_address()}).get_recovered_state().pending_tags.size(),
      1U);
}

}  // namespace
}  // namespace pullwire
