#include "store/stream_receipts.hpp"

#include <algorithm>
#include <utility>

#include "wire/attach.hpp"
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
  const auto position = std::ranges::lower_bound(tags, sequence, {}, &Tag::sequence);
  if (position == tags.end() || position->sequence != sequence) {
    tags.insert(position, {sequence, value});
  }
}

void StreamReceipts::trim_tags() {
  const std::uint64_t withdrawn = withdrawn_sequence.value_or(UINT64_MAX);
  std::size_t kept_count = 0;
  // How many of the next tags become later tags if the watermark stops at the gap before them.
  std::size_t later_count = 0;
  std::uint64_t end = first_sequence;
  bool is_after_withdrawal = false;
  auto tag = tags.begin();
  for (const OutcomeRun& run : runs) {
    if (run.sequences.begin > end && end <= withdrawn) {
      later_count = kMaxLaterTags;
    }
    end = run.sequences.end;
    for (; tag != tags.end() && tag->sequence < end; ++tag) {
      if (tag->sequence >= withdrawn && !std::exchange(is_after_withdrawal, true)) {
        later_count = kMaxLaterTags;
      }
      const bool is_last =
          std::next(tag) == tags.end() ||
          tag[1].sequence >= (is_after_withdrawal ? end : std::min(end, withdrawn));
      if (is_last || (later_count != 0 && kept_count < kMaxPendingMessages)) {
        tags[kept_count++] = *tag;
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
  const std::vector<OutcomeRun> former_runs = std::exchange(runs, {});
  const std::optional<std::uint64_t> former_withdrawn_sequence = withdrawn_sequence;
  const IntervalSet trimmed = settled.subtract(settled.subtract(confirmed));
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
  return tag != tags.end() && tag->sequence == sequence ? std::optional(tag->value) : std::nullopt;
}

SettledTags StreamReceipts::get_tags(const StreamId& stream_id) const {
  SettledTags result{.stream_id = stream_id};
  const std::uint64_t watermark =
      std::min(find_unsettled(first_sequence), withdrawn_sequence.value_or(UINT64_MAX));
  for (const auto& [sequence, value] : tags) {
    if (sequence < watermark) {
      result.through_tag = value;
    } else if (result.later_tags.size() < kMaxLaterTags) {
      result.later_tags.push_back(value);
    }
  }
  return result;
}

}  // namespace pullwire
