// The shard's packet, settlement and timer handling.
#include "receiver/receiver_shard.hpp"

#include "base/containers.hpp"
#include "base/prefetch.hpp"
#include "receiver/position_comparison.hpp"
#include "receiver/receiver_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kCheckInterval = 100ms;
/// Each check misses the cache, so a shard with more sessions checks them half as often.
constexpr std::size_t kManySessionCount = 1024;
constexpr Duration kMaxSocketWait = 1s;
constexpr std::size_t kMaxSpareDeliveryCount = 2048;
/// More than can attach in that time. After a restart, further hints would only take CPU from that.
constexpr std::uint32_t kResetHintsPerInterval = 1000;
/// What a settled message still counts until its receipt is stored, so that a failing store
/// becomes back-pressure.
constexpr std::uint64_t kReceiptCharge = 256;
/// Far longer than a read of the store takes, so that no attach works from an outdated one.
constexpr Duration kSenderRetention = 10min;

}  // namespace

ReceiverShard::ReceiverShard(Instant now, std::uint32_t index, Budget& budget,
                             const ReceiptStore& store, RandomSource& random,
                             std::shared_ptr<BufferArena> arena, std::size_t kept_stream_count)
    : index_(index),
      store_id_(store.get_id()),
      is_store_durable_(store.is_durable()),
      start_time_(now),
      context_(std::make_unique<ShardContext>(
          ShardContext{budget, budget.get_memory(), random, BufferPool(std::move(arena)),
                       ReceiptWriter(store.is_durable(),
                                     [this](StreamRecord& stream, const Receipt& receipt) {
                                       if (stream.owner != nullptr) {
                                         stream.owner->handle_receipt(now_, stream, receipt);
                                       }
                                     }),
                       kept_stream_count})) {}

ReceiverShard::~ReceiverShard() = default;

ReceiverSession* ReceiverShard::find_session(std::uint32_t number) {
  if (recent_session_ == nullptr || recent_session_->get_id().number != number) {
    const auto found = sessions_.find(number);
    recent_session_ = found == sessions_.end() ? nullptr : found->second.get();
  }
  return recent_session_;
}

void ReceiverShard::end_session(Instant now, ReceiverSession& session, const Error& error) {
  session.send_close(now, error, close_packets_);
  recent_session_ = nullptr;
  sessions_.erase(session.get_id().number);
}

void ReceiverShard::check_sessions(Instant now,
                                   const std::function<Status(ReceiverSession&)>& check) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    ReceiverSession& session = *(entry++)->second;
    if (const Status status = check(session); !status) {
      end_session(now, session, status.error());
    }
  }
}

void ReceiverShard::prefetch_sessions(std::span<const Datagram> datagrams) {
  prefetched_sessions_.clear();
  std::optional<std::uint32_t> previous_number;
  for (const Datagram& datagram : datagrams) {
    if (get_packet_kind(datagram.bytes) != PacketKind::protected_packet) {
      continue;
    }
    const std::uint32_t number = read_packet_header(datagram.bytes).session_id.number;
    if (std::exchange(previous_number, number) == number) {
      continue;
    }
    if (const auto found = sessions_.find(number); found != sessions_.end()) {
      prefetch_objects(prefetched_sessions_.emplace_back(found->second.get()));
    }
  }
  std::ranges::for_each(prefetched_sessions_, &ReceiverSession::prefetch_state);
}

void ReceiverShard::observe_socket_wait(Instant now, Instant arrival_time) {
  if (now != read_time_) {
    previous_read_time_ = std::exchange(read_time_, now);
  }
  if (arrival_time >= previous_read_time_) {
    backlog_start_time_ = now;
  }
  // What a packet waited during a pause of the thread says nothing about the next packet.
  context_->socket_wait = std::clamp<Duration>(
      previous_read_time_ - std::max(arrival_time, backlog_start_time_), 0s, kMaxSocketWait);
  LinkObservation& observation = context_->report.observation;
  ++observation.read_packet_count;
  observation.min_socket_wait = std::min(observation.min_socket_wait, context_->socket_wait);
}

void ReceiverShard::handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output) {
  observe_socket_wait(now, datagram.arrival_time);
  if (get_packet_kind(datagram.bytes) != PacketKind::protected_packet ||
      datagram.bytes.size() > kMaxDatagramSize) {
    ++context_->statistics.invalid_packets;
    return;
  }
  const PacketHeader header = read_packet_header(datagram.bytes);
  if (ReceiverSession* session = find_session(header.session_id.number)) {
    if (const Status status = session->handle_datagram(now, datagram); !status) {
      end_session(now, *session, status.error());
    }
    return;
  }
  ++context_->statistics.invalid_packets;
  if (reset_hint_allowance_ != 0 && datagram.bytes.size() > 2 * kPacketHeaderSize) {
    --reset_hint_allowance_;
    ByteWriter writer(output.reserve_datagram(kPacketHeaderSize));
    write_packet_header(writer, PacketKind::reset_hint, header);
    output.commit_datagram(datagram.route, kPacketHeaderSize, true);
  }
}

