// The threads and sockets around a ReceiverCore.
#pragma once

#include "crypto/system_random.hpp"
#include "handshake/openssl_engine.hpp"
#include "receiver/receiver_core.hpp"
#include "runtime/audit_log.hpp"
#include "runtime/os/resident_memory.hpp"
#include "runtime/receiver/authorizer.hpp"
#include "runtime/receiver/handshake_thread.hpp"
#include "runtime/receiver/listeners.hpp"
#include "runtime/receiver/revocation_store.hpp"
#include "runtime/receiver/shard_thread.hpp"

namespace pullwire {

/// Implements Receiver. Thread-safe.
class ReceiverRuntime : public ProcessBound {
 public:
  static Result<std::unique_ptr<ReceiverRuntime>> open(ReceiverOptions options,
                                                       std::uint32_t partition_count = 1);
  ReceiverRuntime(ReceiverOptions options, const BudgetConfig& config, Listeners listeners,
                  std::uint32_t partition_count);
  ~ReceiverRuntime();

  const std::shared_ptr<Inbox>& get_inbox() const { return inbox_; }
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  ShardThread& get_shard_thread(std::string_view sender_name) {
    return *shard_threads_[core_.get_shard_index(sender_name)];
  }

  /// Calls `change`, which uses a setter of the core, and lets every shard act on it.
  Status update_core(const std::function<Status(ReceiverCore&)>& change);
  std::vector<Event> poll_events();
  /// See `PartitionedReceiver::dispatch_events`.
  bool dispatch_events(const std::function<bool(const Event&)>& handle_event);
  /// Covers only the reports that `poll_events` has returned, or `handle_event` has got.
  void acknowledge_reports(const std::string& sender_name, EventKind kind);
  void disconnect_sender(const std::string& sender_name, const Error& error);
  Status set_credentials(Credentials credentials);
  ReceiverStatistics get_statistics(bool include_connections);
  Status close(Duration timeout);

 private:
  Status close(Duration timeout, Duration min_write_time);
  /// Throws std::system_error if a thread cannot be created.
  Status start_threads(std::uint32_t shard_count);
  Status join_group(ReceiptStore& store, const std::string& group_name, const GroupMember& member);
  void attach_sender(std::uint32_t server_index, IncomingHandshake handshake);
  /// Asks `authorize` again about each sender.
  void authorize_senders();
  /// Ends the sessions of the senders that are no longer trusted.
  void verify_peers();
  void schedule_authorization(Instant time);
  void update_reset_secret();
  void report_failure(const HandshakeFailure& failure);
  /// Waits until `condition` holds for every shard, or until `get_deadline()`.
  void wait_for_shards(bool (ReceiverShard::*condition)() const,
                       const std::function<Instant()>& get_deadline);
  /// Tries once to remove this process's attempts at suspects, which would count as crashes.
  void remove_delivery_attempts(const std::function<Instant()>& get_deadline);

  const bool acknowledges_explicitly_;
  const Logger logger_;
  /// Null without ReceiverOptions::audit.
  std::unique_ptr<AuditLog> audit_log_;
  SystemRandom random_;
  OpenSslEngine engine_;
  RevocationStore revocation_store_;
  ReceiverCore core_;
  StoreExecutor executor_;
  Authorizer authorizer_;
  const std::vector<std::string> addresses_;
  ResidentMemory resident_memory_;
  std::shared_ptr<Inbox> inbox_;
  std::vector<std::unique_ptr<ShardThread>> shard_threads_;
  std::vector<std::unique_ptr<HandshakeThread>> handshake_threads_;
  Worker authorization_timer_{"pullwire-auth"};
  const std::uint64_t max_prefault_size_;
  bool is_started_ = false;

  std::atomic<std::uint64_t> handshake_count_ = 0;
  std::atomic<std::uint64_t> failed_handshake_count_ = 0;

  /// Guards the members below it up to `close_mutex_`.
  std::mutex mutex_;
  /// Empty once closed.
  Listeners listeners_;
  std::uint64_t final_drop_count_ = 0;
  Instant failure_window_end_;
  std::size_t reported_failure_count_ = 0;
  /// The senders with EventKind::outbox_behind in the latest `poll_events`.
  std::vector<std::string> polled_names_;

  std::mutex close_mutex_;
  /// The earliest deadline of any `close` call.
  std::atomic<Instant> drain_deadline_ = kNever;
  std::optional<Status> close_status_;
  std::atomic<bool> is_closing_ = false;
};

}  // namespace pullwire
