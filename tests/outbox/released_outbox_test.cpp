// An outbox that release 0.1.0 wrote through its Python and C interfaces. Its first start left the
// rejection of tag 2, the messages 3 to 5, and message 50 for "retired.test". Its second start left
// message 6, and message 7 with the byte 0xFF as `unordered`. Each message is a commit of its own.
#include <fstream>

#include "tests/runtime/endpoints.hpp"
#include "tests/support/build_paths.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;

std::vector<std::byte> make_fixture_payload(std::uint64_t tag) {
  std::vector<std::byte> payload;
  while (payload.size() < 100 + tag) {
    payload.push_back(static_cast<std::byte>(tag + payload.size()));
  }
  return payload;
}

class ReleasedOutboxTest : public testing::Test {
 protected:
  ReleasedOutboxTest() { restore_fixture(); }

  void restore_fixture() {
    std::filesystem::copy(get_source_path("tests/store/fixtures/outbox-release-0.1.0"),
                          directory_.get_path(),
                          std::filesystem::copy_options::overwrite_existing |
                              std::filesystem::copy_options::recursive);
  }

  Result<Sender> open_as(const std::string& sender_name) {
    return try_open_sender({.credentials = issue_credentials(sender_name),
                            .outbox = Outbox::in_directory(directory_.get_path())});
  }

  void damage_payload(std::uint64_t tag) {
    const std::vector<std::byte> payload = make_fixture_payload(tag);
    const std::string text(reinterpret_cast<const char*>(payload.data()), payload.size());
    // The payload's length precedes it.
    const std::size_t offset =
        directory_.read_file("outbox.0.log").find(static_cast<char>(text.size()) + text);
    ASSERT_NE(offset, std::string::npos);
    std::fstream(directory_.get_path() / "outbox.0.log")
        .seekp(static_cast<std::streamoff>(offset) + 50)
        .put('\xff');
  }

  TemporaryDirectory directory_;
};

TEST_F(ReleasedOutboxTest, DrainsAndLearnsItsSenderName) {
  {
    Receiver receiver = open_receiver();
    Sender sender = unwrap_result(open_as("gw1"));
    EXPECT_THAT(sender.get_recovered_names(), ElementsAre(kReceiverName, "retired.test"));
    const Connection connection = connect_sender(sender, receiver.get_addresses());
    EXPECT_THAT(connection.get_recovered_state().pending_tags, ElementsAre(3, 4, 5, 6, 7));
    EXPECT_EQ(collect_completions(sender, 1).at(0).rejection_reason(), "bad");
    std::vector<std::uint64_t> tags;
    while (tags.size() < 5) {
      Message message = receive_message(receiver);
      EXPECT_TRUE(std::ranges::equal(message.payload(), make_fixture_payload(message.tag())));
      tags.push_back(message.tag());
      message.consume();
    }
    EXPECT_THAT(tags, testing::UnorderedElementsAre(3, 4, 5, 6, 7));
    expect_delivered(sender, 5);
  }
  EXPECT_THAT(open_as("gw2"), IsError(ErrorCode::invalid_argument, "belongs to the sender 'gw1'"));
  EXPECT_EQ(unwrap_result(unwrap_result(open_as("gw1")).read_outbox("retired.test")).at(0).tag,
            50U);
}

TEST_F(ReleasedOutboxTest, DamageIsRefusedUntilTheBackupIsRestored) {
  // The frame of tag 0 started the stream of the tags 3 to 5.
  damage_payload(0);
  const std::string damaged_bytes = directory_.read_file("outbox.0.log");
  EXPECT_THAT(open_as("gw1"), IsError(ErrorCode::corrupt_storage, "Restore it from a backup"));
  EXPECT_EQ(directory_.read_file("outbox.0.log"), damaged_bytes);
  restore_fixture();
  Sender sender = unwrap_result(open_as("gw1"));
  EXPECT_THAT(connect_sender(sender, {get_private_address()}).get_recovered_state().pending_tags,
              ElementsAre(3, 4, 5, 6, 7));
}

}  // namespace
}  // namespace pullwire
