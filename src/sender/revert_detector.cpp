#include "sender/revert_detector.hpp"

#include "sender/attach_history.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnansweredRangeCount = 256;
constexpr std::size_t kMaxFingerprintCount = 64;
constexpr std::uint64_t kFingerprintModulus = 16'777'213;

}  // namespace

RevertDetector::RevertDetector(MessageLedger& ledger, AttachHistory& history)
    : ledger_(ledger),
      history_(history),
      recovered_sequence_(ledger.get_progress().next_sequence),
      // An earlier stream is then listed without its end.
      copied_sequence_(ledger.has_excess_streams() ? kMaxCounter
                                                   : ledger.get_progress().next_sequence) {}

void RevertDetector::add_request(AttachRequest& request) {
  // No two runs accept a message in the same nanosecond.
  const Fingerprint fingerprint{
      static_cast<std::uint64_t>(ledger_.get_submit_time().time_since_epoch().count()) %
          kFingerprintModulus,
      ledger_.get_progress().next_sequence};
  if (fingerprints_.empty() || fingerprints_.back().next_sequence != fingerprint.next_sequence) {
    fingerprints_.push_back(fingerprint);
  }
  if (fingerprints_.size() > kMaxFingerprintCount) {
    fingerprints_.pop_front();
  }
  request.attach_number = request.attach_number * kFingerprintModulus + fingerprint.value;
  if (request.is_diagnostic) {
    return;
  }
  latest_number_ = request.attach_number;
  unanswered_numbers_.insert_value(latest_number_);
  if (unanswered_numbers_.size() > kMaxUnansweredRangeCount) {
    unanswered_numbers_.insert(
        {unanswered_numbers_.front().end, unanswered_numbers_.begin()[1].begin});
  }
}

void RevertDetector::check_reply(const AttachReply& reply) {
  if (!reply.previous_attach_number ||
      unanswered_numbers_.contains(*reply.previous_attach_number)) {
    copied_sequence_ = std::max(copied_sequence_, ledger_.get_written_sequence());
  } else if (const auto shared = std::ranges::find(
                 fingerprints_, *reply.previous_attach_number % kFingerprintModulus,
                 &Fingerprint::value);
             shared != fingerprints_.end()) {
    ledger_.mark_verified(shared->next_sequence);
    copied_sequence_ = std::max(copied_sequence_, shared->next_sequence);
  }
  remove_latest_request();
  is_reverted_ |= reply.received_sequence > get_known_end();
}

RevertDetector::Comparison RevertDetector::compare_fingerprints(Instant now,
                                                                const AttachReply& reply) {
  if (std::ranges::count_if(reply.fingerprints, [&](const SequenceFingerprint& fingerprint) {
        return !ledger_.request_fingerprint(fingerprint.sequence);
      }) != 0) {
    return Comparison::pending;
  }
  const SenderCore::Progress progress = ledger_.get_progress();
  std::uint64_t matched_end = progress.completed_sequence;
  // The first message that the receiver may have from a discarded run.
  std::uint64_t conflict_sequence = is_reverted_ ? progress.next_sequence : UINT64_MAX;
  for (const auto& [sequence, value] : reply.fingerprints) {
    const std::uint32_t own_value = ledger_.request_fingerprint(sequence).value_or(0);
    if (value == 0 || (own_value == 0 && sequence < progress.next_sequence)) {
      continue;
    }
    if (value != own_value) {
      conflict_sequence = std::min(sequence, progress.next_sequence);
      break;
    }
    matched_end = sequence + 1;
  }
  ledger_.clear_requested_fingerprints();
  ledger_.mark_verified(matched_end);
  const std::uint64_t verified_end = ledger_.get_verified_sequence();
  for (const auto& [sequence, value] : reply.fingerprints) {
    const auto& ends = history_.get_stream_ends();
    const auto end =
        std::ranges::find(ends, ledger_.get_stream(sequence).stream_id, &MessageId::stream_id);
    if (value == 0 && sequence >= verified_end && end != ends.end() &&
        end->sequence <= sequence + 1) {
      conflict_sequence = std::min(conflict_sequence, sequence);
    }
  }
  if (conflict_sequence == UINT64_MAX) {
    mark_ambiguous_messages(reply.fingerprints);
    const std::uint64_t begin = std::max(verified_end, history_.get_restored_sequence());
    history_.store_unverified_sequences(
        now, reply.unverified_sequences.intersect({begin, progress.next_sequence}));
    return Comparison::consistent;
  }
  // A receiver with another store may have verified the conflicting message.
  diverged_sequence_ = std::max(ledger_.get_stream(conflict_sequence).first_sequence,
                                verified_end <= conflict_sequence ? verified_end : matched_end);
  return Comparison::reverted;
}

void RevertDetector::mark_ambiguous_messages(std::span<const SequenceFingerprint> fingerprints) {
  for (const auto& [last_sequence, last_value] : fingerprints) {
    if (last_value != 0 || last_sequence >= recovered_sequence_) {
      continue;
    }
    std::uint64_t begin = std::max(history_.get_restored_sequence(),
                                   ledger_.get_stream(last_sequence).first_sequence);
    for (const auto& [sequence, value] : fingerprints) {
      begin = value != 0 && sequence <= last_sequence ? std::max(begin, sequence + 1) : begin;
    }
    if (begin <= last_sequence) {
      ledger_.mark_ambiguous({begin, last_sequence + 1});
    }
  }
}

bool RevertDetector::proves_revert(const OutcomeRun& run) const {
  return run.verdict != Verdict::forgotten && run.sequences.end > get_known_end();
}

void RevertDetector::record_revert(Instant now) {
  is_reverted_ = true;
  history_.store_stream_end(now, ledger_.get_stream(kMaxCounter).stream_id,
                            ledger_.get_progress().stored_sequence);
}

void RevertDetector::store_verified_sequence(Instant now) {
  const std::uint64_t begin =
      std::max(history_.get_restored_sequence(), ledger_.get_progress().completed_sequence);
  // An ack also raises the verified sequence over recovered and ambiguous messages.
  std::uint64_t end = ledger_.get_verified_sequence();
  if (const auto ambiguous = ledger_.get_ambiguous_sequences().find_first({begin, end})) {
    end = ambiguous->begin;
  }
  if (!is_reverted_ && begin >= recovered_sequence_ && begin < end) {
    history_.store_restored_sequence(now, end);
  }
}

StreamId RevertDetector::restart_stream(Instant now) {
  const StreamStart former = ledger_.get_stream(diverged_sequence_);
  if (former == ledger_.get_stream(kMaxCounter)) {
    is_reverted_ = false;
    copied_sequence_ = std::min(copied_sequence_, diverged_sequence_);
  }
  const StreamStart stream = ledger_.restart_stream(now, diverged_sequence_);
  history_.store_stream_end(now, former.stream_id, std::nullopt);
  history_.restart_attaches();
  return stream.stream_id;
}

std::uint64_t RevertDetector::get_known_end() const {
  return std::max(copied_sequence_, ledger_.get_queue().get_announced_sequence());
}

}  // namespace pullwire
