// The row of a connection that a wiped outbox has only assumed to be its group's.
#include <gtest/gtest.h>

#include "store/receipts/receipt_coverage.hpp"

namespace pullwire {
namespace {

TEST(AssumedGroupRowTest, HasNoUnrecordedOwnerUnlikeARowWithoutAnIndex) {
  const UniqueId token{{1}};
  const AttachRequest request{.owner_token = token};
  ConnectionRow row{.ownership = {.epoch = 1, .owner_token = token}};
  EXPECT_TRUE(has_unrecorded_owner(request, &row, {}));
  row.creation_index = 1;
  EXPECT_FALSE(has_unrecorded_owner(request, &row, {}));
}

}  // namespace
}  // namespace pullwire
