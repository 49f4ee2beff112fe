#include "lab/report/text.hpp"

#include <fmt/format.h>

namespace pullwire::lab {
namespace {

using Lines = std::vector<SummaryLine>;

std::string format_mebibytes(const Json& bytes) {
  return bytes.is_null() ? "n/a" : fmt::format("{:.1f} MiB", bytes.get<double>() / (1U << 20U));
}

std::string format_duration(const Json& milliseconds) {
  return milliseconds.is_null() ? "never" : format_number(milliseconds, 0) + " ms";
}

std::string format_percentiles(const Json& latency) {
  return fmt::format("p50 {}, p99 {}, p99.9 {}, max {}, worst-second p99 {}",
                     format_latency(latency, "p50"), format_latency(latency, "p99"),
                     format_latency(latency, "p999"), format_latency(latency, "max"),
                     format_latency(latency, "worst_second_p99"));
}

void add_verdict(const Json& summary, Lines& lines) {
  const bool is_valid = summary["valid"];
  const std::uint64_t violation_count = summary["violations"];
  lines.push_back({"result", fmt::format("{}: {} run, {} violations",
                                         is_valid && violation_count == 0 ? "PASS" : "FAIL",
                                         is_valid ? "valid" : "invalid", violation_count)});
  for (const Json& reason : summary["invalid_reasons"]) {
    lines.push_back({"invalid", reason});
  }
  for (const auto& [kind, count] : summary["violations_by_kind"].items()) {
    const Json& examples = summary["violation_examples"];
    const auto example = std::find_if(examples.begin(), examples.end(), [&](const Json& text) {
      return text.get<std::string>().starts_with(kind);
    });
    if (example != examples.end()) {
      lines.push_back(
          {"violation", fmt::format("{} x {}", count.dump(), example->get<std::string>())});
    }
  }
  for (const Json& note : summary["notes"]) {
    lines.push_back({"note", note});
  }
}

void add_delivery(const Json& summary, Lines& lines) {
  const Json& messages = summary["messages"];
  lines.push_back(
      {"messages",
       fmt::format("{} offered, {} delivered, {} rejected, {} unconfirmed; {}/s, {} MB/s",
                   messages["offered"].dump(), messages["delivered"].dump(),
                   messages["rejected"].dump(), messages["unconfirmed"].dump(),
                   format_number(summary["confirmed_per_s"], 0),
                   format_number(summary["goodput_mb_s"], 1))});
  lines.push_back({"latency, ms", format_percentiles(summary["latency_ms"])});
  if (summary["floor_ms"]["count"] > 0) {
    lines.push_back({"floor, ms", format_percentiles(summary["floor_ms"])});
  }
  if (const Json& worst = summary["worst_gateway"]; !worst.is_null()) {
    lines.push_back(
        {"gateways",
         fmt::format("worst p99 {} ms (gateway {}), longest confirmation gap {}, {} reconnects",
                     format_latency(worst["latency_ms"], "p99"), worst["gateway"].dump(),
                     format_duration(summary["longest_confirmation_gap"]["duration_ms"]),
                     summary["reconnects"].dump())});
  }
  if (summary["reconnects"] > 0) {
    std::string text;
    for (const auto& [cause, count] : summary["reconnects_by_cause"].items()) {
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count.dump(), cause);
    }
    lines.push_back({"reconnects", text});
  }
}

std::string format_fault(const Json& fault) {
  std::string text =
      fmt::format("{} at {:g} s: ", fault["kind"].get<std::string>(), fault["at_s"].get<double>());
  if (!fault["unwritable_ms"].is_null()) {
    text += fmt::format("no writable database for {}, ", format_duration(fault["unwritable_ms"]));
  }
  return text + fmt::format("worst-second p99 {} ms, {} new handshakes",
                            format_number(fault["worst_second_p99_ms"], 0,
                                          fault["second_count"] > 0 ? "inf" : "n/a"),
                            format_number(fault["handshakes"], 0));
}

void add_events(const Json& summary, Lines& lines) {
  for (const Json& burst : summary["bursts"]) {
    lines.push_back(
        {"burst",
         fmt::format("at {:g} s, {} x {:g} KiB: {} (link limit {}), {} drops",
                     burst["at_s"].get<double>(), burst["message_count"].dump(),
                     burst["size_bytes"].get<double>() / 1024,
                     format_duration(burst["duration_ms"]), format_duration(burst["link_limit_ms"]),
                     burst["ingress_drops"].dump())});
  }
  for (const Json& fault : summary["faults"]) {
    lines.push_back({"fault", format_fault(fault)});
  }
  for (const Json& recovery : summary["recoveries"]) {
    if (recovery["gateway_count"] > 0) {
      lines.push_back(
          {"recovery",
           fmt::format("{} at {:g} s: from {:g} s until 99% of {} gateways had a confirmation: {}",
                       recovery["kind"].get<std::string>(), recovery["at_s"].get<double>(),
                       recovery["measured_from_s"].get<double>(), recovery["gateway_count"].dump(),
                       format_duration(recovery["p99_ms"]))});
    }
  }
}

void add_resources(const Json& summary, Lines& lines) {
  if (summary["ingress_packets"] > 0) {
    lines.push_back(
        {"ingress", fmt::format("{} drops ({}%); wire bytes per payload byte {} up, {} down",
                                summary["ingress_drops"].dump(),
                                format_number(summary["ingress_drop_percent"], 4),
                                format_number(summary["wire_bytes_per_payload_byte"], 3),
                                format_number(summary["return_bytes_per_payload_byte"], 3))});
  }
  if (summary["unscheduled_drops"] > 0) {
    lines.push_back({"ingress rule", fmt::format("{} unscheduled packets trimmed or dropped",
                                                 summary["unscheduled_drops"].dump())});
  }
  lines.push_back({"buffers", fmt::format("unconsumed {}, send buffer {}",
                                          format_mebibytes(summary["max_unconsumed_bytes"]),
                                          format_mebibytes(summary["max_send_buffer_bytes"]))});
  if (summary["simulated"]) {
    return;
  }
  lines.push_back({"RSS", fmt::format("aggregator {}, gateway {}",
                                      format_mebibytes(summary["max_aggregator_rss_bytes"]),
                                      format_mebibytes(summary["max_gateway_rss_bytes"]))});
  lines.push_back(
      {"CPU", fmt::format("per message: aggregator {} us ({} cores), gateway {} us, softirq {} us",
                          format_number(summary["aggregator_cpu_us_per_message"], 1),
                          format_number(summary["aggregator_cores"], 2),
                          format_number(summary["gateway_cpu_us_per_message"], 1),
                          format_number(summary["softirq_us_per_message"], 1))});
  const Json& lateness = summary["lateness_ms"];
  lines.push_back({"lateness", fmt::format("p99, ms: emulator {} up, {} down; load generator {}",
                                           format_number(lateness["emulator_up"]["p99"], 2),
                                           format_number(lateness["emulator_down"]["p99"], 2),
                                           format_number(lateness["load_generator"]["p99"], 2))});
}

}  // namespace

