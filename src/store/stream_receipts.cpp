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
    settled_end = std::max(settled_end, run.verdict >= Verdict::forgotten ? 0 : range.end);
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
  const auto later =
      std::ranges::lower_bound(tags, find_unsettled(first_sequence), {}, &Tag::sequence);
  const std::uint64_t reported_begin = later == tags.begin() ? 0 : std::prev(later)->sequence;
  const std::uint64_t reported_end = std::cmp_greater(tags.end() - later, kMaxLaterTags)
                                         ? later[kMaxLaterTags].sequence
                                         : UINT64_MAX;
  std::erase_if(tags, [&](const Tag& tag) {
    const auto is_last_of_run = [&] {
      const auto run = find_run(runs, tag.sequence);
      return run != runs.end() && run->sequences.end == tag.sequence + 1;
    };
    return (tag.sequence < reported_begin || tag.sequence >= reported_end) && !is_last_of_run();
  });
}

bool StreamReceipts::trim_rejections(const IntervalSet& confirmed) {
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
  for (const Interval& range : settled.subtract(settled.subtract(confirmed))) {
    add_run({range, Verdict::forgotten});
  }
  for (const OutcomeRun& run : former_runs) {
    add_run(run);
  }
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
