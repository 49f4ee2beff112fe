// What the library's state at a `fork` does to the child.
#include <sys/eventfd.h>

#include "base/unique_descriptor.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/forked_child.hpp"

namespace pullwire {
namespace {

TEST(ForkTest, AChildMayReuseTheNumbersOfItsParentsDescriptors) {
  UniqueDescriptor descriptor =
      UniqueDescriptor::open_private([] { return eventfd(0, EFD_CLOEXEC); });
  ForkedChild child([&] {
    const int value = dup2(eventfd(0, 0), descriptor.get());
    const auto is_usable = [value] { return eventfd_write(value, 1) == 0; };
    const bool is_usable_in_grandchild = ForkedChild(is_usable).join_child();
    descriptor = {};
    return is_usable_in_grandchild && is_usable();
  });
  EXPECT_TRUE(child.join_child());
}

}  // namespace
}  // namespace pullwire
