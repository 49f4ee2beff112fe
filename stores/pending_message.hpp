// A message that a consumer's worker holds.
#pragma once

#include "pullwire/receiver.hpp"

namespace pullwire::sql {

struct PendingMessage {
  explicit PendingMessage(Message received)
      : message(std::move(received)), receipt(message.make_receipt()) {}

  ConnectionKey make_key() const {
    return {receipt.sender_name, receipt.outbox_name, receipt.connection_name};
  }

  Message message;
  Receipt receipt;
  /// For a returned message. Without a delay, its release counts toward the delivery limit.
  std::optional<Duration> release_delay = Duration::zero();
  /// Whether its failures are the database's fault, and one was slow, as after a wait for a lock.
  bool may_be_blocked = false;
  /// Whether it has had a transaction of its own since the consumer received it.
  bool was_tried_alone = false;
  /// Whether `apply` has got it since the consumer received it.
  bool was_passed_to_apply = false;
};

}  // namespace pullwire::sql
