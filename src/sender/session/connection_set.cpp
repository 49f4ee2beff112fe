#include "sender/session/connection_set.hpp"

namespace pullwire {
namespace {

/// These take at most half of a packet.
constexpr std::size_t kMaxStatusesPerPacket = 8;

}  // namespace

AttachedConnection* ConnectionSet::find_connection(ConnectionId id) const {
  const auto found = std::ranges::find(connections_, id, &AttachedConnection::get_id);
  return found == connections_.end() ? nullptr : found->get();
}

AttachExchange* ConnectionSet::find_attach(ConnectionId id) {
  const auto found = std::ranges::find(attaches_, id, &AttachExchange::get_connection_id);
  return found == attaches_.end() ? nullptr : &*found;
}

ConnectionId ConnectionSet::start_attach(std::vector<std::byte> request) {
  attaches_.emplace_back(++last_id_).set_outgoing_payload(std::move(request));
  return last_id_;
}

std::optional<std::vector<std::byte>> ConnectionSet::take_attach_reply(ConnectionId id) {
  AttachExchange* attach = find_attach(id);
  return attach == nullptr ? std::nullopt : attach->take_incoming_payload();
}

AttachedConnection& ConnectionSet::add_connection(ConnectionId id, SendQueue& queue, bool is_open) {
  std::erase_if(attaches_, [&](const auto& attach) { return attach.get_connection_id() == id; });
  connections_.push_back(std::make_unique<AttachedConnection>(id, queue, is_open));
  // The first status tells the receiver that its reply has arrived.
  awake_.push_back(connections_.back().get());
  unreported_count_ = awake_.size();
  return *connections_.back();
}

void ConnectionSet::wake_connection(AttachedConnection& connection) {
  if (std::ranges::count(awake_, &connection) == 0) {
    awake_.push_back(&connection);
  }
}

void ConnectionSet::remove_connection(ConnectionId id, const Error& error) {
  std::erase_if(attaches_, [&](const auto& attach) { return attach.get_connection_id() == id; });
  std::erase(awake_, find_connection(id));
  std::erase_if(connections_, [&](const auto& connection) { return connection->get_id() == id; });
  unreported_count_ = std::min(unreported_count_, awake_.size());
  queue_detach(id, error);
}

void ConnectionSet::queue_detach(ConnectionId id, const Error& error) {
  if (due_detaches_.size() < kMaxSessionConnections &&
      std::ranges::count(due_detaches_, id, &DetachFrame::connection_id) == 0) {
    due_detaches_.push_back({id, error});
  }
}

void ConnectionSet::detach_if_unknown(ConnectionId id) {
  if (find_connection(id) == nullptr && find_attach(id) == nullptr) {
    queue_detach(id, {ErrorCode::closed, "the sender has detached the connection"});
  }
}

ConnectionSet::Effects ConnectionSet::handle_frames(const ReceiverPacket& packet) {
  Effects effects;
  for (std::size_t index = 0; packet.has_ping && index < connections_.size(); ++index) {
    wake_connection(*connections_[index]);
  }
  for (const ConnectionWindowFrame& window : packet.connection_windows) {
    detach_if_unknown(window.connection_id);
  }
  if (packet.attach) {
    AttachExchange* attach = find_attach(packet.attach->connection_id);
    effects.has_progress |= attach != nullptr && attach->handle_frame(*packet.attach);
  }
  if (packet.member_list) {
    if (AttachedConnection* connection = find_connection(packet.member_list->connection_id)) {
      connection->get_member_lists().handle_frame(*packet.member_list);
    }
  }
  for (const DetachFrame& frame : packet.detaches) {
    if (AttachedConnection* connection = find_connection(frame.connection_id)) {
      connection->handle_detach(frame);
    }
    detach_if_unknown(frame.connection_id);
  }
  return effects;
}

void ConnectionSet::handle_packet_acked(const SentPacket& packet) {
  if (const AttachedConnection* connection = find_connection(packet.connection_id)) {
    connection->get_queue().mark_acked(packet.positions);
  }
}

void ConnectionSet::handle_packet_lost(const SentPacket& packet) {
  if (const AttachedConnection* connection = find_connection(packet.connection_id)) {
    statistics_.retransmitted_bytes += connection->get_queue().mark_lost(packet.positions);
  }
}

bool ConnectionSet::is_waiting() const {
  return !attaches_.empty() || std::ranges::any_of(awake_, [](const auto& connection) {
    return connection->get_queue().has_stored_messages() || connection->is_draining();
  });
}

std::uint64_t ConnectionSet::get_backlog(Priority min_priority) const {
  std::uint64_t backlog = 0;
  for (const auto& connection : awake_) {
    backlog +=
        connection->get_queue().get_priority() >= min_priority ? connection->get_backlog() : 0;
  }
  return backlog;
}

Duration ConnectionSet::get_unsent_age(Instant now) const {
  Instant oldest_time = now;
  for (const auto& connection : awake_) {
    oldest_time = std::min(oldest_time, connection->find_oldest_unsent_time());
  }
  return now - oldest_time;
}

AttachedConnection* ConnectionSet::find_backlogged_connection(bool prefers_normal) {
  for (const Priority priority :
       prefers_normal ? std::array{Priority::normal, Priority::high} : data_share_.get_order()) {
    std::size_t& index = get_next_data_index(priority);
    for (std::size_t count = 0; count < awake_.size(); ++count, ++index) {
      index = index < awake_.size() ? index : 0;
      AttachedConnection& connection = *awake_[index];
      if (connection.get_queue().get_priority() == priority && connection.get_backlog() != 0) {
        turn_priority_ = priority;
        return &connection;
      }
    }
  }
  return nullptr;
}

void ConnectionSet::write_statuses(Instant now, ByteWriter& writer, Limiter session_limiter,
                                   bool starts_round) {
  const std::size_t count = std::min(awake_.size(), kMaxStatusesPerPacket);
  unreported_count_ = starts_round ? awake_.size() : unreported_count_;
  unreported_count_ -= std::min(unreported_count_, count);
  for (std::size_t written_count = 0; written_count < count; ++written_count) {
    next_status_index_ %= awake_.size();
    AttachedConnection& connection = *awake_[next_status_index_];
    write_frame(writer, connection.make_status(now, session_limiter));
    // Each status has at least one connection, by which the receiver renews its lease.
    if (awake_.size() > 1 && connection.is_idle()) {
      awake_.erase(awake_.begin() + static_cast<std::ptrdiff_t>(next_status_index_));
    } else {
      ++next_status_index_;
    }
  }
}

bool ConnectionSet::has_due_frames() const {
  return unreported_count_ != 0 || !due_detaches_.empty() ||
         std::ranges::any_of(attaches_, &AttachExchange::is_frame_due) ||
         std::ranges::any_of(awake_, &AttachedConnection::has_due_frames);
}

AttachedConnection* ConnectionSet::write_report(Instant now, ByteWriter& writer) const {
  const auto found = std::ranges::find_if(
      connections_, [&](const auto& connection) { return connection->write_report(now, writer); });
  return found == connections_.end() ? nullptr : found->get();
}

void ConnectionSet::write_due_frames(Instant now, ByteWriter& writer) {
  if (AttachedConnection* connection = write_report(now, writer)) {
    connection->clear_report();
  }
  for (; !due_detaches_.empty() && get_max_size(due_detaches_.back()) <= writer.get_remaining();
       due_detaches_.pop_back()) {
    write_frame(writer, due_detaches_.back());
  }
  if (const auto due = std::ranges::find_if(attaches_, &AttachExchange::is_frame_due);
      due != attaches_.end()) {
    due->write_fragment(writer);
  }
  // The receiver ignores a list until a status has echoed the window epoch.
  for (const auto& connection : awake_) {
    if (MemberListAssembler& lists = connection->get_member_lists();
        lists.is_ack_due() && writer.get_remaining() >= kMaxMemberListAckSize) {
      write_frame(writer, lists.take_ack(connection->get_id()));
    }
    if (connection->are_cancellations_due()) {
      connection->write_cancellations(writer);
    }
    if (unreported_count_ == 0 && connection->is_waiting_list_due()) {
      connection->write_waiting_list(writer);
    }
  }
}

void ConnectionSet::repeat_requests() {
  for (const auto& connection : connections_) {
    connection->restart_waiting_list();
    connection->get_queue().repeat_cancellations();
  }
  repeat_attaches();
}

void ConnectionSet::repeat_attaches() {
  std::ranges::for_each(attaches_, &AttachExchange::mark_frame_due);
}

}  // namespace pullwire
