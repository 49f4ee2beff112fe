// The whole sending protocol, without sockets, threads, clocks or disks.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "sender/sender_config.hpp"
#include "wire/priority.hpp"

namespace pullwire {

class ConnectionGroup;
class EndpointTable;
class GatewayReporter;
class LaneSet;
class ReceiverEndpoint;
class OutboxScheduler;
class SenderConnection;
struct SenderContext;
struct StoredConnection;
struct UrgentLane;
class UrgentLanes;

struct GroupLayout {
  std::uint32_t group_index = 0;
  /// The connections have consecutive indexes.
  std::uint32_t first_connection_index = 0;
  std::vector<std::string> connection_names;
  /// See Group::get_last_stored_tag.
  std::optional<std::uint64_t> last_stored_tag;
  std::optional<std::uint64_t> last_high_priority_tag;
  /// As in GroupPlan.
  std::optional<std::uint64_t> normal_passed_tag;
  std::optional<std::uint64_t> high_passed_tag;
};

/// Not thread-safe. `now` never decreases. After any input, call `poll_transmit`, then collect
/// completions, events and outbox requests.
class SenderCore {
 public:
  /// Host names and lanes need a `resolver`.
  SenderCore(SenderConfig config, RandomSource& random, ClientHandshakeFactory& handshakes,
             AddressResolver* resolver = nullptr);
  ~SenderCore();

  /// Returns the uplink's `Route::socket_index`, which is below kMaxPathCount and is reused
  /// after `remove_uplink`.
  Result<std::uint32_t> add_uplink(Instant now, const UplinkConfig& config);
  void remove_uplink(Instant now, std::uint32_t uplink_index);

  /// Returns the connection's index.
  Result<std::uint32_t> add_connection(Instant now, const ConnectionConfig& config);
  /// Adds a connection for each lane or member, and the others that `plan_group` selects. After an
  /// error it has added none.
  Result<GroupLayout> add_group(Instant now, const GroupConfig& config);
  ConnectionGroup& get_group(std::uint32_t group_index) const { return *groups_.at(group_index); }
  /// Returns the index of the urgent lane of a connection or of its group, and opens it unless it
  /// is open. See UrgentLanes.
  Result<std::uint32_t> open_urgent_lane(Instant now, std::uint32_t connection_index);
  std::optional<std::uint32_t> find_urgent_lane(std::uint32_t connection_index) const;
  /// Returns it only to its base connection.
  std::optional<std::uint32_t> find_own_urgent_lane(std::uint32_t connection_index) const;
  /// Counts the urgent lanes too, which the core may open by itself.
  std::size_t count_connections() const { return connections_.size(); }
  Priority get_priority(std::uint32_t connection_index) const;
  /// These return what the connection's completions and events have.
  std::uint32_t get_public_index(std::uint32_t connection_index) const;
  const std::string& get_public_name(std::uint32_t connection_index) const;
  /// These two take the result of `AddressResolver::request_addresses`.
  void set_addresses(const ResolvedReceiver& receiver, const std::vector<Address>& addresses);
  void report_lookup_failure(const ResolvedReceiver& receiver, const Error& error);
  /// Ends each session for which `verify` fails; its connections start a new handshake.
  void verify_peers(Instant now, const std::function<Status(const PeerIdentity&)>& verify);

  /// Returns the error that `submit_message` would return for `size` bytes. After
  /// `would_block`, EventKind::writable follows.
  Status check_capacity(std::uint32_t connection_index, std::uint64_t size);
  /// If `options` has headers, `payload` is the result of `append_headers`. `saved_size` is as in
  /// DataFrame. The original size must fit the limits, and the stored size is charged. A message
  /// with Priority::high goes to the connection's urgent lane.
  Result<MessageId> submit_message(Instant now, std::uint32_t connection_index,
                                   SharedPayload payload, const SendOptions& options,
                                   std::uint32_t saved_size = 0);
  /// Returns the index of the message's connection.
  Result<std::uint32_t> cancel_message(Instant now, const MessageId& id);
  void announce_message(Instant now, std::uint32_t connection_index, std::uint64_t size,
                        Duration delay);
  void set_input_backlog(Instant now, std::uint32_t connection_index, const InputBacklog& backlog);
  /// `connection_index` is `Completion::Data::queue_index`.
  void acknowledge_outcome(Instant now, std::uint32_t connection_index, std::uint64_t sequence);

  void handle_datagram(Instant now, const Datagram& datagram);
  /// Runs timers, queues datagrams and returns the time of the next call, which is `now` if
  /// `output` must be flushed first.
  Instant poll_transmit(Instant now, TransmitQueue& output);

  /// Appends to `output`.
  void take_completions(std::vector<Completion::Data>& output);
  void take_events(std::vector<Event>& output);
  /// The application has received every event that `take_events` has returned.
  void mark_reports_seen();
  /// Acknowledges the `receipts_lost` and `outbox_behind` events that were marked as seen.
  /// Returns whether there was one.
  bool acknowledge_reports(Instant now);
  /// Calls AttachHistory::reopen_report for each connection. Returns whether one was
  /// unacknowledged.
  bool reopen_reports(Instant now, std::chrono::system_clock::time_point data_time);

