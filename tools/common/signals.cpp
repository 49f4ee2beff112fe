#include "common/signals.hpp"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

namespace pullwire::tool {
namespace {

/// Covers a supervisor that signals the processes of a pipeline one by one.
constexpr Duration kSignalSkew = 50ms;

std::atomic<bool> has_stop_request = false;
std::atomic<bool> has_reload_request = false;
std::atomic<bool> has_hangup = false;
/// 0 marks a free element.
std::array<std::atomic<int>, 8> reload_values;

void request_stop(int /*signal*/, siginfo_t* /*information*/, void* /*context*/) {
  has_stop_request = true;
}

void request_reload(int /*signal*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code == SI_QUEUE) {
    for (std::atomic<int>& value : reload_values) {
      if (int free = 0; value.compare_exchange_strong(free, information->si_value.sival_int)) {
        break;
      }
    }
  } else {
    has_hangup = true;
  }
  has_reload_request = true;
}

/// Unlike SIG_IGN, a handler is not inherited by the programs that `receive` starts.
void ignore_signal(int /*signal*/, siginfo_t* /*information*/, void* /*context*/) {}

void install_handler(int signal, void (*handler)(int, siginfo_t*, void*), unsigned flags = 0) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = static_cast<int>(flags | SA_SIGINFO | SA_RESTART);
  sigaction(signal, &action, nullptr);
}

}  // namespace

void install_signal_handlers() {
  install_handler(SIGINT, request_stop, SA_RESETHAND);
  install_handler(SIGTERM, request_stop, SA_RESETHAND);
  install_handler(SIGHUP, request_reload);
  // SIGIO reports that a writer waits for a file lease.
  for (const int signal : {SIGPIPE, SIGXFSZ, SIGIO}) {
    install_handler(signal, ignore_signal);
  }
  // The parent process may have ignored SIGCHLD, which discards exit statuses, or blocked signals.
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

bool is_stop_requested() {
  return has_stop_request;
}

std::optional<std::vector<int>> take_reload_request() {
  if (!has_reload_request.exchange(false)) {
    return std::nullopt;
  }
  std::vector<int> values;
  for (std::atomic<int>& element : reload_values) {
    if (const int value = element.exchange(0); value != 0) {
      values.push_back(value);
    }
  }
  return values;
}

bool take_hangup() {
  return has_hangup.exchange(false);
}

void wait_for_shared_signal() {
  std::this_thread::sleep_for(kSignalSkew);
  // Changes nothing, but takes the kernel lock that is held while a process group is signalled.
  setpgid(0, getpgrp());
}

}  // namespace pullwire::tool
