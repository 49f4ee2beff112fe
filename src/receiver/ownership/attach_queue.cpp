#include "receiver/ownership/attach_queue.hpp"

#include <fmt/core.h>

#include "receiver/session/receiver_session.hpp"
#include "store/fleet/member_rows.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxAttachesPerConnection = 8;
/// A transaction locks the rows of all its attaches until its end, and a failure repeats them all.
constexpr std::size_t kMaxBatchSize = 256;
/// A transaction costs PostgreSQL as much as 35 attaches in it. So after a burst, a shared store
/// gets one in each interval, unless it is full. See journal/attach-cost.md.
constexpr Duration kBatchInterval = 50ms;
constexpr int kMaxBurstBatchCount = 8;
/// A sender that has somewhere else to go does not wait long for this receiver's store.
constexpr Duration kFailoverTimeout = 3s;
constexpr Duration kAttachTimeout = 15s;
/// An attached instance loses its connection to another after this many silent round trips.
constexpr int kSilentRoundTripCount = 4;
constexpr Duration kMinSilence = 100ms;
/// Beyond one round trip, whose last report may be from a time of long delays.
constexpr Duration kMaxExtraSilence = 2s;
constexpr Duration kContestPollInterval = 100ms;
/// Exceeds a refused sender's backoff, since an attach tests more of the store than a probe does.
constexpr Duration kStoreProbeInterval = 10s;

auto get_token_suffix(auto& token) {
  return std::span(token.bytes).template last<sizeof(UniqueId) / 2>();
}

Error make_live_owner_error() {
  return {ErrorCode::superseded, "another running sender with this outbox has the connection"};
}

/// Returns whether the sender can have had no other owner since it had the one of `record`.
bool continues_ownership(ConnectionRecord& record, const AttachRequest& request) {
  const AttachState& state = record.get_attach_state();
  return request.owner_token == record.get_source().ownership.owner_token ||
         (state.succession && request.instance_id == state.instance_id &&
          request.owner_token == state.succession->owner_token);
}

/// Returns the ownership that the outbox of `request` has from before it got its name, or null.
ConnectionRecord* find_former_record(const ShardContext& context, const ConnectionKey& key,
                                     const AttachRequest& request) {
  if (request.is_diagnostic || key.outbox_name.starts_with(kUnnamedOutboxPrefix)) {
    return nullptr;
  }
  for (ConnectionRecord* record : context.list_records(key.sender_name)) {
    if (record->get_source().key.outbox_name.starts_with(kUnnamedOutboxPrefix) &&
        std::ranges::any_of(request.streams, [&](const StreamRange& stream) {
          return record->has_stream(stream.stream_id);
        })) {
      return record;
    }
  }
  return nullptr;
}

/// Ends the ownerships of other keys that the attach with `result` has ended in the store.
void end_displaced_ownerships(Instant now, ShardContext& context, const AttachResult& result) {
  for (const ConnectionKey& key : result.former_keys) {
    context.reports.replace_reports(now, {key});
    if (ConnectionRecord* former = context.find_record(key); former && former->is_active()) {
      former->handle_end(now);
    }
  }
  if (ConnectionRecord* other =
          result.fenced_key ? context.find_record(*result.fenced_key) : nullptr;
      other != nullptr && other->is_active()) {
    other->handle_end(now);
  }
}

/// Moves the fields that the reply takes out of `result`.
AttachReply make_reply(Instant now, const AttachRequest& request, ConnectionRecord& record,
                       AttachResult& result) {
  AttachReply reply{.owner_token = result.ownership.owner_token,
                    .positions = std::move(result.positions),
                    .unlisted_tag = result.unlisted_tag,
                    .receipts_lost = std::move(result.receipts_lost),
                    .max_handed_tag = result.max_handed_tag,
                    .group_connections = std::move(result.group_connections),
                    .moves = std::move(result.moves),
                    .stale_move_index = result.stale_move_index};
  reply.fingerprints = record.get_stream_table().list_fingerprints(request.confirmed,
                                                                   std::move(result.fingerprints));
  reply.fingerprint_digest =
      limit_fingerprint_ranges(reply.fingerprints, kMaxFingerprintRangeCount, request.confirmed);
  if (const auto& succession = record.get_attach_state().succession) {
    reply.drained_sequences = succession->drained_sequences;
    reply.follows_unanswered_attach = succession->follows_unanswered_attach;
    reply.exclusive_time = now - succession->exclusive_since.value_or(now);
  }
  return reply;
}

}  // namespace

