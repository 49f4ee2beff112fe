// Finds the retained messages of one connection, in the journal's state and in their files.
#pragma once

#include <list>

#include "store/outbox/outbox_segment.hpp"
#include "store/outbox/retained_file.hpp"
#include "store/outbox/retention_state.hpp"

namespace pullwire {

/// Where a visited message is. Exactly one of the first three members is set.
struct MessageSource {
  const StoredMessage* message = nullptr;
  const SegmentReader* segment = nullptr;
  const RetainedFileReader* retained_file = nullptr;
  /// Null unless the message is retained.
  const StoredOutcome* retained_outcome = nullptr;

  Result<StoredMessage> read_message(const MessageHeader& header) const {
    return message != nullptr   ? *message
           : segment != nullptr ? segment->read_message(header)
                                : retained_file->read_message(header);
  }
};

/// Returns whether to continue.
using MessageVisitor =
    std::function<bool(const MessageHeader& header, const MessageSource& source)>;

/// `state` and `directory` must outlive it.
class RetainedReader {
 public:
  RetainedReader(const RetentionState& state, Directory& directory, const UniqueId& log_id)
      : state_(state), directory_(directory), log_id_(log_id) {}

  /// Visits the retained messages among `sequences` whose records are intact, in sequence order.
  /// `skips_unreadable_blocks` is as in OutboxRead.
  Status visit_messages(SequenceRange sequences, const MessageVisitor& visit,
                        bool skips_unreadable_blocks);
  void close_file(std::uint64_t id);

 private:
  Result<const RetainedFileReader*> open_file(const RetainedFile& record,
                                              bool skips_unreadable_blocks);

  const RetentionState& state_;
  Directory& directory_;
  UniqueId log_id_;
  /// The one that was used last comes first.
  std::list<RetainedFileReader> open_files_;
};

}  // namespace pullwire
