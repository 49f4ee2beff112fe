// Ownership of a file descriptor.
#pragma once

#include <functional>
#include <utility>

#include "base/process_bound.hpp"

namespace pullwire {

/// Owns a descriptor; negative means none.
class UniqueDescriptor {
 public:
  UniqueDescriptor() = default;
  explicit UniqueDescriptor(int value) : value_(value) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept { swap(other); }
  UniqueDescriptor& operator=(UniqueDescriptor&& other) noexcept {
    swap(other);
    return *this;
  }
  ~UniqueDescriptor();

  /// Opens a descriptor of an endpoint or a store. `open_descriptor` returns a descriptor with
  /// O_CLOEXEC, or -1; `errno` is preserved.
  ///
  /// The result is never 0, 1 or 2, where stray output would reach it. In the child of a `fork` it
  /// refers to nothing, so the child neither uses nor keeps alive the socket, file or lock.
  static UniqueDescriptor open_private(const std::function<int()>& open_descriptor);

  explicit operator bool() const { return value_ >= 0; }
  int get() const { return value_; }

 private:
  void swap(UniqueDescriptor& other) noexcept {
    std::swap(value_, other.value_);
    std::swap(is_private_, other.is_private_);
    std::swap(process_, other.process_);
  }

  int value_ = -1;
  bool is_private_ = false;
  ProcessBound process_;
};

}  // namespace pullwire
