// The invariants of message identity and of rollback reports, and the checks of those that one end
// can verify alone. docs/contributors/rollback.md explains them.
//
// Identity
//  1. A MessageId names one message. Every start of a sender draws a new stream, and the sequences
//     of a connection continue across its streams.
//  2. A stream belongs to one sender name and one outbox name.
//  3. The first verdict of a sequence stands. It can only become `forgotten`.
//  4. A verdict counts only if a fingerprint at or after its message matches the sender's. A
//     message changes its id only if a fingerprint at or before it differs. Between the two, the
//     outcome is `unknown`.
//
// Ownership
//  5. A connection has one owner, and only that owner stores receipts.
//  6. After the first attach of a named outbox in memory, no earlier start of that outbox owns a
//     connection.
//
// Rollback reports
//  7. After an attach, the store has a verdict for every confirmed sequence of the listed streams.
//     `receipts_lost` names those that had none, or another one than the sender had.
//  8. The outbox syncs no outcome before the VerdictSummary that has its verdict.
//  9. After an attach, every listed stream that can still get receipts follows the unlisted streams
//     of its outbox name. So a listed stream with a receipt proves that its outbox has compared
//     every stream before it.
// 10. An unlisted stream is the outbox's own only by that proof, or if the outbox remembers its id.
//     Any other raises `outbox_behind`.
// 11. The outbox syncs an `outbox_behind` before it transmits, since a new receipt is such a proof.
// 12. A group compares every connection that the outbox or the store has for it.
// 13. An unnamed outbox compares the connections of the unnamed outboxes that may be its past.
#pragma once

#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

// Each of these aborts if its invariant does not hold. No request of a peer can cause that.

/// Invariants 2 and 7, for a listed stream after an accepted attach. `confirmed` are the
/// stream's confirmed sequences.
void check_listed_stream(const StreamRow& row, const ConnectionKey& key,
                         const IntervalSet& confirmed);
/// Invariant 9. `max_unlisted_index` is the highest index among the unlisted streams of the outbox
/// name.
void check_stream_order(const StreamRow& row, SequenceRange listed_sequences,
                        std::uint64_t max_unlisted_index);
/// Invariant 6, for each connection of an outbox after the first attach of `instance_id`.
void check_start_fence(const ConnectionRow& row, const UniqueId& instance_id);
/// Invariant 8 needs a summary that has one verdict for each sequence, and that a receiver accepts.
void check_verdict_summary(const VerdictSummary& summary);

}  // namespace pullwire