void ReceiverShard::handle_settlements(Instant now, DeliveryList& deliveries) {
  now_ = now;
  for (const auto& delivery : deliveries) {
    prefetch_objects(delivery.get());
  }
  for (auto& delivery : deliveries) {
    settle_delivery(now, *delivery);
    if (context_->spare_deliveries.size() < kMaxSpareDeliveryCount) {
      *delivery = {};
      context_->spare_deliveries.push_back(std::move(delivery));
    }
  }
  deliveries.clear();
}

void ReceiverShard::settle_delivery(Instant now, Delivery& delivery) {
  PW_CHECK(delivery.settlement != Settlement::unsettled);
  StreamRecord& stream = *delivery.stream;
  SenderRecord& sender = *stream.sender;
  const std::uint64_t sequence = delivery.id.sequence;
  const std::uint64_t size = delivery.payload.get_bytes().size();
  std::uint64_t charge = get_memory_charge(size);
  stream.handed.erase({sequence, sequence + 1});
  sender.reserved_bytes -= charge;
  sender.active_time = now;
  --context_->unsettled_count;
  context_->buffer_pool.recycle_buffer(std::move(delivery.payload));

  if (delivery.settlement == Settlement::discarded) {
    sender.has_unsettled_handover |= delivery.was_handed_over;
    ++sender.identity->generation;
    --sender.identity->unseen_discard_count;
    if (!context_->is_draining) {
      // Its sessions count the message as handed over; new ones will take it again.
      fence_sessions(now, sender);
    }
  } else if (!stream.decided.contains(sequence)) {
    const bool is_consumed = delivery.verdict == Verdict::consumed;
    ++(is_consumed ? sender.consumed_count : sender.rejected_count);
    ++(is_consumed ? context_->statistics.consumed_messages
                   : context_->statistics.rejected_messages);
    sender.consumed_bytes += is_consumed ? size : 0;
    Receipt receipt =
        delivery.make_receipt(delivery.verdict, delivery.rejection_code, delivery.rejection_reason);
    if (delivery.settlement == Settlement::committed) {
      context_->receipt_writer.add_stored_receipt(stream, receipt);
    } else {
      context_->receipt_writer.add_receipt(stream, std::move(receipt), kReceiptCharge);
      charge -= kReceiptCharge;
    }
  } else if (stream.owner != nullptr) {
    // The attach of another connection of this name found the application's receipt first.
    for (const OutcomeRun& run : stream.receipts.list_outcomes({sequence, sequence + 1})) {
      stream.owner->handle_receipt(
          now, stream,
          delivery.make_receipt(run.verdict, run.rejection_code, run.rejection_reason));
    }
  }
  context_->memory.release_fetched(charge);
  for (ReceiverSession* session : sender.sessions) {
    session->handle_memory_release();
  }
}

void ReceiverShard::exchange_with_budget(Instant now) {
  for (const std::uint32_t number : context_->changed_sessions) {
    if (ReceiverSession* session = find_session(number)) {
      context_->report.updates.push_back(session->make_update(now));
    }
  }
  context_->changed_sessions.clear();
  const bool was_offering = context_->budget_state.offers_conditional_credit;
  context_->budget_state = context_->budget.exchange(now, index_, context_->report, grants_);
  for (const Grant& grant : grants_) {
    if (ReceiverSession* session = find_session(grant.session_number)) {
      session->apply_grant(now, grant);
    } else {
      context_->memory.release_grant(grant.memory, grant.memory.bytes);
    }
  }
  if (was_offering && !context_->budget_state.offers_conditional_credit) {
    for (const auto& [number, session] : sessions_) {
      session->withdraw_conditional_credit(now);
    }
  }
}

Instant ReceiverShard::poll_transmit(Instant now, TransmitQueue& output) {
  if (now >= check_time_) {
    check_time_ = now + kCheckInterval * (sessions_.size() > kManySessionCount ? 2 : 1);
    reset_hint_allowance_ = kResetHintsPerInterval;
    check_sessions(now, [&](ReceiverSession& session) { return session.run_checks(now); });
    forget_idle_senders(now);
  }
  const Instant takeover_time = finish_takeovers(now);
  exchange_with_budget(now);
  // An admission creates demand for link credit, which should leave in the same packet.
  if (!context_->changed_sessions.empty()) {
    exchange_with_budget(now);
  }
  auto& schedule = context_->control_schedule;
  while (!schedule.empty()) {
    const auto [time, number] = schedule.top();
    ReceiverSession* session = find_session(number);
    const bool is_current = session != nullptr && session->get_control_time() == time;
    if (is_current && time > now) {
      break;
    }
    schedule.pop();
    if (is_current) {
      session->send_control(now, output);
      ++context_->report.observation.sent_packet_count;
    }
  }
  output.move_datagrams(close_packets_);
  return std::min({context_->changed_sessions.empty() ? check_time_ : now + 100us, takeover_time,
                   context_->budget_state.deadline, context_->receipt_writer.get_deadline(now),
                   schedule.empty() ? kNever : schedule.top().first});
}

