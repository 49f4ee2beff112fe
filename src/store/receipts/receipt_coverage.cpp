#include "store/receipts/receipt_coverage.hpp"

#include <algorithm>
#include <bit>

namespace pullwire {
namespace {

using IdWords = std::array<std::uint64_t, 2>;

/// Stored in `ConnectionRow::attach_id`, so it never changes.
std::uint64_t compute_id_digest(const UniqueId& id) {
  const auto words = std::bit_cast<IdWords>(id);
  return words[0] * 0x9e3779b97f4a7c15U + words[1];
}

}  // namespace

UniqueId make_attach_id(const AttachOperation& operation) {
  const std::optional<UniqueId>& token = operation.request.owner_token;
  return std::bit_cast<UniqueId>(
      IdWords{compute_id_digest(operation.random_id), token ? compute_id_digest(*token) : 0});
}

bool has_unrecorded_owner(const AttachRequest& request, const ConnectionRow* previous,
                          const UniqueId& store_id) {
  if (previous == nullptr) {
    return request.owner_token.has_value();
  }
  // Release 0.2.0 stored neither a group nor the kind of an owner. A row whose group was only
  // assumed has no group name either, but it has an index.
  if (!previous->group_name && previous->creation_index == 0) {
    return true;
  }
  if (!request.owner_token || request.owner_token == previous->ownership.owner_token) {
    return false;
  }
  // Later attaches, as of a copy of the outbox or of a dead start, have recorded their own kinds.
  const std::optional<TransactionalOwner>& owner = request.transactional_owner;
  if (owner && owner->store_id == store_id && previous->ownership.epoch > owner->epoch) {
    return false;
  }
  // If the previous attach has presented the same token, this function has judged it then. One at a
  // receiver of release 0.3.0 has left no digest.
  return std::bit_cast<IdWords>(previous->attach_id)[1] !=
             compute_id_digest(*request.owner_token) &&
         (previous->instance_id != request.instance_id ||
          previous->attach_number < request.answered_attach_number.value_or(UINT64_MAX));
}

bool follows_unanswered_attach(const AttachRequest& request, const ConnectionRow* previous) {
  return previous != nullptr && (previous->instance_id == request.instance_id
                                     ? previous->attach_number != request.answered_attach_number
                                     : !request.is_first_attach);
}

bool has_exposed_message(const AttachRequest& request, std::size_t index) {
  // The last stream is that of this start, unless there are too many.
  if (request.is_first_attach && index + 1 == request.streams.size() &&
      request.streams.size() < kMaxAttachStreams) {
    return false;
  }
  const auto [begin, end] = request.streams[index].sequences;
  return request.confirmed.find_absent(begin) < std::min(end, request.exposed_sequence);
}

}  // namespace pullwire
