#include "base/standard_descriptors.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace pullwire {
namespace {

void close_descriptor(int descriptor) {
  const int error = errno;
  if (descriptor >= 0) {
    ::close(descriptor);
  }
  errno = error;
}

}  // namespace

int raise_descriptor(int descriptor) {
  if (descriptor < 0 || descriptor > STDERR_FILENO) {
    return descriptor;
  }
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  close_descriptor(descriptor);
  return duplicate;
}

StandardDescriptorGuard::StandardDescriptorGuard() {
  for (int& placeholder : placeholders_) {
    const int descriptor = ::open("/", O_PATH | O_CLOEXEC);
    if (descriptor < 0 || descriptor > STDERR_FILENO) {
      close_descriptor(descriptor);
      return;
    }
    placeholder = descriptor;
  }
}

StandardDescriptorGuard::~StandardDescriptorGuard() {
  for (const int placeholder : placeholders_) {
    close_descriptor(placeholder);
  }
}

}  // namespace pullwire
