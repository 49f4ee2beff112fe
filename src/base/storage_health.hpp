// Turns the results of a store's commits into events.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// The pause before a failed commit is tried again.
inline constexpr Duration kStorageRetryInterval = 100ms;

/// A request that takes longer is reported as `storage_failed`.
inline constexpr std::chrono::seconds kStorageStallTime{5};

inline constexpr std::string_view kAfterStallSuffix = " (after the reported stall)";

/// Returns whether a `storage_failed` names the cause of an earlier one, which reported a stall.
/// One `storage_recovered` follows both.
inline bool is_continued_failure(const Event& event) {
  return event.error && event.error->message.ends_with(kAfterStallSuffix);
}

class StorageHealth {
 public:
  /// The request ends with `report_result`.
  void begin_request(Instant now) { stall_time_ = now + kStorageStallTime; }
  /// Reports a request to the receipt store that has hung.
  void check_stall(Instant now, std::vector<Event>& events) {
    if (now >= stall_time_ && !has_failed()) {
      enter_state(
          State::stalled,
          Error{ErrorCode::storage, "a request to the receipt store has not finished after " +
                                        std::to_string(kStorageStallTime.count()) + " s"},
          events);
    }
  }
  /// Appends an event if `status` differs in kind from the previous one. The error that ends a
  /// stall is reported too, as only it names the cause.
  void report_result(const Status& status, std::vector<Event>& events) {
    enter_state(status ? State::healthy : State::failed, status, events);
  }
  bool has_failed() const { return state_ != State::healthy; }

 private:
  enum class State : std::uint8_t { healthy, stalled, failed };

  void enter_state(State state, const Status& status, std::vector<Event>& events) {
    stall_time_ = kNever;
    const bool had_failed = has_failed();
    if (std::exchange(state_, state) == state) {
      return;
    }
    if (status) {
      events.push_back({.kind = EventKind::storage_recovered});
      return;
    }
    Error error = status.error();
    error.message += had_failed ? kAfterStallSuffix : "";
    events.push_back({.kind = EventKind::storage_failed, .error = std::move(error)});
  }

  State state_ = State::healthy;
  Instant stall_time_ = kNever;
};

}  // namespace pullwire
