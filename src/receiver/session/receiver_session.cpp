#include "receiver/session/receiver_session.hpp"

#include <fmt/core.h>

#include "base/prefetch.hpp"
#include "path/packet_builder.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kPacketsPerAck = 128;
/// The size to which a trimming switch cuts a UDP payload.
constexpr std::size_t kTrimmedSize = 64;
constexpr std::size_t kMaxTrimmedReports = 64;
/// Room for the header, a challenge, a window and a short ack.
constexpr std::size_t kMinControlSize = 176;

constexpr int kMaxPacketsPerControl = 8;
constexpr Duration kWindowRepeatInterval = 500ms;
/// A session without data for this long gets new conditional credit only with the replies to its
/// keep-alives. Otherwise each burst of other senders would cost it two packets.
constexpr Duration kOfferTime = SenderSchedule::kIdleTime;
/// A session that was heard this recently shares its sender name's weight and allowance.
constexpr Duration kActiveTime = 1s;
/// A status that arrives this long after one with a higher number is rarely just reordered.
constexpr Duration kOutdatedStatusTimeout = 1s;

/// Returns whether the sender neither has a message nor asks for anything.
bool is_keep_alive(const SenderPacket& packet) {
  return packet.data.empty() && packet.waiting_lists.empty() && packet.cancellations.empty() &&
         packet.detaches.empty() && !packet.attach && !packet.close &&
         std::ranges::all_of(packet.connection_statuses, [](const ConnectionStatusFrame& status) {
           return status.limiter == Limiter::none && !status.requests_drain;
         });
}

}  // namespace

Error make_violation(std::string_view description) {
  return {ErrorCode::protocol, fmt::format("the sender {}", description)};
}

ReceiverSession::ReceiverSession(Instant now, ShardContext& context, SenderRecord& sender,
                                 SessionSetup setup)
    : context_(context),
      sender_(sender),
      id_(setup.id),
      peer_(std::move(setup.peer)),
      start_time_(now),
      receive_time_(now),
      data_time_(now),
      sender_clock_(context.queue.to_boot_time(now)),
      paths_(1),
      credit_(context, sender, setup.account),
      echo_{now},
      control_send_time_(now) {
  paths_[0].set_validated_route(peer_.route);
  sender_.sessions.push_back(this);
}

ReceiverSession::~ReceiverSession() {
  std::erase(sender_.sessions, this);
}

ReceiverConnection& ReceiverSession::add_connection(
    std::unique_ptr<ReceiverConnection> connection) {
  return connections_.add_connection(std::move(connection));
}

void ReceiverSession::start_clock(Instant now) {
  start_time_ = echo_.arrival_time = now;
  sender_clock_ = SenderSessionClock(context_.queue.to_boot_time(now));
}

void ReceiverSession::detach_connection(Instant now, ConnectionId id, const Error& error,
                                        const DrainNotice& notice) {
  connections_.detach_connection(now, id, error, notice);
  mark_changed();
  schedule_urgent_control(now);
}

void ReceiverSession::reply_to_attach(Instant now, ConnectionId id, std::vector<std::byte> reply) {
  attaches_.set_reply(id, std::move(reply));
  schedule_urgent_control(now);
}

void ReceiverSession::subscribe_to_members(Instant now, ConnectionId id,
                                           const std::string& group_name, std::uint64_t digest) {
  member_lists_.add_subscriber(id, group_name, digest);
  schedule_member_lists(now);
}

void ReceiverSession::schedule_member_lists(Instant now) {
  schedule_control(std::max(now, member_lists_.update_transfers()));
}

void ReceiverSession::request_status(Instant now) {
  is_ping_due_ = true;
  probed_paths_ = static_cast<std::uint8_t>((1U << paths_.size()) - 1);
  schedule_urgent_control(now);
}

void ReceiverSession::prefetch_state() const {
  prefetch_objects(paths_.data(), paths_.size());
  prefetch_objects(&sender_);
  for (const auto& connection : connections_) {
    prefetch_objects(connection.get());
  }
  peer_.protector->prefetch_open_key();
}

