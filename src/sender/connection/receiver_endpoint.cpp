#include "sender/connection/receiver_endpoint.hpp"

#include <fmt/core.h>

#include "handshake/session_reset.hpp"
#include "sender/messages/message_ledger.hpp"
#include "sender/rollback/attach_history.hpp"

namespace pullwire {
namespace {

/// Silence after which a session ends. Connections with a standby have left it by then.
constexpr Duration kDisconnectSilence = 15s;
/// How long an attach may take at a receiver that answers.
constexpr Duration kAttachTimeout = 20s;
/// How long an attach waits at the sender while the receiver reports that its store fails.
constexpr Duration kMaxAttachDeferral = 3s;
/// The first resolution of a name may take this long before the lack of an address is an error.
constexpr Duration kResolutionTimeout = 500ms;
/// A handshake keeps its slot for this long without an answer, and for this much longer with one.
constexpr Duration kUnansweredSlotTime = 200ms;
constexpr Duration kAnsweredSlotTime = 2s;
constexpr Duration kSlotPollInterval = 10ms;
constexpr int kHandshakeRoundTripCount = 3;
/// Covers the time between a connection's detach and its next attach.
constexpr Duration kUnusedSessionTimeout = 5s;

}  // namespace

Error make_silence_error(Duration silence) {
  return {ErrorCode::timeout, fmt::format("no path answered for {:.2f} s", to_seconds(silence))};
}

ReceiverEndpoint::ReceiverEndpoint(SenderContext& context, const ResolvedReceiver& receiver)
    : context_(context), receiver_(receiver), addresses_(receiver.addresses) {}

bool ReceiverEndpoint::has_several_hosts() const {
  // One address of each family is taken for one dual-stack host.
  const std::ptrdiff_t ipv4_count = std::ranges::count_if(addresses_, &Address::is_ipv4);
  return ipv4_count > 1 || std::ssize(addresses_) - ipv4_count > 1;
}

ReceiverState ReceiverEndpoint::get_state(Instant now) const {
  if (!session_) {
    return {.name = receiver_.name};
  }
  ReceiverState state{
      .name = receiver_.name,
      .is_answering = session_->is_answering(),
      .has_working_store = store_monitor_.get_recovery_time() <= now - kStoreRecoverySpread,
      .delays = session_->get_delays(),
      .report_time = receive_time_,
      .uplink_rate = session_->get_paths().get_offered_rate()};
  for (const Attachment* attachment : attachments_) {
    state.connection_wait = std::max(state.connection_wait, attachment->wait_meter.get_wait(now));
  }
  return state;
}

Duration ReceiverEndpoint::get_recurring_pause(Instant now) const {
  return std::max(session_ ? session_->get_delays().recurring_pause : Duration(),
                  context_.reply_delays.get_recurring_pause(now));
}

std::vector<Route> ReceiverEndpoint::list_routes(std::size_t max_count) const {
  std::vector<Address> addresses = addresses_;
  std::ranges::stable_partition(
      addresses, [&](const Address& address) { return session_ && address == session_address_; });
  // Every uplink gets one address before any gets a second, and backup uplinks come last.
  std::vector<Route> routes;
  for (const Address& address : addresses) {
    for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
      const auto& uplink = context_.uplinks[index];
      const Route route{.socket_index = index, .remote = address};
      if (uplink && routes.size() < max_count && uplink->config.supports_address(address) &&
          std::ranges::find(routes, route) == routes.end()) {
        routes.push_back(route);
      }
    }
  }
  std::ranges::stable_partition(routes, [&](const Route& route) { return !is_backup(route); });
  return routes;
}

bool ReceiverEndpoint::is_backup(const Route& route) const {
  return context_.uplinks[route.socket_index]->config.is_backup_for(route.remote);
}

bool ReceiverEndpoint::has_tcp_uplinks() const {
  return std::ranges::any_of(
      context_.uplinks, [](const auto& uplink) { return uplink && uplink->config.get_tcp_state; });
}

