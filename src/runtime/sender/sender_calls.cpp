// The methods of SenderRuntime that run on application threads.
#include <fmt/core.h>

#include "crypto/tls_context.hpp"
#include "runtime/options.hpp"
#include "runtime/sender/sender_runtime.hpp"
#include "sender/connection/urgent_lanes.hpp"
#include "store/outbox/outbox_records.hpp"
#include "wire/headers.hpp"

namespace pullwire {
namespace {

/// Returns the size of the payload and the encoded headers, or 0 if `entry` has no payload.
std::uint64_t count_message_bytes(const OutboxEntry& entry) {
  return entry.payload ? entry.payload->bytes.size() + get_block_size(entry.headers) : 0;
}

/// `send` waits this long for the sync of a disk that has not failed, even beyond its timeout.
constexpr Duration kMinSyncTimeout = 250ms;
/// A waiting `flush` tells its connections so at this interval.
constexpr Duration kFlushInterval = 25ms;

Error make_closed_error() {
  return {ErrorCode::closed, "the sender is closed"};
}

}  // namespace

Status SenderRuntime::update_if_open(const std::function<Status(Instant)>& change) noexcept {
  Lock lock(mutex_);
  if (state_ != State::open) {
    return make_closed_error();
  }
  Status status = change(read_clock());
  finish_update(lock);
  return status;
}

Result<std::uint32_t> SenderRuntime::connect(const ConnectOptions& options) noexcept {
  auto parsed = parse_connect_options(options);
  if (!parsed) {
    return parsed.error();
  }
  Lock lock(mutex_);
  if (state_ != State::open) {
    return make_closed_error();
  }
  const Instant now = read_clock();
  auto index = core_.add_connection(now, *parsed);
  if (index) {
    register_connections(now);
    finish_update(lock);
  }
  return index;
}

void SenderRuntime::register_connections(Instant now) {
  if (connections_.size() == core_.count_connections()) {
    return;
  }
  tag_order_.add_series(core_.count_connections(),
                        collect_recovered_tags(static_cast<std::uint32_t>(connections_.size())));
  for (auto index = static_cast<std::uint32_t>(connections_.size());
       index < core_.count_connections(); ++index) {
    connections_.push_back({core_.get_public_name(index), core_.get_priority(index)});
  }
  // The handshake's public-key work is left to the I/O thread.
  has_new_connection_ = true;
  poll_time_ = now;
  advance_timer();
}

Result<MessageId> SenderRuntime::send_message(std::uint32_t connection_index, Payload payload,
                                              const SendOptions& options,
                                              std::optional<Duration> timeout) {
  if (options.priority > Priority::high) {
    return Error{ErrorCode::invalid_argument, fmt::format("priority is {}; expected normal or high",
                                                          static_cast<int>(options.priority))};
  }
  const auto send = [&]() -> Result<MessageId> {
    const Result<std::uint32_t> index =
        options.priority == Priority::high ? open_urgent_lane(connection_index) : connection_index;
    if (!index) {
      return index.error();
    }
    return send_to_destination({.connection_index = *index, .origin_index = connection_index},
                               std::move(payload), options, timeout);
  };
  return send_in_tag_order(connection_index, options, std::cref(send));
}

Result<std::uint32_t> SenderRuntime::open_urgent_lane(std::uint32_t connection_index) noexcept {
  const std::lock_guard lock(mutex_);
  if (state_ != State::open) {
    return make_closed_error();
  }
  const Instant now = read_clock();
  Result<std::uint32_t> index = core_.open_urgent_lane(now, connection_index);
  register_connections(now);
  return index;
}

Result<MessageId> SenderRuntime::send_to_destination(Destination destination, Payload payload,
                                                     const SendOptions& options,
                                                     std::optional<Duration> timeout) {
  const auto deadline = timeout ? std::optional(make_deadline(*timeout)) : std::nullopt;
  destination.tag = options.tag;
  if (const Status status = validate_headers(options.headers); !status) {
    return status.error();
  }
  const auto* shared = std::get_if<SharedPayload>(&payload);
  std::span<const std::byte> bytes = shared != nullptr ? shared->bytes : std::get<0>(payload);
  const std::size_t original_size = bytes.size();
  // A refused message wastes its copy, which for a short one costs less than the lock.
  if (compression_ != Compression::none ||
      (shared == nullptr && options.headers.empty() && original_size > kMaxDatagramSize)) {
    const std::uint64_t size =
        get_counted_size(original_size + get_block_size(options.headers), options.headers);
    Lock lock(mutex_);
    if (const Status status = wait_for_capacity(lock, destination, size, deadline); !status) {
      return status.error();
    }
  }
  // A short compressed payload is copied under the lock, so it must outlive `submit_message`.
  std::optional<SharedPayload> compressed;
  try {
    compressed = codec_.compress_payload(compression_, bytes);
    if (compressed) {
      payload = bytes = compressed->bytes;
    }
    if (!options.headers.empty()) {
      payload = append_headers(bytes, options.headers);
    } else if (payload.index() == 0 && bytes.size() > PayloadPacker::kMaxSize) {
      payload = payload_pool_.copy_payload(bytes);
    }
  } catch (const std::bad_alloc&) {
    const std::lock_guard lock(mutex_);
    end_turn(destination.connection_index);
    throw;
  }
  return submit_message(destination, std::move(payload),
                        static_cast<std::uint32_t>(original_size - bytes.size()), options,
                        deadline);
}

Result<MessageId> SenderRuntime::submit_message(Destination destination, Payload&& payload,
                                                std::uint32_t saved_size,
                                                const SendOptions& options,
                                                std::optional<Instant> deadline) noexcept {
  Lock lock(mutex_);
  const auto* bytes = std::get_if<std::span<const std::byte>>(&payload);
  SharedPayload shared = bytes != nullptr ? payload_packer_.copy_payload(*bytes)
                                          : std::get<SharedPayload>(std::move(payload));
  const std::uint64_t size = get_counted_size(shared.bytes.size(), options.headers);
  if (const Status status = wait_for_capacity(lock, destination, size + saved_size, deadline);
      !status) {
    return status.error();
  }
  const std::uint32_t connection_index = destination.connection_index;
  const Instant now = read_clock();
  auto id = accept_message(now, destination, std::move(shared), options, saved_size);
  connections_[connection_index].turns.count_message(get_message_charge(size));
  end_turn(connection_index);
  if (id && !is_durable_ && batcher_.try_defer_message(now, size)) {
    poll_time_ = std::min(poll_time_, batcher_.get_deadline());
    poller_.set_timer(poll_time_);
    return id;
  }
  finish_update(lock);
  if (id && is_durable_ && deadline) {
    const Instant sync_deadline =
        options.sync_timeout ? make_deadline(*options.sync_timeout) : *deadline;
    if (const Status status =
            wait_until_stored(connection_index, id->sequence, sync_deadline, read_clock());
        !status) {
      return status.error();
    }
  }
  return id;
}

Status SenderRuntime::wait_for_capacity(Lock& lock, Destination& destination, std::uint64_t size,
                                        std::optional<Instant> deadline) {
  while (true) {
    if (Status status = wait_for_lower_tags(lock, destination, deadline); !status) {
      return status;
    }
    if (state_ != State::open) {
      return make_closed_error();
    }
    const std::uint32_t connection_index = destination.connection_index;
    ConnectionState& connection = connections_[connection_index];
    Status status = core_.check_capacity(connection_index, size);
    if (!status && status.error().code != ErrorCode::would_block) {
      end_other_turns(destination);
      end_turn(connection_index);
      return status;
    }
    const Instant now = read_clock();
    const Instant turn_time = connection.turns.find_turn_time(now);
    if (status && turn_time > now && (deadline || !connection.turns.may_overtake())) {
      status = Error{ErrorCode::would_block, "an earlier send is waiting for space"};
    }
    if (status || try_change_member(destination, size, !deadline)) {
      end_other_turns(destination);
      return {};
    }
    if (!deadline) {
      connection.expects_writable = true;
      return status;
    }
    if (now >= *deadline) {
      end_other_turns(destination, now + get_turn_retention_time());
      end_turn(connection_index, now + get_turn_retention_time());
      return Error{ErrorCode::timeout, "timed out: " + status.error().message};
    }
    connection.turns.enter_queue();
    for (std::uint32_t index = destination.first_index; index < destination.end_index; ++index) {
      connections_[index].turns.enter_queue();
    }
    progress_condition_.wait_until(lock,
                                   turn_time > now ? std::min(turn_time, *deadline) : *deadline);
  }
}

void SenderRuntime::end_other_turns(const Destination& destination, Instant expiry_time) {
  for (std::uint32_t index = destination.first_index; index < destination.end_index; ++index) {
    if (index != destination.connection_index) {
      end_turn(index, expiry_time);
    }
  }
}

void SenderRuntime::end_turn(std::uint32_t connection_index, Instant expiry_time) {
  ConnectionState& connection = connections_[connection_index];
  if (!connection.turns.leave_queue(expiry_time)) {
    return;
  }
  progress_condition_.notify_all();
  if (connection.expects_writable && connection.turns.may_overtake()) {
    // The core does not know of a `try_send` that was refused for a waiting thread.
    publish_event({.kind = EventKind::writable,
                   .peer_name = connection.name,
                   .priority = connection.priority});
    poll_time_ = read_clock();
    advance_timer();
  }
}

Status SenderRuntime::wait_until_stored(std::uint32_t connection_index, std::uint64_t sequence,
                                        Instant deadline, Instant start_time) {
  const Instant healthy_deadline = std::max(deadline, start_time + kMinSyncTimeout);
  Lock lock(mutex_);
  OutboxScheduler& outbox = core_.get_outbox();
  MessageLedger& ledger = outbox.get_ledger(connection_index);
  // The cancellation of a withdrawn message advances `stored_sequence` too.
  while (ledger.get_progress().stored_sequence <= sequence || ledger.was_withdrawn(sequence)) {
    if (has_closed_ || (state_ >= State::closed && ledger.was_withdrawn(sequence))) {
      return Error{ErrorCode::closed, "the sender was closed before the outbox stored the message"};
    }
    const Instant limit = state_ >= State::closed ? kNever
                          : outbox.has_failed()   ? deadline
                                                  : healthy_deadline;
    if (ledger.was_withdrawn(sequence) || read_clock() >= limit) {
      if (!ledger.was_withdrawn(sequence)) {
        withdraw_tag(connection_index, ledger.get_unstored_tag(sequence));
        ledger.withdraw_message(sequence);
      }
      if (ledger.is_withdrawal_in_doubt(sequence)) {
        note_withdrawals(lock);
      }
      const std::string cause = commit_status_ ? "" : ": " + commit_status_.error().message;
      has_progress_ = true;
      finish_update(lock);
      return Error{ErrorCode::timeout, "timed out: the outbox has not stored the message" + cause};
    }
    progress_condition_.wait_until(lock, limit);
  }
  return {};
}

Status SenderRuntime::withdraw_unstored_message(const MessageId& id) {
  Lock lock(mutex_);
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (core_.get_outbox().get_ledger(index).has_accepted(id)) {
      // A binding makes these calls from a few threads, so they must not each wait for a hung disk.
      const Instant now = read_clock();
      const bool is_stalled = is_request_out_ && now >= request_start_time_ + kMinSyncTimeout;
      const Instant start_time = is_stalled ? request_start_time_ : now;
      lock.unlock();
      return wait_until_stored(index, id.sequence, now, start_time);
    }
  }
  // Only a message that was stored and has finished leaves its ledger.
  return {};
}

