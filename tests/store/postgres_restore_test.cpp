// PostgreSQL: a verdict that was not yet stored outlasts a restart, and no restore.
#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

class PostgresRestore : public ::testing::Test {
 protected:
  PostgresRestore() {
    send_message(connection_, 1);
    message_ = receiver_.receive(kTestTimeout);
  }

  /// Returns whether the message comes again before its sender has an outcome.
  bool is_message_repeated() {
    std::optional<Message> repeated;
    wait_until([&] {
      repeated = receiver_.receive(0s);
      return repeated || !sender_.poll_completions(0s).empty();
    });
    return repeated.has_value();
  }

  PostgresServer server_;
  Receiver receiver_ =
      require_value(Receiver::open({.credentials = issue_credentials(kReceiverName),
                                    .listen = {get_private_address()},
                                    .receipts = require_value(postgres::open_receipt_store(
                                        {server_.get_connection_string()}))}));
  Sender sender_ = open_sender();
  Connection connection_ = connect_sender(sender_, {get_private_address()});
  std::optional<Message> message_;
};

TEST_F(PostgresRestore, AVerdictOutlastsACleanRestart) {
  server_.stop_server();
  message_.value().consume();
  server_.start_server();
  EXPECT_FALSE(is_message_repeated());
}

TEST_F(PostgresRestore, AVerdictOutlastsACleanRestartOfAServerThatHadRecovered) {
  server_.crash_server();
  message_.value().consume();
  server_.start_server();
  Message repeated = receive_message(receiver_);
  server_.stop_server();
  repeated.consume();
  server_.start_server();
  EXPECT_FALSE(is_message_repeated());
}

// A hot snapshot has the same files as a crashed server.
TEST_F(PostgresRestore, AVerdictIsDroppedAfterARecoveryAndACleanRestart) {
  server_.crash_server();
  message_.value().consume();
  // The receiver cannot reach the server on this port.
  const std::string options =
      "--options=-p 5433 -c listen_addresses= -F -k " + server_.get_directory().string();
  for (const char* action : {"start", "stop"}) {
    ChildProcess command(make_server_command({"pg_ctl", action, "--pgdata=data", options}),
                         server_.get_directory() / "output");
    ASSERT_EQ(command.wait_for_exit(), 0);
  }
  server_.start_server();
  EXPECT_TRUE(is_message_repeated());
}

}  // namespace
}  // namespace pullwire