Status AttachQueue::add_attach(Instant now, SenderRecord& sender, AttachRequest request,
                               Handler handler) {
  const ConnectionKey key{sender.name, request.outbox_name, request.connection_name};
  auto& attaches = attaches_[key];
  if (attaches.size() == kMaxAttachesPerConnection) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("{} attaches of this connection wait for the receipt store",
                             kMaxAttachesPerConnection)};
  }
  attaches.push_back({&sender, std::move(request), std::move(handler), now, now, now});
  ++sender.use_count;
  timer_time_ = std::min(timer_time_, get_expiry(attaches.back()));
  if (ConnectionRecord* record = context_.find_record(key)) {
    record->get_attach_state().is_pending = true;
  }
  return {};
}

Instant AttachQueue::get_expiry(const Attach& attach) const {
  // An attach waits for the running transaction and for its own. If the store is slow, a refusal
  // would only repeat that work at another receiver.
  const Instant max_time = attach.arrival_time + kAttachTimeout;
  return attach.request.has_alternatives
             ? std::min(attach.queue_time + kFailoverTimeout + 2 * transaction_time_, max_time)
             : max_time;
}

void AttachQueue::finish_attach(Instant now, Attach& attach, Result<AcceptedAttach> result) {
  if (attach.handler) {
    std::exchange(attach.handler, {})(now, attach.request, std::move(result));
  }
}

void AttachQueue::refuse_attaches(Instant now, const SenderRecord* sender, const Error& error) {
  timer_time_ = now;
  for (auto& [key, attaches] : attaches_) {
    for (Attach& attach : attaches) {
      if (sender == nullptr || attach.sender == sender) {
        finish_attach(now, attach, error);
      }
    }
  }
}

Instant AttachQueue::run_timers(Instant now) {
  // During a cold start, each poll of the shard would otherwise visit thousands of attaches.
  if (is_request_out_ && now < timer_time_) {
    return timer_time_;
  }
  Instant deadline = store_probe_time_ > now ? store_probe_time_ : kNever;
  for (auto entry = attaches_.begin(); entry != attaches_.end();) {
    auto& [key, attaches] = *entry;
    for (Attach& attach : attaches) {
      if (now >= get_expiry(attach)) {
        finish_attach(now, attach,
                      Error{ErrorCode::store_unavailable,
                            "the receipt store does not answer" +
                                (store_status_ ? "" : ": " + store_status_.error().message)});
      }
      deadline = std::min(deadline, attach.handler ? get_expiry(attach) : kNever);
    }
    std::erase_if(attaches, [](const Attach& attach) {
      const bool is_finished = !attach.handler && attach.step_time != kNever;
      attach.sender->use_count -= is_finished ? 1 : 0;
      return is_finished;
    });
    if (ConnectionRecord* record = context_.find_record(key)) {
      record->get_attach_state().is_pending = !attaches.empty();
    }
    if (!attaches.empty() && attaches.front().step_time > now) {
      deadline = std::min(deadline, attaches.front().step_time);
    }
    entry = attaches.empty() ? attaches_.erase(entry) : std::next(entry);
  }
  return timer_time_ =
             !attaches_.empty() && batch_time_ > now ? std::min(deadline, batch_time_) : deadline;
}

bool AttachQueue::contest_connection(Instant now, Attach& attach, ConnectionRecord& record) {
  AttachState& state = record.get_attach_state();
  if (attach.request.instance_id == state.instance_id) {
    if (attach.request.attach_number <= state.attach_number) {
      finish_attach(now, attach, Error{ErrorCode::superseded, kNewerAttachText});
    }
    return static_cast<bool>(attach.handler);
  }
  if (record.get_connection() == nullptr) {
    return true;
  }
  ReceiverSession& session = record.get_connection()->get_session();
  if (!attach.contest_time) {
    // The silence that an expired attach has waited for still counts.
    if (!state.probe_time || session.get_receive_time() > *state.probe_time) {
      state.probe_time = now;
    }
    attach.contest_time = state.probe_time;
  }
  const Instant start_time = *attach.contest_time;
  const Duration round_trip_time = session.get_round_trip_time();
  // An earlier packet may have left before its sender was killed.
  if (session.get_receive_time() > start_time + round_trip_time / 2) {
    finish_attach(now, attach, make_live_owner_error());
    return false;
  }
  const Duration silence = std::clamp(kSilentRoundTripCount * round_trip_time, kMinSilence,
                                      round_trip_time + kMaxExtraSilence);
  if (now >= start_time + silence) {
    return true;
  }
  session.request_status(now);
  attach.step_time = now + std::min(silence / kSilentRoundTripCount, start_time + silence - now);
  return false;
}

