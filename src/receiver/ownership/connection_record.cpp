#include "receiver/ownership/connection_record.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.hpp"
#include "receiver/session/receiver_session.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxIdentityCount = 16;
constexpr std::size_t kMaxSpareDeliveryCount = 2048;
/// With four round trips, how long a sender has to answer after another program's start.
constexpr Duration kSuccessorTimeout = 1s;
/// A retry takes about this long, after which the message has an outcome or a new due time.
constexpr Duration kRetryMargin = 1s;
/// A message that is ordered behind a released one is parked within this time of its arrival,
/// unless the application is slow.
constexpr Duration kMaxParkingTime = 1s;
/// Retained ownerships leave a sender name half of the streams that it may have in use.
constexpr std::size_t kMaxRetainedCount = 64;
constexpr std::size_t kMaxRetainedStreamCount = 32;

std::pair<std::uint64_t, Instant> sample_retries(const DeliverySource& source) {
  return {source.delayed_count.load(), source.retry_time.load()};
}

Interval get_sequences(const Delivery& delivery) {
  return {delivery.id.sequence, delivery.id.sequence + 1};
}

void audit_delivery(AuditSink* audit, const Delivery& delivery, Outcome outcome) {
  if (audit != nullptr) {
    const ConnectionKey& key = delivery.source->key;
    audit->add_record({key.sender_name, key.connection_name, delivery.id, delivery.tag,
                       delivery.payload.get_bytes().size(), outcome, delivery.rejection_code,
                       delivery.retry.delivery_count},
                      delivery.queue_time);
  }
}

Outcome get_settled_outcome(const Delivery& delivery) {
  if (delivery.is_malformed && delivery.verdict == Verdict::forgotten) {
    return Outcome::unknown;
  }
  return delivery.verdict == Verdict::consumed ? Outcome::delivered : Outcome::rejected;
}

std::optional<std::uint64_t> get_settled_tag(const Delivery& delivery) {
  return delivery.verdict == Verdict::forgotten ? std::nullopt : std::optional(delivery.tag);
}

void count_settlement(const Delivery& delivery, SenderRecord& sender, ReceiverStatistics& totals) {
  const bool is_consumed = delivery.verdict == Verdict::consumed;
  ++(is_consumed ? sender.consumed_count : sender.rejected_count);
  ++(is_consumed ? totals.consumed_messages : totals.rejected_messages);
  sender.consumed_bytes += is_consumed ? delivery.payload.get_bytes().size() : 0;
}

}  // namespace

ConnectionRecord::ConnectionRecord(ShardContext& context, SenderRecord& sender,
                                   const ConnectionKey& key, const Ownership& ownership)
    : context_(context), sender_(sender), source_{key, ownership, context.shard_index} {}

void ConnectionRecord::detach_sender(Instant now, const Error& error, const DrainNotice& notice) {
  if (connection_ != nullptr) {
    connection_->get_session().detach_connection(now, connection_->get_id(), error, notice);
  }
}

void ConnectionRecord::set_held(bool is_held) {
  if (std::exchange(is_held_, is_held) != is_held && connection_ != nullptr) {
    connection_->get_session().mark_changed();
  }
}

std::optional<IntervalSet> ConnectionRecord::adopt_streams(const AttachRequest& request,
                                                           std::vector<OutcomeRun>& outcomes) {
  for (auto& [stream_id, run] : std::exchange(recent_outcomes_, {})) {
    run.sequences.end = std::min(run.sequences.end, request.get_listed_end(stream_id));
    if (run.sequences.begin < run.sequences.end) {
      outcomes.push_back(std::move(run));
    }
  }
  IntervalSet done = request.confirmed;
  for (const OutcomeRun& run : outcomes) {
    done.insert(run.sequences);
  }
  if (!streams_.list_streams(request.streams, done)) {
    return std::nullopt;
  }
  for (const auto& [id, stream] : streams_.get_streams()) {
    for (const Interval& range : stream.outstanding.intersect(stream.sequences)) {
      done.insert(range);
    }
  }
  return done;
}

void ConnectionRecord::block_successors(const MessageId& id, std::uint64_t ticket) {
  // The successors of a dropped message may come again with their earlier tickets.
  if (const auto dropped = dropped_.find(id); dropped != dropped_.end()) {
    ticket = dropped->second.ticket;
  }
  receipts_.add_blocker(context_.queue.add_blocker(source_, ticket));
}

