// Learns how long a distant receiver needs to answer a handshake.
#pragma once

#include <algorithm>
#include <vector>

#include "handshake/handshake_packet.hpp"

namespace pullwire {

/// Only an answer raises the timeout, so a dead receiver delays a failover only by the configured
/// one.
class ResponseTimeout {
 public:
  /// Returns the lower bound on the `response_timeout` of an attachment with `start_time`.
  Duration get_minimum(Instant start_time) const {
    return start_time < expiry_time_ ? minimum_ : Duration();
  }

  void set_round_trip_time(Instant now, Duration round_trip_time) {
    minimum_ = std::min(round_trip_time * 3 / 2, kMaxTimeout);
    // The receiver may only have been paused.
    expiry_time_ = now + 2 * minimum_;
  }
  void add_expired_handshake(Instant now, Instant start_time,
                             std::optional<std::uint64_t> client_id) {
    minimum_ = {};
    std::erase_if(expired_handshakes_, [&](const ExpiredHandshake& handshake) {
      return handshake.expiry_time + kMaxTimeout < now || handshake.client_id == client_id;
    });
    expired_handshakes_.push_back({start_time, now, client_id});
  }
  /// Returns whether the handshake packet `datagram` answers an expired handshake.
  bool handle_late_answer(Instant now, const Datagram& datagram) {
    const auto packet = parse_handshake_packet(datagram.bytes);
    const auto found = packet ? std::ranges::find(expired_handshakes_, packet->client_id,
                                                  &ExpiredHandshake::client_id)
                              : expired_handshakes_.end();
    if (found == expired_handshakes_.end()) {
      return false;
    }
    const Instant send_time = found->start_time + std::chrono::microseconds(packet->timestamp);
    set_round_trip_time(now, now - std::min(now, send_time));
    return true;
  }

 private:
  static constexpr Duration kMaxTimeout = 15s;

  struct ExpiredHandshake {
    Instant start_time;
    Instant expiry_time;
    std::optional<std::uint64_t> client_id;
  };

  Duration minimum_{};
  Instant expiry_time_;
  std::vector<ExpiredHandshake> expired_handshakes_;
};

}  // namespace pullwire