void ReceiverEndpoint::request_addresses() const {
  if (context_.resolver != nullptr) {
    context_.resolver->request_addresses(receiver_);
  }
}

void ReceiverEndpoint::set_addresses(const std::vector<Address>& addresses) {
  have_addresses_changed_ |= std::exchange(addresses_, addresses) != addresses;
}

void ReceiverEndpoint::update_routes(Instant now) {
  have_addresses_changed_ = false;
  handshake_limiter_.clear_failures();
  update_paths(now);
}

void ReceiverEndpoint::update_paths(Instant now) {
  suspended_handshake_.reset();
  if (session_) {
    const std::vector<Route> routes = list_routes(kMaxPathCount);
    session_->set_routes(now, tcp_fallback_ ? tcp_fallback_->select_routes(routes) : routes);
  }
  if (handshake_) {
    handshake_->attachment->id.reset();
    handshake_->attachment->start_time = now;
    handshake_.reset();
  }
}

void ReceiverEndpoint::add_attachment(Attachment& attachment) {
  if (!session_ && attachments_.empty()) {
    request_addresses();
  }
  attachments_.push_back(&attachment);
}

void ReceiverEndpoint::remove_attachment(Instant now, Attachment& attachment, const Error& error) {
  if (!attachment.error) {
    end_attachment(now, attachment, error);
  }
}

void ReceiverEndpoint::record_detach(const Attachment& attachment) const {
  if (attachment.connection != nullptr) {
    const bool is_silent = attachment.was_unanswered || session_->get_silence_start() != kNever ||
                           reset_detector_.is_session_reset(*session_);
    attachment.history->record_detach(is_silent ? receive_time_ : Instant::min());
  }
}

void ReceiverEndpoint::end_attachment(Instant now, Attachment& attachment, const Error& error) {
  if (handshake_ && handshake_->attachment == &attachment) {
    if (handshake_->client->can_resume(now)) {
      handshake_->slot.reset();
      suspended_handshake_ = std::move(handshake_);
    }
    handshake_.reset();
  } else if (session_ && attachment.id) {
    record_detach(attachment);
    session_->get_connections().remove_connection(*attachment.id, error);
  }
  attachment.connection = nullptr;
  attachment.error = error;
  if (!attachment.reply) {
    request_addresses();
  }
  std::erase(attachments_, &attachment);
  detach_time_ = now;
  has_change_ = true;
}

bool ReceiverEndpoint::has_attached_connection() const {
  return std::ranges::any_of(attachments_,
                             [](const Attachment* attachment) { return attachment->connection; });
}

void ReceiverEndpoint::end_session(Instant now, const Error& error) {
  const Instant lease_time = session_->get_lease_time();
  for (const Attachment* attachment : attachments_) {
    record_detach(*attachment);
  }
  session_.reset();
  receive_time_ = Instant::min();
  answer_due_time_ = kNever;
  store_monitor_ = {};
  for (Attachment* attachment : std::vector(attachments_)) {
    if (attachment->id || attachment->needs_handshake) {
      attachment->was_unanswered = error.code == ErrorCode::timeout;
      attachment->lease_time = lease_time;
      end_attachment(now, *attachment, error);
    }
  }
}

void ReceiverEndpoint::close_session(Instant now, const Error& error) {
  if (session_) {
    session_->send_close(now, error, close_packets_);
    end_session(now, error);
  }
}

void ReceiverEndpoint::end_reverted_session(Instant now, RevertedEnd end) {
  if (end == RevertedEnd::sender) {
    context_.record_revert(now);
  }
  for (Attachment* attachment : attachments_) {
    attachment->reverted_end = attachment->id ? end : RevertedEnd::none;
  }
  end_session(now,
              {ErrorCode::closed, fmt::format("the {}'s memory was reverted to an earlier state",
                                              end == RevertedEnd::sender ? "sender" : "receiver")});
}