void ConnectionRecord::keep_fenced_write(Instant now, const StreamWrite& write) {
  context_.fenced_verdicts.add_write(now, source_.key, source_.ownership, write);
  if (ConnectionRecord* successor = context_.find_record(source_.key)) {
    successor->adopt_fenced_verdicts(now);
  }
}

void ConnectionRecord::adopt_fenced_verdicts(Instant now) {
  if (!is_active() || connection_ == nullptr || !attach_state_.restarted_ownership) {
    return;
  }
  auto entries =
      context_.fenced_verdicts.take_entries(source_.key, *attach_state_.restarted_ownership);
  if (entries.empty()) {
    return;
  }
  // The messages may have arrived again. One that the application holds again gets its new verdict.
  drop_queue(now);
  IntervalSet adopted;
  for (auto& [stream_id, run, tag, fingerprint] : entries) {
    const std::uint64_t sequence = run.sequences.begin;
    StreamRecord& stream = streams_.find_stream(sequence);
    if (stream.write.stream_id == stream_id && !stream.decided.contains(sequence) &&
        !stream.outstanding.contains(sequence)) {
      adopted.insert_value(sequence);
      add_verdict(std::move(run), tag);
      stream.add_fingerprint({sequence, sequence + 1}, fingerprint);
    }
  }
  // The highest first, or skipping one would queue the next.
  for (const Interval& range : std::views::reverse(adopted)) {
    connection_->skip_messages(range);
  }
}

std::optional<UnlistedMessage> ConnectionRecord::find_unlisted_message(
    const AttachRequest& request) const {
  std::optional<UnlistedMessage> message;
  for (const auto& [id, stream] : streams_.get_streams()) {
    // A message that has expired in the queue is outstanding until it has come back from there.
    const IntervalSet handed = stream.outstanding.intersect({0, stream.handed_end});
    std::uint64_t end = handed.empty() ? 0 : handed.back().end;
    if (const auto next = dropped_.lower_bound({id, kMaxCounter});
        next != dropped_.lower_bound({id, end})) {
      end = std::prev(next)->first.sequence + 1;
    }
    if (end > request.get_listed_end(id) && (!message || stream.max_tag > message->max_tag)) {
      message = {{id, end - 1}, stream.max_tag};
    }
  }
  return message;
}

void ConnectionRecord::add_delivery(std::uint64_t sequence, std::unique_ptr<Delivery> delivery) {
  StreamRecord& stream = streams_.find_stream(sequence);
  stream.outstanding.insert_value(sequence);
  stream.max_tag = std::max(stream.max_tag, delivery->tag);
  stream.fingerprints.add_messages({sequence, sequence + 1}, delivery->fingerprint);
  delivery->source = {shared_from_this(), &source_};
  delivery->stream = &stream;
  delivery->id = {stream.write.stream_id, sequence};
  delivery->first_sequence = stream.write.first_sequence;
  delivery->min_watermark = stream.write.min_watermark;
  delivery->completed_sequence = completed_sequence_;
  delivery->generation = source_.generation;
  // A sender that has restarted before its cancellation was synced transmits the message again.
  cancellations_.remove_cancellations(delivery->id.stream_id, get_sequences(*delivery));
  if (context_.audit != nullptr) {
    delivery->queue_time = context_.audit->read_time();
    discarded_audit_fields_.erase(delivery->id);
  }
  if (auto dropped = dropped_.extract(delivery->id)) {
    delivery->retry = dropped.mapped();
  }
  context_.tag_writer.add_delivery(std::move(delivery));
  ++context_.unsettled_count;
  ++delivery_count_;
  has_new_delivery_ = true;
}

void ConnectionRecord::add_verdict(OutcomeRun run, std::optional<std::uint64_t> tag,
                                   bool may_be_ordered) {
  StreamRecord& stream = streams_.find_stream(run.sequences.begin);
  if (may_be_ordered && is_active()) {
    block_successors({stream.write.stream_id, run.sequences.begin});
  }
  stream.outstanding.insert(run.sequences);
  add_entry(stream, std::move(run), tag);
}

