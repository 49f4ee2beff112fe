#include "store/outbox/outbox_clock.hpp"

#include <utility>

namespace pullwire {
namespace {

/// A wall clock that puts the latest submit further back than this is taken to be wrong.
constexpr std::uint64_t kMaxDowntime = to_microseconds(std::chrono::days(365));
/// Keeps the arithmetic of Instants in range for any stored value.
constexpr std::uint64_t kMaxAge = to_microseconds(std::chrono::years(30));
/// A smaller step of the wall clock is not worth a commit.
constexpr std::uint64_t kMaxClockError = to_microseconds(500ms);

/// Returns the time of the clock of `stored` if the wall clock has had no step since.
std::uint64_t extrapolate_time(const StoredClock& stored, WallTime wall_time) {
  const std::uint64_t sum = stored.time + to_microseconds(wall_time.time_since_epoch());
  return sum - std::min(sum, stored.wall_time);
}

}  // namespace

OutboxClock::OutboxClock(const RecoveredOutbox& outbox, Instant now, WallTime wall_time)
    : stored_(outbox.clock),
      start_instant_(now),
      // The submit time 0 means none.
      start_time_(std::max<std::uint64_t>(extrapolate_time(stored_, wall_time), 1)) {
  std::uint64_t latest_time = stored_.time;
  for (const auto& [name, connection] : outbox.connections) {
    latest_time = std::max(latest_time, connection.backlog.last_submit_time);
    is_legacy_time_unstored_ |= stored_.legacy_submit_time == 0 &&
                                !connection.pending_messages.empty() &&
                                connection.backlog.first_submit_time == 0;
  }
  if (latest_time != 0 && (start_time_ < latest_time || start_time_ - latest_time > kMaxDowntime)) {
    start_time_ = latest_time;
  }
  if (is_legacy_time_unstored_) {
    stored_.legacy_submit_time = start_time_;
  }
}

std::uint64_t OutboxClock::get_submit_time(Instant now) const {
  return start_time_ + to_microseconds(now - start_instant_);
}

Instant OutboxClock::convert_submit_time(Instant now, std::uint64_t submit_time) const {
  const std::uint64_t time = get_submit_time(now);
  if (submit_time == 0) {
    submit_time = stored_.legacy_submit_time != 0 ? stored_.legacy_submit_time : start_time_;
  }
  return now - std::chrono::microseconds(std::min(time - std::min(time, submit_time), kMaxAge));
}

std::optional<StoredClock> OutboxClock::take_record(Instant now, WallTime wall_time) {
  const std::uint64_t time = get_submit_time(now);
  const std::uint64_t expected_time = extrapolate_time(stored_, wall_time);
  const std::uint64_t error = std::max(time, expected_time) - std::min(time, expected_time);
  if (!std::exchange(is_legacy_time_unstored_, false) && error <= kMaxClockError) {
    return std::nullopt;
  }
  stored_.time = time;
  stored_.wall_time = to_microseconds(wall_time.time_since_epoch());
  return stored_;
}

}  // namespace pullwire
