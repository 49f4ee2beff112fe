#include "receiver/receiver_shard.hpp"

#include <fmt/core.h>

#include "base/containers.hpp"
#include "base/prefetch.hpp"
#include "receiver/ownership/connection_acceptor.hpp"
#include "receiver/ownership/ownership_watcher.hpp"

namespace pullwire {
namespace {

constexpr Duration kCheckInterval = 100ms;
/// Each check misses the cache, so a shard with more sessions checks them half as often.
constexpr std::size_t kManySessionCount = 1024;
constexpr Duration kEvictionInterval = 20ms;
constexpr Duration kExcessCheckInterval = 500ms;
/// More than can attach in that time. After a restart, further hints would only take CPU from that.
constexpr std::uint32_t kResetHintsPerInterval = 1000;
/// How long a sender name's counters outlast its last session.
constexpr Duration kSenderRetention = 10min;
/// The resolution of the retentions of a name that sleeps.
constexpr Duration kMaxSleepTime = 1min;

bool holds_contended_quota(Instant now, const Delivery& delivery) {
  const ConnectionRecord& record = *delivery.stream->connection;
  const SenderRecord& sender = record.get_sender();
  // Ordered messages of its own connection would only be evicted in turn.
  const bool yields_to_own_connection =
      !delivery.is_ordered ||
      (record.has_waiting_unordered() &&
       (delivery.retry.delivery_count == 0 || is_long_blocker(now, delivery.retry)));
  return sender.policy.memory_quota != 0 &&
         (yields_to_own_connection ? !sender.limit_waiters.empty()
                                   : sender.has_other_waiter(record));
}

}  // namespace

ReceiverShard::ReceiverShard(Instant now, std::uint32_t index, Budget& budget, DeliveryQueue& queue,
                             const ReceiptStore& store, RandomSource& random,
                             const ResetTokenIssuer& reset_tokens,
                             std::shared_ptr<BufferArena> arena)
    : context_(new ShardContext{index, budget, budget.get_memory(), queue, random, reset_tokens,
                                BufferPool(std::move(arena)), store.get_id(), store.is_durable()}),
      sessions_(std::make_unique<SessionTable>(*context_)),
      attaches_(std::make_unique<AttachQueue>(now, *context_)),
      acceptor_(std::make_unique<ConnectionAcceptor>(*context_, *sessions_, *attaches_)),
      watcher_(std::make_unique<OwnershipWatcher>(*context_)),
      check_time_(now) {}

ReceiverShard::~ReceiverShard() = default;

void ReceiverShard::attach_sender(Instant now, IncomingHandshake handshake, const Status& admission,
                                  std::uint32_t server_index) {
  acceptor_->accept_handshake(now, std::move(handshake), admission, server_index);
}

void ReceiverShard::prefetch_sessions(std::span<const Datagram> datagrams) {
  sessions_->prefetch_sessions(datagrams);
}

void ReceiverShard::observe_socket_wait(Instant now, Instant arrival_time) {
  context_->socket_wait = socket_backlog_.record_read(now, arrival_time);
  observe_pause(now - arrival_time);
  LinkObservation& observation = context_->report.observation;
  ++observation.read_packet_count;
  observation.min_socket_wait = std::min(observation.min_socket_wait, context_->socket_wait);
}

void ReceiverShard::observe_pause(Duration pause) {
  context_->delay_reporter.add_pause(pause);
  Duration& max_pause = context_->report.observation.max_pause;
  max_pause = std::max(max_pause, pause);
}

void ReceiverShard::handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output) {
  if (!datagram.route.is_tcp) {
    observe_socket_wait(now, datagram.arrival_time);
  }
  if (get_packet_kind(datagram.bytes) != PacketKind::protected_packet ||
      datagram.bytes.size() > kMaxDatagramSize) {
    ++context_->statistics.invalid_packets;
    return;
  }
  const PacketHeader header = read_packet_header(datagram.bytes);
  ReceiverSession* session = sessions_->find_session(header.session_id.number);
  if (session != nullptr && context_->schedule.wake_sender(session->get_sender())) {
    // The measurements of its next message must not start before its sleep.
    SenderRecord& sender = session->get_sender();
    check_sessions(now, sender);
    check_records(now, sender);
    session = sessions_->find_session(header.session_id.number);
  }
  if (session != nullptr) {
    if (const Status status = session->handle_datagram(now, datagram); !status) {
      sessions_->end_session(now, *session, status.error());
    } else if (context_->packet.attach) {
      acceptor_->accept_requests(now, *session);
    }
    return;
  }
  ++context_->statistics.invalid_packets;
  if (reset_hint_allowance_ != 0 && context_->reset_tokens.queue_reset(datagram, output)) {
    --reset_hint_allowance_;
  }
}

