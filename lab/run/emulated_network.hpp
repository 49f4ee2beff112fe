// The gateways' namespace, the aggregators' namespace and the emulator process between them.
#pragma once

#include <filesystem>
#include <memory>

#include "lab/emulator/emulator.hpp"
#include "lab/load/launch.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/run/child_process.hpp"
#include "lab/run/cpu_plan.hpp"

namespace pullwire::lab {

class EmulatedNetwork {
 public:
  /// Returns once the emulator forwards packets. `scenario` is dilated. The calling process has one
  /// thread, and is left in one of the new namespaces.
  static Result<EmulatedNetwork> start(const Scenario& scenario, Transport transport,
                                       const CpuPlan& cpus,
                                       const std::filesystem::path& record_directory);

  int get_gateway_namespace() const { return gateway_namespace_.get(); }
  int get_aggregator_namespace() const { return aggregator_namespace_.get(); }
  /// Sets t=0.
  void set_origin(Instant origin) const;
  /// Ends the emulator, which writes its timeline samples, and adds its figures to `metadata`.
  void stop(RunMetadata& metadata);

 private:
  struct SharedState;

  Status create_namespaces(const Scenario& scenario, Transport transport);

  UniqueDescriptor gateway_namespace_;
  UniqueDescriptor aggregator_namespace_;
  std::vector<ShardDevices> shards_;
  std::shared_ptr<SharedState> shared_;
  ChildProcess process_;
};

}  // namespace pullwire::lab
