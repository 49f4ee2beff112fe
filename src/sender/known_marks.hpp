// The ids of the pending marks that an outbox has had in attach replies.
#pragma once

#include "wire/attach.hpp"

namespace pullwire {

/// See PendingMark. The latest ids that a reply lacks are kept too, because a restore or a failover
/// may lead back to a store that has them.
class KnownMarks {
 public:
  void add_reply(const AttachRequest& request, const AttachReply& reply);
  std::set<std::uint32_t> list_ids() const { return {ids_.begin(), ids_.end()}; }

  const std::optional<PendingMark>& get_latest_mark() const { return latest_mark_; }
  void set_latest_mark(PendingMark mark) { latest_mark_ = std::move(mark); }

  std::vector<std::byte> encode_ids() const;
  /// Reads the rest of `reader`.
  void decode_ids(ByteReader& reader);
  std::optional<std::uint64_t> get_displaced_end() const { return displaced_end_; }
  void set_displaced_end(std::uint64_t sequence) { displaced_end_ = sequence; }

 private:
  /// Those of the latest reply are the last.
  std::vector<std::uint32_t> ids_;
  std::optional<PendingMark> latest_mark_;
  /// The exposed sequence at the latest `receipts_lost` or full list of streams. The intact store
  /// or an omitted stream may return, so all former ids are kept while a stream below this is
  /// listed.
  std::optional<std::uint64_t> displaced_end_;
};

}  // namespace pullwire
