// `last_stored_tag` after a batch was sent again.
#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

/// The parameter is the message size. The larger one moves the messages to segments.
class LastStoredTagTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Starts a sender without a receiver, stores `tags`, and returns the recovered tag.
  std::optional<std::uint64_t> store_tags(const std::vector<std::uint64_t>& tags) {
    Outbox outbox = Outbox::in_directory(directory_.get_path());
    outbox.max_size = 32_MiB;
    Sender sender = open_sender({.outbox = outbox, .increasing_tags = has_increasing_tags_});
    Connection connection = connect_sender(sender, {get_private_address()});
    for (const std::uint64_t tag : tags) {
      send_message(connection, tag, GetParam());
    }
    return connection.get_recovered_state().last_stored_tag;
  }

  TemporaryDirectory directory_;
  bool has_increasing_tags_ = true;
};

TEST_P(LastStoredTagTest, ResentBatchDoesNotLowerIt) {
  store_tags({3, 19, 20, 3});
  EXPECT_EQ(store_tags({4, 5}), 20U);
  EXPECT_EQ(store_tags({21}), 20U);
  EXPECT_EQ(store_tags({}), 21U);
}

TEST_P(LastStoredTagTest, IsTheLatestWithoutIncreasingTags) {
  has_increasing_tags_ = false;
  store_tags({20, 3});
  EXPECT_EQ(store_tags({}), 3U);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LastStoredTagTest, testing::Values(100, 2_MiB));

}  // namespace
}  // namespace pullwire
