// When a store takes a missing receipt for proof, although its last attach is not the sender's.
#include "store/backends/memory_receipts.hpp"
#include "tests/store/receipt_helpers.hpp"

namespace pullwire {
namespace {

/// The sender has applied one reply, and its owner may have had the messages 0 to 4.
class ReceiptCoverageTest : public testing::Test {
 protected:
  ReceiptCoverageTest() {
    keeps_proof();
    apply_reply();
    connection_.request.exposed_sequence = 5;
  }

  bool keeps_proof(std::optional<AttachOperation> operation = {}) {
    operation = operation ? operation : connection_.make_attach();
    operation->is_transactional = true;
    return !require_value(connection_.try_attach(store_, *operation)).had_nontransactional_owner;
  }

  void apply_reply() {
    connection_.request.is_first_attach = false;
    connection_.request.owner_token = connection_.ownership.owner_token;
  }

  MemoryReceiptStore store_{draw_id(), true, true};
  TestConnection connection_;
};

TEST_F(ReceiptCoverageTest, SenderOfRelease030MayMissReplies) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(keeps_proof());
    EXPECT_TRUE(keeps_proof());
    connection_.restart_sender(5 + count);
  }
  connection_.request.owner_token = draw_id();
  EXPECT_FALSE(keeps_proof());
}

TEST_F(ReceiptCoverageTest, AttachOfADeadStartMayCommitLate) {
  connection_.request.transactional_owner = {store_.get_id(), connection_.ownership.epoch};
  const AttachOperation late_attach = connection_.make_attach();
  connection_.restart_sender(5);
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(keeps_proof());
    apply_reply();
    connection_.request.transactional_owner->epoch = connection_.ownership.epoch;
  }
  EXPECT_TRUE(keeps_proof(late_attach));
  EXPECT_TRUE(keeps_proof());
}

TEST_F(ReceiptCoverageTest, EpochOfAnotherStoreProvesNothing) {
  EXPECT_TRUE(keeps_proof());
  connection_.request.owner_token = draw_id();
  connection_.request.transactional_owner = {draw_id(), 1};
  EXPECT_FALSE(keeps_proof());
}

TEST_F(ReceiptCoverageTest, EpochThatTheStoreHasNotPassedProvesNothing) {
  connection_.request.owner_token = draw_id();
  connection_.request.transactional_owner = {store_.get_id(), connection_.ownership.epoch};
  EXPECT_FALSE(keeps_proof());
}

}  // namespace
}  // namespace pullwire
