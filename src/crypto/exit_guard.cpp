#include "crypto/exit_guard.hpp"

#include <openssl/crypto.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace pullwire {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): the state is the process's.
constinit std::atomic<int> guarded_thread_count = 0;
constinit std::atomic<bool> is_exiting = false;
constinit thread_local int guard_depth = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

// The exiting thread keeps a guard from here on, so that later exit handlers do not block.
void wait_for_guards() {
  is_exiting = true;
  if (guard_depth++ > 0) {
    --guarded_thread_count;
  }
  while (guarded_thread_count > 0) {
    std::this_thread::yield();
  }
}

void forget_other_threads() {
  guarded_thread_count = guard_depth > 0 ? 1 : 0;
}

// The priority puts it before the application's static objects, which may use OpenSSL.
[[gnu::constructor(101)]] void prepare_for_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(wait_for_guards);
  pthread_atfork(nullptr, nullptr, forget_other_threads);
}

}  // namespace

ExitGuard::ExitGuard() {
  if (guard_depth++ == 0) {
    ++guarded_thread_count;
    if (is_exiting) {
      --guarded_thread_count;
      while (true) {
        pause();
      }
    }
  }
}

ExitGuard::~ExitGuard() {
  if (--guard_depth == 0) {
    --guarded_thread_count;
  }
}

}  // namespace pullwire
