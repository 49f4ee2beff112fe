#include "runtime/receiver/tcp_connection_table.hpp"

#include <sys/epoll.h>

namespace pullwire {

class TcpConnectionTable::ThreadDatapath final : public Datapath {
 public:
  ThreadDatapath(TcpConnectionTable& table, std::optional<std::uint32_t> shard_index)
      : table_(table), shard_index_(shard_index) {}

  bool read_datagrams(const BatchHandler& handle_batch) override {
    if (table_.is_empty_) {
      return false;
    }
    std::array<epoll_event, kConnectionsPerRead> events{};
    const int count = epoll_wait(get_epoll(), events.data(), events.size(), 0);
    bool has_more = count == kConnectionsPerRead;
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      table_.read_connection(event.data.u64, input_);
      if (!input_.datagrams.empty()) {
        has_more |= input_.has_more;
        handle_batch(input_.datagrams);
      }
    }
    return has_more;
  }

  void write_datagrams(Instant now, const TransmitQueue& queue) override {
    for (const Transmit& transmit : queue.get_transmits()) {
      if (transmit.route.is_tcp) {
        table_.write_transmit(now, queue, transmit, shard_index_);
      }
    }
  }

  std::vector<int> list_descriptors() const override { return {get_epoll()}; }

 private:
  static constexpr int kConnectionsPerRead = 16;

  int get_epoll() const { return table_.epolls_[*shard_index_].get(); }

  TcpConnectionTable& table_;
  const std::optional<std::uint32_t> shard_index_;
  StreamInput input_;
};

std::unique_ptr<Datapath> TcpConnectionTable::create_datapath(
    std::optional<std::uint32_t> shard_index) {
  return std::make_unique<ThreadDatapath>(*this, shard_index);
}

void TcpConnectionTable::add_connection(Instant now, TcpStream stream) {
  const std::lock_guard lock(mutex_);
  const Route route = stream.get_route();
  // The kernel has reset that connection, and its shard has not noticed yet.
  if (const auto previous = ids_by_route_.find(route); previous != ids_by_route_.end()) {
    close_connection(previous->second);
  }
  const std::uint64_t id = next_id_++;
  if (!admission_.add_connection(now, id, route.remote)) {
    return;
  }
  close_evicted_connections();
  const auto shard_index = static_cast<std::uint32_t>(id % epolls_.size());
  const std::shared_ptr<Connection> connection(new Connection{id, shard_index, std::move(stream)});
  connections_[id] = connection;
  ids_by_route_[route] = id;
  is_empty_ = false;
  if (!control_epoll(EPOLL_CTL_ADD, *connection)) {
    close_connection(id);
  }
}

void TcpConnectionTable::close_expired_connections(Instant now) {
  const std::lock_guard lock(mutex_);
  admission_.evict_expired_connections(now);
  close_evicted_connections();
}

void TcpConnectionTable::read_connection(std::uint64_t id, StreamInput& input) {
  input.datagrams.clear();
  std::unique_lock lock(mutex_);
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) {
    return;
  }
  const std::shared_ptr<Connection> connection = entry->second;
  lock.unlock();

  std::unique_lock stream_lock(connection->mutex);
  connection->stream.read_datagrams(input);
  connection->stream.flush_output();
  const bool has_ended = connection->stream.get_error() != 0;
  stream_lock.unlock();

  lock.lock();
  if (has_ended) {
    close_connection(id);
  }
  admission_.record_input(id, input.datagrams.size());
  close_evicted_connections();
}

void TcpConnectionTable::write_transmit(Instant now, const TransmitQueue& queue,
                                        const Transmit& transmit,
                                        std::optional<std::uint32_t> shard_index) {
  std::unique_lock lock(mutex_);
  const auto entry = ids_by_route_.find(transmit.route);
  if (entry == ids_by_route_.end()) {
    return;
  }
  const std::shared_ptr<Connection> connection = connections_.at(entry->second);
  // A session answers only where an authentic packet came from.
  if (const auto bytes = queue.get_bytes(transmit);
      shard_index && get_packet_kind(bytes) == PacketKind::protected_packet) {
    if (!admission_.record_reply(now, connection->id, read_packet_header(bytes))) {
      has_overflowed_ = true;
    }
    if (connection->shard_index != *shard_index) {
      control_epoll(EPOLL_CTL_DEL, *connection);
      connection->shard_index = *shard_index;
      if (!control_epoll(EPOLL_CTL_ADD, *connection)) {
        close_connection(connection->id);
      }
    }
    close_evicted_connections();
  }
  lock.unlock();

  // What the kernel does not take leaves with the next read or write, which the sender's polls
  // cause. After an error the socket is readable, so its shard closes it.
  const std::lock_guard stream_lock(connection->mutex);
  connection->stream.flush_output();
  if (!connection->stream.has_pending_output()) {
    connection->stream.queue_transmit(queue, transmit);
    connection->stream.flush_output();
  }
}

bool TcpConnectionTable::control_epoll(int operation, const Connection& connection) const {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = connection.id}};
  return epoll_ctl(epolls_[connection.shard_index].get(), operation,
                   connection.stream.get_descriptor(), &event) == 0;
}

void TcpConnectionTable::close_connection(std::uint64_t id) {
  if (const auto node = connections_.extract(id)) {
    control_epoll(EPOLL_CTL_DEL, *node.mapped());
    ids_by_route_.erase(node.mapped()->stream.get_route());
    admission_.remove_connection(id);
    is_empty_ = connections_.empty();
  }
}

void TcpConnectionTable::close_evicted_connections() {
  for (const std::uint64_t id : admission_.take_evictions()) {
    close_connection(id);
  }
}

}  // namespace pullwire
