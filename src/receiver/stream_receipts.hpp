// The verdicts of one stream, folded from its receipts.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "wire/frames.hpp"

namespace pullwire {

/// Where receipts overlap, a rejection wins over a forgotten verdict, and both over consumption.
class StreamReceipts {
 public:
  void add_receipt(const Receipt& receipt);

  const IntervalSet& get_settled() const { return settled_; }
  /// Returns about how many receipts it takes to say what this object holds.
  std::size_t count_entries() const { return std::max(tags_.size(), rejections_.size()); }
  /// Returns the verdicts of the settled sequences in `range`, ascending.
  std::vector<OutcomeRun> list_outcomes(SequenceRange range) const;
  /// Returns the sequences that are consumed or rejected.
  IntervalSet list_verdicts() const;
  std::optional<std::uint64_t> find_first_verdict() const;
  /// `stream_id` is copied into the result.
  SettledTags get_tags(const StreamId& stream_id) const;

  /// Returns few receipts that say the same of the sequences below `below`, all of which must be
  /// settled and known to the sender. Beyond a bound, the oldest rejections are forgotten, and
  /// with them everything before. `prototype` supplies the names.
  std::vector<Receipt> summarize(const Receipt& prototype, std::uint64_t below);

 private:
  struct Rejection {
    std::uint32_t code;
    std::string reason;
  };

  IntervalSet settled_;
  IntervalSet forgotten_;
  std::map<std::uint64_t, Rejection> rejections_;
  /// By sequence: the last tag of the settled prefix, and all later ones.
  std::map<std::uint64_t, std::uint64_t> tags_;
};

}  // namespace pullwire
