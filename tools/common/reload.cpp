#include "common/reload.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

/// The abstract socket address on which the requester waits for one datagram: the error, if any.
struct ReplyAddress {
  explicit ReplyAddress(int token) {
    fmt::format_to(&address.sun_path[1], "pullwire-reload-{}", token);
  }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{.sun_family = AF_UNIX};
};

void send_reply(int token, const std::string& error) {
  const UniqueDescriptor reply(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // A requester that gets no reply reports its timeout.
  sendto(reply.get(), error.data(), error.size(), 0, ReplyAddress(token).get_pointer(),
         sizeof(sockaddr_un));
}

/// As `sigqueue`, but to the main thread. The kernel would merge a signal for the whole process
/// with a terminal's SIGHUP, which must stop a `send` that reads a pipe.
void send_reload_signal(pid_t process, int token) {
  siginfo_t information{};
  information.si_signo = SIGHUP;
  information.si_code = SI_QUEUE;
  information.si_pid = getpid();
  information.si_uid = getuid();
  information.si_value.sival_int = token;
  check_call(syscall(SYS_rt_tgsigqueueinfo, process, process, SIGHUP, &information),
             "signal process", std::to_string(process));
}

/// The kernel merges a SIGHUP with a pending one and drops its token, so requesters take turns.
/// Returns without the lock at `deadline`, and if /proc does not show `process`.
UniqueDescriptor lock_process(pid_t process, Instant deadline) {
  UniqueDescriptor lock(open(fmt::format("/proc/{}", process).c_str(), O_DIRECTORY | O_CLOEXEC));
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK &&
         read_clock() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

/// Whether /proc shows that `process` has no handler for SIGHUP, which would then end it.
bool lacks_hangup_handler(pid_t process) {
  constexpr std::string_view kKey = "SigCgt:";
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kKey)) {
      return (std::stoull(line.substr(kKey.size()), nullptr, 16) & (1U << (SIGHUP - 1))) == 0;
    }
  }
  return false;
}

std::vector<std::string> list_unapplied_keys(Command& running, Command& next,
                                             const std::vector<std::string_view>& reloadable_keys) {
  std::vector<std::string> keys;
  for (const Option& option : running.options.get_options()) {
    if (option.values != next.options.find_option(option.key)->values &&
        std::ranges::count(reloadable_keys, option.key) == 0 &&
        std::ranges::count(kCredentialKeys, option.key) == 0) {
      keys.push_back(option.key);
    }
  }
  return keys;
}

}  // namespace

Status check_credentials_applied(const Status& status) {
  if (!status && status.error().code != ErrorCode::store_unavailable) {
    throw_error(status.error());
  }
  return status;
}

void reload_command(Command& command, const std::vector<std::string_view>& reloadable_keys,
                    const std::function<Status(Command&)>& apply_settings,
                    const std::vector<int>& tokens, const Output& output) {
  std::string error_text;
  try {
    const std::unique_ptr<Command> next = command.parse_again();
    const std::vector<std::string> keys = list_unapplied_keys(command, *next, reloadable_keys);
    if (const Status status = apply_settings(*next)) {
      output.print_result({{"event", "reloaded"}, {"needs_restart", keys}},
                          "reloaded the configuration and the credentials");
    } else {
      error_text = status.error().message + (keys.empty() ? "" : "; ");
    }
    if (!keys.empty()) {
      error_text += fmt::format("only a restart applies the change of {}", fmt::join(keys, ", "));
    }
  } catch (const std::runtime_error& error) {
    error_text = fmt::format("keeping the previous credentials and settings: {}", error.what());
  }
  if (!error_text.empty()) {
    output.print_diagnostic(LogLevel::error, error_text);
  }
  for (const int token : tokens) {
    send_reply(token, error_text);
  }
}

void request_reload(pid_t process, Duration timeout) {
  std::random_device random;
  const int token = std::uniform_int_distribution<int>(1)(random);
  const UniqueDescriptor reply(check_call(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  check_call(bind(reply.get(), ReplyAddress(token).get_pointer(), sizeof(sockaddr_un)), "bind");
  const Instant deadline = make_deadline(timeout);
  const UniqueDescriptor lock = lock_process(process, deadline);
  // A process that has just started installs its handler after it has read its configuration.
  bool lacks_handler = false;
  while ((lacks_handler = lacks_hangup_handler(process)) && read_clock() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  if (!lacks_handler) {
    send_reload_signal(process, token);
  }
  pollfd request{.fd = reply.get(), .events = POLLIN};
  const timespec limit = to_timespec(std::max<Duration>(deadline - read_clock(), 0s));
  if (check_call(ppoll(&request, 1, &limit, nullptr), "poll") == 0) {
    throw std::runtime_error(
        fmt::format("process {} has not answered in {}; it must be a `send` or `receive` in this "
                    "network namespace",
                    process, format_seconds(to_seconds(timeout))));
  }
  std::array<char, 4096> text{};
  if (const auto size = check_call(recv(reply.get(), text.data(), text.size(), 0), "recv")) {
    throw std::runtime_error(std::string(text.data(), static_cast<std::size_t>(size)));
  }
}

}  // namespace pullwire::tool
