// Group, and the methods of Sender and SenderRuntime that concern it.
#include "pullwire/group.hpp"

#include <fmt/core.h>

#include "runtime/fleet.hpp"
#include "runtime/inherited_endpoint.hpp"
#include "runtime/sender/sender_runtime.hpp"
#include "sender/connection/connection_group.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxMemberCount = 64;

Status validate_options(const GroupOptions& options) {
  if (Status status = validate_group_name(options.name, options.lane_count != 0); !status) {
    return status;
  }
  if (options.members.empty() || options.members.size() > kMaxMemberCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("members has {} entries; expected 1 to {}", options.members.size(),
                             kMaxMemberCount)};
  }
  if (options.lane_count > kMaxLaneCount) {
    return Error{ErrorCode::invalid_argument, fmt::format("lane_count is {}; expected 0 to {}",
                                                          options.lane_count, kMaxLaneCount)};
  }
  return {};
}

}  // namespace

Result<GroupLayout> SenderRuntime::connect_group(const GroupOptions& options) noexcept {
  if (const Status status = validate_options(options); !status) {
    return status.error();
  }
  GroupConfig config{
      .name = options.name, .send_buffer = options.send_buffer, .lane_count = options.lane_count};
  for (const ReceiverAddress& member : options.members) {
    Result<ResolvedReceiver> parsed = parse_receiver_address(member);
    if (!parsed) {
      return parsed.error();
    }
    config.members.push_back(std::move(*parsed));
  }
  Lock lock(mutex_);
  if (state_ != State::open) {
    return Error{ErrorCode::closed, "the sender is closed"};
  }
  const Instant now = read_clock();
  Result<GroupLayout> layout = core_.add_group(now, config);
  if (!layout) {
    return layout;
  }
  if (has_increasing_tags_) {
    layout->last_stored_tag = RecoveredTags{layout->last_stored_tag, layout->last_high_priority_tag,
                                            layout->normal_passed_tag, layout->high_passed_tag}
                                  .find_resume_tag();
  }
  register_connections(now);
  finish_update(lock);
  return layout;
}

Result<SenderRuntime::Destination> SenderRuntime::choose_connection(
    std::uint32_t group_index, std::uint32_t first_index, const SendOptions& options,
    std::optional<Instant> deadline) noexcept {
  Lock lock(mutex_);
  ConnectionGroup& group = core_.get_group(group_index);
  if (!options.key) {
    const auto member_index = group.find_shortest_queue([](std::size_t) { return true; });
    return Destination{static_cast<std::uint32_t>(first_index + member_index.value_or(0)), &group,
                       first_index,
                       static_cast<std::uint32_t>(first_index + group.count_members())};
  }
  const auto index = static_cast<std::uint32_t>(first_index + group.find_member(*options.key));
  while (state_ == State::open && options.ordered && !group.check_key_order(*options.key)) {
    if (!deadline || read_clock() >= *deadline) {
      connections_[index].expects_writable |= !deadline;
      return Error{deadline ? ErrorCode::timeout : ErrorCode::would_block,
                   fmt::format("key {} has moved to '{}', and waits for the recovered messages of "
                               "its former connection",
                               *options.key, connections_[index].name)};
    }
    progress_condition_.wait_until(lock, *deadline);
  }
  return Destination{index};
}

bool SenderRuntime::try_change_member(Destination& destination, std::uint64_t size,
                                      bool expects_writable) {
  if (destination.group == nullptr) {
    return false;
  }
  const Instant now = read_clock();
  const auto member_index = destination.group->find_shortest_queue([&](std::size_t offset) {
    const auto index = static_cast<std::uint32_t>(destination.first_index + offset);
    return core_.check_capacity(index, size) &&
           connections_[index].turns.find_turn_time(now) <= now;
  });
  if (member_index) {
    destination.connection_index =
        static_cast<std::uint32_t>(destination.first_index + *member_index);
    return true;
  }
  for (std::uint32_t index = destination.first_index; index < destination.end_index; ++index) {
    connections_[index].expects_writable |= expects_writable;
  }
  return false;
}

Result<MessageId> SenderRuntime::send_to_group(std::uint32_t group_index, std::uint32_t first_index,
                                               Payload payload, SendOptions options,
                                               std::optional<Duration> timeout) {
  options.ordered = options.ordered && options.key.has_value();
  if (options.priority != Priority::normal) {
    return send_message(first_index, std::move(payload), options, timeout);
  }
  const auto deadline = timeout ? std::optional(make_deadline(*timeout)) : std::nullopt;
  const auto send = [&]() -> Result<MessageId> {
    Result<Destination> destination =
        choose_connection(group_index, first_index, options, deadline);
    if (!destination) {
      return destination.error();
    }
    destination->origin_index = first_index;
    if (deadline && *deadline != kNever) {
      timeout = std::max(Duration(), *deadline - read_clock());
    }
    return send_to_destination(*destination, std::move(payload), options, timeout);
  };
  return send_in_tag_order(first_index, options, std::cref(send));
}

Result<Group> Sender::connect_group(const GroupOptions& options) {
  return call_unless_inherited(*runtime_, [&]() -> Result<Group> {
    const Result<GroupLayout> layout = runtime_->connect_group(options);
    if (!layout) {
      return layout.error();
    }
    std::vector<Connection> connections;
    for (std::uint32_t offset = 0; offset < layout->connection_names.size(); ++offset) {
      connections.emplace_back(layout->first_connection_index + offset, runtime_);
    }
    return Group(layout->group_index, std::move(connections), layout->last_stored_tag,
                 layout->last_high_priority_tag, runtime_);
  });
}

Group::Group(std::uint32_t index, std::vector<Connection> connections,
             std::optional<std::uint64_t> last_stored_tag,
             std::optional<std::uint64_t> last_high_priority_tag,
             std::shared_ptr<SenderRuntime> runtime)
    : index_(index),
      connections_(std::move(connections)),
      last_stored_tag_(last_stored_tag),
      last_high_priority_tag_(last_high_priority_tag),
      runtime_(std::move(runtime)) {}

Result<MessageId> Group::send(std::span<const std::byte> payload, const SendOptions& options,
                              Duration timeout) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_to_group(index_, connections_[0].queue_index_, payload, options, timeout);
  });
}

Result<MessageId> Group::send(SharedPayload payload, const SendOptions& options, Duration timeout) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_to_group(index_, connections_[0].queue_index_, std::move(payload),
                                   options, timeout);
  });
}

Result<MessageId> Group::try_send(std::span<const std::byte> payload, const SendOptions& options) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_to_group(index_, connections_[0].queue_index_, payload, options,
                                   std::nullopt);
  });
}

Result<MessageId> Group::try_send(SharedPayload payload, const SendOptions& options) {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->send_to_group(index_, connections_[0].queue_index_, std::move(payload),
                                   options, std::nullopt);
  });
}

std::size_t Group::get_member_index(std::uint64_t key) const {
  return call_unless_inherited(*runtime_, [&] {
    return runtime_->inspect_core(
        [&](const SenderCore& core) { return core.get_group(index_).find_member(key); });
  });
}

Status Group::flush(Duration timeout) {
  const Instant deadline = make_deadline(timeout);
  return call_unless_inherited(*runtime_, [&] {
    FlushTargets targets;
    for (const Connection& connection : connections_) {
      std::ranges::copy(runtime_->begin_flush(connection.queue_index_).next_sequences,
                        std::back_inserter(targets.next_sequences));
    }
    return runtime_->finish_flush(targets, deadline);
  });
}

}  // namespace pullwire
