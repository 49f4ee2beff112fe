// The summary as text, for the terminal and for the head of report.html.
#pragma once

#include <string>
#include <vector>

#include "lab/report/summary.hpp"

namespace pullwire::lab {

struct SummaryLine {
  std::string label;
  std::string text;
};

/// Returns the scenario, the transport and how the run was made.
std::string format_title(const Json& summary);
std::vector<SummaryLine> format_summary_lines(const Json& summary);
std::string format_terminal_summary(const Json& summary);

/// Returns `value` with `decimals` digits after the point, or `fallback` if it is null.
std::string format_number(const Json& value, int decimals, std::string_view fallback = "n/a");
/// Formats the figure `key` of a `latency_ms` object.
std::string format_latency(const Json& latency, const char* key);

}  // namespace pullwire::lab
