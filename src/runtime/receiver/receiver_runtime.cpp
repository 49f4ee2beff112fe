#include "runtime/receiver/receiver_runtime.hpp"

#include <fmt/core.h>
#include <fmt/format.h>
#include <sys/utsname.h>

#include <algorithm>
#include <system_error>

#include "runtime/fleet.hpp"
#include "runtime/options.hpp"
#include "store/fleet/member_edits.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kMaxIoThreadCount = 64;
// The share of `link_rate` that one I/O thread carries with headroom. See docs/figures/sizing.md.
constexpr std::uint64_t kRatePerIoThread = 2_gbit;
constexpr std::uint32_t kMaxHandshakeThreadCount = 4;
constexpr Duration kAuthorizationInterval = 3s;
// An `authorize` call that takes this long counts as blocked.
constexpr Duration kBlockedCallTime = 250ms;
// What the application settled before `close` must not come again, even with no time to drain.
constexpr Duration kMinFinalWriteTime = 1s;
// Anyone can make a handshake fail, so the reports are limited.
constexpr std::size_t kMaxFailureReportsPerSecond = 20;
// See journal/resident-memory.md.
constexpr std::uint64_t kPrefaultSizePerSender = 192_KiB;
constexpr Duration kDrainPollInterval = 1ms;

Status validate_options(const ReceiverOptions& options) {
  if (!options.receipts) {
    return Error{ErrorCode::invalid_argument,
                 "receipts is required; use ReceiptStore::in_directory, ReceiptStore::in_memory or "
                 "the application's own store"};
  }
  if (options.io_threads > kMaxIoThreadCount) {
    return Error{ErrorCode::invalid_argument, fmt::format("io_threads is {}; expected at most {}",
                                                          options.io_threads, kMaxIoThreadCount)};
  }
  if (!options.member.group_name.empty() && !options.receipts->is_shared()) {
    return Error{ErrorCode::invalid_argument,
                 "member.group_name needs a receipt store that the members share, such as "
                 "PostgreSQL or SQLite"};
  }
  if (options.member.group_name.empty() && !options.member.addresses.empty()) {
    return Error{ErrorCode::invalid_argument, "member.addresses needs member.group_name"};
  }
  if (Status status = validate_audit_options(options.audit); !status) {
    return status;
  }
  return validate_credentials(options.credentials, EndpointRole::receiver);
}

/// Returns the link rate for which threads and memory are prepared.
std::uint64_t get_provisioned_rate(std::uint64_t link_rate) {
  return link_rate != 0 ? link_rate : kTypicalLinkRate;
}

std::uint32_t select_shard_count(const ReceiverOptions& options) {
  if (options.io_threads != 0) {
    return options.io_threads;
  }
  // The application keeps a third of the cores.
  const std::uint32_t limit = std::clamp(count_available_cores() * 2 / 3, 1U, kMaxIoThreadCount);
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(
      (get_provisioned_rate(options.link_rate) - 1) / kRatePerIoThread + 1, limit));
}

Error make_closed_error() {
  return {ErrorCode::closed, "the receiver is closed"};
}

/// Receivers can share a certificate, but not also their host and their addresses.
std::string make_receiver_identity(const std::string& name,
                                   const std::vector<std::string>& listen) {
  utsname host{};
  ::uname(&host);
  return fmt::format("{} {} {}", name, static_cast<const char*>(host.nodename),
                     fmt::join(listen, " "));
}

}  // namespace

