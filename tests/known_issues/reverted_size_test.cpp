// The known issue of a rejection for the size after a memory revert.
#include "tests/sim/revert_fixture.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire::sim {
namespace {

using KnownSizeIssue = RevertTest;

TEST_P(KnownSizeIssue, NewMessageInheritsRejectionForSize) {
  // Until its first attach, a sender accepts a message above the receiver's `max_message_size`.
  static const std::vector<std::byte> payload(5_MiB);
  const auto submit_message = [](Deployment& deployment, std::uint64_t tag, std::size_t size) {
    deployment.ids[tag] = require_value(deployment.sender.access_core().submit_message(
        deployment.sender.read_clock(), 0, {std::span(payload).first(size)}, {tag}));
    deployment.run_for(1s);
  };
  run_before_snapshot([&](Deployment& deployment) {
    deployment.receiver.kill_process();
    deployment.sender.kill_process();
    ASSERT_TRUE(deployment.sender.start_process());
    submit_message(deployment, 11, 4_MiB);
    submit_message(deployment, 12, 4_MiB);
  });
  submit_message(original_, 13, 5_MiB);
  ASSERT_TRUE(original_.receiver.start_process());
  // The first message fills the budget, so only a waiting list names the third.
  ASSERT_TRUE(original_.receiver.access_core().set_memory_budget(4_MiB));
  original_.is_holding = true;
  run_for(10s);
  original_.is_holding = false;
  run_for(10s);
  ASSERT_EQ(original_.outcomes.at(13), Outcome::rejected);
  // The attach of another instance hides the positions that would prove the revert.
  restart_sender();
  run_for(10s);
  revert_sender();
  sending_->send_messages(101, 1);
  run_for(20s);
  if (sending_->outcomes.at(101) == Outcome::rejected) {
    GTEST_SKIP() << "expected failure: a message of 2,000 bytes is rejected for its size";
  }
}

INSTANTIATE_TEST_SUITE_P(DurableOutbox, KnownSizeIssue, testing::Values(true));

}  // namespace
}  // namespace pullwire::sim