Status SenderRuntime::cancel_message(const MessageId& id, Duration timeout) {
  const Instant deadline = make_deadline(timeout);
  const MessageLedger* ledger = nullptr;
  Status status = update_if_open([&](Instant now) {
    const Result<std::uint32_t> index = core_.cancel_message(now, id);
    ledger = index ? &core_.get_outbox().get_ledger(*index) : nullptr;
    return index ? Status() : index.error();
  });
  Lock lock(mutex_);
  while (ledger != nullptr && ledger->is_cancellation_unsynced(id.sequence)) {
    if (has_closed_ || read_clock() >= deadline) {
      return Error{has_closed_ ? ErrorCode::closed : ErrorCode::timeout,
                   "the outbox has not synced the cancellation"};
    }
    progress_condition_.wait_until(lock, deadline);
  }
  return status;
}

void SenderRuntime::announce_message(std::uint32_t connection_index, std::uint64_t size,
                                     Duration delay) {
  // An announcement is a hint, so a closed sender just ignores it.
  static_cast<void>(update_if_open([&](Instant now) {
    core_.announce_message(now, connection_index, size, std::clamp<Duration>(delay, 0s, 1h));
    return Status();
  }));
}

void SenderRuntime::set_input_backlog(std::uint32_t connection_index, const InputBacklog& backlog) {
  static_cast<void>(update_if_open([&](Instant now) {
    core_.set_input_backlog(now, connection_index, backlog);
    return Status();
  }));
}

