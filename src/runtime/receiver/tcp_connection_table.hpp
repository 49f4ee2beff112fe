// A receiver's open TCP connections.
#pragma once

#include <atomic>
#include <mutex>

#include "runtime/net/datapath.hpp"
#include "runtime/net/tcp_stream.hpp"
#include "runtime/receiver/tcp_admission.hpp"

namespace pullwire {

/// Any thread writes to a connection, and one shard reads it: at first an arbitrary one, then the
/// one whose session answers through it. Thread-safe.
class TcpConnectionTable {
 public:
  /// `epolls` has one epoll instance per shard.
  TcpConnectionTable(std::vector<UniqueDescriptor> epolls, const TcpAdmission::Limits& limits)
      : epolls_(std::move(epolls)), admission_(limits) {}

  /// Without `shard_index`, the result can only write. This object outlives its use.
  std::unique_ptr<Datapath> create_datapath(std::optional<std::uint32_t> shard_index);
  /// Closes `stream` if there is no room.
  void add_connection(Instant now, TcpStream stream);
  void close_expired_connections(Instant now);
  /// Returns, once, whether a session's connection has met `Limits::authenticated_count`.
  bool take_overflow_flag() { return has_overflowed_.exchange(false); }

 private:
  class ThreadDatapath;

  struct Connection {
    const std::uint64_t id;
    /// Guarded by the table's mutex.
    std::uint32_t shard_index;
    TcpStream stream;
    /// Guards the reads and writes of `stream`.
    std::mutex mutex;
  };

  void read_connection(std::uint64_t id, StreamInput& input);
  void write_transmit(Instant now, const TransmitQueue& queue, const Transmit& transmit,
                      std::optional<std::uint32_t> shard_index);

  /// These require `mutex_`.
  bool control_epoll(int operation, const Connection& connection) const;
  void close_connection(std::uint64_t id);
  void close_evicted_connections();

  const std::vector<UniqueDescriptor> epolls_;
  /// Spares the shards a system call while all senders use UDP.
  std::atomic<bool> is_empty_ = true;
  std::atomic<bool> has_overflowed_ = false;

  /// Guards the members below it. It is never held together with a connection's mutex.
  std::mutex mutex_;
  TcpAdmission admission_;
  std::map<std::uint64_t, std::shared_ptr<Connection>> connections_;
  std::map<Route, std::uint64_t> ids_by_route_;
  std::uint64_t next_id_ = 0;
};

}  // namespace pullwire
