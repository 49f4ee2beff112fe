// Line plots over scenario time as inline SVG.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

struct PlotPoint {
  double time_s = 0;
  /// NaN interrupts the line.
  double value = 0;
};

struct PlotSeries {
  /// Not shown if empty.
  std::string name;
  std::vector<PlotPoint> points;
};

struct Plot {
  std::string title;
  std::vector<PlotSeries> series;
  bool is_logarithmic = false;
};

/// Returns an `<svg>` element for `[0, end_s]` with `events` marked by their number, from 1.
std::string render_plot(const Plot& plot, double end_s, const std::vector<Event>& events);

/// Returns `text` as the content of an HTML or SVG element.
std::string escape_html(std::string_view text);

}  // namespace pullwire::lab
