// Retained messages under crashes, power losses, write faults and damage, compared with a model.
#include <random>

#include "tests/outbox/retention_fixture.hpp"

namespace pullwire {
namespace {

/// What the outbox must hold for one connection.
struct ConnectionModel {
  std::uint64_t next_sequence = 0;
  std::set<std::uint64_t> pending;
  /// By sequence, the rejection code that identifies the latest outcome.
  std::map<std::uint64_t, std::uint32_t> retained;
  std::set<std::uint64_t> replayed;
  bool operator==(const ConnectionModel&) const = default;
};

using Model = std::map<std::string, ConnectionModel>;

std::size_t get_message_size(std::uint64_t sequence) {
  return sequence % 11 == 0 ? 9000 : sequence % 7 * 300;
}

class RandomWorkload : public RetentionHarness {
 public:
  explicit RandomWorkload(std::uint64_t seed) : RetentionHarness(seed), generator_(seed) {
    require_success(open_outbox());
  }

  std::uint64_t draw_number(std::uint64_t end) { return generator_() % end; }

  /// Returns the records of one commit, and applies them to `next`.
  Records draw_records(Model& next) {
    Records records;
    for (const std::string name : {"a", "b"}) {
      ConnectionModel& connection = next[name];
      const std::uint64_t choice = draw_number(20);
      if (choice < 8) {
        add_messages(name, connection, records);
      } else if (choice < 17) {
        add_outcomes(name, connection, records);
      } else {
        add_replay_record(name, choice == 19, connection, records);
      }
    }
    return records;
  }

  /// Reads the model back from a copy of the disk, because that reopens every retained message.
  Model read_model() const {
    RetentionHarness copy;
    copy.disk.restore_snapshot(disk.take_snapshot());
    require_success(copy.open_outbox());
    Model actual{{"a", {}}, {"b", {}}};
    for (const auto& [name, recovered] : copy.outbox.recovered.connections) {
      ConnectionModel& connection = actual[name];
      connection.next_sequence = recovered.next_sequence;
      copy.reopen_messages({0, UINT64_MAX}, name);
      const OutboxReadResult result = copy.read_pending(name);
      for (const StoredMessage& message : result.messages) {
        const std::uint64_t sequence = message.sequence;
        const StoredMessage expected = make_message(sequence, get_message_size(sequence));
        if (message.is_damaged) {
          continue;
        }
        EXPECT_TRUE(std::ranges::equal(message.payload.bytes, expected.payload.bytes));
        if (const auto outcome = result.retained_outcomes.find(sequence);
            outcome != result.retained_outcomes.end()) {
          connection.retained[sequence] = outcome->second.rejection_code;
        } else {
          connection.pending.insert(sequence);
        }
        if (recovered.replayed_messages.contains(sequence)) {
          connection.replayed.insert(sequence);
        }
      }
    }
    return actual;
  }

  void run_commits(int count) {
    for (; count > 0; --count) {
      commit_records(draw_records(model));
    }
  }

  Model model{{"a", {}}, {"b", {}}};

 private:
  void add_messages(const std::string& name, ConnectionModel& connection, Records& records) {
    if (connection.next_sequence == 0 || draw_number(10) == 0) {
      records.push_back({name, StreamStart{make_id(generator_()), connection.next_sequence}});
    }
    for (std::uint64_t count = 1 + draw_number(draw_number(5) == 0 ? 30 : 3); count > 0; --count) {
      const std::uint64_t sequence = connection.next_sequence++;
      records.push_back({name, make_message(sequence, get_message_size(sequence))});
      connection.pending.insert(sequence);
    }
  }

  void add_outcomes(const std::string& name, ConnectionModel& connection, Records& records) {
    const std::uint64_t percentage = draw_number(100);
    for (std::set<std::uint64_t>* sequences : {&connection.pending, &connection.replayed}) {
      std::erase_if(*sequences, [&](std::uint64_t sequence) {
        if (draw_number(100) > percentage) {
          return false;
        }
        StoredOutcome outcome =
            make_outcome(sequence, Outcome::delivered, sequences == &connection.replayed);
        outcome.rejection_code = connection.retained[sequence] = ++outcome_count_;
        if (outcome.is_replayed) {
          outcome.changed_from = Outcome::delivered;
        }
        records.push_back({name, outcome});
        records.push_back({name, StoredChangeAcknowledgement{sequence}});
        records.push_back({name, StoredAcknowledgement{sequence}});
        return true;
      });
    }
    time += draw_number(kMaxAge / 100);
  }

  void add_replay_record(const std::string& name, bool is_discard, ConnectionModel& connection,
                         Records& records) {
    const std::uint64_t begin = draw_number(connection.next_sequence + 1);
    const SequenceRange sequences{begin, begin + draw_number(is_discard ? 10 : 60)};
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      if (is_discard) {
        connection.retained.erase(sequence);
        connection.replayed.erase(sequence);
      } else if (connection.retained.contains(sequence)) {
        connection.replayed.insert(sequence);
      }
    }
    records.push_back(is_discard ? OutboxRecord{name, StoredDiscard{make_interval_set(sequences)}}
                                 : OutboxRecord{name, StoredReopen{make_interval_set(sequences)}});
  }

