// A consumer commits no tag before a hand-over, and still flags the resubmissions of a lost outbox.
#include "tests/store/consumer_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

template <typename Backend>
class ConsumerResubmission : public ConsumerTest<Backend> {
 protected:
  /// Delivers `tags` from a new unnamed outbox. The receiver retains its ownership.
  void deliver_tags(const std::string& directory_name, const std::vector<std::uint64_t>& tags) {
    Sender sender =
        open_sender({.credentials = issue_credentials("gateway.test"),
                     .outbox = Outbox::in_directory(directory_.get_path() / directory_name)});
    Connection connection = connect_sender(sender, {get_private_address()});
    wait_for_event(sender, EventKind::connected);
    for (const std::uint64_t tag : tags) {
      send_message(connection, tag);
      expect_delivered(sender, 1);
    }
  }

  TemporaryDirectory directory_;
};

using Backends = testing::Types<SqliteBackend, PostgresBackend, JdbcBackend>;
TYPED_TEST_SUITE(ConsumerResubmission, Backends, );

TYPED_TEST(ConsumerResubmission, NewOutboxGetsTheTagsThatWereJustCommitted) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    for (const Message* message : messages) {
      transaction.execute("INSERT INTO ledger VALUES ('', $1, $2)", message->tag(),
                          message->redelivered() ? 1 : 0);
    }
    return Status();
  }});
  this->deliver_tags("lost", {1, 2, 3, 4, 5});
  ASSERT_TRUE(this->backend_.execute_sql("DELETE FROM ledger"));
  this->deliver_tags("empty", {4, 5, 6});
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger WHERE row_index = 1"), "9");
}

}  // namespace
}  // namespace pullwire
