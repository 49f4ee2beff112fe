// The sending end. Every method is thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pullwire/audit.hpp"
#include "pullwire/credentials.hpp"
#include "pullwire/outbox.hpp"
#include "pullwire/statistics.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

class Group;
class SenderRuntime;
struct GroupOptions;

/// One way out of this host. With both fields empty, the routing table decides.
struct Uplink {
  std::string interface;
  std::string local_address;
  /// Carries payload only while no other uplink works.
  bool backup = false;
  bool operator==(const Uplink&) const = default;
};

struct SenderOptions {
  Credentials credentials;
  /// At most 8. Empty means one default uplink. While that is the only one, each further interface
  /// with a default route is used too, as a backup if the route has a higher metric.
  std::vector<Uplink> uplinks;
  /// Required.
  std::optional<Outbox> outbox;
  std::uint64_t max_message_size = 4_MiB;
  LogCallback log;
  KeyLogCallback key_log;
  /// With true, the reports `receipts_lost`, `outbox_behind` and `storage_damaged` come again after
  /// each restart until `acknowledge_reports`. With false, the next `poll_events` acknowledges
  /// them.
  bool explicit_acknowledgement = false;
  /// A message is flagged as a possible repeat if another start may have used its tag. A directory
  /// outbox also accepts the tags of a connection or a group in their order: a send waits behind a
  /// waiting lower tag, and returns `invalid_argument` for a lower tag that was never sent before.
  /// Set it to false if tags are hashes, start again, or reach `send` in any order. With false and
  /// `explicit_acknowledgement`, a directory outbox flags every message of a connection from its
  /// `outbox_behind` until `acknowledge_reports`.
  bool increasing_tags = true;
  /// Without it, a route whose UDP is blocked, throttled or too small also gets a TCP path.
  bool udp_only = false;
  AuditOptions audit;
  /// Compresses each payload in `send`, unless it does not shrink. Receivers need no setting.
  /// Payment batches shrink 2 to 3 times with lz4, which saves CPU time at both ends, and 3 to 5
  /// times with zstd, which suits narrow links. It is off because a message's size is visible on
  /// the network: whoever can put text into a message can use that size to guess the rest. Turn it
  /// on if no message mixes one party's text with another's secrets. See journal/compression.md.
  Compression compression = Compression::none;
  /// For a binding that sets `explicit_acknowledgement` although its application has not. With
  /// true, an unacknowledged `outbox_behind` flags no message.
  bool wrapper_acknowledges = false;
};

struct ReceiverAddress {
  /// The name that the receiver's certificate must have.
  std::string name;
  /// Each is "host:port" or "[ipv6]:port". Names are resolved again on reconnect.
  std::vector<std::string> addresses;
};

struct ConnectOptions {
  /// The name that the receiver's certificate must have; also this connection's key in the outbox.
  std::string name;
  std::vector<std::string> addresses;
  /// Receivers that share the primary's receipt store and take over when it fails. The connection
  /// returns to the primary by itself.
  std::vector<ReceiverAddress> standbys;
  /// Bound on messages without an acknowledged outcome; each counts as at least 256 bytes.
  /// At least `max_message_size`. With a directory outbox it bounds those that are being sent, and
  /// again those that wait for their sync; the others are only on the disk.
  std::uint64_t send_buffer = 16_MiB;
  /// Only checks that the receiver would accept the connection and answers protected packets, which
  /// EventKind::connected then reports. It takes over from nobody, and takes no messages.
  bool diagnostic = false;
};

struct SendOptions {
  /// The application's own key. It travels with the message and is kept in its receipt.
  std::uint64_t tag = 0;
  /// With false, the message is handed over as soon as it is complete and delays no other.
  bool ordered = true;
  /// Replaces the `timeout` of `send` for the wait until a durable outbox has synced the message.
  /// It starts when the message is accepted.
  std::optional<Duration> sync_timeout;
  /// For a Group only: chooses the connection, and with it the order.
  std::optional<std::uint64_t> key;
  /// At this time of the sender's clock, the message is cancelled as by `Sender::cancel`.
  std::optional<std::chrono::system_clock::time_point> expires_at;
  /// They count toward `max_message_size`, with up to 6 more bytes each, except for up to 256 bytes
  /// of those named "pullwire-*". A message with headers is always copied.
  std::vector<Header> headers;
  /// A `high` message goes ahead of the `normal` ones at both ends. Each class has its own order,
  /// streams and `send_buffer`. While both have a backlog, `normal` gets an eighth of the turns.
  Priority priority = Priority::normal;
};

