// Memory that a process shares with the children that it forks.
#pragma once

#include <sys/mman.h>

#include <memory>

#include "base/check.hpp"

namespace pullwire::lab {

template <typename T>
std::shared_ptr<T> create_shared_object() {
  static_assert(std::is_trivially_destructible_v<T>);
  void* memory =
      ::mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PW_CHECK(memory != MAP_FAILED);
  return {std::construct_at(static_cast<T*>(memory)),
          [](T* object) { ::munmap(object, sizeof(T)); }};
}

}  // namespace pullwire::lab
