#include "store/outbox_state.hpp"

#include <algorithm>
#include <ranges>

namespace pullwire {
namespace {

/// The values are stored and must not change.
enum class RecordType : std::uint8_t {
  /// Names the connection of the records that follow in the frame.
  connection = 1,
  stream_start = 2,
  message = 3,
  outcome = 4,
  acknowledgement = 5,
  receipt_store_id = 6,
  /// The next sequence and the last stored tag, which outlive their message.
  position = 7,
  attach_state = 8,
  names = 9,
};

static_assert(static_cast<int>(Outcome::delivered) == 0 &&
                  static_cast<int>(Outcome::rejected) == 1 &&
                  static_cast<int>(Outcome::not_delivered) == 2 &&
                  static_cast<int>(Outcome::unknown) == 3,
              "Outcome values are stored");

constexpr std::uint64_t kRecordOverhead = 24;
constexpr std::uint64_t kConnectionOverhead = 512;

std::uint64_t estimate_size(const StoredMessage& message) {
  return kRecordOverhead + message.payload.bytes.size();
}

std::uint64_t estimate_size(const StoredOutcome& outcome) {
  return kRecordOverhead + outcome.rejection_reason.size();
}

void encode_connection_name(std::string_view name, FrameBody& body) {
  body.write_fixed(RecordType::connection);
  body.write_string(name);
}

void encode_change(const StreamStart& start, FrameBody& body) {
  body.write_fixed(RecordType::stream_start);
  body.write_fixed(start.stream_id);
  body.write_varint(start.first_sequence);
}

void encode_change(const StoredMessage& message, FrameBody& body) {
  body.write_fixed(RecordType::message);
  body.write_varint(message.sequence);
  body.write_varint(message.tag);
  body.write_varint(message.is_ordered ? 1 : 0);
  body.write_payload(message.payload.bytes);
}

void encode_change(const StoredOutcome& outcome, FrameBody& body) {
  body.write_fixed(RecordType::outcome);
  body.write_varint(outcome.sequence);
  body.write_varint(outcome.tag);
  body.write_fixed(outcome.outcome);
  body.write_varint(outcome.rejection_code);
  body.write_string(outcome.rejection_reason);
}

void encode_change(const StoredAcknowledgement& acknowledgement, FrameBody& body) {
  body.write_fixed(RecordType::acknowledgement);
  body.write_varint(acknowledgement.sequence);
}

void encode_change(const StoredReceiptStoreId& store, FrameBody& body) {
  body.write_fixed(RecordType::receipt_store_id);
  body.write_fixed(store.id);
}

void encode_change(const StoredAttachState& state, FrameBody& body) {
  body.write_fixed(RecordType::attach_state);
  body.write_payload(state.bytes);
}

void encode_change(const OutboxNames& names, FrameBody& body) {
  body.write_fixed(RecordType::names);
  body.write_string(names.sender_name);
  body.write_string(names.outbox_name);
}

StoredMessage decode_message(ByteReader& body) {
  StoredMessage message{.sequence = body.read_varint(UINT64_MAX - 1),
                        .tag = body.read_varint(),
                        .is_ordered = body.read_varint(1) == 1};
  const ByteSpan bytes = body.read_bytes(body.read_varint());
  auto copy = std::make_shared<const std::vector<std::byte>>(bytes.begin(), bytes.end());
  message.payload = {*copy, copy};
  return message;
}

StoredOutcome decode_outcome(ByteReader& body) {
  return {.sequence = body.read_varint(),
          .tag = body.read_varint(),
          .outcome = static_cast<Outcome>(body.read_varint(static_cast<int>(Outcome::unknown))),
          .rejection_code = static_cast<std::uint32_t>(body.read_varint(UINT32_MAX)),
          .rejection_reason = std::string(body.read_string(SIZE_MAX))};
}

}  // namespace

void encode_outbox_records(std::span<const OutboxRecord> records, FrameBody& body) {
  const std::string* current_name = nullptr;
  for (const OutboxRecord& record : records) {
    if (current_name == nullptr || *current_name != record.connection_name) {
      current_name = &record.connection_name;
      encode_connection_name(*current_name, body);
    }
    std::visit([&](const auto& change) { encode_change(change, body); }, record.change);
  }
}

void OutboxState::apply_record(const OutboxRecord& record) {
  Connection& connection = get_connection(record.connection_name);
  std::visit([&](const auto& change) { this->apply_change(connection, change); }, record.change);
}

void OutboxState::replay_frame(FrameKind kind, ByteReader& body) {
  if (kind == FrameKind::checkpoint) {
    *this = {};
  }
  Connection* connection = nullptr;
  while (body.get_remaining() > 0) {
    const auto type = body.read_fixed<RecordType>();
    if (connection == nullptr && type != RecordType::connection) {
      body.mark_invalid();
      return;
    }
    switch (type) {
      case RecordType::connection:
        connection = &get_connection(std::string(body.read_string(SIZE_MAX)));
        break;
      case RecordType::stream_start:
        apply_change(*connection, StreamStart{body.read_fixed<StreamId>(), body.read_varint()});
        break;
      case RecordType::message:
        apply_change(*connection, decode_message(body));
        break;
      case RecordType::outcome:
        apply_change(*connection, decode_outcome(body));
        break;
      case RecordType::acknowledgement:
        apply_change(*connection, StoredAcknowledgement{body.read_varint()});
        break;
      case RecordType::receipt_store_id:
        apply_change(*connection, StoredReceiptStoreId{body.read_fixed<UniqueId>()});
        break;
      case RecordType::attach_state: {
        const ByteSpan bytes = body.read_bytes(body.read_varint());
        connection->attach_state.assign(bytes.begin(), bytes.end());
        break;
      }
      case RecordType::names:
        names_ = {std::string(body.read_string(SIZE_MAX)), std::string(body.read_string(SIZE_MAX))};
        break;
      case RecordType::position:
        connection->next_sequence = body.read_varint();
        connection->last_stored_tag = read_optional(body);
        break;
      default:
        body.mark_invalid();
    }
  }
}

void OutboxState::encode_state(FrameBody& body) const {
  encode_connection_name({}, body);
  encode_change(names_, body);
  for (const auto& [name, connection] : connections_) {
    encode_connection_name(name, body);
    if (connection.receipt_store_id) {
      encode_change(StoredReceiptStoreId{*connection.receipt_store_id}, body);
    }
    body.write_fixed(RecordType::attach_state);
    body.write_payload(connection.attach_state);
    for (const auto& [sequence, message] : connection.messages) {
      encode_change(message, body);
    }
    for (const auto& [sequence, outcome] : connection.outcomes) {
      encode_change(outcome, body);
    }
    body.write_fixed(RecordType::position);
    body.write_varint(connection.next_sequence);
    body.write_optional(connection.last_stored_tag);
    // Last, because replaying a StreamStart drops the streams that nothing refers to.
    for (const StreamStart& start : connection.streams) {
      encode_change(start, body);
    }
  }
}

RecoveredOutbox OutboxState::export_connections() const {
  RecoveredOutbox outbox;
  for (const auto& [name, connection] : connections_) {
    if (name.empty()) {
      continue;
    }
    RecoveredConnection& recovered = outbox[name];
    recovered = {.streams = connection.get_retained_streams(),
                 .next_sequence = connection.next_sequence,
                 .last_stored_tag = connection.last_stored_tag,
                 .receipt_store_id = connection.receipt_store_id,
                 .attach_state = connection.attach_state};
    for (const auto& [sequence, message] : connection.messages) {
      recovered.pending_messages.push_back(message);
    }
    for (const auto& [sequence, outcome] : connection.outcomes) {
      recovered.outcomes.push_back(outcome);
    }
  }
  return outbox;
}

std::vector<StreamStart> OutboxState::Connection::get_retained_streams() const {
  const std::uint64_t oldest_live =
      std::min(messages.empty() ? next_sequence : messages.begin()->first,
               outcomes.empty() ? next_sequence : outcomes.begin()->first);
  std::vector<StreamStart> retained;
  std::size_t finished_count = 0;
  std::uint64_t end = next_sequence;
  for (const StreamStart& stream : std::views::reverse(streams)) {
    if (stream.first_sequence >= end) {
      continue;
    }
    if (end <= oldest_live && ++finished_count > kFinishedStreamCount) {
      break;
    }
    retained.push_back(stream);
    end = stream.first_sequence;
  }
  std::reverse(retained.begin(), retained.end());
  return retained;
}

OutboxState::Connection& OutboxState::get_connection(const std::string& name) {
  const auto [entry, is_new] = connections_.try_emplace(name);
  encoded_size_ += is_new ? kConnectionOverhead : 0;
  return entry->second;
}

void OutboxState::apply_change(Connection& connection, const StreamStart& start) {
  encoded_size_ -= kRecordOverhead * connection.streams.size();
  connection.streams = connection.get_retained_streams();
  connection.streams.push_back(start);
  encoded_size_ += kRecordOverhead * connection.streams.size();
}

void OutboxState::apply_change(Connection& connection, const StoredMessage& message) {
  erase_entry(connection.messages, message.sequence);
  connection.messages.emplace_hint(connection.messages.end(), message.sequence, message);
  encoded_size_ += estimate_size(message);
  connection.next_sequence = message.sequence + 1;
  connection.last_stored_tag = message.tag;
}

void OutboxState::apply_change(Connection& connection, const StoredOutcome& outcome) {
  erase_entry(connection.messages, outcome.sequence);
  erase_entry(connection.outcomes, outcome.sequence);
  connection.outcomes.emplace(outcome.sequence, outcome);
  encoded_size_ += estimate_size(outcome);
}

void OutboxState::apply_change(Connection& connection,
                               const StoredAcknowledgement& acknowledgement) {
  erase_entry(connection.outcomes, acknowledgement.sequence);
}

void OutboxState::apply_change(Connection& connection, const StoredReceiptStoreId& store) {
  connection.receipt_store_id = store.id;
}

void OutboxState::apply_change(Connection& connection, const StoredAttachState& state) {
  connection.attach_state = state.bytes;
}

template <typename Entry>
void OutboxState::erase_entry(std::map<std::uint64_t, Entry>& entries, std::uint64_t sequence) {
  if (const auto entry = entries.find(sequence); entry != entries.end()) {
    encoded_size_ -= estimate_size(entry->second);
    entries.erase(entry);
  }
}

}  // namespace pullwire