void ConnectionRecord::refuse_message(OutcomeRun rejection, std::uint64_t tag, std::uint64_t size,
                                      bool may_repeat, bool may_be_ordered) {
  const std::uint64_t sequence = rejection.sequences.begin;
  const bool is_unknown =
      context_.queue.get_traits().select_refusal_verdict(
          source_, may_repeat || sequence < source_.flagged_end) == Verdict::forgotten;
  audit_unqueued_message(sequence, {.tag = tag,
                                    .size = size,
                                    .outcome = is_unknown ? Outcome::unknown : Outcome::rejected,
                                    .rejection_code = rejection.rejection_code});
  rejection.verdict = is_unknown ? Verdict::forgotten : Verdict::rejected;
  add_verdict(std::move(rejection), is_unknown ? std::nullopt : std::optional(tag), may_be_ordered);
}

void ConnectionRecord::audit_unqueued_message(std::uint64_t sequence, AuditRecord record) {
  if (context_.audit != nullptr) {
    record.sender_name = source_.key.sender_name;
    record.connection_name = source_.key.connection_name;
    record.id = {streams_.find_stream(sequence).write.stream_id, sequence};
    auto start_time = context_.audit->read_time();
    if (const auto entry = discarded_audit_fields_.extract(record.id)) {
      record.tag = entry.mapped().tag;
      record.size = entry.mapped().size;
      record.delivery_count = entry.mapped().delivery_count;
      start_time = entry.mapped().queue_time;
    }
    context_.audit->add_record(record, start_time);
  }
}

void ConnectionRecord::cancel_messages(Instant now, const CancelFrame& frame) {
  if (evictions_.remove_messages(frame.sequences) && source_.delayed_count == 0) {
    source_.retry_time = now;
  }
  for (const Interval& range :
       cancellations_.add_cancellation(frame, streams_, completed_sequence_)) {
    for (std::uint64_t sequence = range.begin; sequence < range.end; ++sequence) {
      const bool was_dequeued =
          dropped_.contains({streams_.find_stream(sequence).write.stream_id, sequence});
      const bool may_be_handed_over =
          frame.may_repeat || was_dequeued || follows_check_gap(now, sequence);
      audit_unqueued_message(
          sequence, {.outcome = may_be_handed_over ? Outcome::unknown : Outcome::not_delivered});
      add_verdict({{sequence, sequence + 1},
                   context_.queue.get_traits().judge_cancellation(source_, may_be_handed_over)});
    }
  }
  // The queue is searched once for each write, however many cancellations arrive.
  if (cancellations_.has_new_cancellations()) {
    schedule_write();
  }
}

bool ConnectionRecord::follows_check_gap(Instant now, std::uint64_t sequence) const {
  // No check runs during a suspension of the host, which `now` does not count.
  return source_.follows_check_gap(now, sequence) ||
         (source_.check_expiry.load() != kNever && context_.queue.was_suspended(source_));
}

void ConnectionRecord::cancel_queued_deliveries(Instant now) {
  context_.push_deliveries();
  DeliveryList removed;
  context_.queue.remove_selected(source_, CancellationHandler::is_cancelled, removed, true);
  context_.tag_writer.remove_selected(*this, CancellationHandler::is_cancelled, removed);
  context_.has_queue_changed = true;
  for (auto& delivery : removed) {
    cancel_delivery(now, std::move(delivery));
  }
}

void ConnectionRecord::cancel_delivery(Instant now, std::unique_ptr<Delivery> delivery) {
  StreamRecord& stream = *delivery->stream;
  const bool may_be_handed_over = CancellationHandler::may_be_handed_over(*delivery) ||
                                  follows_check_gap(now, delivery->id.sequence);
  const Verdict verdict =
      context_.queue.get_traits().judge_cancellation(source_, may_be_handed_over);
  // The store may hold an earlier verdict of a message that was handed over.
  audit_delivery(context_.audit, *delivery,
                 may_be_handed_over ? Outcome::unknown : Outcome::not_delivered);
  if (delivery->is_ordered) {
    block_successors(delivery->id, delivery->retry.ticket);
  }
  add_entry(stream, {get_sequences(*delivery), verdict}, std::nullopt);
  stream.write.fingerprints.emplace_back(get_sequences(*delivery), delivery->fingerprint);
  free_delivery(std::move(delivery));
}

