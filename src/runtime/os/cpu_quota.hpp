// The CPU bandwidth limit of a control group.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace pullwire {

/// Returns the tightest quota of this process's control group and its ancestors, in cores and
/// rounded up. Reads versions 1 and 2, from /proc and /sys under `root`.
std::optional<std::uint32_t> read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace pullwire
