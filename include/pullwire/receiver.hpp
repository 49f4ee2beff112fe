// The receiving end. Every method of Receiver is thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pullwire/audit.hpp"
#include "pullwire/credentials.hpp"
#include "pullwire/members.hpp"
#include "pullwire/receipts.hpp"
#include "pullwire/statistics.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

class Inbox;
class ReceiverRuntime;
struct Delivery;

/// How the receiver treats one sender name.
struct SenderPolicy {
  /// Share of a contended link and of contended memory, from 1 to 1000.
  std::uint32_t weight = 1;
  /// Wire bytes per second; 0 is unlimited.
  std::uint64_t rate_cap = 0;
  /// Bound on unconsumed bytes; 0 is unlimited. One message at a time may exceed it.
  std::uint64_t memory_quota = 0;
  /// No further message is admitted while true.
  bool paused = false;
};

/// How a receiver joins the member list of a group when it opens. One that is listed already keeps
/// its weight, so a restart does not undo a drain.
struct MemberOptions {
  /// The senders' `GroupOptions::name`. Empty joins no group: programs that share a database need
  /// not apply the same kind of messages. It needs a shared store.
  std::string group_name;
  /// Where the senders reach it; see GroupMember. The default is the bound `listen` addresses, so a
  /// wildcard address or a NAT needs this. They replace those of its previous start.
  std::vector<std::string> addresses;
  /// Only for a receiver that is not listed yet. With 0 it joins as draining.
  std::uint32_t weight = 1;
};

struct ReceiverOptions {
  Credentials credentials;
  /// Each is "address:port" or "[ipv6]:port". Port 0 picks a free port.
  std::vector<std::string> listen;
  /// This receiver's share of its ingress link in bytes per second: the initial estimate and a
  /// ceiling. With 0, the receiver measures it.
  std::uint64_t link_rate = 0;
  /// This receiver's share of the buffer in front of that link. With 0, it is estimated.
  std::uint64_t link_buffer = 0;
  /// Bound on partial, queued and unsettled messages. At least `max_message_size`.
  std::uint64_t memory_budget = 256_MiB;
  /// Required.
  std::shared_ptr<ReceiptStore> receipts;
  std::uint64_t max_message_size = 4_MiB;
  /// Credit that idle senders hold, summed over all of them. The default is derived from
  /// `link_buffer`; more lowers latency and lets a synchronised burst overflow that buffer.
  std::optional<std::uint64_t> standing_credit;
  /// 0 derives the count from `link_rate` and the available cores. At most 64.
  std::uint32_t io_threads = 0;
  std::uint32_t max_connections = 20'000;
  /// A message that was released this often without a delay is rejected with
  /// kRejectedTooManyDeliveries. 0 never gives up.
  std::uint32_t max_delivery_count = 0;
  /// With true, EventKind::outbox_behind comes again after each restart until
  /// `acknowledge_outbox_behind`. With false, the next `poll_events` acknowledges it.
  bool explicit_acknowledgement = false;
  /// Decides whether a verified sender name may connect; without it, all may. It is called at each
  /// handshake, by `set_credentials`, and every few seconds for each sender, from library threads.
  /// A refusal has the effect of `disconnect_sender`.
  std::function<bool(std::string_view sender_name)> authorize;
  LogCallback log;
  KeyLogCallback key_log;
  /// Appears in each packet, so that a load balancer can keep a sender's paths on one receiver.
  /// Give each receiver that shares a certificate its own value, and keep it across restarts.
  std::uint8_t server_id = 0;
  /// The headers that the application understands; see `Header::must_understand`.
  std::vector<std::string> known_headers;
  /// Declares that every receiver of the store applies a message only in a transaction that claims
  /// its receipt. Unless a disk is replaced, no cancellation is then `unknown`. A hand-over needs
  /// no request to the store. A former owner's hand-over fails at its claim. A Consumer sets it.
  bool transactional = false;
  /// Without it, each listen address also takes its TCP port, or logs a warning if that is in use.
  /// TCP connections use at most half of RLIMIT_NOFILE.
  bool udp_only = false;
  AuditOptions audit;
  /// Declares that the queue in front of the ingress link trims or drops unscheduled packets first.
  /// Senders then transmit their first round trip without a grant, which takes a quarter off p99.
  /// It is off because a burst would overflow a queue without that rule; the receiver then reports
  /// EventKind::ingress_rule_missing. See journal/ingress-rule.md.
  bool ingress_rule = false;
  MemberOptions member;
};

/// One received message. Move-only; may be settled from any thread and outlive its Receiver.
/// Settling empties the handle: further settling does nothing, and accessors must not be called.
class PULLWIRE_API Message {
 public:
  /// For use inside the library.
  Message(std::unique_ptr<Delivery> delivery, std::shared_ptr<Inbox> inbox);
  Message(Message&&) noexcept;
  Message& operator=(Message&&) noexcept;
  /// Calls `release`.
  ~Message();

  /// Whether the message is still unsettled.
  explicit operator bool() const { return delivery_ != nullptr; }