/// What a durable outbox held for one connection when the sender was opened.
/// Its unacknowledged outcomes come again through `poll_completions`.
struct RecoveredState {
  /// Tags of messages without an outcome, in send order; without `increasing_tags`, those with
  /// Priority::high come last. For a backlog above 64 MiB they are read from the disk by each call,
  /// and lack those whose outcomes have been acknowledged since.
  std::vector<std::uint64_t> pending_tags;
  /// Continue after it. It is the highest tag that was ever stored, with either priority, but stays
  /// below a normal message that was refused for lack of space and then passed by a high one.
  /// Without `increasing_tags`, it is the tag of the latest message with Priority::normal.
  std::optional<std::uint64_t> last_stored_tag;
  /// Set if that read failed; `pending_tags` is then empty.
  std::optional<Error> error;
  /// The highest tag with Priority::high; without `increasing_tags`, the latest.
  std::optional<std::uint64_t> last_high_priority_tag;
};

/// Input that the application has yet to send, such as the files in a spool directory.
struct InputBacklog {
  std::uint64_t message_count = 0;
  std::uint64_t byte_count = 0;
  /// Of the oldest input without an outcome, which may already have been sent.
  Duration oldest_age{};
};

/// The outcome of one message. Move-only; may outlive its Sender.
class PULLWIRE_API Completion {
 public:
  struct Data {
    MessageId id;
    std::uint64_t tag = 0;
    Outcome outcome = Outcome::unknown;
    std::uint32_t rejection_code = 0;
    std::string rejection_reason;
    std::uint32_t connection_index = 0;
    std::string reply;
    bool reply_dropped = false;
    Cancellation cancellation = Cancellation::none;
    Priority priority = Priority::normal;
    /// For use inside the library.
    std::uint32_t queue_index = 0;
  };

  Completion(Data data, std::shared_ptr<SenderRuntime> runtime);
  Completion(Completion&&) noexcept = default;
  Completion& operator=(Completion&&) noexcept = default;

  const MessageId& id() const { return data_.id; }
  std::uint64_t tag() const { return data_.tag; }
  Outcome outcome() const { return data_.outcome; }
  /// These two are set for `rejected`, and for an `unknown` message that the receiver has refused
  /// for its size or its headers.
  std::uint32_t rejection_code() const { return data_.rejection_code; }
  const std::string& rejection_reason() const { return data_.rejection_reason; }
  /// What the receiving application gave to `consume_with_reply`; empty unless `delivered`.
  const std::string& reply() const { return data_.reply; }
  /// Whether the receipt store may have had a reply, and has dropped it: a copy of this outbox had
  /// stored the outcome, or the reply was damaged.
  bool reply_dropped() const { return data_.reply_dropped; }
  /// For `not_delivered` and `unknown`: whether a cancellation or an expiry has ended the message.
  Cancellation cancellation() const { return data_.cancellation; }
  Priority priority() const { return data_.priority; }
  /// Equals `Connection::index()` of the connection that sent the message. See Group for a group's
  /// messages with Priority::high.
  std::uint32_t connection_index() const { return data_.connection_index; }

  /// Lets the outbox forget the outcome. Until then it counts against `send_buffer`, and a
  /// durable outbox reports it again after a restart. Further calls do nothing.
  void acknowledge();
  /// Acknowledges each of `completions`, with less locking than single calls.
  static void acknowledge_all(std::span<Completion> completions);

 private:
  friend class SenderRuntime;
  Data data_;
  std::shared_ptr<SenderRuntime> runtime_;
};

/// A handle to the messages for one receiver. Copyable; returns `closed` once its Sender is.
class PULLWIRE_API Connection {
 public:
  /// For use inside the library.
  Connection(std::uint32_t queue_index, std::shared_ptr<SenderRuntime> runtime);

  /// Counts the sender's connections from 0, in the order of `connect` calls.
  std::uint32_t index() const { return index_; }

  /// Copies `payload`, and waits up to `timeout` for space and, with a durable outbox, for the
  /// sync. A disk that has not failed gets at least 250 ms for that. An error means that the
  /// message was not accepted and is not sent, except for `closed` during the wait for the sync:
  /// the message then gets a completion. After a crash, or a write in doubt that the disk could not
  /// withdraw, `get_recovered_state` tells what the disk kept and the sender transmits.
  Result<MessageId> send(std::span<const std::byte> payload, const SendOptions& options = {},
                         Duration timeout = kNoTimeout);
  /// As above, without a copy: the sender holds `payload.owner` at most until the outcome.
  Result<MessageId> send(SharedPayload payload, const SendOptions& options = {},
                         Duration timeout = kNoTimeout);

  /// Never blocks. Returns `would_block` when the buffer is full, and EventKind::writable follows.
  /// With a durable outbox, EventKind::stored follows a success.
  Result<MessageId> try_send(std::span<const std::byte> payload, const SendOptions& options = {});
  Result<MessageId> try_send(SharedPayload payload, const SendOptions& options = {});

