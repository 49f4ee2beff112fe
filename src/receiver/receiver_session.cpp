// The session's lifetime and its handling of packets from the sender.
#include "receiver/receiver_session.hpp"

#include <fmt/core.h>

#include "base/prefetch.hpp"
#include "path/packet_builder.hpp"
#include "receiver/position_comparison.hpp"
#include "receiver/stream_eviction.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kPacketsPerAck = 128;
/// The size to which a trimming switch cuts a UDP payload.
constexpr std::size_t kTrimmedSize = 64;
constexpr std::size_t kMaxTrimmedReports = 64;

Error make_violation(std::string_view description) {
  return {ErrorCode::protocol, fmt::format("the sender {}", description)};
}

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

ReceiverSession::ReceiverSession(Instant now, ShardContext& context, SenderRecord& sender,
                                 SessionSetup setup, const AttachRequest& request)
    : context_(context),
      sender_(sender),
      id_(setup.id),
      account_index_(setup.account.index),
      peer_(std::move(setup.peer)),
      instance_id_(request.instance_id),
      attach_number_(request.attach_number),
      has_alternatives_(request.has_alternatives),
      start_time_(now),
      receive_time_(now),
      paths_(1),
      ledger_(context.statistics.credit),
      reported_(request.confirmed),
      reassembly_(context, sender, setup.streams,
                  collect_done_sequences(setup.streams, request.confirmed)),
      admission_(now, context, sender, reassembly_),
      status_time_(now),
      completed_sequence_(request.confirmed.find_absent(0)),
      max_unearned_credit_(std::max<double>(
          kMinUnearnedCredit, static_cast<double>(context.budget.get_config().link_rate) *
                                  to_seconds(kUnearnedCreditTime))),
      charged_counters_{.granted = setup.account.first_window},
      window_{.standing_credit = setup.account.first_window},
      control_send_time_(now) {
  paths_[0].set_validated_route(peer_.route);
  ledger_.raise_limit(setup.account.first_window);
  sender_.sessions.push_back(this);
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

ReceiverSession::~ReceiverSession() {
  context_.budget.close_account(account_index_);
  std::erase(sender_.sessions, this);
  for (const SessionStream& stream : reassembly_.get_streams()) {
    stream.record->owner = nullptr;
  }
}

bool ReceiverSession::is_alive(Instant now) const {
  return has_status() && now < receive_time_ + 2 * kKeepAliveInterval + 1s;
}

std::uint64_t ReceiverSession::get_end_sequence() const {
  // The second window allows for a status that is overtaken by data.
  return std::min(completed_sequence_ + 2 * kMaxPendingMessages, kMaxCounter);
}

void ReceiverSession::prefetch_state() const {
  prefetch_objects(paths_.data(), paths_.size());
  prefetch_objects(&sender_);
  peer_.protector->prefetch_open_key();
}

std::uint64_t ReceiverSession::get_admission_end() const {
  if (!sender_.has_excess_entries) {
    return get_end_sequence();
  }
  return outcome_log_.size() > kReducedWindowSize
             ? 0
             : std::min(completed_sequence_ + kReducedWindowSize, kMaxCounter);
}

Status ReceiverSession::handle_datagram(Instant now, const Datagram& datagram) {
  const PacketHeader header = read_packet_header(datagram.bytes);
  ReceivedPackets first_packets;
  const bool is_new_path = header.path_index >= paths_.size();
  ReceivedPackets& packets =
      is_new_path ? first_packets : paths_[header.path_index].get_received_packets();
  const auto arrival = header.path_index < kMaxPathCount
                           ? packets.open_packet(*peer_.protector, header, datagram.bytes)
                           : std::nullopt;
  if (!arrival) {
    handle_invalid_packet(now, datagram, header);
    return {};
  }
  if (is_new_path) {
    paths_.resize(header.path_index + 1U);
    paths_.back().get_received_packets() = std::move(first_packets);
  }
  SenderPacket& packet = context_.packet;
  if (!parse_packet(get_packet_body(datagram.bytes), packet)) {
    return make_violation("sent a malformed packet");
  }
  ++context_.statistics.packets_received;
  receive_time_ = now;
  latest_path_index_ = header.path_index;
  if (has_alternatives_ && packet.status) {
    const Instant expiry =
        start_time_ + lease_.compute_expiry(*packet.status, datagram.arrival_time - start_time_);
    std::atomic<Instant>& lease_expiry = sender_.identity->lease_expiry;
    lease_expiry.store(std::max(expiry, lease_expiry.load()), std::memory_order_relaxed);
  }
  const auto wire_size =
      static_cast<std::uint32_t>(datagram.bytes.size() + datagram.route.remote.get_header_size());
  const bool is_new_route = paths_[header.path_index].handle_packet(
      datagram, wire_size, arrival->is_highest, context_.random);
  if (packet.has_ping || is_new_route) {
    probed_paths_ |= 1U << header.path_index;
  }
  if (Status status = handle_frames(now, datagram, header.path_index); !status) {
    return status;
  }
  // An ack waits in the hope of sharing a packet with an outcome or a grant.
  const bool is_urgent = !packet.waiting.sizes.empty() || probed_paths_ != 0 ||
                         arrival->is_out_of_order || ++unacked_packet_count_ >= kPacketsPerAck;
  schedule_control(is_urgent ? now : now + get_max_ack_delay(status_.round_trip_time));
  return {};
}

void ReceiverSession::handle_invalid_packet(Instant now, const Datagram& datagram,
                                            const PacketHeader& header) {
  // A trimmed packet cannot be authenticated, so it only hastens a retransmission.
  if (datagram.bytes.size() == kTrimmedSize && header.path_index < paths_.size() &&
      paths_[header.path_index].is_known() &&
      paths_[header.path_index].get_route() == datagram.route) {
    ++context_.statistics.trimmed_packets;
    if (trimmed_packets_.size() < kMaxTrimmedReports) {
      trimmed_packets_.push_back({header.path_index, header.truncated_number});
      schedule_control(now);
    }
  } else {
    ++context_.statistics.invalid_packets;
  }
}

Status ReceiverSession::handle_frames(Instant now, const Datagram& datagram,
                                      std::uint8_t path_index) {
  const SenderPacket& packet = context_.packet;
  bool has_credit = true;
  if (packet.truncated_spend) {
    const auto wire_size =
        static_cast<std::uint32_t>(datagram.bytes.size() + datagram.route.remote.get_header_size());
    const std::uint64_t previous_lost = ledger_.get_counters().lost;
    const std::uint64_t previous_late = ledger_.get_counters().late;
    has_credit = ledger_.record_arrival(path_index, *packet.truncated_spend, wire_size);
    LinkObservation& observation = context_.report.observation;
    observation.arrived_bytes += wire_size;
    observation.lost_bytes += ledger_.get_counters().lost - previous_lost;
    observation.late_bytes += ledger_.get_counters().late - previous_late;
  }
  for (const WriteOffFrame& write_off : packet.write_offs) {
    has_credit = has_credit && ledger_.record_write_off(write_off.path_index, write_off.path_spend);
  }
  if (!has_credit || (packet.status && !ledger_.record_forfeited(packet.status->forfeited))) {
    return make_violation("spent more link credit than it was granted");
  }
  if (packet.status) {
    observe_delay(now, paths_[path_index],
                  datagram.arrival_time - start_time_ - packet.status->timestamp);
    if (packet.status->number > status_.number) {
      status_time_ = datagram.arrival_time;
      if (Status status = handle_status(now, *packet.status); !status) {
        return status;
      }
    }
  }
  sender_.uncounted_frame_count += packet.waiting.sizes.size() + packet.data.size();
  count_sender_entries(now);
  if (!packet.waiting.sizes.empty()) {
    admission_.handle_waiting_list(packet.waiting, get_admission_end());
    mark_changed();
  }
  if (packet.path_response) {
    paths_[path_index].handle_response(*packet.path_response);
  }
  for (const DataFrame& frame : packet.data) {
    if (Status status = handle_data(now, frame); !status) {
      return status;
    }
  }
  return packet.close ? Status(packet.close->error) : Status();
}

void ReceiverSession::observe_delay(Instant now, ReceiverPath& path, Duration one_way_delay) {
  const Duration queue_delay = path.add_delay_sample(now, one_way_delay);
  // The first samples of a path are their own minimum.
  if (queue_delay > Duration()) {
    LinkObservation& observation = context_.report.observation;
    observation.min_queue_delay = std::min(observation.min_queue_delay, queue_delay);
    if (std::exchange(context_.sampled_session, id_.number) != id_.number) {
      ++observation.session_change_count;
    }
  }
}

Status ReceiverSession::handle_status(Instant now, const StatusFrame& status) {
  const bool is_first_status = !has_status();
  status_ = status;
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
  admitted_backlog_ = 0;
  completed_sequence_ =
      std::clamp(status.completed_sequence, completed_sequence_, reported_.find_absent(0));
  admission_.handle_status(status);
  outcome_log_.handle_acknowledgement(now, status.outcome_index,
                                      status.round_trip_time + status.round_trip_time / 2 + 1ms);
  mark_changed();
  if (outcome_log_.size() > 4 * kMaxPendingMessages) {
    return make_violation("does not acknowledge its outcomes");
  }
  return {};
}

Status ReceiverSession::handle_data(Instant now, const DataFrame& frame) {
  if (frame.sequence >= get_end_sequence()) {
    return make_violation("has too many messages without an outcome");
  }
  if (reassembly_.needs_admission(frame.sequence) && !admission_.admit_on_arrival(now, frame)) {
    ++context_.statistics.trimmed_packets;
    if (admission_.is_window_outdated()) {
      schedule_control(now);
    }
    return {};
  }
  if (!reassembly_.add_frame(frame)) {
    return make_violation("sent contradictory or too many fragments of a message");
  }
  return {};
}

void ReceiverSession::handle_receipt(Instant now, const StreamRecord& stream,
                                     const Receipt& receipt) {
  // After a rollback of the outbox, the session's part of the stream ends below its receipts.
  const auto& streams = reassembly_.get_streams();
  const auto found =
      std::ranges::find(streams.rbegin(), streams.rend(), &stream, &SessionStream::record);
  const SequenceRange range{std::max(receipt.sequences.begin, found->sequences.begin),
                            std::min(receipt.sequences.end, found->sequences.end)};
  found->record->completed_sequence = completed_sequence_;
  if (reported_.insert(range) != 0) {
    outcome_log_.append_run(
        {range, receipt.verdict, receipt.rejection_code, receipt.rejection_reason});
    schedule_control(now);
  }
}

void ReceiverSession::revoke_window(Instant now) {
  admission_.revoke_from(0);
  schedule_control(now);
}

ConnectionStatistics ReceiverSession::get_statistics(Instant now) const {
  const bool is_confirmed = reported_.find_absent(0) >= reassembly_.get_admitted_sequence() &&
                            status_.limiter != Limiter::memory &&
                            status_.limiter != Limiter::storage &&
                            status_.completed_sequence < reported_.find_absent(0);
  const bool has_pending = status_.limiter != Limiter::none && !is_confirmed;
  const Limiter limiter = now > receive_time_ + 5 * kMaxPollInterval + status_.round_trip_time
                              ? Limiter::no_path
                              : status_.limiter;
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
  const std::uint64_t admitted_sequence = reassembly_.get_admitted_sequence();
  statistics.pending_messages =
      admitted_sequence - reported_.intersect({0, admitted_sequence}).count_values();
  for (std::uint32_t index = 0; index < paths_.size(); ++index) {
    if (paths_[index].is_known()) {
      PathStatistics& path = statistics.paths.emplace_back(paths_[index].get_statistics(now));
      path.index = index;
      path.round_trip_time = index == status_.reply_path ? status_.round_trip_time : Duration();
    }
  }
  return statistics;
}

}  // namespace pullwire
