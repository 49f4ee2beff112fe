#include "runtime/os/cpu_quota.hpp"

#include <algorithm>
#include <fstream>
#include <string>

#include "base/standard_descriptors.hpp"

namespace pullwire {
namespace {

// Without a limit, the quota is "max" in version 2 and -1 in version 1.
std::int64_t read_core_count(const std::filesystem::path& group) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? (quota - 1) / period + 1 : INT64_MAX;
}

}  // namespace

std::optional<std::uint32_t> read_cpu_quota(const std::filesystem::path& root) {
  const StandardDescriptorGuard guard;
  std::int64_t core_count = INT64_MAX;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  std::string path;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, path)) {
    if (controllers.empty() || (',' + controllers + ',').find(",cpu,") != std::string::npos) {
      // In a container, the mount point itself may be the process's group.
      std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
      core_count = std::min(core_count, read_core_count(group));
      for (const auto& component : std::filesystem::path(path).relative_path()) {
        core_count = std::min(core_count, read_core_count(group /= component));
      }
    }
  }
  return core_count <= UINT32_MAX ? std::optional(static_cast<std::uint32_t>(core_count))
                                  : std::nullopt;
}

}  // namespace pullwire
