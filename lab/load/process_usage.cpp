#include "lab/load/process_usage.hpp"

#include <malloc.h>

#include <ctime>
#include <fstream>
#include <string>

#include "pullwire/types.hpp"

namespace pullwire::lab {
namespace {

std::uint64_t read_memory_field(std::string_view label) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) {
      return std::stoull(line.substr(label.size())) * 1024;
    }
  }
  return 0;
}

}  // namespace

std::uint64_t read_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<std::uint64_t>(time.tv_sec * 1'000'000'000 + time.tv_nsec);
}

std::uint64_t read_rss_bytes() {
  return read_memory_field("VmRSS:");
}

// Unlike `ru_maxrss`, this does not include the parent's memory from before exec.
std::uint64_t read_peak_rss_bytes() {
  return read_memory_field("VmHWM:");
}

void retain_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32_MiB);
  mallopt(M_TRIM_THRESHOLD, 64_MiB);
}

}  // namespace pullwire::lab
