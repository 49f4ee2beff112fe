// `pullwire-lab calibrate`: measures an emulated path with plain UDP.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// What ordinary sockets see of gateway 0's path 0. The loss figures are of the `up` direction.
struct Calibration {
  Duration min_rtt{};
  Duration median_rtt{};
  double loss = 0;
  double loss_burst = 0;
  /// Includes the share of the link that lost packets used.
  double bits_per_second = 0;
};

/// Sends small echo requests for half of the scenario's duration, then overloads the path for the
/// other half. Events and load are ignored. The calling process has one thread, and is left in
/// another network namespace.
Result<Calibration> calibrate_path(Scenario scenario);

}  // namespace pullwire::lab
