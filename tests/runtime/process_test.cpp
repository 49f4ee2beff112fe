// What `exit` and `fork` do to open endpoints.
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

[[noreturn]] void exit_during_handshakes() {
  // `exit` destroys no local object, so the threads of the endpoints keep running.
  Receiver receiver = open_receiver({});
  std::vector<Sender> senders;
  for (int index = 0; index < 16; ++index) {
    senders.push_back(open_sender({.credentials = issue_credentials(std::to_string(index))}));
  }
  for (Sender& sender : senders) {
    connect_sender(sender, receiver.get_addresses());
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): that is the subject of the test.
}

TEST(ProcessDeathTest, ExitDuringHandshakesDoesNotCrash) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (int index = 0; index < 10; ++index) {
    EXPECT_EXIT(exit_during_handshakes(), testing::ExitedWithCode(0), "");
  }
}

}  // namespace
}  // namespace pullwire
