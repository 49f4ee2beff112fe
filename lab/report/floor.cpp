#include "lab/report/floor.hpp"

#include <cmath>

#include "lab/scenario/schedule.hpp"

namespace pullwire::lab {
namespace {

constexpr double kHeaderBytes = 60;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Times are in seconds.
class IdealScheduler {
 public:
  IdealScheduler(const Scenario& scenario, std::uint32_t gateway)
      : is_ordered_(scenario.load.ordered) {
    for (std::uint32_t path = 0; path < scenario.gateways[gateway].paths.size(); ++path) {
      paths_.push_back({make_path_schedule(scenario, gateway, path)});
    }
  }

  /// Calls are in order of `due`.
  IdealTransfer schedule_message(Duration due, std::uint32_t size) {
    Duration start = due;
    while (start != Duration::max()) {
      for (const bool includes_backups : {false, true}) {
        if (const double delay = find_candidates(start, includes_backups); std::isfinite(delay)) {
          const double last_arrival = fill_candidates(size);
          return {candidates_.front().first_arrival, last_arrival, delay};
        }
      }
      Duration next_change = Duration::max();
      for (const Path& path : paths_) {
        next_change = std::min(next_change, path.schedule.get_next_change(start));
      }
      start = next_change;
    }
    return {kInfinity, kInfinity, kInfinity};
  }

 private:
  struct Path {
    Schedule<PathState> schedule;
    double free_time = 0;
  };
  struct Candidate {
    Path* path;
    double first_arrival;
    double delay;
    double payload_rate;
  };

  /// Returns the delay of the fastest return path, or infinity if a direction has no path.
  double find_candidates(Duration start, bool includes_backups) {
    candidates_.clear();
    double return_delay = kInfinity;
    for (Path& path : paths_) {
      const PathState& state = path.schedule.get_state(start);
      if (state.spec.backup && !includes_backups) {
        continue;
      }
      const double delay = to_seconds(state.spec.rtt) / 2;
      if (!state.is_down_cut) {
        return_delay = std::min(return_delay, delay);
      }
      if (!state.is_up_cut) {
        candidates_.push_back(
            {&path, std::max(to_seconds(start), path.free_time) + delay, delay,
             state.spec.up_bits_per_second / 8 / get_ideal_wire_bytes(1, state.spec.mtu)});
      }
    }
    return candidates_.empty() ? kInfinity : return_delay;
  }

  /// Returns the earliest time by which the candidates together deliver `size` bytes.
  double fill_candidates(double size) {
    std::ranges::sort(candidates_, {}, &Candidate::first_arrival);
    double arrival = kInfinity;
    double total_rate = 0;
    double weighted_arrivals = 0;
    for (const Candidate& candidate : candidates_) {
      if (candidate.first_arrival >= arrival) {
        break;
      }
      total_rate += candidate.payload_rate;
      weighted_arrivals += candidate.payload_rate * candidate.first_arrival;
      arrival = (size + weighted_arrivals) / total_rate;
    }
    for (const Candidate& candidate : candidates_) {
      if (is_ordered_ && candidate.first_arrival < arrival) {
        candidate.path->free_time = arrival - candidate.delay;
      }
    }
    return arrival;
  }

  bool is_ordered_;
  std::vector<Path> paths_;
  std::vector<Candidate> candidates_;
};

}  // namespace

double get_ideal_wire_bytes(double payload_size, std::uint32_t mtu) {
  return payload_size * mtu / (mtu - kHeaderBytes);
}

std::vector<IdealTransfer> schedule_ideal_transfers(const Scenario& scenario,
                                                    std::span<const MessageRow> messages) {
  std::vector<IdealTransfer> transfers(messages.size());
  std::vector<const MessageRow*> due_order;
  visit_gateways(messages, [&](std::span<const MessageRow> rows) {
    due_order.clear();
    for (const MessageRow& row : rows) {
      due_order.push_back(&row);
    }
    std::ranges::stable_sort(due_order, {}, &MessageRow::due_ns);
    IdealScheduler scheduler(scenario, rows.front().key.gateway);
    for (const MessageRow* row : due_order) {
      transfers[row - messages.data()] =
          scheduler.schedule_message(Duration(row->due_ns), row->size);
    }
  });
  return transfers;
}

std::vector<std::int64_t> compute_floor_latencies(const Scenario& scenario,
                                                  std::span<const MessageRow> messages) {
  std::vector<std::int64_t> latencies;
  for (const IdealTransfer& transfer : schedule_ideal_transfers(scenario, messages)) {
    latencies.push_back(
        get_latency_ns(messages[latencies.size()], transfer.last_arrival + transfer.return_delay));
  }
  return latencies;
}

std::int64_t get_latency_ns(const MessageRow& row, double confirmation_seconds) {
  return std::isfinite(confirmation_seconds) ? std::llround(confirmation_seconds * 1e9) - row.due_ns
                                             : kNoTime;
}

}  // namespace pullwire::lab
