// A failed allocation in a sender either has no effect or ends the process at once.
// This is a program of its own because it replaces `operator new`.
#include <sys/wait.h>

#include <csignal>
#include <new>

#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace {

/// This many more allocations of the thread succeed before one fails. Negative means all.
thread_local int remaining_allocation_count = -1;

}  // namespace

void* operator new(std::size_t size) {
  const bool must_fail = remaining_allocation_count == 0;
  remaining_allocation_count = std::max(remaining_allocation_count - 1, -1);
  void* memory = must_fail ? nullptr : std::malloc(std::max<std::size_t>(size, 1));
  if (memory == nullptr) {
    throw std::bad_alloc();
  }
  return memory;
}

void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(std::max<std::size_t>(size, 1));
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}

[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

namespace pullwire {
namespace {

/// Returns whether the next message is the first to arrive, with the first sequence, if `try_send`
/// throws.
bool is_consistent_after_failure(const std::filesystem::path& directory, int allocation_index) {
  EndpointPair pair({}, {.outbox = Outbox::in_directory(directory)});
  const std::vector<std::byte> payload = make_payload(1, 100);
  remaining_allocation_count = allocation_index;
  try {
    const Result<MessageId> id = pair.connection.try_send(payload, {.tag = 1});
    remaining_allocation_count = -1;
    return id && receive_message(pair.receiver).tag() == 1;
  } catch (const std::bad_alloc&) {
    return send_message(pair.connection, 2).sequence == 0 &&
           receive_message(pair.receiver).tag() == 2;
  }
}

class FailedAllocationDeathTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Allocations, FailedAllocationDeathTest, testing::Range(0, 8));

TEST_P(FailedAllocationDeathTest, InTrySend) {
  const TemporaryDirectory directory;
  const auto has_no_effect_or_aborts = [](int status) {
    return status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGABRT);
  };
  EXPECT_EXIT(_exit(is_consistent_after_failure(directory.get_path(), GetParam()) ? 0 : 1),
              has_no_effect_or_aborts, "^$|bad_alloc");
}

}  // namespace
}  // namespace pullwire