void ConnectionRecord::add_entry(StreamRecord& stream, OutcomeRun run,
                                 std::optional<std::uint64_t> tag) {
  sender_.unstored_entry_count += streams_.add_entry(stream, std::move(run), tag) ? 1 : 0;
  schedule_write();
}

void ConnectionRecord::schedule_write() {
  if (receipts_.mark_due()) {
    context_.receipt_writer.add_record(shared_from_this());
  }
}

void ConnectionRecord::settle_delivery(Instant now, std::unique_ptr<Delivery> delivery) {
  PW_CHECK(delivery->settlement != Settlement::unsettled);
  StreamRecord& stream = *delivery->stream;
  if (delivery->settlement == Settlement::fenced) {
    handle_end(now);
    discard_delivery(std::move(delivery));
    return;
  }
  if (delivery->settlement == Settlement::released) {
    if (delivery->is_in_doubt && is_active()) {
      receipts_.add_lookup(std::move(delivery));
      schedule_write();
    } else {
      finish_release(now, std::move(delivery));
    }
    return;
  }
  // The application has acted on the message, even if its receipt can no longer be stored.
  audit_delivery(context_.audit, *delivery, get_settled_outcome(*delivery));
  if (!is_active()) {
    if (delivery->settlement == Settlement::needs_receipt) {
      const OutcomeRun run{get_sequences(*delivery), delivery->verdict, delivery->rejection_code,
                           delivery->rejection_reason, delivery->reply};
      keep_fenced_write(now, {.stream_id = delivery->id.stream_id,
                              .entries = {{run, get_settled_tag(*delivery)}},
                              .fingerprints = {{run.sequences, delivery->fingerprint}}});
    }
    if (delivery->is_at_delivery_limit) {
      context_.queue.remove_blocker(source_, delivery->retry.ticket);
    }
    discard_delivery(std::move(delivery));
    return;
  }

  count_settlement(*delivery, sender_, context_.statistics);
  OutcomeRun run{get_sequences(*delivery), delivery->verdict, delivery->rejection_code,
                 std::move(delivery->rejection_reason), std::move(delivery->reply)};
  if (delivery->settlement == Settlement::committed) {
    report_outcome(now, stream, std::move(run));
    free_delivery(std::move(delivery));
  } else {
    const std::uint64_t charge = receipts_.add_settlement(*delivery, run.reply.size());
    add_entry(stream, std::move(run), get_settled_tag(*delivery));
    stream.write.fingerprints.emplace_back(get_sequences(*delivery), delivery->fingerprint);
    free_delivery(std::move(delivery), charge);
  }
}

void ConnectionRecord::report_outcome(Instant now, StreamRecord& stream, OutcomeRun run) {
  StreamTable::mark_stored(stream, run.sequences);
  stream.fingerprints.trim_runs(completed_sequence_);
  stream.needs_trim |= run.verdict == Verdict::rejected || !run.reply.empty();
  const StreamId& id = stream.write.stream_id;
  evictions_.record_verdicts(now, id, run.sequences);
  cancellations_.remove_cancellations(id, run.sequences);
  erase_messages(dropped_, id, run.sequences);
  erase_messages(discarded_audit_fields_, id, run.sequences);
  if (connection_ != nullptr) {
    // A restored outbox has given the stream's unlisted sequences to new messages.
    run.sequences = {std::max(run.sequences.begin, stream.sequences.begin),
                     std::min(run.sequences.end, stream.sequences.end)};
    while (run.sequences.begin < run.sequences.end) {
      connection_->report_outcome(now, stream.fingerprints.split_run(run, stream.sequences.end));
    }
  } else if (attach_state_.is_pending) {
    recent_outcomes_.push_back({id, std::move(run)});
  }
  begin_requested_drain();
}

bool ConnectionRecord::follows_dropped_message(const Delivery& delivery) const {
  // An attached connection takes an evicted message for received, and the queue blocks for it.
  return delivery.is_ordered &&
         (connection_ == nullptr || connection_->has_gap_before(delivery.id.sequence)) &&
         std::ranges::any_of(dropped_, [&](const auto& entry) {
           return entry.second.ticket < delivery.retry.ticket;
         });
}

