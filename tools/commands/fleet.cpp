// `pullwire fleet`
#include "pullwire/fleet.hpp"

#include <fmt/format.h>

#include <thread>

#include "commands/commands.hpp"
#include "common/database.hpp"
#include "common/errors.hpp"
#include "common/metrics_server.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kRow =
    "{:<28} {:<7} {:>9} {:>8} {:>10} {:>12} {:>12} {:>8} {:>11} {:<8} {:<11} {}";

Json describe_gateway(const GatewayStatus& status) {
  return {{"gateway", status.sender_name},
          {"outbox", status.outbox_name},
          {"online", status.online},
          {"lag_seconds", to_seconds(status.lag)},
          {"pending_messages", status.pending_messages},
          {"pending_bytes", status.pending_bytes},
          {"oldest_acceptance_time", convert_time(status.oldest_acceptance_time)},
          {"last_stored_tag", status.last_stored_tag ? Json(*status.last_stored_tag) : Json()},
          {"last_contact_time", convert_time(status.last_contact_time)},
          {"receiver", status.receiver_name},
          {"version", status.version},
          {"certificate_expiry_time", convert_time(status.certificate_expiry_time)},
          {"retained_messages", status.retained_messages},
          {"retained_bytes", status.retained_bytes},
          {"replay_window_seconds", to_seconds(status.replay_window)},
          {"replay_pending_messages", status.replay_pending_messages},
          {"store_generation", status.store_generation},
          {"promotion_pending", status.promotion_pending}};
}

std::string format_replay(const GatewayStatus& status) {
  if (status.promotion_pending) {
    return "not started";
  }
  if (status.replay_pending_messages != 0) {
    return fmt::format("{} left", status.replay_pending_messages);
  }
  return status.store_generation != 0 ? "complete" : "-";
}

std::string format_gateway(const GatewayStatus& status, SystemTime now) {
  constexpr std::size_t kDateSize = 10;
  const auto& expiry_time = status.certificate_expiry_time;
  return fmt::format(
      kRow, status.sender_name, status.online ? "online" : "offline", format_age(status.lag),
      status.pending_messages, format_size(static_cast<double>(status.pending_bytes)),
      status.last_stored_tag ? fmt::to_string(*status.last_stored_tag) : "-",
      format_age(now - status.last_contact_time) + " ago",
      status.replay_window > 0s ? format_age(status.replay_window) : "-", format_replay(status),
      status.version, expiry_time ? format_time(*expiry_time).substr(0, kDateSize) : "-",
      status.outbox_name);
}

class FleetCommand final : public Command {
 public:
  FleetCommand() {
    database_.add_options(options);
    options.add_value("forget", "NAME", forgotten_name_, std::identity(),
                      "Delete the reports of a gateway that is closed for good");
    options.add_value("outbox", "NAME", outbox_name_, std::identity(),
                      "With --forget, delete only the report of this outbox");
    options.add_value("wait_for_replay", "DURATION", replay_timeout_, parse_duration,
                      "Wait this long at most for every replay, and list the incomplete ones");
    metrics_.add_options(options);
  }

  int run(const Output& output) override {
    if (outbox_name_ && !forgotten_name_) {
      throw UsageError("--outbox needs --forget");
    }
    const std::array modes = {forgotten_name_.has_value(), !metrics_.address.empty(),
                              replay_timeout_.has_value()};
    if (std::ranges::count(modes, true) > 1) {
      throw UsageError("pass only one of --forget, --metrics and --wait-for-replay");
    }
    const std::shared_ptr<ReceiptStore> store = database_.open_store();
    if (forgotten_name_) {
      forget_reports(*store, *forgotten_name_, output);
    } else if (!metrics_.address.empty()) {
      serve_metrics(store, output);
    } else if (replay_timeout_) {
      wait_for_replay(*store, *replay_timeout_, output);
    } else {
      print_gateways(get_value(list_gateways(*store)), output);
    }
    return 0;
  }

 private:
  static void print_gateways(const std::vector<GatewayStatus>& statuses, const Output& output) {
    output.print_text(fmt::format(kRow, "GATEWAY", "STATE", "BEHIND", "PENDING", "SIZE", "LAST TAG",
                                  "CONTACT", "RETAINS", "REPLAY", "VERSION", "CERTIFICATE",
                                  "OUTBOX"));
    const SystemTime now = std::chrono::system_clock::now();
    for (const GatewayStatus& status : statuses) {
      if (output.options.is_json) {
        output.print_result(describe_gateway(status), "");
      } else {
        output.print_text(format_gateway(status, now));
      }
    }
  }

  static void wait_for_replay(ReceiptStore& store, Duration timeout, const Output& output) {
    // Each iteration reads every report.
    constexpr Duration kReadInterval = 500ms;
    const Instant deadline = make_deadline(timeout);
    while (true) {
      std::vector<GatewayStatus> statuses = get_value(list_gateways(store));
      const std::size_t complete_count =
          std::erase_if(statuses, std::mem_fn(&GatewayStatus::is_replay_complete));
      if (statuses.empty()) {
        output.print_result(
            {{"event", "replay_complete"}, {"outboxes", complete_count}},
            fmt::format("all {} outboxes have finished their replay", complete_count));
        return;
      }
      if (read_clock() >= deadline) {
        print_gateways(statuses, output);
        throw std::runtime_error(fmt::format("{} of {} outboxes have not finished their replay",
                                             statuses.size(), statuses.size() + complete_count));
      }
      std::this_thread::sleep_for(std::min(kReadInterval, deadline - read_clock()));
    }
  }

  void forget_reports(ReceiptStore& store, const std::string& name, const Output& output) const {
    const std::uint64_t count = get_value(forget_gateway(store, name, outbox_name_));
    if (count == 0) {
      throw UsageError(fmt::format("the database has no report of \"{}\"{}", name,
                                   outbox_name_ ? " with that outbox" : ""));
    }
    output.print_result({{"event", "forgotten"}, {"gateway", name}, {"outboxes", count}},
                        fmt::format("deleted the reports of {} outboxes of {}", count, name));
  }

  void serve_metrics(const std::shared_ptr<ReceiptStore>& store, const Output& output) const {
    install_signal_handlers();
    const MetricsServer server(MetricsServer(metrics_),
                               make_fleet_collector(store, metrics_.limits), output);
    while (!is_stop_requested()) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  DatabaseSettings database_;
  std::optional<std::string> forgotten_name_;
  std::optional<std::string> outbox_name_;
  std::optional<Duration> replay_timeout_;
  MetricsSettings metrics_;
};

}  // namespace

std::unique_ptr<Command> create_fleet_command() {
  return std::make_unique<FleetCommand>();
}

}  // namespace pullwire::tool