  /// Valid until the message is settled.
  std::span<const std::byte> payload() const;
  /// Returns the payload, without a copy, with an owner that keeps it valid after settlement.
  /// From then on those bytes are the application's and are outside `memory_budget`.
  SharedPayload share_payload() const;
  const MessageId& id() const;
  /// The name in the sender's verified certificate.
  const std::string& sender_name() const;
  /// The name of the sender's connection: that of its primary receiver, or of a group's lane. For
  /// Priority::high it is the name of the connection or the group, followed by "/urgent".
  const std::string& connection_name() const;
  /// The sender's `SendOptions::priority`.
  Priority priority() const;
  std::uint64_t tag() const;
  /// Returns a copy of the sender's `SendOptions::headers`.
  std::vector<Header> headers() const;
  /// The sender's `SendOptions::ordered`.
  bool ordered() const;
  /// Counts the hand-overs, this one included, since this receiver took the connection.
  std::uint32_t delivery_count() const;
  /// Whether this or another receiver may have handed the message over before. In a consumer, an
  /// earlier call of `apply` with the message counts too.
  bool redelivered() const;
  /// For an application that queues messages before it acts on them: whether, since the hand-over,
  /// the sender has cancelled the message or let it expire. Releasing it completes that.
  bool is_cancelled() const;
  /// Likewise, whether the sender was revoked, refused or disconnected. A release drops the
  /// message.
  bool is_revoked() const;
  /// Likewise, whether it expired over a second ago, although its sender may be silent. Release it
  /// together with the ordered messages behind it, which wait until it is withdrawn.
  bool is_expired() const;

  /// Takes the message. The sender hears `delivered` once the receipt is in the store.
  void consume();
  /// As above, and stores `reply`, up to kMaxReplySize arbitrary bytes, in the same commit. The
  /// sender gets it as `Completion::reply`. After an error the message is still unsettled.
  Status consume_with_reply(std::string_view reply);
  /// Refuses the message for good. The sender hears `rejected`, with `code` and `reason`.
  void reject(std::uint32_t code, std::string_view reason);
  /// Returns the message, to come again, flagged: at once the first time, and then after a backoff
  /// that grows to 5 s. Only the ordered messages behind it on its connection wait for it.
  void release();
  /// As above, with `delay` in place of the backoff. It does not count for `max_delivery_count`.
  void release(Duration delay);
  /// Consumes each of `messages`, with less locking than single calls.
  static void consume_all(std::span<Message> messages);

  /// Returns the receipt that the application passes to `claim_receipts`, in the transaction that
  /// applies the message. The claim checks that this receiver still owns the connection.
  Receipt make_receipt() const;
  Receipt make_rejection_receipt(std::uint32_t code, std::string_view reason) const;
  std::uint64_t epoch() const;
  /// Settles the message with the verdict of `receipt`, which the application has committed.
  /// Returns false, and does nothing, if `receipt` was not made for this message.
  bool settle_committed(const Receipt& receipt);
  /// For use inside the library. Sets `redelivered()` before a consumer repeats a call of `apply`.
  void set_redelivered();

 private:
  Delivery& get_delivery() const;
  void return_delivery();

  std::unique_ptr<Delivery> delivery_;
  std::shared_ptr<Inbox> inbox_;
};

/// Owns the sockets, the budget and the I/O threads. Move-only.
class PULLWIRE_API Receiver {
 public:
  static Result<Receiver> open(ReceiverOptions options);

  Receiver(Receiver&&) noexcept;
  Receiver& operator=(Receiver&&) noexcept;
  /// Calls `close` with no time to drain.
  ~Receiver();

  /// Returns the bound addresses, in the order of `listen`.
  std::vector<std::string> get_addresses() const;

  /// Returns up to `max_count` messages, waiting up to `timeout` for one.
  /// Returns early, possibly empty, when an event arrives or the receiver closes. With a store that
  /// other receivers share, `timeout` includes one read of it; a later call gets what that missed.
  std::vector<Message> receive_batch(Duration timeout, std::size_t max_count = 256);
  /// Returns the next message, or nothing after `timeout` or `close`.
  std::optional<Message> receive(Duration timeout);
  /// Returns the available events without waiting. The result has at most one report of each kind
  /// and sender, so that its acknowledgement covers no other; the next call returns the rest.
  std::vector<Event> poll_events();
  /// For use inside the library: logs, counts and queues an event of a consumer.
  void publish_event(Event event);
  /// Returns a descriptor that is readable while messages or events are available.
  /// The receiver owns it; do not read or close it.
  int get_descriptor() const;

  /// Resumes a sender that waits because a durable store reported EventKind::receipts_lost.
  void acknowledge_lost_receipts(const std::string& sender_name);
  /// Ends the repetition of EventKind::outbox_behind; see `explicit_acknowledgement`.
  void acknowledge_outbox_behind(const std::string& sender_name);
  /// Ends the sender's sessions, and drops its queued and released messages without verdicts.
  /// Messages that the application holds can still be settled. The sender attaches again, unless
  /// `authorize` or the credentials refuse it.
  void disconnect_sender(const std::string& sender_name);

  Status set_sender_policy(const std::string& sender_name, const SenderPolicy& policy);
  /// With 0, the receiver measures the rate again.
  Status set_link_rate(std::uint64_t link_rate);
  Status set_memory_budget(std::uint64_t memory_budget);
  /// While paused, no message is admitted; connections stay open.
  void pause();
  void resume();
  /// Later handshakes use `credentials`. A sender that they no longer trust is disconnected,
  /// as by `disconnect_sender`.
  Status set_credentials(Credentials credentials);

  ReceiverStatistics get_statistics(bool include_connections = false) const;

  /// Stops handing over, waits up to `timeout` for the application to settle what it holds and
  /// for the receipts, tells the senders and stops. The senders keep everything else.
  /// Returns `timeout` if a message was left unsettled. The last write to the store gets at least
  /// 1 s. Only the destructor waits for a store call or an `authorize` call that blocks.
  Status close(Duration timeout);

 private:
  friend class PartitionedReceiver;

  explicit Receiver(std::unique_ptr<ReceiverRuntime> runtime);
  std::unique_ptr<ReceiverRuntime> runtime_;
};

}  // namespace pullwire
