#include <thread>

#include "lab/load/claim_database.hpp"
#include "lab/load/identities.hpp"
#include "lab/load/pullwire_transport.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kRejectionCode = 1;
constexpr std::string_view kRejectionReason = "selected by reject_fraction";
/// Large, so that one transaction of the shared store covers a whole backlog.
constexpr std::size_t kMaxBatchSize = 4096;

struct HeldMessage {
  Message message;
  HandOver hand_over;
};

struct Stores {
  std::shared_ptr<ReceiptStore> receipts;
  /// Set with `standby`: the application then commits each receipt itself.
  std::optional<ClaimDatabase> database;
};

class PullwireAggregator final : public AggregatorTransport {
 public:
  PullwireAggregator(AggregatorApplication& application, Receiver receiver,
                     std::optional<ClaimDatabase> database, LogCallback log)
      : application_(application),
        receiver_(std::move(receiver)),
        database_(std::move(database)),
        log_(std::move(log)),
        queue_(application.get_model()),
        thread_([this](const std::stop_token& stop) { run_until(stop); }) {}

  AggregatorSample take_sample() override {
    const ReceiverStatistics statistics = receiver_.get_statistics();
    return {statistics.peak_unconsumed_bytes, statistics.socket_drops};
  }

 private:
  void run_until(const std::stop_token& stop) {
    const RunContext& context = application_.get_context();
    while (!stop.stop_requested()) {
      auto batch = receiver_.receive_batch(application_.get_wait_timeout(queue_), kMaxBatchSize);
      const Duration handed = context.get_time();
      for (Message& message : batch) {
        const auto hand_over =
            application_.record_hand_over(handed, parse_gateway_name(message.sender_name()),
                                          message.tag(), message.payload(), message.redelivered());
        if (hand_over) {
          queue_.push_message({std::move(message), *hand_over}, hand_over->key, handed);
        } else {
          message.consume();
        }
      }
      settle_ready_messages(context.get_time());
      for (const pullwire::Event& event : receiver_.poll_events()) {
        // The ledger is outside the transport's state, so it has lost nothing.
        if (event.kind == pullwire::EventKind::receipts_lost) {
          receiver_.acknowledge_lost_receipts(event.peer_name);
        }
      }
    }
  }

  void settle_ready_messages(Duration now) {
    while (auto held = queue_.pop_message(now)) {
      if (held->hand_over.decision == Decision::release) {
        held->message.release();
      } else if (database_) {
        uncommitted_.push_back(*std::move(held));
      } else if (held->hand_over.decision == Decision::reject) {
        application_.record_settlement(held->hand_over);
        held->message.reject(kRejectionCode, kRejectionReason);
      } else {
        application_.record_settlement(held->hand_over);
        consumed_.push_back(std::move(held->message));
      }
    }
    Message::consume_all(consumed_);
    consumed_.clear();
    if (database_ && !uncommitted_.empty()) {
      commit_messages(*database_);
    }
  }

  /// Settles the messages whose claim commits, and releases the others.
  void commit_messages(ClaimDatabase& database) {
    std::vector<ReceiptClaim> claims;
    claims.reserve(uncommitted_.size());
    for (const auto& [message, hand_over] : uncommitted_) {
      claims.push_back({hand_over.decision == Decision::reject
                            ? message.make_rejection_receipt(kRejectionCode, kRejectionReason)
                            : message.make_receipt(),
                        message.epoch()});
    }
    const auto results = database.commit_claims(claims, [this](std::size_t index) {
      application_.record_settlement(uncommitted_[index].hand_over);
    });
    if (!results) {
      log_(LogLevel::warning, results.error().message);
    }
    for (std::size_t index = 0; results && index < claims.size(); ++index) {
      if ((*results)[index] == ClaimResult::granted) {
        uncommitted_[index].message.settle_committed(claims[index].receipt);
      }
    }
    uncommitted_.clear();
  }

  AggregatorApplication& application_;
  Receiver receiver_;
  std::optional<ClaimDatabase> database_;
  LogCallback log_;
  ConsumerQueue<HeldMessage> queue_;
  std::vector<Message> consumed_;
  std::vector<HeldMessage> uncommitted_;
  std::jthread thread_;
};

Result<Stores> open_stores(const Scenario& scenario, const AggregatorLaunch& launch) {
  if (!scenario.durable && !scenario.aggregators.standby) {
    return Stores{ReceiptStore::in_memory()};
  }
  const auto directory =
      get_aggregator_state_directory(launch.common.state_directory, launch.aggregator);
  if (const Status created = create_directory_tree(directory); !created) {
    return created.error();
  }
  const auto database_path = directory / "receipts.sqlite";
  auto receipts = scenario.aggregators.standby ? sqlite::open_receipt_store(database_path)
                                               : ReceiptStore::in_directory(directory);
  if (!receipts) {
    return receipts.error();
  }
  if (!scenario.aggregators.standby) {
    return Stores{*std::move(receipts)};
  }
  auto database = ClaimDatabase::open(database_path);
  if (!database) {
    return database.error();
  }
  return Stores{*std::move(receipts), *std::move(database)};
}

}  // namespace

Result<std::unique_ptr<AggregatorTransport>> open_pullwire_aggregator(
    AggregatorApplication& application, const AggregatorLaunch& launch) {
  const RunContext& context = application.get_context();
  const AggregatorSpec& spec = context.get_scenario().aggregators;
  const std::string name = get_aggregator_name(launch.aggregator, launch.is_standby);
  auto credentials = context.load_credentials(name);
  if (!credentials) {
    return credentials.error();
  }
  auto stores = open_stores(context.get_scenario(), launch);
  if (!stores) {
    return stores.error();
  }
  ReceiverOptions options{.credentials = *std::move(credentials),
                          .listen = {launch.listen},
                          .memory_budget = spec.memory_budget_bytes,
                          .receipts = stores->receipts,
                          .max_message_size = context.get_workload().get_max_size(),
                          .standing_credit = launch.standing_credit,
                          .io_threads = launch.io_threads,
                          .log = context.make_logger(name)};
  spec.apply_link_options(options);
  auto receiver = Receiver::open(std::move(options));
  if (!receiver) {
    return receiver.error();
  }
  return {std::make_unique<PullwireAggregator>(
      application, *std::move(receiver), std::move(stores->database), context.make_logger(name))};
}

}  // namespace pullwire::lab
