// The link over which a lagging replica receives the WAL.
#pragma once

#include <filesystem>

#include "runtime/os/system.hpp"

namespace pullwire::lab {

/// Listens on the Unix socket `listen_path`, and connects one replica at a time to `primary_path`.
/// Once the replica has asked for the WAL, the primary's bytes arrive `lag` late. Bytes that are
/// still delayed when the primary closes the connection are lost. Returns only after an error.
Status run_wal_relay(const std::filesystem::path& listen_path,
                     const std::filesystem::path& primary_path, Duration lag);

}  // namespace pullwire::lab