Result<std::unique_ptr<ReceiverRuntime>> ReceiverRuntime::open(ReceiverOptions options,
                                                               std::uint32_t partition_count) {
  Status status = validate_options(options);
  for (const std::string& name : options.known_headers) {
    status = status ? validate_header_name("known_headers", name) : status;
  }
  if (!status) {
    return status.error();
  }
  BudgetConfig config{.link_rate = options.link_rate,
                      .link_buffer = options.link_buffer,
                      .memory_budget = options.memory_budget,
                      .max_message_size = options.max_message_size,
                      .standing_credit = options.standing_credit,
                      .ingress_rule = options.ingress_rule,
                      .max_connections = options.max_connections,
                      .shard_count = select_shard_count(options)};
  if (status = ReceiverCore::validate_config(config); !status) {
    return status.error();
  }
  auto listeners = Listeners::open(options.listen, config.shard_count, options.udp_only);
  if (!listeners) {
    return listeners.error();
  }
  config.socket_buffer = listeners->read_receive_capacity();
  const std::string group_name = options.member.group_name;
  const std::shared_ptr<ReceiptStore> store = options.receipts;
  const Result<GroupMember> member =
      group_name.empty()
          ? GroupMember{options.credentials.name()}
          : make_own_member(options.member, options.credentials.name(), listeners->get_addresses());
  if (!member) {
    return member.error();
  }
  auto audit_log = AuditLog::open(options.audit, options.log);
  if (!audit_log) {
    return audit_log.error();
  }
  auto runtime = std::make_unique<ReceiverRuntime>(std::move(options), config,
                                                   std::move(*listeners), partition_count);
  runtime->audit_log_ = std::move(*audit_log);
  const WallTime start_time = std::chrono::system_clock::now();
  for (std::uint32_t index = 0; store->is_shared() && index < config.shard_count; ++index) {
    runtime->core_.get_shard(index).enable_fleet_reports(
        member->name, start_time, !group_name.empty(), std::chrono::system_clock::now);
  }
  if (config.socket_buffer < config.link_buffer) {
    runtime->logger_.write_line(
        LogLevel::warning,
        fmt::format("the socket buffers hold {} bytes, less than link_buffer ({}), which reduces "
                    "the standing credit; raise net.core.rmem_max",
                    config.socket_buffer, config.link_buffer));
  }
  try {
    status = runtime->start_threads(config.shard_count);
  } catch (const std::system_error& error) {
    status =
        Error{ErrorCode::limit_exceeded,
              fmt::format("cannot start a thread of the receiver: {}", error.code().message())};
  }
  // Senders try a listed member at once, so it joins when it answers.
  if (status && !group_name.empty()) {
    status = runtime->join_group(*store, group_name, *member);
  }
  if (!status) {
    return status.error();
  }
  return runtime;
}

Status ReceiverRuntime::join_group(ReceiptStore& store, const std::string& group_name,
                                   const GroupMember& member) {
  const Status status = pullwire::join_group(store, group_name, member);
  if (status) {
    return {};
  }
  const Error error{status.error().code, fmt::format("cannot join group \"{}\": {}", group_name,
                                                     status.error().message)};
  if (error.code != ErrorCode::corrupt_storage) {
    return error;
  }
  // The senders keep their copies of a damaged list, so the receiver is still of use.
  logger_.write_line(LogLevel::error, error.message);
  return {};
}

ReceiverRuntime::ReceiverRuntime(ReceiverOptions options, const BudgetConfig& config,
                                 Listeners listeners, std::uint32_t partition_count)
    : acknowledges_explicitly_(options.explicit_acknowledgement),
      logger_(std::move(options.log)),
      engine_(std::move(options.credentials), std::move(options.key_log)),
      revocation_store_(options.receipts, engine_, logger_, [this] { verify_peers(); }),
      core_(read_clock(), config, *options.receipts, random_, options.max_delivery_count,
            options.server_id,
            {options.transactional, options.known_headers, partition_count,
             make_receiver_identity(engine_.get_credentials().name(), options.listen)}),
      executor_(std::move(options.receipts), core_.get_delivery_queue()),
      authorizer_(std::move(options.authorize)),
      addresses_(listeners.get_addresses()),
      resident_memory_(core_.get_arena(), core_.get_memory(), config.max_message_size),
      max_prefault_size_(get_provisioned_rate(config.link_rate) / 8),
      listeners_(std::move(listeners)) {
  update_reset_secret();
}

ReceiverRuntime::~ReceiverRuntime() {
  if (inbox_) {
    static_cast<void>(close(Duration::zero(), is_started_ ? kNoTimeout : Duration::zero()));
  }
}

