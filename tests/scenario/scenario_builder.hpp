// A minimal scenario that tests extend.
#pragma once

#include <stdexcept>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// One gateway with one path of 20 ms and 12 Mbit/s, on which 1,500 bytes take 1 ms.
inline constexpr std::string_view kMinimalScenario = R"(name = "minimal"
duration_s = 10
[[gateways]]
count = 1
paths = [{ rtt_ms = 20, mbit = 12 }]
[load]
messages_per_s = 100
sizes = [{ weight = 1, min_kib = 2, max_kib = 8 }]
)";

inline Scenario build_scenario(const std::vector<std::string>& overrides) {
  Result<Scenario> scenario = parse_scenario(kMinimalScenario, "minimal.toml", overrides);
  if (!scenario) {
    throw std::invalid_argument(scenario.error().message);
  }
  return *std::move(scenario);
}

}  // namespace pullwire::lab
