// A bulk TCP flow that shares a gateway's access link with the transport under test.
#pragma once

#include <atomic>

#include "lab/run/emulated_network.hpp"

namespace pullwire::lab {

/// Sends as fast as it can through path 0 and aggregator 0's ingress link, from t=0 to the end of
/// the load.
class CompetingFlow {
 public:
  /// `scenario` is dilated and `origin` is t=0.
  static Result<CompetingFlow> start(const Scenario& scenario, const EmulatedNetwork& network,
                                     std::uint32_t gateway, const std::string& congestion_control,
                                     Instant origin);

  /// Adds the flow's goodput after the warm-up to `metadata`, in undilated Mbit/s.
  void report_goodput(const Scenario& scenario, RunMetadata& metadata);

 private:
  std::uint32_t gateway_ = 0;
  std::shared_ptr<std::atomic<std::uint64_t>> received_bytes_;
  ChildProcess sink_;
  ChildProcess source_;
};

}  // namespace pullwire::lab
