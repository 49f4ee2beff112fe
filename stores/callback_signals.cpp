#include "callback_signals.hpp"

#include <sys/prctl.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <string_view>

namespace pullwire {
namespace {

constexpr const char* kThreadName = "pullwire-apply";
constexpr std::array kTerminationSignals{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};

/// A thread-local variable of a loaded module is not safe in a signal handler. The child of a
/// `fork` inherits the name.
bool is_consumer_thread() {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()) == kThreadName && gettid() != getpid();
}

void forward_signal(int signal_number, siginfo_t* /*information*/, void* context) {
  struct sigaction action {};
  sigaction(signal_number, nullptr, &action);
  // A handler that has replaced this one may call it.
  if (action.sa_sigaction != forward_signal) {
    return;
  }
  if (is_consumer_thread()) {
    sigaddset(&static_cast<ucontext_t*>(context)->uc_sigmask, signal_number);
  } else {
    action = {};
    sigaction(signal_number, &action, nullptr);
  }
  kill(getpid(), signal_number);
}

/// Unblocking a pending signal would take it from the thread that the kernel is waking for it.
/// SIGCHLD is left out, because programs such as `timeout` hang if they inherit it blocked.
sigset_t add_pending_signals(sigset_t mask) {
  sigset_t pending{};
  sigpending(&pending);
  sigdelset(&pending, SIGCHLD);
  sigorset(&mask, &mask, &pending);
  return mask;
}

}  // namespace

void install_signal_forwarding() {
  for (const int signal_number : kTerminationSignals) {
    struct sigaction action {};
    if (sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      action.sa_sigaction = forward_signal;
      action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
      sigaction(signal_number, &action, nullptr);
    }
  }
}

CallbackSignalScope::CallbackSignalScope(const sigset_t& mask) : mask_(add_pending_signals(mask)) {
  prctl(PR_SET_NAME, kThreadName);
}

}  // namespace pullwire
