// What an opening makes of the files beside the journal.
#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

class OutboxOpeningTest : public testing::Test {
 protected:
  OpenedOutbox open_outbox(const std::filesystem::path& path = "/outbox") {
    return require_value(open_directory_outbox(disk_, random_, path, {}, 4 * kMinMessageCharge));
  }

  /// Commits one message for each of `tags`, and withdraws the last. Returns the recovered tag.
  std::optional<std::uint64_t> withdraw_last_message(const std::vector<std::uint64_t>& tags,
                                                     bool keeps_higher_tag) {
    disk_.restore_snapshot({});
    Records records{{"agg", StreamStart{make_id(1), 0}}};
    for (const std::uint64_t tag : tags) {
      StoredMessage message = make_message(records.size() - 1, 100);
      message.tag = tag;
      message.keeps_higher_tag = keeps_higher_tag;
      records.push_back({"agg", std::move(message)});
    }
    Withdrawal withdrawal{"agg", {make_id(1), 1}, {}, tags.front(), keeps_higher_tag};
    withdrawal.sequences.insert_value(tags.size() - 1);
    {
      const OpenedOutbox outbox = open_outbox();
      require_success(outbox.store->commit_records(records));
      require_success(outbox.store->note_withdrawals({&withdrawal, 1}));
    }
    return open_outbox().recovered.connections.at("agg").last_stored_tag;
  }

  lab::FakeDisk disk_{1};
  SystemRandom random_;
};

TEST_F(OutboxOpeningTest, UnsyncedCopySurvivesAPowerLossOnceItIsOpen) {
  Records records{{"agg", StreamStart{make_id(1), 0}}};
  for (std::uint64_t sequence = 0; sequence < 8; ++sequence) {
    records.push_back({"agg", make_message(sequence, 2000)});
  }
  require_success(open_outbox().store->commit_records(records));
  const std::string expected = describe_outbox(open_outbox());
  {
    const auto copy = require_value(disk_.open_directory("/copy", DirectoryAccess::exclusive));
    for (const auto& [path, bytes] : disk_.take_snapshot()) {
      const std::array pieces{ByteSpan(bytes)};
      require_success(require_value(copy->create_file(path.filename()))->write_bytes(0, pieces));
    }
  }
  open_outbox("/copy");
  disk_.lose_power();
  EXPECT_EQ(describe_outbox(open_outbox("/copy")), expected);
}

TEST_F(OutboxOpeningTest, WithdrawalLeavesTheLatestOrTheHighestOfTheOtherTags) {
  EXPECT_EQ(withdraw_last_message({9, 5, 7}, false), 5U);
  EXPECT_EQ(withdraw_last_message({9, 10, 5, 11}, true), 10U);
}

}  // namespace
}  // namespace pullwire
