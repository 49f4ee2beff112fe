#include "runtime/event_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/storage_health.hpp"
#include "wire/attach.hpp"

namespace pullwire {
namespace {

// An honest peer has a few streams. This bounds what one that invents streams can queue.
constexpr std::size_t kMaxMergedRangeCount = 4096;

bool is_state_event(EventKind kind) {
  return kind != EventKind::writable && kind != EventKind::stored &&
         kind != EventKind::receipts_lost && kind != EventKind::outbox_behind;
}

void merge_range(std::vector<StreamRange>& ranges, const StreamRange& added) {
  for (StreamRange& range : ranges) {
    if (range.stream_id == added.stream_id && added.sequences.begin <= range.sequences.end &&
        range.sequences.begin <= added.sequences.end) {
      range.sequences = {std::min(range.sequences.begin, added.sequences.begin),
                         std::max(range.sequences.end, added.sequences.end)};
      return;
    }
  }
  ranges.push_back(added);
}

void merge_event(Event& queued, Event added) {
  if (queued.ranges.size() + added.ranges.size() > kMaxMergedRangeCount) {
    std::ranges::move(std::exchange(added.ranges, {}), std::back_inserter(queued.ranges));
    queued.ranges = widen_ranges(queued.ranges, kMaxMergedRangeCount);
  }
  for (const StreamRange& range : added.ranges) {
    merge_range(queued.ranges, range);
  }
  if (added.kind == EventKind::outbox_behind && added.error) {
    queued.error = added.error;
  }
  for (SettledTags& tags : added.settled_tags) {
    const auto same_stream =
        std::ranges::find(queued.settled_tags, tags.stream_id, &SettledTags::stream_id);
    if (same_stream != queued.settled_tags.end()) {
      *same_stream = std::move(tags);
    } else if (queued.settled_tags.size() < kMaxMergedRangeCount) {
      queued.settled_tags.push_back(std::move(tags));
    }
  }
}

}  // namespace

void EventQueue::count_event(const Event& event) {
  const EventKind kind = event.kind;
  failing_storage_count_ +=
      kind == EventKind::storage_failed && !is_continued_failure(event) ? 1 : 0;
  failing_storage_count_ -= kind == EventKind::storage_recovered ? 1 : 0;
  health_.storage_failing = failing_storage_count_ != 0;
  health_.storage_faults +=
      kind == EventKind::storage_failed || kind == EventKind::storage_damaged ? 1 : 0;
  health_.failing_deliveries += kind == EventKind::delivery_failing ? 1 : 0;
}

void EventQueue::push_event(Event event) {
  count_event(event);
  add_event(std::move(event));
}

void EventQueue::return_event(Event event) {
  // The queued event is the later one, so its `settled_tags` must replace those of `event`.
  if (auto later = merged_events_.extract({event.kind, event.peer_name, event.priority})) {
    merge_event(event, std::move(later.mapped().event));
  }
  add_event(std::move(event));
}

void EventQueue::add_event(Event event) {
  has_unseen_event_ = true;
  if (!is_state_event(event.kind)) {
    merge_entry({next_position_++, std::move(event)});
    return;
  }
  if (state_events_.size() == kMaxStateEventCount) {
    if (state_events_.front().event.kind == EventKind::storage_damaged) {
      merge_entry(std::move(state_events_.front()));
    }
    state_events_.pop_front();
  }
  state_events_.push_back({next_position_++, std::move(event)});
}

void EventQueue::merge_entry(Entry entry) {
  const auto [queued, is_new] =
      merged_events_.try_emplace({entry.event.kind, entry.event.peer_name, entry.event.priority});
  if (is_new) {
    queued->second = std::move(entry);
  } else {
    merge_event(queued->second.event, std::move(entry.event));
  }
}

std::vector<Event> EventQueue::take_events() {
  for (auto& [key, entry] : merged_events_) {
    state_events_.push_back(std::move(entry));
  }
  std::ranges::sort(state_events_, {}, &Entry::position);
  std::vector<Event> events;
  events.reserve(state_events_.size());
  for (Entry& entry : state_events_) {
    events.push_back(std::move(entry.event));
  }
  state_events_.clear();
  merged_events_.clear();
  has_unseen_event_ = false;
  return events;
}

}  // namespace pullwire
