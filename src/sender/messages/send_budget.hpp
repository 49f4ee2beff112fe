// What one connection may hold: `send_buffer`, its message count, and its part of the outbox.
#pragma once

#include "sender/sender_context.hpp"

namespace pullwire {

/// Counts the messages in the connection's window, and its unacknowledged outcomes.
class SendBudget {
 public:
  /// What counts against the window.
  enum class Scope : std::uint8_t { messages_and_outcomes, messages };

  SendBudget(SenderContext& context, std::uint32_t connection_index, std::uint64_t send_buffer,
             Priority priority)
      : context_(context),
        connection_index_(connection_index),
        send_buffer_(std::max(send_buffer, kMinMessageCharge)),
        priority_(priority) {}

  void add_message(std::uint64_t size);
  void remove_message(std::uint64_t size);
  void add_outcome(std::uint64_t sequence, std::uint64_t reply_size);
  void remove_outcome(std::uint64_t sequence);
  void set_outbox_usage(std::uint64_t usage) { outbox_usage_ = usage; }
  /// `count` includes the withdrawn messages, whose cancellations wait in their place.
  void set_unstored_count(std::uint64_t count) { unstored_count_ = count; }
  /// Returns the part of `Outbox::max_size` that the backlogs of other connections leave.
  std::uint64_t get_outbox_share() const;

  /// Returns what counts against `send_buffer` in the window, and what is left of it.
  std::uint64_t get_used_charge(Scope scope = Scope::messages_and_outcomes) const {
    return window_charge_ + (scope == Scope::messages ? 0 : outcome_charge_);
  }
  std::uint64_t get_free_charge(Scope scope) const {
    return send_buffer_ - std::min(send_buffer_, get_used_charge(scope));
  }
  /// Returns how many more messages the window takes, whatever their size.
  std::uint64_t get_free_count() const;
  bool has_window_room(std::uint64_t size, Scope scope = Scope::messages_and_outcomes) const;

  /// Returns `would_block` unless a new message of `size` bytes can be accepted.
  Status check_acceptance(std::uint64_t size);
  /// Returns true once, when a message that `check_acceptance` has refused can be accepted.
  bool take_writable_flag();

 private:
  enum class Limit : std::uint8_t { none, send_buffer, message_count, outbox_size, write_size };
  Limit find_exceeded_limit(std::uint64_t size) const;
  std::uint64_t get_unstored_charge() const;
  std::uint64_t get_outbox_size() const;

  SenderContext& context_;
  std::uint32_t connection_index_;
  std::uint64_t send_buffer_;
  Priority priority_;
  std::uint64_t message_count_ = 0;
  std::uint64_t window_charge_ = 0;
  std::uint64_t outcome_charge_ = 0;
  /// By sequence, the outcomes whose replies make them count more than kMinMessageCharge.
  std::map<std::uint64_t, std::uint64_t> large_outcome_charges_;
  std::uint64_t outbox_usage_ = 0;
  std::uint64_t unstored_count_ = 0;
  /// The size of the smallest message refused since the last writable flag.
  std::optional<std::uint64_t> blocked_size_;
};

}  // namespace pullwire
