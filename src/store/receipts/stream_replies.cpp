#include "store/receipts/stream_replies.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

/// PostgreSQL compresses a row above about 2,000 bytes, and then moves it out of line.
constexpr std::size_t kMaxRecentSize = 1536;
constexpr std::size_t kReplyOverhead = 8;

void extend_range(SequenceRange& range, SequenceRange other) {
  range = {range.end == 0 ? other.begin : std::min(range.begin, other.begin),
           std::max(range.end, other.end)};
}

void append_consumed_runs(SequenceRange range, const IntervalSet& dropped,
                          std::vector<OutcomeRun>& outcomes) {
  while (range.begin < range.end) {
    const Interval next = dropped.find_first(range).value_or(Interval{range.end, range.end});
    const bool is_dropped = next.begin == range.begin;
    const std::uint64_t end = is_dropped ? next.end : next.begin;
    outcomes.push_back({.sequences = {range.begin, end}, .is_reply_dropped = is_dropped});
    range.begin = end;
  }
}

}  // namespace

void StreamReplies::request_pages(const IntervalSet& sequences) {
  for (const SequenceRange& page : index_.pages) {
    if (sequences.find_first(page)) {
      cache_.request_row(make_reply_key(stream_id_, page.begin));
    }
  }
}

std::vector<OutcomeRun> StreamReplies::add_to_outcomes(std::vector<OutcomeRun> outcomes) {
  if (index_.is_unused()) {
    return outcomes;
  }
  std::map<std::uint64_t, const std::string*> replies;
  const auto add_replies = [&](const ReplyPageRow& page) {
    for (const StoredReply& reply : page.replies) {
      replies.emplace(reply.sequence, &reply.bytes);
    }
  };
  add_replies(index_.recent);
  IntervalSet sequences;
  for (const OutcomeRun& run : outcomes) {
    sequences.insert(run.sequences);
  }
  IntervalSet dropped = index_.dropped;
  for (const SequenceRange& range : index_.pages) {
    if (!sequences.find_first(range)) {
      continue;
    }
    CachedRow& cached = cache_.request_row(make_reply_key(stream_id_, range.begin));
    if (const auto* page = cached.find_content<ReplyPageRow>()) {
      add_replies(*page);
    } else {
      dropped.insert(range);
    }
  }
  std::vector<OutcomeRun> result;
  for (OutcomeRun& run : outcomes) {
    if (run.verdict != Verdict::consumed) {
      result.push_back(std::move(run));
      continue;
    }
    for (auto reply = replies.lower_bound(run.sequences.begin);
         reply != replies.end() && reply->first < run.sequences.end; ++reply) {
      append_consumed_runs({run.sequences.begin, reply->first}, dropped, result);
      result.push_back({.sequences = {reply->first, reply->first + 1}, .reply = *reply->second});
      run.sequences.begin = reply->first + 1;
    }
    append_consumed_runs(run.sequences, dropped, result);
  }
  return result;
}

void StreamReplies::drop_replies(const IntervalSet& completed) {
  const auto try_drop = [&](SequenceRange range) {
    const Interval* enclosing = std::ranges::lower_bound(completed, range.end, {}, &Interval::end);
    if (enclosing == completed.end() || enclosing->begin > range.begin) {
      return false;
    }
    // The set stays small, and covers no message that may still get a reply.
    extend_range(range, index_.dropped.find_first(*enclosing).value_or(range));
    index_.dropped.insert(range);
    row_.is_changed = true;
    return true;
  };
  for (const SequenceRange& page : std::exchange(index_.pages, {})) {
    if (try_drop(page)) {
      cache_.delete_immutable_row(make_reply_key(stream_id_, page.begin));
    } else {
      index_.pages.push_back(page);
    }
  }
  std::erase_if(index_.recent.replies, [&](const StoredReply& reply) {
    return try_drop({reply.sequence, reply.sequence + 1});
  });
}

void StreamReplies::compact_replies(const IntervalSet& completed) {
  drop_replies(completed);
  // Pages of about equal size let `WriteResult::row_growth` count them without reading them.
  std::size_t size = 0;
  SequenceRange range;
  for (StoredReply& reply : std::exchange(index_.recent.replies, {})) {
    size += kReplyOverhead + reply.bytes.size();
    extend_range(range, {reply.sequence, reply.sequence + 1});
    index_.recent.replies.push_back(std::move(reply));
    if (size > kMaxRecentSize) {
      // A sequence gets one reply, so no other page begins with it.
      cache_.create_row(make_reply_key(stream_id_, range.begin), std::exchange(index_.recent, {}));
      index_.pages.push_back(std::exchange(range, {}));
      row_.is_changed = true;
      size = 0;
    }
  }
}

}  // namespace pullwire
