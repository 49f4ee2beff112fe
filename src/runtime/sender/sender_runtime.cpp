// Opening, closing and the I/O loop. The application's other calls are in sender_calls.cpp.
#include "runtime/sender/sender_runtime.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

#include "runtime/options.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "wire/attach.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxOutboxNameSize = 253;
/// How long `close` waits for the disk beyond its timeout.
constexpr Duration kCloseSyncTime = 1s;
/// Bounds the wait for a write to the page cache, which blocks on a frozen file system.
constexpr Duration kWithdrawalNoteTimeout = 100ms;
constexpr Duration kJournalCheckInterval = 5s;

Status validate_options(const SenderOptions& options) {
  if (!options.outbox) {
    return Error{ErrorCode::invalid_argument,
                 "outbox is required; use Outbox::in_directory or Outbox::in_memory"};
  }
  if (options.outbox->directory && options.outbox->directory->empty()) {
    return Error{ErrorCode::invalid_argument, "the outbox directory is an empty path"};
  }
  if (options.outbox->name.size() > kMaxOutboxNameSize) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the outbox name has {} bytes; expected at most {}",
                             options.outbox->name.size(), kMaxOutboxNameSize)};
  }
  if (options.outbox->name.starts_with(kUnnamedOutboxPrefix)) {
    return Error{
        ErrorCode::invalid_argument,
        fmt::format("the outbox name is \"{}\"; expected one that does not start with '{}'",
                    options.outbox->name, kUnnamedOutboxPrefix)};
  }
  if (options.max_message_size == 0 || options.max_message_size > kMessageSizeLimit) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("max_message_size is {}; expected 1 to {}", options.max_message_size,
                             kMessageSizeLimit)};
  }
  if (options.outbox->directory && options.outbox->max_size < options.max_message_size) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the outbox's max_size is {}, which is less than max_message_size {}",
                             options.outbox->max_size, options.max_message_size)};
  }
  if (options.compression > Compression::zstd) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("compression is {}; expected none, lz4 or zstd",
                             static_cast<int>(options.compression))};
  }
  if (options.uplinks.size() > kMaxPathCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("uplinks has {} entries; expected at most {}", options.uplinks.size(),
                             kMaxPathCount)};
  }
  if (Status status = validate_audit_options(options.audit); !status) {
    return status;
  }
  return validate_credentials(options.credentials, EndpointRole::sender);
}

Result<SenderRuntime::Resources> open_resources(const SenderOptions& options,
                                                const Outbox& outbox) {
  auto poller = SenderPoller::open();
  auto descriptor = open_event_descriptor();
  if (!poller || !descriptor) {
    return poller ? descriptor.error() : poller.error();
  }
  const OutboxNames names{options.credentials.name(), outbox.name};
  SenderRuntime::Resources resources{
      .config = {.max_message_size = options.max_message_size,
                 .sender_name = names.sender_name,
                 .outbox_identity = {.names = names},
                 .has_increasing_tags = options.increasing_tags,
                 .has_explicit_acknowledgement =
                     options.explicit_acknowledgement && !options.wrapper_acknowledges,
                 .max_outbox_size = outbox.max_size,
                 .read_wall_clock = std::chrono::system_clock::now,
                 .start_time = read_clock(),
                 .start_wall_time = std::chrono::system_clock::now()},
      .poller = std::move(*poller),
      .signal_descriptor = std::move(*descriptor)};
  if (outbox.directory) {
    static SystemRandom random;
    auto opened = open_directory_outbox(get_posix_file_system(), random, *outbox.directory, {},
                                        choose_segment_charge(outbox.max_size));
    if (!opened) {
      return opened.error();
    }
    if (const Status status = bind_outbox_names(*opened, names); !status) {
      return status.error();
    }
    // This allocates the file while the disk may still have space for it.
    std::ignore = opened->store->note_withdrawals({});
    resources.config.outbox_identity = std::move(opened->identity);
    resources.outbox = std::move(opened->store);
    resources.config.recovered_outbox = std::move(opened->recovered);
  }
  auto audit_log = AuditLog::open(options.audit, options.log);
  if (!audit_log) {
    return audit_log.error();
  }
  resources.audit_log = std::move(*audit_log);
  resources.config.audit = resources.audit_log.get();
  return resources;
}

std::uint64_t find_highest_tag(const std::optional<RecoveredOutbox>& outbox) {
  std::uint64_t tag = 0;
  if (outbox) {
    for (const auto& [name, connection] : outbox->connections) {
      tag = std::max(tag, connection.last_stored_tag.value_or(0));
    }
  }
  return tag;
}

SenderConfig bind_certificate_expiry(SenderConfig config, const OpenSslEngine& engine) {
  config.read_certificate_expiry = [&engine] {
    return engine.get_credentials().context()->get_expiry_time();
  };
  return config;
}

}  // namespace

