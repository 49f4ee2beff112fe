#include "receiver/ownership/connection_acceptor.hpp"

#include <fmt/core.h>

#include "wire/session_parameters.hpp"

namespace pullwire {
namespace {

/// A store that has failed for less may only be slow, and then still finishes an attach.
constexpr Duration kMinOutageForRefusal = 3s;
constexpr std::size_t kMaxStreamsPerSender = 4 * kMaxAttachStreams;
constexpr std::int64_t kMaxRowGrowthCharge = 1'000'000;

Error make_full_session_error() {
  return {ErrorCode::limit_exceeded,
          fmt::format("a session may have {} connections", kMaxSessionConnections)};
}

/// Adds `list` to `reply` if the sender has another, unless that could displace the reply's other
/// fields. Returns the digest of the list that the sender has after the reply.
std::uint64_t add_member_list(const CachedMemberList& list, std::uint64_t sender_digest,
                              AttachReply& reply) {
  if (list.digest == sender_digest ||
      encode_attach_reply(reply).size() + list.bytes.size() > kMaxAttachSize / 2) {
    return sender_digest;
  }
  reply.member_list = list.list;
  return list.digest;
}

}  // namespace

Error ConnectionAcceptor::report_refusal(const std::string& sender_name, const Error& error) {
  context_.events.push_back({EventKind::connect_failed, sender_name, error});
  // A store's own text may name its host and its user.
  switch (error.code) {
    case ErrorCode::storage:
    case ErrorCode::store_unavailable:
      return {ErrorCode::store_unavailable,
              error.message.find("database is locked") != std::string::npos
                  ? "the receiver cannot write to its receipt store: database is locked"
                  : "the receiver cannot reach its receipt store"};
    case ErrorCode::corrupt_storage:
      return {error.code, "the receiver's store has damaged receipts of this connection"};
    default:
      return error;
  }
}

void ConnectionAcceptor::accept_handshake(Instant now, IncomingHandshake handshake,
                                          const Status& admission, std::uint32_t server_index) {
  const std::string name = handshake.peer.name;
  const auto send_reply = [this, server_index, id = handshake.handshake_id](
                              const std::optional<SessionParameters>& parameters,
                              const Result<AttachReply>& reply) {
    replies_.push_back(
        {id, encode_handshake_reply({encode_attach_reply(reply), parameters}), server_index});
  };
  const Result<HandshakeRequest> request =
      admission ? decode_handshake_request(handshake.request) : admission.error();
  const Result<SessionTable::OpenedSession> opened =
      request ? sessions_.open_session(now, context_.find_or_create_sender(now, name),
                                       std::move(handshake.peer))
              : request.error();
  if (!opened) {
    send_reply({}, report_refusal(name, opened.error()));
    return;
  }
  SessionParameters parameters{.session_id = opened->session->get_id(),
                               .first_window = opened->first_window};
  parameters.reset_token = context_.reset_tokens.issue_token(parameters.session_id);
  start_attach(now, *opened->session, 0, request->attach_request, true,
               [this, send_reply, parameters](Instant time, ReceiverSession* session,
                                              const Result<AttachReply>& reply) {
                 // The session tells its sender when the store works again.
                 const bool keeps_session =
                     session != nullptr &&
                     (reply || reply.error().code == ErrorCode::store_unavailable);
                 send_reply(keeps_session ? std::optional(parameters) : std::nullopt, reply);
                 if (keeps_session) {
                   session->start_clock(time);
                 } else if (session != nullptr) {
                   sessions_.remove_session(time, *session);
                 }
               });
}

void ConnectionAcceptor::accept_requests(Instant now, ReceiverSession& session) {
  while (const std::optional<IncomingAttach> attach = session.take_attach_request()) {
    start_attach(now, session, attach->connection_id, attach->request, false,
                 [id = attach->connection_id](Instant time, ReceiverSession* current,
                                              const Result<AttachReply>& reply) {
                   if (current != nullptr) {
                     current->reply_to_attach(time, id, encode_attach_reply(reply));
                   }
                 });
  }
}

void ConnectionAcceptor::start_attach(Instant now, ReceiverSession& session, ConnectionId id,
                                      std::span<const std::byte> request_bytes,
                                      bool is_in_handshake, const ReplyHandler& handler) {
  SenderRecord& sender = session.get_sender();
  if (sender.row_growth > 0) {
    // One large row must refuse neither the attach that lets the store trim it nor a later one, so
    // the growth above kMaxRowGrowthCharge is never charged.
    const std::int64_t charge = std::min(sender.row_growth, kMaxRowGrowthCharge);
    sender.row_growth = 0;
    limiter_.charge_row_growth(now, sender.name, charge);
  }
  Status status = limiter_.check_allowance(now, sender.name);
  Result<AttachRequest> request = status ? decode_attach_request(request_bytes) : status.error();
  if (status) {
    limiter_.charge_attach(now, sender.name, request_bytes.size());
  }
  status = request ? check_request(session, *request) : request.error();
  // The sender's whole group waits for this reply, and only a session can report the outage.
  if (const StoreReport store = context_.store_availability.make_report(now);
      status && is_in_handshake && !request->group_name.empty() && store.is_failing &&
      store.begin_age >= kMinOutageForRefusal) {
    status = Error{ErrorCode::store_unavailable, "the receipt store fails or does not answer"};
  }
  const auto finish = [this, &sender, id, handler, number = session.get_id().number](
                          Instant time, const AttachRequest& decided,
                          Result<AcceptedAttach> accepted) {
    ReceiverSession* current = sessions_.find_session(number);
    const Result<AttachReply> reply =
        accepted ? add_connection(time, current, id, decided, std::move(*accepted))
                 : accepted.error();
    handler(time, current, reply ? reply : report_refusal(sender.name, reply.error()));
  };
  if (status && request->is_diagnostic && request->move_request) {
    if (const std::optional<Duration> delay = context_.move_admission.admit_move(
            now, *request->move_request, context_.get_load(now))) {
      finish(now, *request, AcceptedAttach{.reply = {.move_retry_delay = delay}});
      return;
    }
  }
  if (status) {
    status = attaches_.add_attach(now, sender, std::move(*request), finish);
  }
  if (!status) {
    finish(now, {}, status.error());
  }
}

Status ConnectionAcceptor::check_request(const ReceiverSession& session,
                                         const AttachRequest& request) const {
  if (context_.is_draining) {
    return Error{ErrorCode::closed, "the receiver is closing"};
  }
  if (request.required_store_id.value_or(context_.store_id) != context_.store_id) {
    return Error{ErrorCode::store_mismatch,
                 fmt::format("this standby has receipt store {}, but the connection uses {}",
                             to_string(context_.store_id), to_string(*request.required_store_id))};
  }
  if (session.get_connections().is_full()) {
    return make_full_session_error();
  }
  std::size_t stream_count = request.streams.size();
  for (ConnectionRecord* record : context_.list_records(session.get_sender().name)) {
    stream_count += record->count_streams();
  }
  // The connection's record keeps one entry for a stream that the request lists again.
  if (const ConnectionRecord* record = context_.find_record(
          {session.get_sender().name, request.outbox_name, request.connection_name})) {
    for (const StreamRange& stream : request.streams) {
      stream_count -= record->has_stream(stream.stream_id) ? 1 : 0;
    }
  }
  if (stream_count > kMaxStreamsPerSender) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("a sender name may have {} streams in use", kMaxStreamsPerSender)};
  }
  return {};
}

