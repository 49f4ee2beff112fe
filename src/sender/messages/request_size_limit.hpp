// How many bytes one request to the outbox may have if an urgent message must not wait long for it.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// Follows the measured commits, so that the limit costs a fast disk no throughput.
class RequestSizeLimit {
 public:
  std::uint64_t get_charge() const { return charge_; }

  /// Takes a commit whose messages had `charge`.
  void add_commit(std::uint64_t charge, Duration duration) {
    duration = std::max<Duration>(duration, 1us);
    min_duration_ = std::min(min_duration_, duration);
    // On a disk with slow syncs, smaller commits would hardly be shorter.
    const Duration target = 2 * min_duration_ + kTargetWriteTime;
    const auto sample = static_cast<std::uint64_t>(static_cast<double>(charge) *
                                                   to_seconds(target) / to_seconds(duration));
    if (duration <= target) {
      charge_ = std::max(charge_, sample);
    } else if (charge >= kMinCharge) {
      charge_ = std::clamp(sample, kMinCharge, charge_);
    }
  }

 private:
  static constexpr Duration kTargetWriteTime = 25ms;
  static constexpr std::uint64_t kMinCharge = 128_KiB;

  std::uint64_t charge_ = 1_MiB;
  /// That of a sync alone, or an upper bound on it.
  Duration min_duration_ = 100ms;
};

}  // namespace pullwire
