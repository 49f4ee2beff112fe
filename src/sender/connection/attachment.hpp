// One attach of a connection at one receiver, from its request to the detach.
#pragma once

#include <functional>

#include "sender/connection/wait_meter.hpp"
#include "sender/rollback/revert_detector.hpp"
#include "sender/session/reverted_end.hpp"
#include "wire/attach.hpp"

namespace pullwire {

class MessageLedger;

/// Its creator sets the first group of fields, and polls the second, which ReceiverEndpoint sets.
struct Attachment {
  /// Called for each attempt, since each needs a new attach number.
  std::function<std::vector<std::byte>()> make_request;
  /// Takes the outcomes. Null for a diagnostic attach.
  MessageLedger* ledger = nullptr;
  AttachHistory* history = nullptr;
  Instant start_time;
  /// How long its handshake may stay unanswered.
  Duration response_timeout{};
  /// Whether its creator has other receivers. The session then outlasts a refusal by the store,
  /// since it tells when the store works again.
  bool has_other_receivers = false;
  /// For a diagnostic attach that should reach another host behind the same addresses. It gets a
  /// handshake of its own, even beside a session.
  bool needs_handshake = false;
  /// Set once the reply has been checked. Until then no outcome is applied.
  const RevertDetector* revert_detector = nullptr;

  /// Set when the request is sent.
  std::optional<ConnectionId> id;
  std::optional<AttachReply> reply;
  /// From the reply to the end, except for a diagnostic attach. It starts paused.
  AttachedConnection* connection = nullptr;
  WaitMeter wait_meter;
  /// Set when it has ended: by a refusal, a timeout, a detach or the end of its session.
  std::optional<Error> error;
  /// Whether it ended because nothing answered, so that a further attempt needs no backoff.
  bool was_unanswered = false;
  /// Whether it ended without a packet, because the receiver has been refusing handshakes.
  bool was_skipped = false;
  /// `SenderSession::get_lease_time` if it ended with its session.
  Instant lease_time = kNever;
  /// Whether it ended because of a revert.
  RevertedEnd reverted_end = RevertedEnd::none;
};

}  // namespace pullwire
