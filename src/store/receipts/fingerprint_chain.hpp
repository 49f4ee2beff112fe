// The fingerprints that prove which messages of one stream a receiver has had.
#pragma once

#include <vector>

#include "base/interval_set.hpp"
#include "wire/fingerprint_ranges.hpp"
#include "wire/frames.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// A run is a series of consecutive messages of one history. The chain keeps both ends of each run,
/// so a sender that has the last fingerprint of a run has sent all of the run. Samples inside a run
/// are spaced geometrically, and bound the sequence at which a reverted sender has diverged.
class FingerprintChain {
 public:
  struct Entry {
    std::uint64_t sequence = 0;
    /// A value of 0 proves nothing. `previous_value` is 0 once `is_linked` is set.
    MessageFingerprint fingerprint;
    /// Whether it continues the run of the previous entry. If the first entry has this flag, it
    /// stands for the entries that were removed.
    bool is_linked = false;
  };

  /// The gaps of a sender's pending messages cannot reach it, since each adds two entries.
  static constexpr std::size_t kMaxEntryCount = 3 * kMaxPendingMessages;

  /// Adds consecutive messages of one history. `fingerprint` has the value of the last, and that of
  /// the message before the first. Returns false if it shows another history than an entry does.
  /// Without `keeps_samples`, only the ends of runs remain.
  bool add_messages(SequenceRange sequences, MessageFingerprint fingerprint,
                    bool keeps_samples = true);
  /// For a message that was dropped without a verdict. It may come again from another history.
  void remove_message(std::uint64_t sequence, MessageFingerprint fingerprint);
  /// If many entries are below `end_sequence`, removes the oldest of their runs and returns them.
  /// No message below `end_sequence` may be added later.
  FingerprintChain trim_runs(std::uint64_t end_sequence);
  /// Returns one past the last sequence of the runs that were removed, or 0.
  std::uint64_t get_trimmed_end() const {
    return !entries.empty() && entries.front().is_linked ? entries.front().sequence + 1 : 0;
  }
  /// Undoes `trim_runs`. `later` must be what remained of the same chain after all entries of this
  /// one, and possibly further ones, had been removed.
  void append_chain(const FingerprintChain& later);

  /// Appends the AttachReply::fingerprints of a stream that a request lists with `listed`.
  /// `settled` are the sequences with a stored verdict. An entry that begins a run also proves the
  /// settled messages directly before it: older rows have one entry for an extended receipt.
  void append_ranges(SequenceRange listed, const IntervalSet& confirmed, const IntervalSet& settled,
                     std::vector<FingerprintRange>& ranges) const;
  /// Removes the first messages of `run` that one fingerprint proves, and returns them with it. The
  /// result has no proof if that fingerprint is at or above `listed_end`.
  OutcomeRun split_run(OutcomeRun& run, std::uint64_t listed_end) const;

  /// Ascending.
  std::vector<Entry> entries;

 private:
  /// Returns whether the entry at `index` has a successor in its run.
  bool is_continued(std::size_t index) const {
    return index + 1 < entries.size() && entries[index + 1].is_linked;
  }
  /// Returns false if the entries at `index - 1` and `index` are adjacent and of two histories.
  bool link_entry(std::size_t index);
  /// Returns whether the later entries of its run prove all that the entry at `index` does.
  bool is_sample(std::size_t index) const;
  void remove_densest_sample();
  FingerprintChain remove_first_entries(std::size_t count);
};

}  // namespace pullwire
