#include "sender/revert_detector.hpp"

#include "sender/message_ledger.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnansweredRangeCount = 256;

}  // namespace

RevertDetector::RevertDetector(const MessageLedger& ledger)
    : ledger_(ledger),
      // An earlier stream is then listed without its end.
      copied_sequence_(ledger.has_excess_streams() ? kMaxCounter
                                                   : ledger.get_progress().next_sequence) {}

void RevertDetector::add_request(const AttachRequest& request) {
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
  }
  unanswered_numbers_.erase({latest_number_, latest_number_ + 1});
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
