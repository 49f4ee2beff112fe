#include <thread>

#include "lab/load/flow_tags.hpp"
#include "lab/load/identities.hpp"
#include "lab/load/pullwire_transport.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::lab {
namespace {

constexpr std::size_t kMaxBatchSize = 4096;

struct HeldMessage {
  Message message;
  HandOver hand_over;
};

class PullwireAggregator final : public AggregatorTransport {
 public:
  PullwireAggregator(AggregatorApplication& application, Receiver receiver)
      : application_(application),
        receiver_(std::move(receiver)),
        queue_(application.get_model()),
        thread_([this](const std::stop_token& stop) { run_until(stop); }) {}

  AggregatorSample take_sample() override { return make_sample(receiver_.get_statistics()); }

  // The gateways send the messages again that a timeout leaves unsettled.
  void close(Duration timeout) override { std::ignore = receiver_.close(timeout); }

 private:
  void run_until(const std::stop_token& stop) {
    const RunContext& context = application_.get_context();
    while (!stop.stop_requested()) {
      auto batch = receiver_.receive_batch(application_.get_wait_timeout(queue_), kMaxBatchSize);
      const Duration handed = context.get_time();
      for (Message& message : batch) {
        const auto hand_over = application_.record_hand_over(
            handed, parse_gateway_name(message.sender_name()), get_message_index(message.tag()),
            message.payload(), message.redelivered(),
            parse_flow_name(context.get_scenario(), message.connection_name()));
        if (hand_over) {
          queue_.push_message({std::move(message), *hand_over}, hand_over->key, handed);
        } else {
          message.consume();
        }
      }
      settle_ready_messages(context.get_time());
      for (const pullwire::Event& event : receiver_.poll_events()) {
        acknowledge_lost_receipts(receiver_, event);
      }
    }
  }

  void settle_ready_messages(Duration now) {
    while (auto held = queue_.pop_message(now)) {
      if (held->hand_over.decision == Decision::release) {
        held->message.release();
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
  }

  AggregatorApplication& application_;
  Receiver receiver_;
  ConsumerQueue<HeldMessage> queue_;
  std::vector<Message> consumed_;
  std::jthread thread_;
};

Result<std::shared_ptr<ReceiptStore>> open_store(const Scenario& scenario,
                                                 const AggregatorLaunch& launch) {
  if (!scenario.durable) {
    return ReceiptStore::in_memory();
  }
  const auto directory =
      get_aggregator_state_directory(launch.common.state_directory, launch.aggregator);
  const Status created = create_directory_tree(directory);
  return created ? ReceiptStore::in_directory(directory) : created.error();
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
  ReceiverOptions options{.credentials = *std::move(credentials),
                          .listen = {launch.listen},
                          .memory_budget = spec.memory_budget_bytes,
                          .max_message_size = get_max_message_size(context),
                          .standing_credit = launch.standing_credit,
                          .io_threads = launch.io_threads,
                          .log = context.make_logger(name)};
  spec.apply_link_options(options);
  options.member.group_name = spec.lane_count != 0 ? kGroupName : "";
  if (spec.has_sql_store()) {
    return open_sql_aggregator(application, launch, std::move(options));
  }
  auto store = open_store(context.get_scenario(), launch);
  if (!store) {
    return store.error();
  }
  options.receipts = *std::move(store);
  auto receiver = Receiver::open(std::move(options));
  if (!receiver) {
    return receiver.error();
  }
  return {std::make_unique<PullwireAggregator>(application, *std::move(receiver))};
}

}  // namespace pullwire::lab
