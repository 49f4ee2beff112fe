#include "sender/replay/connection_generation.hpp"

namespace pullwire {

void HighestGenerations::add_generation(const std::optional<UniqueId>& store_id,
                                        std::uint64_t value) {
  if (store_id && value > get_generation(store_id)) {
    values_[*store_id] = value;
  }
}

std::uint64_t HighestGenerations::get_generation(const std::optional<UniqueId>& store_id) const {
  const auto entry = store_id ? values_.find(*store_id) : values_.end();
  return entry != values_.end() ? entry->second : 0;
}

}  // namespace pullwire
