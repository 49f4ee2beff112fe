// The bounds on the finished messages that a directory outbox keeps.
#pragma once

#include "base/time.hpp"

namespace pullwire {

/// journal/retention.md has the measurements behind the defaults.
struct RetentionLimits {
  /// In microseconds. With 0, nothing is retained.
  std::uint64_t max_age = 0;
  /// Of all connections together.
  std::uint64_t max_size = 0;
  /// A connection's retained messages move from the journal to a file at this charge, or earlier.
  std::uint64_t max_buffer_charge = 512_KiB;
  /// A file that has reached this size takes no further block.
  std::uint64_t max_file_size = 32_MiB;
};

/// Retained messages take one part in this many of the space that the outbox may use.
inline constexpr std::uint64_t kRetentionSpaceDivisor = 4;

/// The arguments are `Outbox::retention` and `Outbox::max_size`.
constexpr RetentionLimits choose_retention_limits(Duration retention,
                                                  std::uint64_t max_outbox_size) {
  return {retention > 0s ? to_microseconds(std::max<Duration>(retention, 1us)) : 0,
          max_outbox_size / kRetentionSpaceDivisor};
}

}  // namespace pullwire
