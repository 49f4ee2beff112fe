// Finds a message that ends the process that applies it. See journal/bugs/fatal-message.md.
#pragma once

#include "receiver/delivery/delivery.hpp"
#include "store/receipts/record_attempts.hpp"

namespace pullwire {

/// A *suspect* is a message that has been pending while its sender lost several receivers. The
/// application gets one suspect at a time, each after its attempt has been recorded in the store.
/// An attempt that the same receiver finds there after a restart has ended with its process. One
/// that can reach the limit is *exclusive*: the application has no other message, which could end
/// the process. Not thread-safe.
class SuspectIsolator {
 public:
  enum class Step : std::uint8_t {
    /// Another suspect has the turn, or the application has other messages.
    wait,
    /// It needs `begin_write`, or the result of that write.
    record,
    hand_over,
    /// Too many of its attempts have ended with their processes.
    reject,
  };

  /// With a `max_delivery_count` of 0, no message is a suspect.
  SuspectIsolator(std::uint32_t max_delivery_count, std::string receiver_identity);

  bool is_suspect(const Delivery& delivery) const {
    return max_attempt_count_ != 0 &&
           delivery.id.sequence < delivery.source->suspect_end.load(std::memory_order_relaxed);
  }
  Step select_step(Instant now, const Delivery& delivery) const;
  void record_hand_over(Delivery& delivery) const { delivery.hand_over_token = hand_over_token_; }
  /// Returns the write that is due, if any. `next_delivery` may be null.
  std::optional<AttemptOperation> begin_write(Instant now, Delivery* next_delivery);
  void finish_write(Instant now, const AttemptOperation& operation,
                    const Result<AttemptResult>& result);
  bool is_write_in_flight() const { return is_write_in_flight_; }
  /// Makes the next write remove all attempts, also those whose messages are unsettled.
  void finish_attempts();
  std::uint32_t get_max_attempt_count() const { return max_attempt_count_; }

 private:
  /// It has finished once its delivery has dropped `Delivery::attempt_token`.
  struct OpenAttempt {
    DeliveryAttempt attempt;
    std::weak_ptr<void> token;
  };

  std::uint32_t max_attempt_count_;
  std::string receiver_identity_;
  /// Each message that the application has holds a copy. Null if no message is a suspect.
  std::shared_ptr<void> hand_over_token_;
  std::uint64_t attempt_count_ = 0;
  /// The attempts that may be in the store.
  std::vector<OpenAttempt> open_attempts_;
  /// The token of the suspect that has the turn, its next step, and the latest end of that turn.
  std::weak_ptr<void> turn_token_;
  Step turn_step_ = Step::record;
  Instant turn_end_time_ = Instant::min();
  /// If the turn is exclusive, until when it waits for the messages that the application has.
  std::optional<Instant> exclusion_deadline_;
  bool is_write_in_flight_ = false;
};

}  // namespace pullwire
