// Keeps the library's descriptors away from the numbers 0 to 2. In a process that has closed its
// standard streams, a descriptor with such a number would receive whatever is written to them.
#pragma once

#include <array>

namespace pullwire {

/// Takes the result of a call that opens a descriptor. Returns it, or a close-on-exec duplicate
/// above 2 after closing it. Returns -1 and sets `errno` if the call or the duplication failed.
int raise_descriptor(int descriptor);

/// Occupies the unused numbers from 0 to 2 while it exists, with descriptors on which reads and
/// writes fail as on closed ones. It covers the interval before `raise_descriptor`, and calls into
/// other libraries.
class StandardDescriptorGuard {
 public:
  StandardDescriptorGuard();
  StandardDescriptorGuard(const StandardDescriptorGuard&) = delete;
  StandardDescriptorGuard& operator=(const StandardDescriptorGuard&) = delete;
  /// Preserves `errno`.
  ~StandardDescriptorGuard();

 private:
  std::array<int, 3> placeholders_{-1, -1, -1};
};

}  // namespace pullwire
