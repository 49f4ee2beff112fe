#include "receiver/stream_eviction.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

// Earlier releases wrote no renewals. The application's transaction can commit a later message
// before the library has stored the forgotten verdicts of an evicted stream, and a crash can
// follow.
TEST(StreamEvictionTest, VerdictProvesOnlyLaterMessagesOfAStreamWithoutAStartTime) {
  SenderRecord sender{.identity = std::make_shared<SenderIdentity>(),
                      .horizon = {.end_sequence = 10}};
  StreamRecord& stream = sender.streams[StreamId()];
  stream.sender = &sender;
  stream.load_receipt(stream.make_receipt({2, 3}), {});
  ReceiptWriter writer(true, {});
  forget_evicted_messages(sender, {.streams = {{{}, {0, kMaxCounter}}}, .exposed_sequence = 5},
                          writer);
  const ReceiptBatch* batch = writer.take_batch({});
  ASSERT_NE(batch, nullptr);
  EXPECT_EQ(batch->receipts, std::vector{stream.make_receipt({0, 2}, Verdict::forgotten)});
}

}  // namespace
}  // namespace pullwire
