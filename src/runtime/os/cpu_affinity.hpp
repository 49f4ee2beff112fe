// CPU placement.
#pragma once

#include <sched.h>

#include <span>

namespace pullwire {

/// Restricts the calling thread to `cpus`. An empty set changes nothing.
inline void set_cpu_affinity(std::span<const unsigned> cpus) {
  cpu_set_t set{};
  for (const unsigned cpu : cpus) {
    CPU_SET(cpu, &set);
  }
  if (!cpus.empty()) {
    ::sched_setaffinity(0, sizeof set, &set);
  }
}

}  // namespace pullwire
