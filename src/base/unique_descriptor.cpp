#include "base/unique_descriptor.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "base/standard_descriptors.hpp"

namespace pullwire {
namespace {

struct PrivateDescriptors {
  /// Shared while a descriptor is open but not in `values`, and exclusive during a `fork`.
  std::shared_mutex fork_mutex;
  std::mutex values_mutex;
  std::set<int> values;
};

PrivateDescriptors& get_private_descriptors();

// The numbers stay allocated, so that the child's copies of their owners close no other file.
void detach_descriptors_in_child() {
  PrivateDescriptors& descriptors = get_private_descriptors();
  // Only the thread that locked it may unlock it, and this one has another identifier.
  std::construct_at(&descriptors.fork_mutex);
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
}

// It is never destroyed, as threads and static objects may close descriptors during `exit`.
PrivateDescriptors& get_private_descriptors() {
  static PrivateDescriptors& descriptors = *new PrivateDescriptors;  // NOLINT
  return descriptors;
}

[[gnu::constructor(101)]] void register_fork_handlers() {
  pthread_atfork([] { get_private_descriptors().fork_mutex.lock(); },
                 [] { get_private_descriptors().fork_mutex.unlock(); },
                 detach_descriptors_in_child);
}

}  // namespace

UniqueDescriptor UniqueDescriptor::open_private(const std::function<int()>& open_descriptor) {
  PrivateDescriptors& descriptors = get_private_descriptors();
  const std::shared_lock fork_lock(descriptors.fork_mutex);
  const StandardDescriptorGuard guard;
  UniqueDescriptor descriptor(raise_descriptor(open_descriptor()));
  if (descriptor) {
    const std::lock_guard lock(descriptors.values_mutex);
    descriptors.values.insert(descriptor.get());
    descriptor.is_private_ = true;
  }
  return descriptor;
}

UniqueDescriptor::~UniqueDescriptor() {
  if (value_ < 0) {
    return;
  }
  const int previous_errno = errno;
  std::shared_lock<std::shared_mutex> fork_lock;
  if (is_private_) {
    PrivateDescriptors& descriptors = get_private_descriptors();
    fork_lock = std::shared_lock(descriptors.fork_mutex);
    const std::lock_guard lock(descriptors.values_mutex);
    descriptors.values.erase(value_);
  }
  close(value_);
  errno = previous_errno;
}

}  // namespace pullwire
