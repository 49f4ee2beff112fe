// The tags of the calls that wait for space outside the library.
#pragma once

#include "pullwire/sender.hpp"

namespace pullwire {

/// For a binding that implements `send` by repeating `try_send`. See TagOrder.
class WaitingTags {
 public:
  /// Any connection of a group stands for that group.
  explicit WaitingTags(const Connection& connection)
      : runtime_(connection.runtime_), connection_index_(connection.queue_index_) {}

  /// Returns whether higher tags now wait for `tag`. If so, `release_tag` must follow.
  bool reserve_tag(std::uint64_t tag) const;
  void release_tag(std::uint64_t tag) const;

 private:
  std::shared_ptr<SenderRuntime> runtime_;
  std::uint32_t connection_index_;
};

}  // namespace pullwire
