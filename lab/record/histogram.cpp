#include "lab/record/histogram.hpp"

#include <cmath>
#include <numeric>

namespace pullwire::lab {

std::uint64_t get_nearest_rank(double fraction, std::uint64_t count) {
  // Integer arithmetic: 0.999 * 1000 exceeds 999 in floating point on some inputs.
  constexpr std::uint64_t kScale = 1'000'000;
  const auto parts = static_cast<std::uint64_t>(std::llround(fraction * kScale));
  return std::max<std::uint64_t>(1, (parts * count + kScale - 1) / kScale);
}

void Histogram::merge(const Histogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  max_ns = std::max(max_ns, other.max_ns);
}

std::int64_t Histogram::get_percentile_ns(double fraction) const {
  const std::uint64_t rank =
      get_nearest_rank(fraction, std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}));
  std::uint64_t cumulative_count = 0;
  for (std::size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    cumulative_count += counts[bucket];
    if (cumulative_count >= rank) {
      const std::size_t shift = std::max<std::size_t>(bucket >> kMantissaBits, 1) - 1;
      const std::size_t mantissa = bucket - (shift << kMantissaBits);
      return std::min(static_cast<std::int64_t>(((mantissa + 1) << shift) - 1), max_ns);
    }
  }
  return 0;
}

}  // namespace pullwire::lab
