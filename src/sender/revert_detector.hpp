// Notices that a connection's sequences were used before, because the sender's memory was reverted
// to a snapshot. See journal/bug-reverted-sender.md.
#pragma once

#include <deque>

#include "wire/attach.hpp"
#include "wire/frames.hpp"

namespace pullwire {

class MessageLedger;

/// A receiver can only know a message that this process has exposed to it, or that a copy of the
/// outbox had when it attached. Any other position proves a revert.
class RevertDetector {
 public:
  explicit RevertDetector(MessageLedger& ledger);

  /// Appends a fingerprint of the accepted messages to the attach number. The store returns it to a
  /// reverted sender, which then knows the messages that it shares with its discarded run.
  void add_request(AttachRequest& request);
  /// The latest request that was not a diagnostic has been answered, or was never sent.
  void remove_latest_request() { unanswered_numbers_.erase({latest_number_, latest_number_ + 1}); }
  /// Takes the reply to the latest request that was not a diagnostic, before any of its outcomes.
  /// Returns whether it proves a revert.
  bool check_reply(const AttachReply& reply);
  bool proves_revert(const OutcomeRun& run) const;
  /// The messages from `first_sequence` on have got new identities.
  void restart_stream(std::uint64_t first_sequence);

 private:
  std::uint64_t get_known_end() const;

  struct Fingerprint {
    std::uint64_t value = 0;
    std::uint64_t next_sequence = 0;
  };

  MessageLedger& ledger_;
  /// Those of the latest requests.
  std::deque<Fingerprint> fingerprints_;
  /// The messages below this were recovered, or a copy of the outbox may have sent them.
  std::uint64_t copied_sequence_;
  /// The attaches that a store may have accepted although no reply was checked.
  IntervalSet unanswered_numbers_;
  std::uint64_t latest_number_ = 0;
};

}  // namespace pullwire
