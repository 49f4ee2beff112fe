// Compression through the C ABI.
#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, CompressedMessagesTakeLessOfTheSendBuffer) {
  const std::string text(100'000, 'a');
  sender_options.max_message_size = text.size() + 1000;
  sender_options.compression = PULLWIRE_COMPRESSION_ZSTD + 1;
  ASSERT_EQ(pullwire_sender_open(&sender_options, &sender), PULLWIRE_INVALID_ARGUMENT);
  sender_options.compression = PULLWIRE_COMPRESSION_ZSTD;
  open_receiver();
  open_sender();
  for (int index = 0; index < 2; ++index) {
    ASSERT_OK(pullwire_connection_try_send(connection, text.data(), text.size(), nullptr, nullptr));
  }
  for (int index = 0; index < 2; ++index) {
    pullwire_message* message = receive_message();
    EXPECT_TRUE(std::string(message->payload, message->payload + message->size) == text);
    pullwire_message_consume(message);
  }
}

}  // namespace
}  // namespace pullwire
