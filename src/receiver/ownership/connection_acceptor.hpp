// Turns handshakes and attach requests into sessions and connections.
#pragma once

#include "receiver/handshake_reply.hpp"
#include "receiver/ownership/attach_limiter.hpp"
#include "receiver/ownership/attach_queue.hpp"
#include "receiver/session/session_table.hpp"

namespace pullwire {

/// Every reason to refuse an attach is checked before the store is asked, so that a refused attach
/// takes no ownership.
class ConnectionAcceptor {
 public:
  ConnectionAcceptor(ShardContext& context, SessionTable& sessions, AttachQueue& attaches)
      : context_(context), sessions_(sessions), attaches_(attaches) {}

  /// See `ReceiverShard::attach_sender`.
  void accept_handshake(Instant now, IncomingHandshake handshake, const Status& admission,
                        std::uint32_t server_index);
  /// Takes the attach requests that have arrived over `session`.
  void accept_requests(Instant now, ReceiverSession& session);
  std::vector<HandshakeReply> take_handshake_replies() { return std::exchange(replies_, {}); }

 private:
  /// Gets null if the session has ended meanwhile.
  using ReplyHandler = std::function<void(Instant, ReceiverSession*, const Result<AttachReply>&)>;

  /// Calls `handler` once, now or later.
  void start_attach(Instant now, ReceiverSession& session, ConnectionId id,
                    std::span<const std::byte> request_bytes, bool is_in_handshake,
                    const ReplyHandler& handler);
  Status check_request(const ReceiverSession& session, const AttachRequest& request) const;
  Result<AttachReply> add_connection(Instant now, ReceiverSession* session, ConnectionId id,
                                     const AttachRequest& request, AcceptedAttach accepted);
  /// Reports a refusal to the application, and returns what its sender is told.
  Error report_refusal(const std::string& sender_name, const Error& error);

  ShardContext& context_;
  SessionTable& sessions_;
  AttachQueue& attaches_;
  AttachLimiter limiter_;
  std::vector<HandshakeReply> replies_;
};

}  // namespace pullwire
