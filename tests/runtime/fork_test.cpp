// What the library's state at a `fork` does to the child.
#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/provider.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "base/unique_descriptor.hpp"
#include "crypto/exit_guard.hpp"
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

enum class CallbackState : std::uint8_t { idle, armed, running };

std::atomic<CallbackState>& get_callback_state() {
  static std::atomic<CallbackState> state;
  return state;
}

/// For OpenSSL to call. It stands for the time in which OpenSSL holds a lock.
void delay_openssl() {
  if (auto expected = CallbackState::armed;
      get_callback_state().compare_exchange_strong(expected, CallbackState::running)) {
    std::this_thread::sleep_for(100ms);
    get_callback_state() = CallbackState::idle;
  }
}

/// Forks while the thread of `use_openssl` is in `delay_openssl`.
void expect_fork_to_wait(const std::function<void()>& use_openssl) {
  get_callback_state() = CallbackState::armed;
  std::packaged_task<void()> task(use_openssl);
  const std::future<void> result = task.get_future();
  // ThreadSanitizer would report a joinable thread as leaked by the child.
  std::thread(std::move(task)).detach();
  while (get_callback_state() == CallbackState::armed) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_TRUE(ForkedChild([] { return get_callback_state() == CallbackState::idle; }).join_child());
  result.wait();
}

TEST(ForkTest, WaitsForCredentialsThatAreBeingParsed) {
  CRYPTO_get_ex_new_index(
      CRYPTO_EX_INDEX_SSL_CTX, 0, nullptr, [](auto...) { delay_openssl(); }, nullptr, nullptr);
  expect_fork_to_wait([] { issue_credentials("gateway"); });
}

TEST(ForkTest, WaitsForTheCleanupOfAThreadThatHasUsedOpenSsl) {
  // Only a provider can register a handler for the end of a thread.
  const auto initialize_provider = [](const OSSL_CORE_HANDLE* handle, const OSSL_DISPATCH* core,
                                      const OSSL_DISPATCH** functions, void** /*context*/) {
    static constexpr OSSL_DISPATCH kNoFunctions{};
    *functions = &kNoFunctions;
    while (core->function_id != OSSL_FUNC_CORE_THREAD_START) {
      ++core;
    }
    return OSSL_FUNC_core_thread_start(core)(
        handle, [](void*) { delay_openssl(); }, nullptr);
  };
  ASSERT_EQ(OSSL_PROVIDER_add_builtin(nullptr, "test", initialize_provider), 1);
  expect_fork_to_wait([] {
    const ExitGuard guard;
    OSSL_PROVIDER_try_load(nullptr, "test", 1);
  });
}

}  // namespace
}  // namespace pullwire
