#include "lab/sim/environment.hpp"

#include <fmt/core.h>

#include <cstdio>

namespace pullwire::sim {

Environment::Environment(const lab::Scenario& scenario, const HostModel& model, Duration lead_time)
    : model_(model),
      seed_(scenario.seed),
      fabric_(scenario, loop_),
      origin_(loop_.get_time() + lead_time) {
  fabric_.get_network().set_origin(origin_);
}

void Environment::report_violation(std::string_view description) {
  if (!violation_) {
    violation_ = fmt::format("t={:.6f}: {}", to_seconds(get_elapsed()), description);
    loop_.stop();
  }
}

void Environment::trace_line(std::string_view line) const {
  if (is_tracing_) {
    fmt::print("{:11.6f} {}\n", to_seconds(get_elapsed()), line);
    // A failed PW_CHECK aborts without flushing.
    std::fflush(stdout);
  }
}

}  // namespace pullwire::sim