std::optional<AttachOperation> AttachQueue::prepare_operation(Instant now, const ConnectionKey& key,
                                                              Attach& attach) {
  const AttachRequest& request = attach.request;
  AttachOperation operation{.key = key, .is_only_receiver = !context_.queue.is_store_shared()};
  ConnectionRecord* record = request.is_diagnostic ? nullptr : context_.find_record(key);
  if (ConnectionRecord* former = find_former_record(context_, key, request);
      former != nullptr && !contest_connection(now, attach, *former)) {
    return std::nullopt;
  }
  if (record != nullptr && record->has_ended() && record->is_writing()) {
    // Its verdicts are about to become FencedVerdicts.
    return std::nullopt;
  }
  if (record != nullptr && !record->has_ended()) {
    record->get_attach_state().is_pending = true;
    if (!contest_connection(now, attach, *record)) {
      return std::nullopt;
    }
    const bool is_same_instance = request.instance_id == record->get_attach_state().instance_id;
    if (const ReceiverConnection* connection = record->get_connection()) {
      context_.replaced_sessions.push_back(connection->get_session().get_id().number);
      record->detach_sender(now, {ErrorCode::closed, "the sender has attached again"});
    }
    if (!is_same_instance || !continues_ownership(*record, request)) {
      record->drop_queue(now);
      if (auto message = record->find_unlisted_message(request)) {
        attach.unlisted_message = message;
      }
    }
    operation.keeps_ownership =
        record->is_active() && continues_ownership(*record, request) && !attach.unlisted_message;
    if (!operation.keeps_ownership) {
      record->revoke_messages(now);
      // A new epoch would fence the verdicts that the application has already given.
      if (record->is_writing()) {
        return std::nullopt;
      }
    }
    operation.own_ownership = record->get_source().ownership;
  }
  if (!request.is_diagnostic && !context_.tag_writer.prepare_attach(key, request)) {
    return std::nullopt;
  }
  operation.request = request;
  operation.is_transactional = context_.queue.get_traits().is_transactional;
  operation.unlisted_message = attach.unlisted_message;
  operation.random_id = draw_token();
  if (attach.contest_mark && now >= attach.contest_time.value_or(now) + kContestTimeout) {
    operation.expired_contest_mark = attach.contest_mark;
  }
  return operation;
}

UniqueId AttachQueue::draw_token() {
  auto token = context_.random.draw_value<UniqueId>();
  first_token_ = first_token_.value_or(token);
  std::ranges::copy(get_token_suffix(*first_token_), get_token_suffix(token).begin());
  return token;
}

AttachState::Succession AttachQueue::make_succession(const AttachRequest& request,
                                                     AttachResult& result) const {
  // A copy of a durable outbox may have attached since, and a restore of the store have removed
  // every trace of that. Only a store that this process alone has had open rules it out.
  const bool has_no_copy = !request.has_durable_outbox;
  const bool is_exclusive = !context_.queue.is_store_shared();
  const auto is_own_token = [&](const std::optional<UniqueId>& token) {
    return token && first_token_ &&
           std::ranges::equal(get_token_suffix(*token), get_token_suffix(*first_token_));
  };
  AttachState::Succession succession{.owner_token = request.owner_token,
                                     .follows_unanswered_attach = result.follows_unanswered_attach};
  if (has_no_copy || (is_exclusive && is_own_token(request.owner_token))) {
    succession.drained_sequences = std::move(result.drained_sequences);
  }
  // If another process was the previous owner, no copy has attached since this one opened the
  // store.
  const bool follows_other_process = result.previous_ownership.epoch != 0 &&
                                     !is_own_token(result.previous_ownership.owner_token) &&
                                     result.former_keys.empty();
  if (is_exclusive) {
    // A copy can have sent only what was stored before it attached.
    succession.exclusive_since = result.is_first_owner || follows_other_process
                                     ? incarnation_time_
                                     : std::max(incarnation_time_, last_attach_time_);
  }
  return succession;
}