void ConnectionRecord::finish_release(Instant now, std::unique_ptr<Delivery> delivery) {
  if (delivery->is_in_doubt && !is_active()) {
    // The application may have committed its receipt, which only the next owner finds.
    audit_delivery(context_.audit, *delivery, Outcome::unknown);
  }
  check_replaced_sender(now);
  if (is_active() && CancellationHandler::is_cancelled(*delivery)) {
    cancel_delivery(now, std::move(delivery));
    return;
  }
  // Only the sender cancels an expired message. If it has not expired there, it is pulled again.
  const bool is_resumed = is_active() && delivery->generation == source_.generation &&
                          !follows_dropped_message(*delivery) &&
                          context_.queue.to_boot_time(now) < delivery->drop_time &&
                          !delivery->has_stale_drop_time();
  if (is_resumed) {
    // A message that has arrived again blocks the later ones only once it is in the queue.
    context_.push_deliveries();
    source_.may_have_dropped_messages = !dropped_.empty();
    context_.queue.resume_delivery(std::move(delivery));
    context_.has_queue_changed = true;
    return;
  }
  if (delivery->is_ordered) {
    drop_with_successors(now, std::move(delivery));
  } else {
    evict_delivery(std::move(delivery));
  }
  begin_requested_drain();
}

void ConnectionRecord::drop_with_successors(Instant now, std::unique_ptr<Delivery> delivery) {
  const std::uint64_t ticket = delivery->retry.ticket;
  source_.may_have_dropped_messages = true;
  context_.push_deliveries();
  DeliveryList removed;
  context_.queue.remove_selected(source_, select_ordered_after(ticket), removed);
  context_.queue.remove_blocker(source_, ticket);
  removed.push_back(std::move(delivery));
  drop_queue_end(now, std::move(removed));
}

void ConnectionRecord::discard_delivery(std::unique_ptr<Delivery> delivery) {
  delivery->stream->remove_outstanding(get_sequences(*delivery));
  delivery->stream->fingerprints.remove_message(delivery->id.sequence, delivery->fingerprint);
  if (connection_ != nullptr) {
    connection_->get_history().remove_message(delivery->id.sequence, delivery->fingerprint);
  }
  if (delivery->retry.delivery_count != 0) {
    dropped_[delivery->id] = delivery->retry;
  }
  if (context_.audit != nullptr) {
    discarded_audit_fields_[delivery->id] = {delivery->tag, delivery->payload.get_bytes().size(),
                                             delivery->retry.delivery_count, delivery->queue_time};
  }
  const std::uint64_t kept_charge =
      has_ended() ? context_.fenced_messages.keep_message(*delivery) : 0;
  free_delivery(std::move(delivery), kept_charge);
}

void ConnectionRecord::free_delivery(std::unique_ptr<Delivery> delivery,
                                     std::uint64_t kept_charge) {
  const std::uint64_t charge = delivery->get_charge();
  sender_.release_memory(delivery->admission_index, charge, source_.priority);
  sender_.passing_bytes -= delivery->has_passed_waiter ? charge : 0;
  --context_.unsettled_count;
  --delivery_count_;
  context_.memory.release_fetched(charge - kept_charge);
  context_.buffer_pool.recycle_buffer(std::move(delivery->payload));
  for (ReceiverSession* session : sender_.sessions) {
    session->handle_memory_release();
  }
  if (context_.spare_deliveries.size() < kMaxSpareDeliveryCount) {
    *delivery = {};
    context_.spare_deliveries.push_back(std::move(delivery));
  }
}

void ConnectionRecord::evict_delivery(std::unique_ptr<Delivery> delivery) {
  evictions_.add_message(*delivery);
  discard_delivery(std::move(delivery));
}

void ConnectionRecord::drop_queue(Instant now) {
  source_.may_have_dropped_messages = true;
  context_.push_deliveries();
  DeliveryList removed;
  if (evictions_.has_messages() || streams_.has_outstanding_messages()) {
    context_.queue.remove_deliveries({&source_}, removed);
    context_.tag_writer.remove_selected(
        *this, [](const Delivery& /*delivery*/) { return true; }, removed);
  }
  pull_evicted_messages(now, std::move(removed));
}

