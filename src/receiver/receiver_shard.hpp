// The sessions and senders of one I/O thread.
#pragma once

#include <memory>
#include <vector>

#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "pullwire/receiver.hpp"
#include "receiver/delivery.hpp"

namespace pullwire {

class Budget;

struct ReceiptBatch {
  std::vector<Receipt> receipts;
  std::vector<ReceiptCompaction> compactions;
};

/// Not thread-safe. `now` never decreases. After any input, call `poll_transmit`, then collect
/// deliveries, events and the receipt batch.
class ReceiverShard {
 public:
  ReceiverShard(std::uint32_t index, Budget& budget, const ReceiptStore& store,
                RandomSource& random);
  ~ReceiverShard();

  /// Opens a session and returns the handshake's reply, which may be a refusal. `receipts` is
  /// the result of `ReceiptStore::attach_sender`, called after the handshake came in, or the
  /// error with which to refuse the sender.
  std::vector<std::byte> attach_sender(Instant now, IncomingHandshake handshake,
                                       const Result<SenderReceipts>& receipts);

  /// Takes any datagram that is not a handshake packet. May queue a reset hint.
  void handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output);
  /// Takes back, and empties, settled deliveries whose `sender->shard_index` is this shard's.
  void handle_settlements(Instant now, DeliveryList& deliveries);
  /// Runs timers, exchanges with the budget, queues datagrams and returns the next call's time.
  Instant poll_transmit(Instant now, TransmitQueue& output);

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
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pullwire
