#include "receiver/delivery/suspect_isolator.hpp"

namespace pullwire {
namespace {

/// One crash for another reason must not reject the message that happens to have the turn.
constexpr std::uint32_t kMinAttemptLimit = 2;
/// The store keeps the attempts of several messages.
constexpr std::uint32_t kMaxAttemptLimit = 64;
/// A suspect that the application holds delays the other suspects for this long.
constexpr Duration kMaxTurnTime = 10s;

}  // namespace

SuspectIsolator::SuspectIsolator(std::uint32_t max_delivery_count, std::string receiver_identity)
    : max_attempt_count_(max_delivery_count == 0
                             ? 0
                             : std::clamp(max_delivery_count, kMinAttemptLimit, kMaxAttemptLimit)),
      receiver_identity_(std::move(receiver_identity)) {}

SuspectIsolator::Step SuspectIsolator::select_step(Instant now, const Delivery& delivery) const {
  const std::shared_ptr<void> token = turn_token_.lock();
  if (token != nullptr && token == delivery.attempt_token) {
    return turn_step_;
  }
  return is_write_in_flight_ || (token != nullptr && now < turn_end_time_) ? Step::wait
                                                                           : Step::record;
}

std::optional<AttemptOperation> SuspectIsolator::begin_write(Instant now, Delivery* next_delivery) {
  if (is_write_in_flight_) {
    return std::nullopt;
  }
  AttemptOperation operation{.max_attempt_count = max_attempt_count_};
  if (next_delivery != nullptr && is_suspect(*next_delivery) &&
      select_step(now, *next_delivery) == Step::record) {
    operation.new_attempt = {next_delivery->id, next_delivery->source->ownership.owner_token,
                             ++attempt_count_};
    turn_token_ = next_delivery->attempt_token = std::make_shared<bool>();
    turn_step_ = Step::record;
    turn_end_time_ = now + kMaxTurnTime;
    open_attempts_.push_back({*operation.new_attempt, turn_token_});
  }
  for (const auto& [attempt, token] : open_attempts_) {
    (token.expired() ? operation.finished_attempts : operation.running_attempts).push_back(attempt);
  }
  is_write_in_flight_ = operation.new_attempt || !operation.finished_attempts.empty();
  if (!is_write_in_flight_) {
    return std::nullopt;
  }
  operation.receiver_identity = receiver_identity_;
  return operation;
}

void SuspectIsolator::finish_write(const AttemptOperation& operation, const Result<bool>& result) {
  is_write_in_flight_ = false;
  // A failed write may have committed. The next one replaces its token, and so removes its attempt.
  if (!result) {
    return;
  }
  std::erase_if(open_attempts_, [&](const OpenAttempt& open) {
    return std::ranges::count(operation.finished_attempts, open.attempt) != 0;
  });
  if (operation.new_attempt) {
    turn_step_ = *result ? Step::hand_over : Step::reject;
  }
}

}  // namespace pullwire
