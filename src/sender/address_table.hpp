// The addresses of one receiver, and the choice of those that a handshake or a session uses.
#pragma once

#include "sender/sender_context.hpp"

namespace pullwire {

/// The first address to answer decides a handshake, and addresses may lead to different hosts. One
/// that has refused is therefore left out until every other one has failed too.
class AddressTable {
 public:
  explicit AddressTable(const SenderContext& context) : context_(context) {}

  /// Returns whether the addresses have changed.
  bool set_addresses(const std::vector<Address>& addresses);
  /// Returns whether the addresses may lead to more than one running receiver.
  bool has_several_hosts() const;

  std::vector<Route> list_handshake_routes() const;
  /// Returns whether an uplink can reach an address that `routes` lacks.
  bool has_other_address(std::span<const Route> routes) const;
  /// `first` has carried the session's handshake.
  std::vector<Route> list_session_routes(const Address& first) const;

  void record_success(const Address& address);
  void record_refusal(const Address& address) { record_failure(address, true); }
  void record_silence(std::span<const Route> routes);

 private:
  struct Entry {
    Address address;
    /// Orders the latest failures of the addresses; 0 if it has had none since a success.
    std::uint64_t failure_number = 0;
    bool has_refused = false;
  };

  void record_failure(const Address& address, bool has_refused);
  bool can_reach(std::uint32_t uplink_index, const Address& address) const;
  /// Returns the reachable entries, the one whose failure is oldest first.
  std::vector<Entry> sort_entries() const;
  std::vector<Route> make_routes(std::span<const Entry> entries) const;

  const SenderContext& context_;
  std::vector<Address> configured_addresses_;
  /// The two families alternate, so that the addresses of one cannot take every route.
  std::vector<Entry> entries_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace pullwire
