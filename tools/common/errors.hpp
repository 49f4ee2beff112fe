// The command reports failures as exceptions, which `main` turns into an exit status.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

#include "pullwire/result.hpp"

namespace pullwire::tool {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

/// A mistake in the arguments or the configuration.
struct UsageError : std::runtime_error {
  using runtime_error::runtime_error;
};

/// A failure of a disk that has no errno value.
struct StorageError : std::runtime_error {
  using runtime_error::runtime_error;
};

[[noreturn]] inline void throw_error(const Error& error) {
  if (error.code == ErrorCode::invalid_argument) {
    throw UsageError(error.message);
  }
  throw std::runtime_error(error.message);
}

inline void check_status(const Status& status) {
  if (!status) {
    throw_error(status.error());
  }
}

template <typename T>
T get_value(Result<T> result) {
  if (!result) {
    throw_error(result.error());
  }
  return *std::move(result);
}

/// Returns the result of a system call, or throws std::system_error if it is negative.
template <typename T>
T check_call(T result, std::string_view operation, std::string_view subject = {}) {
  if (result < 0) {
    const int code = errno;
    throw std::system_error(
        code, std::generic_category(),
        std::string(operation) + (subject.empty() ? "" : " ") + std::string(subject));
  }
  return result;
}

}  // namespace pullwire::tool
