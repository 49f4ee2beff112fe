#include "sender/revert_detector.hpp"

#include "sender/message_ledger.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnansweredRangeCount = 256;
constexpr std::size_t kMaxFingerprintCount = 64;
constexpr std::uint64_t kFingerprintModulus = 16'777'213;

}  // namespace

RevertDetector::RevertDetector(MessageLedger& ledger)
    : ledger_(ledger),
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

bool RevertDetector::check_reply(const AttachReply& reply) {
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
  return reply.received_sequence > get_known_end() ||
         reply.completed_sequence >
             std::max(copied_sequence_, ledger_.get_queue().get_first_sequence());
}

bool RevertDetector::proves_revert(const OutcomeRun& run) const {
  return run.verdict != Verdict::forgotten && run.sequences.end > get_known_end();
}

void RevertDetector::restart_stream(std::uint64_t first_sequence) {
  copied_sequence_ = std::min(copied_sequence_, first_sequence);
}

std::uint64_t RevertDetector::get_known_end() const {
  return std::max(copied_sequence_, ledger_.get_queue().get_announced_sequence());
}

}  // namespace pullwire
