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
/// What a settled message still counts until its receipt is stored, so that a failing store
/// becomes back-pressure.
constexpr std::uint64_t kReceiptCharge = 256;
/// With four round trips, how long a sender has to answer after another program's start.
constexpr Duration kSuccessorTimeout = 1s;
constexpr Duration kMaxPullPause = 5s;
/// Replaces that while bytes keep arriving.
constexpr Duration kMaxBusyPullPause = 20s;
/// The successors of a message that was pulled alone follow once it has been held for this long.
constexpr Duration kMaxHeadHoldTime = 2s;
/// A window lists the ranges between those of a pull, and of the incomplete messages.
constexpr std::size_t kMaxPulledRanges = kMaxKeptRanges / 2;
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

bool is_cancelled(const Delivery& delivery) {
  return delivery.stream->cancelled.contains(delivery.id.sequence);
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
  return delivery.verdict == Verdict::consumed ? Outcome::delivered : Outcome::rejected;
}

void count_settlement(const Delivery& delivery, SenderRecord& sender, ReceiverStatistics& totals) {
  const bool is_consumed = delivery.verdict == Verdict::consumed;
  ++(is_consumed ? sender.consumed_count : sender.rejected_count);
  ++(is_consumed ? totals.consumed_messages : totals.rejected_messages);
  sender.consumed_bytes += is_consumed ? delivery.payload.get_bytes().size() : 0;
}

/// Settles each of `lookups` for which `result` has a verdict of the application.
void apply_found_verdicts(const DeliveryList& lookups, const WriteOperation& operation,
                          const WriteResult& result) {
  std::map<MessageId, Delivery*> deliveries;
  for (const auto& delivery : lookups) {
    deliveries[delivery->id] = delivery.get();
  }
  for (std::size_t index = 0; !deliveries.empty() && index < operation.streams.size(); ++index) {
    const StreamId& id = operation.streams[index].stream_id;
    for (const OutcomeRun& run : result.outcomes[index]) {
      if (run.verdict != Verdict::consumed && run.verdict != Verdict::rejected) {
        continue;
      }
      const auto end = deliveries.lower_bound({id, run.sequences.end});
      for (auto entry = deliveries.lower_bound({id, run.sequences.begin}); entry != end; ++entry) {
        entry->second->settle(Settlement::committed, run.verdict, run.rejection_code);
      }
    }
  }
}

/// The store keeps no code and no reason with Verdict::forgotten. Returns the stored `outcomes` of
/// `write` with those that its entries have.
std::vector<OutcomeRun> restore_refusal_reasons(std::vector<OutcomeRun> outcomes,
                                                const StreamWrite& write) {
  std::map<std::uint64_t, const OutcomeRun*> refusals;
  for (const StreamWrite::Entry& entry : write.entries) {
    if (entry.run.verdict == Verdict::forgotten && entry.run.has_rejection()) {
      refusals.emplace(entry.run.sequences.begin, &entry.run);
    }
  }
  if (refusals.empty()) {
    return outcomes;
  }
  std::vector<OutcomeRun> result;
  for (OutcomeRun& run : outcomes) {
    for (auto refusal = refusals.lower_bound(run.sequences.begin);
         run.verdict == Verdict::forgotten && refusal != refusals.end() &&
         refusal->first < run.sequences.end;
         ++refusal) {
      result.push_back({{run.sequences.begin, refusal->first}, Verdict::forgotten});
      result.push_back(*refusal->second);
      run.sequences.begin = refusal->first + 1;
    }
    result.push_back(std::move(run));
  }
  std::erase_if(result,
                [](const OutcomeRun& run) { return run.sequences.begin == run.sequences.end; });
  return result;
}

}  // namespace

ConnectionRecord::ConnectionRecord(ShardContext& context, SenderRecord& sender,
                                   const ConnectionKey& key, const Ownership& ownership)
    : context_(context), sender_(sender), source_{key, ownership, context.shard_index} {}