Result<std::shared_ptr<SenderRuntime>> SenderRuntime::open(SenderOptions options) {
  if (const Status status = validate_options(options); !status) {
    return status.error();
  }
  auto resources = open_resources(options, options.outbox.value_or(Outbox()));
  if (!resources) {
    return resources.error();
  }
  auto runtime = std::make_shared<SenderRuntime>(options, std::move(*resources));
  if (const Status status = runtime->revocation_file_.load_lists(runtime->logger_); !status) {
    return status.error();
  }
  if (options.uplinks.empty()) {
    options.uplinks.emplace_back();
  }
  for (const Uplink& uplink : options.uplinks) {
    if (const Status status = runtime->discovery_.add_uplink(read_clock(), uplink); !status) {
      return status.error();
    }
  }
  // The first `poll_events` may precede the I/O thread's first iteration.
  runtime->collect_output(read_clock());
  if (const Status status = runtime->start_threads(); !status) {
    return status.error();
  }
  return runtime;
}

Status SenderRuntime::start_threads() {
  try {
    if (is_durable_) {
      // A Worker starts its thread with its first task.
      outbox_worker_.post_task([] {});
      withdrawal_worker_.post_task([] {});
    }
    thread_ = start_thread("pullwire-sender", [this] { run_loop(); });
    return {};
  } catch (const std::system_error& error) {
    return Error{ErrorCode::limit_exceeded, fmt::format("cannot start a thread: {}", error.what())};
  }
}

SenderRuntime::SenderRuntime(SenderOptions& options, Resources resources)
    : logger_(std::move(options.log)),
      audit_log_(std::move(resources.audit_log)),
      sender_name_(resources.config.sender_name),
      engine_(std::move(options.credentials), std::move(options.key_log)),
      revocation_file_(options.outbox.value_or(Outbox()).directory, engine_),
      compression_(options.compression),
      is_durable_(resources.outbox != nullptr),
      has_increasing_tags_(options.increasing_tags),
      has_explicit_acknowledgement_(options.explicit_acknowledgement),
      outbox_(std::move(resources.outbox)),
      tag_order_(is_durable_ && has_increasing_tags_,
                 find_highest_tag(resources.config.recovered_outbox)),
      resolver_(std::bind_front(&SenderRuntime::apply_resolution, this)),
      core_(bind_certificate_expiry(std::move(resources.config), engine_), random_, handshakes_,
            &resolver_),
      poller_(std::move(resources.poller)),
      uplinks_(core_, poller_, logger_, options.udp_only),
      repair_time_(make_deadline(kJournalCheckInterval)),
      signal_(std::move(resources.signal_descriptor)) {}

void SenderRuntime::run_loop() {
  SenderPoller::ReadySet ready;
  while (true) {
    Lock lock(mutex_);
    if (state_ >= State::closed) {
      return;
    }
    read_sockets(ready);
    poll_core();
    const bool may_block = poll_time_ > read_clock();
    is_io_thread_busy_ = !may_block;
    if (may_block) {
      poller_.set_timer(poll_time_);
    }
    notify_application(lock);
    ready = poller_.wait_on_io_thread(may_block);
  }
}

void SenderRuntime::run_io_once(Lock& lock, Instant deadline) {
  if (batcher_.has_own_deferred_message()) {
    poll_core();
    advance_timer();
    return;
  }
  poller_.set_timer(poll_time_);
  is_consumer_polling_ = is_consumer_asleep_ = true;
  notify_application(lock);
  const SenderPoller::ReadySet ready = poller_.wait_on_consumer_thread(deadline);
  lock.lock();
  is_consumer_polling_ = is_consumer_asleep_ = false;
  if (state_ >= State::closed) {
    // This thread may have taken the timer event that was to end the I/O thread.
    poller_.set_timer(read_clock());
  } else if (ready.any()) {
    read_sockets(ready);
    poll_core();
    advance_timer();
  }
}

void SenderRuntime::read_sockets(SenderPoller::ReadySet ready) {
  if (ready[SenderPoller::kRoutingIndex]) {
    discovery_.handle_route_changes(read_clock());
  }
  ready |= std::exchange(unread_sockets_, {});
  for (std::uint32_t index = 0; index < kMaxPathCount; ++index) {
    unread_sockets_[index] = ready[index] && uplinks_.read_datagrams(index);
  }
}

void SenderRuntime::poll_core() {
  const Instant now = read_clock();
  has_new_connection_ = false;
  batcher_.finish_batch();
  discovery_.poll_routes(now);
  poll_time_ = core_.poll_transmit(now, output_);
  if (unread_sockets_.any()) {
    poll_time_ = now;
  }
  uplinks_.write_datagrams(now, output_);
  collect_output(now);
  release_expired_tags(now);
  payload_pool_.trim_cache(now);
}