Status ReceiverSession::handle_datagram(Instant now, const Datagram& datagram) {
  const PacketHeader header = read_packet_header(datagram.bytes);
  const bool is_new_path = header.path_index >= paths_.size();
  const auto first_packets = is_new_path ? std::make_unique<ReceivedPackets>() : nullptr;
  ReceivedPackets& packets =
      is_new_path ? *first_packets : paths_[header.path_index].get_received_packets();
  const auto arrival = header.path_index < kMaxPathCount
                           ? packets.open_packet(*peer_.protector, header, datagram.bytes)
                           : std::nullopt;
  if (!arrival) {
    if (packets.is_duplicate(header)) {
      handle_duplicate(now, datagram, header);
    }
    handle_invalid_packet(now, datagram, header);
    return {};
  }
  if (window_.is_sender_reverted) {
    // The reply path is the discarded run's choice, and may be down.
    probed_paths_ |= is_new_path ? 0 : 1U << header.path_index;
    schedule_control(now);
    return {};
  }
  if (is_new_path) {
    paths_.resize(header.path_index + 1U);
    paths_.back().get_received_packets() = std::move(*first_packets);
  }
  SenderPacket& packet = context_.packet;
  if (!parse_packet(get_packet_body(datagram.bytes), packet)) {
    return make_violation("sent a malformed packet");
  }
  ++context_.statistics.packets_received;
  receive_time_ = now;
  data_time_ = packet.data.empty() ? data_time_ : now;
  sender_.input_time = is_keep_alive(packet) ? sender_.input_time : now;
  latest_path_index_ = header.path_index;
  if (packet.status) {
    update_clocks(now, datagram.arrival_time);
  }
  const auto wire_size = static_cast<std::uint32_t>(datagram.bytes.size() + kPacketCreditOverhead);
  const bool is_new_route = paths_[header.path_index].handle_packet(
      datagram, wire_size, arrival->is_highest, context_.random);
  if (packet.has_ping || is_new_route) {
    probed_paths_ |= 1U << header.path_index;
  }
  if (Status status = handle_frames(now, datagram, header.path_index); !status) {
    return status;
  }
  if (arrival->is_out_of_order) {
    // The link controller judges a gap by the state of the link at its time.
    mark_changed();
  }
  // An ack waits in the hope of sharing a packet with an outcome or a grant.
  const bool is_urgent = !packet.waiting_lists.empty() || packet.attach || probed_paths_ != 0 ||
                         arrival->is_out_of_order ||
                         (packet.status && connections_.has_unsent_frames()) ||
                         ++unacked_packet_count_ >= kPacketsPerAck;
  schedule_control(is_urgent ? now : now + get_max_ack_delay(status_.round_trip_time));
  return {};
}

void ReceiverSession::update_clocks(Instant now, Instant arrival_time) {
  const SenderPacket& packet = context_.packet;
  const StatusFrame& status = *packet.status;
  for (const ConnectionStatusFrame& frame : packet.connection_statuses) {
    if (ReceiverConnection* connection = connections_.find_connection(frame.connection_id)) {
      if (const auto creation_time = connection->take_acknowledged_time(frame)) {
        lease_.raise_offset(status, *creation_time - start_time_);
      }
      if (const auto pull_time = connection->take_echoed_pull_time(frame)) {
        sender_clock_.add_lower_bound(status.timestamp, *pull_time);
      }
    }
  }
  const bool needed_proof = sender_clock_.needs_proof();
  sender_clock_.add_upper_bound(status.timestamp, context_.queue.to_boot_time(arrival_time));
  if (sender_clock_.needs_proof() && !needed_proof) {
    connections_.record_clock_stop(now);
  }
  const Instant expiry = start_time_ + lease_.compute_expiry(status, arrival_time - start_time_);
  // A connection without a status may have moved, while its detach frame was lost.
  for (const ConnectionStatusFrame& frame : packet.connection_statuses) {
    if (ReceiverConnection* connection = connections_.find_connection(frame.connection_id)) {
      connection->extend_lease(expiry, arrival_time - lease_.get_excess_delay(),
                               frame.lease_extension - status.overdue_time);
    }
  }
}

