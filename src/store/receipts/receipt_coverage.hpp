// Decides whether a missing receipt proves that a message had no effect.
//
// It does only if every receiver that has had the message was transactional and used this store.
// The store knows that if it has recorded each attach whose reply the sender has applied. The
// sender knows it for its own owners, because its outbox syncs any other owner before it transmits.
#pragma once

#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// Returns the `ConnectionRow::attach_id` of an accepted attach. Its second half is a digest of the
/// token that the attach has presented.
UniqueId make_attach_id(const AttachOperation& operation);

/// Returns whether the sender may have had an owner of a kind that the store does not know, as with
/// a new or restored store. `previous` is the connection's row before the attach, or null.
bool has_unrecorded_owner(const AttachRequest& request, const ConnectionRow* previous,
                          const UniqueId& store_id);

/// Returns whether the attach in `previous` is not the last one whose reply the sender has applied.
/// The discarded run of a reverted sender may have made it, and transmitted any message.
bool follows_unanswered_attach(const AttachRequest& request, const ConnectionRow* previous);

/// Returns whether `request.streams[index]` has an unconfirmed message that an earlier owner may
/// have had.
bool has_exposed_message(const AttachRequest& request, std::size_t index);

}  // namespace pullwire
