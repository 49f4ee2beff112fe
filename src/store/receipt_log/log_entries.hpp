// The encoding of the receipt log's entries. docs/contributors/receipt-log.md has the format.
#pragma once

#include <functional>
#include <unordered_map>

#include "base/id_hash.hpp"
#include "store/receipt_log/log_table.hpp"

namespace pullwire {

/// The previous claim of a stream, to which the numbers of its next one are relative.
struct ClaimContext {
  std::uint64_t end_sequence = 0;
  std::uint64_t tag = 0;
  std::uint32_t fingerprint = 0;
};

/// Encodes the consecutive `claims` entries of one log.
class ClaimEncoder {
 public:
  explicit ClaimEncoder(const LogId& log_id) : log_id_(log_id) {}

  /// Omits the replies.
  std::string encode_claims(std::span<const Receipt> receipts);
  /// Returns nothing if `receipts`, which `encode_claims` has had, have no reply.
  std::optional<std::string> encode_replies(std::span<const Receipt> receipts) const;
  /// Makes the next entry independent of the earlier ones, so that a reader can start there.
  void reset_handles() { streams_.clear(); }

 private:
  struct Stream {
    std::uint64_t handle = 0;
    ClaimContext context;
  };

  LogId log_id_;
  std::unordered_map<StreamId, Stream, IdHash> streams_;
};

/// Gets a claim without its reply, or a reply with only `stream_id` and `sequences`. The names, the
/// ownership and the conditions of a claim are not stored.
using RecordVisitor = std::function<void(const Receipt& record)>;

/// Visits the records of consecutive entries, except those whose streams were defined before the
/// first. Returns the index of the last damaged entry, if there is one.
std::optional<std::uint64_t> decode_claims(const LogId& log_id, std::span<const LogEntry> entries,
                                           const RecordVisitor& visit_record);

/// For the kinds `recall` and `closing`.
std::string encode_stream_ids(const LogId& log_id, LogEntryKind kind,
                              std::span<const StreamId> stream_ids);
/// Returns nothing unless `entry` is an intact recall.
std::optional<std::vector<StreamId>> decode_recall(const LogId& log_id, const LogEntry& entry);

}  // namespace pullwire
