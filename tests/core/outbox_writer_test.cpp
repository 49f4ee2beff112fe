#include "sender/messages/outbox_writer.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

OutboxRecord make_attach_state(const std::string& name, std::size_t size) {
  return {name, StoredAttachState{std::vector<std::byte>(size)}};
}

TEST(OutboxWriterTest, NewAttachStateReplacesOnlyAWaitingOneAndPrecedesTheOutcomes) {
  OutboxWriter writer;
  writer.add_record({}, 0, make_attach_state("a", 1));
  writer.add_record({}, 0, {"a", StoredOutcome{}});
  writer.add_record({}, 1, make_attach_state("b", 2));
  EXPECT_TRUE(writer.remove_attach_state("a"));
  writer.add_record({}, 0, make_attach_state("a", 3));

  const std::span<const OutboxRecord> batch = writer.take_batch({});
  ASSERT_EQ(batch.size(), 3U);
  EXPECT_EQ(std::get<StoredAttachState>(batch[0].change).bytes.size(), 2U);
  EXPECT_EQ(std::get<StoredAttachState>(batch[1].change).bytes.size(), 3U);
  EXPECT_TRUE(std::holds_alternative<StoredOutcome>(batch[2].change));
  EXPECT_FALSE(writer.remove_attach_state("a"));
}

}  // namespace
}  // namespace pullwire
