// The calling process's resource usage, as the kernel reports it.
#pragma once

#include <cstdint>

namespace pullwire::lab {

/// User and system time of all threads.
std::uint64_t read_cpu_ns();
std::uint64_t read_rss_bytes();
std::uint64_t read_peak_rss_bytes();

/// Keeps freed buffers in the heap, so that large messages cause no page faults.
void retain_freed_memory();

}  // namespace pullwire::lab
