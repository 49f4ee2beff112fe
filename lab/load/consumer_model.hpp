// When the aggregator application settles each message, and how. Reads no clock: all times are
// offsets from t=0 that the caller supplies.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <utility>

#include "lab/record/records.hpp"
#include "lab/scenario/schedule.hpp"

namespace pullwire::lab {

enum class Decision : std::uint8_t { consume, reject, release };

/// The behaviour of one aggregator's application. Thread-safe.
class ConsumerModel {
 public:
  ConsumerModel(const Scenario& scenario, std::uint32_t aggregator);

  /// `handed_count` counts the hand-overs of `key`, including this one. Whether a message is
  /// rejected depends only on the seed and `key`.
  Decision get_decision(MessageKey key, std::uint32_t handed_count) const;
  /// Returns `handed` plus the delay and the message's jitter.
  Duration get_ready_time(MessageKey key, Duration handed) const;
  /// Returns the earliest time at or after `now` at which the rate limit and the stalls let the
  /// application take a message that is ready at `ready`, or Duration::max().
  Duration get_take_time(Duration ready, Duration now) const;
  /// If `get_take_time(ready, now)` is `now`, charges the rate limit and returns true.
  bool try_take(Duration ready, Duration now);

 private:
  std::uint64_t seed_;
  AggregatorSpec spec_;
  Schedule<ConsumerState> schedule_;
  std::atomic<Duration> next_slot_{Duration::min()};
};

/// The messages that one application thread holds. Several queues may share a model.
template <typename Handle>
class ConsumerQueue {
 public:
  explicit ConsumerQueue(ConsumerModel& model) : model_(model) {}

  /// Holds `handle`, which was handed over at `now`.
  void push_message(Handle handle, MessageKey key, Duration now) {
    held_.emplace_hint(held_.end(), model_.get_ready_time(key, now), std::move(handle));
  }

  /// Returns a message that the application settles at `now`, if there is one.
  std::optional<Handle> pop_message(Duration now) {
    if (held_.empty() || !model_.try_take(held_.begin()->first, now)) {
      return std::nullopt;
    }
    return std::move(held_.extract(held_.begin()).mapped());
  }

  /// Returns when to call `pop_message` next, or Duration::max().
  Duration get_next_time(Duration now) const {
    return held_.empty() ? Duration::max() : model_.get_take_time(held_.begin()->first, now);
  }

  bool empty() const { return held_.empty(); }

 private:
  ConsumerModel& model_;
  /// By ready time; ties keep the order of hand-over.
  std::multimap<Duration, Handle> held_;
};

}  // namespace pullwire::lab
