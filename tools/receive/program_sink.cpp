// Receives files through a program. A peer's text reaches it only in environment variables.
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <csignal>

#include "common/errors.hpp"
#include "common/signals.hpp"
#include "files/reserved_headers.hpp"
#include "receive/program_lock.hpp"
#include "receive/sinks.hpp"

namespace pullwire::tool {
namespace {

/// A shell reports a command that a signal ended as 128 plus the signal.
constexpr std::array kTemporaryStatuses = {EX_TEMPFAIL, 128 + SIGHUP, 128 + SIGINT, 128 + SIGKILL,
                                           128 + SIGTERM};

/// Returns no event if standard output is full, and POLLERR or POLLHUP if it has no reader.
int poll_standard_output() {
  pollfd request{.fd = STDOUT_FILENO, .events = POLLOUT};
  poll(&request, 1, 0);
  return request.revents;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) {
    pointers.push_back(text.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> make_environment(const IncomingFile& file) {
  std::vector<std::string> variables = {"PULLWIRE_SENDER=" + file.message.sender_name(),
                                        "PULLWIRE_FILE_NAME=" + file.part.name,
                                        "PULLWIRE_MESSAGE_ID=" + file.part.file_id,
                                        fmt::format("PULLWIRE_TAG={}", file.message.tag()),
                                        fmt::format("PULLWIRE_REDELIVERED={:d}", file.is_repeat)};
  for (Header& header : list_user_headers(file.message.headers())) {
    for (char& character : header.name) {
      character = character == '-' ? '_' : static_cast<char>(std::toupper(character));
    }
    variables.push_back(fmt::format("PULLWIRE_HEADER_{}={}", header.name, header.value));
  }
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("PULLWIRE_")) {
      variables.emplace_back(*variable);
    }
  }
  return variables;
}

/// A pipe for the programs' diagnostics, which a full standard error does not block.
class DiagnosticPipe {
 public:
  DiagnosticPipe() {
    std::array<int, 2> ends{};
    check_call(pipe2(ends.data(), O_CLOEXEC), "pipe");
    read_end_ = UniqueDescriptor(ends[0]);
    write_end_ = UniqueDescriptor(ends[1]);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        forward_available(kPollInterval);
      }
      forward_available(0s);
    });
  }

  int get_write_end() const { return write_end_.get(); }

 private:
  void forward_available(Duration timeout) {
    pollfd request{.fd = read_end_.get(), .events = POLLIN};
    if (poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0) {
      const ssize_t size = read(read_end_.get(), buffer_.data(), buffer_.size());
      Output::forward_diagnostics(
          {buffer_.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))});
    }
  }

  UniqueDescriptor read_end_;
  UniqueDescriptor write_end_;
  /// A pipe's capacity.
  std::array<char, 64_KiB> buffer_{};
  std::jthread thread_;
};

class ProgramSink final : public Sink {
 public:
  ProgramSink(std::vector<std::string> arguments, bool sends_replies, const Output& output)
      : arguments_(std::move(arguments)), sends_replies_(sends_replies), output_(output) {}

  bool stores_files() const override { return false; }
  bool is_output_full() const override { return inherits_output() && poll_standard_output() == 0; }

  void take_file(const IncomingFile& file) override {
    UniqueDescriptor reply_file;
    if (sends_replies_) {
      reply_file = UniqueDescriptor(memfd_create("reply", MFD_CLOEXEC));
      check_call(reply_file.get(), "memfd_create");
    }
    const ProgramLock lock(file.root, file.message.sender_name());
    const pid_t process = spawn_program(
        make_environment(file), file.partial_files.open_for_reading(file.part), reply_file, lock);
    lock.record_process(process);
    int status = 0;
    check_call(waitpid(process, &status, 0), "wait");
    // A file that the program asks for again is not abandoned.
    file.partial_files.renew_file(file.part);
    if (!WIFEXITED(status)) {
      throw std::runtime_error(fmt::format("the program ended by signal {}", WTERMSIG(status)));
    }
    const std::string reason =
        fmt::format("the program exited with status {}", WEXITSTATUS(status));
    const bool has_lost_reader = WEXITSTATUS(status) == 128 + SIGPIPE && inherits_output() &&
                                 (poll_standard_output() & (POLLERR | POLLHUP)) != 0;
    if (has_lost_reader || std::ranges::count(kTemporaryStatuses, WEXITSTATUS(status)) > 0) {
      throw std::runtime_error(reason);
    }
    if (WEXITSTATUS(status) != 0) {
      throw Rejection(static_cast<RejectionCode>(WEXITSTATUS(status)), reason);
    }
    if (reply_file) {
      file.reply = read_reply(reply_file, file);
    }
  }

 private:
  bool inherits_output() const { return !sends_replies_ && !output_.options.is_json; }

  /// The program has taken the file, so an invalid reply cannot fail it.
  std::string read_reply(const UniqueDescriptor& reply_file, const IncomingFile& file) const {
    std::string reply(kMaxReplySize + 1, '\0');
    reply.resize(static_cast<std::size_t>(
        std::max<ssize_t>(pread(reply_file.get(), reply.data(), reply.size(), 0), 0)));
    if (reply.size() <= kMaxReplySize && reply.find('\0') == std::string::npos) {
      return reply;
    }
    output_.print_diagnostic(
        LogLevel::error,
        fmt::format(
            "{} is delivered without a reply: expected at most {} bytes of output, and no NUL",
            file.part.name, kMaxReplySize));
    return kDroppedOutputReply;
  }

  pid_t spawn_program(std::vector<std::string> environment, const UniqueDescriptor& input,
                      const UniqueDescriptor& reply_file, const ProgramLock& lock) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, diagnostics_.get_write_end(), STDERR_FILENO);
    if (reply_file) {
      posix_spawn_file_actions_adddup2(&actions, reply_file.get(), STDOUT_FILENO);
    } else if (output_.options.is_json) {
      posix_spawn_file_actions_adddup2(&actions, diagnostics_.get_write_end(), STDOUT_FILENO);
    }
    // Clears FD_CLOEXEC.
    posix_spawn_file_actions_adddup2(&actions, lock.get_descriptor(), lock.get_descriptor());
    // In a session of its own, the program does not get the terminal's signals for the receiver.
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);
    // The metrics server ignores SIGPIPE, which the program would inherit.
    sigset_t default_signals;
    sigfillset(&default_signals);
    posix_spawnattr_setsigdefault(&attributes, &default_signals);
    pid_t process = 0;
    const int error =
        posix_spawnp(&process, arguments_.front().c_str(), &actions, &attributes,
                     make_pointer_array(arguments_).data(), make_pointer_array(environment).data());
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) {
      throw std::system_error(error, std::generic_category(), "start " + arguments_.front());
    }
    return process;
  }

  std::vector<std::string> arguments_;
  bool sends_replies_;
  const Output& output_;
  DiagnosticPipe diagnostics_;
};

}  // namespace

std::unique_ptr<Sink> create_program_sink(std::vector<std::string> arguments, bool sends_replies,
                                          const Output& output) {
  return std::make_unique<ProgramSink>(std::move(arguments), sends_replies, output);
}

}  // namespace pullwire::tool