void SenderRuntime::acknowledge_outcomes(std::span<const Completion> completions) noexcept {
  Lock lock(mutex_);
  if (state_ == State::shut_down) {
    return;
  }
  const Instant now = read_clock();
  for (const Completion& completion : completions) {
    core_.acknowledge_outcome(now, completion.data_.queue_index, completion.id().sequence);
  }
  has_progress_ = true;
  if (is_durable_) {
    const bool has_closed = has_late_acknowledgement_ = has_closed_;
    finish_update(lock);
    if (has_closed) {
      release_finished_outbox();
    }
  } else {
    // Without an outbox record to schedule, nothing but a `writable` event can follow.
    collect_output(now);
    notify_application(lock);
  }
}

Status SenderRuntime::flush(std::optional<std::uint32_t> connection_index, Duration timeout,
                            bool is_closing) {
  const Instant deadline = make_deadline(timeout);
  return finish_flush(begin_flush(connection_index), deadline, is_closing);
}

FlushTargets SenderRuntime::begin_flush(std::optional<std::uint32_t> connection_index) {
  const std::lock_guard lock(mutex_);
  FlushTargets targets{.covers_sender = !connection_index};
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connection_index.value_or(index) == index ||
        core_.find_urgent_lane(*connection_index) == index) {
      targets.next_sequences.emplace_back(index, core_.get_progress(index).next_sequence);
    }
  }
  return targets;
}

