// `later_tags` are the first of the settled messages after `through_tag`, and say if more follow.
#include <random>

#include "tests/store/receipt_helpers.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

TEST(LaterTagsTest, ListEndsAtASettledMessageWithoutATag) {
  StreamReceipts receipts;
  // Message 0 is unsettled.
  receipts.add_run({{1, 2}});
  receipts.add_tag(1, 101);
  receipts.add_run({{2, 3}, Verdict::rejected, kRejectedTooLarge});
  receipts.add_run({{3, 4}});
  receipts.add_tag(3, 103);
  EXPECT_TRUE(receipts.get_further_tags().is_truncated);
  EXPECT_THAT(receipts.get_tags({}).later_tags, ElementsAre(101));
}

/// The parameter is a seed.
class RandomTagsTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  /// Settles or cancels the messages in order, with irregular tags, and trims as a write does.
  void add_messages(std::uint64_t count, double untagged_share) {
    const double rejected_share = draw_fraction() / 2;
    receipts_.add_run({{0, 1}, Verdict::cancelled});
    for (std::uint64_t sequence = 1; sequence < count; ++sequence) {
      const double choice = draw_fraction();
      const Verdict verdict = choice < 0.05                   ? Verdict::cancelled
                              : choice < 0.1                  ? Verdict::forgotten
                              : choice < 0.1 + rejected_share ? Verdict::rejected
                                                              : Verdict::consumed;
      receipts_.add_run({{sequence, sequence + 1}, verdict});
      if (verdict < Verdict::forgotten) {
        settled_tags_.push_back(sequence * 100 + random_() % 100);
        if (draw_fraction() >= untagged_share) {
          receipts_.add_tag(sequence, settled_tags_.back());
        }
      }
      if (draw_fraction() < 0.02) {
        IntervalSet confirmed;
        confirmed.insert({0, sequence});
        receipts_.trim_rejections(confirmed);
        receipts_.trim_tags();
      }
    }
  }

  double draw_fraction() { return std::uniform_real_distribution<double>()(random_); }

  std::mt19937 random_{GetParam()};
  StreamReceipts receipts_;
  std::vector<std::uint64_t> settled_tags_;
};

TEST_P(RandomTagsTest, ListHasNoGapAndIsTruncatedOnlyIfIncomplete) {
  add_messages(GetParam() % 2 == 0 ? 900 : 5000, GetParam() % 3 * 0.002);
  const StoredRow stored =
      encode_row(make_stream_key({}), 1, StreamRow{.receipts = std::move(receipts_)});
  receipts_ = std::get<StreamRow>(decode_row(stored.key, stored).value()).receipts;
  std::vector<std::uint64_t> tags = receipts_.get_tags({}).later_tags;
  const FurtherTags further = receipts_.get_further_tags();
  for (const auto& [first_tag, step, count] : further.series) {
    for (std::uint64_t index = 0; index < count; ++index) {
      tags.push_back(first_tag + index * step);
    }
  }
  EXPECT_EQ(further.is_truncated, tags.size() < settled_tags_.size());
  settled_tags_.resize(tags.size());
  EXPECT_EQ(tags, settled_tags_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTagsTest, testing::Range(0U, 12U));

}  // namespace
}  // namespace pullwire
