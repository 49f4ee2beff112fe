// Reads the messages of an outbox from its segments and its journal's state.
#pragma once

#include "store/outbox/outbox_segment.hpp"
#include "store/outbox/outbox_state.hpp"
#include "store/outbox/retained_reader.hpp"

namespace pullwire {

/// The methods are those of OutboxStore. `state` and `directory` must outlive it.
class OutboxReader {
 public:
  /// With `is_inspection`, a payload in one of a few unreadable blocks is listed as damaged at
  /// once.
  OutboxReader(const OutboxState& state, Directory& directory, const UniqueId& log_id,
               bool is_inspection = false)
      : state_(state), directory_(directory), log_id_(log_id), is_inspection_(is_inspection) {}

  Result<OutboxReadResult> read_messages(const OutboxRead& read);
  Result<std::vector<OutboxEntry>> read_entries(const std::string& connection_name,
                                                std::uint64_t first_sequence,
                                                std::uint64_t current_time = 0);
  Result<std::vector<std::uint64_t>> read_tags(const std::string& connection_name,
                                               const IntervalSet& sequences);
  /// Calls `visit` for each entry of the connection, oldest first. Omits the reopened messages
  /// whose completions were acknowledged.
  Status visit_entries(const std::string& connection_name,
                       const std::function<void(const OutboxEntry&)>& visit);
  StoredBacklog measure_backlog(const std::string& connection_name);
  /// Calls `visit` with the id and the latest outcome of each retained message, oldest first.
  Status visit_retained(const std::string& connection_name,
                        const std::function<void(const MessageId&, const StoredOutcome&)>& visit);
  /// Returns what `outcome` leaves to be retained of its live or reopened message. That has its
  /// payload even if it is cancelled, and is marked as damaged if it is lost or unreadable.
  RetainedMessage read_finished_message(const std::string& connection_name,
                                        const StoredOutcome& outcome);

  /// Closes a segment or a retained file, whose space is otherwise not freed by its removal.
  void close_file(std::uint64_t id);
  /// Frees the headers of the connection's retained files.
  void close_retained_files(const std::string& connection_name) {
    retained_readers_.erase(connection_name);
  }

 private:
  /// Visits the live messages.
  Status visit_messages(const std::string& connection_name, SequenceRange sequences,
                        const MessageVisitor& visit, bool skips_unreadable_blocks = false);
  /// Visits the live messages and those among `retained_sequences`, in sequence order.
  Status visit_merged(const std::string& connection_name, SequenceRange sequences,
                      const IntervalSet& retained_sequences, const MessageVisitor& visit,
                      bool skips_unreadable_blocks = false);
  void close_connection_files(const std::string& connection_name);

  const OutboxState& state_;
  Directory& directory_;
  UniqueId log_id_;
  bool is_inspection_;
  /// By connection name, the segment that was read last.
  std::map<std::string, SegmentReader> open_segments_;
  /// By connection name.
  std::map<std::string, RetainedReader> retained_readers_;
};

}  // namespace pullwire
