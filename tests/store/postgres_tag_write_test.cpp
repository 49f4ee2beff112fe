// PostgreSQL: which transactions of the kind `takeover` check the schema.
#include "store/receipts/receipt_rows.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using PostgresTagWrite = StoreTest<PostgresBackend>;

TEST_F(PostgresTagWrite, OnlyAWriteOfTagsOmitsTheSchemaCheck) {
  const auto tag_write = require_value(store_->begin_transaction(TransactionKind::takeover));
  const auto attach = require_value(store_->begin_transaction(TransactionKind::takeover));
  ASSERT_TRUE(backend_.execute_sql("DROP FUNCTION pullwire_list_rows"));
  const ConnectionKey key{"sender", "outbox", "connection"};

  ASSERT_TRUE(tag_write->lock_rows(std::array{make_tag_key(key)}));
  EXPECT_TRUE(tag_write->commit());

  ASSERT_TRUE(
      attach->lock_rows(std::array{make_row_key(RowKind::connection, key), make_tag_key(key)}));
  EXPECT_FALSE(attach->commit());
}

}  // namespace
}  // namespace pullwire
