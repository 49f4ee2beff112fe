#include "lab/load/consumer_model.hpp"

#include <algorithm>

#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kRejectKey = 0x72656a;
constexpr std::uint64_t kReleaseKey = 0x72656c;
constexpr std::uint64_t kJitterKey = 0x6a6974;

/// A thread that wakes late may use the rate limit's slots of this long ago, but no older ones.
constexpr Duration kMaxCatchUp = 5ms;

double draw_fraction(std::uint64_t seed, std::uint64_t purpose, MessageKey key,
                     std::uint32_t attempt = 0) {
  return SeededRandom(seed, {purpose, key.gateway, key.aggregator, key.index, attempt})
      .draw_fraction();
}

}  // namespace

ConsumerModel::ConsumerModel(const Scenario& scenario, std::uint32_t aggregator)
    : seed_(scenario.seed),
      spec_(scenario.aggregators),
      schedule_(make_consumer_schedule(scenario, aggregator)) {}

Decision ConsumerModel::get_decision(MessageKey key, std::uint32_t handed_count) const {
  if (draw_fraction(seed_, kReleaseKey, key, handed_count) < spec_.release_fraction) {
    return Decision::release;
  }
  return draw_fraction(seed_, kRejectKey, key) < spec_.reject_fraction ? Decision::reject
                                                                       : Decision::consume;
}

Duration ConsumerModel::get_ready_time(MessageKey key, Duration handed) const {
  return handed + schedule_.get_state(handed).consume_delay +
         from_seconds(to_seconds(spec_.consume_jitter) * draw_fraction(seed_, kJitterKey, key));
}

Duration ConsumerModel::get_take_time(Duration ready, Duration now) const {
  for (Duration time = std::max(ready, now); time != Duration::max();) {
    const ConsumerState& state = schedule_.get_state(time);
    const Duration next_change = schedule_.get_next_change(time);
    const Duration slot = state.consume_per_second > 0 ? std::max(time, next_slot_.load()) : time;
    if (!state.is_stalled && slot < next_change) {
      return slot;
    }
    time = next_change;
  }
  return Duration::max();
}

bool ConsumerModel::try_take(Duration ready, Duration now) {
  const ConsumerState& state = schedule_.get_state(now);
  if (ready > now || state.is_stalled) {
    return false;
  }
  if (state.consume_per_second <= 0) {
    return true;
  }
  const Duration interval = from_seconds(1 / state.consume_per_second);
  Duration slot = next_slot_.load();
  while (slot <= now) {
    if (next_slot_.compare_exchange_weak(slot,
                                         std::max({slot, ready, now - kMaxCatchUp}) + interval)) {
      return true;
    }
  }
  return false;
}

}  // namespace pullwire::lab
