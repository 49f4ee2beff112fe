// Values that events change over time.
#pragma once

#include <algorithm>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// A piecewise-constant function of scenario time.
template <typename State>
class Schedule {
 public:
  struct Step {
    Duration begin;
    State state;
  };

  /// The state at any time is `base` after `apply(state, event)` for each event that `is_relevant`
  /// and is active then, in order. Overlapping events are therefore undone independently.
  template <typename Predicate, typename Apply>
  Schedule(const State& base, const std::vector<Event>& events, Predicate is_relevant,
           Apply apply) {
    std::vector<const Event*> relevant;
    std::vector<Duration> times = {Duration::min()};
    for (const Event& event : events) {
      if (is_relevant(event)) {
        relevant.push_back(&event);
        times.push_back(event.at);
        times.push_back(event.get_end());
      }
    }
    std::erase(times, Duration::max());
    std::sort(times.begin(), times.end());
    times.erase(std::unique(times.begin(), times.end()), times.end());
    for (const Duration time : times) {
      State state = base;
      for (const Event* event : relevant) {
        if (event->is_active_at(time)) {
          apply(state, *event);
        }
      }
      steps_.push_back({time, state});
    }
  }

  const State& get_state(Duration time) const { return std::prev(find_next_step(time))->state; }

  /// Returns the first time after `time` at which the state may change, or Duration::max().
  Duration get_next_change(Duration time) const {
    const auto next = find_next_step(time);
    return next == steps_.end() ? Duration::max() : next->begin;
  }

  /// The first step begins at Duration::min().
  const std::vector<Step>& get_steps() const { return steps_; }

 private:
  auto find_next_step(Duration time) const {
    return std::upper_bound(steps_.begin() + 1, steps_.end(), time,
                            [](Duration value, const Step& step) { return value < step.begin; });
  }

  std::vector<Step> steps_;
};

struct ConsumerState {
  /// 0 is unlimited.
  double consume_per_second = 0;
  Duration consume_delay{};
  bool is_stalled = false;
};

struct PathState {
  PathSpec spec;
  bool is_up_cut = false;
  bool is_down_cut = false;
  /// 0 is the original NAT binding. Each `rebind_path` event has its own higher number.
  std::uint32_t binding = 0;
};

struct IngressState {
  double bits_per_second = 0;
  double cross_bits_per_second = 0;
};

/// Applies `set_load`. The state is the Poisson rate in messages per second.
Schedule<double> make_load_schedule(const Scenario& scenario);
/// Applies `set_consumer` and `stall_consumer`.
Schedule<ConsumerState> make_consumer_schedule(const Scenario& scenario, std::uint32_t aggregator);
/// Applies `cut_path`, `set_path` and `rebind_path`.
Schedule<PathState> make_path_schedule(const Scenario& scenario, std::uint32_t gateway,
                                       std::uint32_t path);
/// Applies `set_link` and `cross_traffic`. With `shared_link`, those of every aggregator apply.
Schedule<IngressState> make_ingress_schedule(const Scenario& scenario, std::uint32_t aggregator);

}  // namespace pullwire::lab
