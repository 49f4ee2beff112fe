// Shares a server's handshake slots and TLS work fairly between source addresses.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/address.hpp"
#include "base/time.hpp"

namespace pullwire {

/// The time of a handshake's last progress, and its `client_id`.
using HandshakeKey = std::pair<Instant, std::uint64_t>;

/// A source is an IPv4 address or an IPv6 /64 prefix. It may use every slot while no other source
/// needs one, as many senders can share one NAT address.
class SourceTable {
 public:
  void add_handshake(const Address& remote, const HandshakeKey& key);
  void replace_key(const Address& remote, const HandshakeKey& old_key, const HandshakeKey& new_key);
  /// Also removes its work.
  void remove_handshake(const Address& remote, const HandshakeKey& key);

  std::size_t get_handshake_count() const { return all_keys_.size(); }
  /// The table is not empty.
  HandshakeKey get_oldest_handshake() const { return *all_keys_.begin(); }
  /// Returns the oldest handshake of the largest source, if that source is at least 8 times as
  /// large as that of `remote` with one more slot.
  std::optional<std::uint64_t> find_excess_handshake(const Address& remote) const;

  /// Does nothing if the handshake is already queued. With `has_begun` it precedes the hellos of
  /// its source, and all other sources if its own has no other work. An overloaded server thus
  /// finishes handshakes before it begins others.
  void add_work(const Address& remote, std::uint64_t client_id, bool has_begun = false);
  bool has_work() const { return !work_order_.empty(); }
  /// Serves sources in round robin, and each source's handshakes in order of arrival.
  std::uint64_t take_work();

 private:
  using Prefix = std::array<std::uint8_t, 16>;
  struct Source {
    std::set<HandshakeKey> keys;
    std::deque<std::uint64_t> work;
  };

  static Prefix get_prefix(const Address& remote);

  std::map<Prefix, Source> sources_;
  std::set<std::pair<std::size_t, Prefix>> by_size_;
  std::set<HandshakeKey> all_keys_;
  std::set<std::uint64_t> queued_ids_;
  /// The sources whose `work` is not empty.
  std::deque<Prefix> work_order_;
};

}  // namespace pullwire