  /// Returns the commit or read to execute next; null if none is due or one is still out.
  /// It stays valid and unchanged until `handle_outbox_response`. What has failed comes again.
  const OutboxRequest* take_outbox_request(Instant now);
  void handle_outbox_response(Instant now, const OutboxResponse& response);
  OutboxScheduler& get_outbox() const { return *outbox_; }
  /// Whether records are waiting for, or in, a batch.
  bool has_outbox_records() const;

  SendProgress get_progress(std::uint32_t connection_index) const;
  RecoveredState get_recovered_state(std::uint32_t connection_index) const;
  std::optional<UniqueId> get_receipt_store_id(std::uint32_t connection_index) const;
  SenderStatistics get_statistics(Instant now) const;

  /// Tells the receivers, and gives each message that is not stored its final outcome. Those of
  /// a request that is out get theirs if it fails. Afterwards only `acknowledge_outcome`, the
  /// `take_` methods and `handle_outbox_response` have any effect, and every outbox record is due
  /// at once.
  void close(Instant now, TransmitQueue& output);

 private:
  /// Leaves out the diagnostic connections that own nothing in the outbox.
  std::map<std::string, StoredConnection> list_stored_connections() const;
  Status check_new_connection(const std::string& name, std::uint64_t send_buffer) const;
  Status check_new_group(const GroupConfig& config) const;
  SenderConnection& open_connection(Instant now, const ConnectionConfig& config);
  /// Also takes the connection out of its group.
  SenderConnection& open_direct_connection(Instant now, const ConnectionConfig& config);
  std::unique_ptr<SenderConnection> make_connection(Instant now, std::uint32_t index,
                                                    const ConnectionConfig& config,
                                                    RecoveredConnection recovered);
  SenderConnection& make_report_only_connection(Instant now, const ConnectionGroup& group,
                                                const std::string& name,
                                                RecoveredConnection recovered);
  void open_report_only_connection(Instant now, ConnectionGroup& group, const std::string& name,
                                   RecoveredConnection recovered);
  /// Requires that `name` is in the outbox and not open.
  void open_tag_probe(Instant now, ConnectionGroup& group, const std::string& name);
  /// Frees `name` for the application. Returns the connection that had it, or null.
  SenderConnection* close_report_only_connection(Instant now, const std::string& name);
  /// Has `group` compare each connection that the receipt store has for it. Returns whether it has
  /// opened one.
  bool open_stored_connections(Instant now, ConnectionGroup& group);
  /// Requires that `UrgentLanes::check_opening` succeeds.
  void open_urgent_lane(Instant now, UrgentLane& lane, bool is_in_store);
  /// Returns whether the outbox or a report-only connection has `name`.
  bool has_stored_name(const std::string& name) const;
  /// Opens `lane` unless it is open or cannot be.
  void open_stored_urgent_lane(Instant now, UrgentLane& lane);
  /// Calls `visit` with each connection, also with the report-only ones.
  void visit_connections(const auto& visit);
  void remove_unused_endpoints();
  /// Returns whether `endpoint` has had a change that any connection may depend on.
  bool take_endpoint_change(ReceiverEndpoint& endpoint);
  /// Visits the connections that are due, and the groups. Returns when those that the PollSchedule
  /// lacks next need a call.
  Instant update_connections(Instant now);
  /// These return when they should next be called.
  Instant update_lanes(Instant now, LaneSet& lanes, bool is_full_poll);
  Instant update_groups(Instant now, bool is_full_poll);
  Instant update_urgent_lanes(Instant now, bool is_full_poll);
  /// Returns the index of an endpoint whose urgent lane has data to send, if it may go first.
  std::optional<std::size_t> find_urgent_endpoint() const;

  std::unique_ptr<SenderContext> context_;
  std::vector<std::unique_ptr<SenderConnection>> connections_;
  std::map<std::string, std::unique_ptr<SenderConnection>> report_only_connections_;
  /// The report-only connections whose names the application has connected since.
  std::vector<std::unique_ptr<SenderConnection>> closed_connections_;
  /// Their sessions refer to the connections' queues, so they are destroyed first.
  std::unique_ptr<EndpointTable> endpoints_;
  std::vector<std::unique_ptr<ConnectionGroup>> groups_;
  std::unique_ptr<UrgentLanes> urgent_lanes_;
  std::unique_ptr<OutboxScheduler> outbox_;
  std::unique_ptr<GatewayReporter> reporter_;
  std::size_t next_endpoint_index_ = 0;
  /// Of the bursts on the uplinks.
  PriorityShare burst_share_;
  Instant report_only_deadline_ = kNever;
  /// Whether `update_connections` has left a connection that is not steady.
  bool has_unsteady_connection_ = false;
  /// Whether `take_events` has returned a rollback report since the next two steps last ran.
  bool has_unseen_reports_ = false;
  bool has_unacknowledged_reports_ = false;
  /// What the latest `poll_transmit` returned.
  Instant poll_deadline_ = kNever;
};

}  // namespace pullwire