std::string format_number(const Json& value, int decimals, std::string_view fallback) {
  return value.is_null() ? std::string(fallback)
                         : fmt::format("{:.{}f}", value.get<double>(), decimals);
}

std::string format_latency(const Json& latency, const char* key) {
  return format_number(latency[key], 1, latency["count"] > 0 ? "inf" : "n/a");
}

std::string format_title(const Json& summary) {
  const double dilation = summary["time_dilation"];
  return fmt::format("{} with {}, seed {}, {}{}{}{}", summary["scenario"].get<std::string>(),
                     summary["transport"].get<std::string>(), summary["seed"].dump(),
                     summary["simulated"] ? "SIMULATED" : "real sockets",
                     summary["direct"] ? ", no emulated links" : "",
                     summary["ordered"] ? "" : ", unordered",
                     dilation == 1 ? "" : fmt::format(", time dilated {:g} times", dilation));
}

std::vector<SummaryLine> format_summary_lines(const Json& summary) {
  Lines lines;
  add_verdict(summary, lines);
  add_delivery(summary, lines);
  add_events(summary, lines);
  add_resources(summary, lines);
  return lines;
}

std::string format_terminal_summary(const Json& summary) {
  std::string text = format_title(summary) + "\n";
  for (const SummaryLine& line : format_summary_lines(summary)) {
    text += fmt::format("  {:<12} {}\n", line.label, line.text);
  }
  return text;
}

}  // namespace pullwire::lab
