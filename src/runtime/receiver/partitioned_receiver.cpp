#include "runtime/receiver/partitioned_receiver.hpp"

#include "runtime/receiver/receiver_runtime.hpp"

namespace pullwire {

Result<PartitionedReceiver> PartitionedReceiver::open(ReceiverOptions options,
                                                      std::uint32_t partition_count) {
  auto runtime = ReceiverRuntime::open(std::move(options), partition_count);
  if (!runtime) {
    return runtime.error();
  }
  return PartitionedReceiver(Receiver(std::move(*runtime)));
}

std::optional<std::vector<Message>> PartitionedReceiver::receive_batch(
    std::uint32_t partition_index, Duration timeout, std::size_t max_count,
    const SenderBatchLimits& sender_limits) {
  const auto& inbox = receiver_.runtime_->get_inbox();
  DeliveryList deliveries = inbox->wait_for_deliveries(
      make_deadline(timeout),
      {.max_count = max_count, .partition_index = partition_index, .sender_limits = &sender_limits},
      false);
  if (deliveries.empty() && inbox->is_stopped()) {
    return std::nullopt;
  }
  return make_messages(std::move(deliveries), inbox);
}

bool PartitionedReceiver::wait_for_event(Duration timeout) {
  return receiver_.runtime_->get_inbox()->wait_for_event(make_deadline(timeout));
}

bool PartitionedReceiver::dispatch_events(const std::function<bool(const Event&)>& handle_event) {
  return receiver_.runtime_->dispatch_events(handle_event);
}

void PartitionedReceiver::stop_deliveries() {
  receiver_.runtime_->get_inbox()->stop_deliveries();
}

}  // namespace pullwire
