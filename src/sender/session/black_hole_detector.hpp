// Finds a session that small packets keep alive although no path carries its data.
#pragma once

#include "sender/session/sender_session.hpp"

namespace pullwire {

/// Only a handshake tries every route, and accepts another receiver behind the same address.
class BlackHoleDetector {
 public:
  /// Follows each valid packet. Counting intervals keeps a pause of either end from counting.
  void handle_valid_packet(Instant now, SenderSession& session) {
    const bool is_blocked =
        std::ranges::all_of(session.get_paths(),
                            [](const auto& path) {
                              return path->is_retired() || path->drops_full_packets() ||
                                     path->get_timeout_count() > kTimeoutsOfOutage;
                            }) &&
        std::ranges::any_of(session.get_paths(), [](const auto& path) {
          return !path->is_retired() && path->drops_full_packets();
        });
    if (!is_blocked) {
      interval_count_ = 0;
      return;
    }
    std::uint64_t loss_count = 0;
    for (const auto& path : session.get_paths()) {
      loss_count += path->get_mtu_search().get_black_hole_loss_count();
    }
    // A session whose messages fit small packets loses no data, and stays.
    if (now >= next_count_time_ && std::exchange(loss_count_, loss_count) != loss_count) {
      next_count_time_ = now + std::max<Duration>(1s, 2 * session.get_round_trip_time());
      ++interval_count_;
    }
  }

  /// A TCP path would have answered under mere random loss, so its failure shortens the wait.
  bool is_session_blocked(bool has_tcp_fallback) const {
    return interval_count_ > (has_tcp_fallback ? 4U : 15U);
  }

 private:
  /// The consecutive intervals in which data was lost and no path carried a full packet.
  std::uint32_t interval_count_ = 0;
  std::uint64_t loss_count_ = 0;
  Instant next_count_time_ = Instant::min();
};

}  // namespace pullwire
