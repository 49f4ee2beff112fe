// The checks of `pullwire doctor`. None changes the host.
#pragma once

#include <set>

#include "base/address.hpp"
#include "base/time.hpp"
#include "common/endpoint_settings.hpp"

namespace pullwire::tool {

enum class Severity : std::uint8_t { ok, warning, failure };

struct Finding {
  Severity severity = Severity::ok;
  std::string check;
  std::string detail;
  /// What to do about it.
  std::string advice;
};

using Findings = std::vector<Finding>;

/// `link_buffer` is the burst that a receiver's socket should hold; 0 on a host that only sends.
Findings check_socket_buffers(std::uint64_t link_buffer);
Findings check_offloads();
Findings check_listen_address(const std::string& address);
/// Returns the uplinks by which a sender without configured ones reaches `destinations`.
std::vector<Uplink> discover_uplinks(const std::vector<Address>& destinations);
/// Checks the route from `uplink` to `destination`: its interface, its MTU and its return path.
Findings check_route(const Uplink& uplink, const Address& destination);
Findings check_certificates(const CredentialFiles& files, std::string_view passphrase);
/// A certificate that lacks the role gives a finding with `severity`.
Findings check_receiver_role(const Credentials& credentials);
/// Over `uplink` alone, makes a diagnostic attach and sends full-size packets on each path.
/// Adds the id of the receiver's receipt store to `store_ids`. `stored_revocations` is the content
/// of an outbox's revocation file, or empty.
Findings check_connection(const Credentials& credentials, std::string_view stored_revocations,
                          const Uplink& uplink, const ReceiverAddress& receiver, Duration timeout,
                          bool is_udp_only, std::set<UniqueId>& store_ids);

}  // namespace pullwire::tool
