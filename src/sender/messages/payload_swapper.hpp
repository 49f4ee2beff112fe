// Moves payloads between a connection's window and its durable outbox.
#pragma once

#include "sender/messages/send_budget.hpp"
#include "sender/messages/send_queue.hpp"

namespace pullwire {

/// Ordered messages that wait at the receiver would fill `send_buffer`, and keep an unordered one
/// in the backlog from being sent. Their payloads are freed, and read again if the receiver drops
/// them.
class PayloadSwapper {
 public:
  PayloadSwapper(SendQueue& queue, SendBudget& budget) : queue_(queue), budget_(budget) {}

  /// Returns whether a further message of `size` bytes may enter the window. It must leave room to
  /// reload any payload, and waits while one is missing.
  bool has_window_room(std::uint64_t size,
                       SendBudget::Scope scope = SendBudget::Scope::messages_and_outcomes) const;
  /// Frees the payloads of the oldest messages, up to the first that the receiver lacks.
  void unload_acked_payloads();
  /// Frees what it can until the first missing payload fits.
  void make_room_to_reload(SendBudget::Scope scope);
  /// Requires a missing payload.
  bool has_room_to_reload(SendBudget::Scope scope) const;
  /// Takes the first missing payload, or nothing if it is damaged.
  void reload_first_payload(std::optional<SharedPayload> payload);

 private:
  void unload_payload(const OutgoingMessage& message);

  SendQueue& queue_;
  SendBudget& budget_;
  /// The largest size since the queue last had no unloaded message.
  std::uint64_t max_unloaded_size_ = 0;
};

}  // namespace pullwire
