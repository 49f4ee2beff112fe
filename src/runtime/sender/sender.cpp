#include "pullwire/sender.hpp"

#include "runtime/inherited_endpoint.hpp"
#include "runtime/sender/sender_runtime.hpp"

namespace pullwire {

Completion::Completion(Data data, std::shared_ptr<SenderRuntime> runtime)
    : data_(std::move(data)), runtime_(std::move(runtime)) {}

void Completion::acknowledge() {
  acknowledge_all({this, 1});
}

void Completion::acknowledge_all(std::span<Completion> completions) {
  while (!completions.empty()) {
    const std::shared_ptr<SenderRuntime> runtime = std::move(completions.front().runtime_);
    std::size_t count = 1;
    for (; count < completions.size() && completions[count].runtime_ == runtime; ++count) {
      completions[count].runtime_.reset();
    }
    if (runtime && !runtime->is_inherited()) {
      runtime->acknowledge_outcomes(completions.first(count));
    }
    completions = completions.subspan(count);
  }
}

Connection::Connection(std::uint32_t queue_index, std::shared_ptr<SenderRuntime> runtime)
    : index_(runtime->inspect_core(
          [&](const SenderCore& core) { return core.get_public_index(queue_index); })),
      queue_index_(queue_index),
      runtime_(std::move(runtime)) {}

Result<MessageId> Connection::send(std::span<const std::byte> payload, const SendOptions& options,
                                   Duration timeout) {
  return call_unless_inherited(
      *runtime_, [&] { return runtime_->send_message(queue_index_, payload, options, timeout); });
}

Result<MessageId> Connection::send(SharedPayload payload, const SendOptions& options,
                                   Duration timeout) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_message(queue_index_, std::move(payload), options, timeout);
  });
}

Result<MessageId> Connection::try_send(std::span<const std::byte> payload,
                                       const SendOptions& options) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_message(queue_index_, payload, options, std::nullopt);
  });
}

Result<MessageId> Connection::try_send(SharedPayload payload, const SendOptions& options) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_message(queue_index_, std::move(payload), options, std::nullopt);
  });
}

void Connection::announce(std::uint64_t size, Duration delay) {
  call_unless_inherited(*runtime_, [&] { runtime_->announce_message(queue_index_, size, delay); });
}

void Connection::set_input_backlog(const InputBacklog& backlog) {
  call_unless_inherited(*runtime_, [&] { runtime_->set_input_backlog(queue_index_, backlog); });
}

Status Connection::flush(Duration timeout) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->flush(queue_index_, timeout); });
}

RecoveredState Connection::get_recovered_state() const {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->get_recovered_state(queue_index_); });
}

std::optional<UniqueId> Connection::get_receipt_store_id() const {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->inspect_core(
        [&](const SenderCore& core) { return core.get_receipt_store_id(queue_index_); });
  });
}

Result<Sender> Sender::open(SenderOptions options) {
  auto runtime = SenderRuntime::open(std::move(options));
  if (!runtime) {
    return runtime.error();
  }
  return Sender(std::move(*runtime));
}

Sender::Sender(std::shared_ptr<SenderRuntime> runtime) : runtime_(std::move(runtime)) {}
Sender::Sender(Sender&&) noexcept = default;

Sender& Sender::operator=(Sender&& other) noexcept {
  Sender replaced(std::move(other));
  runtime_.swap(replaced.runtime_);
  return *this;
}

Sender::~Sender() {
  if (runtime_ && runtime_->is_inherited()) {
    // This reference is never dropped.
    std::ignore = std::make_unique<std::shared_ptr<SenderRuntime>>(std::move(runtime_)).release();
  } else if (runtime_) {
    runtime_->shut_down();
  }
}

Result<Connection> Sender::connect(const ConnectOptions& options) {
  return call_unless_inherited(*runtime_, [&]() -> Result<Connection> {
    const auto index = runtime_->connect(options);
    if (!index) {
      return index.error();
    }
    return Connection(*index, runtime_);
  });
}

std::vector<std::string> Sender::get_recovered_names() const {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->inspect_core(
        [](const SenderCore& core) { return core.get_outbox().get_recovered_names(); });
  });
}

Result<std::vector<OutboxEntry>> Sender::read_outbox(const std::string& name,
                                                     std::uint64_t first_sequence) const {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->read_outbox(name, first_sequence); });
}

Status Sender::remove_from_outbox(const std::string& name, std::uint64_t end_sequence,
                                  Duration timeout) {
  return call_unless_inherited(
      *runtime_, [&] { return runtime_->remove_from_outbox(name, end_sequence, timeout); });
}

Status Sender::cancel(const MessageId& id, Duration timeout) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->cancel_message(id, timeout); });
}

std::vector<Completion> Sender::poll_completions(Duration timeout) {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->wait_for_completions(timeout, runtime_); });
}

std::vector<Event> Sender::poll_events() {
  return call_unless_inherited(*runtime_, [&] { return runtime_->take_events(); });
}

void Sender::acknowledge_reports() {
  call_unless_inherited(*runtime_, [&] { runtime_->acknowledge_reports(); });
}

int Sender::get_descriptor() const {
  return runtime_->is_inherited() ? -1 : runtime_->observe_descriptor();
}

Status Sender::add_uplink(const Uplink& uplink) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->add_uplink(uplink); });
}

Status Sender::remove_uplink(const Uplink& uplink) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->remove_uplink(uplink); });
}

Status Sender::set_credentials(Credentials credentials) {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->set_credentials(std::move(credentials)); });
}

SenderStatistics Sender::get_statistics() const {
  return call_unless_inherited(*runtime_, [&] { return runtime_->get_statistics(); });
}

Status Sender::flush(Duration timeout) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->flush(std::nullopt, timeout); });
}

void Sender::release_outbox() {
  call_unless_inherited(*runtime_, [&] { runtime_->shut_down(); });
}

Status Sender::close(Duration timeout) {
  return call_unless_inherited(*runtime_, [&] { return runtime_->close(timeout); });
}

}  // namespace pullwire
