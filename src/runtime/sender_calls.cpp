// The methods of SenderRuntime that run on application threads.
#include <fmt/core.h>

#include "runtime/options.hpp"
#include "runtime/sender_runtime.hpp"

namespace pullwire {
namespace {

Error make_closed_error() {
  return {ErrorCode::closed, "the sender is closed"};
}

}  // namespace

Status SenderRuntime::update_if_open(const std::function<Status(Instant)>& change) {
  Lock lock(mutex_);
  if (state_ != State::open) {
    return make_closed_error();
  }
  Status status = change(read_clock());
  finish_update(lock);
  return status;
}

Result<std::uint32_t> SenderRuntime::connect(const ConnectOptions& options) {
  auto parsed = parse_connect_options(options);
  if (!parsed) {
    return parsed.error();
  }
  Lock lock(mutex_);
  if (state_ != State::open) {
    return make_closed_error();
  }
  const Instant now = read_clock();
  auto index = core_.add_connection(now, parsed->config);
  if (index) {
    connections_.push_back({.name = options.name});
    resolver_.add_connection(parsed->endpoints);
    // The handshake's public-key work is left to the I/O thread.
    has_new_connection_ = true;
    poll_time_ = now;
    advance_timer();
  }
  return index;
}

Result<MessageId> SenderRuntime::send_message(std::uint32_t connection_index, Payload payload,
                                              const SendOptions& options,
                                              std::optional<Duration> timeout) {
  const auto deadline = timeout ? std::optional(make_deadline(*timeout)) : std::nullopt;
  Lock lock(mutex_);
  if (const auto* bytes = std::get_if<std::span<const std::byte>>(&payload)) {
    if (const Status status = wait_for_capacity(lock, connection_index, bytes->size(), deadline);
        !status) {
      return status.error();
    }
    lock.unlock();
    payload = payload_pool_.copy_payload(*bytes);
    lock.lock();
  }
  auto& shared = std::get<SharedPayload>(payload);
  if (const Status status =
          wait_for_capacity(lock, connection_index, shared.bytes.size(), deadline);
      !status) {
    return status.error();
  }
  auto id = core_.submit_message(read_clock(), connection_index, std::move(shared), options);
  finish_update(lock);
  if (id && is_durable_ && timeout) {
    if (const Status status = wait_until_stored(connection_index, id->sequence); !status) {
      return status.error();
    }
  }
  return id;
}

Status SenderRuntime::wait_for_capacity(Lock& lock, std::uint32_t connection_index,
                                        std::uint64_t size, std::optional<Instant> deadline) {
  while (state_ == State::open) {
    Status status = core_.check_capacity(connection_index, size);
    if (status || status.error().code != ErrorCode::would_block) {
      return status;
    }
    if (!deadline) {
      connections_[connection_index].expects_writable = true;
      return status;
    }
    if (read_clock() >= *deadline) {
      return Error{ErrorCode::timeout, "timed out: " + status.error().message};
    }
    progress_condition_.wait_until(lock, *deadline);
  }
  return make_closed_error();
}

Status SenderRuntime::wait_until_stored(std::uint32_t connection_index, std::uint64_t sequence) {
  const auto is_stored = [&] {
    return core_.get_progress(connection_index).stored_sequence > sequence;
  };
  Lock lock(mutex_);
  progress_condition_.wait(lock, [&] { return is_stored() || state_ >= State::closed; });
  if (!is_stored()) {
    return Error{ErrorCode::closed, "the sender was closed before the outbox stored the message"};
  }
  return {};
}

void SenderRuntime::announce_message(std::uint32_t connection_index, std::uint64_t size,
                                     Duration delay) {
  // An announcement is a hint, so a closed sender just ignores it.
  static_cast<void>(update_if_open([&](Instant now) {
    core_.announce_message(now, connection_index, size, std::clamp<Duration>(delay, 0s, 1h));
    return Status();
  }));
}

void SenderRuntime::acknowledge_outcome(std::uint32_t connection_index, std::uint64_t sequence) {
  Lock lock(mutex_);
  if (state_ == State::shut_down) {
    return;
  }
  const Instant now = read_clock();
  core_.acknowledge_outcome(now, connection_index, sequence);
  has_progress_ = true;
  if (is_durable_) {
    finish_update(lock);
  } else {
    // Without an outbox record to schedule, nothing but a `writable` event can follow.
    collect_output(now);
    notify_application(lock);
  }
}

Status SenderRuntime::flush(std::optional<std::uint32_t> connection_index, Duration timeout,
                            bool is_closing) {
  const Instant deadline = make_deadline(timeout);
  Lock lock(mutex_);
  std::vector<std::pair<std::uint32_t, std::uint64_t>> targets;
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connection_index.value_or(index) == index) {
      targets.emplace_back(index, core_.get_progress(index).next_sequence);
    }
  }
  for (const auto& [index, next_sequence] : targets) {
    while (core_.get_progress(index).completed_sequence < next_sequence) {
      if (state_ >= State::closed) {
        return make_closed_error();
      }
      const Instant limit = is_closing ? drain_deadline_ : deadline;
      if (read_clock() >= limit) {
        return Error{ErrorCode::timeout,
                     fmt::format("a message for '{}' has no outcome", connections_[index].name)};
      }
      progress_condition_.wait_until(lock, limit);
    }
  }
  return {};
}

