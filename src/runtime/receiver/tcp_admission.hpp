// Which of a receiver's TCP connections may stay open.
#pragma once

#include <vector>

#include "handshake/source_table.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// A connection is *authenticated* while a session sends one path's packets into it. The others,
/// which anyone can open, have their own limit and a short life, and never displace those. Source
/// addresses share each limit fairly. Not thread-safe.
class TcpAdmission {
 public:
  struct Limits {
    std::size_t anonymous_count = 0;
    std::size_t authenticated_count = 0;
  };

  /// Leaves half of `descriptor_limit` to the application and its store.
  static Limits choose_limits(std::size_t descriptor_limit);

  explicit TcpAdmission(const Limits& limits) : limits_(limits) {}

  /// Returns false, without adding the connection, if there is no room.
  bool add_connection(Instant now, std::uint64_t id, const Address& remote);
  void remove_connection(std::uint64_t id);
  /// Notes a protected packet to the connection. Returns false if it stays anonymous for lack of
  /// room.
  bool record_reply(Instant now, std::uint64_t id, const PacketHeader& header);
  void record_input(std::uint64_t id, std::size_t datagram_count);
  void evict_expired_connections(Instant now);
  /// Returns the connections that were removed and must be closed.
  std::vector<std::uint64_t> take_evictions() { return std::exchange(evictions_, {}); }

 private:
  using PathKey = std::pair<SessionId, std::uint8_t>;

  struct Entry {
    Address remote;
    /// When it entered its table.
    Instant entry_time;
    Instant deadline;
    /// Set while it is authenticated.
    std::optional<PathKey> path;
    std::size_t anonymous_datagram_count = 0;
  };

  SourceTable& get_table(const Entry& entry) { return entry.path ? authenticated_ : anonymous_; }
  void insert_entry(Instant now, std::uint64_t id, const Address& remote,
                    const std::optional<PathKey>& path);
  void evict_connection(std::uint64_t id);

  Limits limits_;
  std::map<std::uint64_t, Entry> entries_;
  std::map<PathKey, std::uint64_t> ids_by_path_;
  SourceTable anonymous_;
  SourceTable authenticated_;
  std::vector<std::uint64_t> evictions_;
};

}  // namespace pullwire
