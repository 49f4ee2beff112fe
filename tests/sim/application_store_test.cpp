// The simulated database, on which the oracle's verdict about effects and replicas depends.
#include "lab/sim/application_store.hpp"

#include <gtest/gtest.h>

#include "store/receipts/store_requests.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

class ApplicationStoreTest : public testing::Test {
 protected:
  Receipt attach_and_make_receipt() {
    const AttachOperation operation{
        .key = {"gateway", "ledger", "aggregator"},
        .request = {.attach_number = ++attach_count_, .streams = {{{{1}}, {0, kMaxCounter}}}},
        .random_id = {{attach_count_}}};
    const Ownership ownership = attach_connections(store_, {&operation, 1})->front()->ownership;
    return {"gateway", "ledger", "aggregator", ownership, {{1}}, 0, 0, 0, {0, 1}};
  }

  std::optional<ClaimResult> commit_transaction(const Receipt& receipt) {
    const Result<ClaimResult> claim = store_.commit_transaction(receipt);
    return claim ? std::optional(*claim) : std::nullopt;
  }

  Receipt commit_in_doubt() {
    Receipt receipt = attach_and_make_receipt();
    store_.set_faults({.commit_in_doubt = 1});
    EXPECT_EQ(commit_transaction(receipt), std::nullopt);
    store_.set_faults({});
    return receipt;
  }

  ApplicationStore store_{SeededSource(1, {})};
  std::uint8_t attach_count_ = 0;
};

TEST_F(ApplicationStoreTest, CommitInDoubtIsVisible) {
  EXPECT_EQ(commit_transaction(commit_in_doubt()), ClaimResult::already_settled);
}

TEST_F(ApplicationStoreTest, PromotedReplicaLacksACommitInDoubt) {
  const Receipt receipt = commit_in_doubt();
  store_.promote_replica();
  EXPECT_EQ(commit_transaction(receipt), ClaimResult::fenced);
  EXPECT_EQ(commit_transaction(attach_and_make_receipt()), ClaimResult::granted);
}

TEST_F(ApplicationStoreTest, LaterCommitReplicatesOneInDoubt) {
  commit_in_doubt();
  attach_and_make_receipt();
  store_.promote_replica();
  EXPECT_EQ(commit_transaction(attach_and_make_receipt()), ClaimResult::already_settled);
}

}  // namespace
}  // namespace pullwire::sim
