// What the gateways or the aggregator of one process share.
#pragma once

#include <memory>

#include "lab/load/launch.hpp"
#include "lab/load/run_control.hpp"
#include "lab/load/workload.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire::lab {

/// Immutable and thread-safe.
class RunContext {
 public:
  static Result<std::unique_ptr<RunContext>> open(const CommonLaunch& launch);
  RunContext(CommonLaunch launch, Scenario scenario, RunControl control);
  RunContext(const RunContext&) = delete;
  RunContext& operator=(const RunContext&) = delete;

  const CommonLaunch& get_launch() const { return launch_; }
  const Scenario& get_scenario() const { return scenario_; }
  const Workload& get_workload() const { return workload_; }
  const RunControl& get_control() const { return control_; }

  /// Returns the offset from t=0, or kBeforeStart while the start time is unknown.
  Duration get_time() const;
  static constexpr Duration kBeforeStart = -std::chrono::days(365);
  /// Whether the process has no orchestrator and the drain timeout has passed.
  bool has_expired() const;

  /// Returns the path of the record file `name`.
  std::filesystem::path get_record_path(const std::string& name) const;
  Result<Credentials> load_credentials(const std::string& name) const;
  /// Returns a callback that writes to standard error, prefixed with the time and `name`.
  LogCallback make_logger(std::string name) const;

 private:
  CommonLaunch launch_;
  Scenario scenario_;
  Workload workload_;
  RunControl control_;
  /// `CommonLaunch::start_time` on the steady clock.
  std::optional<Instant> fixed_start_time_;
};

}  // namespace pullwire::lab
