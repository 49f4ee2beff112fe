// Decides what a directory outbox retains, when that moves to files, and when it is evicted.
// journal/retention.md gives the reasons.
#pragma once

#include <set>

#include "store/outbox/outbox_reader.hpp"
#include "store/outbox/retained_writer.hpp"
#include "store/outbox/retention_limits.hpp"

namespace pullwire {

/// What a commit adds for its outcomes. These records precede the others.
using RetentionRecord =
    std::variant<RetainedResident, RetainedMessage, RetainedFile, RetentionHorizon, StoredDiscard>;

/// Returns whether `record` keeps a message, and so needs free space.
bool is_retaining_record(const RetentionRecord& record);

/// The commit of an outcome also retains its message: in the journal, or in a block that is durable
/// before the commit. So no crash leaves a finished message without its retained copy.
class RetentionManager {
 public:
  /// All references must outlive it. An eviction changes `state`, and with it `state_size`, the
  /// estimate of its encoded size. New files take their ids from `next_file_id`.
  RetentionManager(const RetentionLimits& limits, OutboxState& state, std::uint64_t& state_size,
                   Directory& directory, const UniqueId& log_id, std::uint64_t& next_file_id,
                   OutboxReader& reader);

  bool is_enabled() const { return limits_.max_age != 0; }
  /// Evicts the messages of missing files, and removes the files that the state does not name.
  Status reconcile_files();
  /// Returns the records that delete what an earlier opening has retained, if this one retains
  /// nothing. Reopened messages stay until they are finished.
  std::vector<OutboxRecord> list_opening_discards() const;

  /// Writes the blocks that are due, and returns the connection's records for a commit of
  /// `outcomes`. Unless `retains_messages`, it writes nothing and the records need no free space.
  /// With `may_wait`, only an overdue block is written.
  Result<std::vector<RetentionRecord>> prepare_commit(
      const std::string& name, std::span<const StoredOutcome* const> outcomes,
      bool retains_messages, bool may_wait);
  /// Returns whether the commit that is being prepared has written a block.
  bool has_written_block() const { return !writing_names_.empty(); }
  /// Returns whether files were created for the present commit, or for one that has failed.
  bool has_uncommitted_files() const { return !uncommitted_files_.empty(); }
  /// After a commit has succeeded, call the first for each of its connections and then the second.
  void finish_connection_commit(const std::string& name);
  void finish_commit();
  void fail_commit(bool may_be_stored);
  /// Closes a segment that is removed.
  void close_file(std::uint64_t id) { segment_reader_.close_file(id); }

  /// These two implement the methods of OutboxStore.
  void update(const RetentionUpdate& update);
  RetentionSummaries take_changes();
  /// Evicts the oldest messages of the largest connection that may evict, if there are any.
  bool evict_for_space();

 private:
  /// What the outcomes of one connection add to one commit.
  struct Batch {
    RetainedWriter::Block take_messages() {
      charge = 0;
      return std::exchange(messages, {});
    }

    std::vector<RetentionRecord> records;
    /// The retained messages that are not in a file, and the sum of their charges.
    RetainedWriter::Block messages;
    std::uint64_t charge = 0;
    /// The highest `outcome_time`.
    std::uint64_t latest_time = 0;
    /// Both describe the messages that are not retained.
    RetentionHorizon horizon;
    StoredDiscard discard;
  };

  Status add_outcome(const std::string& name, const StoredOutcome& outcome, bool retains_message,
                     Batch& batch);
  Status write_due_block(const std::string& name, bool may_wait, Batch& batch);
  void describe_unretained_messages(const ConnectionState& connection, Batch& batch) const;
  /// Returns nothing if there is neither a payload nor a verdict that a replay could send.
  std::optional<RetainedMessage> load_message(const std::string& name,
                                              const StoredOutcome& outcome);
  /// Writes `block`, together with the buffered messages if it is the commit's first one. Appends
  /// the file's record to `records`.
  Status write_block(const std::string& name, RetainedWriter::Block block,
                     std::vector<RetentionRecord>& records);
  /// Returns the charge at which a connection's buffered messages move to a file.
  std::uint64_t get_buffer_limit() const;
  RetainedFileLimits get_file_limits() const;

  void evict_due_messages();
  /// Calls `change` with the connection's RetentionState, and removes the files that become unused.
  void change_state(const std::string& name, const std::function<void(RetentionState&)>& change);
  void remove_file(std::uint64_t id);
  void remove_uncommitted_files();

  RetentionLimits limits_;
  OutboxState& state_;
  std::uint64_t& state_size_;
  Directory& directory_;
  UniqueId log_id_;
  std::uint64_t& next_file_id_;
  OutboxReader& reader_;
  /// Outcomes lag behind the reads of `reader_`, which keeps only one segment open.
  OutboxReader segment_reader_{state_, directory_, log_id_};
  /// By connection name.
  std::map<std::string, RetainedWriter> writers_;
  /// The connections for which the present commit has begun a block.
  std::set<std::string> writing_names_;
  /// By id, the name of each file's connection.
  std::map<std::uint64_t, std::string> uncommitted_files_;
  /// The connections that may evict.
  std::set<std::string> permitted_names_;
  std::set<std::string> changed_names_;
  /// Of the latest RetentionUpdate.
  std::uint64_t current_time_ = 0;
  bool evicts_by_age_ = true;

  // The results of the latest `evict_due_messages`.
  std::uint64_t eviction_time_ = 0;
  /// How many connections retain messages or may evict, and the equal share of each.
  std::uint64_t connection_count_ = 1;
  std::uint64_t share_ = limits_.max_size;
  /// How many more bytes may be retained before the next call.
  std::uint64_t free_size_ = 0;
  bool is_eviction_due_ = false;
};

}  // namespace pullwire
