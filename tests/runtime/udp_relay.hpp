// A faulty network path on loopback.
#pragma once

#include <atomic>

#include "runtime/net/udp_socket.hpp"

namespace pullwire {

/// Forwards datagrams between one sender and `target`, like a NAT.
class UdpRelay {
 public:
  /// Any thread may change these at any time.
  struct Faults {
    std::atomic<bool> is_upstream_cut = false;
    std::atomic<bool> is_downstream_cut = false;
    std::atomic<double> loss = 0;
    /// Surrounds each datagram with corrupt, truncated, forged and replayed ones.
    std::atomic<bool> is_tampering = false;
    /// Larger datagrams are dropped.
    std::atomic<std::size_t> max_size = 1472;
    /// Each increment moves the relay to a new source port.
    std::atomic<std::uint32_t> rebind_count = 0;
    /// Drops all from the first source port seen after this is set, like a stale NAT entry.
    std::atomic<bool> has_stale_entry = false;
  };

  explicit UdpRelay(const std::string& target);
  ~UdpRelay();

  std::string get_address() const { return to_string(front_.get_local_address()); }
  Faults& get_faults() { return faults_; }
  void set_cut(bool is_cut) { faults_.is_upstream_cut = faults_.is_downstream_cut = is_cut; }

 private:
  void run_loop();

  Address target_;
  UdpSocket front_;
  Faults faults_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace pullwire