Status ReceiverRuntime::start_threads(std::uint32_t shard_count) {
  auto inbox = Inbox::open(core_.get_delivery_queue(), executor_, logger_, shard_count);
  if (!inbox) {
    return inbox.error();
  }
  inbox_ = std::move(*inbox);
  for (std::uint32_t index = 0; index < std::min(count_available_cores(), kMaxHandshakeThreadCount);
       ++index) {
    handshake_threads_.push_back(std::make_unique<HandshakeThread>(
        engine_, random_, listeners_.create_datapaths(std::nullopt),
        HandshakeThread::Callbacks{
            [this, index](HandshakeThread& /*thread*/, IncomingHandshake handshake) {
              attach_sender(index, std::move(handshake));
            },
            std::bind_front(&ReceiverRuntime::report_failure, this)}));
  }
  const ShardThread::HandshakeSinks sinks{
      [this](const Datagram& datagram) {
        handshake_threads_[get_handshake_server_index(datagram.bytes, handshake_threads_.size())]
            ->post_datagram(datagram);
      },
      [this](HandshakeReply reply) {
        handshake_threads_[reply.server_index]->post_reply(reply.handshake_id,
                                                           std::move(reply.bytes));
      }};
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    core_.get_shard(index).set_audit_sink(audit_log_.get());
    shard_threads_.push_back(std::make_unique<ShardThread>(
        index, core_.get_shard(index), listeners_.create_datapaths(index), *inbox_, executor_,
        resident_memory_, sinks));
  }
  // With every thread that it needs, an open receiver is not stopped by a limit on threads.
  executor_.start();
  authorizer_.start();
  revocation_store_.start();
  listeners_.start(logger_);
  resident_memory_.start();
  std::ranges::for_each(handshake_threads_, &HandshakeThread::start);
  std::ranges::for_each(shard_threads_, &ShardThread::start);
  if (authorizer_.has_callback()) {
    schedule_authorization(make_deadline(kAuthorizationInterval));
  }
  is_started_ = true;
  return {};
}

void ReceiverRuntime::attach_sender(std::uint32_t server_index, IncomingHandshake handshake) {
  ++handshake_count_;
  resident_memory_.expect_usage(
      std::min(max_prefault_size_, (core_.count_sessions() + 1) * kPrefaultSizePerSender));
  const std::string name = handshake.peer.name;
  // A handler must be copyable.
  const auto shared = std::make_shared<IncomingHandshake>(std::move(handshake));
  authorizer_.authorize_sender(name, [this, name, server_index, shared](const Status& result) {
    const Status status = result ? revocation_store_.get_load_status() : result;
    get_shard_thread(name).update_shard([&](ReceiverShard& shard, Instant now) {
      if (!status && status.error().code == ErrorCode::unauthorized) {
        shard.disconnect_sender(now, name, status.error());
      }
      // Under the shard's lock, so that `set_credentials` cannot miss the session.
      const Status admission = status ? engine_.verify_peer(*shared->peer.identity) : status;
      shard.attach_sender(now, std::move(*shared), admission, server_index);
    });
  });
}

void ReceiverRuntime::authorize_senders() {
  for (const auto& thread : shard_threads_) {
    for (const std::string& name : thread->inspect_shard(
             [](const ReceiverShard&shard, Instant /*now*/) { return shard.list_senders(); })) {
      authorizer_.authorize_sender(name, [this, name](const Status& status) {
        if (!status && status.error().code == ErrorCode::unauthorized) {
          disconnect_sender(name, status.error());
        }
      });
    }
  }
}

void ReceiverRuntime::schedule_authorization(Instant time) {
  authorization_timer_.post_task(
      [this, time] {
        const bool is_due = read_clock() >= time;
        if (is_due) {
          authorize_senders();
        }
        schedule_authorization(is_due ? make_deadline(kAuthorizationInterval) : time);
      },
      authorizer_.replace_blocked_threads() ? make_deadline(kBlockedCallTime) : time);
}

void ReceiverRuntime::disconnect_sender(const std::string& sender_name, const Error& error) {
  get_shard_thread(sender_name).update_shard([&](ReceiverShard& shard, Instant now) {
    shard.disconnect_sender(now, sender_name, error);
  });
}

