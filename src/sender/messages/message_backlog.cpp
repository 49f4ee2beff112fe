#include "sender/messages/message_backlog.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxTimeMarkCount = 1024;
/// More than a receiver keeps rejections and gaps for. The receiver repeats the others.
constexpr std::size_t kMaxOutcomeRunCount = 4 * kMaxPendingMessages;

}  // namespace

MessageBacklog::MessageBacklog(Instant now, const RecoveredConnection& recovered,
                               Instant original_time)
    : sequences_(recovered.pending_messages),
      cancelled_(recovered.cancellations),
      recovered_end_sequence_(recovered.next_sequence),
      min_original_time_(original_time) {
  for (const Interval& sequences : cancelled_) {
    sequences_.insert(sequences);
  }
  flagged_.insert({0, recovered.next_sequence});
  time_marks_.push_back({0, now});
}

void MessageBacklog::add_message(Instant now, std::uint64_t sequence) {
  if (empty()) {
    time_marks_.clear();
    mark_spacing_ = {};
  }
  sequences_.insert_value(sequence);
  if (time_marks_.empty() || now > time_marks_.back().time + mark_spacing_) {
    time_marks_.push_back({sequence, now});
  }
  if (time_marks_.size() == kMaxTimeMarkCount) {
    for (std::size_t index = 0; index < kMaxTimeMarkCount / 2; ++index) {
      time_marks_[index] = time_marks_[2 * index];
    }
    time_marks_.resize(kMaxTimeMarkCount / 2);
    mark_spacing_ = (now - time_marks_.front().time) / (kMaxTimeMarkCount / 2);
  }
}

bool MessageBacklog::add_outcomes(const OutcomeRun& run, std::uint64_t stored_sequence) {
  const Interval stored{run.sequences.begin, std::min(run.sequences.end, stored_sequence)};
  for (const Interval& pending : sequences_.intersect(stored)) {
    for (std::uint64_t begin = answered_.find_absent(pending.begin); begin < pending.end;
         begin = answered_.find_absent(begin)) {
      if (outcomes_.size() >= kMaxOutcomeRunCount) {
        return false;
      }
      const std::optional<Interval> answered = answered_.find_first({begin, pending.end});
      const Interval sequences{begin, answered ? answered->begin : pending.end};
      // A run covers what is answered since the previous one, so an equal one is extended.
      if (const auto previous = outcomes_.find(begin);
          previous != outcomes_.end() && previous->second.can_merge_with(run)) {
        outcomes_.erase(previous);
      }
      outcomes_[sequences.end] = run;
      answered_.insert(sequences);
    }
  }
  return true;
}

std::optional<OutcomeRun> MessageBacklog::take_first_message(OutgoingMessage& message) {
  const std::uint64_t sequence = get_first_sequence();
  message.submit_time = get_first_submit_time();
  message.may_repeat |= flagged_.contains(sequence) || (sequence < flagged_tag_end_sequence_ &&
                                                        message.tag <= flagged_tag_ceiling_);
  std::optional<OutcomeRun> outcome;
  if (answered_.contains(sequence)) {
    outcome = outcomes_.upper_bound(sequence)->second;
    outcomes_.erase(sequence + 1);
  }
  for (IntervalSet* set : {&sequences_, &cancelled_, &flagged_, &answered_}) {
    set->erase({0, sequence + 1});
  }
  while (time_marks_.size() > 1 && time_marks_[1].sequence <= sequence + 1) {
    time_marks_.pop_front();
  }
  return outcome;
}

void MessageBacklog::flag_sequences(Interval sequences) {
  if (!empty()) {
    flagged_.insert({std::max(sequences.begin, get_first_sequence()),
                     std::min(sequences.end, sequences_.back().end)});
  }
}

void MessageBacklog::flag_submitted_messages(Instant time, std::uint64_t end_sequence) {
  const auto later = std::ranges::upper_bound(time_marks_, time, {}, &TimeMark::time);
  flag_sequences(
      {0, std::min(end_sequence, later == time_marks_.end() ? UINT64_MAX : later->sequence)});
}

void MessageBacklog::flag_tags_through(std::uint64_t ceiling) {
  if (!empty()) {
    const bool has_earlier_ceiling = get_first_sequence() < flagged_tag_end_sequence_;
    flagged_tag_ceiling_ = std::max(ceiling, has_earlier_ceiling ? flagged_tag_ceiling_ : 0);
    flagged_tag_end_sequence_ = sequences_.back().end;
  }
}

}  // namespace pullwire
