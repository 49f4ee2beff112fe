#include "receiver/receipts/pending_tags.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr StreamId kStreamId{{1}};

class PendingTagsTest : public testing::Test {
 protected:
  void attach_sender(bool is_stream_open) {
    if (is_stream_open) {
      row_.open_stream = {"outbox", kStreamId};
    }
    tags_.handle_attach({.streams = {{kStreamId, {0, kMaxCounter}}}, .has_increasing_tags = true},
                        row_);
  }

  /// Lets a message arrive 10 ms after the previous one. Returns whether it has needed a write.
  bool add_message(std::uint64_t tag) {
    now_ += 10ms;
    auto delivery = std::make_unique<Delivery>();
    delivery->id = {kStreamId, sequence_++};
    delivery->tag = tag;
    if (tags_.add_delivery(std::move(delivery)) != nullptr) {
      return false;
    }
    const TagOperation operation = tags_.take_write(now_, source_);
    for (const TagRange& range : operation.ranges) {
      row_.add_range(range);
    }
    row_.set_reservation(operation.owner_token, operation.reservation);
    EXPECT_EQ(tags_.finish_write(row_).size(), 1U);
    return true;
  }

  const DeliverySource source_;
  PendingTags tags_;
  TagRow row_;
  Instant now_;
  std::uint64_t sequence_ = 0;
};

TEST_F(PendingTagsTest, RowCoversEveryTagBeforeItsHandOver) {
  attach_sender(false);
  std::size_t write_count = 0;
  for (std::uint64_t tag = 1; tag <= 1000; ++tag) {
    write_count += add_message(tag) ? 1 : 0;
    ASSERT_TRUE(row_.covers_tag(kStreamId, tag)) << tag;
  }
  EXPECT_LT(write_count, 20U);
}

TEST_F(PendingTagsTest, JumpOfTheTagsReservesNoMoreThanTheStepsBeforeIt) {
  attach_sender(false);
  for (const std::uint64_t tag : {1, 2, 3, 1'000'000}) {
    add_message(tag);
  }
  EXPECT_LT(row_.find_max_tag(), 1'000'100U);
}

TEST_F(PendingTagsTest, ReservationEndsAtTheHighestTag) {
  attach_sender(false);
  for (std::uint64_t distance = 5; distance-- > 0;) {
    add_message(UINT64_MAX - distance);
    EXPECT_TRUE(row_.covers_tag(kStreamId, UINT64_MAX - distance));
  }
}

TEST_F(PendingTagsTest, OpenStreamNeedsAWriteForEachNewLowestTag) {
  attach_sender(true);
  EXPECT_TRUE(add_message(10));
  EXPECT_TRUE(add_message(5));
  EXPECT_FALSE(add_message(1000));
  EXPECT_EQ(row_.find_range(kStreamId).value().min_tag, 5U);
}

}  // namespace
}  // namespace pullwire
