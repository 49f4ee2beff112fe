#include "store/receipts/stream_receipts.hpp"

#include <algorithm>
#include <utility>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::ptrdiff_t kKeptRejectionCount = 128;

/// Returns the first run that ends above `sequence`.
auto find_run(auto& runs, std::uint64_t sequence) {
  return std::ranges::upper_bound(runs, sequence, {},
                                  [](const OutcomeRun& run) { return run.sequences.end; });
}

bool can_merge(const OutcomeRun& first, const OutcomeRun& second) {
  return first.sequences.end == second.sequences.begin && first.verdict == second.verdict &&
         first.verdict != Verdict::rejected;
}

void insert_run(std::vector<OutcomeRun>& runs, OutcomeRun run) {
  auto position = find_run(runs, run.sequences.begin);
  if (position != runs.begin() && can_merge(*std::prev(position), run)) {
    (--position)->sequences.end = run.sequences.end;
  } else {
    position = runs.insert(position, std::move(run));
  }
  if (const auto next = std::next(position); next != runs.end() && can_merge(*position, *next)) {
    position->sequences.end = next->sequences.end;
    runs.erase(next);
  }
}

/// Extends `later` over `earlier` if they form one series, and returns whether they do.
bool merge_tags(const StreamReceipts::Tag& earlier, StreamReceipts::Tag& later) {
  const std::uint64_t step = later.get_value(later.get_first_sequence()) - earlier.value;
  if (earlier.sequence + 1 != later.get_first_sequence() ||
      (earlier.earlier_count != 0 && earlier.step != step) ||
      (later.earlier_count != 0 && later.step != step)) {
    return false;
  }
  later.earlier_count += earlier.earlier_count + 1;
  later.step = step;
  return true;
}

/// Returns whether a message in `sequences`, which have no tags, may be consumed or rejected.
bool has_settled_message(const StreamReceipts& receipts, Interval sequences) {
  const auto [begin, end] = receipts.untagged_sequences;
  if (std::max(begin, sequences.begin) < std::min(end, sequences.end)) {
    return true;
  }
  const std::vector<OutcomeRun>& runs = receipts.runs;
  for (auto run = find_run(runs, sequences.begin);
       run != runs.end() && std::max(run->sequences.begin, sequences.begin) < sequences.end;
       ++run) {
    if (run->verdict < Verdict::forgotten) {
      return true;
    }
  }
  return false;
}

/// Returns the first sequence that `SettledTags::through_tag` does not cover.
std::uint64_t find_tag_watermark(const StreamReceipts& receipts) {
  return std::min(receipts.find_unsettled(receipts.first_sequence),
                  receipts.withdrawn_sequence.value_or(UINT64_MAX));
}

/// Takes settled `sequences` whose verdicts are or become `forgotten`, and that have no tags.
void add_untagged_sequences(StreamReceipts& receipts, Interval sequences) {
  sequences.begin = std::max(sequences.begin, find_tag_watermark(receipts));
  if (SequenceRange& range = receipts.untagged_sequences; sequences.begin < sequences.end) {
    range = {range.end == 0 ? sequences.begin : std::min(range.begin, sequences.begin),
             std::max(range.end, sequences.end)};
  }
}

}  // namespace

IntervalSet StreamReceipts::add_run(const OutcomeRun& run) {
  IntervalSet added;
  added.insert(run.sequences);
  for (auto other = find_run(runs, run.sequences.begin);
       other != runs.end() && other->sequences.begin < run.sequences.end; ++other) {
    added.erase(other->sequences);
  }
  for (const Interval& range : added) {
    OutcomeRun part{range, run.verdict};
    if (run.verdict == Verdict::rejected) {
      part.rejection_code = run.rejection_code;
      part.rejection_reason = run.rejection_reason.substr(0, kMaxReasonSize);
    }
    insert_run(runs, std::move(part));
    if (run.verdict >= Verdict::forgotten) {
      withdrawn_sequence = std::min(withdrawn_sequence.value_or(range.begin), range.begin);
    } else {
      settled_end = std::max(settled_end, range.end);
    }
  }
  return added;
}

