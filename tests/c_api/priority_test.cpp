// pullwire_send_options.priority.
#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, BothEndsSeeThePriority) {
  open_receiver();
  open_sender();
  pullwire_send_options options{.struct_size = sizeof(options), .priority = 2};
  EXPECT_EQ(pullwire_connection_try_send(connection, "a", 1, &options, nullptr),
            PULLWIRE_INVALID_ARGUMENT);
  options.priority = PULLWIRE_PRIORITY_HIGH;
  ASSERT_OK(pullwire_connection_try_send(connection, "a", 1, &options, nullptr));
  pullwire_message* message = receive_message();
  EXPECT_EQ(message->priority, PULLWIRE_PRIORITY_HIGH);
  ASSERT_OK(pullwire_message_consume(message));
  ASSERT_OK(pullwire_connection_flush(connection, PULLWIRE_NO_TIMEOUT));
  pullwire_priority priority = PULLWIRE_PRIORITY_NORMAL;
  const auto take_priority = [](void* context, pullwire_completion* completion) {
    *static_cast<pullwire_priority*>(context) = completion->priority;
    pullwire_completion_acknowledge(completion);
  };
  ASSERT_OK(pullwire_sender_poll_completions(sender, 0, take_priority, &priority));
  EXPECT_EQ(priority, PULLWIRE_PRIORITY_HIGH);
}

}  // namespace
}  // namespace pullwire
