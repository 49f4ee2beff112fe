#include "receiver/session/receiver_connection.hpp"

#include "receiver/session/receiver_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kEntryCountInterval = 50ms;
constexpr std::size_t kFramesPerEntryCount = 512;
/// Fewer synced replies and rejections are not worth a write.
constexpr std::size_t kMinSyncedWriteCount = 64;
/// A cancelled message also counts as acked, until its sender has synced the cancellation.
constexpr Duration kFalseAckTimeout = 5s;
constexpr Duration kMaxStatusAge = 5 * kMaxPollInterval;

}  // namespace

ReceiverConnection::ReceiverConnection(Instant now, ShardContext& context, ReceiverSession& session,
                                       ConnectionId id, const AttachRequest& request,
                                       AcceptedAttach& accepted)
    : context_(context),
      session_(session),
      sender_(session.get_sender()),
      record_(accepted.record->shared_from_this()),
      id_(id),
      has_durable_outbox_(request.has_durable_outbox),
      attachment_{session.get_id(), request.instance_id, sender_.admission_count},
      has_fenced_messages_(context.fenced_messages.has_messages(record_->get_source().key)),
      reported_(request.confirmed),
      reported_count_(reported_.count_values()),
      reassembly_(context, *record_, std::move(accepted.done)),
      admission_(now, context, sender_, reassembly_),
      wait_start_time_(now),
      status_time_(now),
      completed_sequence_(request.confirmed.find_absent(0)) {
  sender_.connections.push_back(this);
  record_->set_connection(this);
  // The sender's outbox may not have synced the outcomes that it confirms.
  record_->set_completed_sequence(0);
  record_->get_source().lease_expiry = request.has_alternatives ? now : kNever;
  // The sender may never get the reply, so the attach proves nothing for the queued messages.
  if (!record_->has_outstanding_messages()) {
    record_->get_source().address_lease_expiry = now + kSingleAddressLeaseMargin;
  }
  if (accepted.reply.receipts_lost) {
    loss_report_id_ = accepted.reply.receipts_lost->id;
  }
  record_->get_source().suspended_time = context.queue.get_suspended_time();
  for (OutcomeRun& run : accepted.outcomes) {
    IntervalSet sequences;
    sequences.insert(run.sequences);
    for (const Interval& range : sequences.subtract(accepted.deferred_sequences)) {
      run.sequences = range;
      append_outcome(run);
    }
  }
  if (!accepted.deferred_sequences.empty()) {
    reattach_outcome_index_ = outcome_log_.get_end_index();
  }
}

ReceiverConnection::~ReceiverConnection() {
  std::erase(sender_.connections, this);
  record_->set_connection(nullptr);
}

std::uint64_t ReceiverConnection::get_end_sequence() const {
  // A sender limits the number of its messages without an outcome, not their distance.
  return std::min(reported_count_ + 2 * kMaxPendingMessages, kMaxCounter);
}

std::uint64_t ReceiverConnection::get_admission_end() const {
  if (!sender_.has_excess_entries) {
    return get_end_sequence();
  }
  return outcome_log_.size() > kReducedWindowSize
             ? 0
             : std::min(completed_sequence_ + synced_.count_values() + kReducedWindowSize,
                        kMaxCounter);
}

void ReceiverConnection::count_sender_entries(Instant now, std::size_t frame_count) {
  sender_.uncounted_frame_count += frame_count;
  if (now < sender_.entry_count_time && sender_.uncounted_frame_count < kFramesPerEntryCount) {
    return;
  }
  sender_.uncounted_frame_count = 0;
  sender_.entry_count_time = now + kEntryCountInterval;
  std::uint64_t count = 0;
  for (const ReceiverConnection* connection : sender_.connections) {
    count += std::max(connection->reported_.size(), connection->rejection_bytes_ / kBytesPerEntry);
  }
  std::size_t outcome_count = 0;
  for (const ReceiverSession* session : sender_.sessions) {
    outcome_count += session->count_outcome_runs();
  }
  sender_.has_excess_entries =
      std::max(count + sender_.unstored_entry_count, outcome_count) > kMaxEntryCount;
}