void SenderRuntime::advance_timer() {
  if (poll_time_ < poller_.get_timer() || poller_.get_timer() <= read_clock()) {
    poller_.set_timer(poll_time_);
  }
}

void SenderRuntime::collect_output(Instant now) {
  register_connections(now);
  const std::size_t previous_count = completions_.size();
  core_.take_completions(completions_);
  has_progress_ |= completions_.size() > previous_count;
  core_.take_events(new_events_);
  has_progress_ |= !new_events_.empty();
  for (Event& event : new_events_) {
    publish_event(std::move(event));
  }
  new_events_.clear();
  if (now >= repair_time_ && state_ < State::closed) {
    repair_time_ = now + kJournalCheckInterval;
    core_.get_outbox().request_repair();
  }
  // A closed core has no timer for retries, so after a failure only the application causes one.
  if (state_ < State::closed || (state_ == State::closed && commit_status_)) {
    if (const OutboxRequest* request = core_.take_outbox_request(now)) {
      is_request_out_ = true;
      request_start_time_ = now;
      outbox_worker_.post_task([this, request] { execute_outbox_request(*request); });
    }
  }
}

void SenderRuntime::publish_event(Event event) {
  const auto connection = std::ranges::find_if(connections_, [&](const ConnectionState& state) {
    return state.priority == event.priority && state.name == event.peer_name;
  });
  if (connection != connections_.end() && event.kind == EventKind::writable &&
      !std::exchange(connection->expects_writable, false)) {
    return;
  }
  if (event.kind == EventKind::outbox_behind || event.kind == EventKind::storage_damaged) {
    tag_order_.allow_late_tags();
  }
  has_queued_damage_ |= event.kind == EventKind::storage_damaged;
  // Each commit has a `stored` event, and an outbox in memory is behind after every restart.
  if (event.kind != (is_durable_ ? EventKind::stored : EventKind::outbox_behind)) {
    logger_.write_event(event);
  }
  events_.push_event(std::move(event));
}

void SenderRuntime::process_input() {
  if (state_ < State::closed && !has_new_connection_ && !is_io_thread_busy_) {
    poll_core();
    advance_timer();
  } else {
    collect_output(read_clock());
  }
}

void SenderRuntime::finish_update(Lock& lock) {
  process_input();
  notify_application(lock);
}

void SenderRuntime::notify_application(Lock& lock) {
  signal_.set_level(!completions_.empty() || !events_.empty());
  const bool ends_wait = has_output();
  const bool has_consumer_work =
      is_durable_ ? is_request_out_ || state_ >= State::closed : ends_wait;
  const bool ends_poll = has_consumer_work && std::exchange(is_consumer_asleep_, false);
  const bool has_progress = std::exchange(has_progress_, false);
  lock.unlock();
  if (ends_poll) {
    poller_.wake_consumer();
  }
  if (ends_wait) {
    output_condition_.notify_all();
  }
  if (has_progress) {
    progress_condition_.notify_all();
  }
}

void SenderRuntime::execute_outbox_request(const OutboxRequest& request) {
  Lock outbox_lock(outbox_mutex_);
  const OutboxResponse response = execute_request(*outbox_, request);
  outbox_lock.unlock();
  Lock lock(mutex_);
  if (!request.read && !(request.is_repair && response.status)) {
    commit_status_ = response.status;
  }
  core_.handle_outbox_response(read_clock(), response);
  is_request_out_ = false;
  has_progress_ = true;
  process_input();
  while (!is_request_out_ && state_ < State::closed && can_take_over_io()) {
    run_io_once(lock, kNever);
  }
  const bool has_closed = has_closed_;
  notify_application(lock);
  if (has_closed) {
    release_finished_outbox();
  }
}

void SenderRuntime::release_finished_outbox() {
  Lock lock(mutex_);
  if (!core_.get_outbox().is_finished()) {
    return;
  }
  state_ = State::shut_down;
  lock.unlock();
  destroy_outbox();
}

Status SenderRuntime::wait_for_late_acknowledgements() {
  Lock lock(mutex_);
  if (!has_late_acknowledgement_) {
    return {};
  }
  if (!progress_condition_.wait_until(lock, make_deadline(kCloseSyncTime),
                                      [this] { return !is_request_out_; })) {
    return Error{ErrorCode::timeout, "the outbox has not yet stored the last acknowledgements"};
  }
  const Status status = commit_status_;
  lock.unlock();
  release_finished_outbox();
  return status;
}

void SenderRuntime::destroy_outbox() {
  const std::lock_guard outbox_lock(outbox_mutex_);
  const std::lock_guard withdrawal_lock(withdrawal_mutex_);
  outbox_.reset();
}

