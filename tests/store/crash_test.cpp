// Random commits, disk faults, kills and power losses, compared with a model of the outbox.
#include <fstream>
#include <functional>
#include <set>

#include "lab/fake_disk/fake_disk.hpp"
#include "lab/scenario/seeded_random.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "tests/store/crash_schedule.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {
namespace {

/// Appends one valid record, and applies it to `model`.
void add_random_record(lab::SeededRandom& random, OutboxContents& model,
                       std::vector<OutboxRecord>& records) {
  const std::string name = random.draw_chance(0.5) ? "first" : "second";
  ConnectionContents& connection = model[name];
  std::vector<StoredMessage>& messages = connection.messages;
  std::vector<StoredOutcome>& outcomes = connection.outcomes;
  if (!messages.empty() && random.draw_chance(0.6)) {
    const auto message = messages.begin() + static_cast<int>(random.draw_below(messages.size()));
    const StoredOutcome outcome{message->sequence, message->tag, Outcome::rejected, 7, "reason"};
    outcomes.insert(
        std::ranges::lower_bound(outcomes, outcome.sequence, {}, &StoredOutcome::sequence),
        outcome);
    messages.erase(message);
    records.push_back({name, outcome});
  } else if (!outcomes.empty() && random.draw_chance(0.5)) {
    records.push_back({name, StoredAcknowledgement{outcomes.back().sequence}});
    outcomes.pop_back();
  } else if (!messages.empty() && random.draw_chance(0.1)) {
    const SequenceRange sequences{messages.back().sequence, messages.back().sequence + 1};
    connection.cancellations.insert(sequences);
    messages.pop_back();
    records.push_back({name, StoredCancellation{sequences}});
  } else if (random.draw_chance(0.1)) {
    connection.receipt_store_id = make_id(random.draw_below(256));
    records.push_back({name, StoredReceiptStoreId{*connection.receipt_store_id}});
  } else {
    messages.push_back(make_message(connection.next_sequence++, random.draw_below(3000)));
    connection.last_stored_tag = messages.back().tag;
    records.push_back({name, messages.back()});
  }
}

lab::DiskImage read_version1_outbox() {
  lab::DiskImage image;
  for (const auto& entry : std::filesystem::directory_iterator(get_fixture_path("outbox-v1"))) {
    std::vector<std::byte>& bytes = image["/outbox" / entry.path().filename()];
    bytes.resize(entry.file_size());
    std::ifstream(entry.path()).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  }
  return image;
}

void run_outbox_crashes(const lab::DiskImage& initial_image, std::uint64_t seed) {
  CrashSchedule schedule(seed);
  schedule.disk.restore_snapshot(initial_image);
  const auto open_outbox = [&] {
    return open_directory_outbox(schedule.disk, schedule.id_source, "/outbox", kSmallLog,
                                 seed % 2 == 0 ? 4_KiB : kMaxSegmentCharge);
  };
  OpenedOutbox outbox = schedule.reopen_store(open_outbox);
  OutboxContents model = read_contents(outbox);
  ASSERT_EQ(model.empty(), initial_image.empty());
  std::vector<OutboxRecord> records;
  // The last confirmed state, and the states that failed commits would have produced.
  std::set<std::string> allowed{describe_outbox(model)};
  for (int step = 0; step < 60; ++step) {
    for (std::uint64_t count = schedule.random.draw_below(3) + 1; count > 0; --count) {
      add_random_record(schedule.random, model, records);
    }
    schedule.draw_faults();
    const bool is_committed = static_cast<bool>(outbox.store->commit_records(records));
    if (is_committed) {
      records.clear();
      allowed.clear();
    }
    if (is_committed || outbox.store->may_hold_failed_commit()) {
      allowed.insert(describe_outbox(model));
    }
    while (schedule.draw_crash()) {
      outbox = schedule.reopen_store(open_outbox);
      ASSERT_EQ(outbox.recovered.damage_report.text, "") << "step " << step;
      model = read_contents(outbox);
      ASSERT_THAT(allowed, ::testing::Contains(describe_outbox(model))) << "step " << step;
      records.clear();
      allowed = {describe_outbox(model)};
    }
  }
}

TEST(Crashes, OutboxKeepsWhatItConfirmedOrRecovered) {
  run_seeds(std::bind_front(run_outbox_crashes, lab::DiskImage()));
}

TEST(Crashes, Version1OutboxKeepsEverythingThroughItsMigration) {
  run_seeds(std::bind_front(run_outbox_crashes, read_version1_outbox()));
}

}  // namespace
}  // namespace pullwire