Status ReceiverConnection::handle_status(Instant now, const StatusFrame& session_status,
                                         const ConnectionStatusFrame& status) {
  if (session_status.number <= status_number_) {
    return {};
  }
  const ConnectionStatusFrame previous = std::exchange(status_, status);
  // While a message is being sent, a status may omit the report.
  const std::uint64_t completed_count = status.completed_sequence - previous.completed_sequence;
  const std::uint64_t sequence_count = previous.backlog.sequence_count;
  if (status.backlog.message_count == 0 && status.limiter != Limiter::none &&
      (sequence_count == 0 || completed_count < sequence_count)) {
    status_.backlog = previous.backlog;
    status_.backlog.oldest_age += now - status_time_;
    status_.backlog.sequence_count -= std::min(sequence_count, completed_count);
  }
  has_new_input_ = true;
  status_number_ = session_status.number;
  status_time_ = now;
  if (const auto sequence = record_->get_attach_state().check_gaps.handle_status(
          status_send_time_, session_status, status)) {
    record_->get_source().flagged_end = *sequence;
  }
  completed_sequence_ =
      std::clamp(status.completed_sequence, completed_sequence_, reported_.find_absent(0));
  // `completed_sequence_` starts at what the attach confirmed, which may not be synced.
  record_->set_completed_sequence(std::min(status.completed_sequence, completed_sequence_));
  get_history().trim_runs(completed_sequence_);
  while (!rejection_sizes_.empty() && rejection_sizes_.begin()->first < completed_sequence_) {
    rejection_bytes_ -= rejection_sizes_.extract(rejection_sizes_.begin()).mapped();
  }
  admission_.handle_status(session_status, status.window_epoch);
  outcome_log_.handle_acknowledgement(now, status.outcome_index,
                                      get_outcome_timeout(session_status.round_trip_time));
  handle_synced_outcomes(status.synced_outcome_index,
                         std::min(status.completed_sequence, completed_sequence_));
  if (status.acknowledges_loss && loss_report_id_) {
    context_.reports.acknowledge_sender_loss(record_->get_source().key, *loss_report_id_);
    loss_report_id_.reset();
  }
  check_false_ack(now);
  record_->set_drain_request(now, status.requests_drain, status.transfer_nonce);
  count_sender_entries(now, 0);
  if (outcome_log_.size() > 4 * kMaxPendingMessages) {
    return make_violation("does not acknowledge its outcomes");
  }
  return {};
}

void ReceiverConnection::check_false_ack(Instant now) {
  if (status_.limiter != Limiter::application || status_.window_epoch != admission_.get_epoch() ||
      record_->has_loss_report() || !reassembly_.is_incomplete(status_.completed_sequence)) {
    false_ack_time_.reset();
  } else if (!false_ack_time_) {
    false_ack_time_ = now;
  } else if (now >= *false_ack_time_ + kFalseAckTimeout) {
    revoke_window(now);
  }
}

void ReceiverConnection::handle_synced_outcomes(std::uint64_t synced_index,
                                                std::uint64_t completed_sequence) {
  IntervalSet sequences;
  unwritten_synced_count_ +=
      outcome_log_.take_synced_runs(synced_index, completed_sequence, sequences);
  for (const Interval& range : sequences) {
    synced_.insert(range);
    for (auto entry = rejection_sizes_.lower_bound(range.begin);
         entry != rejection_sizes_.end() && entry->first < range.end;
         entry = rejection_sizes_.erase(entry)) {
      rejection_bytes_ -= entry->second;
    }
  }
  synced_.erase({0, completed_sequence});
  if (synced_.empty()) {
    unwritten_synced_count_ = 0;
  } else if (unwritten_synced_count_ >= kMinSyncedWriteCount && record_->is_active()) {
    unwritten_synced_count_ = 0;
    record_->write_synced_sequences(synced_);
  }
}

void ReceiverConnection::restore_messages(Instant now) {
  has_fenced_messages_ = false;
  bool has_restored = false;
  FencedMessages::MessageMap messages =
      context_.fenced_messages.take_messages(record_->get_source().key, attachment_);
  // Each is freed once it is copied, so that the memory budget holds.
  for (; !messages.empty(); messages.erase(messages.begin())) {
    const auto& [sequence, message] = *messages.begin();
    if (!reassembly_.needs_admission(sequence)) {
      continue;
    }
    const StreamRecord& stream = record_->get_stream_table().find_stream(sequence);
    if (stream.write.stream_id != message.stream_id ||
        (message.is_ordered && reassembly_.has_gap_before(sequence)) ||
        !admission_.admit_complete_message(sequence, message)) {
      break;
    }
    has_restored = true;
    if (!reassembly_.restore_message(sequence, message)) {
      break;
    }
  }
  if (has_restored) {
    // The kept ranges of the revocation tell the sender what it need not transmit.
    revoke_window(now);
  }
}

void ReceiverConnection::handle_waiting_list(Instant now, const WaitingFrame& frame) {
  if (has_fenced_messages_) {
    restore_messages(now);
  }
  count_sender_entries(now, frame.sizes.size());
  admission_.handle_waiting_list(frame, get_admission_end());
  if (admission_.get_priority() == Priority::high && admission_.is_window_outdated()) {
    session_.schedule_control(now);
  }
}

