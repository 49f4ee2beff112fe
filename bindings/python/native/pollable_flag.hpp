// A boolean that an event loop can wait for.
#pragma once

#include <atomic>

#include "base/process_bound.hpp"
#include "base/unique_descriptor.hpp"

namespace pullwire::python {

/// Opens each descriptor at the first request, which needs the GIL.
class PollableFlag : private ProcessBound {
 public:
  bool is_set() const { return is_set_; }
  /// Any thread may set the flag. Clearing it needs the GIL.
  void set_value(bool value);
  /// Returns a descriptor that is readable while the flag is set.
  int get_descriptor();
  /// Returns one that is also readable while `other` is, which must be the same in every call.
  int combine_descriptor(int other);

 private:
  std::atomic<bool> is_set_ = false;
  std::atomic<bool> has_descriptor_ = false;
  UniqueDescriptor descriptor_;
  UniqueDescriptor combined_descriptor_;
};

}  // namespace pullwire::python
