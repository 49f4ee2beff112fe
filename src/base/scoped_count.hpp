// Counts the live objects of a class.
#pragma once

#include <cstddef>

namespace pullwire {

/// Adds 1 to `count` for as long as it exists.
class ScopedCount {
 public:
  explicit ScopedCount(std::size_t& count) : count_(++count) {}
  ~ScopedCount() { --count_; }
  ScopedCount(const ScopedCount&) = delete;
  ScopedCount& operator=(const ScopedCount&) = delete;

 private:
  std::size_t& count_;
};

}  // namespace pullwire
