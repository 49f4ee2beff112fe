// The threads and sockets around a SenderCore.
#pragma once

#include <mutex>

#include "base/process_bound.hpp"
#include "crypto/system_random.hpp"
#include "handshake/handshake_client.hpp"
#include "handshake/openssl_engine.hpp"
#include "runtime/audit_log.hpp"
#include "runtime/event_queue.hpp"
#include "runtime/os/fair_mutex.hpp"
#include "runtime/os/futex_condition.hpp"
#include "runtime/os/level_signal.hpp"
#include "runtime/os/worker.hpp"
#include "runtime/sender/name_resolver.hpp"
#include "runtime/sender/payload_pool.hpp"
#include "runtime/sender/pending_flush.hpp"
#include "runtime/sender/revocation_file.hpp"
#include "runtime/sender/send_batcher.hpp"
#include "runtime/sender/send_turns.hpp"
#include "runtime/sender/tag_order.hpp"
#include "runtime/sender/uplink_discovery.hpp"
#include "sender/messages/outbox_scheduler.hpp"
#include "wire/compression.hpp"

namespace pullwire {

/// Implements Sender, Connection and Completion. Thread-safe: one lock guards the core, and
/// whichever thread changes the core also transmits the result. The methods that change it are
/// `noexcept`: after a failed allocation in the middle of a change, the process must end.
class SenderRuntime : public ProcessBound {
 public:
  struct Resources {
    SenderConfig config;
    /// Null for an outbox in memory.
    std::unique_ptr<OutboxStore> outbox;
    SenderPoller poller;
    UniqueDescriptor signal_descriptor;
    std::unique_ptr<AuditLog> audit_log;
  };

  /// A payload to copy or to share.
  using Payload = std::variant<std::span<const std::byte>, SharedPayload>;

  static Result<std::shared_ptr<SenderRuntime>> open(SenderOptions options);
  SenderRuntime(SenderOptions& options, Resources resources);

  Result<std::uint32_t> connect(const ConnectOptions& options) noexcept;
  Result<GroupLayout> connect_group(const GroupOptions& options) noexcept;
  /// As `send_message`. `first_index` is that of the group's first connection.
  Result<MessageId> send_to_group(std::uint32_t group_index, std::uint32_t first_index,
                                  Payload payload, SendOptions options,
                                  std::optional<Duration> timeout);
  /// Never blocks without a `timeout`. If the copy of `payload` throws, the call had no effect.
  Result<MessageId> send_message(std::uint32_t connection_index, Payload payload,
                                 const SendOptions& options, std::optional<Duration> timeout);
  /// As those of WaitingTags.
  bool reserve_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept;
  void release_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept;
  Status withdraw_unstored_message(const MessageId& id);
  Status cancel_message(const MessageId& id, Duration timeout);
  void announce_message(std::uint32_t connection_index, std::uint64_t size, Duration delay);
  void set_input_backlog(std::uint32_t connection_index, const InputBacklog& backlog);
  void acknowledge_outcomes(std::span<const Completion> completions) noexcept;
  /// Covers every connection if `connection_index` is empty.
  Status flush(std::optional<std::uint32_t> connection_index, Duration timeout,
               bool is_closing = false);
  /// The two steps of `flush`. The second may be repeated.
  FlushTargets begin_flush(std::optional<std::uint32_t> connection_index);
  Status finish_flush(const FlushTargets& targets, Instant deadline, bool is_closing = false);

  RecoveredState get_recovered_state(std::uint32_t connection_index);
  Result<std::vector<OutboxEntry>> read_outbox(const std::string& name,
                                               std::uint64_t first_sequence);
  Status remove_from_outbox(const std::string& name, std::uint64_t end_sequence, Duration timeout);

  /// `self` points to this object.
  std::vector<Completion> wait_for_completions(Duration timeout,
                                               const std::shared_ptr<SenderRuntime>& self) noexcept;
  std::vector<Event> take_events() noexcept;
  void acknowledge_reports() noexcept;
  bool reopen_reports(std::chrono::system_clock::time_point data_time);
  int observe_descriptor();
  SenderStatistics get_statistics();

  Status add_uplink(const Uplink& uplink);
  Status remove_uplink(const Uplink& uplink);
  Status set_credentials(Credentials credentials);
  /// Applies the content of an outbox's revocation file to later handshakes, without storing it.
  Result<bool> add_revocations(std::string_view lists) { return engine_.add_revocations(lists); }

  /// Returns `function(core)`.
  template <typename Function>
  auto inspect_core(const Function& function) {
    const std::lock_guard lock(mutex_);
    return function(std::as_const(core_));
  }

  Status close(Duration timeout) noexcept;
  /// Closes, then releases the outbox and ends the last thread. No callback runs afterwards.
  void shut_down();

 private:
  struct Destination {
    std::uint32_t connection_index = 0;
    /// Set for a message without a key, which may change to any member of this group.
    ConnectionGroup* group = nullptr;
    /// The connections of its members.
    std::uint32_t first_index = 0;
    std::uint32_t end_index = 0;
    /// The connection that the application has called, or the group's first one.
    std::uint32_t origin_index = 0;
    std::uint64_t tag = 0;
  };