void ReceiverSession::handle_duplicate(Instant now, const Datagram& datagram,
                                       const PacketHeader& header) {
  using Duplicate = ReceivedPackets::Duplicate;
  ReceiverPath& path = paths_[header.path_index];
  const Duplicate duplicate =
      path.get_received_packets().open_duplicate(*peer_.protector, header, datagram.bytes);
  window_.is_sender_reverted |= duplicate == Duplicate::reused_number;
  // A reverted sender learns from an ack of packets that it has not sent. Anyone can replay one.
  if (duplicate != Duplicate::ignored && now >= duplicate_reply_time_) {
    duplicate_reply_time_ = now + kMinTimeout;
    path.repeat_ack();
    probed_paths_ |= 1U << header.path_index;
    schedule_control(now);
  }
}

void ReceiverSession::handle_invalid_packet(Instant now, const Datagram& datagram,
                                            const PacketHeader& header) {
  // A trimmed packet cannot be authenticated, so it only hastens a retransmission.
  if (datagram.bytes.size() == kTrimmedSize && header.path_index < paths_.size() &&
      paths_[header.path_index].is_known() &&
      paths_[header.path_index].get_route() == datagram.route) {
    ++context_.statistics.trimmed_packets;
    TrimmedFrame* last = trimmed_packets_.empty() ? nullptr : &trimmed_packets_.back();
    if (last != nullptr && last->path_index == header.path_index && last->count < UINT8_MAX &&
        last->truncated_number + last->count == header.truncated_number) {
      ++last->count;
    } else if (trimmed_packets_.size() < kMaxTrimmedReports) {
      trimmed_packets_.push_back({header.path_index, header.truncated_number});
      schedule_control(now);
    }
    // After a withdrawal, the sender asks for the credit itself.
    if (header.is_unscheduled && credit_.has_offer()) {
      credit_.add_trimmed_packet();
      mark_changed();
    }
  } else {
    ++context_.statistics.invalid_packets;
  }
}

Status ReceiverSession::handle_frames(Instant now, const Datagram& datagram,
                                      std::uint8_t path_index) {
  const SenderPacket& packet = context_.packet;
  if (!credit_.record_packet(packet, datagram, path_index, start_time_)) {
    return make_violation("spent more link credit than it was granted");
  }
  if (packet.status && packet.status->number > status_.number) {
    if (std::ranges::any_of(packet.connection_statuses, [this](const auto& frame) {
          return connections_.proves_sender_revert(frame);
        })) {
      window_.is_sender_reverted = true;
      return {};
    }
    status_ = *packet.status;
    status_time_ = now;
    paths_[path_index].set_keep_alive_delay(status_.path_keep_alive_delay);
    // Credit expires from the echo on, so after a slow path's it could expire before it arrives.
    const Duration echo_age = datagram.arrival_time - echo_.arrival_time;
    if (path_index == echo_.path_index || status_.timestamp > echo_.timestamp + echo_age ||
        echo_age > 2 * kKeepAliveInterval) {
      echo_ = {datagram.arrival_time, status_.timestamp, path_index};
    }
    credit_.handle_status(now, status_);
    mark_changed();
  } else if (packet.status && now > status_time_ + kOutdatedStatusTimeout) {
    // A reverted sender's statuses are outdated until their numbers pass its discarded run's. The
    // ack of the path that this run used shows the revert.
    std::ranges::for_each(paths_, &ReceiverPath::repeat_ack);
    status_.reply_path = path_index;
  }
  if (packet.path_response) {
    paths_[path_index].handle_response(*packet.path_response);
  }
  if (Status status = handle_connection_frames(now); !status) {
    return status;
  }
  return packet.close ? Status(packet.close->error) : Status();
}

