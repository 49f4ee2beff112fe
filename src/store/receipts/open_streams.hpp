// What an attach does with the OpenStream of a tag row.
#pragma once

#include <set>

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// A stream may be open only while no other outbox of its tag row has an ownership. Unnamed
/// outboxes share that row, so the attach of one ends the ownership of another's open stream.
/// Serves one transaction.
class OpenStreams {
 public:
  explicit OpenStreams(RowCache& cache) : cache_(cache) {}

  /// Call it once the connection rows and tag rows of `operations` are locked and loaded, and
  /// before any row of an unlisted stream is requested.
  Status load_rows(ReceiptTransaction& transaction, std::span<const AttachOperation> operations);
  /// Requests the rows that `close_stream` needs for `tags`. Returns whether it has an open stream.
  bool request_stream_rows(const AttachOperation& operation, CachedRow& tags);
  /// For an accepted attach with increasing tags, before its connection row changes. Adds the tags
  /// of the open stream to `tags`, unless that stream continues. Returns the connection of another
  /// outbox whose ownership it has ended.
  std::optional<ConnectionKey> close_stream(const AttachOperation& operation, CachedRow& tags);
  /// Follows `close_stream`, once `tags` has a row. Opens the request's last stream if it may.
  void open_stream(const AttachOperation& operation, CachedRow& tags) const;

 private:
  Status find_other_owners(ReceiptTransaction& transaction,
                           std::span<const AttachOperation* const> operations);

  RowCache& cache_;
  /// The operations beside which another outbox of the tag row may be running.
  std::set<const AttachOperation*> sharing_operations_;
};

}  // namespace pullwire
