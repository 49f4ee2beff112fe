#include "base/interval_set.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

std::uint64_t IntervalSet::merge_interval(Interval interval) {
  const auto first = std::ranges::lower_bound(intervals_, interval.begin, {}, &Interval::end);
  auto last = first;
  std::uint64_t merged_count = 0;
  for (; last != intervals_.end() && last->begin <= interval.end; ++last) {
    merged_count += last->end - last->begin;
    interval = {std::min(interval.begin, last->begin), std::max(interval.end, last->end)};
  }
  if (first == last) {
    intervals_.insert(first, interval);
  } else {
    *first = interval;
    intervals_.erase(first + 1, last);
  }
  return interval.end - interval.begin - merged_count;
}

void IntervalSet::erase(Interval interval) {
  if (interval.begin >= interval.end) {
    return;
  }
  auto first = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  if (first != intervals_.end() && first->begin < interval.begin) {
    const std::uint64_t old_end = first->end;
    first->end = interval.begin;
    ++first;
    if (old_end > interval.end) {
      intervals_.insert(first, {interval.end, old_end});
      return;
    }
  }
  auto last = first;
  while (last != intervals_.end() && last->end <= interval.end) {
    ++last;
  }
  if (last != intervals_.end()) {
    last->begin = std::max(last->begin, interval.end);
  }
  intervals_.erase(first, last);
}

std::optional<Interval> IntervalSet::find_first(Interval interval) const {
  const auto found = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  if (found == intervals_.end() || std::max(found->begin, interval.begin) >= interval.end) {
    return std::nullopt;
  }
  return Interval{std::max(found->begin, interval.begin), std::min(found->end, interval.end)};
}

IntervalSet IntervalSet::intersect(Interval interval) const {
  IntervalSet result;
  for (auto part = find_first(interval); part; part = find_first({part->end, interval.end})) {
    result.intervals_.push_back(*part);
  }
  return result;
}

IntervalSet IntervalSet::subtract(const IntervalSet& other) const {
  IntervalSet result;
  for (Interval interval : intervals_) {
    while (const std::optional<Interval> overlap = other.find_first(interval)) {
      result.insert({std::exchange(interval.begin, overlap->end), overlap->begin});
    }
    result.insert(interval);
  }
  return result;
}

std::uint64_t IntervalSet::count_values() const {
  std::uint64_t count = 0;
  for (const Interval& interval : intervals_) {
    count += interval.end - interval.begin;
  }
  return count;
}

}  // namespace pullwire
