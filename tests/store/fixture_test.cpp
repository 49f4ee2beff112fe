// Files that earlier builds wrote. Never regenerate one: add a fixture for each new version.
#include <fstream>
#include <sstream>

#include "tests/store/outbox_helpers.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

/// The parameter is the format version.
class LogFixture : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  void copy_fixture(std::string_view name) {
    std::filesystem::copy(get_fixture_path(fmt::format("{}-v{}", name, GetParam())), path_);
  }
  Result<OpenedOutbox> open_outbox(const LogOptions& options = {}) {
    return open_directory_outbox(get_posix_file_system(), random_, path_, options);
  }
  LogDescription describe_log() const {
    return require_value(inspect_outbox(get_posix_file_system(), path_)).log;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path();
  SystemRandom random_;
};

INSTANTIATE_TEST_SUITE_P(Versions, LogFixture, ::testing::Values(1, 2));

TEST_P(LogFixture, OutboxOpens) {
  copy_fixture("outbox");
  EXPECT_EQ(describe_log().format_version, GetParam());
  EXPECT_EQ(describe_outbox(require_value(open_outbox())),
            "agg: next 4, tag 103, store 9\n"
            "stream 1 from 0\n"
            "stream 2 from 3\n"
            "message 2: tag 102, ordered true, 0 bytes, intact true\n"
            "message 3: tag 103, ordered false, 300 bytes, intact true\n"
            "outcome 1: tag 101, rejected, code 7, 'bad'\n");
}

TEST_P(LogFixture, OutboxMovesToTheCurrentVersionAtItsNextCheckpoint) {
  copy_fixture("outbox");
  constexpr LogOptions kOptions{.min_checkpoint_offset = 32_KiB};
  const std::uint64_t first_generation = describe_log().generation;
  OutboxContents expected = read_contents(require_value(open_outbox(kOptions)));
  ConnectionContents& connection = expected["agg"];
  while (describe_log().generation < first_generation + 2) {
    const StoredMessage message = make_message(connection.next_sequence++, 10);
    const OutboxRecord record{"agg", message};
    require_success(require_value(open_outbox(kOptions)).store->commit_records({&record, 1}));
    connection.messages.push_back(message);
    connection.last_stored_tag = message.tag;
    ASSERT_EQ(describe_outbox(require_value(open_outbox(kOptions))), describe_outbox(expected));
    const LogDescription log = describe_log();
    ASSERT_EQ(log.format_version, log.generation == first_generation ? GetParam() : 3);
  }
}

TEST_P(LogFixture, OutboxWithDamageToItsLastCommitIsRefused) {
  copy_fixture("outbox");
  // The commit follows a checkpoint of one block, and in version 2 the seal.
  std::fstream(path_ / "outbox.1.log").seekp(std::streamoff{GetParam()} * 4096).put('x');
  const auto inspection = inspect_outbox(get_posix_file_system(), path_);
  ASSERT_FALSE(inspection);
  EXPECT_EQ(inspection.error().code, ErrorCode::corrupt_storage);
  EXPECT_THAT(inspection.error().message, ::testing::HasSubstr("outbox.1.log is damaged"));
}

TEST(Fixture, OutboxVersion3) {
  const TemporaryDirectory directory;
  std::filesystem::copy(get_fixture_path("outbox-v3"), directory.get_path());
  SystemRandom random;
  const OpenedOutbox outbox =
      require_value(open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  EXPECT_EQ(outbox.identity.names, (OutboxNames{"gw1", "blue"}));
  EXPECT_EQ(outbox.recovered.connections.at("agg").attach_state.size(), 2U);
  EXPECT_EQ(describe_outbox(outbox),
            "agg: next 6, tag 104, store 9\n"
            "stream 1 from 0\n"
            "stream 2 from 3\n"
            "message 2: tag 102, ordered true, 0 bytes, intact true\n"
            "message 3: tag 103, ordered false, 300 bytes, intact true\n"
            "message 4: tag 104, ordered true, 20 bytes, intact true\n"
            "cancelled 5 to 6\n"
            "outcome 1: tag 101, rejected, code 7, 'bad'\n");
}

TEST(Fixture, OutboxWithSegmentRecord23) {
  const TemporaryDirectory directory;
  std::filesystem::copy(get_fixture_path("outbox-v3-fingerprints"), directory.get_path());
  SystemRandom random;
  const OpenedOutbox outbox =
      require_value(open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  EXPECT_EQ(outbox.recovered.damage_report.text, "");
  const std::vector<StoredMessage> messages = read_contents(outbox).at("agg1.example").messages;
  ASSERT_EQ(messages.size(), 4U);
  for (const StoredMessage& message : messages) {
    EXPECT_EQ(message.tag, message.sequence + 1);
    EXPECT_EQ(std::ranges::count(message.payload.bytes, static_cast<std::byte>(message.tag)), 3000);
  }
}

}  // namespace
}  // namespace pullwire
