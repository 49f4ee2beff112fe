#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "pullwire/receiver.hpp"
#include "runtime/inbox.hpp"

namespace pullwire {

Message::Message(std::unique_ptr<Delivery> delivery, std::shared_ptr<Inbox> inbox)
    : delivery_(std::move(delivery)), inbox_(std::move(inbox)) {}

Message::Message(Message&&) noexcept = default;

Message& Message::operator=(Message&& other) noexcept {
  if (this != &other) {
    release();
    delivery_ = std::move(other.delivery_);
    inbox_ = std::move(other.inbox_);
  }
  return *this;
}

Message::~Message() {
  release();
}

std::span<const std::byte> Message::payload() const {
  // The hardware prefetcher needs about this much before it has found the stream.
  constexpr std::size_t kPrefetchSize = 2048;
  const std::span<const std::byte> bytes = get_delivery().payload.get_bytes();
  prefetch_objects(bytes.data(), std::min(bytes.size(), kPrefetchSize));
  return bytes;
}

SharedPayload Message::share_payload() const {
  return {payload(), delivery_->payload.share_ownership()};
}

const MessageId& Message::id() const {
  return get_delivery().id;
}

const std::string& Message::sender_name() const {
  return get_delivery().source->key.sender_name;
}

std::uint64_t Message::tag() const {
  return get_delivery().tag;
}

bool Message::redelivered() const {
  return get_delivery().is_redelivered;
}

std::uint64_t Message::epoch() const {
  return get_delivery().source->ownership.epoch;
}

std::uint32_t Message::delivery_count() const {
  return get_delivery().retry.delivery_count;
}

const std::string& Message::connection_name() const {
  return get_delivery().source->key.connection_name;
}

bool Message::ordered() const {
  return get_delivery().is_ordered;
}

void Message::consume() {
  if (delivery_) {
    delivery_->settle(Settlement::needs_receipt, Verdict::consumed);
    return_delivery();
  }
}

void Message::reject(std::uint32_t code, std::string_view reason) {
  if (delivery_) {
    delivery_->settle(Settlement::needs_receipt, Verdict::rejected, code, reason);
    return_delivery();
  }
}

void Message::release() {
  if (delivery_) {
    inbox_->release_delivery(std::move(delivery_), std::nullopt);
  }
}

void Message::release(Duration delay) {
  if (delivery_) {
    inbox_->release_delivery(std::move(delivery_), delay);
  }
}

void Message::consume_all(std::span<Message> messages) {
  DeliveryList deliveries;
  deliveries.reserve(messages.size());
  while (!messages.empty()) {
    Inbox* inbox = messages.front().inbox_.get();
    for (; !messages.empty() && messages.front().inbox_.get() == inbox;
         messages = messages.subspan(1)) {
      if (auto& delivery = messages.front().delivery_) {
        delivery->settle(Settlement::needs_receipt, Verdict::consumed);
        deliveries.push_back(std::move(delivery));
      }
    }
    if (!deliveries.empty()) {
      inbox->return_deliveries(deliveries);
      deliveries.clear();
    }
  }
}

Receipt Message::make_receipt() const {
  return get_delivery().make_receipt(Verdict::consumed);
}

Receipt Message::make_rejection_receipt(std::uint32_t code, std::string_view reason) const {
  return get_delivery().make_receipt(Verdict::rejected, code, reason);
}

bool Message::settle_committed(const Receipt& receipt) {
  if (!delivery_ || !delivery_->settle_committed(receipt)) {
    return false;
  }
  return_delivery();
  return true;
}

Delivery& Message::get_delivery() const {
  PW_CHECK(delivery_ != nullptr && "the message was already settled");
  return *delivery_;
}

void Message::return_delivery() {
  std::unique_ptr<Delivery> delivery = std::move(delivery_);
  inbox_->return_deliveries({&delivery, 1});
}

}  // namespace pullwire