bool ReceiverEndpoint::handle_datagram(Instant now, const Datagram& datagram) {
  const PacketKind kind = get_packet_kind(datagram.bytes);
  if (kind == PacketKind::handshake) {
    if (handshake_ && handshake_->client->handle_datagram(now, datagram)) {
      return true;
    }
    const bool is_late_answer = response_timeout_.handle_late_answer(now, datagram);
    if (is_late_answer) {
      handshake_limiter_.record_late_answer(datagram.route);
    }
    return is_late_answer;
  }
  if (kind == PacketKind::invalid || !session_) {
    return false;
  }
  const PacketHeader header = read_packet_header(datagram.bytes);
  if (header.session_id != session_->get_id()) {
    return false;
  }
  if (kind != PacketKind::protected_packet) {
    const std::optional<ResetToken>& token = parameters_.reset_token;
    reset_detector_.handle_reset(now, *session_, header.path_index,
                                 token && has_reset_token(datagram.bytes, *token));
    return true;
  }
  const ReceiverPacket* packet = session_->handle_datagram(now, datagram);
  if (session_->get_reverted_end() != RevertedEnd::none) {
    end_reverted_session(now, session_->get_reverted_end());
    return true;
  }
  if (packet != nullptr) {
    receive_time_ = now;
    if (answer_due_time_ != kNever) {
      context_.reply_delays.add_pause(now, now - std::exchange(answer_due_time_, kNever));
    }
    reset_detector_.handle_valid_packet();
    handshake_limiter_.set_uses_backups(session_->get_paths().uses_backups());
    black_hole_detector_.handle_valid_packet(now, *session_);
    handle_packet(now, *packet);
  }
  return packet != nullptr;
}

void ReceiverEndpoint::handle_packet(Instant now, const ReceiverPacket& packet) {
  if (packet.window) {
    store_monitor_.apply_window(now, session_->get_start_time(), *packet.window);
  }
  // Each attach has a new id, so the outcomes of an earlier one find no attachment.
  for (const OutcomesFrame& frame : packet.outcomes) {
    const auto found = std::ranges::find(attachments_, frame.connection_id, &Attachment::id);
    if (found != attachments_.end() && (*found)->connection != nullptr &&
        (*found)->revert_detector != nullptr) {
      if (std::ranges::any_of(frame.runs, std::bind_front(&RevertDetector::proves_revert,
                                                          (*found)->revert_detector))) {
        end_reverted_session(now, RevertedEnd::sender);
        return;
      }
      if (std::ranges::any_of(frame.runs, std::bind_front(&RevertDetector::needs_attach,
                                                          (*found)->revert_detector))) {
        remove_attachment(now, **found,
                          {ErrorCode::closed, "the sender attaches again to compare fingerprints"});
        return;
      }
      (*found)->history->record_verdicts(now, frame.runs);
      bool is_retained = true;
      for (const OutcomeRun& run : frame.runs) {
        (*found)->revert_detector->mark_unproven_messages(now, run);
        is_retained &= (*found)->ledger->apply_outcomes(now, run);
        (*found)->wait_meter.record_outcome(now, run.sequences.end);
      }
      session_->count_outcomes(now, *(*found)->connection, frame, is_retained);
    }
  }
  if (packet.attach) {
    const ConnectionId id = packet.attach->connection_id;
    if (const auto reply = session_->get_connections().take_attach_reply(id)) {
      handle_reply(now, **std::ranges::find(attachments_, id, &Attachment::id),
                   decode_attach_reply(*reply));
    }
  }
  for (std::size_t index = attachments_.size(); index-- != 0 && session_;) {
    Attachment& attachment = *attachments_[index];
    if (const DetachFrame* detach =
            attachment.connection ? attachment.connection->find_final_detach() : nullptr) {
      attachment.history->get_transfer().apply_notice(detach->drain_notice);
      const Error error = detach->error;
      end_attachment(now, attachment, error);
    }
  }
  if (packet.close && session_) {
    end_session(now, packet.close->error);
  }
}

