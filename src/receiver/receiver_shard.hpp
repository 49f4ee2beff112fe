// The sessions and senders of one I/O thread.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "base/random.hpp"
#include "base/storage_health.hpp"
#include "handshake/handshake.hpp"
#include "pullwire/receiver.hpp"
#include "receiver/delivery.hpp"
#include "wire/attach.hpp"

namespace pullwire {

class Budget;
class ReceiverSession;
struct Grant;
struct PositionComparison;
struct SenderRecord;
struct ShardContext;

struct ReceiptBatch {
  std::vector<Receipt> receipts;
  std::vector<ReceiptCompaction> compactions;
};

/// Not thread-safe. `now` never decreases. After any input, call `poll_transmit`, then collect
/// deliveries, events and the receipt batch.
class ReceiverShard {
 public:
  ReceiverShard(Instant now, std::uint32_t index, Budget& budget, const ReceiptStore& store,
                RandomSource& random, std::shared_ptr<BufferArena> arena,
                std::size_t kept_stream_count);
  ~ReceiverShard();

  /// Opens a session and returns the handshake's reply, which may be a refusal. `receipts` is
  /// the result of `ReceiptStore::attach_sender`, called after the handshake came in, or the
  /// error with which to refuse the sender.
  std::vector<std::byte> attach_sender(Instant now, IncomingHandshake handshake,
                                       const Result<SenderReceipts>& receipts);

  /// Optional. Overlaps the cache misses that `handle_datagram` would take one by one.
  void prefetch_sessions(std::span<const Datagram> datagrams);
  /// Takes any datagram that is not a handshake packet. May queue a reset hint.
  void handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output);
  /// Takes back, and empties, settled deliveries whose `sender->shard_index` is this shard's.
  void handle_settlements(Instant now, DeliveryList& deliveries);
  /// Runs timers, exchanges with the budget, queues datagrams and returns the next call's time.
  Instant poll_transmit(Instant now, TransmitQueue& output);

  /// Takes the time spent sending the output. If that is much, control packets are spaced out.
  void add_send_time(Duration duration);

  /// Appends complete messages, for `DeliveryQueue::push_deliveries`.
  void take_deliveries(DeliveryList& output);
  void take_events(std::vector<Event>& output);

  /// Returns what to pass to `ReceiptStore::commit_receipts`; null if nothing is due or a batch
  /// is still out. It stays valid and unchanged until `handle_receipt_result`.
  const ReceiptBatch* take_receipt_batch(Instant now);
  void handle_receipt_result(Instant now, const Status& status);

  void set_sender_policy(Instant now, const std::string& sender_name, const SenderPolicy& policy);
  void acknowledge_lost_receipts(Instant now, const std::string& sender_name);
  /// Ends each session for which `verify` fails, and tells its sender the error.
  void verify_peers(Instant now, const std::function<Status(const PeerIdentity&)>& verify);

  /// Stops admitting and delivering messages, and refuses new sessions.
  void begin_drain(Instant now);
  /// Whether every delivery has come back and every receipt is stored.
  bool is_drained() const;
  /// Sends the last outcomes and ends every session.
  void close(Instant now, TransmitQueue& output);

  void add_statistics(Instant now, bool include_connections, ReceiverStatistics& statistics) const;

 private:
  Result<AttachReply> open_session(Instant now, IncomingHandshake handshake,
                                   const SenderReceipts& receipts);
  SenderRecord& find_or_create_sender(const std::string& sender_name);
  /// Follows a change of the epoch that the store returned for an attach.
  void take_ownership(Instant now, SenderRecord& sender, const SenderReceipts& receipts);
  /// Lets the senders proceed whose kTakeoverDelay has passed. Returns when the next one may.
  Instant finish_takeovers(Instant now);
  void fence_sessions(Instant now, SenderRecord& sender);
  /// Ends the sessions that hold the request's streams, or returns why they keep them.
  Status supersede_sessions(Instant now, SenderRecord& sender, const AttachRequest& request);
  /// Frees a session slot of the sender name, or returns why there is none.
  Status limit_sessions(Instant now, SenderRecord& sender);
  void report_comparison(SenderRecord& sender, const AttachRequest& request,
                         const PositionComparison& comparison, AttachReply& reply);

  ReceiverSession* find_session(std::uint32_t number);
  /// Queues a close frame with `error` and destroys the session.
  void end_session(Instant now, ReceiverSession& session, const Error& error);
  /// Ends each session for which `check` fails.
  void check_sessions(Instant now, const std::function<Status(ReceiverSession&)>& check);
  void observe_socket_wait(Instant now, Instant arrival_time);
  void settle_delivery(Instant now, Delivery& delivery);
  void exchange_with_budget(Instant now);
  void forget_idle_senders(Instant now);

  std::uint32_t index_;
  UniqueId store_id_;
  bool is_store_durable_;
  Instant start_time_;
  std::unique_ptr<ShardContext> context_;
  /// The time of the call in progress.
  Instant now_;
  std::map<std::string, SenderPolicy, std::less<>> policies_;
  std::map<std::string, std::unique_ptr<SenderRecord>, std::less<>> senders_;
  std::unordered_map<std::uint32_t, std::unique_ptr<ReceiverSession>> sessions_;
  /// The names that are being taken over, by the end of their delay.
  std::deque<std::pair<Instant, std::string>> takeovers_;
  /// Caches the result of `find_session`.
  ReceiverSession* recent_session_ = nullptr;
  std::vector<const ReceiverSession*> prefetched_sessions_;
  /// Close frames that wait for the next `poll_transmit`.
  TransmitQueue close_packets_;
  std::vector<Grant> grants_;
  StorageHealth storage_health_;
  /// The times of the two latest batches of datagrams.
  Instant read_time_;
  Instant previous_read_time_;
  /// The last batch with a datagram that no earlier read had left in the socket.
  Instant backlog_start_time_;
  Instant check_time_;
  Instant forget_time_;
  std::uint32_t reset_hint_allowance_ = 0;
};

}  // namespace pullwire
