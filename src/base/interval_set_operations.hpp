// Operations on whole IntervalSets.
#pragma once

#include "base/interval_set.hpp"

namespace pullwire {

inline IntervalSet unite_sets(IntervalSet first, const IntervalSet& second) {
  for (const Interval& range : second) {
    first.insert(range);
  }
  return first;
}

inline IntervalSet intersect_sets(const IntervalSet& first, const IntervalSet& second) {
  return first.subtract(first.subtract(second));
}

/// Returns `values` in at most `max_count` ranges, of which the last may cover other values too.
inline IntervalSet limit_range_count(IntervalSet values, std::size_t max_count) {
  if (values.size() > max_count) {
    values.insert({values.begin()[max_count - 1].begin, values.back().end});
  }
  return values;
}

}  // namespace pullwire
