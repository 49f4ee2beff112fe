// The events that a receiver raises because of a promotion or a replay.
#pragma once

#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// Reports a refusal that lasts until an operator acts, and the losses that block nothing.
void report_generation_events(const AttachOperation& operation, const AttachResult& result,
                              std::vector<Event>& events);
/// `rejection` is the verdict of one replayed message of `stream_id`.
Event make_changed_outcome_event(const ConnectionKey& key, const StreamId& stream_id,
                                 const OutcomeRun& rejection, std::uint64_t tag);

}  // namespace pullwire
