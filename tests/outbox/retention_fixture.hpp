// A directory outbox with a retention on a fake disk, with limits that small tests reach.
#pragma once

#include "lab/fake_crypto/fake_random.hpp"
#include "lab/fake_disk/fake_disk.hpp"
#include "store/outbox/retained_file.hpp"
#include "tests/store/outbox_helpers.hpp"

namespace pullwire {

struct RetentionHarness {
  static constexpr std::uint64_t kMaxAge = 1'600'000'000;
  static constexpr const char* kName = "agg";

  explicit RetentionHarness(std::uint64_t seed = 1) : disk(seed), random(seed) {}

  Status open_outbox() {
    outbox = {};
    auto opened = open_directory_outbox(
        disk, random, "/outbox", {.min_checkpoint_offset = 64_KiB, .retained_file_size = 128_KiB},
        16_KiB, limits);
    if (!opened) {
      return opened.error();
    }
    outbox = std::move(*opened);
    summaries.clear();
    for (const auto& [name, connection] : outbox.recovered.connections) {
      summaries[name] = connection.retention;
    }
    return {};
  }

  void restart_after_power_loss() {
    disk.lose_power();
    require_success(open_outbox());
  }

  Status try_commit(const Records& records) const { return outbox.store->commit_records(records); }
  void commit_records(const Records& records) const { require_success(try_commit(records)); }

  /// Commits each message on its own.
  void store_messages(SequenceRange sequences, std::size_t size,
                      const std::string& name = kName) const {
    if (sequences.begin == 0) {
      commit_records({{name, StreamStart{make_id(1), 0}}});
    }
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      commit_records({{name, make_message(sequence, size)}});
    }
  }

  StoredOutcome make_outcome(std::uint64_t sequence, Outcome outcome = Outcome::delivered,
                             bool is_replayed = false) const {
    return {.sequence = sequence,
            .tag = sequence + 100,
            .outcome = outcome,
            .outcome_time = time,
            .is_replayed = is_replayed};
  }

  void finish_messages(SequenceRange sequences, const std::string& name = kName) const {
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      commit_records({{name, make_outcome(sequence)}, {name, StoredAcknowledgement{sequence}}});
    }
  }

  /// Finishes each message before it stores the next.
  void deliver_messages(SequenceRange sequences, std::size_t size,
                        const std::string& name = kName) const {
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      store_messages({sequence, sequence + 1}, size, name);
      finish_messages({sequence, sequence + 1}, name);
    }
  }

  void reopen_messages(SequenceRange sequences, const std::string& name = kName) const {
    commit_records({{name, StoredReopen{make_interval_set(sequences)}}});
  }

  void set_permit(bool may_evict, const std::string& name = kName) const {
    outbox.store->update_retention({time, {{name, may_evict}}});
  }

  void advance_time(std::uint64_t duration) {
    time += duration;
    outbox.store->update_retention({time});
  }

  const RetentionSummary& get_summary(const std::string& name = kName) {
    for (auto& [changed_name, summary] : outbox.store->take_retention_changes()) {
      summaries[changed_name] = std::move(summary);
    }
    return summaries[name];
  }

  OutboxReadResult read_pending(const std::string& name = kName) const {
    return require_value(outbox.store->read_messages({.connection_name = name,
                                                      .sequences = {0, UINT64_MAX},
                                                      .max_charge = UINT64_MAX,
                                                      .current_time = UINT64_MAX}));
  }

  /// Returns the pending messages that have the payload of `make_message` with `size` bytes.
  IntervalSet list_intact_messages(std::size_t size, const std::string& name = kName) const {
    IntervalSet sequences;
    for (const StoredMessage& message : read_pending(name).messages) {
      if (std::ranges::equal(message.payload.bytes,
                             make_message(message.sequence, size).payload.bytes)) {
        sequences.insert_value(message.sequence);
      }
    }
    return sequences;
  }

  /// Oldest first, within one opening.
  std::vector<std::filesystem::path> list_retained_files() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& [path, bytes] : disk.take_snapshot()) {
      if (path.extension() == kRetainedSuffix) {
        paths.push_back(path);
      }
    }
    return paths;
  }

  lab::FakeDisk disk;
  FakeRandom random;
  RetentionLimits limits{.max_age = kMaxAge,
                         .max_size = 1024_MiB,
                         .max_buffer_charge = 8_KiB,
                         .max_file_size = 48_KiB};
  std::uint64_t time = 1000;
  OpenedOutbox outbox;
  RetentionSummaries summaries;
};

}  // namespace pullwire
