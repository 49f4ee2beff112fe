#include "lab/report/html.hpp"

#include <fmt/format.h>

#include "lab/report/plot.hpp"
#include "lab/report/text.hpp"

namespace pullwire::lab {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 14px/1.45 system-ui, sans-serif; color: #222; max-width: 1160px; margin: 24px auto;
       padding: 0 16px; }
h1 { font-size: 22px; }
h2 { font-size: 17px; margin-top: 28px; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 18px 3px 0; border-bottom: 1px solid #e5e5e5; text-align: left; }
.numbers td, .numbers thead th + th { text-align: right; }
.pass tr:first-child td { color: #007a4d; font-weight: bold; }
.fail tr:first-child td { color: #c00000; font-weight: bold; }
.plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(480px, 100%), 1fr));
         gap: 12px; }
)";
constexpr double kMebibyte = 1U << 20U;
constexpr double kIntervalSeconds = to_seconds(Duration(kSampleIntervalNs));
/// Longer timelines are reduced to the maximum of neighbouring samples.
constexpr std::size_t kMaxPlotPoints = 1000;

PlotSeries make_second_series(const Json& summary, const char* name, const char* key) {
  PlotSeries series{.name = name};
  for (const Json& second : summary["by_second"]) {
    series.points.push_back({second["second"].get<double>() + 0.5,
                             second[key].is_null() ? std::nan("") : second[key].get<double>()});
  }
  return series;
}

/// Plots `get_value(sample) * scale` with one series per aggregator.
template <typename Projection>
Plot make_timeline_plot(const SummaryInput& input, const char* title, double scale,
                        Projection get_value) {
  const std::size_t aggregator_count = input.scenario.aggregators.count;
  const std::size_t stride = input.run.timeline.size() / aggregator_count / kMaxPlotPoints + 1;
  Plot plot{.title = title, .series = std::vector<PlotSeries>(aggregator_count)};
  for (const TimelineSample& sample : input.run.timeline) {
    PlotSeries& series = plot.series[sample.aggregator];
    if (aggregator_count > 1 && series.name.empty()) {
      series.name = fmt::format("#{}", sample.aggregator);
    }
    if (sample.interval % stride == 0) {
      series.points.push_back({(sample.interval + 0.5) * kIntervalSeconds, 0});
    }
    double& value = series.points.back().value;
    value = std::max(value, static_cast<double>(std::invoke(get_value, sample)) * scale);
  }
  return plot;
}

std::vector<Plot> make_plots(const SummaryInput& input, const Json& summary) {
  std::vector<Plot> plots = {{.title = "Latency by second of due time, ms",
                              .series = {make_second_series(summary, "p50", "p50_ms"),
                                         make_second_series(summary, "p99", "p99_ms"),
                                         make_second_series(summary, "p99 floor", "floor_p99_ms"),
                                         make_second_series(summary, "max", "max_ms")},
                              .is_logarithmic = true},
                             {.title = "Messages per second",
                              .series = {make_second_series(summary, "offered", "offered"),
                                         make_second_series(summary, "taken", "taken"),
                                         make_second_series(summary, "confirmed", "confirmed")}}};
  if (!input.metadata.direct) {
    plots.push_back(make_timeline_plot(input, "Ingress, Mbit/s", 8e-6 / kIntervalSeconds,
                                       &TimelineSample::ingress_bytes));
    plots.push_back(make_timeline_plot(input, "Longest ingress queue, ms", 1e-6,
                                       &TimelineSample::ingress_queue_max_ns));
  }
  plots.push_back(make_timeline_plot(
      input, "Ingress drops per 100 ms", 1,
      [](const TimelineSample& sample) { return sample.buffer_drops + sample.socket_drops; }));
  plots.push_back(make_timeline_plot(input, "Unconsumed data, MiB", 1 / kMebibyte,
                                     &TimelineSample::unconsumed_bytes));
  if (!input.metadata.simulated) {
    plots.push_back(make_timeline_plot(input, "Aggregator RSS, MiB", 1 / kMebibyte,
                                       &TimelineSample::rss_bytes));
    plots.push_back(make_timeline_plot(input, "Aggregator CPU, cores", 1e-9 / kIntervalSeconds,
                                       &TimelineSample::cpu_ns));
  }
  return plots;
}

