// Descriptors, clocks and threads.
#pragma once

#include <ctime>
#include <functional>
#include <string_view>
#include <thread>
#include <utility>

#include "base/time.hpp"
#include "base/unique_descriptor.hpp"

namespace pullwire {

/// Returns an ErrorCode::network error: "`operation`: " and the text for `errno`.
Error make_errno_error(std::string_view operation);
/// `UniqueDescriptor::open_private`, for the system call `operation`.
Result<UniqueDescriptor> open_private_descriptor(std::string_view operation,
                                                 const std::function<int()>& open_descriptor);
/// Takes the return value of the system call `operation`.
Result<UniqueDescriptor> adopt_descriptor(int value, std::string_view operation);

Result<UniqueDescriptor> open_event_descriptor();
void set_event_descriptor(const UniqueDescriptor& descriptor);
void clear_event_descriptor(const UniqueDescriptor& descriptor);

inline Instant read_clock() {
  return std::chrono::steady_clock::now();
}

/// Returns the CPU time that the calling thread has used.
Duration read_thread_cpu_time();

/// Returns the total time for which the host was suspended, which `read_clock` does not count.
Duration read_suspended_time();

/// Returns the time `timeout` from now, saturating at kNever. A negative `timeout` counts as 0.
Instant make_deadline(Duration timeout);
/// A negative `duration` counts as 0.
timespec to_timespec(Duration duration);

/// Returns how many cores this process may use, by its affinity and its CPU quota.
std::uint32_t count_available_cores();
/// Starts a thread that blocks all signals, so that they reach the application's threads.
/// Throws std::system_error, with no effect, if the thread cannot be created.
std::thread start_thread(const char* name, std::function<void()> function);
/// As `start_thread`, but returns the failure as ErrorCode::limit_exceeded.
Result<std::thread> try_start_thread(const char* name, std::function<void()> function);

}  // namespace pullwire
