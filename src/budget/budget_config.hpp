// Settings of a receiver's budget.
#pragma once

#include <optional>

#include "pullwire/types.hpp"

namespace pullwire {

struct BudgetConfig {
  std::uint64_t link_rate = 8_gbit;
  std::uint64_t link_buffer = 4_MiB;
  /// Payload bytes that all socket receive buffers together really hold.
  std::uint64_t socket_buffer = 16_MiB;
  std::uint64_t memory_budget = 256_MiB;
  std::uint64_t max_message_size = 4_MiB;
  std::optional<std::uint64_t> standing_credit;
  std::uint32_t max_connections = 20'000;
  std::uint32_t shard_count = 1;
};

}  // namespace pullwire
