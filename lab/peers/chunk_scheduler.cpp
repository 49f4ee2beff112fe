#include "lab/peers/chunk_scheduler.hpp"

#include <algorithm>

namespace pullwire::lab {
namespace {

/// A subflow takes a chunk only while its backlog is shorter than this. TCP's rate changes quickly,
/// so a chunk that is assigned late goes to a better subflow.
constexpr Duration kMaxBacklogTime = 10ms;
/// TCP's progress causes no wake-up, so it is polled while chunks wait.
constexpr Duration kPollInterval = kMaxBacklogTime / 2;

}  // namespace

Instant ChunkScheduler::transmit_chunks(Instant now) {
  if (is_striped() &&
      (queue_.peek_chunk() || !reinjections_.empty() || find_next_deadline() <= now)) {
    for (Subflow& subflow : subflows_) {
      subflow.refresh_state(now);
    }
    collect_overdue_chunks(now);
    reinject_chunks(now);
  }
  while (const auto chunk = queue_.peek_chunk()) {
    Subflow* subflow = select_subflow(chunk->length, queue_.get_backlog_bytes(), now);
    if (subflow == nullptr) {
      break;
    }
    write_chunk(*subflow, *chunk, now);
    queue_.pop_chunk();
  }
  for (Subflow& subflow : subflows_) {
    if (subflow.can_accept_chunk()) {
      subflow.flush_output();
    }
  }
  const bool has_lost_subflow = recover_subflows(now);

  Instant next_time = has_lost_subflow ? now : find_next_deadline();
  for (const Subflow& subflow : subflows_) {
    next_time = std::min(next_time, subflow.get_reconnect_time());
  }
  if (is_striped() && is_connected() && (!reinjections_.empty() || queue_.peek_chunk())) {
    next_time = std::min(next_time, now + kPollInterval);
  }
  return next_time;
}

bool ChunkScheduler::is_connected() const {
  return std::ranges::any_of(subflows_, &Subflow::is_established);
}

bool ChunkScheduler::recover_subflows(Instant now) {
  bool has_lost_subflow = false;
  for (Subflow& subflow : subflows_) {
    has_lost_subflow |= subflow.recover_connection(now);
  }
  if (has_lost_subflow) {
    // Any chunk or ack may have been lost with it. The receiver answers a repeat with its ack.
    reinjections_.clear();
    queue_.rewind_messages();
  }
  return has_lost_subflow;
}

Instant ChunkScheduler::find_next_deadline() {
  Instant deadline = kNever;
  for (Subflow& subflow : subflows_) {
    std::deque<SentChunk>& chunks = subflow.get_sent_chunks();
    while (!chunks.empty() && !queue_.contains_message(chunks.front().header.index)) {
      chunks.pop_front();
    }
    deadline = chunks.empty() ? deadline : std::min(deadline, chunks.front().deadline);
  }
  return deadline;
}

void ChunkScheduler::collect_overdue_chunks(Instant now) {
  for (Subflow& subflow : subflows_) {
    std::deque<SentChunk>& chunks = subflow.get_sent_chunks();
    for (; !chunks.empty() && chunks.front().deadline <= now; chunks.pop_front()) {
      subflow.mark_overdue(chunks.front());
      reinjections_.push_back({chunks.front(), &subflow});
    }
  }
}

void ChunkScheduler::reinject_chunks(Instant now) {
  for (; !reinjections_.empty(); reinjections_.pop_front()) {
    const auto& [chunk, origin] = reinjections_.front();
    if (origin->has_acknowledged(chunk) || !queue_.contains_message(chunk.header.index)) {
      continue;
    }
    Subflow* subflow =
        select_subflow(chunk.header.length, reinjections_.size() * kMaxChunkLength, now);
    if (subflow == nullptr || subflow == origin || subflow->is_stalled()) {
      break;
    }
    write_chunk(*subflow, chunk.header, now);
  }
}

Subflow* ChunkScheduler::select_subflow(std::uint32_t length, std::uint64_t backlog_bytes,
                                        Instant now) {
  if (!is_striped()) {
    return subflows_.front().can_accept_chunk() ? &subflows_.front() : nullptr;
  }
  const bool needs_backup = std::ranges::none_of(subflows_, [](const Subflow& subflow) {
    return subflow.is_established() && !subflow.is_backup() && !subflow.is_stalled();
  });
  Subflow* selected = nullptr;
  Duration earliest = Duration::max();
  for (Subflow& subflow : subflows_) {
    if (!subflow.is_established() || (subflow.is_backup() && !needs_backup)) {
      continue;
    }
    // Waiting for a full subflow is better only if it would deliver the whole backlog sooner.
    const bool has_room =
        subflow.can_accept_chunk() && subflow.estimate_departure(0) < kMaxBacklogTime;
    const Duration arrival = subflow.estimate_arrival(has_room ? length : backlog_bytes, now);
    if (arrival < earliest) {
      earliest = arrival;
      selected = has_room ? &subflow : nullptr;
    }
  }
  return selected;
}

void ChunkScheduler::write_chunk(Subflow& subflow, const ChunkHeader& chunk, Instant now) {
  subflow.write_chunk(queue_.complete_header(chunk), queue_.get_bytes(chunk));
  if (is_striped()) {
    subflow.track_chunk(chunk, now);
  }
}

}  // namespace pullwire::lab
