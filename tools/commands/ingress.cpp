// `pullwire ingress install`, `show` and `remove`
#include <fmt/format.h>

#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"
#include "ingress/ingress_rule.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {
namespace {

/// The queue above the threshold must hold a whole segmentation-offload batch.
constexpr std::uint64_t kMinHeadroom = 64_KiB;
constexpr std::array<const char*, RULE_QUEUE_COUNT> kQueueNames = {"other", "data", "headers"};

/// "7400", "192.0.2.7:7400", "[2001:db8::7]:7400"
Address parse_destination(const std::string& text) {
  const auto endpoint = parse_host_and_port(text.find(':') == text.npos ? "[::]:" + text : text);
  const auto address = endpoint ? parse_numeric_address(*endpoint) : std::nullopt;
  if (!address || address->port == 0) {
    throw UsageError(fmt::format(
        "\"{}\" is neither a port from 1 to 65535 nor a numeric address with such a port", text));
  }
  return is_wildcard(*address) ? Address{.port = address->port} : *address;
}

std::string format_destination(const Address& address) {
  return is_wildcard(address) ? std::to_string(address.port) : to_string(address);
}

void check_range(std::string_view option, std::uint64_t value, std::uint64_t minimum,
                 std::uint64_t maximum, std::string_view unit) {
  if (value < minimum || value > maximum) {
    throw UsageError(
        fmt::format("{} needs {} to {} {}, but has {}", option, minimum, maximum, unit, value));
  }
}

void print_rule(TrafficControl& interface, const Output& output) {
  const std::string& name = interface.get_interface_name();
  const auto status = read_rule(interface);
  if (!status) {
    throw std::runtime_error(fmt::format("{} has no ingress rule", name));
  }
  const IngressRule& rule = status->rule;
  std::vector<std::string> destinations;
  std::ranges::transform(rule.destinations, std::back_inserter(destinations), format_destination);
  Json record = {{"interface", name},
                 {"to", destinations},
                 {"link_rate", rule.link_rate},
                 {"link_buffer", rule.link_buffer},
                 {"threshold", rule.threshold},
                 {"share", rule.share_percent},
                 {"marked_packets", status->marked_packets},
                 {"trimmed_packets", status->trimmed_packets}};
  output.print_text(fmt::format("{}: {:g} Mbit/s, of which {}% is guaranteed for UDP to {}", name,
                                static_cast<double>(rule.link_rate) * 8e-6, rule.share_percent,
                                fmt::join(destinations, ", ")));
  output.print_text(fmt::format("buffer {}, threshold {}; {} of {} marked packets trimmed",
                                format_size(rule.link_buffer), format_size(rule.threshold),
                                status->trimmed_packets, status->marked_packets));
  for (std::size_t index = 0; index < kQueueNames.size(); ++index) {
    const Qdisc& queue = status->queues[index];
    record["queues"][kQueueNames[index]] = {{"sent_bytes", queue.sent_bytes},
                                            {"queued_bytes", queue.queued_bytes},
                                            {"dropped_packets", queue.dropped_packets}};
    output.print_text(fmt::format("  {:8} {} sent, {} queued, {} packets dropped",
                                  kQueueNames[index], format_size(queue.sent_bytes),
                                  format_size(queue.queued_bytes), queue.dropped_packets));
  }
  output.print_result(record, "");
}

class IngressCommand : public Command {
 public:
  IngressCommand() {
    options
        .add_value("interface", "INTERFACE", interface_name_, std::identity(),
                   "The router's interface that transmits towards the receivers")
        .is_positional = true;
  }

  int run(const Output& output) final {
    if (interface_name_.empty()) {
      throw UsageError("pass the interface that transmits towards the receivers");
    }
    try {
      TrafficControl interface(interface_name_);
      run_on_interface(interface, output);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::operation_not_permitted) {
        throw std::runtime_error(fmt::format("{}; run this command as root", error.what()));
      }
      throw;
    }
    return 0;
  }

 private:
  virtual void run_on_interface(TrafficControl& interface, const Output& output) = 0;

  std::string interface_name_;
};

class InstallCommand final : public IngressCommand {
 public:
  InstallCommand() {
    options.add_list("to", "[ADDRESS:]PORT", rule_.destinations, parse_destination,
                     "A receiver's UDP port, at one address or at all; required, repeatable");
    options.add_value("link_rate", "RATE", rule_.link_rate, parse_rate,
                      "The rate to which all traffic of the interface is shaped; required");
    options.add_value("link_buffer", "SIZE", link_buffer_, parse_size,
                      "The limit of each queue (default: 5 ms of the link, at least 256 KiB)");
    options.add_value("threshold", "SIZE", threshold_, parse_size,
                      "Trim marked packets above this queue (default: a quarter of the buffer)");
    options.add_value("share", "PERCENT", rule_.share_percent, parse_count,
                      "pullwire's part of a link that other traffic also fills (default 50)");
    options.add_flag("replace", may_replace_root_,
                     "Delete a root qdisc that is already configured");
  }

 private:
  void run_on_interface(TrafficControl& interface, const Output& output) override {
    rule_.link_buffer = link_buffer_.value_or(std::max(rule_.link_rate / 200, 256_KiB));
    rule_.threshold = threshold_.value_or(rule_.link_buffer / 4);
    check_range("--to", rule_.destinations.size(), 1, RULE_MAX_DESTINATION_COUNT, "values");
    check_range("--link-rate", rule_.link_rate, 1_mbit, 1000_gbit, "bytes per second");
    check_range("--link-buffer", rule_.link_buffer, 2 * kMinHeadroom, 1024_MiB, "bytes");
    check_range("--threshold", rule_.threshold, 0, rule_.link_buffer - kMinHeadroom, "bytes");
    check_range("--share", rule_.share_percent, 1, 99, "percent");
    install_rule(interface, rule_, may_replace_root_);
    print_rule(interface, output);
  }

  IngressRule rule_;
  std::optional<std::uint64_t> link_buffer_;
  std::optional<std::uint64_t> threshold_;
  bool may_replace_root_ = false;
};

class ShowCommand final : public IngressCommand {
  void run_on_interface(TrafficControl& interface, const Output& output) override {
    print_rule(interface, output);
  }
};

class RemoveCommand final : public IngressCommand {
  void run_on_interface(TrafficControl& interface, const Output& output) override {
    const std::string& name = interface.get_interface_name();
    const bool is_removed = remove_rule(interface);
    output.print_result(
        {{"interface", name}, {"removed", is_removed}},
        is_removed ? "removed the ingress rule from " + name : name + " has no ingress rule");
  }
};

}  // namespace

std::unique_ptr<Command> create_ingress_install_command() {
  return std::make_unique<InstallCommand>();
}

std::unique_ptr<Command> create_ingress_show_command() {
  return std::make_unique<ShowCommand>();
}

std::unique_ptr<Command> create_ingress_remove_command() {
  return std::make_unique<RemoveCommand>();
}

}  // namespace pullwire::tool