AttachReply AttachQueue::make_diagnostic_reply(Instant now, const AttachOperation& operation) {
  AttachReply reply;
  if (operation.request.move_request && operation.request.has_durable_outbox &&
      context_.queue.is_store_shared()) {
    reply.transfer_nonce = std::max(context_.random.draw_value<std::uint32_t>(), 1U);
    transfer_nonces_.add_nonce(context_.queue.to_boot_time(now), operation.key,
                               reply.transfer_nonce);
  }
  return reply;
}

void AttachQueue::observe_incarnation(Instant now, std::uint64_t incarnation) {
  if (std::exchange(incarnation_, incarnation).value_or(incarnation) != incarnation) {
    incarnation_time_ = now;
  }
}

std::vector<AttachOperation> AttachQueue::prepare_batch(Instant now) {
  std::vector<AttachMap::value_type*> due_entries;
  for (auto& entry : attaches_) {
    if (now >= entry.second.front().step_time) {
      due_entries.push_back(&entry);
    }
  }
  if (due_entries.size() > kMaxBatchSize) {
    std::ranges::stable_sort(due_entries, {},
                             [](const auto* entry) { return entry->second.front().arrival_time; });
  }
  std::vector<AttachOperation> operations;
  for (auto* entry : due_entries) {
    Attach& attach = entry->second.front();
    if (operations.size() == kMaxBatchSize) {
      // While the queue moves, a refusal would only put the attach at the end of another queue.
      attach.queue_time = store_status_ ? now : attach.queue_time;
    } else if (auto operation = prepare_operation(now, entry->first, attach)) {
      attach.step_time = kNever;
      operations.push_back(std::move(*operation));
    }
  }
  std::ranges::sort(operations, {}, &AttachOperation::key);
  return operations;
}

std::unique_ptr<StoreRequest> AttachQueue::take_request(Instant now) {
  context_.queue.check_write_stall(now, storage_health_, context_.events);
  if (is_request_out_ || (now < batch_time_ && attaches_.size() < kMaxBatchSize)) {
    return nullptr;
  }
  run_timers(now);
  std::vector<AttachOperation> operations = prepare_batch(now);
  if (operations.empty() && now < store_probe_time_) {
    return nullptr;
  }
  if (context_.queue.is_store_shared() && now >= batch_time_) {
    batch_time_ =
        std::max(batch_time_, now - (kMaxBurstBatchCount - 1) * kBatchInterval) + kBatchInterval;
  }
  is_request_out_ = true;
  timer_time_ = now;
  store_probe_time_ = kNever;
  storage_health_.begin_request(now);
  return make_store_request(
      attach_with_members, std::move(operations),
      [this, now, generation = context_.member_lists.get_generation()](
          Instant time, const std::vector<AttachOperation>& executed, auto& results) {
        transaction_time_ = results ? time - now : Duration();
        is_request_out_ = false;
        store_probe_time_ = results ? kNever : time + kStoreProbeInterval;
        store_status_ = results ? Status() : results.error();
        storage_health_.report_result(store_status_, context_.events);
        if (results) {
          context_.member_lists.apply_read(generation, results->members);
        }
        for (std::size_t index = 0; index < executed.size(); ++index) {
          handle_result(time, executed[index],
                        results ? std::move(results->attaches[index])
                                : Error{ErrorCode::store_unavailable, results.error().message});
        }
      });
}

void AttachQueue::handle_result(Instant now, const AttachOperation& operation,
                                Result<AttachResult> result) {
  Attach& attach = attaches_.at(operation.key).front();
  attach.step_time = now;
  if (!result) {
    finish_attach(now, attach, result.error());
  } else if (attach.request.is_diagnostic) {
    finish_attach(now, attach, AcceptedAttach{.reply = make_diagnostic_reply(now, operation)});
  } else if (!result->contest_mark) {
    if (result->has_damaged_stream) {
      context_.events.push_back(
          {EventKind::storage_damaged, operation.key.sender_name,
           Error{ErrorCode::corrupt_storage, "the receipt row of an earlier stream is damaged"}});
    }
    finish_attach(now, attach, adopt_ownership(now, attach, operation, *result));
    last_attach_time_ = now;
  } else if (attach.contest_mark && attach.contest_mark != result->contest_mark) {
    finish_attach(now, attach, make_live_owner_error());
  } else {
    if (!std::exchange(attach.contest_mark, result->contest_mark)) {
      attach.contest_time = now;
    }
    attach.step_time = now + kContestPollInterval;
  }
}

