#include "lab/networks/judge.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/check.hpp"
#include "lab/networks/capacity.hpp"
#include "lab/networks/ideal.hpp"
#include "lab/report/floor.hpp"
#include "lab/report/summary.hpp"
#include "lab/scenario/schedule.hpp"
#include "lab/sim/scenario_simulation.hpp"

namespace pullwire::networks {
namespace {

/// Stands for a message without an outcome.
constexpr double kUnconfirmedMilliseconds = 1e9;
constexpr std::size_t kMinSampleCount = 20;
constexpr double kPayloadPerPacket = 1400;

/// The measured and the ideal latencies of some messages.
class LatencySample {
 public:
  void add_message(std::int64_t measured_ns, std::int64_t ideal_ns) {
    measured_.push_back(measured_ns);
    ideal_.push_back(ideal_ns);
  }
  std::size_t get_count() const { return measured_.size(); }

  /// Compares a measured percentile with twice the ideal p99 plus six round trips.
  Score score_percentile(double fraction, double round_trip_seconds) {
    return {select_milliseconds(measured_, fraction),
            2 * select_milliseconds(ideal_, 0.99) + 6e3 * round_trip_seconds};
  }

 private:
  static double select_milliseconds(std::vector<std::int64_t>& values, double fraction) {
    return values.empty()
               ? 0
               : std::min(static_cast<double>(lab::select_percentile(values, fraction)) / 1e6,
                          kUnconfirmedMilliseconds);
  }

  std::vector<std::int64_t> measured_;
  std::vector<std::int64_t> ideal_;
};

class RunJudge {
 public:
  RunJudge(const lab::Scenario& scenario, const lab::CheckedRun& run)
      : scenario_(cut_lossy_paths(scenario)),
        run_(run),
        ideal_(compute_ideal_latencies(scenario_, run.messages)) {
    for (std::uint32_t gateway = 0; gateway < scenario_.gateways.size(); ++gateway) {
      round_trip_seconds_ =
          std::max(round_trip_seconds_, get_round_trip_seconds(scenario_, gateway));
    }
    const double run_seconds =
        static_cast<double>(run.timeline.size()) * lab::kSampleIntervalNs / 1e9;
    keep_alive_count_ = get_keep_alive_rate(scenario_) * run_seconds;
    for (const lab::TimelineSample& sample : run.timeline) {
      packet_count_ += static_cast<double>(sample.ingress_packets);
    }
  }

  Score score_latency() const {
    return collect_latencies(run_.messages, scenario_.warmup)
        .score_percentile(0.99, round_trip_seconds_);
  }

  /// Judges the messages that are due one second, or 25 round trips, after the last event has
  /// ended and the ideal has confirmed all that was due by then.
  Score score_recovery() const {
    Duration event_end{};
    for (const lab::Event& event : scenario_.events) {
      event_end = std::max(event_end, event.at + event.length.value_or(0s));
    }
    Duration drain_end = event_end;
    for (const lab::MessageRow& row : run_.messages) {
      if (Duration(row.due_ns) <= event_end && get_ideal(row) != lab::kNoTime) {
        drain_end = std::max(drain_end, Duration(row.due_ns + get_ideal(row)));
      }
    }
    LatencySample sample = collect_latencies(
        run_.messages, drain_end + from_seconds(std::max(1.0, 25 * round_trip_seconds_)));
    return sample.get_count() < kMinSampleCount ? Score()
                                                : sample.score_percentile(0.9, round_trip_seconds_);
  }

  /// Judges the gateway whose median is worst against its own ideal and round trip.
  Score score_fairness() const {
    Score worst;
    lab::visit_gateways(run_.messages, [&](std::span<const lab::MessageRow> rows) {
      LatencySample sample = collect_latencies(rows, scenario_.warmup);
      const Score score =
          sample.score_percentile(0.5, get_round_trip_seconds(scenario_, rows[0].key.gateway));
      if (sample.get_count() >= kMinSampleCount &&
          score.value / score.limit > worst.value / worst.limit) {
        worst = score;
      }
    });
    return worst;
  }

  Score score_wire_bytes() const {
    double wire_bytes = -keep_alive_count_ * kKeepAliveBytes;
    for (const lab::TimelineSample& sample : run_.timeline) {
      wire_bytes += static_cast<double>(sample.ingress_bytes);
    }
    double payload_bytes = 1;
    bool has_small_messages = false;
    for (const lab::MessageRow& row : run_.messages) {
      payload_bytes += row.size;
      has_small_messages |= row.size < 2048;
    }
    return {wire_bytes / payload_bytes, 1.25, has_small_messages};
  }