  using Lock = std::unique_lock<FairMutex>;
  enum class State : std::uint8_t { open, draining, closed, shut_down };

  struct ConnectionState {
    /// As in its events.
    std::string name;
    Priority priority = Priority::normal;
    /// A `try_send` was refused. Blocking sends need no EventKind::writable.
    bool expects_writable = false;
    /// A `try_send` was refused for a lower tag.
    bool waits_for_tag = false;
    SendTurns turns;
  };

  Status start_threads();
  void run_loop();
  /// Returns whether the calling thread can use `run_io_once`.
  bool can_take_over_io() const {
    return !is_consumer_polling_ && !is_io_thread_busy_ && poller_.supports_consumer_wait();
  }
  /// Calls `notify_application`, and does the I/O thread's work on the calling thread until the
  /// first input or `deadline`. The caller is the thread that an outcome goes to next: the outbox's
  /// if there is one, and otherwise the application's.
  void run_io_once(Lock& lock, Instant deadline);
  void read_sockets(SenderPoller::ReadySet ready);
  /// Transmits and collects the core's output, and sets `poll_time_`.
  void poll_core();
  /// Makes sure that the timer fires by `poll_time_`. Only a thread that is about to wait moves
  /// it to a later time, which saves system calls.
  void advance_timer();
  bool has_output() const {
    return !completions_.empty() || events_.has_unseen_event() || state_ >= State::closed;
  }
  void collect_output(Instant now);
  void publish_event(Event event);
  /// Returns whether the caller must call `finish_update`.
  bool acknowledge_polled_reports();
  /// Follows every input to the core: polls it and sets the timer.
  void process_input();
  /// Calls `process_input` and `notify_application`.
  void finish_update(Lock& lock);
  /// Releases `lock` and wakes the application threads whose wait may be over.
  void notify_application(Lock& lock);
  /// Runs `change(now)` and `finish_update` unless the sender is closing.
  Status update_if_open(const std::function<Status(Instant)>& change) noexcept;

  /// Records the pending messages of `name` below `end_sequence`. Runs on the outbox's thread.
  void audit_removal(const std::string& name, std::uint64_t end_sequence);
  /// Takes the connections that the core has added since the previous call.
  void register_connections(Instant now);
  /// Returns the index of the connection's urgent lane.
  Result<std::uint32_t> open_urgent_lane(std::uint32_t connection_index) noexcept;
  /// Reads the state of one connection, without its urgent lane.
  RecoveredState read_recovered_state(std::uint32_t connection_index);
  Result<Destination> choose_connection(std::uint32_t group_index, std::uint32_t first_index,
                                        const SendOptions& options,
                                        std::optional<Instant> deadline) noexcept;
  /// Changes `destination` to a member that can take `size` bytes now, or returns false. With
  /// `expects_writable`, EventKind::writable then follows when any member can.
  bool try_change_member(Destination& destination, std::uint64_t size, bool expects_writable);
  Result<MessageId> send_to_destination(Destination destination, Payload payload,
                                        const SendOptions& options,
                                        std::optional<Duration> timeout);
  /// Adds the tags of the connections from `first_index` on to `tags`.
  RecoveredTags collect_recovered_tags(std::uint32_t first_index, RecoveredTags tags = {}) const;
  /// Gives `tags` to the connections of a series. With `keeps_stored_tags`, it raises and clears
  /// none.
  void store_passed_tags(Instant now, std::uint32_t connection_index, const PassedTags& tags,
                         bool keeps_stored_tags);
  /// Returns `send()`, during which the tag is reserved.
  Result<MessageId> send_in_tag_order(std::uint32_t connection_index, const SendOptions& options,
                                      const std::function<Result<MessageId>()>& send);
  /// Keeps a reservation for a thread that repeats its call after a timeout. Takes the lock.
  void retain_tag(std::uint32_t connection_index, std::uint64_t tag) noexcept;
  /// Also lowers `poll_time_` to the next expiry.
  void release_expired_tags(Instant now);
  /// Also returns when the sender closes.
  Status wait_for_lower_tags(Lock& lock, const Destination& destination,
                             std::optional<Instant> deadline);
  void wake_blocked_tags();
  /// Belongs to a withdrawal, after which `last_stored_tag` must not cover `tag`.
  void withdraw_tag(std::uint32_t connection_index, std::uint64_t tag);
  /// Passes a message for which there is space to the core.
  Result<MessageId> accept_message(Instant now, const Destination& destination,
                                   SharedPayload payload, const SendOptions& options,
                                   std::uint32_t saved_size);
  /// After a success the thread keeps its turn, which `end_turn` must end.
  Status wait_for_capacity(Lock& lock, Destination& destination, std::uint64_t size,
                           std::optional<Instant> deadline);
  /// A further call of this thread until `expiry_time` continues its turn.
  void end_turn(std::uint32_t connection_index, Instant expiry_time = Instant::min());
  /// A waiting message without a key has a turn at every member.
  void end_other_turns(const Destination& destination, Instant expiry_time = Instant::min());
  Result<MessageId> submit_message(Destination destination, Payload&& payload,
                                   std::uint32_t saved_size, const SendOptions& options,
                                   std::optional<Instant> deadline) noexcept;
  /// Withdraws the message if it is not stored by `deadline`. A disk that has not failed gets at
  /// least 250 ms from `start_time`.
  Status wait_until_stored(std::uint32_t connection_index, std::uint64_t sequence, Instant deadline,
                           Instant start_time);
  /// Tells the next start which withdrawn messages are in doubt, and waits briefly for that write.
  void note_withdrawals(Lock& lock);
  void write_withdrawals();
  /// Calls `MessageLedger::extend_flush`, and returns when it must be called again.
  Instant renew_flush(const FlushTargets& targets);
  /// Fails with `code` if the outbox has messages that no connection sends. Takes the lock.
  Status check_unconnected_names(ErrorCode code);
  /// Waits for the write of the acknowledgements that came after `close`. Takes the lock.
  Status wait_for_late_acknowledgements();
  /// Unlocks the directory of a closed sender that has nothing more to write. Takes the lock.
  void release_finished_outbox();
  void destroy_outbox();
  /// Runs on the outbox's thread, which afterwards reads the sockets until the next request.
  void execute_outbox_request(const OutboxRequest& request);
  /// Requires a closed core. Starts to commit what is due, until the first failure.
  void commit_remaining_records(Lock& lock);
  void apply_resolution(const NameResolver::Resolution& resolution);

