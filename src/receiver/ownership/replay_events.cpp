#include "receiver/ownership/replay_events.hpp"

#include "wire/priority.hpp"

namespace pullwire {
namespace {

Event make_event(EventKind kind, const ConnectionKey& key, std::vector<StreamRange> ranges) {
  return {.kind = kind,
          .peer_name = key.sender_name,
          .ranges = std::move(ranges),
          .priority = get_connection_priority(key.connection_name)};
}

}  // namespace

void report_generation_events(const AttachOperation& operation, const AttachResult& result,
                              std::vector<Event>& events) {
  if (!result.unreplayed_ranges.empty()) {
    events.push_back(make_event(EventKind::receipts_lost, operation.key, result.unreplayed_ranges));
    events.back().error = {ErrorCode::store_mismatch,
                           "these messages were not replayed after a promotion; the connection "
                           "continues, and `pullwire store losses` lists them"};
  }
  if (result.refusal && result.refusal->reason != RefusalReason::replay_required) {
    const auto& [reason, lost_sequences] = *result.refusal;
    events.push_back(make_event(reason == RefusalReason::store_superseded
                                    ? EventKind::store_superseded
                                    : EventKind::promotion_required,
                                operation.key, split_by_stream(operation.request, lost_sequences)));
    events.back().error =
        make_refusal_error(operation.request, reason, result.generation.generation);
  }
}

Event make_changed_outcome_event(const ConnectionKey& key, const StreamId& stream_id,
                                 const OutcomeRun& rejection, std::uint64_t tag) {
  Event event = make_event(EventKind::outcome_changed, key, {{stream_id, rejection.sequences}});
  event.changed_outcomes = {
      {.id = {stream_id, rejection.sequences.begin},
       .tag = tag,
       .outcome = rejection.verdict == Verdict::rejected ? Outcome::rejected : Outcome::unknown,
       .rejection_code = rejection.rejection_code,
       .rejection_reason = rejection.rejection_reason}};
  return event;
}

}  // namespace pullwire
