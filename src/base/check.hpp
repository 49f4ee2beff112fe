// Assertions that stay on in release builds. Input from a peer must never trip one.
#pragma once

namespace pullwire {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace pullwire

#define PW_CHECK(condition)           \
  (__builtin_expect(!!(condition), 1) \
       ? void(0)                      \
       : ::pullwire::abort_on_failed_check(#condition, __FILE__, __LINE__))
