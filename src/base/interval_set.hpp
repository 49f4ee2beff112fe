// A set of unsigned integers, stored as sorted disjoint ranges.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/small_vector.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// `[begin, end)` of sequence numbers, byte offsets or packet numbers.
using Interval = SequenceRange;

class IntervalSet {
 public:
  /// Returns how many values were not yet in the set.
  std::uint64_t insert(Interval interval) {
    if (interval.begin >= interval.end) {
      return 0;
    }
    if (intervals_.empty() || intervals_.back().end != interval.begin) {
      return merge_interval(interval);
    }
    intervals_.back().end = interval.end;
    return interval.end - interval.begin;
  }
  void insert_value(std::uint64_t value) { insert({value, value + 1}); }
  void erase(Interval interval);
  void clear() { intervals_.clear(); }

  bool contains(std::uint64_t value) const { return find_absent(value) != value; }
  /// Returns the smallest value at or above `from` that is not in the set.
  std::uint64_t find_absent(std::uint64_t from) const {
    if (intervals_.empty() || from >= intervals_.back().end) {
      return from;
    }
    const Interval& found = from < front().end
                                ? front()
                                : *std::ranges::upper_bound(intervals_, from, {}, &Interval::end);
    return found.begin <= from ? found.end : from;
  }
  /// Returns the lowest part of `interval` that is in the set.
  std::optional<Interval> find_first(Interval interval) const;
  /// Returns the parts of `interval` that are in the set.
  IntervalSet intersect(Interval interval) const;
  /// Returns the values of this set that are not in `other`.
  IntervalSet subtract(const IntervalSet& other) const;
  std::uint64_t count_values() const;

  bool empty() const { return intervals_.empty(); }
  /// Returns the number of ranges.
  std::size_t size() const { return intervals_.size(); }
  auto begin() const { return intervals_.begin(); }
  auto end() const { return intervals_.end(); }
  const Interval& front() const { return intervals_.front(); }
  const Interval& back() const { return intervals_.back(); }
  bool operator==(const IntervalSet&) const = default;

 private:
  std::uint64_t merge_interval(Interval interval);

  SmallVector<Interval, 2> intervals_;
};

}  // namespace pullwire
