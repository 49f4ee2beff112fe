// `pullwire reload`
#include "common/reload.hpp"

#include "base/time.hpp"
#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"

namespace pullwire::tool {
namespace {

class ReloadCommand final : public Command {
 public:
  ReloadCommand() {
    options.add_value("pid", "PID", process_, parse_count, "The process of `send` or `receive`")
        .is_positional = true;
    options.add_value("timeout", "DURATION", timeout_, parse_duration, "Default 30s");
  }

  int run(const Output& output) override {
    if (process_ == 0 || process_ > INT32_MAX) {
      throw UsageError("pass the process id of a running `send` or `receive`");
    }
    request_reload(static_cast<pid_t>(process_), timeout_);
    output.print_result({{"event", "reloaded"}}, "reloaded");
    return 0;
  }

 private:
  std::uint32_t process_ = 0;
  Duration timeout_ = 30s;
};

}  // namespace

std::unique_ptr<Command> create_reload_command() {
  return std::make_unique<ReloadCommand>();
}

}  // namespace pullwire::tool
