#include "base/check.hpp"

#include <fmt/core.h>

#include <cstdlib>

namespace pullwire {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "pullwire: invariant `{}` failed at {}:{}\n", condition, file, line);
  std::abort();
}

}  // namespace pullwire
