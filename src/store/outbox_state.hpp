// What an outbox holds, and its encoding in log frames.
#pragma once

#include "store/log_frame.hpp"
#include "store/outbox_store.hpp"

namespace pullwire {

void encode_outbox_records(std::span<const OutboxRecord> records, FrameBody& body);

class OutboxState {
 public:
  void apply_record(const OutboxRecord& record);
  /// A ReplayCallback.
  void replay_frame(FrameKind kind, ByteReader& body);

  /// Writes records that rebuild this state. `body` refers to the state's payloads.
  void encode_state(FrameBody& body) const;
  /// Returns about how many bytes `encode_state` writes.
  std::uint64_t estimate_encoded_size() const { return encoded_size_; }
  RecoveredOutbox export_connections() const;
  const OutboxNames& get_names() const { return names_; }

 private:
  struct Connection {
    std::vector<StreamStart> streams;
    std::uint64_t next_sequence = 0;
    std::optional<std::uint64_t> last_stored_tag;
    std::optional<UniqueId> receipt_store_id;
    std::vector<std::byte> attach_state;
    std::map<std::uint64_t, StoredMessage> messages;
    std::map<std::uint64_t, StoredOutcome> outcomes;

    /// Returns the streams that RecoveredConnection::streams describes.
    std::vector<StreamStart> get_retained_streams() const;
  };

  Connection& get_connection(const std::string& name);
  void apply_change(Connection& connection, const StreamStart& start);
  void apply_change(Connection& connection, const StoredMessage& message);
  void apply_change(Connection& connection, const StoredOutcome& outcome);
  void apply_change(Connection& connection, const StoredAcknowledgement& acknowledgement);
  static void apply_change(Connection& connection, const StoredReceiptStoreId& store);
  static void apply_change(Connection& connection, const StoredAttachState& state);
  void apply_change(Connection& /*connection*/, const OutboxNames& names) { names_ = names; }
  template <typename Entry>
  void erase_entry(std::map<std::uint64_t, Entry>& entries, std::uint64_t sequence);

  std::map<std::string, Connection> connections_;
  OutboxNames names_;
  std::uint64_t encoded_size_ = 0;
};

}  // namespace pullwire
