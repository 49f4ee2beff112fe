// The descriptor that an application polls.
#pragma once

#include "runtime/os/system.hpp"

namespace pullwire {

/// Mirrors a boolean in the readability of an eventfd. It makes a system call only when the
/// value changes, and none until someone has asked for the descriptor. Not thread-safe.
class LevelSignal {
 public:
  explicit LevelSignal(UniqueDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void set_level(bool level) {
    if (level != level_ && is_observed_) {
      level ? set_event_descriptor(descriptor_) : clear_event_descriptor(descriptor_);
    }
    level_ = level;
  }

  int observe_descriptor() {
    if (!std::exchange(is_observed_, true) && level_) {
      set_event_descriptor(descriptor_);
    }
    return descriptor_.get();
  }

 private:
  UniqueDescriptor descriptor_;
  bool level_ = false;
  bool is_observed_ = false;
};

}  // namespace pullwire
