// Cryptographically secure random bytes.
#pragma once

#include "base/random.hpp"

namespace pullwire {

/// Thread-safe. A call costs about a microsecond, so keep it off per-packet paths.
class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(std::span<std::byte> output) override;
};

}  // namespace pullwire