void ReceiverShard::handle_settlements(Instant now, DeliveryList& deliveries) {
  // A delivery may be the last owner of its record.
  std::shared_ptr<DeliverySource> source;
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    prefetch_ahead(deliveries, index, deliveries.size());
    std::unique_ptr<Delivery>& delivery = deliveries[index];
    if (source != delivery->source) {
      source = delivery->source;
    }
    ConnectionRecord& record = *delivery->stream->connection;
    record.settle_delivery(now, std::move(delivery));
  }
  deliveries.clear();
}

std::size_t ReceiverShard::count_new_deliveries() const {
  return context_->deliveries.size();
}

void ReceiverShard::push_deliveries() {
  context_->push_deliveries();
}

void ReceiverShard::exchange_with_budget(Instant now) {
  for (const std::uint32_t number : context_->changed_sessions) {
    if (ReceiverSession* session = sessions_->find_session(number)) {
      context_->report.updates.push_back(session->make_update(now));
    }
  }
  context_->changed_sessions.clear();
  const bool was_offering = context_->budget_state.offers_conditional_credit;
  context_->budget_state =
      context_->budget.exchange(now, context_->shard_index, context_->report, grants_);
  for (const Grant& grant : grants_) {
    if (ReceiverSession* session = sessions_->find_session(grant.session_number)) {
      session->apply_grant(now, grant);
    } else {
      context_->memory.release_grant(grant.memory, grant.memory.bytes);
    }
  }
  if (const Duration time = context_->budget_state.ingress_rule_suspension; time != Duration()) {
    context_->events.push_back(
        {.kind = EventKind::ingress_rule_missing,
         .error = Error{ErrorCode::network,
                        fmt::format("unscheduled packets displaced other packets in a burst, so "
                                    "ingress_rule is ignored for {} h",
                                    time / 1h)}});
  }
  if (was_offering && !context_->budget_state.offers_conditional_credit) {
    for (const auto& [number, session] : *sessions_) {
      session->withdraw_conditional_credit(now);
    }
  }
}

Instant ReceiverShard::poll_transmit(Instant now, TransmitQueue& output) {
  if (now >= check_time_) {
    run_checks(now);
  }
  evict_delayed_messages(now);
  drop_excess_messages(now);
  const Instant attach_time = attaches_->run_timers(now);
  end_replaced_sessions(now);
  if (context_->member_lists.take_change()) {
    for (const auto& [number, session] : *sessions_) {
      session->schedule_member_lists(now);
    }
  }
  exchange_with_budget(now);
  // An admission creates demand for link credit, which should leave in the same packet.
  if (!context_->changed_sessions.empty()) {
    exchange_with_budget(now);
  }
  context_->push_deliveries();
  auto& schedule = context_->control_schedule;
  while (!schedule.empty()) {
    const auto [time, number] = schedule.top();
    ReceiverSession* session = sessions_->find_session(number);
    const bool is_current = session != nullptr && session->get_control_time() == time;
    if (is_current && time > now) {
      break;
    }
    schedule.pop();
    if (is_current) {
      session->send_control(now, output);
      round_trip_time_ += (session->get_round_trip_time() - round_trip_time_) / 64;
      ++context_->report.observation.sent_packet_count;
    }
  }
  sessions_->take_close_packets(output);
  return std::min({context_->changed_sessions.empty() ? check_time_ : now + 100us, attach_time,
                   watcher_->get_deadline(now), context_->budget_state.deadline,
                   context_->receipt_writer.get_deadline(now),
                   context_->tag_writer.get_deadline(now),
                   schedule.empty() ? kNever : schedule.top().first});
}

