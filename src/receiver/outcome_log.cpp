#include "receiver/outcome_log.hpp"

namespace pullwire {
namespace {

/// Paces the repetition of a long log, which a sender that acknowledges nothing would otherwise
/// get once per round trip. The oldest runs are in every control packet regardless.
constexpr Duration kRepeatTimePerRun = 500us;
constexpr std::size_t kMaxRepeatedReplyBytes = 512;

bool try_extend(OutcomeRun& run, const OutcomeRun& next) {
  if (!run.can_merge_with(next) || run.sequences.end != next.sequences.begin) {
    return false;
  }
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

void OutcomeLog::handle_acknowledgement(Instant now, std::uint64_t index, Duration timeout) {
  for (; first_index_ < std::min(index, frozen_index_); ++first_index_) {
    reply_bytes_ -= std::exchange(runs_.front().reply, {}).size();
    runs_.pop_front();
    progress_time_ = now;
  }
  unsent_index_ = std::max(unsent_index_, first_index_);
  // Each poll brings the oldest runs, so an idle session makes slow progress past a loss for ever.
  if (now > std::max(std::min(progress_time_, send_time_) + timeout, rewind_time_)) {
    rewind_time_ =
        now + kRepeatTimePerRun * static_cast<std::int64_t>(unsent_index_ - first_index_);
    unsent_index_ = first_index_;
  }
}

void OutcomeLog::fill_frame(std::uint64_t first_index, std::size_t max_size,
                            OutcomesFrame& frame) const {
  frame.runs.clear();
  frame.first_index = first_index;
  std::size_t size = kMaxOutcomesHeaderSize;
  for (frame.end_index = first_index; frame.end_index < get_end_index(); ++frame.end_index) {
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
  // Replies are too large to be repeated in every packet.
  fill_frame(reply_bytes_ > kMaxRepeatedReplyBytes ? unsent_index_ : first_index_,
             writer.get_remaining(), frame);
  if (has_unsent_runs() && frame.end_index <= unsent_index_) {
    fill_frame(unsent_index_, writer.get_remaining(), frame);
  }
  if (frame.runs.empty()) {
    return;
  }
  if (unsent_index_ == first_index_) {
    progress_time_ = now;
  }
  if (frame.end_index > unsent_index_) {
    unsent_index_ = frame.end_index;
    send_time_ = now;
  }
  frozen_index_ = std::max(frozen_index_, frame.end_index);
  write_frame(writer, frame);
}

}  // namespace pullwire
