#include "receiver/session/outcome_log.hpp"

namespace pullwire {
namespace {

/// What may be sent per timeout without any acknowledgement.
constexpr std::int64_t kMinAllowance = 4_KiB;
constexpr std::size_t kMaxRepeatedReplyBytes = 512;

bool try_extend(OutcomeRun& run, const OutcomeRun& next) {
  if (!run.can_merge_with(next) || run.sequences.end != next.sequences.begin ||
      !next.follows_previous) {
    return false;
  }
  run.proof = next.proof.value != 0 ? next.proof : run.proof;
  run.sequences.end = next.sequences.end;
  return true;
}

}  // namespace

void OutcomeLog::append_run(OutcomeRun run) {
  reply_bytes_ += run.reply.size();
  if (frozen_index_ == get_end_index() || !try_extend(runs_.back(), run)) {
    runs_.push_back(std::move(run));
  }
}

std::int64_t OutcomeLog::count_bytes(Interval indexes) const {
  std::size_t bytes = 0;
  for (std::uint64_t index = indexes.begin; index < indexes.end; ++index) {
    bytes += get_max_size(runs_[index - first_index_]);
  }
  return static_cast<std::int64_t>(bytes);
}

Interval OutcomeLog::find_missing(Interval indexes) const {
  indexes.begin = std::min(acked_indexes_.find_absent(indexes.begin), indexes.end);
  if (indexes.begin != indexes.end) {
    const std::optional<Interval> acked = acked_indexes_.find_first(indexes);
    indexes.end = acked ? acked->begin : indexes.end;
  }
  return indexes;
}

void OutcomeLog::mark_acked(Interval indexes) {
  indexes.end = std::min(indexes.end, frozen_index_);
  for (Interval range = find_missing(indexes); range.begin != range.end;
       range = find_missing(indexes)) {
    // The rate grows by half per round trip, and a full downlink drops at most a third.
    allowance_ = std::min(allowance_ + count_bytes(range) * 3 / 2, kMaxAllowance);
    acked_indexes_.insert(range);
    lost_indexes_.erase(range);
  }
}

void OutcomeLog::acknowledge_later_runs(Interval indexes) {
  if (acked_indexes_.size() < kMaxOutcomeGaps) {
    mark_acked(indexes);
  }
}

void OutcomeLog::handle_acknowledgement(Instant now, std::uint64_t index, Duration timeout) {
  mark_acked({first_index_, index});
  for (; first_index_ < acked_indexes_.find_absent(0); ++first_index_) {
    const OutcomeRun& run = runs_.front();
    unsynced_runs_.push_back(
        {run.sequences, run.verdict != Verdict::consumed || !run.reply.empty()});
    // A hostile sender may never report a synced index.
    if (unsynced_runs_.size() > kMaxPendingMessages) {
      unsynced_runs_.pop_front();
    }
    reply_bytes_ -= std::exchange(runs_.front().reply, {}).size();
    runs_.pop_front();
    oldest_loss_count_ = 0;
  }
  for (; !sent_frames_.empty(); sent_frames_.pop_front()) {
    const auto [indexes, send_time] = sent_frames_.front();
    for (Interval range = find_missing(indexes); range.begin != range.end;
         range = find_missing({range.end, indexes.end})) {
      if (now <= send_time + timeout) {
        return;
      }
      lost_indexes_.insert(range);
      oldest_loss_count_ += range.begin == first_index_ ? 1 : 0;
      allowance_ = std::min(allowance_, std::max(allowance_ / 2, kMinAllowance));
    }
  }
  // A sender that acknowledges nothing gets one frame per timeout.
  allowance_ = std::max(allowance_, is_oldest_run_overdue() ? 1 : kMinAllowance);
}

std::size_t OutcomeLog::take_synced_runs(std::uint64_t synced_index,
                                         std::uint64_t completed_sequence, IntervalSet& sequences) {
  std::size_t count = 0;
  for (; !unsynced_runs_.empty(); unsynced_runs_.pop_front()) {
    const AckedRun& run = unsynced_runs_.front();
    if (run.sequences.end > completed_sequence) {
      if (first_index_ - unsynced_runs_.size() >= synced_index) {
        break;
      }
      sequences.insert(run.sequences);
      count += run.has_stored_detail ? 1 : 0;
    }
  }
  return count;
}

void OutcomeLog::fill_frame(Interval indexes, std::size_t max_size, OutcomesFrame& frame) const {
  frame.runs.clear();
  frame.first_index = indexes.begin;
  std::size_t size = kMaxOutcomesHeaderSize;
  for (frame.end_index = indexes.begin; frame.end_index < indexes.end; ++frame.end_index) {
    const OutcomeRun& run = runs_[frame.end_index - first_index_];
    if (frame.runs.empty() || !try_extend(frame.runs.back(), run)) {
      size += get_max_size(run);
      if (size > max_size) {
        return;
      }
      frame.runs.push_back(run);
    }
  }
}

void OutcomeLog::write_runs(Instant now, ByteWriter& writer, OutcomesFrame& frame) {
  const Interval unsent =
      lost_indexes_.empty() ? Interval{frozen_index_, get_end_index()} : lost_indexes_.front();
  // Replies are too large to be repeated in every packet.
  fill_frame({first_index_, reply_bytes_ > kMaxRepeatedReplyBytes ? first_index_ : get_end_index()},
             writer.get_remaining(), frame);
  if (has_unsent_runs() && frame.end_index <= unsent.begin) {
    fill_frame(unsent, writer.get_remaining(), frame);
  }
  if (frame.runs.empty()) {
    return;
  }
  if (frame.end_index > unsent.begin) {
    const Interval indexes{unsent.begin, frame.end_index};
    sent_frames_.push_back({indexes, now});
    allowance_ -= count_bytes(indexes);
    lost_indexes_.erase(indexes);
    frozen_index_ = std::max(frozen_index_, indexes.end);
  }
  write_frame(writer, frame);
}

}  // namespace pullwire
