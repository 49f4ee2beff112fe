// Measures the receipt stores and the transactional consumer, in one process on loopback.
// benchmarks/receipts.py starts a PostgreSQL server and runs the cases that need one.
#include <fmt/format.h>
#include <libpq-fe.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "crypto/certificate_authority.hpp"
#include "crypto/system_random.hpp"
#include "pullwire/postgres.hpp"
#include "pullwire/pullwire.hpp"
#include "pullwire/sqlite.hpp"
#include "store/receipts/store_requests.hpp"
#include "wire/protocol_limits.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

using Clock = std::chrono::steady_clock;
using Arguments = std::span<const std::string>;

constexpr const char* kUsage = R"(usage: pullwire-receipt-benchmark CASE ARGUMENT...
  load SECONDS GATEWAYS RATE FAILING_ROWS DATABASE...  One aggregator for each DATABASE
  starts COUNT STORE OUTBOX_DIRECTORY                  Starts of one sender name
  takeover STORE                                       Attaches of 600 connections
  writes STORE                                         Writes for 600 connections
STORE is memory, directory:PATH, sqlite:PATH or postgres:CONNECTION_STRING.
)";
constexpr std::uint64_t kFailingTag = UINT32_MAX;
constexpr std::size_t kConnectionCount = 600;
constexpr Duration kTimeout = 60s;

void require_true(bool condition, std::string_view message) {
  if (!condition) {
    throw std::runtime_error(std::string(message));
  }
}

template <typename T>
T get_value(Result<T> result) {
  require_true(static_cast<bool>(result), result ? "" : result.error().message);
  return std::move(*result);
}

Credentials issue_credentials(const std::string& name) {
  static const auto authority = get_value(CertificateAuthority::generate_root("authority"));
  return get_value(authority.issue_credentials(name));
}

std::shared_ptr<ReceiptStore> open_store(const std::string& text) {
  const std::string location = text.substr(text.find(':') + 1);
  if (text.starts_with("directory:")) {
    return get_value(ReceiptStore::in_directory(location));
  }
  if (text.starts_with("sqlite:")) {
    return get_value(sqlite::open_receipt_store(location));
  }
  require_true(text == "memory" || text.starts_with("postgres:"), kUsage);
  return text == "memory" ? ReceiptStore::in_memory()
                          : get_value(postgres::open_receipt_store({location}));
}

