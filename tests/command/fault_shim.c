// Preloaded into the command, to make file system calls fail or to kill it at one of them.
//
// FAULT_RULES is a space-separated list of FUNCTION:CALL:ACTION. CALL counts from 1, and 0 means
// every call. ACTION is an errno value, "kill", "stop" or "block" (before the call), "kill_after",
// or "print", which writes FUNCTION and the path of its first argument, a descriptor, to standard
// output. The rule "statx:0:remap" shows other inode numbers and whole seconds, as sshfs does.
// The ACTION "disk_full" is ENOSPC until the process has truncated a file to size 0.
// The ACTION "wait" delays the call until the file "ready" exists in the working directory.
// The rule "clock:SECONDS:ahead" adds SECONDS to the real-time clock and to the times of `statx`.
// The rule "SO_SNDBUF:0:ignore" leaves each socket the default send buffer of the kernel.
// The FUNCTION "end_of_file" is a read at the end of a file whose mode has the sticky bit,
// and "staging_directory" is the creation of such a directory by `send --remove`.
// "audit_file" is the creation of a file of an audit log.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/udp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { max_rule_count = 8, max_name_size = 32 };

struct Rule {
  char function[max_name_size];
  char action[max_name_size];
  int call_number;
  atomic_int call_count;
};

static struct Rule rules[max_rule_count];
static atomic_bool has_freed_blocks;

__attribute__((constructor)) static void parse_rules(void) {
  const char* text = getenv("FAULT_RULES");
  for (struct Rule* rule = rules; text != NULL && rule < rules + max_rule_count; ++rule) {
    int size = 0;
    // NOLINTNEXTLINE(cert-err34-c)
    if (sscanf(text, " %31[^:]:%d:%31s%n", rule->function, &rule->call_number, rule->action,
               &size) != 3) {
      break;
    }
    text += size;
  }
  unsetenv("LD_PRELOAD");
}

static void print_call(const char* function, int file) {
  char link[max_name_size];
  char path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const int size = (int)readlink(link, path, sizeof path);
  dprintf(STDOUT_FILENO, "{\"event\": \"%s\", \"path\": \"%.*s\"}\n", function, size < 0 ? 0 : size,
          path);
}

// Returns whether the call must fail, with errno set.
static bool apply_rules(const char* function, int file, bool* kills_after) {
  for (struct Rule* rule = rules; rule < rules + max_rule_count; ++rule) {
    if (strcmp(rule->function, function) != 0 ||
        (++rule->call_count != rule->call_number && rule->call_number != 0)) {
      continue;
    }
    if (strcmp(rule->action, "kill_after") == 0) {
      *kills_after = true;
    } else if (strcmp(rule->action, "kill") == 0) {
      raise(SIGKILL);
    } else if (strcmp(rule->action, "print") == 0) {
      print_call(function, file);
    } else if (strcmp(rule->action, "stop") == 0) {
      raise(SIGSTOP);
    } else if (strcmp(rule->action, "block") == 0) {
      pause();
    } else if (strcmp(rule->action, "wait") == 0) {
      while (access("ready", F_OK) != 0) {
        usleep(10000);
      }
    } else if (strcmp(rule->action, "disk_full") == 0) {
      errno = ENOSPC;
      return !has_freed_blocks;
    } else {
      errno = (int)strtol(rule->action, NULL, 10);
      return true;
    }
  }
  return false;
}