void ConnectionRecord::detach_sender(Instant now, const Error& error) {
  if (connection_ != nullptr) {
    connection_->get_session().detach_connection(now, connection_->get_id(), error);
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
      stream.outstanding.insert_value(sequence);
      add_entry(stream, std::move(run), tag);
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
  if (delivery->has_pending_cancellation()) {
    const std::scoped_lock lock(source_.cancelled_ids_mutex);
    source_.cancelled_ids.erase(delivery->id);
  }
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

void ConnectionRecord::add_verdict(OutcomeRun run, std::optional<std::uint64_t> tag) {
  StreamRecord& stream = streams_.find_stream(run.sequences.begin);
  stream.outstanding.insert(run.sequences);
  add_entry(stream, std::move(run), tag);
}

void ConnectionRecord::refuse_message(OutcomeRun rejection, std::uint64_t tag, std::uint64_t size,
                                      bool may_repeat) {
  const std::uint64_t sequence = rejection.sequences.begin;
  const bool is_unknown = context_.queue.get_traits().judge_cancellation(
                              may_repeat || sequence < source_.flagged_end) == Verdict::forgotten;
  audit_unqueued_message(sequence, {.tag = tag,
                                    .size = size,
                                    .outcome = is_unknown ? Outcome::unknown : Outcome::rejected,
                                    .rejection_code = rejection.rejection_code});
  rejection.verdict = is_unknown ? Verdict::forgotten : Verdict::rejected;
  add_verdict(std::move(rejection), is_unknown ? std::nullopt : std::optional(tag));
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
  if (evicted_.find_first(frame.sequences)) {
    evicted_.erase(frame.sequences);
    if (evicted_.empty()) {
      evicted_unordered_.clear();
    }
    if (evicted_.empty() && source_.delayed_count == 0) {
      source_.retry_time = now;
    }
  }
  for (Interval range = frame.sequences; range.begin < range.end;) {
    StreamRecord& stream = streams_.find_stream(range.begin);
    const std::uint64_t sequence = stream.decided.find_absent(range.begin);
    range.begin = std::min(sequence + 1, stream.sequences.end);
    if (sequence >= std::min(range.end, stream.sequences.end)) {
      continue;
    }
    if (!stream.outstanding.contains(sequence)) {
      const bool was_dequeued = dropped_.contains({stream.write.stream_id, sequence});
      const bool may_be_handed_over =
          frame.may_repeat || was_dequeued || follows_check_gap(now, sequence);
      audit_unqueued_message(
          sequence, {.outcome = may_be_handed_over ? Outcome::unknown : Outcome::not_delivered});
      add_verdict({{sequence, sequence + 1},
                   context_.queue.get_traits().judge_cancellation(may_be_handed_over)});
      continue;
    }
    if (frame.may_repeat) {
      stream.cancelled_with_flag.insert_value(sequence);
    }
    if (stream.cancelled.insert({sequence, sequence + 1}) != 0) {
      source_.cancelled_end = std::max(source_.cancelled_end.load(), sequence + 1);
      // The queue is searched once for each write, however many cancellations arrive.
      has_new_cancellations_ = true;
      schedule_write();
      const StreamId& id = stream.write.stream_id;
      const std::scoped_lock lock(source_.cancelled_ids_mutex);
      std::set<MessageId>& ids = source_.cancelled_ids;
      ids.erase(ids.lower_bound({id, 0}), ids.lower_bound({id, completed_sequence_}));
      ids.insert({id, sequence});
    }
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
  context_.queue.remove_selected(source_, is_cancelled, removed);
  context_.tag_writer.remove_selected(*this, is_cancelled, removed);
  context_.has_queue_changed = true;
  for (auto& delivery : removed) {
    cancel_delivery(now, std::move(delivery));
  }
}

void ConnectionRecord::cancel_delivery(Instant now, std::unique_ptr<Delivery> delivery) {
  StreamRecord& stream = *delivery->stream;
  const bool may_be_handed_over = delivery->retry.delivery_count != 0 || delivery->is_redelivered ||
                                  stream.cancelled_with_flag.contains(delivery->id.sequence) ||
                                  follows_check_gap(now, delivery->id.sequence);
  const Verdict verdict = context_.queue.get_traits().judge_cancellation(may_be_handed_over);
  // The store may hold an earlier verdict of a message that was handed over.
  audit_delivery(context_.audit, *delivery,
                 may_be_handed_over ? Outcome::unknown : Outcome::not_delivered);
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
  if (!std::exchange(is_write_due_, true)) {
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
      streams_.add_lookup(stream, delivery->id.sequence);
      lookups_.push_back(std::move(delivery));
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
                              .entries = {{run, delivery->tag}},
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
    const std::uint64_t charge =
        std::min(kReceiptCharge + run.reply.size(), delivery->get_charge());
    add_entry(stream, std::move(run), delivery->tag);
    stream.write.fingerprints.emplace_back(get_sequences(*delivery), delivery->fingerprint);
    if (delivery->is_at_delivery_limit) {
      blocker_tickets_.push_back(delivery->retry.ticket);
    }
    receipt_charge_ += charge;
    free_delivery(std::move(delivery), charge);
  }
}

void ConnectionRecord::report_outcome(Instant now, StreamRecord& stream, OutcomeRun run) {
  StreamTable::mark_stored(stream, run.sequences);
  stream.fingerprints.trim_runs(completed_sequence_);
  stream.needs_trim |= run.verdict == Verdict::rejected || !run.reply.empty();
  const StreamId& id = stream.write.stream_id;
  if (evicted_head_id_ && evicted_head_id_->stream_id == id &&
      evicted_head_id_->sequence >= run.sequences.begin &&
      evicted_head_id_->sequence < run.sequences.end) {
    evicted_head_id_.reset();
    evicted_head_->due_time = now;
  }
  if (run.sequences.begin < source_.cancelled_end) {
    const std::scoped_lock lock(source_.cancelled_ids_mutex);
    std::set<MessageId>& ids = source_.cancelled_ids;
    ids.erase(ids.lower_bound({id, run.sequences.begin}), ids.lower_bound({id, run.sequences.end}));
  }
  dropped_.erase(dropped_.lower_bound({id, run.sequences.begin}),
                 dropped_.lower_bound({id, run.sequences.end}));
  discarded_audit_fields_.erase(discarded_audit_fields_.lower_bound({id, run.sequences.begin}),
                                discarded_audit_fields_.lower_bound({id, run.sequences.end}));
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
  if (is_active() && is_cancelled(*delivery)) {
    context_.queue.remove_blocker(source_, delivery->retry.ticket);
    context_.has_queue_changed = true;
    cancel_delivery(now, std::move(delivery));
    return;
  }
  // Only the sender cancels an expired message. If it has not expired there, it is pulled again.
  const bool is_resumed = is_active() && delivery->generation == source_.generation &&
                          !follows_dropped_message(*delivery) &&
                          context_.queue.to_boot_time(now) < delivery->drop_time;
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
  free_delivery(std::move(delivery));
}

void ConnectionRecord::free_delivery(std::unique_ptr<Delivery> delivery,
                                     std::uint64_t kept_charge) {
  const std::uint64_t charge = delivery->get_charge();
  sender_.release_memory(delivery->admission_index, charge);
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
  const RetryState& retry = delivery->retry;
  if (!delivery->is_ordered) {
    evicted_unordered_.emplace(retry.due_time, delivery->id.sequence);
  } else if (!evicted_head_ || retry.ticket <= evicted_head_->ticket) {
    evicted_head_ = retry;
    evicted_head_id_ = delivery->id;
  }
  evicted_.insert_value(delivery->id.sequence);
  discard_delivery(std::move(delivery));
}

void ConnectionRecord::drop_queue(Instant now) {
  source_.may_have_dropped_messages = true;
  context_.push_deliveries();
  DeliveryList removed;
  if (has_evicted_messages() || streams_.has_outstanding_messages()) {
    context_.queue.remove_deliveries({&source_}, removed);
    context_.tag_writer.remove_selected(
        *this, [](const Delivery& /*delivery*/) { return true; }, removed);
  }
  pull_evicted_messages(now, std::move(removed));
}

void ConnectionRecord::pull_due_messages(Instant now) {
  // A head that is not on its way, for lack of memory or of a sender, ends in a pull of everything.
  if (connection_ != nullptr && is_head_pulled() &&
      (dropped_.contains(*evicted_head_id_)
           ? connection_->get_admitted_sequence() > evicted_head_id_->sequence
           : context_.queue.is_blocker(source_, evicted_head_->ticket))) {
    evicted_head_->due_time = now + kMaxHeadHoldTime;
  }
  const bool is_head_due = evicted_head_ && now >= evicted_head_->due_time;
  const auto has_due_unordered = [&] {
    return !evicted_unordered_.empty() && now >= evicted_unordered_.begin()->first;
  };
  // Admission starts at the lowest sequence, so new messages get memory only between two pulls.
  // A held message can stall a pull indefinitely, so kMaxPullPause counts from the last progress.
  const bool is_paused =
      now < std::min(next_pull_time_, pull_progress_time_ + kMaxPullPause) &&
      (!is_head_due || (has_waiting_unordered() && is_long_blocker(now, *evicted_head_)));
  if (is_paused || !(is_head_due || has_due_unordered())) {
    return;
  }
  // A pull restarts the partial messages behind the first evicted one, so one completes before it.
  const auto partial = connection_ != nullptr ? connection_->find_oldest_partial() : std::nullopt;
  if (partial && partial <= std::exchange(awaited_sequence_, partial).value_or(*partial)) {
    return;
  }
  IntervalSet sequences;
  // Only a message that has been handed over keeps its ticket, and so passes the eviction's
  // blocker.
  if (is_head_due && evicted_head_id_ && !is_head_pulled() && evicted_head_->delivery_count != 0 &&
      is_long_blocker(now, *evicted_head_) && evicted_.count_values() > 1) {
    // The successors that have arrived since its eviction may hold the memory that it needs.
    context_.push_deliveries();
    DeliveryList removed;
    context_.queue.remove_selected(source_, select_ordered_after(evicted_head_->ticket), removed);
    for (auto& delivery : removed) {
      evict_delivery(std::move(delivery));
    }
    sequences.insert_value(evicted_head_id_->sequence);
    evicted_head_->due_time = now + kMaxHeadHoldTime;
  } else if (is_head_due) {
    DeliveryList removed;
    remove_evicted_successors(removed);
    for (auto& delivery : removed) {
      evict_delivery(std::move(delivery));
    }
    evicted_head_.reset();
    evicted_head_id_.reset();
    sequences = evicted_;
    for (const auto& [due_time, sequence] : evicted_unordered_) {
      sequences.erase({sequence, sequence + 1});
    }
  }
  while (has_due_unordered() && sequences.size() < kMaxPulledRanges) {
    const std::uint64_t sequence = evicted_unordered_.extract(evicted_unordered_.begin()).mapped();
    if (evicted_.contains(sequence)) {
      sequences.insert_value(sequence);
    }
  }
  pull_messages(now, sequences);
}

void ConnectionRecord::remove_evicted_successors(DeliveryList& removed) {
  source_.may_have_dropped_messages = true;
  context_.push_deliveries();
  if (evicted_head_) {
    context_.queue.remove_behind_evicted(source_, evicted_head_->ticket, removed);
    context_.tag_writer.remove_selected(*this, &Delivery::is_ordered, removed);
  }
}

void ConnectionRecord::pull_evicted_messages(Instant now, DeliveryList removed) {
  for (auto& delivery : removed) {
    evict_delivery(std::move(delivery));
  }
  evicted_head_.reset();
  evicted_head_id_.reset();
  evicted_unordered_.clear();
  pull_messages(now, evicted_);
}

void ConnectionRecord::pull_messages(Instant now, const IntervalSet& sequences) {
  if (connection_ != nullptr && !sequences.empty()) {
    pull_time_ = pull_progress_time_ = now;
    pulled_end_sequence_ = connection_->get_admitted_sequence();
    connection_->pull_again(now, sequences);
  }
  evicted_ = evicted_.subtract(sequences);
  awaited_sequence_.reset();
}

void ConnectionRecord::revoke_messages(Instant now) {
  ++source_.generation;
  drop_queue(now);
}

void ConnectionRecord::drop_queue_end(Instant now, DeliveryList removed) {
  if (has_evicted_messages()) {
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
  } else if (has_evicted_messages()) {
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
  if (!has_retry && !has_evicted_messages()) {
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
  const std::uint64_t received_bytes =
      connection_ != nullptr ? connection_->get_received_bytes() : 0;
  if (std::exchange(pull_received_bytes_, received_bytes) != received_bytes) {
    pull_progress_time_ = now;
  }
  if (connection_ != nullptr &&
      std::min(connection_->get_admitted_sequence(),
               connection_->find_oldest_partial().value_or(kMaxCounter)) < pulled_end_sequence_) {
    next_pull_time_ = now + std::min(2 * (now - pull_time_), kMaxBusyPullPause);
  } else {
    pulled_end_sequence_ = 0;
  }
  pull_due_messages(now);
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

void ConnectionRecord::set_drain_request(Instant now, bool is_requested) {
  // A drain that has begun cannot be withdrawn.
  if (!is_active() || std::exchange(is_drain_requested_, is_requested) == is_requested) {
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
    schedule_write();
  }
}

void ConnectionRecord::handle_end(Instant now) {
  if (std::exchange(state_, State::ended) == State::active) {
    detach_sender(now, {ErrorCode::fenced, "this receiver no longer owns the connection"});
    revoke_messages(now);
  } else if (is_drain_requested_) {
    detach_sender(now, {ErrorCode::closed, "the connection is drained"});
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
  refuted_mark_ = mark;
  schedule_write();
}

WriteOperation ConnectionRecord::take_write(Instant now) {
  if (std::exchange(has_new_cancellations_, false) && is_active()) {
    cancel_queued_deliveries(now);
  }
  WriteOperation operation{.key = source_.key,
                           .ownership = source_.ownership,
                           .refuted_contest_mark = std::exchange(refuted_mark_, {})};
  streams_.take_writes(completed_sequence_, operation);
  if (state_ == State::draining) {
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
  written_lookups_.swap(lookups_);
  written_blocker_tickets_.swap(blocker_tickets_);
  written_receipt_charge_ = std::exchange(receipt_charge_, 0);
  is_write_due_ = false;
  is_write_out_ = true;
  return operation;
}

void ConnectionRecord::finish_write(Instant now, const WriteOperation& operation,
                                    WriteResult& result) {
  is_write_out_ = false;
  context_.memory.release_fetched(std::exchange(written_receipt_charge_, 0));
  streams_.finish_writes(operation);
  if (!result.is_fenced) {
    apply_found_verdicts(written_lookups_, operation, result);
  }
  for (std::size_t index = 0; index < operation.streams.size(); ++index) {
    sender_.unstored_entry_count -= operation.streams[index].entries.size();
    if (!result.is_fenced) {
      StreamRecord& stream = streams_.get_stream(operation.streams[index].stream_id);
      for (OutcomeRun& run :
           restore_refusal_reasons(std::move(result.outcomes[index]), operation.streams[index])) {
        report_outcome(now, stream, std::move(run));
      }
    }
  }
  if (result.is_fenced || operation.drained_sequences) {
    handle_end(now);
  }
  for (std::size_t index = 0; result.is_fenced && index < operation.streams.size(); ++index) {
    keep_fenced_write(now, operation.streams[index]);
  }
  for (const std::uint64_t ticket : std::exchange(written_blocker_tickets_, {})) {
    context_.queue.remove_blocker(source_, ticket);
    context_.has_queue_changed = true;
  }
  for (auto& delivery : std::exchange(written_lookups_, {})) {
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

void ConnectionRecord::discard_lookups() {
  lookups_.clear();
  written_lookups_.clear();
}

}  // namespace pullwire
