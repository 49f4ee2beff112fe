// The checks of `receipts_lost` and `outbox_behind`.
#include <algorithm>

#include "lab/sim/host_configs.hpp"
#include "lab/sim/rollback_oracle.hpp"
#include "wire/attach.hpp"

namespace pullwire::sim {

void RollbackOracle::check_outbox_behind(const Connection& connection) {
  if (stored_counts_[{connection.name_index, connection.aggregator}] <= connection.known_count &&
      !connection.may_seem_behind) {
    environment_.report_violation("P5: outbox_behind, but the outbox lacks no message");
  }
}

void RollbackOracle::check_settled_tags(const Request& request, const Event& event) {
  const Attach& first = *std::ranges::min_element(request.attaches, {}, &Attach::read_time);
  if (first.read_time <= replacement_times_[request.connection->aggregator]) {
    return;
  }
  std::size_t tagged_count = 0;
  for (const SettledTags& settled : event.settled_tags) {
    tagged_count += settled.through_tag || !settled.later_tags.empty() ? 1 : 0;
    check_stream_tags(stores_[request.connection->aggregator], settled, first.read_time);
  }
  if (tagged_count < std::min(first.tagged_stream_count, kMaxSettledTagStreams)) {
    environment_.report_violation(fmt::format("P5: outbox_behind has tags of only {} of {} streams",
                                              tagged_count, first.tagged_stream_count));
  }
}

void RollbackOracle::check_stream_tags(const StoreModel& store, const SettledTags& settled,
                                       Duration read_time) {
  for (const Tag tag : log_.list_tags({settled.stream_id, {0, kMaxCounter}})) {
    const bool is_covered =
        tag <= settled.through_tag || std::ranges::count(settled.later_tags, tag) != 0;
    const auto receipt = store.receipts.find(tag);
    if (may_be_evicted(tag)) {
      continue;
    }
    if (is_covered && !log_.messages[tag].verdict) {
      environment_.report_violation(
          fmt::format("P5: outbox_behind covers a message without a verdict (tag {})", tag));
    } else if (!is_covered && receipt != store.receipts.end() && receipt->second.has_verdict &&
               receipt->second.write_time < read_time &&
               settled.later_tags.size() < kMaxLaterTags) {
      environment_.report_violation(
          fmt::format("P5: outbox_behind omits a settled message (tag {})", tag));
    }
  }
}

void RollbackOracle::check_lost_range(const StreamRange& range, Duration read_time) {
  for (const Tag tag : log_.list_tags(range)) {
    const StoredReceipt* receipt = find_receipt(tag);
    if (!may_be_evicted(tag) &&
        (!was_receipt_lost(tag) || (receipt != nullptr && receipt->write_time < read_time))) {
      environment_.report_violation(
          fmt::format("P5: receipts_lost for a receipt that was not lost (tag {})", tag));
    }
  }
}

void RollbackOracle::check_unlisted_range(const Request& request, const Event& event) {
  const StreamRange& first = request.streams.front();
  const bool reaches_first =
      std::ranges::count(event.ranges, first.stream_id, &StreamRange::stream_id) != 0;
  const auto unlisted = std::ranges::find(event.ranges, StreamId(), &StreamRange::stream_id);
  const SequenceRange covered =
      unlisted == event.ranges.end() ? SequenceRange() : unlisted->sequences;
  for (const auto& [tag, time] : senders_[request.connection->sender].outbox.outcome_times) {
    const MessageHistory& message = log_.messages[tag];
    const std::uint64_t sequence = message.id.sequence;
    if (reaches_first && message.aggregator == request.connection->aggregator &&
        states_[tag].sender_expects_loss && sequence < first.sequences.begin &&
        (sequence < covered.begin || sequence >= covered.end)) {
      environment_.report_violation(
          fmt::format("P5: receipts_lost omits a message of an unlisted stream (tag {})", tag));
    }
  }
}

void RollbackOracle::record_receiver_event(ReceiverProcess process, const Event& event) {
  if (event.kind != EventKind::connected && event.kind != EventKind::outbox_behind &&
      event.kind != EventKind::receipts_lost) {
    return;
  }
  // The reports of an attach precede its `connected`.
  auto& attaches = unannounced_attaches_[{process, parse_sender_index(event.peer_name)}];
  if (attaches.empty()) {
    environment_.report_violation(fmt::format("P5: {} without an attach", to_string(event.kind)));
    return;
  }
  const auto [request, read_time] = attaches.front();
  if (event.kind == EventKind::connected) {
    ++request->announced_count;
    attaches.pop_front();
  } else if (event.kind == EventKind::outbox_behind) {
    request->connection->receiver_heard_outbox_behind = true;
    check_outbox_behind(*request->connection);
  }
  for (const StreamRange& range : event.ranges) {
    check_lost_range(range, read_time);
    for (const Tag tag : log_.list_tags(range)) {
      states_[tag].receiver_expects_loss = false;
    }
  }
}

void RollbackOracle::record_sender_event(std::uint32_t sender, std::uint32_t aggregator,
                                         const Event& event) {
  Sender& state = senders_[sender];
  Connection& connection = *state.connections[aggregator];
  if (event.kind == EventKind::connected) {
    record_connection(sender, *state.requests[aggregator]);
  } else if (event.kind == EventKind::outbox_behind) {
    connection.sender_heard_outbox_behind = true;
    check_outbox_behind(connection);
    check_settled_tags(*state.requests[aggregator], event);
  } else if (event.kind == EventKind::receipts_lost) {
    check_unlisted_range(*state.requests[aggregator], event);
    for (const StreamRange& range : event.ranges) {
      // The reply repeats what earlier attaches found, whose receipts may be back by now.
      check_lost_range(range, Duration::min());
      for (const Tag tag : log_.list_tags(range)) {
        states_[tag].sender_expects_loss = false;
      }
    }
  }
}

void RollbackOracle::require_outbox_behind(const Request& request) {
  const Connection& connection = *request.connection;
  const auto has_missing_tag = [](const Attach& attach) { return attach.missing_tag.has_value(); };
  if (!connection.sender_heard_outbox_behind &&
      std::ranges::all_of(request.attaches, has_missing_tag)) {
    environment_.report_violation(
        fmt::format("P5: S{} was not told that its outbox is behind (tag {})", connection.sender,
                    *request.attaches[0].missing_tag));
  }
  if (connection.is_durable && connection.sender_heard_outbox_behind &&
      !connection.receiver_heard_outbox_behind &&
      request.announced_count == request.attaches.size()) {
    environment_.report_violation("P5: the receiver was not told that an outbox is behind");
  }
}

void RollbackOracle::require_receipts_lost(const Request& request, Duration read_time) {
  const bool was_announced = request.announced_count == request.attaches.size();
  for (const auto& [tag, outcome_time] :
       senders_[request.connection->sender].outbox.outcome_times) {
    const MessageHistory& message = log_.messages[tag];
    const MessageState& state = states_[tag];
    if (message.aggregator != request.connection->aggregator || outcome_time > request.send_time ||
        state.loss_time > read_time ||
        !(state.sender_expects_loss || (state.receiver_expects_loss && was_announced))) {
      continue;
    }
    // An outbox drops a finished stream after some starts.
    if (outcome_time >= request.connection->origin.start_time ||
        std::ranges::count(request.streams, message.id.stream_id, &StreamRange::stream_id) != 0) {
      environment_.report_violation(
          fmt::format("P5: the {} was not told of a lost receipt (tag {})",
                      state.sender_expects_loss ? "sender" : "receiver", tag));
    }
  }
}

}  // namespace pullwire::sim
