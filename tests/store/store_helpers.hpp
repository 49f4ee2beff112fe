// Builders and comparisons for the stores' tests.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <stdexcept>

#include "crypto/system_random.hpp"
#include "pullwire/receipts.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire {

/// Throws on an error, which fails the test with the error's message.
inline void require_success(const Status& status) {
  if (!status) {
    throw std::runtime_error(status.error().message);
  }
}

template <typename T>
T require_value(Result<T> result) {
  require_success(result ? Status() : result.error());
  return std::move(*result);
}

/// Matches a failed Result or Status.
MATCHER_P2(fails_with, code, text, "") {
  if (arg) {
    return false;
  }
  *result_listener << to_string(arg.error().code) << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

inline std::filesystem::path get_fixture_path(const std::string& name) {
  return std::filesystem::path(get_source_path("tests/store/fixtures")) / name;
}

inline UniqueId make_id(std::uint64_t value) {
  UniqueId id;
  std::memcpy(id.bytes.data(), &value, sizeof(value));
  return id;
}

}  // namespace pullwire