#define FORWARD_CALL(function, rule_name, file, ...)                                       \
  bool kills_after = false;                                                                \
  if (apply_rules(rule_name, file, &kills_after)) {                                        \
    return -1;                                                                             \
  }                                                                                        \
  const long result = ((__typeof__(&(function)))dlsym(RTLD_NEXT, #function))(__VA_ARGS__); \
  if (kills_after) {                                                                       \
    raise(SIGKILL);                                                                        \
  }                                                                                        \
  return result

int fsync(int file) {
  FORWARD_CALL(fsync, "fsync", file, file);
}

int futimens(int file, const struct timespec times[2]) {
  FORWARD_CALL(futimens, "futimens", file, file, times);
}

int fdatasync(int file) {
  FORWARD_CALL(fdatasync, "fdatasync", file, file);
}

int ftruncate(int file, off_t size) {
  struct stat status;
  if (size == 0 && fstat(file, &status) == 0 && status.st_size > 0) {
    has_freed_blocks = true;
  }
  FORWARD_CALL(ftruncate, "ftruncate", file, file, size);
}

int fallocate(int file, int mode, off_t offset, off_t size) {
  FORWARD_CALL(fallocate, "fallocate", file, file, mode, offset, size);
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  FORWARD_CALL(pwrite, "pwrite", file, file, bytes, size, offset);
}

ssize_t pwritev(int file, const struct iovec* vectors, int count, off_t offset) {
  FORWARD_CALL(pwritev, "pwritev", file, file, vectors, count, offset);
}

ssize_t read(int file, void* bytes, size_t size) {
  struct stat status;
  const bool is_at_end = fstat(file, &status) == 0 && (status.st_mode & S_ISVTX) != 0 &&
                         lseek(file, 0, SEEK_CUR) == status.st_size;
  FORWARD_CALL(read, is_at_end ? "end_of_file" : "read", file, file, bytes, size);
}

int rename(const char* source, const char* target) {
  FORWARD_CALL(rename, "rename", -1, source, target);
}

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) {
  FORWARD_CALL(renameat2, flags == 0 ? "rename" : "renameat2", source_directory, source_directory,
               source, target_directory, target, flags);
}

int mkdirat(int directory, const char* path, mode_t mode) {
  FORWARD_CALL(mkdirat,
               strstr(path, ".pullwire-removing-") == path ? "staging_directory" : "mkdirat",
               directory, directory, path, mode);
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  const bool is_audit_file = (flags & O_CREAT) != 0 && strstr(path, "audit.") == path;
  FORWARD_CALL(openat, is_audit_file ? "audit_file" : "openat", directory, directory, path, flags,
               mode);
}

int unlink(const char* path) {
  FORWARD_CALL(unlink, "unlink", -1, path);
}

int unlinkat(int directory, const char* path, int flags) {
  FORWARD_CALL(unlinkat, "unlinkat", directory, directory, path, flags);
}

static int get_clock_offset(void) {
  for (const struct Rule* rule = rules; rule < rules + max_rule_count; ++rule) {
    // A sanitizer reads the clock before its `strcmp` works, and before any rule is parsed.
    if (rule->function[0] != '\0' && strcmp(rule->function, "clock") == 0) {
      return rule->call_number;
    }
  }
  return 0;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) {
    time->tv_sec += get_clock_offset();
  }
  return result;
}

int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result =
      ((__typeof__(&statx))dlsym(RTLD_NEXT, "statx"))(directory, path, flags, mask, status);
  for (const struct Rule* rule = rules; result == 0 && rule < rules + max_rule_count; ++rule) {
    if (strcmp(rule->function, "statx") == 0) {
      ++status->stx_ino;
      status->stx_mtime.tv_nsec = 0;
      status->stx_mask &= ~STATX_BTIME;
    }
  }
  if (result == 0) {
    status->stx_mtime.tv_sec += get_clock_offset();
    status->stx_ctime.tv_sec += get_clock_offset();
    status->stx_btime.tv_sec += get_clock_offset();
  }
  return result;
}

int fcntl(int file, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  FORWARD_CALL(fcntl, command == F_SETLEASE ? "F_SETLEASE" : "fcntl", file, file, command,
               argument);
}

int setsockopt(int socket, int level, int name, const void* value, socklen_t size) {
  if (level == SOL_SOCKET && name == SO_SNDBUF &&
      apply_rules("SO_SNDBUF", socket, &(bool){false})) {
    return 0;
  }
  FORWARD_CALL(setsockopt, level == SOL_UDP && name == UDP_GRO ? "UDP_GRO" : "setsockopt", socket,
               socket, level, name, value, size);
}
