// `pullwire fleet`
#include "pullwire/fleet.hpp"

#include <fmt/format.h>

#include <thread>

#include "commands/commands.hpp"
#include "common/database.hpp"
#include "common/errors.hpp"
#include "common/metrics_server.hpp"
#include "common/signals.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kRow = "{:<28} {:<7} {:>9} {:>8} {:>10} {:>12} {:>12} {:<8} {:<11} {}";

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
          {"certificate_expiry_time", convert_time(status.certificate_expiry_time)}};
}

std::string format_gateway(const GatewayStatus& status, SystemTime now) {
  constexpr std::size_t kDateSize = 10;
  const auto& expiry_time = status.certificate_expiry_time;
  return fmt::format(
      kRow, status.sender_name, status.online ? "online" : "offline", format_age(status.lag),
      status.pending_messages, format_size(static_cast<double>(status.pending_bytes)),
      status.last_stored_tag ? fmt::to_string(*status.last_stored_tag) : "-",
      format_age(now - status.last_contact_time) + " ago", status.version,
      expiry_time ? format_time(*expiry_time).substr(0, kDateSize) : "-", status.outbox_name);
}

class FleetCommand final : public Command {
 public:
  FleetCommand() {
    database_.add_options(options);
    options.add_value("forget", "NAME", forgotten_name_, std::identity(),
                      "Delete the reports of a gateway that is closed for good");
    options.add_value("outbox", "NAME", outbox_name_, std::identity(),
                      "With --forget, delete only the report of this outbox");
    metrics_.add_options(options);
  }

  int run(const Output& output) override {
    if (outbox_name_ && !forgotten_name_) {
      throw UsageError("--outbox needs --forget");
    }
    if (forgotten_name_ && !metrics_.address.empty()) {
      throw UsageError("--forget cannot be combined with --metrics");
    }
    const std::shared_ptr<ReceiptStore> store = database_.open_store();
    if (forgotten_name_) {
      forget_reports(*store, *forgotten_name_, output);
    } else if (!metrics_.address.empty()) {
      serve_metrics(store, output);
    } else {
      print_gateways(get_value(list_gateways(*store)), output);
    }
    return 0;
  }

 private:
  static void print_gateways(const std::vector<GatewayStatus>& statuses, const Output& output) {
    output.print_text(fmt::format(kRow, "GATEWAY", "STATE", "BEHIND", "PENDING", "SIZE", "LAST TAG",
                                  "CONTACT", "VERSION", "CERTIFICATE", "OUTBOX"));
    const SystemTime now = std::chrono::system_clock::now();
    for (const GatewayStatus& status : statuses) {
      if (output.options.is_json) {
        output.print_result(describe_gateway(status), "");
      } else {
        output.print_text(format_gateway(status, now));
      }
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
  MetricsSettings metrics_;
};

}  // namespace

std::unique_ptr<Command> create_fleet_command() {
  return std::make_unique<FleetCommand>();
}

}  // namespace pullwire::tool
