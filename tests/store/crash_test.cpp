// Random commits, disk faults, kills and power losses, compared with a model of the outbox.
#include <fstream>
#include <functional>
#include <set>

#include "lab/fake_disk/fake_disk.hpp"
#include "lab/scenario/seeded_random.hpp"
#include "store/directory_outbox.hpp"
#include "store/directory_receipts.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire {
namespace {

constexpr LogOptions kSmallLog{.min_checkpoint_offset = 16_KiB, .retained_file_size = 24_KiB};

/// Applies the same faults to any store.
class CrashSchedule {
 public:
  explicit CrashSchedule(std::uint64_t seed) : disk(seed), random(seed, {}) {}

  void draw_faults() {
    lab::DiskFaults faults{.short_write_probability = random.draw_chance(0.2) ? 0.4 : 0,
                           .sync_failure_probability = random.draw_chance(0.3) ? 0.7 : 0};
    if (random.draw_chance(0.1)) {
      faults.capacity = disk.get_used_bytes() + random.draw_below(8000);
    }
    if (random.draw_chance(0.2)) {
      faults.operations_until_crash = random.draw_below(8);
    }
    disk.set_faults(faults);
  }

  bool draw_crash() { return disk.has_crashed() || random.draw_chance(0.2); }

  void crash_store() { random.draw_chance(0.5) ? disk.lose_power() : disk.kill_process(); }

  /// Crashes, and repeats `open_store` under faults until it succeeds.
  template <typename Function>
  auto reopen_store(const Function& open_store) {
    while (true) {
      crash_store();
      draw_faults();
      auto store = open_store();
      if (store || store.error().code != ErrorCode::storage) {
        return require_value(std::move(store));
      }
    }
  }

  lab::FakeDisk disk;
  lab::SeededRandom random;
  SystemRandom id_source;
};

/// Appends one valid record, and applies it to `model`.
void add_random_record(lab::SeededRandom& random, RecoveredOutbox& model,
                       std::vector<OutboxRecord>& records) {
  const std::string name = random.draw_chance(0.5) ? "first" : "second";
  RecoveredConnection& connection = model[name];
  std::vector<StoredMessage>& messages = connection.pending_messages;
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
    return open_directory_outbox(schedule.disk, schedule.id_source, "/outbox", kSmallLog);
  };
  OpenedOutbox outbox = schedule.reopen_store(open_outbox);
  RecoveredOutbox model = outbox.recovered;
  ASSERT_EQ(model.empty(), initial_image.empty());
  std::vector<OutboxRecord> records;
  // The last confirmed state, and the states that failed commits would have produced.
  std::set<std::string> allowed{describe_outbox(model)};
  for (int step = 0; step < 60; ++step) {
    for (std::uint64_t count = schedule.random.draw_below(3) + 1; count > 0; --count) {
      add_random_record(schedule.random, model, records);
    }
    schedule.draw_faults();
    if (outbox.store->commit_records(records)) {
      records.clear();
      allowed.clear();
    }
    allowed.insert(describe_outbox(model));
    while (schedule.draw_crash()) {
      outbox = schedule.reopen_store(open_outbox);
      model = outbox.recovered;
      ASSERT_THAT(allowed, ::testing::Contains(describe_outbox(model))) << "step " << step;
      records.clear();
      allowed = {describe_outbox(model)};
    }
  }
}

void run_receipt_crashes(std::uint64_t seed) {
  CrashSchedule schedule(seed);
  const auto open_store = [&] {
    return open_directory_receipts(schedule.disk, schedule.id_source, "/receipts", kSmallLog);
  };
  std::shared_ptr<ReceiptStore> store = schedule.reopen_store(open_store);
  const UniqueId store_id = store->get_id();
  std::uint64_t confirmed_end = 0;
  for (int step = 0; step < 60; ++step) {
    const std::vector receipts{make_receipt("gw", confirmed_end, confirmed_end + 1)};
    std::vector<ReceiptCompaction> compactions;
    if (schedule.random.draw_chance(0.2) && confirmed_end > 0) {
      compactions = {{"gw", make_id(1), confirmed_end, {make_receipt("gw", 0, confirmed_end)}}};
    }
    schedule.draw_faults();
    confirmed_end += store->commit_receipts(receipts, compactions) ? 1 : 0;
    const bool crashes = schedule.draw_crash();
    if (crashes) {
      store = schedule.reopen_store(open_store);
      ASSERT_EQ(store->get_id(), store_id);
    }
    std::uint64_t end = 0;
    for (const Receipt& receipt : require_value(store->load_sender("gw")).receipts) {
      ASSERT_EQ(receipt, make_receipt("gw", end, receipt.sequences.end));
      end = receipt.sequences.end;
    }
    ASSERT_GE(end, confirmed_end);
    ASSERT_LE(end, confirmed_end + (crashes ? 1 : 0));
    confirmed_end = end;
  }
}

/// Runs other seeds in each repetition of `--gtest_shuffle --gtest_repeat`.
void run_seeds(const std::function<void(std::uint64_t)>& run_crashes) {
  constexpr std::uint64_t kSeedCount = 300;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_NO_FATAL_FAILURE(run_crashes(seed));
  }
}

TEST(Crashes, OutboxKeepsWhatItConfirmedOrRecovered) {
  run_seeds(std::bind_front(run_outbox_crashes, lab::DiskImage()));
}

TEST(Crashes, Version1OutboxKeepsEverythingThroughItsMigration) {
  run_seeds(std::bind_front(run_outbox_crashes, read_version1_outbox()));
}

TEST(Crashes, ReceiptStoreKeepsWhatItConfirmedOrRecovered) {
  run_seeds(run_receipt_crashes);
}

}  // namespace
}  // namespace pullwire