void ReceiverShard::run_checks(Instant now) {
  observe_pause(now - check_time_);
  check_time_ = now + kCheckInterval * (sessions_->size() > kManySessionCount ? 2 : 1);
  reset_hint_allowance_ = kResetHintsPerInterval;
  DeliveryList returned;
  context_->queue.take_returned(context_->shard_index, returned);
  handle_settlements(now, returned);
  if (const StoreReport store = context_->store_availability.make_report(now); store.is_failing) {
    context_->memory.report_store_outage(now, store.begin_age);
  }
  SenderSchedule& schedule = context_->schedule;
  const bool may_sleep = is_steady();
  schedule.wake_senders(may_sleep ? now : kNever);
  const std::vector<SenderRecord*> senders = schedule.list_awake_senders();
  for (SenderRecord* sender : senders) {
    check_sessions(now, *sender);
  }
  context_->delay_reporter.finish_interval(now);
  context_->move_admission.add_sample(now, context_->get_load(now));
  context_->fenced_verdicts.remove_expired_entries(now);
  context_->fenced_messages.remove_expired_messages(now);
  has_limit_waiters_ = false;
  for (SenderRecord* sender : senders) {
    check_records(now, *sender);
    has_limit_waiters_ |= !sender->limit_waiters.empty();
    if (sender->reserved_bytes + sender->unstored_entry_count != 0) {
      continue;
    }
    if (sender->sessions.empty() && sender->use_count == 0 &&
        now > sender->active_time + kSenderRetention) {
      schedule.remove_sender(*sender);
      context_->senders.erase(context_->senders.find(sender->name));
    } else if (may_sleep) {
      sleep_if_idle(now, *sender);
    }
  }
}

void ReceiverShard::check_sessions(Instant now, SenderRecord& sender) {
  for (std::size_t index = sender.sessions.size(); index-- != 0;) {
    ReceiverSession& session = *sender.sessions[index];
    if (const Status status = session.run_checks(now); !status) {
      sessions_->end_session(now, session, status.error());
    }
  }
}

void ReceiverShard::check_records(Instant now, SenderRecord& sender) {
  ShardContext::RecordMap& records = context_->records;
  auto entry = records.lower_bound({sender.name});
  while (entry != records.end() && entry->first.sender_name == sender.name) {
    ConnectionRecord& record = *entry->second;
    // The next attach waits for the verdicts of a record that is writing.
    if (record.has_ended() && !record.is_writing()) {
      --sender.use_count;
      sender.active_time = now;
      entry = records.erase(entry);
      continue;
    }
    if (!record.has_ended()) {
      record.run_timers(now);
      if (record.has_loss_report()) {
        // Another receiver may have acknowledged it.
        context_->update_hold(record);
      }
    }
    ++entry;
  }
}

bool ReceiverShard::is_steady() const {
  return !context_->is_draining && !context_->store_availability.is_failing() &&
         context_->budget_state.is_memory_open &&
         context_->delay_reporter.get_lasting_wait() < kSlowWait;
}

void ReceiverShard::sleep_if_idle(Instant now, SenderRecord& sender) {
  if (now < sender.input_time + SenderSchedule::kIdleTime || !sender.limit_waiters.empty() ||
      !std::ranges::all_of(context_->list_records(sender.name), [&](ConnectionRecord* record) {
        return record->is_idle() &&
               (!context_->queue.is_store_shared() || !watcher_->needs_check(*record));
      })) {
    return;
  }
  Instant wake_time = now + kMaxSleepTime;
  for (const ReceiverSession* session : sender.sessions) {
    wake_time = std::min(wake_time, session->get_expiry_time());
  }
  context_->schedule.begin_sleep(sender, wake_time);
}

std::size_t ReceiverShard::count_awake_senders() const {
  return context_->schedule.list_awake_senders().size();
}

void ReceiverShard::evict_delayed_messages(Instant now) {
  const bool needs_eviction = context_->queue.needs_eviction();
  if (now < eviction_time_ || !(needs_eviction || has_limit_waiters_)) {
    return;
  }
  eviction_time_ = now + kEvictionInterval;
  const auto is_selected = [&](const Delivery& delivery) {
    return delivery.source->shard_index == context_->shard_index &&
           (needs_eviction || holds_contended_quota(now, delivery));
  };
  DeliveryList evicted;
  context_->queue.evict_deliveries(now, is_selected, evicted);
  for (auto& delivery : evicted) {
    ConnectionRecord& record = *delivery->stream->connection;
    record.evict_delivery(std::move(delivery));
  }
}

