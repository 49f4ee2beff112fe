// Finds the addresses that have stopped answering one uplink.
#pragma once

#include <map>
#include <set>

#include "base/address.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

/// A NAT, firewall or load balancer keeps a stale entry for as long as probes refresh it. Only
/// another source port gets a new one.
class SilenceDetector {
 public:
  /// Replaces kMaxRoundTripTime as the timeout of an address that has answered later than that.
  static constexpr Duration kExtendedTimeout = 3 * kMaxRoundTripTime;

  /// Notes a datagram that asks for a reply. Returns whether it should leave from a new port.
  bool add_probe(Instant now, const Address& remote) {
    Silence& silence = silences_.try_emplace(remote, Silence{now, now}).first->second;
    const Duration timeout =
        distant_addresses_.contains(remote) ? kExtendedTimeout : kMaxRoundTripTime;
    // One unanswered probe is usually a lost packet.
    const bool is_silent = now >= silence.start_time + timeout && silence.probe_count >= 2;
    if (is_silent) {
      distant_addresses_.erase(remote);
    }
    silence = is_silent ? Silence{now, now, 1}
                        : Silence{silence.start_time, now, silence.probe_count + 1};
    return is_silent;
  }
  void add_reply(const Address& remote) { silences_.erase(remote); }
  /// Notes a reply to a port that has been replaced. The next timeout is kExtendedTimeout.
  void add_late_reply(const Address& remote) { distant_addresses_.insert(remote); }
  /// Forgets the addresses that were last probed before `time`.
  void erase_older_than(Instant time) {
    std::erase_if(silences_, [&](const auto& entry) { return entry.second.probe_time < time; });
  }

 private:
  struct Silence {
    Instant start_time;
    Instant probe_time;
    std::uint32_t probe_count = 0;
  };

  std::map<Address, Silence> silences_;
  std::set<Address> distant_addresses_;
};

}  // namespace pullwire