  Score score_drops() const {
    const auto schedule = make_ingress_schedule(scenario_, 0);
    const double bits_per_second = schedule.get_state(0s).bits_per_second;
    const lab::AggregatorSpec& spec = scenario_.aggregators;
    const auto burst =
        std::ranges::find(scenario_.events, lab::EventKind::burst, &lab::Event::kind);
    const bool is_misconfigured =
        spec.configure_link && spec.link_bits_per_second > bits_per_second;
    double drop_count = 0;
    double excused_count = 0;
    for (const lab::TimelineSample& sample : run_.timeline) {
      const auto count = static_cast<double>(sample.buffer_drops + sample.socket_drops);
      const Duration begin(sample.interval * lab::kSampleIntervalNs);
      drop_count += count;
      if (is_misconfigured && burst != scenario_.events.end() &&
          begin + Duration(lab::kSampleIntervalNs) > burst->at &&
          begin < burst->at + from_seconds(3 * round_trip_seconds_)) {
        excused_count += count;
      }
    }
    const double percent_per_drop = 100 / std::max(packet_count_, 1.0);
    const bool is_shallow =
        static_cast<double>(spec.link_buffer_bytes) * 8 / bits_per_second < 0.002;
    return {drop_count * percent_per_drop, 1,
            is_shallow || (drop_count - excused_count) * percent_per_drop <= 1};
  }

  /// Compares the packets of both directions with what the data, its acks and keep-alives need.
  Score score_packets(std::uint64_t return_packet_count) const {
    double needed_count = 2 * keep_alive_count_;
    for (const lab::MessageRow& row : run_.messages) {
      needed_count += std::ceil(row.size / kPayloadPerPacket) + 2;
    }
    return {(packet_count_ + static_cast<double>(return_packet_count)) / needed_count, 2.5};
  }

  /// Counts the signs of a collapse: a violation, an invalid run, a fifth of the packets dropped,
  /// or a median in the last second that is a second above five times its limit.
  Score score_collapse() const {
    const Score end = collect_latencies(run_.messages, scenario_.duration - 1s)
                          .score_percentile(0.5, round_trip_seconds_);
    const std::array signs = {run_.violations.get_total_count() != 0, !run_.invalid_reasons.empty(),
                              score_drops().has_failed() && score_drops().value > 20,
                              end.value > 5 * end.limit + 1000};
    return {static_cast<double>(std::ranges::count(signs, true)), 0};
  }

 private:
  std::int64_t get_ideal(const lab::MessageRow& row) const {
    return ideal_[&row - run_.messages.data()];
  }

  LatencySample collect_latencies(std::span<const lab::MessageRow> rows, Duration begin) const {
    LatencySample sample;
    for (const lab::MessageRow& row : rows) {
      if (row.due_ns >= begin.count()) {
        sample.add_message(row.get_latency_ns(), get_ideal(row));
      }
    }
    return sample;
  }

  lab::Scenario scenario_;
  const lab::CheckedRun& run_;
  std::vector<std::int64_t> ideal_;
  double round_trip_seconds_ = 0;
  double keep_alive_count_ = 0;
  double packet_count_ = 0;
};

}  // namespace

std::optional<Criterion> Judgement::find_failure() const {
  const auto* const failure = std::ranges::find_if(scores, &Score::has_failed);
  return failure == scores.end() ? std::nullopt
                                 : std::optional(static_cast<Criterion>(failure - scores.begin()));
}

std::string Judgement::format_scores(bool includes_all) const {
  std::vector<std::string> parts;
  for (std::size_t index = 0; index < scores.size(); ++index) {
    if (const Score& score = scores[index]; includes_all || score.has_failed()) {
      parts.push_back(fmt::format("{} {:.4g} (limit {:.4g}{})", kCriterionNames[index], score.value,
                                  score.limit,
                                  score.exceeds_limit() && score.is_excluded ? ", excluded" : ""));
    }
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

Judgement judge_run(const lab::Scenario& scenario, const lab::CheckedRun& run,
                    std::uint64_t return_packet_count) {
  const RunJudge judge(scenario, run);
  return {{judge.score_collapse(), judge.score_latency(), judge.score_wire_bytes(),
           judge.score_drops(), judge.score_recovery(), judge.score_packets(return_packet_count),
           judge.score_fairness()}};
}

Judgement simulate_and_judge(const lab::Scenario& scenario) {
  sim::SimulationResult result = sim::simulate_scenario(scenario);
  const auto run = check_records(scenario, result.metadata, std::move(result.records));
  PW_CHECK(run);
  return judge_run(scenario, *run, result.metadata.return_packets);
}

}  // namespace pullwire::networks
