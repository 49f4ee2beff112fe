// The error handling of the benchmarks that take only positional arguments.
#pragma once

#include <fmt/core.h>

#include <span>
#include <stdexcept>
#include <vector>

#include "pullwire/result.hpp"

namespace pullwire {

template <typename T>
T get_value(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  return std::move(*result);
}

/// Passes the arguments of `main` without the program's name, and returns the exit status.
inline int run_main(void (*run_benchmark)(std::span<const std::string>), int argument_count,
                    char** arguments) {
  try {
    run_benchmark(std::vector<std::string>(arguments + 1, arguments + argument_count));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

}  // namespace pullwire