std::string render_plots(const SummaryInput& input, const Json& summary) {
  const double end_s = std::max(to_seconds(input.scenario.duration),
                                static_cast<double>(summary["by_second"].size()));
  std::string html = "<h2>Timeline</h2>\n<ol>\n";
  for (const Event& event : input.scenario.events) {
    html += fmt::format("<li>{} at {:g} s{}</li>\n", to_string(event.kind), to_seconds(event.at),
                        event.length ? fmt::format(" for {:g} s", to_seconds(*event.length)) : "");
  }
  html += "</ol>\n<div class=plots>\n";
  for (const Plot& plot : make_plots(input, summary)) {
    html += render_plot(plot, end_s, input.scenario.events);
  }
  return html + "</div>\n";
}

std::string render_latency_row(std::string_view name, const Json& latency) {
  std::string html = fmt::format("<tr><th>{}<td>{}", name, latency["count"].dump());
  for (const char* key : {"p50", "p99", "p999", "max", "worst_second_p99"}) {
    html += "<td>" + format_latency(latency, key);
  }
  return html + "\n";
}

std::string render_latency_table(const Json& summary) {
  std::string html =
      "<h2>Latency after the warm-up, ms</h2>\n<table class=numbers><thead><tr><th><th>messages"
      "<th>p50<th>p99<th>p99.9<th>max<th>worst-second p99<tbody>\n";
  html += render_latency_row("all", summary["latency_ms"]);
  html += render_latency_row("floor", summary["floor_ms"]);
  for (const Json& band : summary["by_size_band"]) {
    html +=
        render_latency_row(fmt::format("{:g} to {:g} KiB", band["min_bytes"].get<double>() / 1024,
                                       band["max_bytes"].get<double>() / 1024),
                           band["latency_ms"]);
  }
  for (const std::string key : {"group", "aggregator"}) {
    for (const Json& row : summary["by_" + key]) {
      html += render_latency_row(key + " " + row[key].dump(), row["latency_ms"]);
    }
  }
  if (const Json& worst = summary["worst_gateway"]; !worst.is_null()) {
    html += render_latency_row("worst gateway: " + worst["gateway"].dump(), worst["latency_ms"]);
  }
  return html + "</table>\n";
}

std::string render_counters(std::string_view title, const Json& counters) {
  if (counters.empty()) {
    return "";
  }
  std::string html = fmt::format("<h2>{}</h2>\n<table class=numbers>\n", title);
  for (const auto& [name, value] : counters.items()) {
    html += fmt::format("<tr><th>{}<td>{:.12g}\n", escape_html(name), value.get<double>());
  }
  return html + "</table>\n";
}

}  // namespace

std::string render_html_report(const SummaryInput& input, const Json& summary) {
  std::string html = fmt::format(
      "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n"
      "<meta name=viewport content=\"width=device-width\">\n"
      "<title>{0}</title>\n<style>{1}</style>\n<h1>{0}</h1>\n<table class={2}>\n",
      escape_html(format_title(summary)), kStyle,
      summary["valid"] && summary["violations"] == 0 ? "pass" : "fail");
  for (const SummaryLine& line : format_summary_lines(summary)) {
    html += fmt::format("<tr><th>{}<td>{}\n", line.label, escape_html(line.text));
  }
  return html + "</table>\n" + render_plots(input, summary) + render_latency_table(summary) +
         render_counters("Dropped packets by queue", summary["drops_by_queue"]) +
         render_counters("Counters", summary["counters"]) + "</html>\n";
}

}  // namespace pullwire::lab