void ReceiverShard::forget_idle_senders(Instant now) {
  if (now < forget_time_) {
    return;
  }
  forget_time_ = now + 1min;
  std::erase_if(senders_, [&](const auto& entry) {
    const SenderRecord& sender = *entry.second;
    return now > sender.active_time + kSenderRetention &&
           std::ranges::none_of(sender.streams,
                                [](const auto& stream) { return stream.second.is_in_use(); });
  });
}

void ReceiverShard::add_send_time(Duration duration) {
  context_->report.observation.send_time += duration;
}

void ReceiverShard::take_deliveries(DeliveryList& output) {
  move_elements(context_->deliveries, output);
}

void ReceiverShard::take_events(std::vector<Event>& output) {
  move_elements(context_->events, output);
}

const ReceiptBatch* ReceiverShard::take_receipt_batch(Instant now) {
  return context_->receipt_writer.take_batch(now);
}

void ReceiverShard::handle_receipt_result(Instant now, const Status& status) {
  now_ = now;
  storage_health_.report_result(status, context_->events);
  if (status) {
    context_->memory.release_fetched(context_->receipt_writer.finish_batch());
    return;
  }
  context_->receipt_writer.fail_batch(now);
  if (status.error().code == ErrorCode::corrupt_storage) {
    // The store was rolled back. The next attach finds and reports what each sender has lost.
    for (const ReceiptCompaction& compaction : context_->receipt_writer.take_failed_compactions()) {
      const auto found = senders_.find(compaction.sender_name);
      while (found != senders_.end() && !found->second->sessions.empty()) {
        end_session(now, *found->second->sessions.back(),
                    {ErrorCode::storage, "the receipt store has lost committed receipts"});
      }
    }
  }
}

void ReceiverShard::set_sender_policy(Instant now, const std::string& sender_name,
                                      const SenderPolicy& policy) {
  policies_[sender_name] = policy;
  if (const auto found = senders_.find(sender_name); found != senders_.end()) {
    found->second->policy = policy;
    for (ReceiverSession* session : found->second->sessions) {
      session->mark_changed();
    }
    check_time_ = now;
  }
}

void ReceiverShard::acknowledge_lost_receipts(Instant now, const std::string& sender_name) {
  if (const auto found = senders_.find(sender_name); found != senders_.end()) {
    SenderRecord& sender = *found->second;
    sender.is_held = false;
    sender.active_time = now;
    restore_lost_ranges(sender, context_->receipt_writer, is_store_durable_);
    for (ReceiverSession* session : sender.sessions) {
      session->mark_changed();
    }
  }
}

void ReceiverShard::verify_peers(Instant now,
                                 const std::function<Status(const PeerIdentity&)>& verify) {
  check_sessions(now,
                 [&](ReceiverSession& session) { return verify(session.get_peer_identity()); });
}

void ReceiverShard::begin_drain(Instant now) {
  context_->is_draining = true;
  for (const auto& [name, sender] : senders_) {
    for (ReceiverConnection* connection : sender->connections) {
      connection->revoke_window(now);
    }
  }
}

bool ReceiverShard::is_drained() const {
  return context_->unsettled_count == 0 && context_->receipt_writer.empty();
}

void ReceiverShard::close(Instant now, TransmitQueue& output) {
  context_->is_draining = true;
  while (!sessions_.empty()) {
    ReceiverSession& session = *sessions_.begin()->second;
    const SenderRecord& sender = session.get_sender();
    const bool is_drained =
        !sender.has_unsettled_handover &&
        std::ranges::all_of(sender.streams, [](const auto& entry) {
          return entry.second.handed.empty() && entry.second.unstored_count == 0;
        });
    const Error error{ErrorCode::closed, "the receiver closed"};
    for (const ConnectionTable& connections = session.get_connections(); !connections.empty();) {
      session.detach_connection(now, (*connections.begin())->get_id(), error, is_drained);
    }
    end_session(now, session, error);
  }
  output.move_datagrams(close_packets_);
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
  using Credit = CreditStatistics;
  for (const auto term : {&Credit::granted, &Credit::arrived, &Credit::lost, &Credit::written_off,
                          &Credit::expired, &Credit::outstanding, &Credit::late}) {
    statistics.credit.*term += own.credit.*term;
  }
  if (include_connections) {
    for (const auto& [number, session] : sessions_) {
      for (const auto& connection : session->get_connections()) {
        statistics.connections.push_back(connection->get_statistics(now));
      }
    }
  }
}

}  // namespace pullwire
