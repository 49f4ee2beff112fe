// The one comparison of an outbox's outcomes with a store's verdicts, and what follows from it.
// Nothing here changes a row. docs/contributors/rollback.md has the rules.
#pragma once

#include "pullwire/promotion.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

/// What the store has of one stream that an attach request lists.
struct ComparedStream {
  /// Null if the store has no readable row.
  const StreamRow* row = nullptr;
  /// The store may have had verdicts below this sequence, and have removed them without their
  /// effects. A replay would apply those messages twice.
  std::uint64_t removed_end = 0;
};

struct LostReceipts {
  /// The confirmed sequences that have no verdict or not the sender's, as in
  /// `RollbackReport::lost_ranges`.
  std::vector<StreamRange> ranges;
  /// Those of `ranges` that a replay may send again.
  IntervalSet replayable_sequences;
  /// Those of `replayable_sequences` that are listed and have no verdict.
  IntervalSet missing_sequences;
};

struct StoreIdentity {
  UniqueId id;
  StoreGeneration generation;
  bool is_durable = false;
};

/// `streams` has one element for each of `request.streams`. `generations` are as in ConnectionRow.
LostReceipts find_lost_receipts(const AttachRequest& request, const StoreIdentity& store,
                                std::span<const std::uint64_t> generations,
                                std::span<const ComparedStream> streams);
/// Returns the lineage of the listed sequences. Another copy of the outbox has the same sequences
/// in other streams, which do not count.
ConnectionLineage collect_lineage(const AttachRequest& request,
                                  std::span<const std::uint64_t> generations,
                                  std::span<const ComparedStream> streams);
/// Returns those of `confirmed` whose verdicts `summary` states.
IntervalSet select_known_sequences(const VerdictSummary& summary, const IntervalSet& confirmed);

/// Returns the unreplayed sequences that the sender has as unknown. Their replays may have given
/// them verdicts without effects.
IntervalSet list_failed_replays(const AttachRequest& request);

/// Returns why the store must not accept `request`, or nothing.
std::optional<GenerationRefusal> find_refusal(const AttachRequest& request,
                                              const StoreIdentity& store, const LostReceipts& lost);

/// The losses of an accepted attach, by who hears of them.
struct LossReports {
  /// The connection waits until the receiving application has acknowledged these.
  std::vector<StreamRange> blocking_ranges;
  /// A promotion has accounted for these, so they block nothing.
  std::vector<StreamRange> unreplayed_ranges;
  /// For `list_losses`. They include what the sender has reported before, since that report may
  /// have been lost with the former store.
  std::vector<StreamRange> stored_ranges;
};

LossReports make_loss_reports(const AttachRequest& request, std::uint64_t generation,
                              std::span<const ComparedStream> streams,
                              std::vector<StreamRange> lost_ranges);
/// Appends `ranges` to `losses`, with the bounds of their tags.
void append_losses(const ConnectionKey& key, const AttachRequest& request, std::uint64_t generation,
                   std::span<const ComparedStream> streams, const std::vector<StreamRange>& ranges,
                   std::vector<LostMessages>& losses);

}  // namespace pullwire
