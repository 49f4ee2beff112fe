#include "common/signals.hpp"

#include <atomic>
#include <csignal>

namespace pullwire::tool {
namespace {

std::atomic<bool> has_stop_request = false;
std::atomic<bool> has_reload_request = false;

void install_handler(int signal, void (*handler)(int), unsigned flags) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(flags | SA_RESTART);
  sigaction(signal, &action, nullptr);
}

}  // namespace

void install_signal_handlers() {
  for (const int signal : {SIGINT, SIGTERM}) {
    install_handler(
        signal, [](int) { has_stop_request = true; }, SA_RESETHAND);
  }
  install_handler(
      SIGHUP, [](int) { has_reload_request = true; }, 0);
  // Handlers, unlike SIG_IGN, are not inherited by the programs that `receive` starts.
  for (const int signal : {SIGPIPE, SIGXFSZ}) {
    install_handler(
        signal, [](int) {}, 0);
  }
}

bool is_stop_requested() {
  return has_stop_request;
}

bool take_reload_request() {
  return has_reload_request.exchange(false);
}

}  // namespace pullwire::tool