Instant SenderRuntime::renew_flush(const FlushTargets& targets) {
  const Instant now = read_clock();
  bool has_backlog = false;
  for (const auto& [index, next_sequence] : targets.next_sequences) {
    has_backlog |=
        core_.get_outbox().get_ledger(index).extend_flush(next_sequence, now + 2 * kFlushInterval);
  }
  if (!has_backlog) {
    return kNever;
  }
  // The I/O thread starts the reads that this allows.
  poll_time_ = now;
  advance_timer();
  return now + kFlushInterval;
}

Status SenderRuntime::finish_flush(const FlushTargets& targets, Instant deadline, bool is_closing) {
  Lock lock(mutex_);
  for (const auto& [index, next_sequence] : targets.next_sequences) {
    while (!core_.get_outbox().get_ledger(index).is_flushed(next_sequence)) {
      if (state_ >= State::closed) {
        return make_closed_error();
      }
      const Instant renewal_time = renew_flush(targets);
      const Instant limit = is_closing ? drain_deadline_ : deadline;
      if (read_clock() >= limit) {
        return Error{ErrorCode::timeout,
                     fmt::format("a message for '{}' has no outcome", connections_[index].name)};
      }
      progress_condition_.wait_until(lock, std::min(limit, renewal_time));
    }
  }
  lock.unlock();
  return !targets.covers_sender ? Status()
                                : check_unconnected_names(is_closing ? ErrorCode::timeout
                                                                     : ErrorCode::invalid_argument);
}

