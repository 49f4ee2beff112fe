#include "receiver/session/attach_responder.hpp"

#include "handshake/handshake.hpp"

namespace pullwire {
namespace {

/// A further attach is ignored until one of these has ended; its sender repeats it.
constexpr std::size_t kMaxConcurrentAttaches = 16;
constexpr Duration kAttachSilenceTimeout = 5s;

}  // namespace

AttachResponder::Entry* AttachResponder::find_entry(ConnectionId connection_id) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.exchange.get_connection_id() == connection_id;
  });
  return found == entries_.end() ? nullptr : &*found;
}

bool AttachResponder::can_start_attach(const AttachFrame& frame) const {
  std::uint64_t total_size = frame.payload_size;
  for (const Entry& entry : entries_) {
    total_size += entry.exchange.get_incoming_size();
  }
  return frame.payload_size != 0 && total_size <= kMaxHandshakePayloadSize &&
         entries_.size() < kMaxConcurrentAttaches && !used_ids_.contains(frame.connection_id);
}

void AttachResponder::handle_frame(Instant now, const AttachFrame& frame) {
  Entry* entry = find_entry(frame.connection_id);
  if (entry == nullptr) {
    if (!can_start_attach(frame)) {
      return;
    }
    entry = &entries_.emplace_back(Entry{AttachExchange(frame.connection_id)});
    const std::uint64_t id = frame.connection_id;
    used_ids_.insert_value(id);
    // This bounds the set. A sender has abandoned an attach that so many later ones have passed.
    used_ids_.insert({0, id - std::min<std::uint64_t>(id, kMaxSessionConnections)});
  }
  entry->receive_time = now;
  entry->exchange.handle_frame(frame);
  entry->exchange.mark_frame_due();
}

std::optional<IncomingAttach> AttachResponder::take_request() {
  for (Entry& entry : entries_) {
    if (auto request = entry.exchange.take_incoming_payload()) {
      return IncomingAttach{entry.exchange.get_connection_id(), std::move(*request)};
    }
  }
  return std::nullopt;
}

void AttachResponder::set_reply(ConnectionId connection_id, std::vector<std::byte> reply) {
  if (Entry* entry = find_entry(connection_id)) {
    entry->exchange.set_outgoing_payload(std::move(reply));
  }
}

void AttachResponder::remove_attach(ConnectionId connection_id) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.exchange.get_connection_id() == connection_id;
  });
}

void AttachResponder::remove_expired_attaches(Instant now) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return now > entry.receive_time + kAttachSilenceTimeout;
  });
}

bool AttachResponder::is_frame_due() const {
  return std::ranges::any_of(entries_, &AttachExchange::is_frame_due, &Entry::exchange);
}

void AttachResponder::write_due_frame(ByteWriter& writer) {
  const auto due = std::ranges::find_if(entries_, &AttachExchange::is_frame_due, &Entry::exchange);
  if (due != entries_.end()) {
    due->exchange.write_fragment(writer);
  }
}

}  // namespace pullwire
