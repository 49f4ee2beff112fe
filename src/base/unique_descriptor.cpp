#include "base/unique_descriptor.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/standard_descriptors.hpp"

namespace pullwire {
namespace {

struct PrivateDescriptors {
  /// Held during a `fork`. Unlike a shared mutex, it can be unlocked in the child.
  std::mutex mutex;
  std::set<int> values;
  std::size_t fork_guard_count = 0;
};

// It is never destroyed, as threads and static objects may close descriptors during `exit`.
PrivateDescriptors& get_private_descriptors() {
  static PrivateDescriptors& descriptors = *new PrivateDescriptors;  // NOLINT
  return descriptors;
}

/// Delays `fork` while a descriptor is open but not in `values`. Guards do not exclude each other,
/// as a system call may block on a disk.
class ForkGuard {
 public:
  ForkGuard() {
    const std::lock_guard lock(get_private_descriptors().mutex);
    ++get_private_descriptors().fork_guard_count;
  }
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard() {
    const std::lock_guard lock(get_private_descriptors().mutex);
    --get_private_descriptors().fork_guard_count;
  }
};

// It polls, because the child would inherit the waiters of a condition variable.
void lock_descriptors_before_fork() {
  PrivateDescriptors& descriptors = get_private_descriptors();
  for (descriptors.mutex.lock(); descriptors.fork_guard_count > 0; descriptors.mutex.lock()) {
    descriptors.mutex.unlock();
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

// The numbers stay allocated, so that the child's copies of their owners use no other file. They
// are no longer the library's: the child may close them all and reuse them.
void detach_descriptors_in_child() {
  PrivateDescriptors& descriptors = get_private_descriptors();
  const std::lock_guard lock(descriptors.mutex, std::adopt_lock);
  if (descriptors.values.empty()) {
    return;
  }
  // This makes room at the descriptor limit.
  close(*descriptors.values.begin());
  const int placeholder = open("/", O_PATH | O_CLOEXEC);
  for (const int value : descriptors.values) {
    if (value != placeholder && dup3(placeholder, value, O_CLOEXEC) < 0) {
      close(value);
    }
  }
  if (!descriptors.values.contains(placeholder)) {
    close(placeholder);
  }
  descriptors.values.clear();
}

[[gnu::constructor(101)]] void register_fork_handlers() {
  pthread_atfork(
      lock_descriptors_before_fork, [] { get_private_descriptors().mutex.unlock(); },
      detach_descriptors_in_child);
}

}  // namespace

UniqueDescriptor UniqueDescriptor::open_private(const std::function<int()>& open_descriptor) {
  PrivateDescriptors& descriptors = get_private_descriptors();
  const ForkGuard fork_guard;
  const StandardDescriptorGuard guard;
  UniqueDescriptor descriptor(raise_descriptor(open_descriptor()));
  if (descriptor) {
    const std::lock_guard lock(descriptors.mutex);
    descriptors.values.insert(descriptor.get());
    descriptor.is_private_ = true;
  }
  return descriptor;
}

UniqueDescriptor::~UniqueDescriptor() {
  if (value_ < 0 || (is_private_ && process_.is_inherited())) {
    return;
  }
  const int previous_errno = errno;
  std::optional<ForkGuard> fork_guard;
  if (is_private_) {
    PrivateDescriptors& descriptors = get_private_descriptors();
    fork_guard.emplace();
    const std::lock_guard lock(descriptors.mutex);
    descriptors.values.erase(value_);
  }
  close(value_);
  errno = previous_errno;
}

}  // namespace pullwire