Status ReceiverSession::handle_connection_frames(Instant now) {
  // Frames of a connection that is not attached were in flight when it ended, and are ignored.
  const SenderPacket& packet = context_.packet;
  for (const ConnectionStatusFrame& frame : packet.connection_statuses) {
    attaches_.remove_attach(frame.connection_id);
    if (Status status = connections_.handle_status(now, *packet.status, frame); !status) {
      return status;
    }
  }
  for (const CancelFrame& frame : packet.cancellations) {
    if (ReceiverConnection* connection = connections_.find_connection(frame.connection_id)) {
      connection->handle_cancellation(now, frame);
      mark_changed();
    }
  }
  for (const WaitingFrame& frame : packet.waiting_lists) {
    if (ReceiverConnection* connection = connections_.find_connection(frame.connection_id)) {
      connection->handle_waiting_list(now, frame);
      mark_changed();
    }
  }
  const Instant sender_start_time = sender_clock_.get_start_time();
  for (const DataFrame& frame : packet.data) {
    ReceiverConnection* connection = connections_.find_connection(frame.connection_id);
    if (Status status =
            connection ? connection->handle_data(now, sender_start_time, frame) : Status();
        !status) {
      return status;
    }
  }
  if (const auto& frame = packet.gateway_report; frame && context_.fleet_writer) {
    const ReceiverConnection* connection = connections_.find_connection(frame->connection_id);
    std::optional<GatewayReport> report = decode_gateway_report(frame->bytes);
    if (!report) {
      return make_violation("sent a malformed report");
    }
    if (connection != nullptr) {
      context_.fleet_writer->add_report(connection->get_key(), connection->has_durable_outbox(),
                                        *std::move(report), frame->age);
    }
  }
  for (const MemberListAckFrame& frame : packet.member_list_acks) {
    if (member_lists_.handle_ack(frame)) {
      schedule_control(now);
    }
  }
  if (packet.attach) {
    attaches_.handle_frame(now, *packet.attach);
  }
  for (const DetachFrame& frame : packet.detaches) {
    attaches_.remove_attach(frame.connection_id);
    connections_.handle_detach(now, frame);
    mark_changed();
  }
  return {};
}

std::vector<PathStatistics> ReceiverSession::get_path_statistics(Instant now) const {
  std::vector<PathStatistics> statistics;
  for (std::uint32_t index = 0; index < paths_.size(); ++index) {
    if (paths_[index].is_known()) {
      PathStatistics& path = statistics.emplace_back(paths_[index].get_statistics(now));
      path.index = index;
      path.usable &= !is_silent(now);
      path.round_trip_time = index == status_.reply_path ? status_.round_trip_time : Duration();
    }
  }
  return statistics;
}

void ReceiverSession::mark_changed() {
  if (!std::exchange(is_changed_, true)) {
    context_.changed_sessions.push_back(id_.number);
  }
}

void ReceiverSession::handle_memory_release() {
  if (std::ranges::any_of(connections_, &Admission::needs_request,
                          &ReceiverConnection::get_admission)) {
    mark_changed();
  }
}

AccountUpdate ReceiverSession::make_update(Instant now) {
  is_changed_ = false;
  std::size_t active_count = 0;
  std::size_t live_count = 0;
  for (const ReceiverSession* session : sender_.sessions) {
    const Duration silence = session == this ? 0s : now - session->receive_time_;
    active_count += silence < kActiveTime ? 1 : 0;
    live_count +=
        silence < kActiveTime || (!session->connections_.empty() && !session->is_silent(now)) ? 1
                                                                                              : 0;
  }
  // A killed sender's session lasts until its timeout, and must not keep its share for that long.
  const std::size_t cap_share_count = connections_.empty() ? sender_.sessions.size() : live_count;
  std::uint64_t oldest_size = 0;
  for (const auto& connection : connections_) {
    oldest_size = std::max(oldest_size, connection->get_oldest_size());
  }
  AccountUpdate update = credit_.make_update(now, active_count, cap_share_count, oldest_size);
  Demand& demand = update.demand;
  for (const auto& connection : connections_) {
    demand.pending_bytes += connection->get_pending_bytes();
    demand.waits_for_memory |= connection->get_admission().is_waiting();
  }
  update.memory_request = connections_.take_memory_request(
      now, receive_time_, context_.memory.get_turn_factor(demand.pending_bytes));
  return update;
}

void ReceiverSession::apply_grant(Instant now, const Grant& grant) {
  const bool is_awaited = credit_.apply_grant(now, grant);
  if (grant.memory.bytes != 0) {
    credit_.add_admitted_bytes(
        connections_.apply_memory_grant(now, receive_time_, grant.memory, context_.memory));
    mark_changed();
  }
  if (is_awaited) {
    schedule_urgent_control(now);
  } else {
    schedule_control(grant.memory.bytes != 0 ? now
                                             : now + get_max_ack_delay(status_.round_trip_time));
  }
}

void ReceiverSession::withdraw_conditional_credit(Instant now) {
  if (credit_.has_offer()) {
    schedule_urgent_control(now);
    mark_changed();
  }
}

