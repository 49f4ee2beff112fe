#include "receiver/session/connection_table.hpp"

namespace pullwire {

ReceiverConnection* ConnectionTable::find_connection(ConnectionId id) const {
  const auto found = std::ranges::find(connections_, id, &ReceiverConnection::get_id);
  return found == connections_.end() ? nullptr : found->get();
}

std::size_t ConnectionTable::count_outcome_runs() const {
  std::size_t count = 0;
  for (const auto& connection : connections_) {
    count += connection->get_outcome_log().count_entries();
  }
  for (const DetachedConnection& detached : detached_) {
    count += detached.outcome_log.count_entries();
  }
  return count;
}

ReceiverConnection& ConnectionTable::add_connection(
    std::unique_ptr<ReceiverConnection> connection) {
  PW_CHECK(!is_full() && find_connection(connection->get_id()) == nullptr);
  connection->record_clock_stop(clock_stop_time_);
  return *connections_.emplace_back(std::move(connection));
}

void ConnectionTable::record_clock_stop(Instant now) {
  clock_stop_time_ = now;
  for (const auto& connection : connections_) {
    connection->record_clock_stop(now);
  }
}

void ConnectionTable::remove_connection(Instant now, ReceiverConnection& connection,
                                        const Error& error) {
  connection.handle_detach(now, error);
  former_received_bytes_ += connection.get_received_bytes();
  if (requester_ == &connection) {
    requester_ = nullptr;
    has_open_request_ = false;
  }
  connections_.erase(
      std::ranges::find(connections_, connection.get_id(), &ReceiverConnection::get_id));
}

void ConnectionTable::detach_connection(Instant now, ConnectionId id, const Error& error,
                                        const DrainNotice& notice) {
  ReceiverConnection* connection = find_connection(id);
  PW_CHECK(connection != nullptr);
  OutcomeLog& log = connection->get_outcome_log();
  detached_.push_back({{id, error, log.get_end_index(), notice}, std::exchange(log, {})});
  remove_connection(now, *connection, error);
}

void ConnectionTable::handle_detach(Instant now, const DetachFrame& frame) {
  if (ReceiverConnection* connection = find_connection(frame.connection_id)) {
    remove_connection(now, *connection, frame.error);
  }
  std::erase_if(detached_, [&](const DetachedConnection& detached) {
    return detached.frame.connection_id == frame.connection_id;
  });
}

bool ConnectionTable::proves_sender_revert(const ConnectionStatusFrame& status) const {
  if (ReceiverConnection* connection = find_connection(status.connection_id)) {
    return status.outcome_index < connection->get_outcome_log().get_first_index();
  }
  const auto detached = std::ranges::find(
      detached_, status.connection_id, [](const auto& entry) { return entry.frame.connection_id; });
  // The packet of a sender's detach frame has a status, so no later status names that connection.
  return detached == detached_.end() ||
         status.outcome_index < detached->outcome_log.get_first_index();
}

Status ConnectionTable::handle_status(Instant now, const StatusFrame& session_status,
                                      const ConnectionStatusFrame& status) {
  if (ReceiverConnection* connection = find_connection(status.connection_id)) {
    if (status.outcome_index > connection->get_outcome_log().get_end_index()) {
      return Error{ErrorCode::closed,
                   "the sender has outcomes that the receiver has no record of; the receiver's "
                   "memory was reverted"};
    }
    connection->get_outcome_log().acknowledge_later_runs(status.later_outcomes);
    return connection->handle_status(now, session_status, status);
  }
  for (DetachedConnection& detached : detached_) {
    if (detached.frame.connection_id == status.connection_id) {
      detached.outcome_log.acknowledge_later_runs(status.later_outcomes);
      detached.outcome_log.handle_acknowledgement(
          now, status.outcome_index, get_outcome_timeout(session_status.round_trip_time));
    }
  }
  return {};
}

MemoryRequest ConnectionTable::take_memory_request(Instant now, Instant receive_time,
                                                   double turn_factor) {
  if (has_open_request_) {
    return requester_->get_admission().take_request(now, receive_time, turn_factor);
  }
  for (const Priority priority : request_share_.get_order()) {
    if (const MemoryRequest request = take_class_request(now, receive_time, turn_factor, priority);
        request.bytes != 0) {
      request_share_.count_turn(priority);
      return request;
    }
  }
  return {};
}

MemoryRequest ConnectionTable::take_class_request(Instant now, Instant receive_time,
                                                  double turn_factor, Priority priority) {
  std::size_t& next_index = next_request_indexes_.at(static_cast<std::size_t>(priority));
  for (std::size_t offset = 0; offset < connections_.size(); ++offset) {
    const std::size_t index = (next_index + offset) % connections_.size();
    Admission& admission = connections_[index]->get_admission();
    const MemoryRequest request = admission.get_priority() == priority
                                      ? admission.take_request(now, receive_time, turn_factor)
                                      : MemoryRequest();
    if (request.bytes != 0) {
      requester_ = connections_[index].get();
      has_open_request_ = true;
      next_index = index + 1;
      return request;
    }
  }
  return {};
}

std::uint64_t ConnectionTable::apply_memory_grant(Instant now, Instant receive_time,
                                                  const MemoryRequest& grant,
                                                  MemoryLedger& memory) {
  has_open_request_ = false;
  if (requester_ == nullptr) {
    memory.release_grant(grant, grant.bytes);
    return 0;
  }
  return requester_->get_admission().apply_grant(now, receive_time, grant);
}

bool ConnectionTable::check_progress(Instant now, Instant receive_time,
                                     std::uint64_t credit_limit) {
  SessionProgress progress{credit_limit, former_received_bytes_};
  for (const auto& connection : connections_) {
    progress.received_bytes += connection->get_received_bytes();
  }
  for (const auto& connection : connections_) {
    connection->get_admission().check_progress(now, receive_time, progress);
  }
  return std::ranges::any_of(connections_, &Admission::is_window_outdated,
                             &ReceiverConnection::get_admission);
}

bool ConnectionTable::has_unsent_frames() const {
  return unwritten_count_ != 0 ||
         std::ranges::any_of(connections_, &OutcomeLog::has_unsent_runs,
                             &ReceiverConnection::get_outcome_log) ||
         std::ranges::any_of(detached_, &OutcomeLog::has_unsent_runs,
                             &DetachedConnection::outcome_log);
}

bool ConnectionTable::has_overdue_outcomes() const {
  return std::ranges::any_of(connections_, &OutcomeLog::is_oldest_run_overdue,
                             &ReceiverConnection::get_outcome_log) ||
         std::ranges::any_of(detached_, &OutcomeLog::is_oldest_run_overdue,
                             &DetachedConnection::outcome_log);
}

bool ConnectionTable::write_connection(Instant now, std::size_t index, ByteWriter& writer,
                                       OutcomesFrame& outcomes) {
  if (index < connections_.size()) {
    ReceiverConnection& connection = *connections_[index];
    // One connection is written in any case. In turn, that shows the sender each that it has
    // detached.
    if (index != next_write_index_ % (connections_.size() + detached_.size()) &&
        !connection.needs_window()) {
      return true;
    }
    if (writer.get_remaining() < kMaxConnectionWindowSize) {
      return false;
    }
    write_frame(writer, connection.make_window(now));
    outcomes.connection_id = connection.get_id();
    connection.get_outcome_log().write_runs(now, writer, outcomes);
    return true;
  }
  DetachedConnection& detached = detached_[index - connections_.size()];
  if (writer.get_remaining() < get_max_size(detached.frame)) {
    return false;
  }
  write_frame(writer, detached.frame);
  outcomes.connection_id = detached.frame.connection_id;
  detached.outcome_log.write_runs(now, writer, outcomes);
  return true;
}

void ConnectionTable::write_unsent_outcomes(Instant now, ByteWriter& writer,
                                            OutcomesFrame& outcomes) {
  const auto write_runs = [&](ConnectionId id, OutcomeLog& log) {
    if (log.has_unsent_runs()) {
      outcomes.connection_id = id;
      log.write_runs(now, writer, outcomes);
    }
  };
  for (DetachedConnection& detached : detached_) {
    write_runs(detached.frame.connection_id, detached.outcome_log);
  }
  ++next_write_index_;
  for (std::size_t offset = 0; offset < connections_.size(); ++offset) {
    const auto& connection = connections_[(next_write_index_ + offset) % connections_.size()];
    write_runs(connection->get_id(), connection->get_outcome_log());
  }
}

void ConnectionTable::write_frames(Instant now, ByteWriter& writer, OutcomesFrame& outcomes) {
  const std::size_t total_count = connections_.size() + detached_.size();
  std::size_t count = 0;
  while (count < total_count &&
         write_connection(now, (next_write_index_ + count) % total_count, writer, outcomes)) {
    ++count;
  }
  // Each connection is the first of a packet in turn, since a long rejection fits only there.
  next_write_index_ += count == total_count ? 1 : count;
  unwritten_count_ -= std::min(unwritten_count_, count);
}

}  // namespace pullwire