  std::mt19937_64 generator_;
  std::uint32_t outcome_count_ = 0;
};

class RetentionFaultTest : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(RetentionFaultTest, CrashKeepsAllOrNoneOfACommit) {
  RandomWorkload workload(GetParam());
  for (int crash_index = 0; crash_index < 40; ++crash_index) {
    workload.disk.set_faults({.operations_until_crash = workload.draw_number(40)});
    Model next = workload.model;
    while (workload.try_commit(workload.draw_records(next))) {
      workload.model = next;
    }
    // The opening may crash too.
    for (bool is_open = false; !is_open;) {
      workload.draw_number(2) == 0 ? workload.disk.lose_power() : workload.disk.kill_process();
      workload.disk.set_faults({.operations_until_crash = workload.draw_number(40)});
      is_open = static_cast<bool>(workload.open_outbox());
    }
    workload.disk.set_faults({});
    const Model actual = workload.read_model();
    ASSERT_TRUE(actual == workload.model || actual == next) << "crash " << crash_index;
    workload.model = actual;
  }
}

TEST_P(RetentionFaultTest, FailedWritesLoseNothingAndLeaveNoFile) {
  RandomWorkload workload(GetParam());
  for (int commit_index = 0; commit_index < 80; ++commit_index) {
    workload.disk.set_faults({.short_write_probability = 0.1, .sync_failure_probability = 0.1});
    Model next = workload.model;
    const Records records = workload.draw_records(next);
    bool is_committed = static_cast<bool>(workload.try_commit(records));
    while (!is_committed && workload.draw_number(4) != 0) {
      is_committed = static_cast<bool>(workload.try_commit(records));
    }
    workload.disk.set_faults({});
    if (is_committed) {
      workload.model = next;
    } else {
      workload.restart_after_power_loss();
      const Model actual = workload.read_model();
      ASSERT_TRUE(actual == workload.model || actual == next) << "commit " << commit_index;
      workload.model = actual;
    }
  }
  const IntervalSet all_sequences = make_interval_set({0, UINT64_MAX});
  EXPECT_TRUE(workload.read_model() == workload.model);
  workload.commit_records(
      {{"a", StoredDiscard{all_sequences}}, {"b", StoredDiscard{all_sequences}}});
  EXPECT_THAT(workload.list_retained_files(), ::testing::IsEmpty());
}

/// Expects that `actual` lacks only messages, and returns how many retained ones it lacks.
std::size_t count_missing_messages(const Model& actual, const Model& expected) {
  std::size_t missing_count = 0;
  for (const auto& [name, connection] : expected) {
    EXPECT_TRUE(std::ranges::includes(connection.retained, actual.at(name).retained));
    missing_count += connection.retained.size() - actual.at(name).retained.size();
  }
  return missing_count;
}

TEST_P(RetentionFaultTest, FullDiskLosesNoPendingOrReopenedMessage) {
  RandomWorkload workload(GetParam());
  workload.set_permit(true, "a");
  workload.set_permit(true, "b");
  for (int round = 0; round < 30; ++round) {
    workload.disk.set_faults({});
    workload.run_commits(4);
    workload.disk.set_faults(
        {.capacity = workload.disk.get_used_bytes() + workload.draw_number(20_KiB)});
    Model next = workload.model;
    const Records records = workload.draw_records(next);
    const bool has_message = std::ranges::any_of(records, [](const OutboxRecord& record) {
      return std::holds_alternative<StoredMessage>(record.change);
    });
    const bool has_reopen = std::ranges::any_of(records, [](const OutboxRecord& record) {
      return std::holds_alternative<StoredReopen>(record.change);
    });
    const Status status = workload.try_commit(records);
    ASSERT_TRUE(status || has_message);
    workload.disk.set_faults({});
    // This states the evictions.
    workload.commit_records({{"a", StoredAttachState()}, {"b", StoredAttachState()}});
    const Model& expected = status ? next : workload.model;
    const Model actual = workload.read_model();
    count_missing_messages(actual, expected);
    for (const auto& [name, connection] : expected) {
      ASSERT_EQ(actual.at(name).pending, connection.pending);
      ASSERT_TRUE(has_reopen || actual.at(name).replayed == connection.replayed);
    }
    workload.model = actual;
  }
}

TEST_P(RetentionFaultTest, DamagedByteCostsAtMostOneMessage) {
  RandomWorkload workload(GetParam());
  workload.run_commits(60);
  const lab::DiskImage image = workload.disk.take_snapshot();
  const std::vector<std::filesystem::path> paths = workload.list_retained_files();
  std::size_t total_count = 0;
  for (int attempt = 0; attempt < 60; ++attempt) {
    lab::DiskImage damaged = image;
    std::vector<std::byte>& bytes = damaged.at(paths.at(workload.draw_number(paths.size())));
    // Every other attempt hits the start of a disk block, where the records are.
    const std::uint64_t offset = workload.draw_number(bytes.size());
    bytes.at(attempt % 2 == 0 ? offset : offset - offset % kFileBlockSize + offset % 100) ^=
        std::byte{0x40};
    workload.disk.restore_snapshot(damaged);
    const std::size_t missing_count = count_missing_messages(workload.read_model(), workload.model);
    ASSERT_LE(missing_count, 1U);
    total_count += missing_count;
  }
  EXPECT_GT(total_count, 0U);
}

TEST_P(RetentionFaultTest, DestroyedRangeNeverBringsBackAnEarlierOutcome) {
  RandomWorkload workload(GetParam());
  workload.run_commits(60);
  const lab::DiskImage image = workload.disk.take_snapshot();
  for (const std::filesystem::path& path : workload.list_retained_files()) {
    lab::DiskImage damaged = image;
    std::vector<std::byte>& bytes = damaged.at(path);
    const std::uint64_t offset = workload.draw_number(bytes.size());
    if (const std::uint64_t choice = workload.draw_number(3); choice == 0) {
      damaged.erase(path);
    } else if (choice == 1) {
      bytes.resize(offset);
    } else {
      std::ranges::fill(std::span(bytes).subspan(offset / 2, bytes.size() / 2), std::byte{});
    }
    workload.disk.restore_snapshot(damaged);
    const Model actual = workload.read_model();
    count_missing_messages(actual, workload.model);
    EXPECT_EQ(actual.at("a").pending, workload.model.at("a").pending);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetentionFaultTest, ::testing::Range<std::uint64_t>(1, 7));

class RetentionDamageTest : public ::testing::Test, protected RetentionHarness {
 protected:
  void SetUp() override { require_success(open_outbox()); }

  /// Commits `records`, and later destroys both copies of them.
  void commit_and_destroy(const Records& records) {
    const lab::DiskImage before = disk.take_snapshot();
    commit_records(records);
    const lab::DiskImage after = disk.take_snapshot();
    commit_records({{kName, StoredAttachState()}});
    lab::DiskImage image = disk.take_snapshot();
    const std::filesystem::path path = "/outbox/outbox.0.log";
    // The first two blocks are the checkpoint and the seal.
    for (std::size_t offset = 2 * kFileBlockSize; offset < before.at(path).size(); ++offset) {
      image.at(path)[offset] &=
          std::byte(before.at(path)[offset] == after.at(path)[offset] ? 255 : 0);
    }
    disk.restore_snapshot(image);
    require_success(open_outbox());
    ASSERT_NE(outbox.recovered.damage_report.text, "");
  }
};

TEST_F(RetentionDamageTest, LostDiscardRevivesNoMessage) {
  deliver_messages({0, 2}, 100);
  commit_and_destroy({{kName, StoredDiscard{make_interval_set({0, 2})}}});
  EXPECT_THAT(get_summary().sequences, ::testing::IsEmpty());
}

TEST_F(RetentionDamageTest, LostReopeningStaysPending) {
  deliver_messages({0, 2}, 100);
  commit_and_destroy({{kName, StoredReopen{make_interval_set({1, 2})}}});
  EXPECT_EQ(outbox.recovered.connections.at(kName).pending_messages, make_interval_set({1, 2}));
}

TEST_F(RetentionDamageTest, UnreadableBlockFailsTheReadUntilItCountsAsDamage) {
  deliver_messages({0, 8}, 5000);
  reopen_messages({0, 8});
  disk.set_faults({.unreadable_path = list_retained_files().at(0),
                   .unreadable_offset = 0,
                   .unreadable_size = kFileBlockSize});
  OutboxRead read{kName, {0, 8}, UINT64_MAX};
  EXPECT_FALSE(outbox.store->read_messages(read));
  read.skips_unreadable_blocks = true;
  const OutboxReadResult result = require_value(outbox.store->read_messages(read));
  ASSERT_EQ(result.messages.size(), 8U);
  EXPECT_EQ(std::ranges::count_if(result.messages, &StoredMessage::is_damaged), 1);
  EXPECT_EQ(result.messages[0].tag, 100U);
}

TEST_F(RetentionDamageTest, FailedReplayOfADestroyedRecordRaisesTheEvictedTag) {
  deliver_messages({0, 8}, 1000);
  const auto directory = require_value(disk.open_directory("/outbox", DirectoryAccess::read_only));
  require_success(directory->remove_file(list_retained_files().at(0).filename()));
  reopen_messages({3, 4});
  StoredOutcome change = make_outcome(3, Outcome::not_delivered, true);
  const std::uint64_t lost_tag = std::exchange(change.tag, 0);
  change.changed_from = Outcome::delivered;
  commit_records({{kName, change}});
  EXPECT_GE(get_summary().max_evicted_tag, lost_tag);
}

TEST_F(RetentionDamageTest, FileThatIsDeletedWhileOpenCostsOnlyItsMessages) {
  deliver_messages({0, 8}, 1000);
  const auto directory = require_value(disk.open_directory("/outbox", DirectoryAccess::read_only));
  require_success(directory->remove_file(list_retained_files().at(0).filename()));
  deliver_messages({8, 30}, 1000);
  reopen_messages({0, 30});
  EXPECT_EQ(list_intact_messages(1000), make_interval_set({7, 30}));
}

}  // namespace
}  // namespace pullwire