  const Logger logger_;
  /// Null without SenderOptions::audit.
  const std::unique_ptr<AuditLog> audit_log_;
  const std::string sender_name_;
  SystemRandom random_;
  OpenSslEngine engine_;
  RevocationFile revocation_file_;
  TlsClientHandshakeFactory handshakes_{engine_, random_};
  PayloadPool payload_pool_;
  PayloadCodec codec_;
  const Compression compression_;
  const bool is_durable_;
  const bool has_increasing_tags_;
  const bool has_explicit_acknowledgement_;
  /// Guards `outbox_`, and is never taken under `mutex_`.
  FairMutex outbox_mutex_;
  /// Takes its place for `OutboxStore::note_withdrawals`. Destroying `outbox_` needs both.
  std::mutex withdrawal_mutex_;
  std::unique_ptr<OutboxStore> outbox_;

  /// Has its own lock, under which no other is taken.
  TagOrder tag_order_;

  /// `close` stops it, so that no callback outlasts the members below.
  NameResolver resolver_;
  FairMutex mutex_;
  SenderCore core_;
  SenderPoller poller_;
  UplinkSet uplinks_;
  UplinkDiscovery discovery_{uplinks_, poller_, logger_};
  TransmitQueue output_;
  SendBatcher batcher_;
  PayloadPacker payload_packer_;
  std::vector<ConnectionState> connections_;
  State state_ = State::open;
  /// When the core or `unread_sockets_` next need attention.
  Instant poll_time_ = kNever;
  SenderPoller::ReadySet unread_sockets_;
  /// The I/O thread polls the core again at once, so other threads leave the transmission to it.
  bool is_io_thread_busy_ = false;
  /// A thread is inside `run_io_once`; and nobody has woken it yet.
  bool is_consumer_polling_ = false;
  bool is_consumer_asleep_ = false;
  /// The earliest deadline of any `close` call.
  Instant drain_deadline_ = kNever;
  /// A connection was added, and `poll_core` has not started its handshake yet.
  bool has_new_connection_ = false;
  bool is_request_out_ = false;
  Instant request_start_time_;
  /// When the outbox next checks that its journal was not cut short.
  Instant repair_time_;
  Status commit_status_;
  /// When `release_expired_tags` next has work.
  Instant tag_expiry_time_ = kNever;
  /// How many calls of `note_withdrawals` there were, and how many of them a write has covered.
  std::uint64_t requested_note_count_ = 0;
  std::uint64_t written_note_count_ = 0;
  /// When the running write of a note exceeds its timeout.
  Instant note_deadline_;
  /// `close` no longer waits for the outbox.
  bool has_closed_ = false;
  /// The application has acknowledged an outcome after `has_closed_` was set.
  bool has_late_acknowledgement_ = false;

  std::vector<Completion::Data> completions_;
  std::vector<Event> new_events_;
  EventQueue events_;
  /// Whether `events_` has a `storage_damaged`, and whether a polled one is unacknowledged.
  bool has_queued_damage_ = false;
  bool has_polled_damage_ = false;
  LevelSignal signal_;
  /// Signals completions, events and `close`.
  FutexCondition output_condition_;
  /// Signals what `send`, `flush` and `close` wait for, after `has_progress_` was set.
  FutexCondition progress_condition_;
  bool has_progress_ = false;

  std::mutex close_mutex_;
  std::optional<Status> close_status_;
  Worker outbox_worker_{"pullwire-outbox"};
  /// Runs while the outbox's thread hangs.
  Worker withdrawal_worker_{"pullwire-undo"};
  std::thread thread_;
};

}  // namespace pullwire
