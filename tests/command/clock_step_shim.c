// Preloaded into the command, to step its wall clock while it runs. The offset in seconds is the
// target of the symbolic link "clock_offset" in the working directory.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
__attribute__((visibility("default"))) int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  char text[32] = {0};
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) &&
      syscall(SYS_readlinkat, AT_FDCWD, "clock_offset", text, sizeof text - 1) > 0) {
    time->tv_sec += strtol(text, NULL, 10);
  }
  return result;
}
