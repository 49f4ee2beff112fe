// Runs the transactions of a group's consumers on PostgreSQL without any gateway, so that one host
// can offer the whole rate. benchmarks/receipt_share.py starts the server and measures it.
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "benchmark_support.hpp"
#include "claim_writer.hpp"
#include "crypto/system_random.hpp"
#include "pullwire/postgres.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kUsage =
    "usage: pullwire-log-benchmark DATABASE log|none MEMBERS RATE_PER_MEMBER SECONDS";
constexpr const char* kInsertRows =
    "INSERT INTO ledger SELECT unnest($1), unnest($2), unnest($3), unnest($4), unnest($5)";
constexpr std::size_t kWorkerCount = 2;
constexpr std::size_t kConnectionsPerWorker = 300;
constexpr std::size_t kMaxBatchSize = 512;

struct Settings {
  bool has_receipts = false;
  double rate_per_worker = 0;
  Duration duration{};
};

/// Returns the first receipt of each of the worker's connections.
std::vector<Receipt> attach_gateways(ReceiptStore& store, std::size_t worker_index) {
  SystemRandom random;
  std::vector<AttachOperation> operations;
  for (std::size_t index = 0; index < kConnectionsPerWorker; ++index) {
    operations.push_back(
        {.key = {fmt::format("gateway{}.example", index), "main", fmt::to_string(worker_index)},
         .request = {.instance_id = random.draw_value<UniqueId>(),
                     .attach_number = 1,
                     .streams = {{random.draw_value<StreamId>(), {0, kMaxCounter}}}},
         .random_id = random.draw_value<UniqueId>()});
  }
  std::vector<Receipt> receipts;
  for (Result<AttachResult>& result : get_value(attach_connections(store, operations))) {
    const AttachOperation& operation = operations[receipts.size()];
    receipts.push_back({.sender_name = operation.key.sender_name,
                        .outbox_name = operation.key.outbox_name,
                        .connection_name = operation.key.connection_name,
                        .ownership = get_value(std::move(result)).ownership,
                        .stream_id = operation.request.streams[0].stream_id,
                        .tag = 0});
  }
  return receipts;
}

void advance_receipt(Receipt& receipt, std::mt19937_64& random) {
  const std::uint64_t sequence = receipt.sequences.end;
  receipt.sequences = {sequence, sequence + 1};
  receipt.completed_sequence = sequence - std::min<std::uint64_t>(sequence, 3);
  receipt.tag = *receipt.tag + 1 + random() % 16;
  receipt.fingerprint = {sequence, static_cast<std::uint32_t>(random() | 1U),
                         receipt.fingerprint.value};
}

void commit_batch(sql::ConsumerStore& store, const sql::WorkerConnection& connection,
                  sql::ClaimWriter* claim_writer, std::span<const Receipt> receipts,
                  sql::Statement insertion) {
  sql::WorkerTransaction rows(store, &connection, *connection.connection, connection.marker);
  if (claim_writer == nullptr) {
    rows.queue_statement({.text = "BEGIN", .is_instant = true});
    rows.queue_statement(std::move(insertion));
    rows.queue_statement({"COMMIT"});
    get_value(rows.run_statements());
    return;
  }
  if (std::ranges::count(get_value(claim_writer->claim_receipts(rows, receipts)),
                         ClaimResult::granted) != std::ssize(receipts)) {
    throw std::runtime_error("a claim was not granted");
  }
  rows.queue_statement(std::move(insertion));
  rows.end_apply(false);
  rows.queue_commit();
  get_value(rows.run_statements());
  claim_writer->handle_commit();
}

/// Returns the time in ms from each message's arrival to its commit.
std::vector<float> run_worker(sql::ConsumerStore& store, std::size_t worker_index,
                              const Settings& settings) {
  std::vector<Receipt> gateways = attach_gateways(store, worker_index);
  const sql::WorkerConnection connection = get_value(store.open_worker_connection());
  const auto claim_writer = settings.has_receipts ? sql::create_claim_writer(store) : nullptr;
  std::mt19937_64 random(worker_index);
  std::discrete_distribution<std::size_t> draw_gateway(
      gateways.size(), 0, static_cast<double>(gateways.size()),
      [](double rank) { return std::pow(rank + 1, -0.6); });
  std::exponential_distribution draw_gap(settings.rate_per_worker);
  std::vector<float> latencies;
  const Clock::time_point end = Clock::now() + settings.duration;
  for (Clock::time_point arrival = Clock::now(); arrival < end;) {
    std::this_thread::sleep_until(arrival);
    const Clock::time_point start = Clock::now();
    std::vector<Receipt> receipts;
    std::vector<Clock::time_point> arrivals;
    sql::Statement insertion{kInsertRows};
    for (; arrival <= start && receipts.size() < kMaxBatchSize;
         arrival += from_seconds(draw_gap(random))) {
      const std::size_t gateway = draw_gateway(random);
      advance_receipt(gateways[gateway], random);
      receipts.push_back(gateways[gateway]);
      arrivals.push_back(arrival);
      insertion.batch.push_back({sql::make_value(worker_index), sql::make_value(gateway),
                                 sql::make_value(receipts.back().sequences.begin),
                                 sql::make_value(2048), sql::make_value(random())});
    }
    commit_batch(store, connection, claim_writer.get(), receipts, std::move(insertion));
    const Clock::time_point now = Clock::now();
    for (const Clock::time_point time : arrivals) {
      latencies.push_back(std::chrono::duration<float, std::milli>(now - time).count());
    }
    if (receipts.size() < kMaxBatchSize) {
      std::this_thread::sleep_until(start + sql::kCommitInterval);
    }
  }
  if (claim_writer) {
    claim_writer->close([] { return false; });
  }
  return latencies;
}

void run_benchmark(std::span<const std::string> arguments) {
  if (arguments.size() != 5 || (arguments[1] != "log" && arguments[1] != "none")) {
    throw std::runtime_error(kUsage);
  }
  const Settings settings{arguments[1] == "log", std::stod(arguments[3]) / kWorkerCount,
                          from_seconds(std::stod(arguments[4]))};
  std::vector<std::shared_ptr<ReceiptStore>> stores(std::stoul(arguments[2]));
  for (auto& store : stores) {
    store = get_value(postgres::open_receipt_store({arguments[0]}));
  }
  const Clock::time_point start = Clock::now();
  std::vector<std::future<std::vector<float>>> workers;
  for (std::size_t index = 0; index < stores.size() * kWorkerCount; ++index) {
    auto& store = dynamic_cast<sql::ConsumerStore&>(*stores[index / kWorkerCount]);
    workers.push_back(std::async(std::launch::async, run_worker, std::ref(store), index, settings));
  }
  std::ranges::for_each(workers, [](const auto& worker) { worker.wait(); });
  const double seconds = to_seconds(Clock::now() - start);
  std::vector<float> latencies;
  for (auto& worker : workers) {
    std::ranges::copy(worker.get(), std::back_inserter(latencies));
  }
  const auto find_percentile = [&](std::size_t percent) {
    const auto element = latencies.begin() + std::ssize(latencies) * percent / 100;
    std::ranges::nth_element(latencies, element);
    return *element;
  };
  fmt::print(R"({{"rows": {}, "seconds": {}, "p50_ms": {}, "p99_ms": {}}})"
             "\n",
             latencies.size(), seconds, find_percentile(50), find_percentile(99));
}

}  // namespace
}  // namespace pullwire

int main(int argument_count, char** arguments) {
  return pullwire::run_main(pullwire::run_benchmark, argument_count, arguments);
}