Status ReceiverSession::run_checks(Instant now) {
  if (const Duration timeout = kReceiverIdleTimeout + status_.session_keep_alive_delay;
      now > receive_time_ + timeout) {
    return Error{ErrorCode::timeout, fmt::format("no packet arrived for {} s", timeout / 1s)};
  }
  if (now - start_time_ >= peer_.valid_for) {
    return make_session_expiry_error();
  }
  if (peer_.protector->is_exhausted()) {
    return Error{ErrorCode::limit_exceeded, "the session keys reached their usage limit"};
  }
  attaches_.remove_expired_attaches(now);
  const bool is_window_outdated =
      connections_.check_progress(now, receive_time_, credit_.get_limit()) ||
      window_.store.is_failing != context_.store_availability.is_failing();
  handle_memory_release();
  for (const auto& connection : connections_) {
    connection->report_wait(now, credit_.is_congested());
  }
  if (context_.delay_reporter.get_lasting_wait() >= kSlowWait &&
      window_.delays.lasting_wait < kSlowWait && !connections_.empty()) {
    schedule_control(now);
  }
  if (status_.number != 0 &&
      (is_window_outdated || (now < data_time_ + kOfferTime && credit_.has_new_offer() &&
                              now > control_send_time_ + kWindowRepeatInterval))) {
    schedule_control(now);
  }
  return {};
}

void ReceiverSession::schedule_control(Instant time) {
  // The sender's timeouts allow only for the delay that it was told.
  const Duration interval = std::min(context_.budget_state.reply_interval, window_.output_delay);
  schedule_urgent_control(std::max(time, control_send_time_ + interval));
}

void ReceiverSession::schedule_urgent_control(Instant time) {
  if (time < control_time_) {
    control_time_ = time;
    context_.control_schedule.emplace(time, id_.number);
  }
}

void ReceiverSession::fill_window(Instant now) {
  window_.timestamp = now - start_time_;
  window_.echoed_timestamp = echo_.timestamp + (now - echo_.arrival_time);
  window_.output_delay = context_.socket_wait + context_.budget_state.reply_interval;
  window_.delays = context_.delay_reporter.make_report(
      now, context_.budget_state.link_capacity, context_.store_availability.get_check_time());
  window_.store = context_.store_availability.make_report(now);
  if (credit_.has_new_offer()) {
    // The budget must know the offer before a burst, also that of an idle sender.
    mark_changed();
  }
  credit_.fill_window(now, window_);
  connections_.start_round();
}

bool ReceiverSession::has_unsent_frames() const {
  return connections_.has_unsent_frames() || attaches_.is_frame_due();
}

std::uint8_t ReceiverSession::choose_reply_path() const {
  const bool can_use_preferred = status_.reply_path < paths_.size() &&
                                 paths_[status_.reply_path].get_send_allowance() >= kMinControlSize;
  return can_use_preferred ? status_.reply_path : latest_path_index_;
}

void ReceiverSession::send_control(Instant now, TransmitQueue& output) {
  peer_.protector->prefetch_seal_key();
  for (ReceiverPath& path : paths_) {
    path.get_received_packets().prefetch_ack_ranges();
    path.revert_unvalidated_route(now, status_.round_trip_time);
  }
  control_time_ = kNever;
  control_send_time_ = now;
  unacked_packet_count_ = 0;
  const std::uint8_t reply_path = choose_reply_path();
  // A queue of one packet drops whatever follows the padded control packet, so the two take turns.
  if (connections_.has_overdue_outcomes() && connections_.has_unsent_frames() &&
      paths_[reply_path].get_send_allowance() == kBaseDatagramSize &&
      ++overdue_round_count_ % 2 == 0) {
    send_outcome_packet(now, reply_path, output);
  }
  fill_window(now);
  bool has_sent = send_control_packet(now, reply_path, output);
  for (int count = 1; has_sent && has_unsent_frames(); ++count) {
    if (count == kMaxPacketsPerControl) {
      schedule_control(now + 1ms);
      break;
    }
    has_sent = send_further_packet(now, reply_path, output);
  }
  for (std::uint8_t index = 0; probed_paths_ != 0; ++index, probed_paths_ >>= 1U) {
    if ((probed_paths_ & 1U) != 0 && index != reply_path) {
      send_control_packet(now, index, output);
    }
  }
  is_ping_due_ = false;
  send_member_list(now, reply_path, output);
}