void ReceiverRuntime::acknowledge_reports(const std::string& sender_name, EventKind kind) {
  for (const Priority priority : {Priority::normal, Priority::high}) {
    const Instant raise_time = inbox_->get_polled_report_time(sender_name, kind, priority);
    get_shard_thread(sender_name).update_shard([&](ReceiverShard& shard, Instant /*now*/) {
      shard.acknowledge_reports(sender_name, kind, raise_time, priority);
    });
  }
}

std::vector<Event> ReceiverRuntime::poll_events() {
  std::unique_lock lock(mutex_);
  const std::vector<std::string> names = std::exchange(polled_names_, {});
  lock.unlock();
  for (const std::string& name : names) {
    acknowledge_reports(name, EventKind::outbox_behind);
  }
  std::vector<Event> events = inbox_->take_events();
  lock.lock();
  for (const Event& event : events) {
    if (is_rollback_report(event)) {
      inbox_->mark_report_polled(event);
    }
    if (event.kind == EventKind::outbox_behind && !acknowledges_explicitly_) {
      polled_names_.push_back(event.peer_name);
    }
  }
  return events;
}

bool ReceiverRuntime::dispatch_events(const std::function<bool(const Event&)>& handle_event) {
  bool has_handled_reports = true;
  for (Event& event : inbox_->take_events()) {
    if (!is_rollback_report(event)) {
      handle_event(event);
      continue;
    }
    inbox_->mark_report_polled(event);
    if (!handle_event(event)) {
      inbox_->return_report(std::move(event));
      has_handled_reports = false;
    } else if (event.kind == EventKind::outbox_behind && !acknowledges_explicitly_) {
      acknowledge_reports(event.peer_name, event.kind);
    }
  }
  return has_handled_reports;
}

void ReceiverRuntime::report_failure(const HandshakeFailure& failure) {
  ++failed_handshake_count_;
  {
    const std::lock_guard lock(mutex_);
    if (const Instant now = read_clock(); now >= failure_window_end_) {
      failure_window_end_ = now + 1s;
      reported_failure_count_ = 0;
    }
    if (++reported_failure_count_ > kMaxFailureReportsPerSecond) {
      return;
    }
  }
  std::vector<Event> events = {
      {.kind = EventKind::connect_failed,
       .error =
           Error{failure.error.code, fmt::format("handshake with {}: {}", to_string(failure.remote),
                                                 failure.error.message)}}};
  inbox_->publish_events(events);
}

Status ReceiverRuntime::update_core(const std::function<Status(ReceiverCore&)>& change) {
  if (is_closing_) {
    return make_closed_error();
  }
  Status status = change(core_);
  for (std::uint32_t index = 0; index < shard_threads_.size(); ++index) {
    inbox_->get_mailbox(index).wake_thread();
  }
  return status;
}

void ReceiverRuntime::update_reset_secret() {
  const std::lock_guard lock(mutex_);
  core_.get_reset_tokens().set_secret(engine_.get_credentials().context()->get_reset_secret());
}

Status ReceiverRuntime::set_credentials(Credentials credentials) {
  if (is_closing_) {
    return make_closed_error();
  }
  if (Status status = validate_credentials(credentials, EndpointRole::receiver); !status) {
    return status;
  }
  if (Status status = engine_.set_credentials(std::move(credentials)); !status) {
    return status;
  }
  update_reset_secret();
  verify_peers();
  authorize_senders();
  return revocation_store_.store_lists();
}

void ReceiverRuntime::verify_peers() {
  const auto verify = std::bind_front(&OpenSslEngine::verify_peer, &engine_);
  for (const auto& thread : shard_threads_) {
    // The engine caches each success, so checking copies here first keeps the signature
    // verifications from stalling the I/O thread.
    std::vector<std::shared_ptr<const PeerIdentity>> identities;
    thread->inspect_shard([&](ReceiverShard& shard, Instant now) {
      shard.verify_peers(now, [&](const PeerIdentity& identity) {
        identities.push_back(identity.shared_from_this());
        return Status();
      });
    });
    for (const auto& identity : identities) {
      static_cast<void>(verify(*identity));
    }
    thread->update_shard(
        [&](ReceiverShard& shard, Instant now) { shard.verify_peers(now, verify); });
  }
}

