#include "crypto/exit_guard.hpp"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <thread>
#include <utility>

namespace pullwire {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): the state is the process's.
constinit std::atomic<int> guarded_thread_count = 0;
/// The threads that are in `exit` or `fork`.
constinit std::atomic<int> exclusive_thread_count = 0;
constinit std::atomic<bool> is_exiting = false;
constinit thread_local int guard_depth = 0;
constinit thread_local bool has_thread_cleanup = false;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// The calling thread counts as guarded from here on, so that its own later guards do not block.
void exclude_other_threads() {
  ++exclusive_thread_count;
  if (guard_depth++ > 0) {
    --guarded_thread_count;
  }
  while (guarded_thread_count > 0) {
    std::this_thread::yield();
  }
}

void admit_other_threads() {
  if (--guard_depth > 0) {
    ++guarded_thread_count;
  }
  --exclusive_thread_count;
}

void forget_other_threads() {
  guarded_thread_count = --guard_depth > 0 ? 1 : 0;
  exclusive_thread_count = 0;
}

// The priority puts it before the application's static objects, which may use OpenSSL.
[[gnu::constructor(101)]] void register_handlers() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit([] {
    is_exiting = true;
    exclude_other_threads();
  });
  pthread_atfork(exclude_other_threads, admit_other_threads, forget_other_threads);
}

/// Counts this thread as guarded, or returns false after a pause if another one is exclusive.
bool try_admit_thread() {
  ++guarded_thread_count;
  if (exclusive_thread_count == 0) {
    return true;
  }
  --guarded_thread_count;
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return false;
}

/// Frees an ending thread's state in OpenSSL, which would take its locks for that without a guard.
struct ThreadCleanup {
  ThreadCleanup() = default;
  ThreadCleanup(const ThreadCleanup&) = delete;
  ThreadCleanup& operator=(const ThreadCleanup&) = delete;
  ~ThreadCleanup() {
    // It must not block during `exit`, in which another thread may join this one.
    while (!is_exiting && guard_depth == 0) {
      if (try_admit_thread()) {
        OPENSSL_thread_stop();
        --guarded_thread_count;
        return;
      }
    }
  }
};

}  // namespace

ExitGuard::ExitGuard() {
  if (guard_depth++ == 0) {
    while (!try_admit_thread()) {
    }
    if (!std::exchange(has_thread_cleanup, true)) {
      thread_local const ThreadCleanup cleanup;
    }
  }
}

ExitGuard::~ExitGuard() {
  if (--guard_depth == 0) {
    --guarded_thread_count;
  }
}

}  // namespace pullwire
