// Decides whether a receiver's verdicts are those of this sender's messages. They may not be, since
// a sender whose memory was reverted to a snapshot uses its sequences again.
// See journal/fingerprints.md.
#pragma once

#include "wire/attach.hpp"
#include "wire/frames.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

class AttachHistory;
class MessageLedger;

/// A verdict counts only if a fingerprint at or after its message matches, in the same run.
/// A message gets a new id only if a fingerprint at or before it differs, and the receiver can have
/// no later message of this sender in that stream. Every other message with a verdict is `unknown`.
/// The store records each move, and a copy of the outbox repeats it or gives the messages up.
class RevertDetector {
 public:
  enum class Comparison : std::uint8_t {
    /// It waits for the outbox.
    pending,
    consistent,
    /// A further attach must abandon messages that are not safe to transmit.
    needs_attach,
    /// The store has not recorded a move, and a further attach must repeat it.
    stale_move,
    reverted
  };

  RevertDetector(MessageLedger& ledger, AttachHistory& history)
      : ledger_(ledger), history_(history) {}

  /// Call it before any outcome of the attach, until the result is not `pending`.
  Comparison compare_fingerprints(Instant now, const AttachReply& reply);
  /// Returns whether `run` is for other messages than this sender's, of which the reply had none.
  bool proves_revert(const OutcomeRun& run) const;
  /// Returns whether the proof of `run` is for a message that is only in the outbox, as for a
  /// verdict that the receiver has kept from an earlier ownership. Only an attach can compare it.
  bool needs_attach(const OutcomeRun& run) const;
  /// Marks the messages of `run` that no fingerprint proves. Call it before the ledger gets `run`.
  void mark_unproven_messages(Instant now, const OutcomeRun& run) const;
  /// Follows the result `reverted`. Moves the messages that differ to a new stream, and returns the
  /// successor of `instance_id`.
  UniqueId restart_stream(Instant now, const UniqueId& instance_id);
  /// Follows the result `stale_move`. Renews that move if its former stream still has none of its
  /// messages, and otherwise abandons them.
  void compare_stale_move(Instant now, const AttachReply& reply, const UniqueId& instance_id);

 private:
  /// Whose messages a FingerprintRange has.
  enum class Origin : std::uint8_t { unknown, own, foreign };

  /// What the receiver has of one listed stream.
  struct StreamComparison {
    /// The lowest sequence whose message is proven to be of another history.
    std::uint64_t foreign_sequence = kMaxCounter;
    /// One past the last message that may be this sender's, in this store or a former one.
    std::uint64_t own_end = 0;
  };

  /// Returns whether the ledger has read the fingerprints that `reply` is compared with.
  bool request_fingerprints(const AttachReply& reply);
  /// Returns `reply.fingerprints`, with the ranges of its digest in place of the first if they are
  /// all this sender's. Requires that the ledger has read the fingerprints.
  std::vector<FingerprintRange> expand_fingerprints(const AttachReply& reply);
  /// Requires that the ledger has read the fingerprints.
  std::vector<Origin> classify_ranges(std::span<const FingerprintRange> ranges,
                                      const IntervalSet& confirmed);
  StreamComparison compare_stream(SequenceRange listed, std::span<const FingerprintRange> ranges,
                                  std::span<const Origin> origins,
                                  const IntervalSet& confirmed) const;
  /// Returns one past the last message of `listed` that may be this sender's although its range is
  /// foreign: the first foreign range of each run may begin with such messages.
  std::uint64_t find_shared_end(SequenceRange listed, std::span<const FingerprintRange> ranges,
                                std::span<const Origin> origins) const;
  /// Returns whether the first message of `move` is provably not this sender's.
  bool is_foreign_move(const StreamMove& move, const IntervalSet& confirmed);
  /// `sequences` are the rest of a stream, and must not be transmitted in it. Returns the first
  /// sequence of a new stream, or else adds them to `abandoned`.
  std::optional<std::uint64_t> plan_move(SequenceRange sequences, bool is_allowed,
                                         IntervalSet& abandoned) const;
  /// Returns the sequence of the first move of `reply` that this outbox must repeat. Adds to
  /// `abandoned` the messages of the earlier moves that it can neither repeat nor rule out.
  std::optional<std::uint64_t> compare_moves(const AttachReply& reply,
                                             std::span<const FingerprintRange> ranges,
                                             std::span<const Origin> origins,
                                             const IntervalSet& confirmed, IntervalSet& abandoned);
  /// Returns the first message that needs a new id, if there is one. Adds to `abandoned` the
  /// earlier messages that need one and cannot move.
  std::optional<std::uint64_t> find_diverged_sequence(std::span<const FingerprintRange> ranges,
                                                      std::span<const Origin> origins,
                                                      const IntervalSet& confirmed,
                                                      IntervalSet& abandoned) const;
  /// Adds to `abandoned` the messages below `end_sequence` that the receiver lacks and that adjoin
  /// another history's. One extended receipt could otherwise prove both.
  void add_foreign_neighbors(std::span<const FingerprintRange> ranges,
                             std::span<const Origin> origins, const IntervalSet& confirmed,
                             std::uint64_t end_sequence, IntervalSet& abandoned) const;
  /// The receiver has the messages of `sequences`. A discarded run has transmitted those that this
  /// one has not, so they must not end as `not_delivered` without a verdict.
  void flag_untransmitted_messages(SequenceRange sequences);

  MessageLedger& ledger_;
  AttachHistory& history_;
  /// The sequences that were in the latest reply or confirmed by then, and those of them that no
  /// receiver has of another history, unless they are ambiguous.
  IntervalSet compared_sequences_;
  IntervalSet proven_sequences_;
  /// The ranges of that reply whose fingerprint the sender no longer has. A later outcome may still
  /// prove one of their messages, and any other outcome makes it ambiguous.
  IntervalSet incomparable_sequences_;
  std::uint64_t diverged_sequence_ = 0;
  /// This sender's fingerprint of that message, or 0.
  std::uint32_t diverged_fingerprint_ = 0;
};

}  // namespace pullwire
