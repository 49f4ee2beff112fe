#include "receiver/receiver_connection.hpp"

#include "receiver/position_comparison.hpp"
#include "receiver/receiver_session.hpp"
#include "receiver/stream_eviction.hpp"

namespace pullwire {
namespace {

constexpr Duration kEntryCountInterval = 50ms;
constexpr std::size_t kFramesPerEntryCount = 8192;

IntervalSet collect_done_sequences(const std::vector<SessionStream>& streams, IntervalSet done) {
  for (const SessionStream& stream : streams) {
    for (const IntervalSet* set : {&stream.record->decided, &stream.record->handed}) {
      for (const Interval& part : set->intersect(stream.sequences)) {
        done.insert(part);
      }
    }
  }
  return done;
}

}  // namespace

ReceiverConnection::ReceiverConnection(Instant now, ShardContext& context, ReceiverSession& session,
                                       ConnectionId id, const std::vector<SessionStream>& streams,
                                       const AttachRequest& request)
    : context_(context),
      session_(session),
      sender_(session.get_sender()),
      id_(id),
      instance_id_(request.instance_id),
      attach_number_(request.attach_number),
      has_alternatives_(request.has_alternatives),
      reported_(request.confirmed),
      reassembly_(context, sender_, streams, collect_done_sequences(streams, request.confirmed)),
      admission_(now, context, sender_, reassembly_),
      status_time_(now),
      completed_sequence_(request.confirmed.find_absent(0)) {
  sender_.connections.push_back(this);
  for (const SessionStream& stream : reassembly_.get_streams()) {
    stream.record->owner = this;
    IntervalSet range;
    range.insert(stream.sequences);
    for (const Interval& unconfirmed : range.subtract(request.confirmed)) {
      for (OutcomeRun& run : stream.record->receipts.list_outcomes(unconfirmed)) {
        reported_.insert(run.sequences);
        outcome_log_.append_run(std::move(run));
      }
    }
  }
}

ReceiverConnection::~ReceiverConnection() {
  std::erase(sender_.connections, this);
  for (const SessionStream& stream : reassembly_.get_streams()) {
    stream.record->owner = nullptr;
  }
}

bool ReceiverConnection::is_alive(Instant now) const {
  return has_status() && now < session_.get_receive_time() + 2 * kKeepAliveInterval + 1s;
}

std::uint64_t ReceiverConnection::get_end_sequence() const {
  // The second window allows for a status that is overtaken by data.
  return std::min(completed_sequence_ + 2 * kMaxPendingMessages, kMaxCounter);
}

std::uint64_t ReceiverConnection::get_admission_end() const {
  if (!sender_.has_excess_entries) {
    return get_end_sequence();
  }
  return outcome_log_.size() > kReducedWindowSize
             ? 0
             : std::min(completed_sequence_ + kReducedWindowSize, kMaxCounter);
}

void ReceiverConnection::count_sender_entries(Instant now, std::size_t frame_count) {
  sender_.uncounted_frame_count += frame_count;
  if (now < sender_.entry_count_time && sender_.uncounted_frame_count < kFramesPerEntryCount) {
    return;
  }
  sender_.uncounted_frame_count = 0;
  sender_.entry_count_time = now + kEntryCountInterval;
  std::size_t count = 0;
  for (const auto& [id, stream] : sender_.streams) {
    count += stream.count_entries();
  }
  std::size_t outcome_count = 0;
  for (const ReceiverSession* session : sender_.sessions) {
    outcome_count += session->count_outcome_runs();
  }
  sender_.has_excess_entries = std::max(count, outcome_count) > kMaxEntryCount;
}

Status ReceiverConnection::handle_status(Instant now, const StatusFrame& session_status,
                                         const ConnectionStatusFrame& status) {
  if (session_status.number <= status_number_) {
    return {};
  }
  const bool is_first_status = !has_status();
  status_ = status;
  status_number_ = session_status.number;
  status_time_ = now;
  if (is_first_status) {
    // The sender has the attach reply, and with it the news of lost receipts.
    for (const SessionStream& stream : reassembly_.get_streams()) {
      stream.record->unreported.clear();
    }
    if (!sender_.is_held) {
      restore_lost_ranges(sender_, context_.receipt_writer, true);
    }
    renew_streams(sender_, context_.kept_stream_count, context_.receipt_writer);
  }
  completed_sequence_ =
      std::clamp(status.completed_sequence, completed_sequence_, reported_.find_absent(0));
  admission_.handle_status(session_status, status.window_epoch);
  outcome_log_.handle_acknowledgement(now, status.outcome_index,
                                      get_outcome_timeout(session_status.round_trip_time));
  count_sender_entries(now, 0);
  if (outcome_log_.size() > 4 * kMaxPendingMessages) {
    return make_violation("does not acknowledge its outcomes");
  }
  return {};
}

void ReceiverConnection::handle_waiting_list(Instant now, const WaitingFrame& frame) {
  count_sender_entries(now, frame.sizes.size());
  admission_.handle_waiting_list(frame, get_admission_end());
}

Status ReceiverConnection::handle_data(Instant now, const DataFrame& frame) {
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
  if (!reassembly_.add_frame(frame)) {
    return make_violation("sent contradictory or too many fragments of a message");
  }
  return {};
}

void ReceiverConnection::extend_lease(Instant expiry) {
  if (has_alternatives_) {
    std::atomic<Instant>& lease_expiry = sender_.identity->lease_expiry;
    lease_expiry.store(std::max(expiry, lease_expiry.load()), std::memory_order_relaxed);
  }
}

void ReceiverConnection::handle_detach(Instant now, const Error& error) {
  sender_.active_time = now;
  context_.events.push_back({EventKind::disconnected, sender_.identity->name, error});
}

void ReceiverConnection::handle_receipt(Instant now, const StreamRecord& stream,
                                        const Receipt& receipt) {
  // After a rollback of the outbox, the connection's part of the stream ends below its receipts.
  const auto& streams = reassembly_.get_streams();
  const auto found =
      std::ranges::find(streams.rbegin(), streams.rend(), &stream, &SessionStream::record);
  const SequenceRange range{std::max(receipt.sequences.begin, found->sequences.begin),
                            std::min(receipt.sequences.end, found->sequences.end)};
  found->record->completed_sequence = completed_sequence_;
  if (reported_.insert(range) != 0) {
    outcome_log_.append_run(
        {range, receipt.verdict, receipt.rejection_code, receipt.rejection_reason});
    session_.schedule_control(now);
  }
}

void ReceiverConnection::revoke_window(Instant now) {
  admission_.revoke_from(0);
  session_.schedule_control(now);
}

ConnectionWindowFrame ReceiverConnection::make_window(Instant now) {
  ConnectionWindowFrame window{.connection_id = id_};
  admission_.fill_window(now, window);
  return window;
}

ConnectionStatistics ReceiverConnection::get_statistics(Instant now) const {
  const std::uint64_t admitted_sequence = reassembly_.get_admitted_sequence();
  const bool is_confirmed =
      reported_.find_absent(0) >= admitted_sequence && status_.limiter != Limiter::memory &&
      status_.limiter != Limiter::storage && status_.completed_sequence < reported_.find_absent(0);
  const bool has_pending = status_.limiter != Limiter::none && !is_confirmed;
  const bool is_silent =
      now > session_.get_receive_time() + 5 * kMaxPollInterval + session_.get_round_trip_time();
  const Limiter limiter = is_silent ? Limiter::no_path : status_.limiter;
  ConnectionStatistics statistics{
      .peer_name = sender_.identity->name,
      .connected = true,
      .limiter = has_pending ? limiter : Limiter::none,
      .oldest_unconfirmed_age =
          has_pending ? status_.oldest_age + (now - status_time_) : Duration(),
      .buffered_bytes = sender_.reserved_bytes,
      .delivered_messages = sender_.consumed_count,
      .rejected_messages = sender_.rejected_count,
      .delivered_bytes = sender_.consumed_bytes,
      .reconnects = sender_.reconnect_count};
  statistics.pending_messages =
      admitted_sequence - reported_.intersect({0, admitted_sequence}).count_values();
  statistics.paths = session_.get_path_statistics(now);
  return statistics;
}

}  // namespace pullwire
