// Notices that a connection's sequences were used before, because the sender's memory was reverted
// to a snapshot. See journal/bug-reverted-sender.md.
#pragma once

#include <deque>

#include "wire/attach.hpp"
#include "wire/frames.hpp"

namespace pullwire {

class AttachHistory;
class MessageLedger;

/// No outcome of an attach counts before the receiver's fingerprints match the pending messages.
///
/// Earlier releases state none. For those the evidence is positional:
/// a receiver can only know a message that this process has exposed to it, or that a copy of the
/// outbox had when it attached.
class RevertDetector {
 public:
  enum class Comparison : std::uint8_t {
    /// It waits for a read of the outbox.
    pending,
    consistent,
    reverted
  };

  RevertDetector(MessageLedger& ledger, AttachHistory& history);

  /// Appends a fingerprint of the accepted messages to the attach number. The store returns it to a
  /// reverted sender, which then knows the messages that it shares with its discarded run.
  void add_request(AttachRequest& request);
  /// The latest request that was not a diagnostic has been answered, or was never sent.
  void remove_latest_request() { unanswered_numbers_.erase({latest_number_, latest_number_ + 1}); }
  /// Takes the reply to the latest request that was not a diagnostic, before any of its outcomes.
  void check_reply(const AttachReply& reply);
  /// Call it after `check_reply`, until the result is not `pending`.
  Comparison compare_fingerprints(Instant now, const AttachReply& reply);
  bool proves_revert(const OutcomeRun& run) const;
  /// A session has proved a revert. The next reply shows which messages may keep their ids.
  void record_revert(Instant now);
  /// At a close, lets the next start know which pending messages of this one are verified.
  void store_verified_sequence(Instant now);
  /// Follows the result `reverted`. Gives new ids to the messages that may follow the snapshot.
  StreamId restart_stream(Instant now);

 private:
  std::uint64_t get_known_end() const;
  /// If a recovered stream continues at the receiver, the outbox is either a backup or was written
  /// by a reverted run that was killed. Unless it is known to be a copy, marks the messages after
  /// the stream's last fingerprint as ambiguous. Requires that all `fingerprints` match.
  void mark_ambiguous_messages(std::span<const SequenceFingerprint> fingerprints);

  struct Fingerprint {
    std::uint64_t value = 0;
    std::uint64_t next_sequence = 0;
  };

  MessageLedger& ledger_;
  AttachHistory& history_;
  /// One past the last recovered message.
  std::uint64_t recovered_sequence_;
  /// Whether the stream for new messages is known to have been used by a discarded run.
  bool is_reverted_ = false;
  /// The first message that `restart_stream` moves.
  std::uint64_t diverged_sequence_ = 0;
  /// Those of the latest requests.
  std::deque<Fingerprint> fingerprints_;
  /// The messages below this were recovered, or a copy of the outbox may have sent them.
  std::uint64_t copied_sequence_;
  /// The attaches that a store may have accepted although no reply was checked.
  IntervalSet unanswered_numbers_;
  std::uint64_t latest_number_ = 0;
};

}  // namespace pullwire
