// Groups the outbox records of all connections into batches.
#pragma once

#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "sender/messages/request_size_limit.hpp"
#include "store/outbox/outbox_store.hpp"
#include "wire/priority.hpp"

namespace pullwire {

/// Messages, outcomes and all other records wait in three queues. A failure is attributed to the
/// first of these that the batch drew from, which alone pauses and halves its batches: on a full
/// disk, the records that free space pass those that need it.
class OutboxWriter {
 public:
  /// The index of a record whose commit no connection waits for.
  static constexpr std::uint32_t kNoConnection = UINT32_MAX;
  /// The index of every report-only connection. See ConnectionGroup.
  static constexpr std::uint32_t kReportOnlyConnection = UINT32_MAX - 1;

  struct Entry {
    OutboxRecord record;
    std::uint32_t connection_index = kNoConnection;
  };

  /// An acknowledgement waits briefly for another record, which saves a sync per message. A record
  /// other than a message or an outcome is committed no later than any that is added after it.
  void add_record(Instant now, std::uint32_t connection_index, OutboxRecord record);
  /// Adds a StreamStart that applies to stored messages, ahead of the messages that wait.
  void add_stream_restart(Instant now, std::uint32_t connection_index, OutboxRecord record);
  /// Removes the connection's attach state that waits for a batch, and returns whether there was
  /// one. The caller then adds a newer one.
  bool remove_attach_state(const std::string& connection_name);
  /// Puts a cancellation in the place of a waiting message. Returns false if that is in a batch.
  bool cancel_message(std::uint32_t connection_index, std::uint64_t sequence);

  /// Returns when the next batch is due.
  Instant get_due_time() const;
  /// Requires that a batch is due and none is out. The result is valid until the batch has ended.
  std::span<const OutboxRecord> take_batch(Instant now);
  /// Returns the records of the batch that was out.
  std::vector<Entry> finish_batch(Instant now);
  /// `may_be_stored` is the value of `OutboxStore::may_hold_failed_commit`.
  void fail_batch(Instant now, bool may_be_stored);

  struct SyncForecast {
    /// Of the commit that is out, or else of one that starts now.
    Instant start_time;
    /// Of each commit.
    Duration duration;
  };
  /// Returns nothing unless commits succeed, and are slow enough to be worth a packet that asks
  /// for credit meanwhile.
  std::optional<SyncForecast> predict_slow_sync(Instant now) const;

  bool has_records() const { return get_due_time() != kNever || !batch_.empty(); }
  /// Returns whether records that have failed are still waiting.
  bool has_failed() const;

  struct Progress {
    /// The charges of the messages that are not stored.
    std::uint64_t unstored_charge = 0;
    /// One past the last message that was in a batch, and in a failed one that may be on the disk.
    std::uint64_t written_sequence = 0;
    std::uint64_t doubtful_sequence = 0;
  };
  Progress get_progress(std::uint32_t connection_index) const;
  std::uint64_t get_unstored_charge() const { return unstored_charge_; }
  std::uint64_t get_unstored_normal_charge() const { return unstored_charge_ - urgent_charge_; }
  /// See RequestSizeLimit.
  std::uint64_t get_request_limit() const { return request_limit_.get_charge(); }
  /// Returns whether an urgent lane has added a record that cannot wait since the latest batch.
  bool has_urgent_record() const { return has_urgent_record_; }

  /// Makes all records due from now on. Removes and returns the messages that are not in a batch
  /// and cannot be recovered from a failed one. Call it again after each batch.
  std::vector<Entry> close();
  /// Removes and returns the messages that `close` has held back because a failed batch had them.
  std::vector<Entry> take_doubtful_messages() { return std::exchange(doubtful_messages_, {}); }
  /// Returns the messages of the batch that is out.
  std::vector<Entry> list_batch_messages() const;

 private:
  struct Queue {
    std::deque<Entry> entries;
    Instant due_time = kNever;
    Instant retry_time;
    std::size_t max_count = SIZE_MAX;
    /// How many entries the batch that is out has taken, and whether that left any.
    std::size_t batch_count = 0;
    bool was_truncated = false;
    bool has_failed = false;
  };
  /// In the order of a batch.
  enum QueueIndex : std::uint8_t { other_queue, outcome_queue, message_queue };

  void release_charge(const Entry& entry);

  std::array<Queue, 3> queues_;
  std::vector<OutboxRecord> batch_;
  std::vector<std::uint32_t> batch_indexes_;
  Instant batch_time_;
  Duration sync_time_{};
  /// By connection index.
  std::vector<Progress> progress_;
  std::uint64_t unstored_charge_ = 0;
  /// The part of it for Priority::high.
  std::uint64_t urgent_charge_ = 0;
  bool has_urgent_record_ = false;
  RequestSizeLimit request_limit_;
  /// A failed batch may be on the disk, and no later commit has replaced it.
  bool has_doubtful_batch_ = false;
  /// Its messages, after `close`.
  std::vector<Entry> doubtful_messages_;
  bool is_closed_ = false;
};

}  // namespace pullwire
