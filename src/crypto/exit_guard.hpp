// Keeps `exit()` from freeing OpenSSL's global state under the library's threads, and `fork()` from
// copying it while they hold its locks.
#pragma once

namespace pullwire {

/// Hold one around each of the library's uses of OpenSSL. Guards may nest. Take the
/// guard before any mutex that another guarded thread may need.
///
/// When it is loaded, the library tells OpenSSL to register no exit handler. That has no effect in
/// a process that has already used OpenSSL, as before `dlopen`. There, OpenSSL's handler first
/// waits until no guard exists, and a thread that constructs one later blocks until the process is
/// gone.
class ExitGuard {
 public:
  ExitGuard();
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard();
};

}  // namespace pullwire
