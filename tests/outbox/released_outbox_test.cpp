// An outbox that release 0.1.0 wrote through its Python and C interfaces. Its first start left the
// rejection of tag 2, the messages 3 to 5, and message 50 for "retired.test". Its second start left
// message 6, and message 7 with the byte 0xFF as `unordered`. Each message is a commit of its own.
#include <fstream>

#include "store/directory_outbox.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/build_paths.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::byte> make_fixture_payload(std::uint64_t tag) {
  std::vector<std::byte> payload;
  while (payload.size() < 100 + tag) {
    payload.push_back(static_cast<std::byte>(tag + payload.size()));
  }
  return payload;
}

class ReleasedOutboxTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::copy(get_source_path("tests/store/fixtures/outbox-release-0.1.0"),
                          directory_.get_path());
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

TEST_F(ReleasedOutboxTest, DamageToAnAcknowledgedMessageCostsNothing) {
  damage_payload(1);
  Sender sender = unwrap_result(open_as("gw1"));
  wait_for_event(sender, EventKind::storage_damaged);
  EXPECT_THAT(connect_sender(sender, {get_private_address()}).get_recovered_state().pending_tags,
              ElementsAre(3, 4, 5, 6, 7));
}

TEST_F(ReleasedOutboxTest, MessagesThatMayHaveLostTheirIdsAreKeptButNotSent) {
  // The frame of tag 0 started the stream of the tags 3 to 5.
  damage_payload(0);
  const std::string quarantine_name = std::string(kReceiverName) + "/quarantine";
  auto inspected =
      unwrap_result(inspect_outbox(get_posix_file_system(), directory_.get_path())).recovered;
  EXPECT_EQ(inspected.connections[kReceiverName].pending_messages.count_values(), 2U);
  EXPECT_EQ(inspected.connections[quarantine_name].pending_messages.count_values(), 3U);
  Receiver receiver = open_receiver();
  {
    Sender sender = unwrap_result(open_as("gw1"));
    EXPECT_THAT(wait_for_event(sender, EventKind::storage_damaged).error,
                testing::Optional(testing::Field(&Error::message, HasSubstr(quarantine_name))));
    ASSERT_THAT(connect_sender(sender, receiver.get_addresses()).get_recovered_state().pending_tags,
                ElementsAre(6, 7));
    std::vector<std::uint64_t> tags;
    while (tags.size() < 2) {
      Message message = receive_message(receiver);
      EXPECT_TRUE(message.redelivered());
      tags.push_back(message.tag());
      message.consume();
    }
    EXPECT_THAT(tags, testing::UnorderedElementsAre(6, 7));
    expect_delivered(sender, 2);
  }
  Sender sender = unwrap_result(open_as("gw1"));
  EXPECT_THAT(sender.get_recovered_names(), testing::Contains(quarantine_name));
  EXPECT_THAT(sender.connect({.name = quarantine_name, .addresses = receiver.get_addresses()}),
              IsError(ErrorCode::invalid_argument, "not a DNS name"));
  const std::vector<OutboxEntry> entries = unwrap_result(sender.read_outbox(quarantine_name));
  ASSERT_EQ(entries.size(), 3U);
  for (std::uint64_t tag = 3; const OutboxEntry& entry : entries) {
    EXPECT_EQ(entry.tag, tag);
    EXPECT_EQ(entry.outcome, Outcome::unknown);
    EXPECT_TRUE(std::ranges::equal(entry.payload.value_or(SharedPayload()).bytes,
                                   make_fixture_payload(tag++)));
  }
  EXPECT_TRUE(sender.remove_from_outbox(quarantine_name, entries.back().id.sequence + 1));
  EXPECT_THAT(unwrap_result(sender.read_outbox(quarantine_name)), testing::IsEmpty());
}

}  // namespace
}  // namespace pullwire
