// The sessions and senders of one I/O thread.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/audit_sink.hpp"
#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "pullwire/receiver.hpp"
#include "receiver/delivery/delivery.hpp"
#include "receiver/handshake_reply.hpp"
#include "receiver/socket_backlog.hpp"
#include "receiver/store_request.hpp"

namespace pullwire {

class AttachQueue;
class Budget;
class ConnectionAcceptor;
class DeliveryQueue;
class OwnershipWatcher;
class ResetTokenIssuer;
class SessionTable;
struct Grant;
struct SenderRecord;
struct ShardContext;

/// Not thread-safe. `now` never decreases. After any input, call `poll_transmit`, then collect
/// store requests, handshake replies and events. The completion of a store request is an input.
class ReceiverShard {
 public:
  ReceiverShard(Instant now, std::uint32_t index, Budget& budget, DeliveryQueue& queue,
                const ReceiptStore& store, RandomSource& random,
                const ResetTokenIssuer& reset_tokens, std::shared_ptr<BufferArena> arena);
  ~ReceiverShard();

  /// Opens a session, unless `admission` is the error with which to refuse the sender. The reply
  /// comes from `take_handshake_replies`.
  void attach_sender(Instant now, IncomingHandshake handshake, const Status& admission,
                     std::uint32_t server_index = 0);
  /// Optional. Overlaps the cache misses that `handle_datagram` would take one by one.
  void prefetch_sessions(std::span<const Datagram> datagrams);
  /// Takes any datagram that is not a handshake packet. May queue a reset hint.
  void handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output);
  /// Takes back, and empties, settled deliveries whose `source->shard_index` is this shard's.
  void handle_settlements(Instant now, DeliveryList& deliveries);
  /// Runs timers, exchanges with the budget, queues datagrams and returns the next call's time.
  Instant poll_transmit(Instant now, TransmitQueue& output);

  /// Returns how many complete messages wait for `push_deliveries` or `poll_transmit`.
  std::size_t count_new_deliveries() const;
  /// Optional. Passes them to the delivery queue.
  void push_deliveries();
  /// See SenderSchedule.
  std::size_t count_awake_senders() const;
  /// Returns a moving average over the sessions that were sent packets.
  Duration get_round_trip_time() const { return round_trip_time_; }

  /// Takes the CPU time that the thread has used since the previous call, and the part of it that
  /// sent the output. The budget judges overload by them.
  void add_cpu_time(Duration cpu_time, Duration send_time);

  /// See `DeliveryQueue::set_suspended_time`.
  void set_suspended_time(Duration suspended_time);
  void set_audit_sink(AuditSink* audit);
  /// For a shared store: from now on it stores the senders' reports, and its own load. The
  /// parameters are as in FleetConfig.
  void enable_fleet_reports(std::string receiver_name, WallTime start_time, bool has_joined,
                            std::function<WallTime()> read_wall_clock);

  /// Returns, once, whether the delivery queue may have gained a message.
  bool take_queue_change();
  void take_events(std::vector<Event>& output);
  std::vector<HandshakeReply> take_handshake_replies();
  /// Call it until it returns null. One request of each kind is out at a time.
  std::unique_ptr<StoreRequest> take_store_request(Instant now);

  void set_sender_policy(Instant now, const std::string& sender_name, const SenderPolicy& policy);
  /// See `ReportTracker::acknowledge_reports`.
  void acknowledge_reports(const std::string& sender_name, EventKind kind,
                           Instant raise_time = kNever, std::optional<Priority> priority = {});
  /// Returns the names that have a session or an ownership.
  std::vector<std::string> list_senders() const;
  /// Ends the sender's sessions with `error`, and drops its queued and released messages.
  void disconnect_sender(Instant now, const std::string& sender_name, const Error& error);
  /// Ends each session for which `verify` fails, and tells its sender the error. An error of
  /// `authentication` also drops the messages that arrived under that certificate.
  void verify_peers(Instant now, const std::function<Status(const PeerIdentity&)>& verify);

  /// Stops admitting messages, drops the queued ones, and refuses attaches.
  void begin_drain(Instant now);
  /// Whether every delivery has come back and every receipt is stored.
  bool is_drained() const;
  /// After `begin_drain`: writes the drain records. Later settlements are not stored.
  void end_ownerships();
  /// Whether the drain records and acknowledgements are stored, or the store has failed.
  bool has_finished_writes() const;
  /// Sends the last outcomes and ends every session.
  void close(Instant now, TransmitQueue& output);

  void add_statistics(Instant now, bool include_connections, ReceiverStatistics& statistics) const;

 private:
  void observe_socket_wait(Instant now, Instant arrival_time);
  /// Takes how long a datagram or a timer has waited for the thread.
  void observe_pause(Duration pause);
  void exchange_with_budget(Instant now);
  void run_checks(Instant now);
  /// These run the timers of one name, which is awake.
  void check_sessions(Instant now, SenderRecord& sender);
  void check_records(Instant now, SenderRecord& sender);
  /// Returns whether an idle name has nothing to be told, so that it may sleep.
  bool is_steady() const;
  void sleep_if_idle(Instant now, SenderRecord& sender);
  void evict_delayed_messages(Instant now);
  /// See DeliveryQueue::remove_excess.
  void drop_excess_messages(Instant now);
  void end_replaced_sessions(Instant now);

  std::unique_ptr<ShardContext> context_;
  std::unique_ptr<SessionTable> sessions_;
  std::unique_ptr<AttachQueue> attaches_;
  std::unique_ptr<ConnectionAcceptor> acceptor_;
  std::unique_ptr<OwnershipWatcher> watcher_;
  std::vector<Grant> grants_;
  SocketBacklog socket_backlog_;
  Duration round_trip_time_{};
  Duration suspended_time_{};
  Instant check_time_;
  Instant eviction_time_;
  Instant excess_check_time_ = Instant::min();
  /// Whether a connection waited for the limits of its name at the latest check.
  bool has_limit_waiters_ = false;
  std::uint32_t reset_hint_allowance_ = 0;
  bool has_ended_ownerships_ = false;
};

}  // namespace pullwire