std::vector<Completion::Data> SenderRuntime::wait_for_completions(Duration timeout) {
  const Instant deadline = make_deadline(timeout);
  Lock lock(mutex_);
  while (!has_output() && read_clock() < deadline) {
    if (is_application_polling_ || is_io_thread_busy_ || !poller_.supports_application_wait()) {
      output_condition_.wait_until(lock, deadline);
    } else {
      run_io_once(lock, deadline);
      if (std::exchange(has_progress_, false)) {
        progress_condition_.notify_all();
      }
    }
  }
  events_.mark_seen();
  signal_.set_level(!events_.empty());
  return std::exchange(completions_, {});
}

std::vector<Event> SenderRuntime::take_events() {
  Lock lock(mutex_);
  const bool has_acknowledged = !has_explicit_acknowledgement_ && state_ != State::shut_down &&
                                core_.acknowledge_reports(read_clock());
  core_.mark_reports_seen();
  signal_.set_level(!completions_.empty());
  std::vector<Event> events = events_.take_events();
  if (has_acknowledged) {
    finish_update(lock);
  }
  return events;
}

void SenderRuntime::acknowledge_reports() {
  Lock lock(mutex_);
  if (state_ != State::shut_down && core_.acknowledge_reports(read_clock())) {
    finish_update(lock);
  }
}

int SenderRuntime::observe_descriptor() {
  const std::lock_guard lock(mutex_);
  return signal_.observe_descriptor();
}

Status SenderRuntime::add_uplink(const Uplink& uplink) {
  return update_if_open([&](Instant now) { return uplinks_.add_uplink(now, uplink); });
}

Status SenderRuntime::remove_uplink(const Uplink& uplink) {
  return update_if_open([&](Instant now) { return uplinks_.remove_uplink(now, uplink); });
}

Status SenderRuntime::set_credentials(Credentials credentials) {
  if (Status status = validate_credentials(credentials, EndpointRole::sender); !status) {
    return status;
  }
  // Receipts are kept by sender name, so under a new one pending messages would come again.
  if (const std::string name = engine_.get_credentials().name(); credentials.name() != name) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("credentials has the name '{}'; expected the sender's name '{}'",
                             credentials.name(), name)};
  }
  return update_if_open([&](Instant now) {
    if (Status status = engine_.set_credentials(std::move(credentials)); !status) {
      return status;
    }
    core_.verify_peers(now, std::bind_front(&OpenSslEngine::verify_peer, &engine_));
    return Status();
  });
}

}  // namespace pullwire
