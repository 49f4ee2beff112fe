// A small scenario that the tests vary with overrides and events.
#pragma once

#include <string>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

inline const std::string kScenarioText = R"(
name = "test"
duration_s = 10
[[gateways]]
count = 4
paths = [{ rtt_ms = 10, mbit = 100 }, { rtt_ms = 20, mbit = 100 }]
[load]
messages_per_s = 1000
sizes = [{ weight = 0.9, min_kib = 1, max_kib = 4 }, { weight = 0.1, min_kib = 16, max_kib = 256 }]
)";

inline Scenario make_scenario(const std::vector<std::string>& overrides = {},
                              const std::string& events = {}) {
  return *parse_scenario(kScenarioText + events, "test.toml", overrides);
}

}  // namespace pullwire::lab
