#include "lab/report/plot.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace pullwire::lab {
namespace {

constexpr double kWidth = 560;
constexpr double kHeight = 270;
constexpr double kLeft = 56;
constexpr double kRight = kWidth - 16;
constexpr double kTop = 58;
constexpr double kBottom = kHeight - 28;
constexpr std::array<std::string_view, 8> kColors = {"#0072b2", "#d55e00", "#009e73", "#cc79a7",
                                                     "#e69f00", "#56b4e9", "#555555", "#8c6d31"};

/// Returns 1, 2 or 5 times a power of ten, so that about five steps cover `range`.
double choose_tick_step(double range) {
  const double power = std::pow(10, std::floor(std::log10(range / 6)));
  for (const double factor : {1, 2, 5}) {
    if (range / (factor * power) <= 6) {
      return factor * power;
    }
  }
  return 10 * power;
}

class ValueAxis {
 public:
  explicit ValueAxis(const Plot& plot) : is_logarithmic_(plot.is_logarithmic) {
    double minimum = HUGE_VAL;
    double maximum = 0;
    for (const PlotSeries& series : plot.series) {
      for (const PlotPoint& point : series.points) {
        if (point.value > 0) {
          minimum = std::min(minimum, point.value);
          maximum = std::max(maximum, point.value);
        }
      }
    }
    if (maximum == 0) {
      minimum = maximum = 1;
    }
    if (is_logarithmic_) {
      low_ = std::floor(std::log10(minimum));
      high_ = std::max(low_ + 1, std::ceil(std::log10(maximum)));
    } else {
      step_ = choose_tick_step(maximum);
      high_ = step_ * std::ceil(maximum / step_);
    }
  }

  double get_y(double value) const {
    const double position = std::max(low_, is_logarithmic_ ? std::log10(value) : value);
    return kBottom - (position - low_) / (high_ - low_) * (kBottom - kTop);
  }

  std::vector<double> get_ticks() const {
    std::vector<double> ticks;
    for (int index = 0; index <= std::lround((high_ - low_) / step_); ++index) {
      const double position = low_ + index * step_;
      ticks.push_back(is_logarithmic_ ? std::pow(10, position) : position);
      if (is_logarithmic_ && position < high_ && high_ - low_ <= 3) {
        ticks.insert(ticks.end(), {2 * ticks.back(), 5 * ticks.back()});
      }
    }
    return ticks;
  }

 private:
  bool is_logarithmic_;
  double low_ = 0;
  double high_ = 1;
  double step_ = 1;
};

double get_x(double time_s, double end_s) {
  return kLeft + std::min(time_s / end_s, 1.0) * (kRight - kLeft);
}

std::string render_axes(const ValueAxis& axis, double end_s) {
  std::string svg;
  for (const double tick : axis.get_ticks()) {
    svg += fmt::format(R"(<path d="M{} {:.1f}H{}" stroke="#ddd"/>)"
                       R"(<text x="{}" y="{:.1f}" text-anchor="end">{:g}</text>)",
                       kLeft, axis.get_y(tick), kRight, kLeft - 6, axis.get_y(tick) + 4, tick);
  }
  const double step_s = choose_tick_step(end_s);
  for (int index = 0; index * step_s <= end_s; ++index) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                       get_x(index * step_s, end_s), kBottom + 18, index * step_s);
  }
  return svg;
}

std::string render_events(const std::vector<Event>& events, double end_s) {
  std::string svg;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    if (to_seconds(event.at) > end_s) {
      break;
    }
    const double start_x = get_x(to_seconds(event.at), end_s);
    const double end_x = event.length ? get_x(to_seconds(event.get_end()), end_s) : start_x;
    svg += fmt::format(
        R"(<g><title>{0}</title><path d="M{1:.1f} {3}H{2:.1f}V{4}H{1:.1f}z" fill="#e69f0022"/>)"
        R"(<path d="M{1:.1f} {3}V{4}" stroke="#b87800" stroke-dasharray="3"/>)"
        R"(<text x="{1:.1f}" y="{5}" text-anchor="middle" fill="#8a5a00">{6}</text></g>)",
        to_string(event.kind), start_x, end_x, kTop, kBottom, kTop - 4, index + 1);
  }
  return svg;
}

std::string render_line(const PlotSeries& series, const ValueAxis& axis, double end_s) {
  std::string path;
  bool is_connected = false;
  for (const PlotPoint& point : series.points) {
    if (!std::isnan(point.value)) {
      // A segment of length 0 with a round cap keeps an isolated point visible.
      path += fmt::format("{}{:.1f} {:.1f}{}", is_connected ? 'L' : 'M', get_x(point.time_s, end_s),
                          axis.get_y(point.value), is_connected ? "" : "h0");
    }
    is_connected = !std::isnan(point.value);
  }
  return path;
}

}  // namespace

std::string render_plot(const Plot& plot, double end_s, const std::vector<Event>& events) {
  const ValueAxis axis(plot);
  std::string svg =
      fmt::format(R"(<svg viewBox="0 0 {} {}" font-size="11" role="img">)"
                  R"(<text x="{}" y="16" font-size="13" font-weight="bold">{}</text>{}{})",
                  kWidth, kHeight, kLeft, escape_html(plot.title), render_axes(axis, end_s),
                  render_events(events, end_s));
  double legend_x = kLeft;
  for (std::size_t index = 0; index < plot.series.size(); ++index) {
    const PlotSeries& series = plot.series[index];
    const std::string_view color = kColors[index % kColors.size()];
    svg += fmt::format(R"(<path d="{}" fill="none" stroke="{}" stroke-width="2" )"
                       R"(stroke-linecap="round" stroke-linejoin="round"/>)",
                       render_line(series, axis, end_s), color);
    if (!series.name.empty()) {
      svg += fmt::format(R"(<text x="{}" y="34" fill="{}">&#9632; {}</text>)", legend_x, color,
                         escape_html(series.name));
      legend_x += 26 + 6.5 * static_cast<double>(series.name.size());
    }
  }
  return svg + "</svg>\n";
}

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

}  // namespace pullwire::lab
