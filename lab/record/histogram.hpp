// A fixed-size histogram of durations.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace pullwire::lab {

/// Trivially copyable, and empty when all zero. The relative error is at most 1/16.
struct Histogram {
  static constexpr unsigned kMantissaBits = 4;
  /// Larger values, about 18 minutes, are counted as this one.
  static constexpr std::int64_t kMaxValueNs = (std::int64_t{1} << 40U) - 1;
  static constexpr std::size_t kBucketCount = (41U - kMantissaBits) << kMantissaBits;

  std::array<std::uint64_t, kBucketCount> counts{};
  std::int64_t max_ns = 0;

  /// A negative value counts as 0.
  void add_value(std::int64_t value_ns, std::uint64_t count = 1) {
    const auto value =
        static_cast<std::uint64_t>(std::clamp<std::int64_t>(value_ns, 0, kMaxValueNs));
    const std::uint64_t shift = std::bit_width(value >> (kMantissaBits + 1));
    counts[(shift << kMantissaBits) + (value >> shift)] += count;
    max_ns = std::max(max_ns, value_ns);
  }
  void merge(const Histogram& other);
  /// Returns the upper bound of the nearest-rank bucket, or 0 if the histogram is empty.
  std::int64_t get_percentile_ns(double fraction) const;
};

/// Returns the nearest rank of the percentile `fraction` among `count` values, from 1.
std::uint64_t get_nearest_rank(double fraction, std::uint64_t count);

}  // namespace pullwire::lab
