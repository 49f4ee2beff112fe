// Withdraws messages at the application's request or at their expiry.
#pragma once

#include <set>

#include "sender/messages/send_budget.hpp"
#include "sender/messages/send_queue.hpp"

namespace pullwire {

/// A cancellation stops the payload at once. The receiver hears of it only once the outbox has it,
/// so that no restart can send the payload after a receiver has cancelled the message.
class CancellationTracker {
 public:
  CancellationTracker(SenderContext& context, std::uint32_t connection_index,
                      const std::string& name, SendQueue& queue, SendBudget& budget)
      : context_(context),
        connection_index_(connection_index),
        name_(name),
        queue_(queue),
        budget_(budget) {}

  /// `sequence` is pending, in the queue or behind it, and stored if it is below `stored_sequence`.
  void cancel_message(Instant now, std::uint64_t sequence, Cancellation cause,
                      std::uint64_t stored_sequence);
  /// Frees the payload of a message in the queue, and refunds its charge unless that was done.
  void stop_message(std::uint64_t sequence, Cancellation cause);
  bool is_unsynced(std::uint64_t sequence) const {
    return !unsynced_.empty() && unsynced_.contains(sequence);
  }

  /// Follows the push of a message to the queue. `cause` is what the outbox has reported for it.
  void handle_queued_message(Instant now, std::uint64_t sequence, Cancellation cause);
  void handle_stored_message(Instant now, std::uint64_t sequence);
  void handle_synced_request(const StoredCancelRequest& request);

  /// These concern the messages in the queue.
  void add_expiry(std::uint64_t expiry_time, std::uint64_t sequence) {
    expiries_.emplace(expiry_time, sequence);
  }
  void remove_expiry(const OutgoingMessage& message) {
    expiries_.erase({message.expiry_time, message.sequence});
  }
  /// Returns when it should next be called.
  Instant expire_messages(Instant now);

 private:
  SenderContext& context_;
  std::uint32_t connection_index_;
  const std::string& name_;
  SendQueue& queue_;
  SendBudget& budget_;
  std::map<std::uint64_t, Cancellation> unsynced_;
  /// Expiry times and their sequences.
  std::set<std::pair<std::uint64_t, std::uint64_t>> expiries_;
};

}  // namespace pullwire
