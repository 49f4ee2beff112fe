// A preloaded library that shifts the wall clock of one process.
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static atomic_long offset_seconds;

void set_wall_clock_offset(long seconds);

void set_wall_clock_offset(long seconds) {
  offset_seconds = seconds;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result == 0 && clock_id == CLOCK_REALTIME) {
    time->tv_sec += offset_seconds;
  }
  return result;
}
