#include "store/receipts/receipt_coverage.hpp"

#include <algorithm>

namespace pullwire {

bool has_unrecorded_owner(const AttachRequest& request, const ConnectionRow* previous) {
  if (previous == nullptr) {
    return request.owner_token.has_value();
  }
  // Release 0.2.0 stored neither a group nor the kind of an owner. A row whose group was only
  // assumed has no group name either, but it has an index.
  if (!previous->group_name && previous->creation_index == 0) {
    return true;
  }
  // If the previous attach has presented the same token, this function has judged it then.
  const auto has_previous = [&](const InstanceAttach& first) {
    return previous->instance_id == first.instance_id &&
           previous->attach_number >= first.attach_number;
  };
  return request.owner_token && request.owner_token != previous->ownership.owner_token &&
         !has_previous(
             {request.instance_id, request.answered_attach_number.value_or(UINT64_MAX)}) &&
         std::ranges::none_of(request.token_attaches, has_previous);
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
