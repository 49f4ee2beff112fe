// Measures PostgreSQL's CPU time for each attach, drain and checkout of a group, without gateways.
#include <fmt/format.h>

#include <fstream>

#include "benchmark_support.hpp"
#include "claim_writer.hpp"
#include "crypto/system_random.hpp"
#include "pullwire/postgres.hpp"
#include "store/fleet/member_rows.hpp"

namespace pullwire {
namespace {

constexpr const char* kUsage = "usage: pullwire-attach-benchmark DATABASE SERVER_PID BATCH_SIZE";
constexpr std::size_t kLaneCount = 8;
constexpr std::size_t kConnectionCount = 256;
/// With the commits' size, a worker's unfolded entries after 1 s at 20,000 messages/s.
constexpr int kCommitCount = 80;

/// Omits the server's processes that have ended.
double read_server_cpu_us(const std::string& server_id) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", server_id));
  double total_ns = 0;
  for (std::string child_id; children >> child_id;) {
    double running_ns = 0;
    std::ifstream("/proc/" + child_id + "/schedstat") >> running_ns;
    total_ns += running_ns;
  }
  return total_ns / 1000;
}

struct Lane {
  AttachOperation operation;
  Receipt receipt;
};

Lane make_lane(std::size_t index, SystemRandom& random) {
  const ConnectionKey key{fmt::format("gateway{}.example", index / kLaneCount), "main",
                          fmt::format("ledger/{}", index % kLaneCount)};
  const auto stream_id = random.draw_value<StreamId>();
  return {{.key = key,
           .request = {.group_name = "ledger",
                       .instance_id = random.draw_value<UniqueId>(),
                       .is_first_attach = true,
                       .has_durable_outbox = true,
                       .streams = {{stream_id, {0, kMaxCounter}}},
                       .member_list_digest = 0},
           .is_transactional = true},
          {.sender_name = key.sender_name,
           .outbox_name = key.outbox_name,
           .connection_name = key.connection_name,
           .stream_id = stream_id}};
}

/// Has one worker.
class Member {
 public:
  explicit Member(const std::string& database)
      : store_(std::dynamic_pointer_cast<sql::ConsumerStore>(
            get_value(postgres::open_receipt_store({database})))) {}

  void attach_lanes(std::span<Lane> lanes) {
    std::vector<AttachOperation> operations;
    for (Lane& lane : lanes) {
      AttachRequest& request = lane.operation.request;
      ++request.attach_number;
      request.confirmed.insert({0, lane.receipt.sequences.end});
      lane.operation.random_id = random_.draw_value<UniqueId>();
      operations.push_back(lane.operation);
      request.is_first_attach = false;
    }
    auto results = get_value(attach_with_members(*store_, operations)).attaches;
    for (std::size_t index = 0; index < lanes.size(); ++index) {
      lanes[index].receipt.ownership = get_value(std::move(results[index])).ownership;
      lanes[index].operation.request.owner_token = lanes[index].receipt.ownership.owner_token;
    }
  }

  void drain_lanes(std::span<Lane> lanes) {
    std::vector<WriteOperation> operations;
    for (const Lane& lane : lanes) {
      operations.push_back({.key = lane.operation.key,
                            .ownership = lane.receipt.ownership,
                            .drained_sequences = IntervalSet()});
    }
    get_value(write_receipts(*store_, operations));
  }

  /// Commits the next message of each of `lanes`.
  void commit_messages(std::span<Lane> lanes) {
    std::vector<Receipt> receipts;
    for (Lane& lane : lanes) {
      const std::uint64_t sequence = lane.receipt.sequences.end;
      lane.receipt.sequences = {sequence, sequence + 1};
      lane.receipt.completed_sequence = sequence;
      lane.receipt.tag = sequence;
      receipts.push_back(lane.receipt);
    }
    while (true) {
      sql::WorkerTransaction rows(*store_, this, *worker_.connection, worker_.marker);
      if (std::ranges::count(get_value(claim_writer_->claim_receipts(rows, receipts)),
                             ClaimResult::granted) != std::ssize(receipts)) {
        throw std::runtime_error("a claim was not granted");
      }
      rows.end_apply(false);
      rows.queue_commit();
      if (rows.run_statements()) {
        claim_writer_->handle_commit();
        return;
      }
      std::ignore = rows.roll_back_apply();
      claim_writer_->handle_failed_claims();
    }
  }

 private:
  SystemRandom random_;
  std::shared_ptr<sql::ConsumerStore> store_;
  sql::WorkerConnection worker_ = get_value(store_->open_worker_connection());
  std::unique_ptr<sql::ClaimWriter> claim_writer_ = sql::create_claim_writer(*store_);
};

void run_benchmark(std::span<const std::string> arguments) {
  if (arguments.size() != 3 || std::stoul(arguments[2]) == 0) {
    throw std::runtime_error(kUsage);
  }
  const std::size_t batch_size = std::stoul(arguments[2]);
  SystemRandom random;
  // The second half stays with the first member, and shares each of its batches.
  std::vector<Lane> lanes;
  for (std::size_t index = 0; index < 2 * kConnectionCount; ++index) {
    lanes.push_back(make_lane(index, random));
  }
  const std::span moved = std::span(lanes).first(kConnectionCount);
  const std::span staying = std::span(lanes).last(kConnectionCount);
  Member first(arguments[0]);
  Member second(arguments[0]);
  const auto measure_step = [&](std::string_view name, const auto& run_step) {
    const double start_us = read_server_cpu_us(arguments[1]);
    for (std::size_t begin = 0; begin < kConnectionCount; begin += batch_size) {
      run_step(moved.subspan(begin, std::min(batch_size, kConnectionCount - begin)));
    }
    fmt::print("{} {:.0f}; ", name,
               (read_server_cpu_us(arguments[1]) - start_us) / kConnectionCount);
  };
  const auto fill_log = [](Member& member, std::span<Lane> own_lanes) {
    for (int count = 0; count < kCommitCount; ++count) {
      member.commit_messages(own_lanes);
    }
  };
  first.attach_lanes(staying);
  measure_step("first attach", [&](std::span<Lane> batch) { first.attach_lanes(batch); });
  first.commit_messages(lanes);
  fill_log(first, moved);
  measure_step("commit", [&](std::span<Lane>) { first.commit_messages(staying); });
  measure_step("drain and commit", [&](std::span<Lane> batch) {
    first.drain_lanes(batch);
    first.commit_messages(staying);
  });
  measure_step("attach after drain", [&](std::span<Lane> batch) { second.attach_lanes(batch); });
  measure_step("checkout and commit", [&](std::span<Lane> batch) {
    second.commit_messages({moved.begin(), batch.end()});
  });
  fill_log(second, moved);
  measure_step("takeover", [&](std::span<Lane> batch) { first.attach_lanes(batch); });
  fmt::print("in us for each connection\n");
}

}  // namespace
}  // namespace pullwire

int main(int argument_count, char** arguments) {
  return pullwire::run_main(pullwire::run_benchmark, argument_count, arguments);
}
