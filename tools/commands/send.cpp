// `pullwire send`
#include <fmt/format.h>

#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/reload.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "send/send_session.hpp"

namespace pullwire::tool {
namespace {

/// An empty list stands for the default uplink.
std::vector<Uplink> list_uplinks(const SenderSettings& settings) {
  return settings.uplinks.empty() ? std::vector{Uplink{}} : settings.uplinks;
}

Header parse_header(const std::string& text) {
  const std::size_t separator = text.find('=');
  if (separator == std::string::npos) {
    throw UsageError(fmt::format("'{}' is not NAME=VALUE", text));
  }
  const std::size_t begin = text.starts_with('+') ? 1 : 0;
  return {text.substr(begin, separator - begin), text.substr(separator + 1), begin == 1};
}

Priority parse_priority(const std::string& text) {
  for (const Priority priority : {Priority::normal, Priority::high}) {
    if (text == to_string(priority)) {
      return priority;
    }
  }
  throw UsageError(fmt::format("{:?} is not a priority; expected normal or high", text));
}

class SendCommand final : public Command {
 public:
  SendCommand() {
    options
        .add_list("paths", "PATH", settings_.paths, std::identity(),
                  "Files, directories, or - for standard input")
        .is_positional = true;
    settings_.sender.add_options(options);
    options.add_value("group", "NAME", settings_.group_name, parse_name,
                      "Follow this group's member list, with --to and --standby as the seeds");
    options.add_value("name", "NAME", settings_.input_name, std::identity(),
                      "The file name of standard input (default: stdin-<time>)");
    options.add_flag("raw", settings_.is_raw, "Send each file as one message, without its name");
    options.add_flag("remove", settings_.removes_files, "Delete each file once it is delivered");
    options.add_flag("assume_closed", settings_.assumes_closed,
                     "With --remove, do not ask the kernel whether a file is open for writing");
    options.add_flag("watch", settings_.is_watching,
                     "Keep sending the files that appear in the directories; needs --remove");
    options.add_path("outbox", settings_.sender.outbox,
                     "Keep messages in this directory, and resume those of an earlier run");
    options.add_list("header", "[+]NAME=VALUE", settings_.headers, parse_header,
                     "A header for each file; with +, the receiver must know it; repeatable");
    options.add_value("priority", "CLASS", settings_.priority, parse_priority,
                      "normal (default), or high to go ahead of the other files at the receiver");
    options.add_value("expire_after", "DURATION", settings_.expire_after, parse_duration,
                      "Withdraw the files that are not delivered this long after the start");
    options.add_value("timeout", "DURATION", settings_.timeout, parse_duration,
                      "Give up after this time (default: never)");
    options.add_value("drain_timeout", "DURATION", settings_.drain_timeout, parse_duration,
                      "After a signal, wait this long for outcomes (default 5s)");
    settings_.endpoint.add_options(options);
    settings_.endpoint.add_audit_options(options);
    settings_.metrics.add_options(options);
  }

  int run(const Output& output) override {
    install_signal_handlers();
    Output::start_writer_threads(settings_.is_watching);
    check_paths();
    settings_.sender.uplinks = list_uplinks(settings_.sender);
    // `receive` flags a repeated file from its history, but other aggregators have none. A drain
    // leaves the report to the next run with inputs.
    settings_.sender.has_explicit_acknowledgement =
        !settings_.sender.outbox.empty() &&
        (settings_.is_raw || !settings_.group_name.empty() || settings_.paths.empty());
    const auto report_hidden = [&](const std::filesystem::path& path) {
      output.print_diagnostic(
          LogLevel::warning,
          fmt::format(
              "skipping {}: with --remove, a name that starts with \".\" marks an unfinished file",
              path.native()));
    };
    const ListingOptions listing_options{.skips_hidden = settings_.removes_files,
                                         .restores_removals = settings_.removes_files,
                                         .report_hidden = report_hidden};
    std::deque<InputFile> inputs;
    for (const std::filesystem::path& path : settings_.paths) {
      if (path == "-") {
        inputs.push_back({path, get_input_name()});
      } else if (!settings_.is_watching) {
        std::ranges::move(list_input_files(path, listing_options), std::back_inserter(inputs));
      }
    }
    SendSession session(settings_, output, std::move(inputs));
    return session.transfer_files([&](Sender& sender, const std::vector<int>& tokens) {
      std::vector<std::string_view> keys = {"uplink", "drain_timeout", "assume_closed"};
      if (settings_.is_watching) {
        keys.emplace_back("paths");
      }
      const auto apply = [&](Command& next) {
        return apply_settings(dynamic_cast<SendCommand&>(next), sender);
      };
      reload_command(*this, keys, apply, tokens, output);
    });
  }

 private:
  void check_paths() const {
    if (settings_.paths.empty() && settings_.sender.outbox.empty()) {
      throw UsageError("nothing to send: name files, directories, or - for standard input");
    }
    if (!settings_.group_name.empty() && settings_.sender.outbox.empty()) {
      throw UsageError("--group needs --outbox, which keeps the member list and the files' order");
    }
    if (settings_.is_watching && settings_.expire_after) {
      throw UsageError("--expire-after counts from the start, so it does not work with --watch");
    }
    if (settings_.is_watching && !settings_.removes_files) {
      throw UsageError("--watch needs --remove, or a restart would send every file again");
    }
    for (const std::filesystem::path& path : settings_.paths) {
      // Another error is reported as that file's outcome.
      std::error_code error;
      if (path != "-" && !exists(path, error) && !error) {
        throw UsageError(fmt::format("{} does not exist", path.native()));
      }
      if (settings_.is_watching && !error && !is_directory(path)) {
        throw UsageError(fmt::format("--watch needs directories; {} is not one", path.native()));
      }
    }
  }

  Status apply_settings(const SendCommand& next, Sender& sender) {
    if (settings_.is_watching) {
      next.check_paths();
    }
    const Credentials credentials = next.settings_.endpoint.load_credentials();
    const std::vector<Uplink> previous_uplinks = settings_.sender.uplinks;
    Status status;
    try {
      set_uplinks(list_uplinks(next.settings_.sender), sender);
      status = check_credentials_applied(sender.set_credentials(credentials));
    } catch (const std::runtime_error&) {
      set_uplinks(previous_uplinks, sender);
      throw;
    }
    settings_.drain_timeout = next.settings_.drain_timeout;
    settings_.assumes_closed = next.settings_.assumes_closed;
    if (settings_.is_watching && next.settings_.is_watching) {
      settings_.paths = next.settings_.paths;
    }
    return status;
  }

  void set_uplinks(const std::vector<Uplink>& uplinks, Sender& sender) {
    std::vector<Uplink>& current = settings_.sender.uplinks;
    for (const Uplink& uplink : std::vector(current)) {
      if (std::ranges::count(uplinks, uplink) == 0) {
        check_status(sender.remove_uplink(uplink));
        std::erase(current, uplink);
      }
    }
    for (const Uplink& uplink : uplinks) {
      if (std::ranges::count(current, uplink) == 0) {
        check_status(sender.add_uplink(uplink));
        current.push_back(uplink);
      }
    }
  }

  std::string get_input_name() const {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return settings_.input_name.empty() ? fmt::format("stdin-{}", now / 1us) : settings_.input_name;
  }

  SendSettings settings_;
};

}  // namespace

std::unique_ptr<Command> create_send_command() {
  return std::make_unique<SendCommand>();
}

}  // namespace pullwire::tool
