#include "store/receipts/fingerprint_chain.hpp"

#include <algorithm>
#include <limits>

#include "base/prefetch.hpp"

namespace pullwire {
namespace {

using Entry = FingerprintChain::Entry;

/// Above this many entries, each new one replaces a sample.
constexpr std::size_t kSampleCount = 16;
/// A chain with more entries has many runs. It keeps no new samples.
constexpr std::size_t kShortChainSize = 64;

bool are_different(std::uint32_t value, std::uint32_t other_value) {
  return value != 0 && other_value != 0 && value != other_value;
}

std::size_t find_index(const std::vector<Entry>& entries, std::uint64_t sequence) {
  return static_cast<std::size_t>(
      std::ranges::lower_bound(entries, sequence, {}, &Entry::sequence) - entries.begin());
}

auto get_iterator(std::vector<Entry>& entries, std::size_t index) {
  return entries.begin() + static_cast<std::ptrdiff_t>(index);
}

}  // namespace

bool FingerprintChain::link_entry(std::size_t index) {
  if (index == 0 || index == entries.size() || (index == 1 && entries.front().is_linked) ||
      entries[index - 1].sequence + 1 != entries[index].sequence) {
    return true;
  }
  Entry& entry = entries[index];
  if (are_different(entries[index - 1].fingerprint.value, entry.fingerprint.previous_value)) {
    return false;
  }
  // A withdrawn message has no value to compare, so it ends its run.
  if (entries[index - 1].fingerprint.value != 0 || entry.fingerprint.previous_value == 0) {
    entry = {entry.sequence, {entry.fingerprint.value}, true};
  }
  return true;
}

bool FingerprintChain::is_sample(std::size_t index) const {
  return index != 0 && is_continued(index) && entries[index].is_linked &&
         (entries[index].fingerprint.value == 0 || entries[index + 1].fingerprint.value != 0);
}

void FingerprintChain::remove_densest_sample() {
  std::size_t removed_index = 0;
  double min_ratio = std::numeric_limits<double>::infinity();
  for (std::size_t index = 1; index + 1 < entries.size(); ++index) {
    // The gap that the removal would leave, relative to its age.
    const double ratio =
        static_cast<double>(entries[index + 1].sequence - entries[index - 1].sequence) /
        static_cast<double>(entries.back().sequence + 1 - entries[index + 1].sequence);
    if (ratio < min_ratio && is_sample(index)) {
      min_ratio = ratio;
      removed_index = index;
    }
  }
  if (removed_index != 0) {
    entries.erase(get_iterator(entries, removed_index));
  }
}

FingerprintChain FingerprintChain::remove_first_entries(std::size_t count) {
  // Only whole runs are removed.
  while (count != 0 && is_continued(count - 1)) {
    --count;
  }
  FingerprintChain removed;
  if (count != 0 && entries[count - 1].sequence >= get_trimmed_end()) {
    removed.entries.assign(entries.begin(), get_iterator(entries, count));
    entries.erase(entries.begin(), get_iterator(entries, count - 1));
    entries.front() = {entries.front().sequence, {}, true};
  }
  return removed;
}

bool FingerprintChain::add_messages(SequenceRange sequences, MessageFingerprint fingerprint,
                                    bool keeps_samples) {
  const std::uint64_t last_sequence = sequences.end - 1;
  // The binary search would miss these cache lines one after the other.
  prefetch_objects(entries.data(), std::min(entries.size(), kSampleCount + 1));
  const std::size_t first_index = find_index(entries, sequences.begin);
  if (first_index != entries.size()) {
    const Entry& next = entries[first_index];
    if (next.sequence <= last_sequence || next.is_linked) {
      return next.sequence != last_sequence ||
             !are_different(next.fingerprint.value, fingerprint.value);
    }
  }
  std::size_t last_index = first_index;
  if (sequences.begin != last_sequence) {
    entries.insert(get_iterator(entries, last_index++),
                   {sequences.begin, {0, std::exchange(fingerprint.previous_value, 0)}});
  }
  entries.insert(get_iterator(entries, last_index),
                 {last_sequence, fingerprint, last_index != first_index});
  const bool follows_previous = link_entry(first_index);
  const bool precedes_next = link_entry(last_index + 1);
  const bool is_sampled = keeps_samples && entries.size() <= kShortChainSize;
  for (std::size_t index = last_index + 2; index-- > std::max<std::size_t>(first_index, 1) - 1;) {
    if (is_sample(index) && (!is_sampled || entries[index].fingerprint.value == 0)) {
      entries.erase(get_iterator(entries, index));
    }
  }
  if (is_sampled && entries.size() > kSampleCount) {
    remove_densest_sample();
  } else if (entries.size() > kMaxEntryCount) {
    remove_first_entries(kMaxEntryCount / 8);
  }
  return follows_previous && precedes_next;
}

void FingerprintChain::remove_message(std::uint64_t sequence, MessageFingerprint fingerprint) {
  const std::size_t index = find_index(entries, sequence);
  if (index == entries.size() || (index == 0 && entries.front().is_linked) ||
      (entries[index].sequence != sequence && !entries[index].is_linked)) {
    return;
  }
  const bool has_predecessor = entries[index].is_linked;
  // The earlier messages of its run would have no proof left.
  if (has_predecessor && fingerprint.previous_value == 0) {
    return;
  }
  const bool has_successor = entries[index].sequence != sequence || is_continued(index);
  if (entries[index].sequence == sequence) {
    entries.erase(get_iterator(entries, index));
  }
  if (has_successor) {
    if (entries[index].sequence != sequence + 1) {
      entries.insert(get_iterator(entries, index), {sequence + 1});
    }
    entries[index] = {sequence + 1, {entries[index].fingerprint.value, fingerprint.value}};
  }
  if (has_predecessor && entries[index - 1].sequence != sequence - 1) {
    entries.insert(get_iterator(entries, index),
                   {sequence - 1, {fingerprint.previous_value}, true});
  } else if (has_predecessor && entries[index - 1].fingerprint.value == 0) {
    entries[index - 1].fingerprint.value = fingerprint.previous_value;
  }
}

FingerprintChain FingerprintChain::trim_runs(std::uint64_t end_sequence) {
  const std::size_t count =
      entries.size() > kShortChainSize ? find_index(entries, end_sequence) : 0;
  return remove_first_entries(count > kShortChainSize ? count - kShortChainSize / 2 : 0);
}

void FingerprintChain::append_chain(const FingerprintChain& later) {
  auto first = later.entries.begin();
  if (!entries.empty() && later.get_trimmed_end() != 0) {
    // Without this entry, the next run would also prove the messages of the missing ones.
    if (entries.back().sequence < first->sequence) {
      entries.push_back({first->sequence});
    }
    ++first;
  }
  entries.insert(entries.end(), first, later.entries.end());
}

OutcomeRun FingerprintChain::split_run(OutcomeRun& run, std::uint64_t listed_end) const {
  OutcomeRun part = run;
  if (std::size_t index = find_index(entries, run.sequences.begin); index != entries.size()) {
    part.follows_previous = entries[index].is_linked && index != 0;
    // An entry without a value is proven only by a later one, and does not prove an earlier one.
    while (is_continued(index) && (entries[index].fingerprint.value == 0 ||
                                   (entries[index].sequence + 1 < run.sequences.end &&
                                    entries[index + 1].fingerprint.value != 0 &&
                                    entries[index + 1].sequence < listed_end))) {
      ++index;
    }
    const Entry& entry = entries[index];
    part.sequences.end = std::min(run.sequences.end, entry.sequence + 1);
    part.proof = {entry.sequence, entry.sequence < listed_end ? entry.fingerprint.value : 0};
  }
  run.sequences.begin = part.sequences.end;
  return part;
}

void FingerprintChain::append_ranges(SequenceRange listed, const IntervalSet& confirmed,
                                     const IntervalSet& settled,
                                     std::vector<FingerprintRange>& ranges) const {
  bool is_previous_unconfirmed = false;
  const auto append_range = [&](FingerprintRange range) {
    auto& [begin, end] = range.sequences;
    if (end > listed.end) {
      range = {{begin, listed.end}, 0, range.is_linked, true};
    }
    begin = std::max(begin, listed.begin);
    range.is_linked &= is_previous_unconfirmed;
    is_previous_unconfirmed = confirmed.find_absent(begin) < end;
    // A confirmed range proves the one before it, whose fingerprint the sender may have lost.
    if (begin < end && (is_previous_unconfirmed || range.is_linked)) {
      ranges.push_back(range);
    }
  };
  std::uint64_t previous_end = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const bool is_linked = entries[index].is_linked;
    const std::uint64_t sequence = entries[index].sequence;
    const std::uint64_t begin =
        is_linked ? previous_end
                  : settled.find_first({previous_end, sequence}).value_or(Interval{sequence}).begin;
    while (entries[index].fingerprint.value == 0 && is_continued(index)) {
      ++index;
    }
    previous_end = entries[index].sequence + 1;
    append_range({{begin, previous_end}, entries[index].fingerprint.value, is_linked});
  }
  for (const Interval& range : settled.intersect({previous_end, listed.end})) {
    append_range({.sequences = range, .is_truncated = settled.back().end > listed.end});
  }
}

}  // namespace pullwire