void ReceiverConnection::handle_cancellation(Instant now, CancelFrame frame) {
  count_sender_entries(now, 1);
  const SequenceRange sequences = frame.sequences;
  // The sender repeats what is ignored.
  frame.sequences.end = std::min(frame.sequences.end, get_admission_end());
  if (record_->is_active() && !record_->is_held() && !context_.is_draining &&
      frame.sequences.begin < frame.sequences.end) {
    StreamRecord& stream = record_->get_stream_table().find_stream(frame.sequences.begin);
    // The frame's fingerprint does not prove that of a message that has arrived.
    const bool is_new = sequences == frame.sequences && sequences.end <= stream.sequences.end &&
                        !stream.decided.find_first(sequences) &&
                        !stream.outstanding.find_first(sequences);
    record_->cancel_messages(now, frame);
    if (is_new) {
      stream.add_fingerprint(sequences, frame.fingerprint);
    }
    reassembly_.skip_messages(frame.sequences);
    if (is_new) {
      reassembly_.check_history(sequences, frame.fingerprint);
    }
  }
}

Status ReceiverConnection::handle_data(Instant now, Instant sender_start_time,
                                       const DataFrame& frame) {
  if (has_fenced_messages_) {
    restore_messages(now);
  }
  has_new_input_ = true;
  count_sender_entries(now, 1);
  if (frame.sequence >= get_end_sequence()) {
    return make_violation("has too many messages without an outcome");
  }
  if (reassembly_.needs_admission(frame.sequence) && !admission_.admit_on_arrival(now, frame)) {
    ++context_.statistics.trimmed_packets;
    if (admission_.is_window_outdated()) {
      session_.schedule_control(now);
    }
    return {};
  }
  if (!reassembly_.add_frame(now, sender_start_time, frame)) {
    return make_violation("sent contradictory or too many fragments of a message");
  }
  if (!reassembly_.is_incomplete(frame.sequence) && record_->has_outstanding_messages() &&
      !(frame.is_ordered && reassembly_.has_gap_before(frame.sequence))) {
    outcome_timer_.add_message(now, frame.sequence);
  }
  return {};
}

std::optional<Instant> ReceiverConnection::take_acknowledged_time(
    const ConnectionStatusFrame& status) {
  return status.outcome_index > timed_outcome_index_ ? std::exchange(timed_outcome_time_, {})
                                                     : std::nullopt;
}

std::optional<Instant> ReceiverConnection::take_echoed_pull_time(
    const ConnectionStatusFrame& status) {
  return status.window_epoch >= timed_epoch_ ? std::exchange(timed_pull_time_, {}) : std::nullopt;
}

void ReceiverConnection::record_clock_stop(Instant time) {
  std::atomic<Instant>& stop_time = record_->get_source().clock_stop_time;
  stop_time = std::max(stop_time.load(), time);
}

void ReceiverConnection::extend_lease(Instant expiry, Instant earliest_arrival,
                                      Duration extension) {
  status_send_time_ = expiry - kReceiverLease;
  record_->observe_sender(status_send_time_);
  const auto raise_expiry = [](std::atomic<Instant>& lease_expiry, Instant time) {
    if (time > lease_expiry.load(std::memory_order_relaxed)) {
      lease_expiry.store(time, std::memory_order_relaxed);
    }
  };
  raise_expiry(record_->get_source().lease_expiry, expiry);
  // After a late handshake reply, `expiry` is in the past until an outcome is acknowledged.
  constexpr Duration kMaxLeaseLag = 400ms;
  raise_expiry(
      record_->get_source().address_lease_expiry,
      std::max(expiry, earliest_arrival - kMaxLeaseLag) + kSingleAddressLeaseMargin + extension);
}

void ReceiverConnection::handle_detach(Instant now, const Error& error) {
  sender_.active_time = now;
  record_->get_attach_state().retention.handle_detach(now);
  record_->trim_streams();
  context_.events.push_back({EventKind::disconnected, sender_.name, error});
}

void ReceiverConnection::append_outcome(OutcomeRun run) {
  const std::uint64_t new_count = reported_.insert(run.sequences);
  if (new_count == 0) {
    return;
  }
  reported_count_ += new_count;
  if (run.has_rejection()) {
    rejection_bytes_ += rejection_sizes_[run.sequences.begin] =
        kBytesPerEntry + run.rejection_reason.size();
  }
  outcome_log_.append_run(std::move(run));
}

void ReceiverConnection::report_outcome(Instant now, OutcomeRun run) {
  if (!timed_outcome_time_) {
    timed_outcome_index_ = outcome_log_.get_end_index();
    timed_outcome_time_ = now;
  }
  outcome_timer_.record_outcome(now, run.sequences.end);
  context_.delay_reporter.record_outcome(now);
  context_.store_availability.record_commit(now);
  append_outcome(std::move(run));
  session_.schedule_control(now);
}

