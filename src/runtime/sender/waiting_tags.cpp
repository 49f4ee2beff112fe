// WaitingTags, and the methods of SenderRuntime that apply its TagOrder.
#include "runtime/sender/waiting_tags.hpp"

#include <fmt/core.h>

#include "runtime/inherited_endpoint.hpp"
#include "runtime/sender/sender_runtime.hpp"

namespace pullwire {

bool WaitingTags::reserve_tag(std::uint64_t tag) const {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->reserve_tag(connection_index_, tag); });
}

void WaitingTags::release_tag(std::uint64_t tag) const {
  call_unless_inherited(*runtime_, [&] { runtime_->release_tag(connection_index_, tag); });
}

bool SenderRuntime::reserve_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept {
  const Result<bool> is_reserved = tag_order_.reserve_tag(connection_index, tag);
  return is_reserved && *is_reserved;
}

void SenderRuntime::release_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept {
  if (tag_order_.release_tag(connection_index, tag)) {
    Lock lock(mutex_);
    wake_blocked_tags();
    notify_application(lock);
  }
}

RecoveredTags SenderRuntime::collect_recovered_tags(std::uint32_t first_index,
                                                    RecoveredTags tags) const {
  for (std::uint32_t index = first_index; index < core_.count_connections(); ++index) {
    const MessageLedger& ledger = core_.get_outbox().get_ledger(index);
    const std::optional<std::uint64_t> tag = ledger.get_recovered_state().last_stored_tag;
    if (ledger.get_priority() == Priority::normal && tag >= tags.last_normal_tag) {
      tags.last_normal_tag = tag;
      tags.normal_passed_tag = ledger.get_recovered_passed_tag();
    } else if (ledger.get_priority() == Priority::high && tag >= tags.last_high_tag) {
      tags.last_high_tag = tag;
      tags.high_passed_tag = ledger.get_recovered_passed_tag();
    }
  }
  return tags;
}

Result<MessageId> SenderRuntime::send_in_tag_order(std::uint32_t connection_index,
                                                   const SendOptions& options,
                                                   const std::function<Result<MessageId>()>& send) {
  const Result<bool> is_reserved = tag_order_.reserve_tag(connection_index, options.tag);
  if (!is_reserved) {
    return is_reserved.error();
  }
  Result<MessageId> id = MessageId();
  try {
    id = send();
  } catch (const std::bad_alloc&) {
    if (*is_reserved) {
      release_tag(connection_index, options.tag);
    }
    throw;
  }
  const bool has_timed_out = !id && id.error().code == ErrorCode::timeout;
  if (has_timed_out || (!id && id.error().code == ErrorCode::would_block)) {
    tag_order_.mark_refused(connection_index, options.tag, options.priority);
  }
  if (*is_reserved && has_timed_out) {
    retain_tag(connection_index, options.tag);
  } else if (*is_reserved) {
    release_tag(connection_index, options.tag);
  }
  return id;
}

void SenderRuntime::retain_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept {
  const std::lock_guard lock(mutex_);
  const Instant expiry_time = read_clock() + get_turn_retention_time();
  tag_order_.retain_tag(connection_index, tag, expiry_time);
  tag_expiry_time_ = std::min(tag_expiry_time_, expiry_time);
  if (state_ == State::open) {
    poll_time_ = std::min(poll_time_, expiry_time);
    advance_timer();
  }
}

void SenderRuntime::release_expired_tags(Instant now) {
  if (now >= tag_expiry_time_) {
    tag_expiry_time_ = tag_order_.release_expired_tags(now);
    wake_blocked_tags();
  }
  poll_time_ = std::min(poll_time_, tag_expiry_time_);
}

