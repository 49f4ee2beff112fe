// Reduces a failing scenario document to a small one that fails in the same way.
#pragma once

#include <functional>

#include "lab/scenario/scenario.hpp"
#include "lab/scenario/table_reader.hpp"

namespace pullwire::networks {

/// Removes events, groups, paths, size bands and optional keys from `network`, and halves its
/// counts, for as long as the load fits and `is_failing` holds.
toml::table shrink_network(toml::table network,
                           const std::function<bool(const lab::Scenario&)>& is_failing);

}  // namespace pullwire::networks