Status SenderRuntime::check_unconnected_names(ErrorCode code) {
  const std::lock_guard lock(mutex_);
  std::string list;
  for (const ConnectionStatistics& entry :
       core_.get_outbox().list_unconnected_names(read_clock())) {
    list += fmt::format("{}{} for '{}'", list.empty() ? "" : ", ", entry.pending_messages,
                        entry.peer_name);
  }
  if (list.empty()) {
    return {};
  }
  return Error{code, fmt::format("the outbox holds messages for names that are not connected: {}; "
                                 "connect them, or use read_outbox and remove_from_outbox",
                                 list)};
}

RecoveredState SenderRuntime::get_recovered_state(std::uint32_t connection_index) {
  RecoveredState state = read_recovered_state(connection_index);
  const auto lane_index = inspect_core(
      [&](const SenderCore& core) { return core.find_own_urgent_lane(connection_index); });
  if (lane_index) {
    merge_recovered_state(state, read_recovered_state(*lane_index), has_increasing_tags_);
  } else if (inspect_core([&](const SenderCore& core) {
               return core.get_priority(connection_index) == Priority::high;
             })) {
    // A group lists the urgent lane of a former plain connection as a connection of its own.
    state.last_high_priority_tag = std::exchange(state.last_stored_tag, std::nullopt);
  }
  if (has_increasing_tags_) {
    const auto read_passed_tag = [&](std::uint32_t index) {
      return inspect_core([&](const SenderCore& core) {
        return core.get_outbox().get_ledger(index).get_recovered_passed_tag();
      });
    };
    state.last_stored_tag = RecoveredTags{state.last_stored_tag, state.last_high_priority_tag,
                                          read_passed_tag(connection_index),
                                          read_passed_tag(lane_index.value_or(connection_index))}
                                .find_resume_tag();
  }
  return state;
}

RecoveredState SenderRuntime::read_recovered_state(std::uint32_t connection_index) {
  Lock lock(mutex_);
  const MessageLedger& ledger = core_.get_outbox().get_ledger(connection_index);
  lock.unlock();
  // What this reads of the ledger is constant.
  RecoveredState state = ledger.get_recovered_state();
  if (const IntervalSet& sequences = ledger.get_unlisted_sequences(); !sequences.empty()) {
    const std::lock_guard outbox_lock(outbox_mutex_);
    if (auto tags =
            outbox_ ? outbox_->read_tags(ledger.get_name(), sequences) : make_closed_error()) {
      state.pending_tags = std::move(*tags);
    } else {
      state.error = tags.error();
    }
  }
  return state;
}

Result<std::vector<OutboxEntry>> SenderRuntime::read_outbox(const std::string& name,
                                                            std::uint64_t first_sequence) {
  const std::lock_guard outbox_lock(outbox_mutex_);
  if (!outbox_) {
    return is_durable_
               ? make_closed_error()
               : Error{ErrorCode::invalid_argument, "read_outbox needs an outbox in a directory"};
  }
  auto entries =
      outbox_->read_entries(name, first_sequence, to_expiry_time(std::chrono::system_clock::now()));
  if (entries) {
    // A payload in the journal belongs to `payload_pool_` or the application, and may not outlive
    // the sender or its outcome.
    for (OutboxEntry& entry : *entries) {
      if (entry.payload) {
        entry.payload = copy_payload(entry.payload->bytes);
      }
    }
  }
  return entries;
}

void SenderRuntime::audit_removal(const std::string& name, std::uint64_t end_sequence) {
  const std::lock_guard outbox_lock(outbox_mutex_);
  for (std::uint64_t sequence = 0; outbox_ && sequence < end_sequence;) {
    const auto entries = outbox_->read_entries(name, sequence);
    if (!entries) {
      audit_log_->mark_records_lost();
      return;
    }
    for (const OutboxEntry& entry : *entries) {
      if (entry.pending && entry.id.sequence < end_sequence) {
        audit_log_->add_record({sender_name_, name, entry.id, entry.tag.value_or(0),
                                count_message_bytes(entry), entry.outcome},
                               read_clock());
      }
    }
    sequence = entries->empty() ? end_sequence : entries->back().id.sequence + 1;
  }
}