void ReceiverShard::drop_excess_messages(Instant now) {
  if (now < excess_check_time_) {
    return;
  }
  excess_check_time_ = now + kExcessCheckInterval;
  const auto get_kept_bytes = [&](const Delivery& delivery) {
    return delivery.source->shard_index == context_->shard_index
               ? kTurnBytes * delivery.stream->connection->get_sender().policy.weight
               : UINT64_MAX;
  };
  context_->push_deliveries();
  DeliveryList removed;
  context_->queue.remove_excess(now, get_kept_bytes, removed);
  // Only the latest record of a key has queued messages.
  std::map<ConnectionKey, DeliveryList> removed_by_key;
  for (auto& delivery : removed) {
    DeliveryList& deliveries = removed_by_key[delivery->source->key];
    deliveries.push_back(std::move(delivery));
  }
  for (auto& [key, deliveries] : removed_by_key) {
    context_->find_record(key)->drop_queue_end(now, std::move(deliveries));
  }
}

void ReceiverShard::end_replaced_sessions(Instant now) {
  for (const std::uint32_t number : std::exchange(context_->replaced_sessions, {})) {
    ReceiverSession* session = sessions_->find_session(number);
    if (session != nullptr && session->get_connections().empty()) {
      sessions_->end_session(now, *session, {ErrorCode::closed, "the sender has attached again"});
    }
  }
}

void ReceiverShard::set_audit_sink(AuditSink* audit) {
  context_->audit = audit;
}

void ReceiverShard::enable_fleet_reports(std::string receiver_name, WallTime start_time,
                                         bool has_joined,
                                         std::function<WallTime()> read_wall_clock) {
  context_->fleet_writer.emplace(
      FleetConfig{std::move(receiver_name), start_time, context_->shard_index, has_joined,
                  std::move(read_wall_clock)},
      context_->member_lists);
}

void ReceiverShard::set_suspended_time(Duration suspended_time) {
  context_->queue.set_suspended_time(suspended_time);
  if (suspended_time > suspended_time_ + kMinTimeout) {
    suspended_time_ = suspended_time;
    context_->schedule.wake_senders(kNever);
  }
}

void ReceiverShard::add_cpu_time(Duration cpu_time, Duration send_time) {
  socket_backlog_.add_cpu_time(cpu_time);
  context_->report.observation.cpu_time += cpu_time;
  context_->report.observation.send_time += send_time;
}

bool ReceiverShard::take_queue_change() {
  return std::exchange(context_->has_queue_changed, false);
}

void ReceiverShard::take_events(std::vector<Event>& output) {
  move_elements(context_->events, output);
}

std::vector<HandshakeReply> ReceiverShard::take_handshake_replies() {
  return acceptor_->take_handshake_replies();
}

std::unique_ptr<StoreRequest> ReceiverShard::take_store_request(Instant now) {
  // An attach may wait for its connection's writes to end, so it is asked before a new one begins.
  std::unique_ptr<StoreRequest> request = attaches_->take_request(now);
  request = request ? std::move(request)
                    : context_->receipt_writer.take_request(now, context_->records.size());
  request = request ? std::move(request) : context_->tag_writer.take_request(now);
  request = request ? std::move(request)
                    : context_->reports.take_request(now, context_->queue.is_store_shared());
  if (!request && context_->fleet_writer) {
    request = context_->fleet_writer->take_request(now, context_->attached_connection_count);
  }
  return request ? std::move(request) : watcher_->take_request(now);
}

void ReceiverShard::set_sender_policy(Instant now, const std::string& sender_name,
                                      const SenderPolicy& policy) {
  context_->policies[sender_name] = policy;
  if (const auto found = context_->senders.find(sender_name); found != context_->senders.end()) {
    context_->schedule.wake_sender(found->second);
    if (std::exchange(found->second.policy, policy).rate_cap != policy.rate_cap) {
      found->second.rate_cap_time = now;
    }
    std::ranges::for_each(found->second.sessions, &ReceiverSession::mark_changed);
    check_time_ = now;
  }
}

void ReceiverShard::acknowledge_reports(const std::string& sender_name, EventKind kind,
                                        Instant raise_time, std::optional<Priority> priority) {
  context_->reports.acknowledge_reports(sender_name, kind, raise_time, priority);
  for (ConnectionRecord* record : context_->list_records(sender_name)) {
    context_->update_hold(*record);
  }
}

