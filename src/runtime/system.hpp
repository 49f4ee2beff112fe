// Descriptors, clocks and threads.
#pragma once

#include <ctime>
#include <functional>
#include <string_view>
#include <thread>
#include <utility>

#include "base/time.hpp"

namespace pullwire {

/// Owns a descriptor; negative means none.
class UniqueDescriptor {
 public:
  UniqueDescriptor() = default;
  explicit UniqueDescriptor(int value) : value_(value) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  UniqueDescriptor& operator=(UniqueDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~UniqueDescriptor();

  explicit operator bool() const { return value_ >= 0; }
  int get() const { return value_; }

 private:
  int value_ = -1;
};

/// Returns an ErrorCode::network error: "`operation`: " and the text for `errno`.
Error make_errno_error(std::string_view operation);
/// Takes the return value of the system call `operation`.
Result<UniqueDescriptor> adopt_descriptor(int value, std::string_view operation);

Result<UniqueDescriptor> open_event_descriptor();
void set_event_descriptor(const UniqueDescriptor& descriptor);
void clear_event_descriptor(const UniqueDescriptor& descriptor);

inline Instant read_clock() {
  return std::chrono::steady_clock::now();
}

/// Returns the total time for which the host was suspended, which `read_clock` does not count.
Duration read_suspended_time();

/// Returns the time `timeout` from now, saturating at kNever. A negative `timeout` counts as 0.
Instant make_deadline(Duration timeout);
/// A negative `duration` counts as 0.
timespec to_timespec(Duration duration);

/// Returns how many cores this process may run on.
std::uint32_t count_available_cores();
/// Starts a thread that blocks all signals, so that they reach the application's threads.
/// Throws std::system_error, with no effect, if the thread cannot be created.
std::thread start_thread(const char* name, std::function<void()> function);

}  // namespace pullwire
