#include "pullwire/receiver.hpp"

#include "crypto/peer_name.hpp"
#include "runtime/inherited_endpoint.hpp"
#include "runtime/receiver/receiver_runtime.hpp"

namespace pullwire {
namespace {

// A failed allocation ends the process: the call may already have taken a message or an event.
template <typename Call>
auto call_runtime(const ReceiverRuntime& runtime, Call&& call) noexcept {
  return call_unless_inherited(runtime, std::forward<Call>(call));
}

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

Receiver& Receiver::operator=(Receiver&& other) noexcept {
  Receiver replaced(std::move(other));
  runtime_.swap(replaced.runtime_);
  return *this;
}

Receiver::~Receiver() {
  if (runtime_ && runtime_->is_inherited()) {
    std::ignore = runtime_.release();
  }
}

std::vector<std::string> Receiver::get_addresses() const {
  return runtime_->get_addresses();
}

std::vector<Message> Receiver::receive_batch(Duration timeout, std::size_t max_count) {
  return call_runtime(*runtime_, [&] {
    const auto& inbox = runtime_->get_inbox();
    return make_messages(
        inbox->wait_for_deliveries(make_deadline(timeout), {.max_count = max_count}, true), inbox);
  });
}

std::optional<Message> Receiver::receive(Duration timeout) {
  return call_runtime(*runtime_, [&]() -> std::optional<Message> {
    const auto& inbox = runtime_->get_inbox();
    DeliveryList deliveries =
        inbox->wait_for_deliveries(make_deadline(timeout), {.max_count = 1}, false);
    if (deliveries.empty()) {
      return std::nullopt;
    }
    return Message(std::move(deliveries.front()), inbox);
  });
}

std::vector<Event> Receiver::poll_events() {
  return call_runtime(*runtime_, [&] { return runtime_->poll_events(); });
}

void Receiver::publish_event(Event event) {
  std::vector<Event> events{std::move(event)};
  runtime_->get_inbox()->publish_events(events);
}

int Receiver::get_descriptor() const {
  return runtime_->is_inherited() ? -1 : runtime_->get_inbox()->observe_descriptor();
}

void Receiver::acknowledge_lost_receipts(const std::string& sender_name) {
  call_runtime(*runtime_,
               [&] { runtime_->acknowledge_reports(sender_name, EventKind::receipts_lost); });
}

void Receiver::acknowledge_outbox_behind(const std::string& sender_name) {
  call_runtime(*runtime_,
               [&] { runtime_->acknowledge_reports(sender_name, EventKind::outbox_behind); });
}

void Receiver::disconnect_sender(const std::string& sender_name) {
  call_runtime(*runtime_, [&] {
    runtime_->disconnect_sender(
        sender_name, {ErrorCode::closed, "the receiving application has disconnected it"});
  });
}

Status Receiver::set_sender_policy(const std::string& sender_name, const SenderPolicy& policy) {
  return call_runtime(*runtime_, [&] {
    return runtime_->update_core([&](ReceiverCore& /*core*/) {
      Status status = validate_peer_name(sender_name);
      if (status) {
        status = ReceiverCore::validate_policy(policy);
      }
      if (status) {
        runtime_->get_shard_thread(sender_name)
            .inspect_shard([&](ReceiverShard& shard, Instant now) {
              shard.set_sender_policy(now, sender_name, policy);
            });
      }
      return status;
    });
  });
}

Status Receiver::set_link_rate(std::uint64_t link_rate) {
  return call_runtime(*runtime_, [&] {
    return runtime_->update_core([&](ReceiverCore& core) { return core.set_link_rate(link_rate); });
  });
}

Status Receiver::set_memory_budget(std::uint64_t memory_budget) {
  return call_runtime(*runtime_, [&] {
    return runtime_->update_core(
        [&](ReceiverCore& core) { return core.set_memory_budget(memory_budget); });
  });
}

void Receiver::pause() {
  call_runtime(*runtime_, [&] { set_paused(*runtime_, true); });
}

void Receiver::resume() {
  call_runtime(*runtime_, [&] { set_paused(*runtime_, false); });
}

Status Receiver::set_credentials(Credentials credentials) {
  return call_runtime(*runtime_, [&] { return runtime_->set_credentials(std::move(credentials)); });
}

ReceiverStatistics Receiver::get_statistics(bool include_connections) const {
  return call_runtime(*runtime_, [&] { return runtime_->get_statistics(include_connections); });
}

Status Receiver::close(Duration timeout) {
  return call_runtime(*runtime_, [&] { return runtime_->close(timeout); });
}

}  // namespace pullwire
