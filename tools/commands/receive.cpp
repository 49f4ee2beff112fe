// `pullwire receive`
#include <fmt/format.h>

#include "commands/commands.hpp"
#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "common/metrics_server.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "files/dispatcher.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint32_t kMaxJobCount = 256;

class ReceiveCommand final : public Command {
 public:
  ReceiveCommand() {
    options
        .add_list("program", "ARGUMENT", program_, std::identity(),
                  "After --: a program that gets each file as its standard input")
        .is_positional = true;
    options.add_path("directory", directory_,
                     "Store files in <directory>/<sender name>/; with a program, the spool");
    options.add_flag("overwrite", overwrites_, "Replace a different file of the same name");
    options.add_path("receipts", receipts_directory_,
                     "The receipt store (default <directory>/.receipts, or else memory)");
    options.add_flag("accept_lost_receipts", accepts_lost_receipts_,
                     "Resume senders whose confirmed messages the receipt store has lost");
    options.add_value("jobs", "COUNT", job_count_, parse_count,
                      "Senders served at the same time (default 4)");
    options.add_value("drain_timeout", "DURATION", drain_timeout_, parse_duration,
                      "After a signal, keep taking received messages this long (default 5s)");
    settings_.add_options(options);
    endpoint_.add_options(options);
    metrics_.add_options(options);
  }

  OptionSet* open_table(std::string_view group, const std::string& name) override {
    if (group != "senders") {
      return nullptr;
    }
    SenderPolicy& policy = policies_[name];
    policy_options_ = {};
    policy_options_.add_value("weight", "COUNT", policy.weight, parse_count, "");
    policy_options_.add_value("rate_cap", "RATE", policy.rate_cap, parse_rate, "");
    policy_options_.add_value("memory_quota", "SIZE", policy.memory_quota, parse_size, "");
    policy_options_.add_flag("paused", policy.paused, "");
    return &policy_options_;
  }

  int run(const Output& output) override {
    check_options();
    install_signal_handlers();
    const Credentials credentials = endpoint_.load_credentials();
    std::optional<TemporaryDirectory> spool;
    if (directory_.empty()) {
      spool.emplace(std::filesystem::temp_directory_path());
    }
    const auto sink =
        program_.empty()
            ? create_directory_sink(directory_, overwrites_, output)
            : create_program_sink(program_, spool ? spool->get_path() : directory_, output);
    Receiver receiver = settings_.open_receiver(endpoint_, credentials, open_receipts(), output);
    for (const auto& [name, policy] : policies_) {
      if (const Status status = receiver.set_sender_policy(name, policy); !status) {
        throw UsageError(fmt::format("receive.senders.\"{}\": {}", name, status.error().message));
      }
    }
    const MetricsServer metrics(
        metrics_,
        make_receiver_collector([&] { return receiver.get_statistics(true); }, metrics_.limits),
        output);
    print_addresses(receiver, credentials, output);
    serve_senders(receiver, *sink, output);
    check_status(receiver.close(drain_timeout_));
    return 0;
  }

 private:
  void check_options() {
    if (directory_.empty() && program_.empty()) {
      throw UsageError("pass --directory DIRECTORY, or a program after --");
    }
    if (job_count_ == 0 || job_count_ > kMaxJobCount) {
      throw UsageError(fmt::format("--jobs is {}; expected 1 to {}", job_count_, kMaxJobCount));
    }
    if (settings_.receiver.listen.empty()) {
      settings_.receiver.listen = {"0.0.0.0:7400"};
    }
  }

  std::shared_ptr<ReceiptStore> open_receipts() const {
    if (receipts_directory_.empty() && directory_.empty()) {
      return ReceiptStore::in_memory();
    }
    return get_value(ReceiptStore::in_directory(
        receipts_directory_.empty() ? directory_ / ".receipts" : receipts_directory_));
  }

  void serve_senders(Receiver& receiver, Sink& sink, const Output& output) const {
    Dispatcher dispatcher(sink, job_count_, output);
    while (!is_stop_requested()) {
      dispatcher.add_messages(receiver.receive_batch(kPollInterval));
      for (const Event& event : receiver.poll_events()) {
        if (event.kind == EventKind::receipts_lost) {
          handle_lost_receipts(receiver, event.peer_name, output);
        }
      }
      endpoint_.reload_on_request(output, [&](const Credentials& credentials) {
        return receiver.set_credentials(credentials);
      });
    }
    dispatcher.drain_queues(drain_timeout_);
  }

  void handle_lost_receipts(Receiver& receiver, const std::string& sender_name,
                            const Output& output) const {
    if (accepts_lost_receipts_) {
      receiver.acknowledge_lost_receipts(sender_name);
      return;
    }
    output.print_diagnostic(
        LogLevel::error,
        fmt::format("{} waits: the receipt store lacks messages that it had confirmed. Restore it, "
                    "or check the files and restart with --accept-lost-receipts",
                    sender_name));
  }

  std::vector<std::string> program_;
  std::filesystem::path directory_;
  std::filesystem::path receipts_directory_;
  bool overwrites_ = false;
  bool accepts_lost_receipts_ = false;
  std::uint32_t job_count_ = 4;
  Duration drain_timeout_ = 5s;
  ReceiverSettings settings_;
  EndpointSettings endpoint_;
  MetricsSettings metrics_;
  std::map<std::string, SenderPolicy> policies_;
  OptionSet policy_options_;
};

}  // namespace

std::unique_ptr<Command> create_receive_command() {
  return std::make_unique<ReceiveCommand>();
}

}  // namespace pullwire::tool