void ConnectionRecord::pull_due_messages(Instant now) {
  // A head that is not on its way, for lack of memory or of a sender, ends in a pull of everything.
  if (const auto head = evictions_.find_pulled_head();
      connection_ != nullptr && head &&
      (dropped_.contains(*head)
           ? connection_->get_admitted_sequence() > head->sequence
           : context_.queue.is_blocker(source_, *evictions_.get_head_ticket()))) {
    evictions_.postpone_successors(now);
  }
  if (!evictions_.has_due_messages(now)) {
    return;
  }
  const auto kind = evictions_.select_pull(
      now, has_waiting_unordered(),
      connection_ != nullptr ? connection_->find_oldest_partial() : std::nullopt);
  if (!kind) {
    return;
  }
  DeliveryList removed;
  if (kind == EvictionTracker::PullKind::head) {
    // The successors that have arrived since its eviction may hold the memory that it needs.
    context_.push_deliveries();
    context_.queue.remove_selected(source_, select_ordered_after(*evictions_.get_head_ticket()),
                                   removed);
  } else if (kind == EvictionTracker::PullKind::all_ordered) {
    remove_evicted_successors(removed);
  }
  for (auto& delivery : removed) {
    evict_delivery(std::move(delivery));
  }
  pull_messages(now, evictions_.take_due_sequences(now, *kind));
}

void ConnectionRecord::remove_evicted_successors(DeliveryList& removed) {
  source_.may_have_dropped_messages = true;
  context_.push_deliveries();
  if (const auto ticket = evictions_.get_head_ticket()) {
    context_.queue.remove_behind_evicted(source_, *ticket, removed);
    context_.tag_writer.remove_selected(*this, &Delivery::is_ordered, removed);
  }
}

void ConnectionRecord::pull_evicted_messages(Instant now, DeliveryList removed) {
  for (auto& delivery : removed) {
    evict_delivery(std::move(delivery));
  }
  pull_messages(now, evictions_.take_all_sequences());
}

void ConnectionRecord::pull_messages(Instant now, const IntervalSet& sequences) {
  if (connection_ != nullptr && !sequences.empty()) {
    evictions_.record_pull(now, connection_->get_admitted_sequence());
    connection_->pull_again(now, sequences);
  }
}

void ConnectionRecord::revoke_messages(Instant now) {
  ++source_.generation;
  drop_queue(now);
}

void ConnectionRecord::drop_queue_end(Instant now, DeliveryList removed) {
  if (evictions_.has_messages()) {
    remove_evicted_successors(removed);
  }
  context_.tag_writer.remove_selected(*this, &Delivery::is_ordered, removed);
  pull_evicted_messages(now, std::move(removed));
}

void ConnectionRecord::handle_possible_successor(Instant now) {
  if (is_active()) {
    context_.queue.block_source(now, source_);
    check_replaced_sender(now);
  }
}

void ConnectionRecord::observe_sender(Instant send_time) {
  if (send_time > source_.successor_time.load(std::memory_order_relaxed)) {
    context_.queue.unblock_source(source_);
    context_.has_queue_changed = true;
  }
}

void ConnectionRecord::check_replaced_sender(Instant now) {
  const Instant successor_time = source_.successor_time;
  if (successor_time == kNever) {
    return;
  }
  if (connection_ == nullptr || has_ended()) {
    revoke_messages(now);
    context_.queue.unblock_source(source_);
    return;
  }
  ReceiverSession& session = connection_->get_session();
  if (now < successor_time + kSuccessorTimeout + 4 * session.get_round_trip_time()) {
    session.request_status(now);
    return;
  }
  revoke_messages(now);
  // After a stop of its clock, a running sender's packets look old. A new attach shows that it
  // runs.
  if (now < session.get_receive_time() + kSuccessorTimeout / 2) {
    detach_sender(now, {ErrorCode::closed, "another sender with this name has started"});
    context_.queue.unblock_source(source_);
  }
}

void ConnectionRecord::prepare_attach(Instant now) {
  if (identities_.size() == kMaxIdentityCount) {
    revoke_messages(now);
  } else if (evictions_.has_messages()) {
    drop_queue(now);
  }
  if (identities_.size() == kMaxIdentityCount || !streams_.has_outstanding_messages()) {
    identities_.clear();
  }
}

void ConnectionRecord::add_identity(Instant /*now*/, std::shared_ptr<const PeerIdentity> identity) {
  if (std::ranges::count(identities_, identity) == 0) {
    identities_.push_back(std::move(identity));
  }
}

