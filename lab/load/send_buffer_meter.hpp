// What a gateway's unconfirmed messages to one aggregator take of its transport's buffer.
#pragma once

#include <map>

#include "lab/load/payload.hpp"

namespace pullwire::lab {

/// With compression, its value is an upper bound, and exact whenever it exceeds the gateway's
/// limit. Measuring a message costs as much as sending it, so that is done only near the limit.
class SendBufferMeter {
 public:
  /// `scenario` must outlive the meter. `seed` is that of the payloads.
  SendBufferMeter(const Scenario& scenario, std::uint64_t seed)
      : scenario_(&scenario), seed_(seed) {}

  void add_message(const SendRecord& record);
  /// Ignores a message that it does not hold.
  void remove_message(const SendRecord& record);
  std::uint64_t get_bytes() const { return bytes_; }

 private:
  const Scenario* scenario_;
  std::uint64_t seed_;
  std::uint64_t bytes_ = 0;
  /// By index. Those below `measured_end_` are compressed sizes.
  std::map<std::uint32_t, std::uint32_t> sizes_;
  std::uint32_t measured_end_ = 0;
};

}  // namespace pullwire::lab
