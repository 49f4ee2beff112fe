// Replays a scenario's messages into one outbox per gateway, with no network, and prints the
// latency that the disk alone adds: the wait for a message's commit and for its outcome's.
#include <fmt/core.h>

#include <deque>
#include <thread>

#include "crypto/system_random.hpp"
#include "lab/load/workload.hpp"
#include "lab/record/histogram.hpp"
#include "store/outbox/directory_outbox.hpp"

namespace pullwire::lab {
namespace {

using Clock = std::chrono::steady_clock;

/// Stands in for the time from a message's commit to the arrival of its outcome.
constexpr Duration kDeliveryTime = std::chrono::milliseconds(30);

struct GatewayResult {
  Histogram added_latency{};
  std::uint64_t commit_count = 0;
  Status status;
};

GatewayResult replay_messages(OutboxStore& outbox, const std::vector<ScheduledMessage>& messages,
                              ByteSpan payload, Clock::time_point start, Duration warmup) {
  GatewayResult result;
  // The arrival time of the outcome of each message from `next_outcome` to `next_message`.
  std::deque<Duration> outcome_times;
  std::size_t next_message = 0;
  for (std::size_t next_outcome = 0; result.status && next_outcome < messages.size();) {
    std::this_thread::sleep_until(
        start + std::min(next_message < messages.size() ? messages[next_message].due : kNoTimeout,
                         outcome_times.empty() ? kNoTimeout : outcome_times.front()));
    const Duration now = Clock::now() - start;
    std::vector<OutboxRecord> records;
    std::size_t outcome_end = next_outcome;
    for (; !outcome_times.empty() && outcome_times.front() <= now; outcome_times.pop_front()) {
      records.push_back({"aggregator", StoredOutcome{.sequence = outcome_end}});
      records.push_back({"aggregator", StoredAcknowledgement{outcome_end++}});
    }
    for (; next_message < messages.size() && messages[next_message].due <= now; ++next_message) {
      const SharedPayload bytes{payload.first(messages[next_message].size)};
      records.push_back({"aggregator", StoredMessage{.sequence = next_message, .payload = bytes}});
    }
    result.status = outbox.commit_records(records);
    ++result.commit_count;
    const Duration end = Clock::now() - start;
    for (; next_outcome < outcome_end; ++next_outcome) {
      if (const Duration due = messages[next_outcome].due; due >= warmup) {
        result.added_latency.add_value((end - due - kDeliveryTime).count());
      }
    }
    outcome_times.resize(next_message - next_outcome, end + kDeliveryTime);
  }
  return result;
}

Status run_benchmark(const Scenario& scenario, const std::filesystem::path& directory) {
  const Workload workload(scenario);
  SystemRandom random;
  std::vector<std::byte> payload(workload.get_max_size());
  random.fill_bytes(payload);
  std::vector<std::unique_ptr<OutboxStore>> outboxes;
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    auto outbox =
        open_directory_outbox(get_posix_file_system(), random, directory / std::to_string(gateway));
    if (!outbox) {
      return outbox.error();
    }
    outboxes.push_back(std::move(outbox->store));
  }
  const Clock::time_point start = Clock::now() + std::chrono::milliseconds(500);
  std::vector<GatewayResult> results(outboxes.size());
  std::vector<std::jthread> threads;
  for (std::uint32_t gateway = 0; gateway < outboxes.size(); ++gateway) {
    threads.emplace_back([&, gateway] {
      results[gateway] = replay_messages(*outboxes[gateway], workload.generate_messages(gateway, 0),
                                         payload, start, scenario.warmup);
    });
  }
  threads.clear();
  const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
  GatewayResult total;
  for (const GatewayResult& result : results) {
    if (!result.status) {
      return result.status;
    }
    total.added_latency.merge(result.added_latency);
    total.commit_count += result.commit_count;
  }
  const auto get_milliseconds = [&total](double fraction) {
    return static_cast<double>(total.added_latency.get_percentile_ns(fraction)) / 1e6;
  };
  fmt::print("{:.1f} s, {:.0f} commits/s; added latency: p50 {:.2f} ms, p99 {:.2f} ms\n", seconds,
             static_cast<double>(total.commit_count) / seconds, get_milliseconds(0.5),
             get_milliseconds(0.99));
  return {};
}

}  // namespace
}  // namespace pullwire::lab

int main(int argc, char** argv) {
  if (argc < 3 || std::filesystem::exists(argv[2])) {
    fmt::print(stderr, "usage: {} SCENARIO NEW_DIRECTORY [KEY=VALUE]...\n", argv[0]);
    return EXIT_FAILURE;
  }
  const auto scenario = pullwire::lab::load_scenario(argv[1], {argv + 3, argv + argc});
  const auto status =
      scenario ? pullwire::lab::run_benchmark(*scenario, argv[2]) : scenario.error();
  std::filesystem::remove_all(argv[2]);
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
