#include "store/stream_receipts.hpp"

#include <algorithm>
#include <utility>

#include "wire/attach.hpp"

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
    settled_end = std::max(settled_end, run.verdict == Verdict::forgotten ? 0 : range.end);
  }
  return added;
}

void StreamReceipts::add_tag(std::uint64_t sequence, std::uint64_t value) {
  const auto next = std::ranges::upper_bound(tags, sequence, {}, &Tag::sequence);
  // Beyond the reported tags, only the last of a settled range is needed, for when the gaps close.
  const bool has_enough_tags = std::cmp_greater(next - tags.begin(), kMaxLaterTags + 1);
  if (next != tags.begin() &&
      (std::prev(next)->sequence == sequence ||
       (has_enough_tags && find_unsettled(std::prev(next)->sequence) > sequence))) {
    *std::prev(next) = {sequence, value};
  } else {
    tags.insert(next, {sequence, value});
  }
  const auto later =
      std::ranges::lower_bound(tags, find_unsettled(first_sequence), {}, &Tag::sequence);
  if (later != tags.begin()) {
    tags.erase(tags.begin(), std::prev(later));
  }
}

void StreamReceipts::trim_history(std::uint64_t completed_sequence) {
  if (std::ssize(runs) <= kKeptRejectionCount) {
    return;
  }
  std::ptrdiff_t rejection_count = 0;
  auto run = find_run(runs, std::min(completed_sequence, find_unsettled(first_sequence)));
  while (run != runs.begin()) {
    if ((--run)->verdict == Verdict::rejected && ++rejection_count > kKeptRejectionCount) {
      const SequenceRange forgotten{runs.front().sequences.begin, run->sequences.end};
      runs.erase(runs.begin(), std::next(run));
      insert_run(runs, {forgotten, Verdict::forgotten});
      return;
    }
  }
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

SettledTags StreamReceipts::get_tags(const StreamId& stream_id) const {
  SettledTags result{.stream_id = stream_id};
  const std::uint64_t watermark = find_unsettled(first_sequence);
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
