// The promotions of receipt stores that a sender has seen.
#pragma once

#include <map>
#include <optional>

#include "base/interval_set.hpp"

namespace pullwire {

/// The latest promotion that one connection has followed. It is part of the attach state.
struct ConnectionGeneration {
  /// Generations of different stores are not comparable. Empty until the first reply.
  std::optional<UniqueId> store_id;
  std::uint64_t value = 0;
  /// What that promotion has lost and the connection does not replay, until an attach is accepted.
  IntervalSet unreplayed_sequences;
};

/// The highest generation that any connection of the outbox has seen of each store.
class HighestGenerations {
 public:
  void add_generation(const std::optional<UniqueId>& store_id, std::uint64_t value);
  std::uint64_t get_generation(const std::optional<UniqueId>& store_id) const;

 private:
  std::map<UniqueId, std::uint64_t> values_;
};

}  // namespace pullwire
