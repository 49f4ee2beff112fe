#include "base/process_bound.hpp"

#include <pthread.h>

namespace pullwire {

constinit std::atomic<std::uint32_t> ProcessBound::fork_count = 0;

void register_fork_counter() {
  pthread_atfork(nullptr, nullptr, [] { ++ProcessBound::fork_count; });
}

}  // namespace pullwire