void ConnectionRecord::verify_identities(Instant now,
                                         const std::function<Status(const PeerIdentity&)>& verify) {
  const auto is_revoked = [&](const auto& identity) {
    const Status status = verify(*identity);
    return !status && status.error().code == ErrorCode::authentication;
  };
  if (std::erase_if(identities_, is_revoked) != 0) {
    revoke_messages(now);
    source_.authorized_generation = source_.generation.load();
  }
}

bool ConnectionRecord::has_waiting_unordered() const {
  return connection_ != nullptr && connection_->has_waiting_unordered();
}

bool ConnectionRecord::waits_for_retry(Instant now) const {
  const Instant retry_time = source_.retry_time;
  const bool has_retry = now - kRetryMargin < retry_time;
  if (!has_retry && !evictions_.has_messages()) {
    return false;
  }
  return (has_retry && now >= retry_time) || retry_sample_ != sample_retries(source_) ||
         now < retry_activity_time_ + kMaxParkingTime;
}

void ConnectionRecord::trim_streams() {
  if (is_active() && streams_.trim_streams(completed_sequence_)) {
    schedule_write();
  }
}

void ConnectionRecord::run_timers(Instant now) {
  check_replaced_sender(now);
  if (connection_ == nullptr) {
    evictions_.record_progress(now, 0, kMaxCounter);
  } else {
    evictions_.record_progress(now, connection_->get_received_bytes(),
                               std::min(connection_->get_admitted_sequence(),
                                        connection_->find_oldest_partial().value_or(kMaxCounter)));
  }
  pull_due_messages(now);
  context_.tag_writer.run_timers(now, *this);
  const std::pair sample = sample_retries(source_);
  has_new_delivery_ &= std::exchange(retry_sample_, sample) == sample;
  if (!has_new_delivery_ || sample.first >= delivery_count_) {
    retry_activity_time_ = now;
  }
  if (context_.queue.was_suspended(source_)) {
    // Only a new attach shows that the sender has had no other receiver meanwhile.
    detach_sender(now, {ErrorCode::closed, "the receiver's host was suspended"});
  }
  if (connection_ != nullptr && connection_->needs_further_attach()) {
    detach_sender(now, {ErrorCode::closed, "the next attach has further stored outcomes"});
  }
  if (connection_ == nullptr && !attach_state_.is_pending) {
    recent_outcomes_.clear();
    if (!streams_.has_outstanding_messages()) {
      drop_queue(now);
      if (sender_.use_count > kMaxRetainedCount || count_streams() > kMaxRetainedStreamCount ||
          !attach_state_.retention.retain_ownership(now, source_.check_expiry)) {
        begin_drain();
      }
    }
  }
}

bool ConnectionRecord::is_idle() {
  return is_active() && !has_outstanding_messages() && !is_writing() && !is_held() &&
         !attach_state_.is_pending && source_.successor_time.load() == kNever &&
         !get_tags().has_reservation();
}

void ConnectionRecord::set_drain_request(Instant now, bool is_requested,
                                         std::uint32_t transfer_nonce) {
  // A drain that has begun cannot be withdrawn.
  if (!is_active()) {
    return;
  }
  if (std::exchange(transfer_nonce_, transfer_nonce) != transfer_nonce) {
    transfer_nonce_time_ = now;
  }
  if (std::exchange(is_drain_requested_, is_requested) == is_requested) {
    return;
  }
  if (is_requested) {
    // Partial messages stay, since the sender may withdraw the request.
    revoke_messages(now);
    begin_requested_drain();
  } else {
    connection_->deliver_complete_messages();
  }
  connection_->get_session().mark_changed();
}

void ConnectionRecord::begin_requested_drain() {
  if (is_drain_requested_ && !streams_.has_outstanding_messages()) {
    begin_drain();
  }
}

void ConnectionRecord::begin_drain() {
  if (is_active()) {
    state_ = State::draining;
    context_.tag_writer.release_reservation(*this);
    schedule_write();
  }
}

DrainNotice ConnectionRecord::make_drain_notice() const {
  // A suspension shortens `check_expiry` by an unknown time.
  if (transfer_nonce_ == 0 || context_.queue.was_suspended(source_)) {
    return {};
  }
  std::uint64_t flagged_end = source_.flagged_end;
  for (const auto& [id, stream] : streams_.get_streams()) {
    flagged_end = std::max(flagged_end, stream.handed_end.load());
  }
  // Their streams may have left the table.
  for (const auto& [id, retry] : dropped_) {
    flagged_end = std::max(flagged_end, id.sequence + 1);
  }
  const Duration validity = source_.check_expiry.load() - transfer_nonce_time_;
  if (flagged_end == kMaxCounter || validity <= Duration()) {
    return {};
  }
  return {{transfer_nonce_, source_.ownership.epoch + 1, std::min(validity, kMaxTransferValidity)},
          flagged_end};
}