void ReceiverSession::send_member_list(Instant now, std::uint8_t path_index,
                                       TransmitQueue& output) {
  Instant send_time = member_lists_.update_transfers();
  if (send_time <= now && paths_[path_index].get_send_allowance() == kBaseDatagramSize) {
    PacketBuilder builder(output, kBaseDatagramSize, id_, path_index, next_packet_number_++);
    member_lists_.write_fragment(now, status_.round_trip_time, builder.get_writer());
    commit_packet(builder, paths_[path_index]);
    send_time = member_lists_.update_transfers();
  }
  if (send_time != kNever) {
    schedule_control(send_time > now ? send_time : now + kMaxPollInterval);
  }
}

void ReceiverSession::send_close(Instant now, const Error& error, TransmitQueue& output) {
  while (!connections_.empty()) {
    connections_.detach_connection(now, (*connections_.begin())->get_id(), error);
  }
  fill_window(now);
  const std::uint8_t reply_path = choose_reply_path();
  while (has_unsent_frames() && send_further_packet(now, reply_path, output)) {
  }
  const CloseFrame close{error};
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (paths_[index].get_send_allowance() == kBaseDatagramSize) {
      send_control_packet(now, static_cast<std::uint8_t>(index), output, &close);
    }
  }
}

bool ReceiverSession::send_control_packet(Instant now, std::uint8_t path_index,
                                          TransmitQueue& output, const CloseFrame* close) {
  ReceiverPath& path = paths_[path_index];
  if (path.get_send_allowance() < kMinControlSize) {
    return false;
  }
  PacketBuilder builder(output, path.get_send_allowance(), id_, path_index, next_packet_number_++);
  ByteWriter& writer = builder.get_writer();
  path.write_challenge(writer);
  if (next_packet_number_ == 1) {
    write_grease_frame(writer, context_.random.draw_value<std::uint32_t>());
  }
  write_frame(writer, window_);
  if (is_ping_due_) {
    write_frame(writer, FrameType::ping);
  }
  if (close != nullptr) {
    write_frame(writer, *close);
  }
  // The path's own ack comes first, since a probe's reply may have room for no other.
  for (std::size_t offset = 0; offset < paths_.size(); ++offset) {
    const auto index = static_cast<std::uint8_t>((path_index + offset) % paths_.size());
    paths_[index].write_ack(now, index, writer);
  }
  for (; !trimmed_packets_.empty() && writer.get_remaining() >= kMaxTrimmedFrameSize;
       trimmed_packets_.pop_back()) {
    write_frame(writer, trimmed_packets_.back());
  }
  attaches_.write_due_frame(writer);
  connections_.write_frames(now, writer, context_.outcomes);
  // Small packets must not keep a path in use that drops the large ones with the outcomes.
  if (connections_.has_overdue_outcomes() && close == nullptr && !path.get_route().is_tcp) {
    std::ranges::fill(writer.claim_bytes(writer.get_remaining()), std::byte{});
  }
  commit_packet(builder, path);
  return true;
}

bool ReceiverSession::send_further_packet(Instant now, std::uint8_t path_index,
                                          TransmitQueue& output) {
  if (paths_[path_index].get_send_allowance() != kBaseDatagramSize) {
    return false;
  }
  if (!connections_.is_round_finished() || attaches_.is_frame_due()) {
    return send_control_packet(now, path_index, output);
  }
  send_outcome_packet(now, path_index, output);
  return true;
}

void ReceiverSession::send_outcome_packet(Instant now, std::uint8_t path_index,
                                          TransmitQueue& output) {
  PacketBuilder builder(output, kBaseDatagramSize, id_, path_index, next_packet_number_++);
  connections_.write_unsent_outcomes(now, builder.get_writer(), context_.outcomes);
  commit_packet(builder, paths_[path_index]);
}

void ReceiverSession::commit_packet(PacketBuilder& builder, ReceiverPath& path) {
  path.count_sent_packet(builder.get_size());
  builder.commit_packet(*peer_.protector, path.get_route());
  ++context_.statistics.packets_sent;
}

}  // namespace pullwire