void ReceiverEndpoint::handle_reply(Instant now, Attachment& attachment,
                                    Result<AttachReply> reply) {
  if (!reply) {
    handle_refusal(now, attachment, reply.error());
    return;
  }
  handshake_limiter_.clear_failures();
  ConnectionSet& connections = session_->get_connections();
  if (attachment.ledger != nullptr) {
    attachment.connection =
        &connections.add_connection(*attachment.id, attachment.ledger->get_queue(), reply->is_open);
    attachment.connection->set_mode(AttachedConnection::Mode::paused);
    attachment.connection->set_backlog_meter(attachment.ledger->get_backlog_meter());
    attachment.ledger->get_queue().set_session_start_time(session_->get_start_time());
  } else {
    connections.remove_connection(*attachment.id, {ErrorCode::closed, "the diagnostic has ended"});
  }
  attachment.reply = std::move(*reply);
  has_change_ = true;
}

void ReceiverEndpoint::handle_refusal(Instant now, Attachment& attachment, const Error& error) {
  end_attachment(now, attachment, error);
  const bool awaits_store = error.code == ErrorCode::store_unavailable &&
                            attachment.has_other_receivers && !has_several_hosts();
  if (!awaits_store && !has_attached_connection()) {
    close_session(now, error);
  }
}

Instant ReceiverEndpoint::start_attaches(Instant now) {
  Instant deadline = kNever;
  for (Attachment* attachment : attachments_) {
    if (attachment->id || attachment->reply) {
      continue;
    }
    const Instant deferral_end_time = attachment->start_time + kMaxAttachDeferral;
    if (attachment->needs_handshake) {
      deadline = std::min(deadline, handshake_ ? kNever : start_handshake(now, *attachment));
      if (deadline == now) {
        return now;
      }
    } else if (store_monitor_.has_failed() && attachment->ledger != nullptr &&
               now < deferral_end_time) {
      deadline = std::min(deadline, deferral_end_time);
    } else {
      attachment->id = session_->get_connections().start_attach(attachment->make_request());
    }
  }
  return deadline;
}

Instant ReceiverEndpoint::start_handshake(Instant now, Attachment& attachment) {
  std::vector<Route> routes = list_routes(SIZE_MAX);
  if (routes.empty()) {
    return kNever;
  }
  HandshakeSlots::Slot slot = context_.handshake_slots.take_slot();
  if (!slot) {
    // This wait is not the receiver's, so no timeout counts it.
    for (Attachment* other : attachments_) {
      other->start_time = !session_ || other == &attachment ? now : other->start_time;
    }
    return now + kSlotPollInterval;
  }
  if (!handshake_limiter_.begin_handshake(now)) {
    attachment.was_skipped = true;
    end_attachment(now, attachment,
                   {ErrorCode::closed, "the receiver has just refused a handshake"});
    return now;
  }
  if (has_tcp_uplinks()) {
    for (const Route& route : std::vector(routes)) {
      routes.push_back(select_transport(route, true));
    }
  }
  // Id 0 may be in use in the session.
  attachment.id = session_ ? std::nullopt : std::optional<ConnectionId>(0);
  std::vector<std::byte> request = encode_handshake_request({attachment.make_request()});
  handshake_ = std::exchange(suspended_handshake_, std::nullopt);
  if (handshake_ && handshake_->client->can_resume(now)) {
    handshake_->attachment = &attachment;
    handshake_->client->resume(now, request);
  } else {
    handshake_ = {context_.handshakes.start_handshake(now, receiver_.name, std::move(routes),
                                                      std::move(request)),
                  &attachment, now};
    handshake_->client->set_route_policy(handshake_limiter_);
  }
  handshake_->slot = std::move(slot);
  handshake_->release_time = now + kUnansweredSlotTime;
  return kNever;
}

