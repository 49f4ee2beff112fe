// Reads `[[events]]` tables and path keys.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/scenario/table_reader.hpp"

namespace pullwire::lab {

inline constexpr std::size_t kMaxPathCount = 8;

/// Reads the path keys that `table` has, drawing each `[low, high]` from `random`.
PathChange draw_path_keys(TableReader& table, SeededRandom random);

/// Reads the event with `index` in file order. `scenario` has its gateways and aggregators.
Event parse_event(TableReader& table, std::size_t index, const Scenario& scenario);

}  // namespace pullwire::lab