ReceiverStatistics ReceiverRuntime::get_statistics(bool include_connections) {
  ReceiverStatistics statistics;
  core_.add_statistics(statistics);
  for (const auto& thread : shard_threads_) {
    thread->inspect_shard([&](const ReceiverShard& shard, Instant now) {
      shard.add_statistics(now, include_connections, statistics);
    });
  }
  statistics.health = inbox_->get_health();
  statistics.health.storage_faults += audit_log_ ? audit_log_->count_faults() : 0;
  statistics.health.certificate_expiry_time =
      engine_.get_credentials().context()->get_expiry_time();
  statistics.handshakes = handshake_count_;
  statistics.failed_handshakes += failed_handshake_count_;
  const std::lock_guard lock(mutex_);
  statistics.socket_drops = final_drop_count_ + listeners_.read_drop_count();
  return statistics;
}

void ReceiverRuntime::wait_for_shards(bool (ReceiverShard::*condition)() const,
                                      const std::function<Instant()>& get_deadline) {
  for (const auto& thread : shard_threads_) {
    while (!thread->inspect_shard([&](const ReceiverShard& shard, Instant /*now*/) {
      return (shard.*condition)();
    }) && read_clock() < get_deadline()) {
      std::this_thread::sleep_until(std::min(get_deadline(), make_deadline(kDrainPollInterval)));
    }
  }
}

void ReceiverRuntime::remove_delivery_attempts(const std::function<Instant()>& get_deadline) {
  DeliveryQueue& queue = core_.get_delivery_queue();
  const auto wait_for_write = [&] {
    while (queue.is_writing_attempts() && read_clock() < get_deadline()) {
      std::this_thread::sleep_until(std::min(get_deadline(), make_deadline(kDrainPollInterval)));
    }
  };
  const auto finish_write = [](StoreRequest& write) { write.complete(read_clock()); };
  wait_for_write();
  if (auto write = queue.take_attempt_removal(read_clock())) {
    if (const auto executed = executor_.execute_request(std::move(write), finish_write)) {
      finish_write(*executed);
    }
    wait_for_write();
  }
}

Status ReceiverRuntime::close(Duration timeout) {
  return close(timeout, kMinFinalWriteTime);
}

Status ReceiverRuntime::close(Duration timeout, Duration min_write_time) {
  {
    const std::lock_guard lock(mutex_);
    drain_deadline_ = std::min(drain_deadline_.load(), make_deadline(timeout));
  }
  const std::lock_guard close_lock(close_mutex_);
  if (close_status_) {
    return *close_status_;
  }
  is_closing_ = true;
  authorization_timer_.stop();
  authorizer_.close();
  inbox_->stop_deliveries();
  for (const auto& thread : shard_threads_) {
    thread->update_shard([](ReceiverShard& shard, Instant now) { shard.begin_drain(now); });
  }
  wait_for_shards(&ReceiverShard::is_drained, [this] { return drain_deadline_.load(); });
  std::ranges::for_each(shard_threads_, &ShardThread::end_ownerships);
  const Instant write_deadline = make_deadline(min_write_time);
  const auto get_write_deadline = [&] { return std::max(drain_deadline_.load(), write_deadline); };
  wait_for_shards(&ReceiverShard::has_finished_writes, get_write_deadline);
  remove_delivery_attempts(get_write_deadline);
  revocation_store_.close(std::max(drain_deadline_.load(), write_deadline));
  std::ranges::for_each(handshake_threads_, &HandshakeThread::stop);
  executor_.cancel_requests();
  resident_memory_.stop();
  bool is_complete = true;
  for (const auto& thread : shard_threads_) {
    is_complete &= thread->stop();
  }
  inbox_->close();
  executor_.close();
  if (audit_log_) {
    // The application may still commit the receipt of an unsettled message.
    audit_log_->close(std::max(drain_deadline_.load(), make_deadline(min_write_time)), is_complete);
  }
  close_status_ = is_complete ? Status()
                              : Error{ErrorCode::timeout,
                                      "a message was still unsettled, or its receipt unstored"};
  const std::lock_guard lock(mutex_);
  final_drop_count_ = listeners_.read_drop_count();
  listeners_ = {};
  return *close_status_;
}

}  // namespace pullwire
