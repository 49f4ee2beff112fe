// `pullwire send`
#include <fmt/format.h>
#include <poll.h>

#include "commands/commands.hpp"
#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "common/metrics_server.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "files/transfer_ledger.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint64_t kDefaultPartSize = 1_MiB;
constexpr Duration kScanInterval = 1s;

struct SendSettings {
  EndpointSettings endpoint;
  SenderSettings sender;
  MetricsSettings metrics;
  std::vector<std::filesystem::path> paths;
  std::string input_name;
  bool is_raw = false;
  bool removes_files = false;
  bool is_watching = false;
  Duration timeout = kNoTimeout;
  Duration drain_timeout = 5s;
};

class SendSession {
 public:
  SendSession(const SendSettings& settings, const Output& output, std::deque<InputFile> inputs)
      : settings_(settings),
        output_(output),
        inputs_(std::move(inputs)),
        ledger_(output, settings.removes_files),
        connect_options_(settings.sender.make_connect_options(settings.endpoint)),
        sender_(settings.sender.open_sender(settings.endpoint, settings.endpoint.load_credentials(),
                                            output)),
        connection_(get_value(sender_.connect(connect_options_))),
        metrics_(settings.metrics,
                 make_sender_collector([this] { return sender_.get_statistics(); },
                                       settings.metrics.limits),
                 output) {}

  int transfer_files() {
    const std::size_t file_count = inputs_.size();
    const Instant deadline = make_deadline(settings_.timeout);
    while (!is_stop_requested() && stop_reason_.empty()) {
      const bool has_more_work = send_parts();
      handle_results();
      if (is_finished()) {
        break;
      }
      if (read_clock() >= deadline) {
        stop_reason_ = "--timeout expired";
      }
      run_periodic_tasks(file_count);
      wait_for_work(has_more_work);
    }
    return close_session();
  }

 private:
  /// Returns whether more can be sent at once. It sends a bounded amount, so that outcomes and
  /// signals are handled in between.
  bool send_parts() {
    for (int count = 0; count < 64; ++count) {
      if (ledger_.has_current_failed()) {
        abandon_file("", "");
      }
      if (!reader_ && inputs_.empty()) {
        return false;
      }
      try {
        if (!send_next_part()) {
          return false;
        }
      } catch (const std::runtime_error& error) {
        abandon_file("not_sent", error.what());
      }
    }
    return true;
  }

  bool send_next_part() {
    if (!reader_) {
      const InputFile input = std::move(inputs_.front());
      inputs_.pop_front();
      ledger_.begin_file(input);
      const std::uint64_t limit = settings_.endpoint.max_message_size;
      reader_.emplace(input, settings_.is_raw ? limit : std::min(limit, kDefaultPartSize),
                      settings_.is_raw);
      ledger_.set_version(reader_->get_version());
    }
    if (!part_) {
      part_ = reader_->read_part();
    }
    if (!part_) {
      return false;
    }
    const auto id = connection_.try_send(part_->payload);
    if (!id && id.error().code == ErrorCode::would_block) {
      return false;
    }
    ledger_.add_part(get_value(id), *part_);
    if (std::exchange(part_, std::nullopt)->is_last) {
      reader_.reset();
    }
    return true;
  }

  void abandon_file(const std::string& outcome, const std::string& reason) {
    ledger_.abandon_file(outcome, reason);
    reader_.reset();
    part_.reset();
  }

  void handle_results() {
    for (const Event& event : sender_.poll_events()) {
      if (is_refusal(event) && !settings_.is_watching) {
        stop_reason_ = event.error->message;
      }
    }
    for (Completion& completion : sender_.poll_completions({})) {
      ledger_.handle_completion(completion);
      completion.acknowledge();
    }
  }

  bool is_finished() {
    return !settings_.is_watching && !reader_ && inputs_.empty() &&
           !ledger_.has_pending_messages() && connection_.flush({});
  }

  void run_periodic_tasks(std::size_t file_count) {
    settings_.endpoint.reload_on_request(output_, [&](const Credentials& credentials) {
      return sender_.set_credentials(credentials);
    });
    const Instant now = read_clock();
    if (settings_.is_watching && inputs_.empty() && now >= next_scan_) {
      next_scan_ = now + kScanInterval;
      scan_directories();
    } else if (!settings_.is_watching && !output_.options.is_json && now >= next_progress_) {
      next_progress_ = now + kPollInterval;
      const TransferTotals& totals = ledger_.get_totals();
      const auto bytes = static_cast<double>(totals.delivered_bytes);
      Output::show_progress(fmt::format("{} of {} files, {} delivered, {}/s",
                                        totals.delivered_files, file_count, format_size(bytes),
                                        format_size(bytes / to_seconds(now - start_))));
    }
  }