void StreamReceipts::add_tag(std::uint64_t sequence, std::uint64_t value) {
  auto position = std::ranges::lower_bound(tags, sequence, {}, &Tag::sequence);
  if (position != tags.end() && position->get_first_sequence() <= sequence) {
    return;
  }
  if (Tag tag{sequence, value}; position != tags.begin() && merge_tags(position[-1], tag)) {
    *--position = tag;
  } else {
    position = tags.insert(position, tag);
  }
  if (std::next(position) != tags.end() && merge_tags(*position, position[1])) {
    tags.erase(position);
  }
}

void StreamReceipts::trim_tags() {
  const std::uint64_t withdrawn = withdrawn_sequence.value_or(UINT64_MAX);
  std::size_t kept_count = 0;
  // How many of the next series are reported if the watermark stops at the gap before them.
  std::size_t later_count = 0;
  std::uint64_t end = first_sequence;
  bool is_after_withdrawal = false;
  auto tag = tags.begin();
  for (const OutcomeRun& run : runs) {
    if (run.sequences.begin > end) {
      later_count = kMaxLaterTags;
    }
    end = run.sequences.end;
    for (; tag != tags.end() && tag->sequence < end; ++tag) {
      if (tag->sequence >= withdrawn && !std::exchange(is_after_withdrawal, true)) {
        later_count = kMaxLaterTags;
      }
      const bool is_last =
          std::next(tag) == tags.end() ||
          tag[1].get_first_sequence() >= (is_after_withdrawal ? end : std::min(end, withdrawn));
      const bool ends_earlier_run = tag->get_first_sequence() < run.sequences.begin;
      if (is_last || ends_earlier_run || (later_count != 0 && kept_count < kMaxPendingMessages)) {
        tags[kept_count++] = *tag;
      } else if (run.verdict == Verdict::forgotten) {
        add_untagged_sequences(*this, {tag->get_first_sequence(), tag->sequence + 1});
      }
      later_count -= later_count != 0 ? 1 : 0;
    }
  }
  tags.resize(kept_count);
}

bool StreamReceipts::trim_rejections(const IntervalSet& confirmed,
                                     std::vector<OutcomeRun>* removed) {
  if (std::ssize(runs) <= kKeptRejectionCount) {
    return false;
  }
  std::ptrdiff_t rejection_count = 0;
  const auto newest = std::find_if(runs.rbegin(), runs.rend(), [&](const OutcomeRun& run) {
    // Cancellations split the runs as rejections do. The first run is what was trimmed before.
    const bool is_exception = run.verdict == Verdict::forgotten ? &run != &runs.front()
                                                                : run.verdict != Verdict::consumed;
    return is_exception && confirmed.contains(run.sequences.begin) &&
           ++rejection_count > kKeptRejectionCount;
  });
  if (newest == runs.rend()) {
    return false;
  }
  const IntervalSet settled = list_settled().intersect({0, newest->sequences.end});
  const IntervalSet trimmed = settled.subtract(settled.subtract(confirmed));
  IntervalSet untagged = trimmed;
  for (const OutcomeRun& run : runs) {
    if (run.verdict >= Verdict::forgotten) {
      untagged.erase(run.sequences);
    }
  }
  for (const Tag& tag : tags) {
    untagged.erase({tag.get_first_sequence(), tag.sequence + 1});
  }
  for (const Interval& range : untagged) {
    add_untagged_sequences(*this, range);
  }
  const std::vector<OutcomeRun> former_runs = std::exchange(runs, {});
  const std::optional<std::uint64_t> former_withdrawn_sequence = withdrawn_sequence;
  for (const Interval& range : trimmed) {
    add_run({range, Verdict::forgotten});
  }
  for (const OutcomeRun& run : former_runs) {
    add_run(run);
    if (removed != nullptr && run.verdict != Verdict::forgotten) {
      for (const Interval& range : trimmed.intersect(run.sequences)) {
        removed->emplace_back(run).sequences = range;
      }
    }
  }
  withdrawn_sequence = former_withdrawn_sequence;
  return true;
}

