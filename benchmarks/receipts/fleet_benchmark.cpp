// Stores the reports of idle gateways in PostgreSQL as a group's members do, without any gateway.
// Measure the server's CPU time meanwhile, and `pullwire fleet` afterwards.
#include <fmt/format.h>

#include <thread>

#include "benchmark_support.hpp"
#include "pullwire/postgres.hpp"
#include "receiver/fleet/fleet_writer.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kShardCount = 4;
constexpr Duration kStepInterval = 100ms;

/// Reports `gateway_count` gateways in rotation, each once per kIdleGatewayReportInterval.
void run_shard(ReceiptStore& store, std::size_t member, std::uint32_t shard,
               std::int64_t gateway_count, Duration duration) {
  static const WallTime start_wall_time = std::chrono::system_clock::now();
  const MemberListCache member_lists;
  FleetWriter writer({fmt::format("agg{}.example", member), start_wall_time, shard, true,
                      std::chrono::system_clock::now},
                     member_lists);
  const GatewayReport report{
      .last_stored_tag = 731'009, .version = "0.3.0", .certificate_expiry_time = 1'900'000'000};
  const Instant start_time = read_clock();
  std::int64_t report_count = 0;
  for (Instant now = start_time; now < start_time + duration; now = read_clock()) {
    for (; report_count < (now - start_time) * gateway_count / kIdleGatewayReportInterval;
         ++report_count) {
      const std::string name =
          fmt::format("gw{}-{}-{}.example", report_count % gateway_count, member, shard);
      writer.add_report({name, "till"}, true, report, 0s);
    }
    if (const auto request = writer.take_request(now, gateway_count)) {
      request->execute(store);
      request->complete(read_clock());
    }
    std::this_thread::sleep_for(kStepInterval);
  }
}

void run_benchmark(std::span<const std::string> arguments) {
  if (arguments.size() != 4) {
    throw std::runtime_error("usage: pullwire-fleet-benchmark DATABASE MEMBERS GATEWAYS SECONDS");
  }
  const std::int64_t member_count = std::stol(arguments[1]);
  const std::int64_t gateway_count = std::stol(arguments[2]);
  const Duration duration = from_seconds(std::stod(arguments[3]));
  std::vector<std::jthread> threads;
  for (std::int64_t member = 0; member < member_count; ++member) {
    const auto store = postgres::open_receipt_store({arguments[0]});
    if (!store) {
      throw std::runtime_error(store.error().message);
    }
    for (std::uint32_t shard = 0; shard < kShardCount; ++shard) {
      const std::int64_t count =
          (gateway_count + member * kShardCount + shard) / (member_count * kShardCount);
      threads.emplace_back([=] { run_shard(**store, member, shard, count, duration); });
    }
  }
}

}  // namespace
}  // namespace pullwire

int main(int argument_count, char** arguments) {
  return pullwire::run_main(pullwire::run_benchmark, argument_count, arguments);
}
