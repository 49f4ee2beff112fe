#include "lab/scenario/schedule.hpp"

namespace pullwire::lab {

Schedule<double> make_load_schedule(const Scenario& scenario) {
  return {scenario.load.messages_per_second, scenario.events,
          [](const Event& event) { return event.kind == EventKind::set_load; },
          [](double& rate, const Event& event) { rate = event.messages_per_second; }};
}

Schedule<ConsumerState> make_consumer_schedule(const Scenario& scenario, std::uint32_t aggregator) {
  const auto is_relevant = [&](const Event& event) {
    return (event.kind == EventKind::set_consumer || event.kind == EventKind::stall_consumer) &&
           event.selects_aggregator(aggregator);
  };
  const auto apply = [](ConsumerState& state, const Event& event) {
    state.is_stalled = state.is_stalled || event.kind == EventKind::stall_consumer;
    state.consume_per_second = event.consume_per_second.value_or(state.consume_per_second);
    state.consume_delay = event.consume_delay.value_or(state.consume_delay);
  };
  const ConsumerState base{.consume_per_second = scenario.aggregators.consume_per_second,
                           .consume_delay = scenario.aggregators.consume_delay};
  return {base, scenario.events, is_relevant, apply};
}

Schedule<PathState> make_path_schedule(const Scenario& scenario, std::uint32_t gateway,
                                       std::uint32_t path) {
  const auto is_relevant = [&](const Event& event) {
    return (event.kind == EventKind::cut_path || event.kind == EventKind::set_path ||
            event.kind == EventKind::rebind_path) &&
           event.path == path && event.selects_gateway(gateway);
  };
  const auto apply = [&](PathState& state, const Event& event) {
    if (event.kind == EventKind::cut_path) {
      state.is_up_cut = state.is_up_cut || event.direction != CutDirection::down;
      state.is_down_cut = state.is_down_cut || event.direction != CutDirection::up;
    } else if (event.kind == EventKind::set_path) {
      const auto index = std::lower_bound(event.gateways.begin(), event.gateways.end(), gateway) -
                         event.gateways.begin();
      state.spec =
          apply_path_change(state.spec, event.path_changes.at(static_cast<std::size_t>(index)));
    } else {
      state.binding = static_cast<std::uint32_t>(
          std::count_if(scenario.events.data(), &event + 1, [&](const Event& earlier) {
            return earlier.kind == EventKind::rebind_path && is_relevant(earlier);
          }));
    }
  };
  return {PathState{.spec = scenario.gateways[gateway].paths[path]}, scenario.events, is_relevant,
          apply};
}

Schedule<IngressState> make_ingress_schedule(const Scenario& scenario, std::uint32_t aggregator) {
  const auto is_relevant = [&](const Event& event) {
    return (event.kind == EventKind::set_link || event.kind == EventKind::cross_traffic) &&
           (scenario.aggregators.shared_link || event.selects_aggregator(aggregator));
  };
  const auto apply = [](IngressState& state, const Event& event) {
    if (event.kind == EventKind::set_link) {
      state.bits_per_second = event.bits_per_second;
    } else {
      state.cross_bits_per_second += event.bits_per_second;
    }
  };
  return {IngressState{.bits_per_second = scenario.aggregators.link_bits_per_second},
          scenario.events, is_relevant, apply};
}

}  // namespace pullwire::lab
