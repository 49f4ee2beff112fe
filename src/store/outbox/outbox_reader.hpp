// Reads the messages of an outbox from its segments and its journal's state.
#pragma once

#include "store/outbox/outbox_segment.hpp"
#include "store/outbox/outbox_state.hpp"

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
  /// Calls `visit` for each entry of the connection, oldest first.
  Status visit_entries(const std::string& connection_name,
                       const std::function<void(const OutboxEntry&)>& visit);
  StoredBacklog measure_backlog(const std::string& connection_name);

  /// Closes the segment's file, whose space is otherwise not freed by its removal.
  void close_segment(std::uint64_t id);

 private:
  /// Gets a live message, and its segment unless it is resident. Returns whether to continue.
  using Visitor = std::function<bool(const MessageHeader& header, const SegmentReader* segment)>;

  Status visit_messages(const std::string& connection_name, SequenceRange sequences,
                        const Visitor& visit, bool skips_unreadable_blocks = false);

  const OutboxState& state_;
  Directory& directory_;
  UniqueId log_id_;
  bool is_inspection_;
  /// By connection name, the segment that was read last.
  std::map<std::string, SegmentReader> open_segments_;
};

}  // namespace pullwire