double measure_ms(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

std::string describe_percentiles(std::vector<double> samples) {
  std::ranges::sort(samples);
  return samples.empty() ? "no samples"
                         : fmt::format("p50 {:.2f} ms, p99 {:.2f} ms", samples[samples.size() / 2],
                                       samples[samples.size() * 99 / 100]);
}

double read_resident_mib() {
  std::array<double, 2> page_counts{};
  std::ifstream("/proc/self/statm") >> page_counts[0] >> page_counts[1];
  return page_counts[1] * ::getpagesize() / 1_MiB;
}

Status insert_messages(sql::Transaction& transaction, std::span<const Message* const> messages) {
  for (const Message* message : messages) {
    transaction.execute("INSERT INTO ledger VALUES ($1, $2, $3)", message->sender_name(),
                        message->tag(), message->payload());
  }
  return {};
}

/// Sends 4 KiB batches at Poisson times, each to a random aggregator.
struct Gateway {
  Gateway(const std::string& name, std::vector<Consumer>& aggregators)
      : sender(get_value(Sender::open(
            {.credentials = issue_credentials(name), .outbox = Outbox::in_memory()}))) {
    for (Consumer& aggregator : aggregators) {
      connections.push_back(get_value(sender.connect(
          {fmt::format("agg{}", connections.size()), aggregator.get_receiver().get_addresses()})));
    }
  }

  void send_batches(Clock::time_point end, double rate, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const std::vector<std::byte> payload(4_KiB);
    std::vector<Clock::time_point> send_times;
    for (auto due = Clock::now(); due < end || latencies.size() < send_times.size();) {
      require_true(Clock::now() < end + kTimeout, "a batch has no outcome");
      if (due < end && due <= Clock::now()) {
        get_value(connections[random() % connections.size()].send(
            payload, {.tag = send_times.size()}, kTimeout));
        send_times.push_back(due);
        due += Duration(std::llround(std::exponential_distribution(rate)(random) * 1e9));
      }
      for (Completion& completion :
           sender.poll_completions(due < end ? due - Clock::now() : 10ms)) {
        require_true(completion.outcome() == Outcome::delivered, "a batch was not delivered");
        latencies.push_back(measure_ms(send_times[completion.tag()]));
        completion.acknowledge();
      }
      disconnect_count +=
          std::ranges::count(sender.poll_events(), EventKind::disconnected, &Event::kind);
    }
  }

  Sender sender;
  std::vector<Connection> connections;
  std::vector<double> latencies;
  std::ptrdiff_t disconnect_count = 0;
};

void measure_load(Arguments arguments) {
  std::atomic<int> failure_count = 0;
  std::vector<Consumer> aggregators;
  for (const std::string& database : arguments.subspan(4)) {
    aggregators.push_back(get_value(postgres::open_consumer(
        {database},
        {.receiver = {.credentials = issue_credentials(fmt::format("agg{}", aggregators.size())),
                      .listen = {"127.0.0.1:0"},
                      .io_threads = 1},
         .schema = {fmt::format("CREATE TABLE IF NOT EXISTS ledger (sender_name TEXT, "
                                "tag BIGINT CHECK (tag <> {}), payload BYTEA)",
                                kFailingTag)},
         .apply = insert_messages,
         .handle_failure = [&](const Message&, const Error&) { ++failure_count; }})));
  }
  std::vector<Gateway> gateways;
  while (gateways.size() < std::stoul(arguments[1])) {
    gateways.emplace_back(fmt::format("gw{}", gateways.size()), aggregators);
  }
  // This gateway has a backlog behind its failing row.
  Gateway stuck("stuck", aggregators);
  std::this_thread::sleep_for(1s);
  for (std::uint64_t index = 0; arguments[3] != "0" && index < 100; ++index) {
    get_value(stuck.connections[0].try_send(std::vector<std::byte>(4_KiB),
                                            {.tag = index == 0 ? kFailingTag : index}));
  }
  const std::clock_t cpu_start = std::clock();
  const Clock::time_point end = Clock::now() + std::chrono::seconds(std::stoi(arguments[0]));
  std::vector<std::jthread> threads;
  for (Gateway& gateway : gateways) {
    threads.emplace_back(&Gateway::send_batches, &gateway, end, std::stod(arguments[2]),
                         threads.size());
  }
  std::this_thread::sleep_until(end);
  threads.clear();
  std::vector<double> latencies;
  std::ptrdiff_t disconnect_count = 0;
  for (const Gateway& gateway : gateways) {
    latencies.insert(latencies.end(), gateway.latencies.begin(), gateway.latencies.end());
    disconnect_count += gateway.disconnect_count;
  }
  fmt::print("{} batches, {}, {} disconnects, {} failures, process CPU {:.3f} s\n",
             latencies.size(), describe_percentiles(latencies), disconnect_count,
             failure_count.load(), static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC);
}

std::vector<Completion> collect_completions(Sender& sender, std::size_t count) {
  std::vector<Completion> completions;
  for (const auto deadline = Clock::now() + kTimeout; completions.size() < count;) {
    require_true(Clock::now() < deadline, "a message has no outcome");
    std::ranges::move(sender.poll_completions(10ms), std::back_inserter(completions));
  }
  return completions;
}

/// Sends two messages, of which the application rejects the second, and returns the milliseconds
/// until both have an outcome.
double run_start(const SenderOptions& options, const Receiver& receiver,
                 const std::function<void()>& handle_stored) {
  Sender sender = get_value(Sender::open(options));
  const Clock::time_point start_time = Clock::now();
  Connection connection = get_value(sender.connect({"agg", receiver.get_addresses()}));
  for (const std::uint64_t tag : {0, 1}) {
    get_value(connection.send(std::vector<std::byte>(10), {.tag = tag}, kTimeout));
  }
  handle_stored();
  std::ranges::for_each(collect_completions(sender, 2), &Completion::acknowledge);
  const double time = measure_ms(start_time);
  require_true(static_cast<bool>(sender.close(kTimeout)), "the sender did not close");
  return time;
}

/// Four outboxes of one sender name start in turn, just below the receiver's quota.
void measure_starts(Arguments arguments) {
  constexpr std::size_t kOutboxCount = 4;
  constexpr Duration kStartInterval = kOutboxCount * 10ms;
  Receiver receiver = get_value(Receiver::open({.credentials = issue_credentials("agg"),
                                                .listen = {"127.0.0.1:0"},
                                                .receipts = open_store(arguments[1]),
                                                .io_threads = 1}));
  std::atomic<std::uint64_t> message_count = 0;
  const auto settle_messages = [&](const std::stop_token& token) {
    for (; !token.stop_requested(); receiver.poll_events()) {
      for (Message& message : receiver.receive_batch(100ms)) {
        ++message_count;
        message.tag() == 0 ? message.consume() : message.reject(7, "reason");
      }
    }
  };
  const std::filesystem::path directory = arguments[2];
  const Credentials credentials = issue_credentials("gw");
  const auto make_options = [&](const std::string& path, const std::string& name) {
    return SenderOptions{.credentials = credentials,
                         .outbox = Outbox::in_directory(directory / path, name)};
  };
  std::jthread application;
  run_start(make_options("0", "0"), receiver, [&] {
    std::filesystem::copy(directory / "0", directory / "backup");
    application = std::jthread(settle_messages);
  });
  for (int part = 0; part < 10; ++part) {
    std::vector<double> times(std::stoull(arguments[0]) / 10);
    std::vector<std::jthread> threads;
    while (threads.size() < kOutboxCount) {
      threads.emplace_back([&, first_index = threads.size()] {
        const std::string name = fmt::to_string(first_index);
        Clock::time_point due = Clock::now();
        for (std::size_t index = first_index; index < times.size(); index += kOutboxCount) {
          std::this_thread::sleep_until(due = std::max(due + kStartInterval, Clock::now() - 1s));
          times[index] = run_start(make_options(name, name), receiver, [] {});
        }
      });
    }
    threads.clear();
    fmt::print("{} starts: until both outcomes {}; RSS {:.1f} MiB\n", message_count / 2,
               describe_percentiles(times), read_resident_mib());
    std::fflush(stdout);
  }
  message_count = 0;
  Sender sender = get_value(Sender::open(make_options("backup", "0")));
  get_value(sender.connect({"agg", receiver.get_addresses()}));
  for (const Completion& completion : collect_completions(sender, 2)) {
    fmt::print("the first start's backup: tag {} {}, {} hand-overs\n", completion.tag(),
               to_string(completion.outcome()), message_count.load());
  }
}

/// Calls the store as a receiver does.
class StoreClient {
 public:
  explicit StoreClient(const std::string& store) : store_(open_store(store)) {
    while (attaches_.size() < kConnectionCount) {
      attaches_.push_back({.key = {fmt::format("gw{}.example", attaches_.size()), "outbox", "agg"},
                           .request = {.streams = {{draw_stream_id(random_), {0, kMaxCounter}}}},
                           .is_only_receiver = true});
    }
    attach_all();
  }

  void attach_all() {
    for (AttachOperation& attach : attaches_) {
      ++attach.request.attach_number;
      attach.random_id = random_.draw_value<UniqueId>();
    }
    const auto results = get_value(attach_connections(*store_, attaches_));
    for (std::size_t index = 0; index < results.size(); ++index) {
      attaches_[index].own_ownership = get_value(results[index]).ownership;
    }
  }

  /// Writes one receipt for each of `count` connections from `first_index`.
  void write_sequence(std::uint64_t sequence, std::size_t first_index, std::size_t count) {
    std::vector<WriteOperation> writes;
    writes.reserve(count);
    for (const AttachOperation& attach : std::span(attaches_).subspan(first_index, count)) {
      writes.push_back({attach.key,
                        attach.own_ownership.value(),
                        {{.stream_id = attach.request.streams[0].stream_id,
                          .min_watermark = sequence,
                          .entries = {{{{sequence, sequence + 1}}, sequence}}}}});
    }
    require_true(std::ranges::none_of(get_value(write_receipts(*store_, writes)),
                                      [](const WriteResult& result) {
                                        return result.is_fenced || result.is_blocked;
                                      }),
                 "a write was fenced or blocked");
  }

  ReceiptClaim make_claim(std::size_t index) const {
    const AttachOperation& attach = attaches_[index];
    const Ownership ownership = attach.own_ownership.value();
    return {{attach.key.sender_name,
             attach.key.outbox_name,
             attach.key.connection_name,
             ownership,
             attach.request.streams[0].stream_id,
             0,
             0,
             0,
             {0, 1}},
            ownership.epoch};
  }

 private:
  std::shared_ptr<ReceiptStore> store_;
  SystemRandom random_;
  std::vector<AttachOperation> attaches_;
};

/// With PostgreSQL, also from an owner that was paused in four transactions with 160 locks.
void measure_takeovers(const std::string& store) {
  StoreClient client(store);
  for (const std::size_t paused_count : {0, 4}) {
    std::vector<double> times;
    while (times.size() < 11 && (paused_count == 0 || store.starts_with("postgres:"))) {
      std::vector<std::unique_ptr<PGconn, decltype(&PQfinish)>> paused;
      while (paused.size() < paused_count) {
        std::vector<ReceiptClaim> claims;
        while (claims.size() < 40) {
          claims.push_back(client.make_claim(claims.size() * 15 + paused.size()));
        }
        paused.emplace_back(PQconnectdb(store.substr(store.find(':') + 1).c_str()), PQfinish);
        PQclear(PQexec(paused.back().get(), "BEGIN"));
        get_value(postgres::claim_receipts(paused.back().get(), claims));
      }
      std::this_thread::sleep_for(250ms);
      const Clock::time_point start = Clock::now();
      client.attach_all();
      times.push_back(measure_ms(start));
    }
    fmt::print("{} paused transactions: {}\n", paused_count, describe_percentiles(times));
  }
}

void measure_writes(const std::string& store) {
  StoreClient client(store);
  const std::uint64_t round_count = store == "memory" ? 2000 : 20;
  std::uint64_t first_sequence = 0;
  for (const std::size_t thread_count : {1, 4}) {
    const auto write_rounds = [&](std::size_t thread_index) {
      constexpr std::size_t kBatchSize = 30;
      for (std::uint64_t round = 0; round < round_count; ++round) {
        for (std::size_t index = thread_index * kBatchSize; index < kConnectionCount;
             index += thread_count * kBatchSize) {
          client.write_sequence(first_sequence + round, index, kBatchSize);
        }
      }
    };
    const Clock::time_point start = Clock::now();
    const std::clock_t cpu_start = std::clock();
    std::vector<std::jthread> threads;
    while (threads.size() < thread_count) {
      threads.emplace_back(write_rounds, threads.size());
    }
    threads.clear();
    const auto write_count = static_cast<double>(round_count * kConnectionCount);
    fmt::print("{} threads: {:.3f} us for each write, {:.3f} us of CPU\n", thread_count,
               1e3 * measure_ms(start) / write_count,
               1e6 * static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC / write_count);
    first_sequence += round_count;
  }
}

void run_case(const std::string& name, Arguments arguments) {
  if (name == "load" && arguments.size() >= 5) {
    measure_load(arguments);
  } else if (name == "starts" && arguments.size() == 3) {
    measure_starts(arguments);
  } else {
    require_true((name == "takeover" || name == "writes") && arguments.size() == 1, kUsage);
    (name == "takeover" ? measure_takeovers : measure_writes)(arguments[0]);
  }
}

}  // namespace
}  // namespace pullwire

int main(int argc, char** argv) {
  try {
    pullwire::require_true(argc > 2, pullwire::kUsage);
    pullwire::run_case(argv[1], std::vector<std::string>(argv + 2, argv + argc));
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return EXIT_FAILURE;
  }
}
