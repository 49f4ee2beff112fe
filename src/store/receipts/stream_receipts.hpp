// The verdicts and tags of one stream.
#pragma once

#include <optional>
#include <vector>

#include "wire/attach.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// A sequence has at most one verdict, and the first one stands. A stream that was consumed in
/// order has one run and one tag.
struct StreamReceipts {
  /// The tag `value` of `sequence`, and those of the `earlier_count` sequences directly before it.
  /// Each is `step` above the previous one, modulo 2^64.
  struct Tag {
    std::uint64_t get_first_sequence() const { return sequence - earlier_count; }
    std::uint64_t get_value(std::uint64_t other) const { return value - (sequence - other) * step; }

    std::uint64_t sequence = 0;
    std::uint64_t value = 0;
    std::uint64_t earlier_count = 0;
    std::uint64_t step = 0;
  };

  /// Gives the verdict of `run` to those of its sequences that have none, and returns them.
  IntervalSet add_run(const OutcomeRun& run);
  /// `sequence` must have a verdict.
  void add_tag(std::uint64_t sequence, std::uint64_t value);
  /// Keeps the tags that `get_tags` returns now or may return later, and the last of each run.
  void trim_tags();
  /// Of the `confirmed` sequences, whose outcomes the sender has synced, those before the latest
  /// rejections and cancellations become `forgotten`; only a restored outbox asks for them again.
  /// Returns whether there were any. Appends their former verdicts to `removed`, unless it is null.
  bool trim_rejections(const IntervalSet& confirmed, std::vector<OutcomeRun>* removed = nullptr);

  /// Returns the lowest sequence at or above `from` that has no verdict.
  std::uint64_t find_unsettled(std::uint64_t from) const;
  IntervalSet list_settled() const;
  /// Appends the verdicts of the settled sequences in `range`, ascending.
  void append_outcomes(SequenceRange range, std::vector<OutcomeRun>& outcomes) const;
  std::optional<std::uint64_t> find_tag(std::uint64_t sequence) const;
  /// Returns the lowest tag if every sequence below `settled_end` has one, and otherwise 0.
  std::uint64_t find_min_tag() const;
  /// `stream_id` is copied into the result.
  SettledTags get_tags(const StreamId& stream_id) const;
  /// Returns what follows the `later_tags` of `get_tags`.
  FurtherTags get_further_tags() const;

  std::uint64_t first_sequence = 0;
  /// One past the highest sequence that was consumed or rejected.
  std::uint64_t settled_end = 0;
  std::optional<std::uint64_t> max_tag;
  /// Ascending and disjoint.
  std::vector<OutcomeRun> runs;
  /// Ascending.
  std::vector<Tag> tags;
  /// The lowest sequence whose first verdict was `cancelled` or `forgotten`. It may never have
  /// taken effect, so `SettledTags::through_tag` ends before it.
  std::optional<std::uint64_t> withdrawn_sequence;
  /// Covers the settled messages after `through_tag` that have no tag and a `forgotten` verdict.
  SequenceRange untagged_sequences;
};

}  // namespace pullwire
