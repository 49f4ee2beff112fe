// A batch repairs an older violation of a foreign key, and removes a parent whose child has another
// collation or affinity.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

class SqliteViolationTest : public ConsumerTest<SqliteBackend> {
 protected:
  /// `child_value` refers to `parent_value`. Another child lacks its parent 7.
  Outcome remove_parent(const std::string& parent_type, const std::string& child_type,
                        const std::string& parent_value, const std::string& child_value) {
    EXPECT_TRUE(backend_.execute_sql(
        fmt::format(
            "CREATE TABLE accounts (id {} PRIMARY KEY);"
            "CREATE TABLE entries (id {} REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);"
            "INSERT INTO accounts VALUES ({}); INSERT INTO entries VALUES ({}), ('7')",
            parent_type, child_type, parent_value, child_value)
            .c_str()));
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [](sql::Transaction& transaction, Messages messages) {
                     if (messages.front()->tag() == 1) {
                       transaction.execute("DELETE FROM accounts");
                       transaction.execute("INSERT INTO accounts VALUES ('7')");
                     }
                     return Status();
                   }});
    // The second message shows that the database accepts others.
    send_message(connection_, 1);
    send_message(connection_, 2);
    return collect_completions(sender_, 2).front().outcome();
  }
};

TEST_F(SqliteViolationTest, ChildIsComparedWithTheCollationOfItsParent) {
  EXPECT_EQ(remove_parent("TEXT COLLATE NOCASE", "TEXT", "'a'", "'A'"), Outcome::rejected);
}

TEST_F(SqliteViolationTest, ChildIsComparedWithTheAffinityOfItsParent) {
  EXPECT_EQ(remove_parent("INTEGER", "TEXT", "5", "'05'"), Outcome::rejected);
}

}  // namespace
}  // namespace pullwire
