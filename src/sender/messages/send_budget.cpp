#include "sender/messages/send_budget.hpp"

#include <fmt/core.h>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// Returns the part of `Outbox::max_size` that only urgent lanes use. It is reserved from the
/// start, because the first high message may find a backlog.
std::uint64_t get_urgent_reserve(const OutboxSpace& space) {
  const std::uint64_t size = std::min<std::uint64_t>(1_MiB, space.max_size / 16);
  // A smaller one could hold no message.
  return size >= kMinMessageCharge ? size : 0;
}

}  // namespace

void SendBudget::add_message(std::uint64_t size) {
  ++message_count_;
  window_charge_ += get_message_charge(size);
}

void SendBudget::remove_message(std::uint64_t size) {
  --message_count_;
  window_charge_ -= get_message_charge(size);
}

void SendBudget::add_outcome(std::uint64_t sequence, std::uint64_t reply_size) {
  outcome_charge_ += get_message_charge(reply_size);
  if (reply_size > kMinMessageCharge) {
    large_outcome_charges_[sequence] = reply_size;
  }
}

void SendBudget::remove_outcome(std::uint64_t sequence) {
  const auto large = large_outcome_charges_.extract(sequence);
  outcome_charge_ -= large ? large.mapped() : kMinMessageCharge;
}

std::uint64_t SendBudget::get_free_count() const {
  return kMaxPendingMessages - message_count_;
}

bool SendBudget::has_window_room(std::uint64_t size, Scope scope) const {
  // A recovered message may be larger than `send_buffer`.
  return (get_message_charge(size) <= get_free_charge(scope) || get_used_charge(scope) == 0) &&
         get_free_count() != 0;
}

std::uint64_t SendBudget::get_unstored_charge() const {
  return context_.outbox.get_progress(connection_index_).unstored_charge;
}

std::uint64_t SendBudget::get_outbox_size() const {
  return context_.outbox_space.usage + context_.outbox.get_unstored_charge();
}

std::uint64_t SendBudget::get_outbox_share() const {
  const OutboxSpace& space = context_.outbox_space;
  return std::min(send_buffer_,
                  (space.max_size - get_urgent_reserve(space)) / space.connection_count);
}

SendBudget::Limit SendBudget::find_exceeded_limit(std::uint64_t size) const {
  if (!context_.is_durable) {
    return has_window_room(size)   ? Limit::none
           : get_free_count() == 0 ? Limit::message_count
                                   : Limit::send_buffer;
  }
  const std::uint64_t charge = get_message_charge(size);
  if (unstored_count_ >= std::max(kMaxPendingMessages, send_buffer_ / kMinMessageCharge)) {
    return Limit::message_count;
  }
  if (get_unstored_charge() + outcome_charge_ + charge > send_buffer_) {
    return Limit::send_buffer;
  }
  // No write passes an earlier one, or `last_stored_tag` would not cover all earlier messages. An
  // urgent message therefore waits for this much.
  if (context_.has_urgent_lane && priority_ == Priority::normal &&
      context_.outbox.get_unstored_normal_charge() >= context_.outbox.get_request_limit()) {
    return Limit::write_size;
  }
  // The backlog of one connection leaves a share to each of the others.
  const OutboxSpace& space = context_.outbox_space;
  const std::uint64_t share = get_outbox_share();
  const std::uint64_t own_usage = outbox_usage_ + get_unstored_charge();
  const std::uint64_t urgent_reserve = get_urgent_reserve(space);
  const std::uint64_t other_shares =
      own_usage == 0 || own_usage + charge <= share ? 0 : space.total_share - share;
  // A message of up to `max_size` bytes must fit into an empty outbox.
  const bool may_use_reserve = get_outbox_size() == 0 || (priority_ == Priority::high &&
                                                          own_usage + charge <= urgent_reserve);
  const std::uint64_t reserved_size = may_use_reserve ? 0 : other_shares + urgent_reserve;
  return get_outbox_size() + charge + reserved_size <= std::max(space.max_size, kMinMessageCharge)
             ? Limit::none
             : Limit::outbox_size;
}

Status SendBudget::check_acceptance(std::uint64_t size) {
  const Limit limit = find_exceeded_limit(size);
  if (limit == Limit::none) {
    return {};
  }
  context_.outbox_space.blocked_count += blocked_size_ ? 0 : 1;
  blocked_size_ = std::min(size, blocked_size_.value_or(size));
  if (limit == Limit::message_count) {
    return Error{
        ErrorCode::would_block,
        fmt::format("the connection has reached its limit of {} messages without an outcome",
                    kMaxPendingMessages)};
  }
  if (limit == Limit::outbox_size) {
    return Error{ErrorCode::would_block,
                 fmt::format("the outbox holds {} bytes, and its max_size is {}", get_outbox_size(),
                             context_.outbox_space.max_size)};
  }
  if (limit == Limit::write_size) {
    return Error{ErrorCode::would_block,
                 fmt::format("{} bytes with normal priority are waiting for the outbox's sync",
                             context_.outbox.get_unstored_normal_charge())};
  }
  const std::uint64_t message_charge = context_.is_durable ? get_unstored_charge() : window_charge_;
  return Error{ErrorCode::would_block, fmt::format("the send buffer holds {} of {} bytes",
                                                   message_charge + outcome_charge_, send_buffer_)};
}

bool SendBudget::take_writable_flag() {
  if (!blocked_size_ || find_exceeded_limit(*blocked_size_) != Limit::none) {
    return false;
  }
  blocked_size_.reset();
  --context_.outbox_space.blocked_count;
  return true;
}

}  // namespace pullwire