std::uint64_t StreamReceipts::find_unsettled(std::uint64_t from) const {
  for (auto run = find_run(runs, from); run != runs.end() && run->sequences.begin <= from; ++run) {
    from = run->sequences.end;
  }
  return from;
}

IntervalSet StreamReceipts::list_settled() const {
  IntervalSet settled;
  for (const OutcomeRun& run : runs) {
    settled.insert(run.sequences);
  }
  return settled;
}

void StreamReceipts::append_outcomes(SequenceRange range, std::vector<OutcomeRun>& outcomes) const {
  for (auto run = find_run(runs, range.begin);
       run != runs.end() && run->sequences.begin < range.end; ++run) {
    outcomes.emplace_back(*run).sequences = {std::max(range.begin, run->sequences.begin),
                                             std::min(range.end, run->sequences.end)};
  }
}

std::optional<std::uint64_t> StreamReceipts::find_tag(std::uint64_t sequence) const {
  const auto tag = std::ranges::lower_bound(tags, sequence, {}, &Tag::sequence);
  return tag != tags.end() && tag->get_first_sequence() <= sequence
             ? std::optional(tag->get_value(sequence))
             : std::nullopt;
}

std::uint64_t StreamReceipts::find_min_tag() const {
  std::uint64_t min_tag = max_tag.value_or(0);
  std::uint64_t end = first_sequence;
  for (const Tag& tag : tags) {
    const bool is_ascending = tag.earlier_count == 0 || tag.step <= tag.value / tag.earlier_count;
    if (tag.get_first_sequence() != end || !is_ascending) {
      return 0;
    }
    min_tag = std::min(min_tag, tag.get_value(end));
    end = tag.sequence + 1;
  }
  return end >= settled_end ? min_tag : 0;
}

SettledTags StreamReceipts::get_tags(const StreamId& stream_id) const {
  SettledTags result{.stream_id = stream_id};
  const std::uint64_t watermark = find_tag_watermark(*this);
  std::uint64_t end = watermark;
  for (const Tag& tag : tags) {
    if (tag.get_first_sequence() < watermark) {
      result.through_tag = tag.get_value(std::min(tag.sequence, watermark - 1));
    }
    // The list ends at the first settled message without a tag.
    if (has_settled_message(*this, {end, tag.get_first_sequence()})) {
      break;
    }
    end = std::max(end, tag.sequence + 1);
    for (std::uint64_t sequence = std::max(watermark, tag.get_first_sequence());
         sequence <= tag.sequence && result.later_tags.size() < kMaxLaterTags; ++sequence) {
      result.later_tags.push_back(tag.get_value(sequence));
    }
  }
  return result;
}

FurtherTags StreamReceipts::get_further_tags() const {
  const std::uint64_t watermark = find_tag_watermark(*this);
  FurtherTags result;
  IntervalSet listed;
  std::uint64_t skip_count = kMaxLaterTags;
  std::size_t series_count = 0;
  for (auto tag = std::ranges::lower_bound(tags, watermark, {}, &Tag::sequence);
       tag != tags.end() && series_count++ < kMaxLaterTags; ++tag) {
    const std::uint64_t begin = std::max(watermark, tag->get_first_sequence());
    // A truncated list ends at the first settled message whose tag was trimmed.
    if (has_settled_message(*this, {listed.empty() ? watermark : listed.back().end, begin})) {
      break;
    }
    const std::uint64_t count = listed.insert({begin, tag->sequence + 1});
    if (count > skip_count) {
      result.series.push_back({tag->get_value(begin + skip_count), tag->step, count - skip_count});
    }
    skip_count -= std::min(skip_count, count);
  }
  result.is_truncated =
      series_count > kMaxLaterTags || untagged_sequences.end > watermark ||
      std::ranges::any_of(runs, [&](const OutcomeRun& run) {
        return run.verdict < Verdict::forgotten &&
               listed.find_absent(std::max(watermark, run.sequences.begin)) < run.sequences.end;
      });
  return result;
}

}  // namespace pullwire
