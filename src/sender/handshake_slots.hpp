// Bounds the concurrent handshakes of one sender.
#pragma once

#include <cstdint>
#include <memory>

namespace pullwire {

/// A fleet that starts at once would otherwise ask every member for a handshake at the same time.
class HandshakeSlots {
 public:
  static constexpr std::uint32_t kCount = 4;

  struct Releaser {
    void operator()(HandshakeSlots* slots) const { --slots->used_count_; }
  };
  using Slot = std::unique_ptr<HandshakeSlots, Releaser>;

  /// Returns null if all slots are in use. This object outlives the slot.
  Slot take_slot() {
    if (used_count_ == kCount) {
      return nullptr;
    }
    ++used_count_;
    return Slot(this);
  }

 private:
  std::uint32_t used_count_ = 0;
};

}  // namespace pullwire
