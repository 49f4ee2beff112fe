// The tags that may have been handed over, by which a receiver flags resubmissions.
#pragma once

#include <optional>
#include <vector>

#include "base/interval_set.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// Both bounds are inclusive.
struct TagRange {
  void widen(const TagRange& other) {
    min_tag = std::min(min_tag, other.min_tag);
    max_tag = std::max(max_tag, other.max_tag);
  }

  StreamId stream_id;
  std::uint64_t min_tag = 0;
  std::uint64_t max_tag = 0;
};

/// Has one range for each of the latest streams. A range with an id of zeros covers all others.
struct TagRow {
  /// Widens the stream's range to include `range`.
  void add_range(TagRange range);
  std::optional<std::uint64_t> find_max_tag() const;
  /// Returns whether `tag` is in the stream's range or in a merged one.
  bool covers_tag(const StreamId& stream_id, std::uint64_t tag) const;

  /// The most recently added one is the last.
  std::vector<TagRange> ranges;
};

/// The tags of all streams but one. It only grows, so rows may be added in any order.
class ForeignTags {
 public:
  void add_row(const TagRow& row, const StreamId& own_stream_id);
  bool contains(std::uint64_t tag) const { return tags_.contains(clamp_tag(tag)); }

 private:
  /// The end of an interval cannot be above UINT64_MAX.
  static std::uint64_t clamp_tag(std::uint64_t tag) { return std::min(tag, UINT64_MAX - 1); }

  IntervalSet tags_;
};

}  // namespace pullwire
