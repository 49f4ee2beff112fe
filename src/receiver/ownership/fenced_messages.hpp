// The payloads that an ended ownership had received, until their sender has attached again.
#pragma once

#include <map>
#include <optional>

#include "budget/memory_ledger.hpp"
#include "receiver/delivery/delivery.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// A restart of the database ends every ownership, when the queue has the messages of the whole
/// outage. A kept message stands only for its own retransmission: it arrives again, flagged, once
/// the same instance of the sender transmits under a new attach of the same session. A session does
/// not outlast a revert of its sender, a change of its certificate or its refusal.
class FencedMessages {
 public:
  struct Attachment {
    SessionId session_id;
    UniqueId instance_id;
    /// `SenderRecord::admission_count` at its start.
    std::uint64_t first_admission_index = 0;
  };
  /// The fields are as in Delivery.
  struct Message {
    StreamId stream_id;
    std::uint64_t tag = 0;
    Buffer payload;
    MessageFingerprint fingerprint;
    Instant drop_time;
    Instant deadline_arrival_time;
    Duration transfer_time{};
    bool is_ordered = true;
    bool has_headers = false;
    std::uint32_t saved_size = 0;
  };
  /// By sequence.
  using MessageMap = std::map<std::uint64_t, Message>;

  explicit FencedMessages(MemoryLedger& memory) : memory_(memory) {}

  /// The ownership of `source` ends while it has `attachment`. Call it before its messages are
  /// revoked.
  void start_retention(Instant now, const DeliverySource& source, const Attachment& attachment);
  /// Takes a delivery that is being discarded. Returns the memory charge that it has taken over,
  /// which is 0 unless the message arrived in that attachment.
  std::uint64_t keep_message(Delivery& delivery);
  bool has_messages(const ConnectionKey& key) const { return connections_.contains(key); }
  /// Releases the memory charges of the messages of `key`, and returns the messages if `attachment`
  /// continues theirs.
  MessageMap take_messages(const ConnectionKey& key, const Attachment& attachment);
  void remove_expired_messages(Instant now);

 private:
  struct Connection {
    Ownership ownership;
    std::uint32_t generation = 0;
    Attachment attachment;
    Instant expiry;
    MessageMap messages;
    std::uint64_t charge = 0;
  };

  MemoryLedger& memory_;
  std::map<ConnectionKey, Connection> connections_;
};

}  // namespace pullwire
