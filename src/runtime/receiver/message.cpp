#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "pullwire/receiver.hpp"
#include "runtime/os/system.hpp"
#include "runtime/receiver/inbox.hpp"

namespace pullwire {
namespace {

// Calls `settle` unless the message is settled or belongs to the parent of a `fork`. A failed
// allocation ends the process, as the message would be neither settled nor held.
template <typename Settle>
void settle_delivery(std::unique_ptr<Delivery>& delivery, const std::shared_ptr<Inbox>& inbox,
                     Settle settle) noexcept {
  if (delivery && inbox->is_inherited()) {
    delivery.reset();
  } else if (delivery) {
    settle();
  }
}

}  // namespace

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
  const std::span<const std::byte> bytes = get_delivery().get_payload();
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

std::vector<Header> Message::headers() const {
  return get_delivery().get_headers();
}

bool Message::redelivered() const {
  return get_delivery().is_redelivered;
}

void Message::set_redelivered() {
  get_delivery().is_redelivered = true;
}

bool Message::is_cancelled() const {
  return !inbox_->is_inherited() && get_delivery().has_pending_cancellation();
}

bool Message::is_revoked() const {
  return get_delivery().generation < get_delivery().source->authorized_generation;
}

bool Message::is_expired() const {
  const Instant drop_time = get_delivery().drop_time;
  return drop_time != kNever && (read_clock() + read_suspended_time() >= drop_time ||
                                 get_delivery().has_stale_drop_time());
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

Priority Message::priority() const {
  return get_delivery().source->priority;
}

bool Message::ordered() const {
  return get_delivery().is_ordered;
}

void Message::consume() {
  settle_delivery(delivery_, inbox_, [&] {
    delivery_->settle(Settlement::needs_receipt, Verdict::consumed);
    return_delivery();
  });
}

Status Message::consume_with_reply(std::string_view reply) {
  Status status = validate_reply(reply);
  if (status && delivery_) {
    delivery_->reply = reply;
    consume();
  }
  return status;
}

void Message::reject(std::uint32_t code, std::string_view reason) {
  settle_delivery(delivery_, inbox_, [&] {
    delivery_->settle(Settlement::needs_receipt, Verdict::rejected, code, reason);
    return_delivery();
  });
}

void Message::release() {
  settle_delivery(delivery_, inbox_,
                  [&] { inbox_->release_delivery(std::move(delivery_), std::nullopt); });
}

void Message::release(Duration delay) {
  settle_delivery(delivery_, inbox_,
                  [&] { inbox_->release_delivery(std::move(delivery_), delay); });
}

void Message::consume_all(std::span<Message> messages) {
  DeliveryList deliveries;
  deliveries.reserve(messages.size());
  while (!messages.empty()) {
    Inbox* inbox = messages.front().inbox_.get();
    for (; !messages.empty() && messages.front().inbox_.get() == inbox;
         messages = messages.subspan(1)) {
      auto& delivery = messages.front().delivery_;
      settle_delivery(delivery, messages.front().inbox_, [&] {
        delivery->settle(Settlement::needs_receipt, Verdict::consumed);
        deliveries.push_back(std::move(delivery));
      });
    }
    if (!deliveries.empty()) {
      [&]() noexcept { inbox->return_deliveries(deliveries); }();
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
  bool is_settled = false;
  settle_delivery(delivery_, inbox_, [&] {
    is_settled = delivery_->settle_committed(receipt);
    if (is_settled) {
      return_delivery();
    }
  });
  return is_settled;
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