void SenderRuntime::note_withdrawals(Lock& lock) {
  // The calls that come after a write has exceeded its timeout do not wait for it.
  if (written_note_count_ == requested_note_count_) {
    note_deadline_ = make_deadline(kWithdrawalNoteTimeout);
  }
  const std::uint64_t count = ++requested_note_count_;
  withdrawal_worker_.post_task([this] { write_withdrawals(); });
  progress_condition_.wait_until(
      lock, read_clock() < note_deadline_ ? make_deadline(kWithdrawalNoteTimeout) : note_deadline_,
      [&] { return written_note_count_ >= count; });
}

void SenderRuntime::write_withdrawals() {
  Lock lock(mutex_);
  const std::uint64_t count = requested_note_count_;
  const std::vector<Withdrawal> withdrawals = core_.get_outbox().list_withdrawals();
  lock.unlock();
  std::unique_lock withdrawal_lock(withdrawal_mutex_);
  const Status status = outbox_ ? outbox_->note_withdrawals(withdrawals) : Status();
  withdrawal_lock.unlock();
  lock.lock();
  if (!status) {
    logger_.write_line(LogLevel::warning, status.error().message);
  }
  written_note_count_ = count;
  note_deadline_ = make_deadline(kWithdrawalNoteTimeout);
  progress_condition_.notify_all();
}

void SenderRuntime::commit_remaining_records(Lock& lock) {
  commit_status_ = {};
  core_.get_outbox().request_repair();
  has_progress_ = true;
  finish_update(lock);
  lock.lock();
}

void SenderRuntime::apply_resolution(const NameResolver::Resolution& resolution) {
  Lock lock(mutex_);
  if (state_ >= State::closed) {
    return;
  }
  core_.set_addresses(resolution.receiver, resolution.addresses);
  if (!resolution.status) {
    core_.report_lookup_failure(resolution.receiver, resolution.status.error());
  }
  finish_update(lock);
}

Status SenderRuntime::close(Duration timeout) noexcept {
  {
    const std::lock_guard lock(mutex_);
    drain_deadline_ = std::min(drain_deadline_, make_deadline(timeout));
    progress_condition_.notify_all();
  }
  const std::lock_guard close_lock(close_mutex_);
  if (close_status_) {
    const Status status = wait_for_late_acknowledgements();
    return status ? *close_status_ : status;
  }
  Lock lock(mutex_);
  state_ = State::draining;
  // A caller that waits after `would_block` tries again, and gets `closed`.
  for (const ConnectionState& connection : connections_) {
    publish_event({.kind = EventKind::writable,
                   .peer_name = connection.name,
                   .priority = connection.priority});
  }
  has_progress_ = true;
  notify_application(lock);
  const Status drain_status = flush(std::nullopt, timeout, true);

  lock.lock();
  const Instant disk_deadline = std::max(drain_deadline_, make_deadline(kCloseSyncTime));
  const OutboxScheduler& outbox = core_.get_outbox();
  progress_condition_.wait_until(
      lock, disk_deadline, [&] { return !outbox.has_unstored_messages() || outbox.has_failed(); });
  state_ = State::closed;
  const Instant now = read_clock();
  core_.close(now, output_);
  uplinks_.write_datagrams(now, output_);
  uplinks_.close_sockets();
  discovery_.close_sockets();
  poller_.set_timer(now);
  commit_remaining_records(lock);
  const Status commit_status =
      progress_condition_.wait_until(lock, disk_deadline, [this] { return !is_request_out_; })
          ? commit_status_
          : Error{ErrorCode::timeout, "a write or read of the outbox has not finished"};
  core_.get_outbox().abandon_messages();
  if (!outbox.list_withdrawals().empty()) {
    note_withdrawals(lock);
  }
  has_closed_ = has_progress_ = true;
  finish_update(lock);
  if (const Status status = check_unconnected_names(ErrorCode::timeout); !status) {
    logger_.write_line(LogLevel::warning, status.error().message);
  }
  thread_.join();
  if (audit_log_) {
    audit_log_->close(disk_deadline);
  }
  resolver_.stop();
  release_finished_outbox();
  close_status_ = commit_status ? drain_status : commit_status;
  return *close_status_;
}

void SenderRuntime::shut_down() {
  static_cast<void>(close(Duration::zero()));
  Lock lock(mutex_);
  // After a failure the outcomes come again at the next start, which is safe.
  progress_condition_.wait_until(lock, kNever, [this] { return !is_request_out_; });
  commit_remaining_records(lock);
  progress_condition_.wait_until(lock, kNever, [this] { return !is_request_out_; });
  state_ = State::shut_down;
  lock.unlock();
  outbox_worker_.stop();
  withdrawal_worker_.stop();
  if (audit_log_) {
    audit_log_->close(kNever);
  }
  destroy_outbox();
}

}  // namespace pullwire
