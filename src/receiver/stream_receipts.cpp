#include "receiver/stream_receipts.hpp"

#include "wire/attach.hpp"

namespace pullwire {
namespace {

/// Only a sender whose outbox was restored from a backup asks for these again.
constexpr std::ptrdiff_t kKeptRejectionCount = 128;

}  // namespace

void StreamReceipts::add_receipt(const Receipt& receipt) {
  const SequenceRange range = receipt.sequences;
  if (range.begin >= range.end) {
    return;
  }
  settled_.insert(range);
  if (receipt.verdict == Verdict::rejected && range.end == range.begin + 1) {
    rejections_.try_emplace(range.begin, receipt.rejection_code,
                            receipt.rejection_reason.substr(0, kMaxReasonSize));
  } else if (receipt.verdict != Verdict::consumed) {
    forgotten_.insert(range);
  }
  if (receipt.tag) {
    tags_[range.end - 1] = *receipt.tag;
  }
  const std::uint64_t prefix_end = settled_.find_absent(0);
  while (tags_.size() > 1 && std::next(tags_.begin())->first < prefix_end) {
    tags_.erase(tags_.begin());
  }
}

std::vector<OutcomeRun> StreamReceipts::list_outcomes(SequenceRange range) const {
  std::vector<OutcomeRun> runs;
  for (const Interval& part : settled_.intersect(range)) {
    for (std::uint64_t begin = part.begin; begin < part.end; begin = runs.back().sequences.end) {
      const auto rejection = rejections_.lower_bound(begin);
      const std::uint64_t end =
          rejection == rejections_.end() ? part.end : std::min(part.end, rejection->first);
      const std::optional<Interval> forgotten = forgotten_.find_first({begin, end});
      if (begin == end) {
        runs.push_back({{begin, begin + 1},
                        Verdict::rejected,
                        rejection->second.code,
                        rejection->second.reason});
      } else if (forgotten && forgotten->begin == begin) {
        runs.push_back({*forgotten, Verdict::forgotten});
      } else {
        runs.push_back({{begin, forgotten ? forgotten->begin : end}, Verdict::consumed});
      }
    }
  }
  return runs;
}

IntervalSet StreamReceipts::list_verdicts() const {
  IntervalSet sequences = settled_.subtract(forgotten_);
  for (const auto& [sequence, rejection] : rejections_) {
    sequences.insert_value(sequence);
  }
  return sequences;
}

std::optional<std::uint64_t> StreamReceipts::find_first_verdict() const {
  const IntervalSet verdicts = list_verdicts();
  return verdicts.empty() ? std::nullopt : std::optional(verdicts.front().begin);
}

SettledTags StreamReceipts::get_tags(const StreamId& stream_id) const {
  SettledTags result{.stream_id = stream_id};
  const std::uint64_t prefix_end = settled_.find_absent(0);
  for (const auto& [sequence, tag] : tags_) {
    if (sequence < prefix_end) {
      result.through_tag = tag;
    } else if (result.later_tags.size() < kMaxLaterTags) {
      result.later_tags.push_back(tag);
    }
  }
  return result;
}

std::vector<Receipt> StreamReceipts::summarize(const Receipt& prototype, std::uint64_t below) {
  const std::ptrdiff_t excess_count =
      std::distance(rejections_.begin(), rejections_.lower_bound(below)) - kKeptRejectionCount;
  if (excess_count > 0) {
    const auto first_kept = std::next(rejections_.begin(), excess_count);
    forgotten_.insert({0, std::prev(first_kept)->first + 1});
    rejections_.erase(rejections_.begin(), first_kept);
  }
  std::vector<Receipt> summary;
  for (OutcomeRun& run : list_outcomes({0, below})) {
    Receipt& receipt = summary.emplace_back(prototype);
    receipt.sequences = run.sequences;
    receipt.verdict = run.verdict;
    receipt.rejection_code = run.rejection_code;
    receipt.rejection_reason = std::move(run.rejection_reason);
    if (const auto tag = tags_.find(run.sequences.end - 1); tag != tags_.end()) {
      receipt.tag = tag->second;
    }
  }
  return summary;
}

}  // namespace pullwire