Status SenderRuntime::remove_from_outbox(const std::string& name, std::uint64_t end_sequence,
                                         Duration timeout) {
  const Instant deadline = make_deadline(timeout);
  OutboxScheduler& outbox = core_.get_outbox();
  Status status = update_if_open([&](Instant now) {
    Status removal = outbox.remove_entries(now, name, end_sequence);
    if (removal && audit_log_) {
      // The worker runs this before it commits the removal.
      outbox_worker_.post_task([this, name, end_sequence] { audit_removal(name, end_sequence); });
    }
    return removal;
  });
  Lock lock(mutex_);
  while (status && outbox.has_unsynced_removal()) {
    if (has_closed_ || read_clock() >= deadline) {
      return Error{has_closed_ ? ErrorCode::closed : ErrorCode::timeout,
                   fmt::format("the outbox has not synced the removal from '{}'", name)};
    }
    progress_condition_.wait_until(lock, deadline);
  }
  return status;
}

std::vector<Completion> SenderRuntime::wait_for_completions(
    Duration timeout, const std::shared_ptr<SenderRuntime>& self) noexcept {
  const Instant deadline = make_deadline(timeout);
  Lock lock(mutex_);
  while (!has_output() && read_clock() < deadline) {
    if (is_durable_ || !can_take_over_io()) {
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
  std::vector<Completion> completions;
  completions.reserve(completions_.size());
  for (Completion::Data& outcome : completions_) {
    completions.emplace_back(std::move(outcome), self);
  }
  completions_.clear();
  return completions;
}

std::vector<Event> SenderRuntime::take_events() noexcept {
  Lock lock(mutex_);
  const bool has_acknowledged = !has_explicit_acknowledgement_ && acknowledge_polled_reports();
  core_.mark_reports_seen();
  has_polled_damage_ |= std::exchange(has_queued_damage_, false);
  signal_.set_level(!completions_.empty());
  std::vector<Event> events = events_.take_events();
  if (has_acknowledged) {
    finish_update(lock);
  }
  return events;
}

void SenderRuntime::acknowledge_reports() noexcept {
  Lock lock(mutex_);
  if (acknowledge_polled_reports()) {
    finish_update(lock);
  }
}

bool SenderRuntime::acknowledge_polled_reports() {
  if (state_ == State::shut_down) {
    return false;
  }
  const Instant now = read_clock();
  const bool has_polled_damage = has_polled_damage_;
  if (has_polled_damage) {
    // The outbox erases all its damage reports at once, so a report that has not been polled
    // postpones the acknowledgement.
    collect_output(now);
    has_polled_damage_ = has_queued_damage_;
    if (!has_queued_damage_) {
      core_.get_outbox().acknowledge_damage_report(now);
    }
  }
  return core_.acknowledge_reports(now) || has_polled_damage;
}

int SenderRuntime::observe_descriptor() {
  const std::lock_guard lock(mutex_);
  return signal_.observe_descriptor();
}

SenderStatistics SenderRuntime::get_statistics() {
  const std::lock_guard lock(mutex_);
  SenderStatistics statistics = core_.get_statistics(read_clock());
  statistics.health = events_.get_health();
  statistics.health.storage_faults += audit_log_ ? audit_log_->count_faults() : 0;
  statistics.health.certificate_expiry_time =
      engine_.get_credentials().context()->get_expiry_time();
  return statistics;
}

Status SenderRuntime::add_uplink(const Uplink& uplink) {
  return update_if_open([&](Instant now) { return discovery_.add_uplink(now, uplink); });
}

Status SenderRuntime::remove_uplink(const Uplink& uplink) {
  return update_if_open([&](Instant now) { return discovery_.remove_uplink(now, uplink); });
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
  const Status update_status = update_if_open([&](Instant now) {
    if (Status status = engine_.set_credentials(std::move(credentials)); !status) {
      return status;
    }
    core_.verify_peers(now, std::bind_front(&OpenSslEngine::verify_peer, &engine_));
    return Status();
  });
  return update_status ? revocation_file_.store_lists() : update_status;
}

}  // namespace pullwire
