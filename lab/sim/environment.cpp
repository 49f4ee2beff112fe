#include "lab/sim/environment.hpp"

#include <fmt/core.h>

#include <cstdio>

#include "lab/sim/packet_description.hpp"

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

void Environment::set_trace_level(TraceLevel level) {
  trace_level_ = level;
  if (level == TraceLevel::packets) {
    fabric_.set_observer([this](const Flow& flow, lab::Direction direction,
                                std::span<const std::byte> bytes, const lab::Transit& transit) {
      trace("  S{}.{} {} R{} {} {}", flow.gateway, flow.path,
            direction == lab::Direction::up ? "->" : "<-", flow.receiver,
            transit.copy_count == 0 || transit.corruption
                ? "LOST"
                : fmt::format("+{:.1f}ms", 1e3 * to_seconds(transit.arrival - loop_.get_time())),
            describe_packet(direction, bytes));
    });
  }
}

void Environment::print_line(std::string_view line) const {
  fmt::print("{:11.6f} {}\n", to_seconds(get_elapsed()), line);
  // A failed PW_CHECK aborts without flushing.
  std::fflush(stdout);
}

}  // namespace pullwire::sim
