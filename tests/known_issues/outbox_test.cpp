// The known issues of an outbox's files.
#include <fstream>

#include "lab/fake_disk/fake_disk.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

lab::DiskImage read_fixture(const std::string& name) {
  lab::DiskImage image;
  for (const auto& entry : std::filesystem::directory_iterator(get_fixture_path(name))) {
    std::vector<std::byte>& bytes = image["/outbox" / entry.path().filename()];
    bytes.resize(entry.file_size());
    std::ifstream(entry.path()).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  }
  return image;
}

TEST(KnownOutboxIssue, EarlierFormatConfirmsInWrongStream) {
  // Block 6 starts the second stream, whose message 3 has an unacknowledged outcome.
  lab::DiskImage image = read_fixture("outbox-0.1.0-unacknowledged");
  std::fill_n(&image["/outbox/outbox.0.log"][6 * kFileBlockSize], kFileBlockSize, std::byte{});
  lab::FakeDisk disk(1);
  SystemRandom random;
  disk.restore_snapshot(image);
  const OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  const RecoveredConnection& connection = outbox.recovered.connections.begin()->second;
  ASSERT_EQ(connection.outcomes.size(), 1U);
  if (connection.streams.size() == 1 && !connection.cancellations.contains(3)) {
    GTEST_SKIP() << "expected failure: an attach confirms message 3 in the first stream";
  }
}

TEST(KnownOutboxIssue, EarlierFormatWithholdsIntactMessages) {
  // Block 8 has message 4, which started no stream.
  lab::DiskImage image = read_fixture("outbox-release-0.1.0");
  std::fill_n(&image["/outbox/outbox.0.log"][8 * kFileBlockSize], kFileBlockSize, std::byte{});
  lab::FakeDisk disk(1);
  SystemRandom random;
  disk.restore_snapshot(image);
  OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  auto& connections = outbox.recovered.connections;
  if (!connections["receiver.test"].pending_messages.contains(5)) {
    ASSERT_TRUE(connections["receiver.test/quarantine"].pending_messages.contains(5));
    GTEST_SKIP() << "expected failure: the intact message 5 is not sent";
  }
}

TEST(KnownOutboxIssue, EarlierFormatLosesDamagedCheckpoint) {
  // The checkpoint has the messages 2 and 3. This byte is in the payload of the first.
  lab::DiskImage image = read_fixture("outbox-v2");
  image["/outbox/outbox.1.log"][100] ^= std::byte{4};
  lab::FakeDisk disk(1);
  SystemRandom random;
  disk.restore_snapshot(image);
  const OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  ASSERT_FALSE(outbox.recovered.damage_report.text.empty());
  if (std::ranges::none_of(outbox.recovered.connections, [](const auto& entry) {
        return entry.second.pending_messages.contains(3);
      })) {
    GTEST_SKIP() << "expected failure: the intact message 3 is lost";
  }
}

TEST(KnownOutboxIssue, EarlierFormatMisreadsStreamStart) {
  // Block 5 starts the second stream, at message 3. This changes the type of that record to 6.
  lab::DiskImage image = read_fixture("outbox-0.1.0-two-starts");
  image["/outbox/outbox.0.log"][5 * kFileBlockSize + 70] ^= std::byte{4};
  lab::FakeDisk disk(1);
  SystemRandom random;
  disk.restore_snapshot(image);
  OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  const RecoveredConnection& connection = outbox.recovered.connections["agg1.example"];
  ASSERT_TRUE(connection.pending_messages.contains(2));
  if (connection.streams.size() == 1 && connection.pending_messages.contains(4)) {
    GTEST_SKIP() << "expected failure: message 4 is sent in the first stream";
  }
}

TEST(KnownOutboxIssue, EarlierFormatStallsOnFullDisk) {
  constexpr std::uint64_t kMessageCount = 400;
  const std::string name = "receiver.test";
  lab::DiskImage image = read_fixture("outbox-release-0.1.0");
  lab::FakeDisk disk(1);
  SystemRandom random;
  disk.restore_snapshot(image);
  OpenedOutbox outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  const std::uint64_t first_sequence = outbox.recovered.connections[name].next_sequence;
  Records messages;
  for (std::uint64_t index = 0; index < kMessageCount; ++index) {
    messages.push_back({name, make_message(first_sequence + index, 10_KiB)});
  }
  require_success(outbox.store->commit_records(messages));
  // These are the sizes without a reserve.
  image = disk.take_snapshot();
  std::vector<std::byte>& bytes = image["/outbox/outbox.0.log"];
  while (std::ranges::count(std::span(bytes).last(kFileBlockSize), std::byte{}) == kFileBlockSize) {
    bytes.resize(bytes.size() - kFileBlockSize);
  }
  image["/outbox/outbox.1.log"].resize(1_MiB);
  disk.restore_snapshot(image);
  disk.set_faults({.capacity = disk.get_used_bytes()});
  outbox = require_value(open_directory_outbox(disk, random, "/outbox"));
  for (std::uint64_t index = 0; index < kMessageCount; ++index) {
    if (!outbox.store->commit_records(Records{{name, StoredOutcome{first_sequence + index}}})) {
      GTEST_SKIP() << "expected failure: no space for outcome " << index;
    }
  }
}

}  // namespace
}  // namespace pullwire