void ReceiverEndpoint::finish_handshake(Instant now, Result<CompletedHandshake> result) {
  Attachment& attachment = *handshake_->attachment;
  const Result<HandshakeReplyBody> reply =
      result ? decode_handshake_reply(result->reply) : result.error();
  Result<AttachReply> attach_reply =
      reply ? decode_attach_reply(reply->attach_reply) : reply.error();
  if (attach_reply && !reply->session) {
    attach_reply = Error{ErrorCode::protocol, "the handshake reply has no session id"};
  }
  if (attach_reply) {
    handshake_limiter_.clear_failures();
  } else {
    handshake_limiter_.record_failure(now, attach_reply.error());
  }
  if (result && !attach_reply) {
    handshake_->client->report_refusal();
  }
  if (!reply || !reply->session) {
    end_attachment(now, attachment, attach_reply.error());
    return;
  }
  handshake_.reset();
  if (session_) {
    const Error error{ErrorCode::closed, "the diagnostic has ended"};
    SenderSession(now, context_, std::move(*result), *reply->session)
        .send_close(now, error, close_packets_);
    attachment.reply = attach_reply ? std::optional(std::move(*attach_reply)) : std::nullopt;
    end_attachment(now, attachment, error);
    return;
  }
  // Nothing else tells a new sender that its receivers are busy. A later handshake may span an
  // outage.
  if (!std::exchange(has_had_session_, true)) {
    context_.reply_delays.add_pause(
        now, now - attachment.start_time - kHandshakeRoundTripCount * result->round_trip_time);
  }
  session_address_ = result->peer.route.remote;
  parameters_ = *reply->session;
  expiry_time_ = now + result->peer.valid_for;
  reset_detector_ = {};
  black_hole_detector_ = {};
  response_timeout_.set_round_trip_time(now, result->round_trip_time);
  if (has_tcp_uplinks()) {
    tcp_fallback_.emplace(result->peer.route);
  }
  session_ = std::make_unique<SenderSession>(now, context_, std::move(*result), *reply->session);
  handle_reply(now, attachment, std::move(attach_reply));
  update_paths(now);
}

Instant ReceiverEndpoint::check_session(Instant now) {
  const Instant silence_start = session_->get_silence_start();
  has_change_ |= std::exchange(is_silent_, silence_start != kNever) != (silence_start != kNever);
  // A handshake finds a receiver that has restarted, which frames of a silent session cannot.
  // A receiver that only pauses would pay for that handshake when it resumes.
  const auto get_max_silence = [&] {
    return reset_detector_.has_other_receiver() ? kFailoverSilence
           : has_attached_connection()
               ? kDisconnectSilence
               : std::max(kFailoverSilence,
                          FailoverPolicy::get_suspicion_time(get_recurring_pause(now)));
  };
  const Instant silence_deadline =
      silence_start == kNever ? kNever : silence_start + get_max_silence();
  const Instant unused_deadline =
      attachments_.empty() ? detach_time_ + kUnusedSessionTimeout : kNever;
  if (reset_detector_.is_session_reset(*session_)) {
    end_session(now, {ErrorCode::closed, "the receiver no longer knows the session"});
  } else if (now >= silence_deadline) {
    end_session(now, make_silence_error(now - silence_start));
  } else if (black_hole_detector_.is_session_blocked(tcp_fallback_.has_value())) {
    close_session(now,
                  {ErrorCode::network, fmt::format("no path to {} carries datagrams of {} bytes",
                                                   receiver_.name, kBaseDatagramSize)});
  } else if (session_->is_exhausted()) {
    end_session(now, {ErrorCode::limit_exceeded, "the session keys reached their usage limit"});
  } else if (now >= expiry_time_) {
    close_session(now, make_session_expiry_error());
  } else if (now >= unused_deadline) {
    close_session(now, {ErrorCode::closed, "the sender no longer uses the session"});
  }
  return session_ ? std::min({silence_deadline, unused_deadline, expiry_time_}) : now;
}