Status SenderRuntime::wait_for_lower_tags(Lock& lock, const Destination& destination,
                                          std::optional<Instant> deadline) {
  const auto find_blocking_tag = [&] {
    return tag_order_.find_blocking_tag(destination.origin_index, destination.tag);
  };
  std::optional<std::uint64_t> tag = find_blocking_tag();
  if (tag) {
    // The call with the lower tag may be behind this one in the queue for space.
    end_other_turns(destination);
    end_turn(destination.connection_index);
  }
  for (; tag && state_ == State::open; tag = find_blocking_tag()) {
    if (!deadline || read_clock() >= *deadline) {
      connections_[destination.connection_index].waits_for_tag |= !deadline;
      return Error{deadline ? ErrorCode::timeout : ErrorCode::would_block,
                   fmt::format("{}tag {} waits for the message with the lower tag {}",
                               deadline ? "timed out: " : "", destination.tag, *tag)};
    }
    progress_condition_.wait_until(lock, *deadline);
  }
  return {};
}

void SenderRuntime::store_passed_tags(Instant now, std::uint32_t connection_index,
                                      const PassedTags& tags, bool keeps_stored_tags) {
  const auto store_tag = [&](std::uint64_t index, std::optional<std::uint64_t> tag) {
    MessageLedger& ledger = core_.get_outbox().get_ledger(static_cast<std::uint32_t>(index));
    if (!keeps_stored_tags ||
        ledger.get_passed_tag().value_or(UINT64_MAX) > tag.value_or(UINT64_MAX)) {
      ledger.store_passed_tag(now, tag);
    }
  };
  if (const auto lane_index = core_.find_urgent_lane(connection_index)) {
    store_tag(*lane_index, tags.high_tag);
  }
  if (tags.normal_tag || tags.had_normal_tag) {
    const auto [begin, end] = tag_order_.get_connection_indexes(connection_index);
    for (std::uint64_t index = begin; index < end; ++index) {
      if (connections_[index].priority == Priority::normal) {
        store_tag(index, tags.normal_tag);
      }
    }
  }
}

void SenderRuntime::withdraw_tag(std::uint32_t connection_index, std::uint64_t tag) {
  OutboxScheduler& outbox = core_.get_outbox();
  const Priority priority = connections_[connection_index].priority;
  // An urgent lane that was opened by its first message is outside the indexes of its series.
  std::uint32_t origin_index = connection_index;
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connections_[index].priority == Priority::normal &&
        core_.find_urgent_lane(index) == connection_index) {
      origin_index = index;
    }
  }
  const Interval series_indexes = tag_order_.get_connection_indexes(origin_index);
  std::uint64_t stored_tag = 0;
  std::uint64_t stored_own_tag = 0;
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    const std::uint64_t last_tag = outbox.get_ledger(index).get_last_stored_tag().value_or(0);
    stored_tag = std::max(stored_tag, last_tag);
    if (index == connection_index ||
        (connections_[index].priority == priority && index >= series_indexes.begin &&
         index < series_indexes.end)) {
      stored_own_tag = std::max(stored_own_tag, last_tag);
    }
  }
  if (tag > stored_own_tag) {
    store_passed_tags(read_clock(), origin_index,
                      tag_order_.mark_withdrawn(origin_index, tag, priority), false);
  }
  tag_order_.forget_unstored_tags(stored_tag);
}

void SenderRuntime::wake_blocked_tags() {
  if (!tag_order_.take_blocked_flag()) {
    return;
  }
  progress_condition_.notify_all();
  for (ConnectionState& connection : connections_) {
    if (std::exchange(connection.waits_for_tag, false)) {
      connection.expects_writable = true;
      publish_event({.kind = EventKind::writable,
                     .peer_name = connection.name,
                     .priority = connection.priority});
    }
  }
}

Result<MessageId> SenderRuntime::accept_message(Instant now, const Destination& destination,
                                                SharedPayload payload, const SendOptions& options,
                                                std::uint32_t saved_size) {
  const PassedTags passed_tags =
      tag_order_.accept_tag(destination.origin_index, options.tag, options.priority);
  // A crash may keep any prefix of the records, so a tag is set early, and raised or cleared late.
  store_passed_tags(now, destination.origin_index, passed_tags, true);
  auto id = core_.submit_message(now, destination.connection_index, std::move(payload), options,
                                 saved_size);
  store_passed_tags(now, destination.origin_index, passed_tags, false);
  wake_blocked_tags();
  return id;
}

}  // namespace pullwire
