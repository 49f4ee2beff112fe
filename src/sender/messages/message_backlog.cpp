#include "sender/messages/message_backlog.hpp"

#include "base/interval_set_operations.hpp"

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
  if (time_marks_.size() >= kMaxTimeMarkCount) {
    const std::size_t kept_count = time_marks_.size() / 2;
    for (std::size_t index = 0; index < kept_count; ++index) {
      time_marks_[index] = time_marks_[2 * index];
    }
    time_marks_.resize(kept_count);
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
  remove_passed_marks();
  return outcome;
}

void MessageBacklog::remove_passed_marks() {
  while (time_marks_.size() > 1 && (empty() || time_marks_[1].sequence <= get_first_sequence())) {
    time_marks_.pop_front();
  }
}

void MessageBacklog::drop_outcomes() {
  answered_.clear();
  outcomes_.clear();
}

void MessageBacklog::prepare_earlier_messages(Instant now) {
  if (empty()) {
    time_marks_.assign({{0, now}});
    mark_spacing_ = {};
    min_original_time_ = now;
  } else {
    time_marks_.front().sequence = get_first_sequence();
    time_marks_.push_front({0, time_marks_.front().time});
  }
}

void MessageBacklog::return_message(const OutgoingMessage& message, bool is_withdrawn) {
  sequences_.insert_value(message.sequence);
  if (is_withdrawn) {
    cancel_message(message.sequence);
  }
  if (message.may_repeat || message.was_transmitted) {
    flagged_.insert_value(message.sequence);
  }
  if (!message.is_silent) {
    time_marks_.front().time = std::min(time_marks_.front().time, message.submit_time);
    min_original_time_ = std::min(min_original_time_, message.original_submit_time);
    // An unstored message cannot be read, so only its mark has its time.
    const auto next =
        std::ranges::upper_bound(time_marks_, message.sequence, {}, &TimeMark::sequence);
    if (std::prev(next)->time < message.submit_time) {
      time_marks_.insert(next, {message.sequence, message.submit_time});
    }
  }
}

void MessageBacklog::change_replayed_messages(const IntervalSet& added,
                                              const IntervalSet& removed) {
  sequences_ = unite_sets(sequences_, added).subtract(removed);
  flagged_ = unite_sets(flagged_, added);
  remove_passed_marks();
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
