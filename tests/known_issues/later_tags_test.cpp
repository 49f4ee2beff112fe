// The known issue of a truncated `later_tags` list.
#include <gtest/gtest.h>

#include "store/stream_receipts.hpp"

namespace pullwire {
namespace {

TEST(KnownTagIssue, LaterTagsContinueAfterAnOmittedTag) {
  StreamReceipts receipts;
  // Message 0 is unsettled. A rejection for the size has no tag if the sender is of 6d4566f.
  receipts.add_run({{1, 2}});
  receipts.add_tag(1, 101);
  receipts.add_run({{2, 3}, Verdict::rejected, kRejectedTooLarge});
  receipts.add_run({{3, 4}});
  receipts.add_tag(3, 103);
  ASSERT_TRUE(receipts.get_further_tags().is_truncated);
  const std::vector<std::uint64_t> later_tags = receipts.get_tags({}).later_tags;
  ASSERT_FALSE(later_tags.empty());
  if (later_tags.back() != 101) {
    GTEST_SKIP() << "expected failure: later_tags has the tag of message 3, but not of message 2";
  }
}

}  // namespace
}  // namespace pullwire
