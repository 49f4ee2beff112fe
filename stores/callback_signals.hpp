// The signals of a consumer's thread while it runs a callback.
#pragma once

#include "scoped_signal_mask.hpp"

namespace pullwire {

/// Gives each of the usual termination signals that has its default action a handler, which passes
/// it on if it interrupts a CallbackSignalScope, and otherwise takes that action.
void install_signal_forwarding();

/// Sets `mask`, which the programs that a callback starts inherit. A termination signal that
/// arrives meanwhile goes back to the process, as if this thread had blocked it. A signal
/// other than SIGCHLD that is already pending stays blocked.
class CallbackSignalScope {
 public:
  explicit CallbackSignalScope(const sigset_t& mask);

 private:
  ScopedSignalMask mask_;
};

}  // namespace pullwire
