#pragma once

#include <csignal>

namespace pullwire {

inline sigset_t make_full_signal_set() {
  sigset_t signals{};
  sigfillset(&signals);
  return signals;
}

/// Sets this thread's signal mask while it exists. Threads that start meanwhile inherit it.
class ScopedSignalMask {
 public:
  explicit ScopedSignalMask(const sigset_t& mask) {
    pthread_sigmask(SIG_SETMASK, &mask, &previous_mask_);
  }
  ScopedSignalMask(const ScopedSignalMask&) = delete;
  ScopedSignalMask& operator=(const ScopedSignalMask&) = delete;
  ~ScopedSignalMask() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  const sigset_t& get_previous_mask() const { return previous_mask_; }

 private:
  sigset_t previous_mask_{};
};

}  // namespace pullwire