Result<AttachReply> ConnectionAcceptor::add_connection(Instant now, ReceiverSession* session,
                                                       ConnectionId id,
                                                       const AttachRequest& request,
                                                       AcceptedAttach accepted) {
  if (session == nullptr) {
    return Error{ErrorCode::closed, "the session ended during the attach"};
  }
  if (session->get_connections().is_full()) {
    return make_full_session_error();
  }
  accepted.reply.store_id = context_.store_id;
  accepted.reply.max_message_size = context_.budget.get_max_message_size();
  if (accepted.record == nullptr) {
    return std::move(accepted.reply);
  }

  SenderRecord& sender = session->get_sender();
  sender.reconnect_count += request.is_first_attach ? 0 : 1;
  for (ConnectionRecord* other : context_.list_records(sender.name)) {
    // What a dead predecessor left in the network or in the queue must not be handed over after
    // newer messages. A group's next start may give a key to another connection. An outbox with
    // another name is no predecessor.
    const ConnectionKey& key = other->get_source().key;
    // A start with a directory outbox can succeed only one that had its outbox in memory.
    const bool may_succeed =
        !request.has_durable_outbox ||
        (other->get_connection() != nullptr && !other->get_connection()->has_durable_outbox());
    if (request.is_first_attach && may_succeed && other != &*accepted.record &&
        (key.outbox_name == request.outbox_name ||
         (key.connection_name == request.connection_name &&
          key.outbox_name.starts_with(kUnnamedOutboxPrefix)))) {
      other->handle_possible_successor(now);
    }
  }
  if (!context_.is_store_durable) {
    // A store in memory is expected to be empty after a restart.
    context_.reports.acknowledge_reports(sender.name, EventKind::receipts_lost, now);
  }
  context_.update_hold(*accepted.record);
  accepted.record->add_identity(now, session->get_peer_identity().shared_from_this());
  ReceiverConnection& connection = session->add_connection(
      std::make_unique<ReceiverConnection>(now, context_, *session, id, request, accepted));
  accepted.record->adopt_fenced_verdicts(now);
  accepted.reply.is_open = connection.make_window(now).is_open;
  accepted.reply.accepts_reports = context_.fleet_writer.has_value();
  if (request.member_list_digest) {
    session->subscribe_to_members(
        now, id, request.group_name,
        add_member_list(*context_.member_lists.get_list(request.group_name),
                        *request.member_list_digest, accepted.reply));
  }
  context_.events.push_back({EventKind::connected, sender.name});
  return std::move(accepted.reply);
}

}  // namespace pullwire
