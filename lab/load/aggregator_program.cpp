#include <fmt/format.h>
#include <unistd.h>

#include "lab/load/identities.hpp"
#include "lab/load/process_usage.hpp"
#include "lab/load/programs.hpp"
#include "lab/load/pullwire_transport.hpp"
#include "lab/load/sql_ledger.hpp"
#include "lab/peers/tcp_transport.hpp"

namespace pullwire::lab {
namespace {

constexpr Duration kOpenRetryInterval = 100ms;

Duration get_sample_interval(const Scenario& scenario) {
  return from_seconds(to_seconds(Duration(kSampleIntervalNs)) * scenario.time_dilation);
}

/// Fills in one element of `samples` at the end of each interval, until the program must stop.
void record_samples(AggregatorApplication& application, AggregatorTransport& transport,
                    std::uint32_t aggregator, std::span<TimelineSample> samples,
                    const StopWaiter& wait_for_stop) {
  const RunContext& context = application.get_context();
  const Duration interval = get_sample_interval(context.get_scenario());
  std::uint64_t cpu_ns = 0;
  AggregatorSample current;
  bool must_stop = false;
  while (!must_stop) {
    const Duration now = context.get_time();
    const bool has_started = now >= Duration::zero();
    must_stop = wait_for_stop(has_started ? interval - now % interval
                                          : std::min(-now, RunControl::kMinStartNotice / 2)) ||
                context.has_expired();
    const AggregatorSample previous = std::exchange(current, transport.take_sample());
    const std::uint64_t previous_cpu_ns = std::exchange(cpu_ns, read_cpu_ns());
    if (has_started) {
      const auto index = std::min<std::size_t>(now / interval, samples.size() - 1);
      TimelineSample& sample = samples[index];
      sample.interval = static_cast<std::uint32_t>(index);
      sample.aggregator = aggregator;
      sample.cpu_ns += cpu_ns - previous_cpu_ns;
      sample.socket_drops += current.socket_drops - previous.socket_drops;
      sample.handshakes += current.handshakes - previous.handshakes;
      sample.unidentified_messages += application.take_unidentified_count();
      sample.unconsumed_bytes = std::max(sample.unconsumed_bytes, current.unconsumed_bytes);
      sample.rss_bytes = read_rss_bytes();
    }
  }
}

/// An aggregator that restarts during a database event tries again, as under a service manager.
/// Returns null if the program must stop meanwhile.
Result<std::unique_ptr<AggregatorTransport>> open_transport(AggregatorApplication& application,
                                                            const AggregatorLaunch& launch,
                                                            const StopWaiter& wait_for_stop) {
  if (launch.common.transport != Transport::pullwire) {
    return open_tcp_aggregator(application, launch);
  }
  const RunContext& context = application.get_context();
  const auto has_begun = [&](const Event& event) {
    return event.is_database_fault() && event.at <= context.get_time();
  };
  while (true) {
    auto transport = open_pullwire_aggregator(application, launch);
    if (transport || transport.error().code != ErrorCode::storage || context.has_expired() ||
        std::ranges::none_of(context.get_scenario().events, has_begun)) {
      return transport;
    }
    fmt::print(stderr, "aggregator {} retries its start: {}\n", launch.aggregator,
               transport.error().message);
    if (wait_for_stop(kOpenRetryInterval)) {
      return std::unique_ptr<AggregatorTransport>();
    }
  }
}

}  // namespace

Status run_aggregator(const AggregatorLaunch& launch, const StopWaiter& wait_for_stop) {
  const auto opened = RunContext::open(launch.common);
  if (!opened) {
    return opened.error();
  }
  const RunContext& context = **opened;
  const Scenario& scenario = context.get_scenario();
  if (launch.aggregator >= scenario.aggregators.count) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("--index {} is not below aggregators.count {}", launch.aggregator,
                             scenario.aggregators.count)};
  }
  const auto application = AggregatorApplication::open(context, launch.aggregator);
  if (!application) {
    return application.error();
  }
  const std::string name = get_aggregator_name(launch.aggregator, launch.is_standby);
  const auto samples = RecordFile<TimelineSample>::open(
      context.get_record_path(fmt::format("samples-{}-{}", name, getpid())),
      (scenario.duration + scenario.drain_timeout) / get_sample_interval(scenario) + 1);
  if (!samples) {
    return samples.error();
  }
  const auto transport = open_transport(**application, launch, wait_for_stop);
  if (!transport || *transport == nullptr) {
    return transport ? Status() : transport.error();
  }
  context.get_control().mark_aggregator_ready(launch.aggregator, launch.is_standby);
  record_samples(**application, **transport, launch.aggregator, samples->get_records(),
                 wait_for_stop);
  (*transport)->close(kAggregatorCloseTimeout);
  // An orchestrator reads the ledger itself, after the last event.
  const bool has_orchestrator = !launch.common.start_time;
  return scenario.aggregators.has_sql_store() && !has_orchestrator
             ? record_ledger_rows(context, launch.aggregator)
             : Status();
}

}  // namespace pullwire::lab