std::vector<std::string> ReceiverShard::list_senders() const {
  std::vector<std::string> names;
  for (const auto& [name, sender] : context_->senders) {
    if (!sender.sessions.empty() || sender.use_count != 0) {
      names.push_back(name);
    }
  }
  return names;
}

void ReceiverShard::disconnect_sender(Instant now, const std::string& sender_name,
                                      const Error& error) {
  const auto found = context_->senders.find(sender_name);
  if (found == context_->senders.end()) {
    return;
  }
  SenderRecord& sender = found->second;
  context_->schedule.wake_sender(sender);
  attaches_->refuse_attaches(now, &sender, error);
  while (!sender.sessions.empty()) {
    sessions_->end_session(now, *sender.sessions.back(), error);
  }
  for (ConnectionRecord* record : context_->list_records(sender_name)) {
    record->revoke_messages(now);
    record->get_source().authorized_generation = record->get_source().generation.load();
  }
}

void ReceiverShard::verify_peers(Instant now,
                                 const std::function<Status(const PeerIdentity&)>& verify) {
  context_->schedule.wake_senders(kNever);
  sessions_->check_sessions(
      now, [&](ReceiverSession& session) { return verify(session.get_peer_identity()); });
  for (const auto& [key, record] : context_->records) {
    record->verify_identities(now, verify);
  }
}

void ReceiverShard::begin_drain(Instant now) {
  context_->schedule.wake_senders(kNever);
  context_->is_draining = true;
  attaches_->refuse_attaches(now, nullptr, {ErrorCode::closed, "the receiver is closing"});
  for (const auto& [key, record] : context_->records) {
    if (ReceiverConnection* connection = record->get_connection()) {
      connection->revoke_window(now);
    }
    record->revoke_messages(now);
  }
}

bool ReceiverShard::is_drained() const {
  return context_->unsettled_count == 0 &&
         std::ranges::all_of(context_->senders, [](const auto& entry) {
           return entry.second.unstored_entry_count == 0;
         });
}

void ReceiverShard::end_ownerships() {
  has_ended_ownerships_ = true;
  if (context_->fleet_writer) {
    context_->fleet_writer->begin_close();
  }
  for (const auto& [key, record] : context_->records) {
    record->begin_drain();
  }
}

bool ReceiverShard::has_finished_writes() const {
  const ReceiptWriter& writer = context_->receipt_writer;
  return has_ended_ownerships_ && (writer.empty() || writer.has_failed()) &&
         !context_->tag_writer.is_writing() && !context_->reports.is_writing() &&
         (!context_->fleet_writer || context_->fleet_writer->is_closed());
}

void ReceiverShard::close(Instant now, TransmitQueue& output) {
  context_->is_draining = true;
  sessions_->check_sessions(now, [](ReceiverSession& /*session*/) {
    return Error{ErrorCode::closed, kReceiverClosedText};
  });
  sessions_->take_close_packets(output);
}

void ReceiverShard::add_statistics(Instant now, bool include_connections,
                                   ReceiverStatistics& statistics) const {
  const ReceiverStatistics& own = context_->statistics;
  using Total = ReceiverStatistics;
  for (const auto counter : {&Total::packets_received, &Total::packets_sent,
                             &Total::invalid_packets, &Total::trimmed_packets, &Total::revocations,
                             &Total::consumed_messages, &Total::rejected_messages}) {
    statistics.*counter += own.*counter;
  }
  statistics.unacknowledged_reports += context_->reports.count_reports();
  statistics.unscheduled_bytes +=
      context_->unscheduled_credit.arrived + context_->unscheduled_credit.late;
  statistics.lost_unscheduled_bytes += count_lost_bytes(context_->unscheduled_credit);
  using Credit = CreditStatistics;
  for (const auto term : {&Credit::granted, &Credit::arrived, &Credit::lost, &Credit::written_off,
                          &Credit::expired, &Credit::outstanding, &Credit::late}) {
    statistics.credit.*term += own.credit.*term;
  }
  if (include_connections) {
    for (const auto& [number, session] : *sessions_) {
      for (const auto& connection : session->get_connections()) {
        statistics.connections.push_back(connection->get_statistics(now));
      }
    }
  }
}

}  // namespace pullwire
