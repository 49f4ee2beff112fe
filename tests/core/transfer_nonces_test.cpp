// The conditions under which a target accepts an ownership transfer.
#include "receiver/ownership/transfer_nonces.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

class TransferNoncesTest : public testing::Test {
 protected:
  TransferNoncesTest() { nonces_.add_nonce(Instant(), key_, request_.transfer.nonce); }

  TransferResult consume_nonce(Duration delay = {}) {
    return nonces_.consume_nonce(Instant() + delay, key_, request_, result_);
  }

  const ConnectionKey key_{"gateway", "ledger", "lane"};
  AttachRequest request_{.owner_token = UniqueId{{1}},
                         .transfer = {.nonce = 7, .epoch = 4, .validity = 1s}};
  AttachResult result_{.ownership = {5, {{2}}, 9}, .previous_ownership = {4, {{1}}, 9}};
  TransferNonces nonces_;
};

TEST_F(TransferNoncesTest, AcceptsANonceOnce) {
  EXPECT_EQ(consume_nonce(999ms), TransferResult::accepted);
  EXPECT_EQ(consume_nonce(999ms), TransferResult::invalidated);
}

TEST_F(TransferNoncesTest, AttachWithoutTheNonceInvalidatesIt) {
  const TransferRequest transfer = std::exchange(request_.transfer, {});
  EXPECT_EQ(consume_nonce(), TransferResult::unknown);
  request_.transfer = transfer;
  EXPECT_EQ(consume_nonce(), TransferResult::invalidated);
}

TEST_F(TransferNoncesTest, RefusesAnExpiredNonce) {
  EXPECT_EQ(consume_nonce(1s), TransferResult::invalidated);
}

TEST_F(TransferNoncesTest, RefusesARowFromBeforeTheDrain) {
  --result_.previous_ownership.epoch;
  EXPECT_EQ(consume_nonce(), TransferResult::invalidated);
}

TEST_F(TransferNoncesTest, RefusesARowOfAnotherOwner) {
  result_.previous_ownership.owner_token = {{3}};
  EXPECT_EQ(consume_nonce(), TransferResult::invalidated);
}

TEST_F(TransferNoncesTest, RefusesARowOfAnotherIncarnation) {
  ++result_.ownership.incarnation;
  EXPECT_EQ(consume_nonce(), TransferResult::invalidated);
}

}  // namespace
}  // namespace pullwire