  /// Requests link credit for a message of about `size` bytes that will be sent after `delay`.
  void announce(std::uint64_t size, Duration delay);
  /// Adds `backlog` to the connection's statistics at both ends, until the next call replaces it.
  /// Its age advances by itself.
  void set_input_backlog(const InputBacklog& backlog);

  /// Waits until every message accepted before the call has an outcome.
  Status flush(Duration timeout);

  RecoveredState get_recovered_state() const;
  /// Returns the id of the receiver's receipt store, or nothing unless it is connected.
  std::optional<UniqueId> get_receipt_store_id() const;

 private:
  friend class Group;
  friend class OutboxReports;
  friend class PendingFlush;
  friend class WaitingTags;
  std::uint32_t index_;
  /// The core's index, which also counts the connections of the high class.
  std::uint32_t queue_index_;
  std::shared_ptr<SenderRuntime> runtime_;
};

/// Owns the uplinks, the outbox and one I/O thread. Move-only.
class PULLWIRE_API Sender {
 public:
  static Result<Sender> open(SenderOptions options);

  Sender(Sender&&) noexcept;
  Sender& operator=(Sender&&) noexcept;
  /// Calls `close` with no time to drain.
  ~Sender();

  /// Returns at once; the handshake runs in the background and is retried until `close`.
  /// Each `options.name` can be connected once.
  Result<Connection> connect(const ConnectOptions& options);
  /// Connects each member's name, or after an error none; see pullwire/group.hpp.
  Result<Group> connect_group(const GroupOptions& options);
  /// Returns the connection names that the outbox holds messages or outcomes for. Those with
  /// Priority::high are under "NAME/urgent", which is connected together with NAME.
  std::vector<std::string> get_recovered_names() const;
  /// Returns the next few MiB of what a directory outbox holds for the connection `name`, oldest
  /// first, from `first_sequence` on. The result is empty at the end. Blocks on the disk.
  Result<std::vector<OutboxEntry>> read_outbox(const std::string& name,
                                               std::uint64_t first_sequence = 0) const;
  /// Deletes the entries of `name` below `end_sequence`, and returns once that is synced. `name`
  /// must not be connected. The entries have stated their outcomes; no completion follows, also if
  /// `name` is connected later. After `timeout` the deletion is still retried.
  Status remove_from_outbox(const std::string& name, std::uint64_t end_sequence,
                            Duration timeout = kNoTimeout);

  /// Stops sending the message, and returns once a durable outbox has synced that; after `timeout`
  /// the sync is still retried. The completion follows when a receiver has answered:
  /// `not_delivered` if the message took no effect, otherwise its verdict or `unknown`. Does
  /// nothing for a message that has an outcome. `id` must be of a connected name.
  Status cancel(const MessageId& id, Duration timeout = kNoTimeout);

  /// Returns the available outcomes, waiting up to `timeout` for one.
  /// Returns early, possibly empty, when an event arrives or the sender closes.
  std::vector<Completion> poll_completions(Duration timeout);
  /// Returns the available events without waiting.
  std::vector<Event> poll_events();
  /// Acknowledges all reports that `poll_events` has returned, so handle each of them first.
  void acknowledge_reports();
  /// Returns a descriptor that is readable while completions or events are available.
  /// The sender owns it; do not read or close it.
  int get_descriptor() const;

  Status add_uplink(const Uplink& uplink);
  Status remove_uplink(const Uplink& uplink);
  /// Later handshakes use `credentials`, which must have the same name. A receiver that they no
  /// longer trust is disconnected.
  Status set_credentials(Credentials credentials);

  SenderStatistics get_statistics() const;

  /// Waits until every message accepted before the call has an outcome. Then returns
  /// `invalid_argument` if the outbox holds messages for a name that is not connected.
  Status flush(Duration timeout);
  /// Refuses new messages, drains for up to `timeout` and stops. What is left stays in a durable
  /// outbox, or gets `not_delivered` or `unknown`; `poll_completions` and `acknowledge` still
  /// work afterwards. Returns `timeout` if anything was left, also for a name that is not
  /// connected. It waits at most 1 s more for a disk that hangs; the destructor waits for it.
  /// A message whose sync has failed or not finished by then is withdrawn, and gets `unknown`.
  /// The outbox directory is unlocked once every outcome has been acknowledged.
  Status close(Duration timeout);
  /// Closes with no time to drain, and unlocks the outbox directory at once. Outcomes that are
  /// acknowledged later come again at the next start.
  void release_outbox();

 private:
  friend class PendingFlush;
  explicit Sender(std::shared_ptr<SenderRuntime> runtime);
  std::shared_ptr<SenderRuntime> runtime_;
};

}  // namespace pullwire
