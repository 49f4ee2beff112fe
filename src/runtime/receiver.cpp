#include "pullwire/receiver.hpp"

#include "crypto/peer_name.hpp"
#include "runtime/receiver_runtime.hpp"

namespace pullwire {
namespace {

void set_paused(ReceiverRuntime& runtime, bool is_paused) {
  // The only error is `closed`, and a closed receiver admits nothing either way.
  static_cast<void>(runtime.update_core([is_paused](ReceiverCore& core) {
    core.set_paused(is_paused);
    return Status();
  }));
}

}  // namespace

Result<Receiver> Receiver::open(ReceiverOptions options) {
  auto runtime = ReceiverRuntime::open(std::move(options));
  if (!runtime) {
    return runtime.error();
  }
  return Receiver(std::move(*runtime));
}

Receiver::Receiver(std::unique_ptr<ReceiverRuntime> runtime) : runtime_(std::move(runtime)) {}
Receiver::Receiver(Receiver&&) noexcept = default;
Receiver& Receiver::operator=(Receiver&&) noexcept = default;
Receiver::~Receiver() = default;

std::vector<std::string> Receiver::get_addresses() const {
  return runtime_->get_addresses();
}

std::vector<Message> Receiver::receive_batch(Duration timeout, std::size_t max_count) {
  const auto& inbox = runtime_->get_inbox();
  DeliveryList deliveries = inbox->wait_for_deliveries(make_deadline(timeout), max_count, true);
  std::vector<Message> messages;
  messages.reserve(deliveries.size());
  for (auto& delivery : deliveries) {
    messages.emplace_back(std::move(delivery), inbox);
  }
  return messages;
}

std::optional<Message> Receiver::receive(Duration timeout) {
  const auto& inbox = runtime_->get_inbox();
  DeliveryList deliveries = inbox->wait_for_deliveries(make_deadline(timeout), 1, false);
  if (deliveries.empty()) {
    return std::nullopt;
  }
  return Message(std::move(deliveries.front()), inbox);
}

std::vector<Event> Receiver::poll_events() {
  return runtime_->poll_events();
}

int Receiver::get_descriptor() const {
  return runtime_->get_inbox()->observe_descriptor();
}

void Receiver::acknowledge_lost_receipts(const std::string& sender_name) {
  runtime_->acknowledge_reports(sender_name, EventKind::receipts_lost);
}

void Receiver::acknowledge_outbox_behind(const std::string& sender_name) {
  runtime_->acknowledge_reports(sender_name, EventKind::outbox_behind);
}

void Receiver::disconnect_sender(const std::string& sender_name) {
  runtime_->disconnect_sender(sender_name,
                              {ErrorCode::closed, "the receiving application has disconnected it"});
}

Status Receiver::set_sender_policy(const std::string& sender_name, const SenderPolicy& policy) {
  return runtime_->update_core([&](ReceiverCore& /*core*/) {
    Status status = validate_peer_name(sender_name);
    if (status) {
      status = ReceiverCore::validate_policy(policy);
    }
    if (status) {
      runtime_->get_shard_thread(sender_name).inspect_shard([&](ReceiverShard& shard, Instant now) {
        shard.set_sender_policy(now, sender_name, policy);
      });
    }
    return status;
  });
}

Status Receiver::set_link_rate(std::uint64_t link_rate) {
  return runtime_->update_core([&](ReceiverCore& core) { return core.set_link_rate(link_rate); });
}

Status Receiver::set_memory_budget(std::uint64_t memory_budget) {
  return runtime_->update_core(
      [&](ReceiverCore& core) { return core.set_memory_budget(memory_budget); });
}

void Receiver::pause() {
  set_paused(*runtime_, true);
}

void Receiver::resume() {
  set_paused(*runtime_, false);
}

Status Receiver::set_credentials(Credentials credentials) {
  return runtime_->set_credentials(std::move(credentials));
}

ReceiverStatistics Receiver::get_statistics(bool include_connections) const {
  return runtime_->get_statistics(include_connections);
}

Status Receiver::close(Duration timeout) {
  return runtime_->close(timeout);
}

}  // namespace pullwire