Result<AcceptedAttach> AttachQueue::adopt_ownership(Instant now, const Attach& attach,
                                                    const AttachOperation& operation,
                                                    AttachResult& result) {
  const AttachRequest& request = attach.request;
  observe_incarnation(now, result.ownership.incarnation);
  const Error lost_error{ErrorCode::fenced, "the receiver lost the connection during the attach"};
  end_displaced_ownerships(now, context_, result);
  const TransferResult transfer_result = transfer_nonces_.consume_nonce(
      context_.queue.to_boot_time(now), operation.key, request, result);
  const bool may_have_copy = request.has_durable_outbox && context_.queue.is_store_shared();
  ConnectionRecord* record = context_.find_record(operation.key);
  // No check runs during a suspension of the host, which `now` does not count.
  if (record != nullptr && may_have_copy && context_.queue.was_suspended(record->get_source())) {
    record->record_check_gap(now);
  }
  if (result.ownership != operation.own_ownership) {
    if (record != nullptr) {
      record->handle_end(now);
    }
    record = &context_.replace_record(*attach.sender, operation.key, result.ownership);
    // Without a transfer, the sender flags what it has stored until the reply.
    const Instant check_time =
        transfer_result == TransferResult::accepted ? attach.arrival_time : now;
    record->get_source().check_expiry = may_have_copy ? check_time + kContestTimeout : kNever;
    record->get_attach_state().succession = make_succession(request, result);
    // An incarnation with this bit in its lineage began with a recovery, so it continues no other.
    constexpr std::uint64_t kRecoveryBit = std::uint64_t{1} << 63U;
    lineages_[result.ownership.incarnation] = result.lineage;
    const auto previous = lineages_.find(result.previous_ownership.incarnation);
    if (result.lineage != 0 && previous != lineages_.end() &&
        (previous->second & ~kRecoveryBit) == result.lineage &&
        previous->first != result.ownership.incarnation && !result.pending_reports.receipts_lost) {
      record->get_attach_state().restarted_ownership = result.previous_ownership;
    }
  } else if (record == nullptr || !record->is_active()) {
    // A token that continues promises that its owner remembers every hand-over.
    return lost_error;
  } else if (record->get_attach_state().retention.has_lapsed(now,
                                                             record->get_source().check_expiry)) {
    record->begin_drain();
    return lost_error;
  } else if (request.owner_token == result.ownership.owner_token) {
    record->get_attach_state().succession.reset();
  }

  AttachState& state = record->get_attach_state();
  state.is_pending = true;
  state.instance_id = request.instance_id;
  state.attach_number = request.attach_number;
  state.retention.handle_attach(
      now, may_have_copy && record->get_source().check_expiry.load() != kNever);
  state.check_gaps.handle_attach();
  record->get_source().had_nontransactional_owner = result.had_nontransactional_owner;
  record->get_source().suspect_end = request.suspect_end.value_or(0);
  // A restored outbox gives the sequences from before a past gap to new messages.
  if (std::atomic<std::uint64_t>& flagged_end = record->get_source().flagged_end;
      request.is_first_attach && flagged_end != kMaxCounter) {
    flagged_end = std::min(flagged_end.load(), request.streams.back().sequences.begin);
  }
  context_.tag_writer.handle_attach(*record, request, result.tags);
  record->prepare_attach(now);
  std::optional<IntervalSet> done = record->adopt_streams(request, result.outcomes);
  if (!done) {
    record->handle_end(now);
    return lost_error;
  }
  result.pending_reports.key = operation.key;
  context_.reports.replace_reports(now, result.pending_reports);
  if (result.receipts_lost &&
      context_.reports.is_sender_loss_acknowledged(result.receipts_lost->id)) {
    result.receipts_lost.reset();
  }

  AttachReply reply = make_reply(now, request, *record, result);
  reply.transfer_result = transfer_result;
  reply.transactional_epoch = operation.is_transactional ? result.ownership.epoch : 0;
  return AcceptedAttach{record, std::move(reply), std::move(*done), std::move(result.outcomes),
                        std::move(result.deferred_sequences)};
}

}  // namespace pullwire