Instant ReceiverEndpoint::check_attach_timeouts(Instant now) {
  const bool has_route = session_ || handshake_;
  Instant deadline = kNever;
  for (Attachment* attachment : attachments_) {
    if (attachment->reply) {
      continue;
    }
    const bool has_response = (session_ && !attachment->needs_handshake) ||
                              (handshake_ && handshake_->client->has_response());
    const Duration min_timeout = std::max(
        response_timeout_.get_minimum(attachment->start_time),
        FailoverPolicy::get_suspicion_time(context_.reply_delays.get_recurring_pause(now)));
    const Duration timeout = has_response ? std::max(kAttachTimeout, 4 * min_timeout)
                             : has_route  ? std::max(attachment->response_timeout, min_timeout)
                                          : kResolutionTimeout;
    if (now < attachment->start_time + timeout) {
      deadline = std::min(deadline, attachment->start_time + timeout);
      continue;
    }
    if (handshake_ && handshake_->attachment == attachment && !has_response) {
      response_timeout_.add_expired_handshake(now, handshake_->start_time,
                                              handshake_->client->get_client_id());
    }
    attachment->was_unanswered = has_route;
    const Error error =
        has_route ? Error{ErrorCode::timeout,
                          fmt::format("the {} with {} {} within {:.1f} s",
                                      session_ ? "attach" : "handshake", receiver_.name,
                                      has_response ? "did not finish" : "got no answer",
                                      to_seconds(timeout))}
                  : Error{ErrorCode::network,
                          fmt::format("no uplink can reach an address of {}", receiver_.name)};
    if (handshake_ && handshake_->attachment == attachment) {
      handshake_limiter_.record_failure(now, error);
    }
    end_attachment(now, *attachment, error);
    return now;
  }
  return deadline;
}

Instant ReceiverEndpoint::poll_transmit(Instant now, TransmitQueue& output) {
  if (have_addresses_changed_) {
    update_routes(now);
  }
  Instant deadline = kNever;
  if (session_) {
    deadline = start_attaches(now);
    if (tcp_fallback_ && tcp_fallback_->update_state(now, *session_, context_.has_urgent_lane)) {
      update_paths(now);
    }
    deadline = std::min(deadline, session_->poll_transmit(now, output));
    deadline = std::min(deadline, check_session(now));
  } else if (!handshake_ && !attachments_.empty()) {
    deadline = start_handshake(now, *attachments_.front());
  }
  if (handshake_) {
    deadline = std::min(deadline, handshake_->client->poll_transmit(now, output));
    if (auto result = handshake_->client->take_result()) {
      finish_handshake(now, std::move(*result));
      return now;
    }
    const Instant release_time =
        handshake_->release_time +
        (handshake_->client->has_response() ? kAnsweredSlotTime : Duration());
    if (now >= release_time) {
      handshake_->slot.reset();
    }
    deadline = std::min(deadline, handshake_->slot ? release_time : kNever);
  }
  if (close_packets_.get_byte_count() != 0) {
    output.move_datagrams(close_packets_);
  }
  return deadline == now ? now : std::min(deadline, check_attach_timeouts(now));
}

void ReceiverEndpoint::close(Instant now, TransmitQueue& output) {
  const Error error{ErrorCode::closed, "the sender closed"};
  close_session(now, error);
  while (!attachments_.empty()) {
    end_attachment(now, *attachments_.back(), error);
  }
  output.move_datagrams(close_packets_);
}

Duration estimate_move_cost(const ReceiverEndpoint& target) {
  return std::min(target.get_session()->get_delays().lasting_wait, kMaxSuspicionTime);
}

std::optional<std::size_t> select_failover_target(std::span<ReceiverEndpoint* const> endpoints,
                                                  std::size_t own_index) {
  enum class Health : std::uint8_t { failed_store, doubtful, good };
  std::optional<std::size_t> best_index;
  Health best_health = Health::failed_store;
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    const ReceiverEndpoint& endpoint = *endpoints[index];
    const SenderSession* session = endpoint.get_session();
    if (index == own_index || session == nullptr || !session->is_answering()) {
      continue;
    }
    // A slow receiver stops reporting a wait once its connections have left.
    const bool is_good =
        endpoint.has_attached_connection() && session->get_delays().lasting_wait < kSlowWait;
    const Health health = endpoint.get_store_monitor().has_failed() ? Health::failed_store
                          : is_good                                 ? Health::good
                                                                    : Health::doubtful;
    if (!best_index || health > best_health) {
      best_index = index;
      best_health = health;
    }
  }
  return best_index;
}

}  // namespace pullwire
