#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

auto is_invalid(const char* text) {
  return IsError(ErrorCode::invalid_argument, text);
}

TEST(OptionsTest, RequiredOptionsHaveNoDefault) {
  const Credentials credentials = issue_credentials(kSenderName);
  const auto store = ReceiptStore::in_memory();
  EXPECT_THAT(Sender::open({.credentials = credentials}), is_invalid("outbox"));
  EXPECT_THAT(Sender::open({.outbox = Outbox::in_memory()}), is_invalid("credentials"));
  EXPECT_THAT(Receiver::open({.credentials = credentials, .listen = {"127.0.0.1:0"}}),
              is_invalid("receipts"));
  EXPECT_THAT(Receiver::open({.credentials = credentials, .receipts = store}),
              is_invalid("listen"));
  EXPECT_THAT(Receiver::open({.listen = {"127.0.0.1:0"}, .receipts = store}),
              is_invalid("credentials"));
}

TEST(OptionsTest, InvalidReceiverOptionsAreNamed) {
  EXPECT_THAT(try_open_receiver({.listen = {"127.0.0.1"}}), is_invalid("no port"));
  EXPECT_THAT(try_open_receiver({.listen = {"localhost:0"}}), is_invalid("host name"));
  EXPECT_THAT(try_open_receiver({.link_rate = 1}), is_invalid("link_rate"));
  EXPECT_THAT(try_open_receiver({.memory_budget = 1_MiB}), is_invalid("memory_budget"));
  EXPECT_THAT(try_open_receiver({.max_message_size = UINT64_MAX}), is_invalid("max_message_size"));
  EXPECT_THAT(try_open_receiver({.io_threads = 65}), is_invalid("io_threads"));
  EXPECT_THAT(try_open_receiver({.max_connections = 0}), is_invalid("max_connections"));
}

TEST(OptionsTest, InvalidReceiverSettingsAreNamed) {
  Receiver receiver = open_receiver();
  EXPECT_THAT(receiver.set_link_rate(1), is_invalid("link_rate"));
  EXPECT_THAT(receiver.set_link_rate(0), IsOk());
  EXPECT_THAT(receiver.set_memory_budget(1), is_invalid("memory_budget"));
  EXPECT_THAT(receiver.set_sender_policy(kSenderName, {.weight = 0}), is_invalid("weight"));
  EXPECT_THAT(receiver.set_sender_policy("a/b", {}), is_invalid("name"));
  EXPECT_THAT(receiver.set_credentials({}), is_invalid("credentials"));
}

TEST(OptionsTest, InvalidSenderOptionsAreNamed) {
  EXPECT_THAT(try_open_sender({.uplinks = std::vector<Uplink>(9)}), is_invalid("at most 8"));
  EXPECT_THAT(try_open_sender({.uplinks = std::vector<Uplink>(2)}), is_invalid("already present"));
  EXPECT_THAT(try_open_sender({.uplinks = {{.interface = "a/b"}}}),
              is_invalid("invalid interface"));
  EXPECT_THAT(try_open_sender({.uplinks = {{.local_address = "127.0.0.1:5"}}}),
              is_invalid("invalid local_address"));
  EXPECT_THAT(try_open_sender({.outbox = Outbox::in_directory("")}), is_invalid("directory"));
  EXPECT_THAT(try_open_sender({.max_message_size = UINT64_MAX}), is_invalid("max_message_size"));
}

TEST(OptionsTest, InvalidConnectOptionsAreNamed) {
  EndpointPair pair;
  Sender& sender = pair.sender;
  const std::vector<std::string> addresses = pair.receiver.get_addresses();
  EXPECT_THAT(sender.connect({.addresses = addresses}), is_invalid("name"));
  EXPECT_THAT(sender.connect({.name = "a"}), is_invalid("0 addresses"));
  EXPECT_THAT(sender.connect({.name = "a", .addresses = {"127.0.0.1:0"}}), is_invalid("port 0"));
  EXPECT_THAT(sender.connect({.name = "a", .addresses = addresses, .standbys = {{.name = "b"}}}),
              is_invalid("'b' has 0 addresses"));
  EXPECT_THAT(sender.connect({.name = "a", .addresses = addresses, .send_buffer = 1}),
              is_invalid("send_buffer"));
  EXPECT_THAT(sender.connect({.name = kReceiverName, .addresses = addresses}),
              is_invalid("already"));
  EXPECT_THAT(sender.remove_uplink({.interface = "lo"}), is_invalid("not present"));
}

TEST(OptionsTest, PortIsExclusiveUntilClose) {
  const ReceiverOptions options{.listen = {get_private_address()}, .io_threads = 2};
  Receiver receiver = open_receiver(options);
  EXPECT_THAT(try_open_receiver(options), IsError(ErrorCode::network, "already in use"));
  EXPECT_THAT(receiver.close(0s), IsOk());
  EXPECT_THAT(try_open_receiver(options), IsOk());
}

TEST(OptionsTest, OutboxIsExclusiveUntilTheSenderIsDestroyed) {
  const TemporaryDirectory directory;
  const SenderOptions options{.outbox = Outbox::in_directory(directory.get_path())};
  std::optional<EndpointPair> pair(std::in_place, ReceiverOptions(), options);
  Connection connection = pair->connection;
  EXPECT_THAT(try_open_sender(options), IsError(ErrorCode::storage_locked, ""));
  pair.reset();
  EXPECT_THAT(try_open_sender(options), IsOk());
  EXPECT_THAT(connection.send(make_payload(0, 1)), IsError(ErrorCode::closed, "closed"));
}

}  // namespace
}  // namespace pullwire