  void scan_directories() {
    ledger_.prune_handled_files();
    for (const std::filesystem::path& path : settings_.paths) {
      try {
        std::ranges::copy_if(list_input_files(path, true), std::back_inserter(inputs_),
                             [&](const InputFile& input) {
                               return input.is_listed && !ledger_.is_handled(input.path);
                             });
      } catch (const std::filesystem::filesystem_error& error) {
        output_.print_diagnostic(LogLevel::error, error.what());
      }
    }
  }

  void wait_for_work(bool has_more_work) {
    if (has_more_work || (!reader_ && !inputs_.empty())) {
      return;
    }
    std::array<pollfd, 2> requests = {
        {{.fd = sender_.get_descriptor(), .events = POLLIN},
         {.fd = reader_ && !part_ ? reader_->get_descriptor() : -1, .events = POLLIN}}};
    poll(requests.data(), requests.size(), kPollInterval / 1ms);
  }

  int close_session() {
    const std::string reason = stop_reason_.empty() ? "stopped by a signal" : stop_reason_;
    if (ledger_.has_current_file()) {
      abandon_file("not_sent", reason);
    }
    const Status closed = sender_.close(stop_reason_.empty() ? settings_.drain_timeout : 0s);
    handle_results();
    ledger_.report_pending_files();
    const TransferTotals& totals = ledger_.get_totals();
    const std::size_t failed_count = totals.failed_files + inputs_.size();
    const bool is_complete = closed && failed_count == 0 && totals.failed_recovered_messages == 0;
    const double seconds = to_seconds(read_clock() - start_);
    output_.print_result({{"event", "summary"},
                          {"complete", is_complete},
                          {"delivered_files", totals.delivered_files},
                          {"undelivered_files", failed_count},
                          {"delivered_bytes", totals.delivered_bytes},
                          {"recovered_messages", totals.recovered_messages},
                          {"seconds", seconds}},
                         fmt::format("{} of {} files delivered, {} in {}", totals.delivered_files,
                                     totals.delivered_files + failed_count,
                                     format_size(static_cast<double>(totals.delivered_bytes)),
                                     format_seconds(seconds)));
    if (!stop_reason_.empty()) {
      output_.print_diagnostic(LogLevel::error, stop_reason_);
    }
    // A service that is stopped has not failed: what it has not delivered is still on disk.
    return is_complete || (settings_.is_watching && stop_reason_.empty()) ? 0 : kExitFailure;
  }

  const SendSettings& settings_;
  const Output& output_;
  std::deque<InputFile> inputs_;
  TransferLedger ledger_;
  ConnectOptions connect_options_;
  Sender sender_;
  Connection connection_;
  MetricsServer metrics_;
  std::optional<FileReader> reader_;
  /// Read, and not yet accepted.
  std::optional<OutgoingPart> part_;
  std::string stop_reason_;
  Instant start_ = read_clock();
  Instant next_scan_;
  Instant next_progress_;
};

class SendCommand final : public Command {
 public:
  SendCommand() {
    options
        .add_list("paths", "PATH", settings_.paths, std::identity(),
                  "Files, directories, or - for standard input")
        .is_positional = true;
    settings_.sender.add_options(options);
    options.add_value("name", "NAME", settings_.input_name, std::identity(),
                      "The file name of standard input (default: stdin-<time>)");
    options.add_flag("raw", settings_.is_raw, "Send each file as one message, without its name");
    options.add_flag("remove", settings_.removes_files, "Delete each file once it is delivered");
    options.add_flag("watch", settings_.is_watching,
                     "Keep sending the files that appear in the directories; needs --remove");
    options.add_path("outbox", settings_.sender.outbox,
                     "Keep messages in this directory, and resume those of an earlier run");
    options.add_value("timeout", "DURATION", settings_.timeout, parse_duration,
                      "Give up after this time (default: never)");
    options.add_value("drain_timeout", "DURATION", settings_.drain_timeout, parse_duration,
                      "After a signal, wait this long for outcomes (default 5s)");
    settings_.endpoint.add_options(options);
    settings_.metrics.add_options(options);
  }

  int run(const Output& output) override {
    if (settings_.paths.empty() && settings_.sender.outbox.empty()) {
      throw UsageError("nothing to send: name files, directories, or - for standard input");
    }
    if (settings_.is_watching && !settings_.removes_files) {
      throw UsageError("--watch needs --remove, or a restart would send every file again");
    }
    std::deque<InputFile> inputs;
    for (const std::filesystem::path& path : settings_.paths) {
      if (path != "-" && !exists(path)) {
        throw UsageError(fmt::format("{} does not exist", path.native()));
      }
      if (settings_.is_watching && !is_directory(path)) {
        throw UsageError(fmt::format("--watch needs directories; {} is not one", path.native()));
      }
      if (path == "-") {
        inputs.push_back({path, get_input_name()});
      } else if (!settings_.is_watching) {
        std::ranges::move(list_input_files(path, false), std::back_inserter(inputs));
      }
    }
    install_signal_handlers();
    return SendSession(settings_, output, std::move(inputs)).transfer_files();
  }

 private:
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
