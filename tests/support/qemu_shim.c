/* .ci/test-packages.sh preloads this under QEMU 7.2, which does not emulate these two options.
 * Arrival times are then those of the reads, and the kernel steers packets by their addresses. */
#include <asm/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  return level == SOL_SOCKET && (name == SO_TIMESTAMPNS || name == SO_ATTACH_REUSEPORT_CBPF)
             ? 0
             : (int)syscall(SYS_setsockopt, descriptor, level, name, value, size);
}
