#include "runtime/os/system.hpp"

#include <fmt/core.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>

#include "base/standard_descriptors.hpp"
#include "runtime/os/cpu_quota.hpp"

namespace pullwire {
namespace {

Duration read_system_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Error make_errno_error(std::string_view operation) {
  return {ErrorCode::network,
          fmt::format("{}: {}", operation, std::generic_category().message(errno))};
}

Result<UniqueDescriptor> adopt_descriptor(int value, std::string_view operation) {
  value = raise_descriptor(value);
  if (value < 0) {
    return make_errno_error(operation);
  }
  return UniqueDescriptor(value);
}

Result<UniqueDescriptor> open_private_descriptor(std::string_view operation,
                                                 const std::function<int()>& open_descriptor) {
  UniqueDescriptor descriptor = UniqueDescriptor::open_private(open_descriptor);
  if (!descriptor) {
    return make_errno_error(operation);
  }
  return descriptor;
}

Result<UniqueDescriptor> open_event_descriptor() {
  return open_private_descriptor("eventfd", [] { return eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC); });
}

void set_event_descriptor(const UniqueDescriptor& descriptor) {
  eventfd_write(descriptor.get(), 1);
}

void clear_event_descriptor(const UniqueDescriptor& descriptor) {
  eventfd_t count = 0;
  eventfd_read(descriptor.get(), &count);
}

Duration read_thread_cpu_time() {
  return read_system_clock(CLOCK_THREAD_CPUTIME_ID);
}

Duration read_suspended_time() {
  // In this order, a delay between the two reads is not taken for a suspension.
  const Duration boot_time = read_system_clock(CLOCK_BOOTTIME);
  return boot_time - read_clock().time_since_epoch();
}

Instant make_deadline(Duration timeout) {
  if (timeout == kNoTimeout) {
    return kNever;
  }
  const Instant now = read_clock();
  return timeout >= kNever - now ? kNever : now + std::max(timeout, Duration::zero());
}

timespec to_timespec(Duration duration) {
  duration = std::max(duration, Duration::zero());
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

std::uint32_t count_available_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::min(static_cast<std::uint32_t>(std::max(CPU_COUNT(&cores), 1)),
                  read_cpu_quota().value_or(UINT32_MAX));
}

std::thread start_thread(const char* name, std::function<void()> function) {
  sigset_t all_signals{};
  sigset_t previous_signals{};
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const auto restore_signals = [](const sigset_t* signals) {
    pthread_sigmask(SIG_SETMASK, signals, nullptr);
  };
  const std::unique_ptr<const sigset_t, decltype(restore_signals)> restorer(&previous_signals);
  return std::thread([name, function = std::move(function)] {
    pthread_setname_np(pthread_self(), name);
    function();
  });
}

Result<std::thread> try_start_thread(const char* name, std::function<void()> function) {
  try {
    return start_thread(name, std::move(function));
  } catch (const std::system_error& error) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("cannot start the thread {}: {}", name, error.code().message())};
  }
}

}  // namespace pullwire