void ConnectionRecord::handle_end(Instant now, const DrainNotice& notice) {
  if (std::exchange(state_, State::ended) == State::active) {
    if (connection_ != nullptr && streams_.has_outstanding_messages()) {
      context_.fenced_messages.start_retention(now, source_, connection_->get_attachment());
    }
    detach_sender(now, {ErrorCode::fenced, "this receiver no longer owns the connection"});
    revoke_messages(now);
    context_.tag_writer.release_reservation(*this);
  } else if (is_drain_requested_) {
    detach_sender(now, {ErrorCode::closed, kDrainedText}, notice);
  }
  check_replaced_sender(now);
}

void ConnectionRecord::handle_check(Instant now, Instant start_time, bool is_contested) {
  if (is_contested) {
    attach_state_.retention.record_interruption();
  } else if (const Instant expiry = source_.check_expiry; expiry != kNever) {
    if (now >= expiry) {
      record_check_gap(now);
    }
    source_.check_expiry = std::max(expiry, start_time + kContestTimeout);
  }
}

void ConnectionRecord::record_check_gap(Instant now) {
  attach_state_.retention.record_interruption();
  attach_state_.check_gaps.record_gap(now);
  source_.flagged_end = kMaxCounter;
  if (connection_ != nullptr) {
    connection_->get_session().request_status(now);
  }
}

void ConnectionRecord::refute_contest(const UniqueId& mark) {
  receipts_.refute_contest(mark);
  schedule_write();
}

WriteOperation ConnectionRecord::take_write(Instant now) {
  if (cancellations_.take_new_cancellations() && is_active()) {
    cancel_queued_deliveries(now);
  }
  WriteOperation operation = receipts_.take_write(source_, completed_sequence_);
  if (state_ == State::draining) {
    operation.is_transfer = transfer_nonce_ != 0 && source_.check_expiry.load() != kNever;
    IntervalSet& sequences = operation.drained_sequences.emplace();
    for (const auto& [id, stream] : streams_.get_streams()) {
      for (const Interval& range : stream.outstanding.subtract(stream.decided)) {
        sequences.insert(range);
      }
    }
    for (const auto& [id, retry] : dropped_) {
      sequences.insert_value(id.sequence);
    }
  }
  return operation;
}

void ConnectionRecord::finish_write(Instant now, const WriteOperation& operation,
                                    WriteResult& result) {
  PendingReceipts::FinishedWrite write = receipts_.finish_write(operation, result);
  context_.memory.release_fetched(write.waiters.charge);
  sender_.unstored_entry_count -= write.entry_count;
  sender_.row_growth += result.row_growth;
  for (auto& [stream_id, run] : write.outcomes) {
    report_outcome(now, streams_.get_stream(stream_id), std::move(run));
  }
  if (result.is_fenced || operation.drained_sequences) {
    handle_end(now,
               operation.is_transfer && !result.is_fenced ? make_drain_notice() : DrainNotice());
  }
  for (std::size_t index = 0; result.is_fenced && index < operation.streams.size(); ++index) {
    keep_fenced_write(now, operation.streams[index]);
  }
  for (const std::uint64_t ticket : write.waiters.blocker_tickets) {
    context_.queue.remove_blocker(source_, ticket);
    context_.has_queue_changed = true;
  }
  for (auto& delivery : write.waiters.lookups) {
    if (delivery->stream->decided.contains(delivery->id.sequence)) {
      if (delivery->settlement == Settlement::committed) {
        audit_delivery(context_.audit, *delivery, get_settled_outcome(*delivery));
        count_settlement(*delivery, sender_, context_.statistics);
      }
      context_.queue.remove_blocker(source_, delivery->retry.ticket);
      context_.has_queue_changed = true;
      free_delivery(std::move(delivery));
    } else {
      finish_release(now, std::move(delivery));
    }
  }
}

}  // namespace pullwire
