// Keeps a stream's replies until its sender has stored them. journal/replies.md gives the reasons.
#pragma once

#include "store/receipts/row_cache.hpp"

namespace pullwire {

/// Returns the sequences whose outcomes the sender will not lose. See StreamWrite.
inline IntervalSet list_completed(std::uint64_t completed_sequence,
                                  IntervalSet synced_sequences = {}) {
  synced_sequences.insert({0, completed_sequence});
  return synced_sequences;
}

/// Operates on the replies of one stream's row. The latest are in that row. Once they exceed a few
/// KiB they move to a page, a row that is written once, so that no write repeats many of them.
class StreamReplies {
 public:
  /// Requires that `row` exists.
  StreamReplies(RowCache& cache, const StreamId& stream_id, CachedRow& row)
      : cache_(cache),
        stream_id_(stream_id),
        row_(row),
        index_(std::get<StreamRow>(row.content).replies) {}

  /// Requests the pages that `add_to_outcomes` needs for `sequences`.
  void request_pages(const IntervalSet& sequences);
  /// Gives each of the ascending `outcomes` its reply, or marks it as dropped. Splits runs.
  std::vector<OutcomeRun> add_to_outcomes(std::vector<OutcomeRun> outcomes);
  void drop_replies(const IntervalSet& completed);
  /// Drops the replies of `completed`, and writes a page if the rest is large.
  void compact_replies(const IntervalSet& completed);
  void compact_replies(std::uint64_t completed_sequence) {
    compact_replies(list_completed(completed_sequence));
  }

 private:
  RowCache& cache_;
  const StreamId stream_id_;
  CachedRow& row_;
  ReplyIndex& index_;
};

}  // namespace pullwire
