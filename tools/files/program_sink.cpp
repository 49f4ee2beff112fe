// Receives files through a program. A peer's text reaches it only in environment variables.
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "files/file_io.hpp"
#include "files/partial_files.hpp"
#include "files/sinks.hpp"

namespace pullwire::tool {
namespace {

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) {
    pointers.push_back(text.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> make_environment(const Message& message, const FilePart& part) {
  std::vector<std::string> variables = {
      "PULLWIRE_SENDER=" + message.sender_name(), "PULLWIRE_FILE_NAME=" + part.name,
      fmt::format("PULLWIRE_MESSAGE_ID={}-{}", to_string(message.id().stream_id),
                  message.id().sequence),
      fmt::format("PULLWIRE_TAG={}", message.tag()),
      fmt::format("PULLWIRE_REDELIVERED={:d}", message.redelivered())};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("PULLWIRE_")) {
      variables.emplace_back(*variable);
    }
  }
  return variables;
}

class ProgramSink final : public Sink {
 public:
  ProgramSink(std::vector<std::string> arguments, const std::filesystem::path& spool_directory,
              const Output& output)
      : arguments_(std::move(arguments)),
        spool_(open_or_create_directory(spool_directory)),
        output_(output) {}

  void take_messages(std::deque<Message>& messages) override {
    Message& message = messages.front();
    try {
      const IncomingPart part = read_incoming_part(message);
      if (part.offset == 0 && part.is_last) {
        const UniqueDescriptor file(
            check_call(memfd_create("pullwire", MFD_CLOEXEC), "memfd_create"));
        write_at(file, 0, part.data);
        run_program(message, part, file);
      } else {
        spool_part(message, part);
      }
      consume_part(message, part, output_);
    } catch (const Rejection& rejection) {
      reject_part(message, rejection, output_);
    }
    messages.pop_front();
  }

 private:
  void spool_part(const Message& message, const IncomingPart& part) {
    const PartialFiles partial_files(spool_, message.sender_name());
    const UniqueDescriptor file = partial_files.write_part(part);
    try {
      if (!file) {
        throw make_missing_part_rejection(part);
      }
      if (part.is_last) {
        run_program(message, part, file);
        partial_files.remove_file(part.key);
      } else {
        sync_file(file);
        sync_file(partial_files.get_directory());
      }
    } catch (const Rejection&) {
      partial_files.remove_file(part.key);
      throw;
    }
  }

  pid_t spawn_program(std::vector<std::string> environment, const UniqueDescriptor& input) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
    if (output_.options.is_json) {
      posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
    }
    pid_t process = 0;
    const int error =
        posix_spawnp(&process, arguments_.front().c_str(), &actions, nullptr,
                     make_pointer_array(arguments_).data(), make_pointer_array(environment).data());
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) {
      throw std::system_error(error, std::generic_category(), "start " + arguments_.front());
    }
    return process;
  }

  /// Returns only if the program exits with status 0.
  void run_program(const Message& message, const FilePart& part, const UniqueDescriptor& input) {
    check_call(lseek(input.get(), 0, SEEK_SET), "lseek");
    int status = 0;
    check_call(waitpid(spawn_program(make_environment(message, part), input), &status, 0), "wait");
    if (!WIFEXITED(status)) {
      throw std::runtime_error(fmt::format("the program ended by signal {}", WTERMSIG(status)));
    }
    const std::string reason =
        fmt::format("the program exited with status {}", WEXITSTATUS(status));
    if (WEXITSTATUS(status) == EX_TEMPFAIL) {
      throw std::runtime_error(reason);
    }
    if (WEXITSTATUS(status) != 0) {
      throw Rejection(static_cast<RejectionCode>(WEXITSTATUS(status)), reason);
    }
  }

  std::vector<std::string> arguments_;
  UniqueDescriptor spool_;
  const Output& output_;
};

}  // namespace

std::unique_ptr<Sink> create_program_sink(std::vector<std::string> arguments,
                                          const std::filesystem::path& spool_directory,
                                          const Output& output) {
  return std::make_unique<ProgramSink>(std::move(arguments), spool_directory, output);
}

}  // namespace pullwire::tool
