// What an attach does with the open stream of a tag row.
#include "tests/store/receipt_helpers.hpp"

namespace pullwire {
namespace {

class OpenStreamsTest : public testing::Test {
 protected:
  static TestConnection make_unnamed_connection(char name) {
    TestConnection connection;
    connection.key.outbox_name = kUnnamedOutboxPrefix + std::string(32, name);
    connection.request.has_durable_outbox = true;
    connection.request.has_increasing_tags = true;
    return connection;
  }

  static AttachOperation make_attach(TestConnection& connection) {
    AttachOperation operation = connection.make_attach();
    operation.is_transactional = true;
    return operation;
  }

  AttachResult attach(TestConnection& connection) {
    return require_value(connection.try_attach(*store_, make_attach(connection)));
  }

  /// Opens the stream of `first_`, and settles the tags 100 to 102 in it.
  void settle_messages() {
    ASSERT_TRUE(attach(first_).tags.open_stream);
    const TagOperation operation{.key = first_.key, .ranges = {{stream_id_, 100, 100}}};
    require_value(write_tags(*store_, {&operation, 1}));
    run_write(*store_, first_.make_write({{0, 3}}));
  }

  const std::shared_ptr<ReceiptStore> store_ = ReceiptStore::in_memory();
  TestConnection first_ = make_unnamed_connection('a');
  TestConnection second_ = make_unnamed_connection('b');
  const StreamId stream_id_ = first_.request.streams[0].stream_id;
};

TEST_F(OpenStreamsTest, NextStartGetsExactlyTheSettledTags) {
  settle_messages();
  first_.restart_sender(3);
  const AttachResult result = attach(first_);
  EXPECT_EQ(result.tags.find_range(stream_id_).value().min_tag, 100U);
  EXPECT_EQ(result.max_handed_tag, 102U);
  EXPECT_EQ(result.tags.open_stream.value().stream_id, first_.request.streams[1].stream_id);
}

TEST_F(OpenStreamsTest, NewOutboxFencesTheFormerOneAndOpensItsStream) {
  settle_messages();
  const AttachResult result = attach(second_);
  EXPECT_TRUE(first_.is_fenced(*store_));
  EXPECT_EQ(result.fenced_key, first_.key);
  EXPECT_EQ(result.max_handed_tag, 102U);
  EXPECT_TRUE(result.tags.open_stream);
}

TEST_F(OpenStreamsTest, TwoOutboxesInOneTransactionOpenNoStream) {
  const auto results = require_value(
      attach_connections(*store_, std::vector{make_attach(first_), make_attach(second_)}));
  EXPECT_FALSE(results[0]->tags.open_stream);
  EXPECT_FALSE(results[1]->tags.open_stream);
}

TEST_F(OpenStreamsTest, StreamOpensOnceTheOtherOutboxHasDrained) {
  second_.request.has_durable_outbox = false;
  EXPECT_FALSE(attach(second_).tags.open_stream);
  EXPECT_FALSE(attach(first_).tags.open_stream);
  EXPECT_FALSE(second_.is_fenced(*store_));
  run_write(
      *store_,
      {.key = second_.key, .ownership = second_.ownership, .drained_sequences = IntervalSet()});
  EXPECT_TRUE(attach(first_).tags.open_stream);
}

TEST_F(OpenStreamsTest, PurgeKeepsTheTagsOfAnOpenStream) {
  settle_messages();
  require_value(purge_receipts(*store_, first_.key.sender_name));
  EXPECT_EQ(attach(second_).max_handed_tag, 102U);
}

TEST_F(OpenStreamsTest, DamagedStreamRowLeavesNoUpperBound) {
  settle_messages();
  const std::string key = make_stream_key(stream_id_);
  StoredRow row =
      require_value(
          require_value(store_->begin_transaction(TransactionKind::read))->read_rows({&key, 1}))
          .at(0);
  // The checksum covers the version.
  ++row.version;
  require_success(commit_rows(*store_, {row}));
  EXPECT_EQ(attach(second_).max_handed_tag, UINT64_MAX);
}

}  // namespace
}  // namespace pullwire
