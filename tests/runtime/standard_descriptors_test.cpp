// A process that has closed its standard streams.
#include <fcntl.h>

#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

/// Returns how many of the descriptors 0 to 2 are open while a sender and a receiver run.
int count_occupied_descriptors() {
  const TemporaryDirectory directory;
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    close(descriptor);
  }
  EndpointPair pair(
      {.receipts = unwrap_result(ReceiptStore::in_directory(directory.get_path() / "receipts"))},
      {.outbox = Outbox::in_directory(directory.get_path() / "outbox")});
  send_message(pair.connection, 0);
  receive_message(pair.receiver).consume();
  collect_completions(pair.sender, 1);
  int count = 0;
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) {
    count += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
  }
  return count;
}

TEST(StandardDescriptorsDeathTest, StayClosed) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(count_occupied_descriptors()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pullwire
