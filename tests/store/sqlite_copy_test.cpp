// SQLite: a copy of the file cannot be told from a restored backup, and so counts as one.
#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using SqliteCopy = StoreTest<SqliteBackend>;

TEST_F(SqliteCopy, FencesTheOriginalsOwnerAndReportsWhatOnlyTheOriginalHas) {
  TestConnection connection;
  connection.attach(*store_);
  const SqliteBackend copy;
  ASSERT_TRUE(backend_.execute_sql(("VACUUM INTO '" + copy.get_path().string() + "'").c_str()));
  const auto copied_store = require_value(copy.open_store());
  EXPECT_EQ(run_write(*copied_store, connection.make_write({{0, 1}})), "fenced");

  Sender sender = open_sender();
  Connection sending = connect_sender(sender, {get_private_address()});
  {
    Receiver original = open_receiver({.listen = {get_private_address()}, .receipts = store_});
    send_message(sending, 1);
    receive_message(original).consume();
    expect_delivered(sender, 1);
  }
  send_message(sending, 2);
  Receiver receiver = open_receiver({.listen = {get_private_address()}, .receipts = copied_store});
  wait_for_event(sender, EventKind::receipts_lost);
  wait_for_event(receiver, EventKind::receipts_lost);
  EXPECT_FALSE(receiver.receive(100ms));
}

}  // namespace
}  // namespace pullwire
