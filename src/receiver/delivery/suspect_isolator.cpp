#include "receiver/delivery/suspect_isolator.hpp"

namespace pullwire {
namespace {

/// One crash for another reason must not reject the message that happens to have the turn.
constexpr std::uint32_t kMinAttemptLimit = 2;
/// The store keeps the attempts of several messages.
constexpr std::uint32_t kMaxAttemptLimit = 64;
/// A suspect that the application holds delays the other suspects for this long.
constexpr Duration kMaxTurnTime = 10s;
/// An exclusive attempt begins after this time although the application still holds other messages.
constexpr Duration kMaxExclusionWait = 5s;

}  // namespace

SuspectIsolator::SuspectIsolator(std::uint32_t max_delivery_count, std::string receiver_identity)
    : max_attempt_count_(max_delivery_count == 0
                             ? 0
                             : std::clamp(max_delivery_count, kMinAttemptLimit, kMaxAttemptLimit)),
      receiver_identity_(std::move(receiver_identity)),
      hand_over_token_(max_delivery_count == 0 ? nullptr : std::make_shared<bool>()) {}

SuspectIsolator::Step SuspectIsolator::select_step(Instant now, const Delivery& delivery) const {
  if (!is_suspect(delivery)) {
    const bool is_excluded = exclusion_deadline_ && now < turn_end_time_ && !turn_token_.expired();
    return is_excluded ? Step::wait : Step::hand_over;
  }
  const std::shared_ptr<void> token = turn_token_.lock();
  if (token != nullptr && token == delivery.attempt_token) {
    const bool has_other_messages =
        exclusion_deadline_ && now < *exclusion_deadline_ && hand_over_token_.use_count() > 1;
    return has_other_messages ? Step::wait : turn_step_;
  }
  return is_write_in_flight_ || (token != nullptr && now < turn_end_time_) ? Step::wait
                                                                           : Step::record;
}

std::optional<AttemptOperation> SuspectIsolator::begin_write(Instant now, Delivery* next_delivery) {
  if (is_write_in_flight_) {
    return std::nullopt;
  }
  AttemptOperation operation{.max_attempt_count = max_attempt_count_};
  if (next_delivery != nullptr && select_step(now, *next_delivery) == Step::record) {
    const std::shared_ptr<void> token = turn_token_.lock();
    if (token == nullptr || token != next_delivery->attempt_token || now >= turn_end_time_) {
      exclusion_deadline_.reset();
    }
    operation.is_exclusive = exclusion_deadline_.has_value();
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

void SuspectIsolator::finish_write(Instant now, const AttemptOperation& operation,
                                   const Result<AttemptResult>& result) {
  is_write_in_flight_ = false;
  // A failed write may have committed. The next one replaces its token, and so removes its attempt.
  if (!result) {
    return;
  }
  std::erase_if(open_attempts_, [&](const OpenAttempt& open) {
    return std::ranges::count(operation.finished_attempts, open.attempt) != 0;
  });
  if (*result == AttemptResult::needs_exclusion) {
    exclusion_deadline_ = now + kMaxExclusionWait;
    turn_end_time_ = now + kMaxTurnTime;
  } else if (operation.new_attempt) {
    turn_step_ = *result == AttemptResult::recorded ? Step::hand_over : Step::reject;
  }
}

void SuspectIsolator::finish_attempts() {
  for (OpenAttempt& open : open_attempts_) {
    open.token.reset();
  }
}

}  // namespace pullwire