void ReceiverConnection::pull_again(Instant now, const IntervalSet& sequences) {
  reassembly_.forget_messages(sequences);
  admission_.revoke_from(sequences.front().begin);
  timed_epoch_ = admission_.get_epoch();
  timed_pull_time_ = context_.queue.to_boot_time(now);
  session_.schedule_control(now);
}

void ReceiverConnection::revoke_window(Instant now) {
  admission_.revoke_from(0);
  session_.schedule_control(now);
}

ConnectionWindowFrame ReceiverConnection::make_window(Instant now) {
  has_new_input_ = false;
  ConnectionWindowFrame window{.connection_id = id_};
  admission_.fill_window(now, window);
  window.has_loss_report = record_->has_loss_report();
  window.is_throttled = is_throttled(now);
  return window;
}

bool ReceiverConnection::is_throttled(Instant now) const {
  const SenderPolicy& policy = sender_.policy;
  const bool is_quota_used =
      policy.memory_quota != 0 && sender_.reserved_bytes > policy.memory_quota / 2;
  // Neither limit delays a message that has arrived.
  const bool is_limited = (policy.rate_cap != 0 || is_quota_used) &&
                          outcome_timer_.get_wait(now).value_or(Duration()) < kSlowWait;
  return policy.paused || is_limited || context_.memory.is_paused() || record_->is_held() ||
         record_->waits_for_retry(now);
}

void ReceiverConnection::report_wait(Instant now, bool is_congested) {
  const std::optional<Duration> outcome_wait = outcome_timer_.take_wait(now);
  // The last status of a sender that has died stays for long.
  const bool is_oldest_pending = status_.limiter != Limiter::none &&
                                 now < status_time_ + kMaxStatusAge &&
                                 !reported_.contains(status_.completed_sequence);
  if (!outcome_wait && !is_oldest_pending) {
    return;
  }
  if (is_throttled(now)) {
    wait_start_time_ = now;
    return;
  }
  const Duration max_wait = now - wait_start_time_;
  const Duration receiver_wait = std::min(outcome_wait.value_or(Duration()), max_wait);
  const Duration oldest_age =
      status_.oldest_age + (is_oldest_pending ? now - status_time_ : Duration());
  const Duration wait = std::clamp(oldest_age, receiver_wait, max_wait);
  context_.delay_reporter.add_wait(
      &sender_, wait, is_congested || status_.limiter == Limiter::memory ? wait : receiver_wait);
}

ConnectionStatistics ReceiverConnection::get_statistics(Instant now) const {
  const std::uint64_t admitted_sequence = reassembly_.get_admitted_sequence();
  // A sender does not report that its last message has got its outcome.
  const bool is_settled =
      status_.backlog.sequence_count != 0 &&
      reported_.find_absent(0) >=
          std::max(admitted_sequence, status_.completed_sequence + status_.backlog.sequence_count);
  const bool is_silent =
      now > session_.get_receive_time() + 5 * kMaxPollInterval + session_.get_round_trip_time();
  const Limiter limiter = is_silent ? Limiter::no_path : status_.limiter;
  ConnectionStatistics statistics{.peer_name = sender_.name,
                                  .paths = session_.get_path_statistics(now),
                                  .stream_id = record_->get_stream_table().get_newest_stream_id()};
  statistics.connected = std::ranges::any_of(statistics.paths, &PathStatistics::usable);
  if (sender_.connections.front() == this) {
    statistics.buffered_bytes = sender_.reserved_bytes;
    statistics.delivered_messages = sender_.consumed_count;
    statistics.rejected_messages = sender_.rejected_count;
    statistics.delivered_bytes = sender_.consumed_bytes;
    statistics.reconnects = sender_.reconnect_count;
  }
  // An outbox in memory ends with its program, whose next start reports the same input again.
  if (is_silent && !has_durable_outbox_ && record_->get_source().successor_time.load() != kNever) {
    return statistics;
  }
  if (status_.backlog.message_count != 0 && !is_settled) {
    statistics.limiter = limiter;
    statistics.pending_messages = status_.backlog.message_count;
    statistics.pending_bytes = status_.backlog.byte_count;
    statistics.oldest_unconfirmed_age = status_.backlog.oldest_age + (now - status_time_);
    statistics.oldest_queued_age = status_.oldest_age + (now - status_time_);
  }
  // Messages may have arrived since the report.
  statistics.pending_messages =
      std::max(statistics.pending_messages,
               admitted_sequence - reported_.intersect({0, admitted_sequence}).count_values());
  return statistics;
}

}  // namespace pullwire
