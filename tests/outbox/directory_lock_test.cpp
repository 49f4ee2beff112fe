// A child of `vfork`, as Go, Java and Python start them, shares the descriptors until its `exec`.
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/unique_descriptor.hpp"
#include "store/log/file_system.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST(DirectoryLock, EndsAlthoughItsDescriptorHasACopy) {
  const TemporaryDirectory directory;
  const auto lock_directory = [&] {
    return get_posix_file_system().open_directory(directory.get_path(), DirectoryAccess::exclusive);
  };
  UniqueDescriptor copy;
  {
    const auto locked = lock_directory();
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::error_code error; equivalent(entry.path(), directory.get_path(), error) && !copy) {
        copy = UniqueDescriptor(dup(std::stoi(entry.path().filename())));
      }
    }
    ASSERT_TRUE(copy);
    EXPECT_FALSE(lock_directory());
  }
  EXPECT_TRUE(lock_directory());
}

}  // namespace
}  // namespace pullwire
