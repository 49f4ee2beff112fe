#include "budget/control_allowance.hpp"

#include <algorithm>

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// The link time of a probe or poll, about 90 bytes, is 5% of that of this many bytes.
constexpr double kBytesPerControlPacket = 1800;
/// An overloaded thread sends one reply for this many packets that it reads.
constexpr double kPacketsPerReply = 32;
constexpr Duration kMaxReplyInterval = 500ms;
/// The threads are overloaded if they use this part of a core each while they are behind their
/// sockets, or for sending.
constexpr double kOverloadFraction = 0.3;

}  // namespace

Duration get_control_interval(std::size_t session_count, double link_rate) {
  return std::min(kMaxRoundTripTime, from_seconds(static_cast<double>(session_count) *
                                                  kBytesPerControlPacket / link_rate));
}

void ReplyPacer::update_interval(Instant now, const LinkObservation& observation,
                                 bool is_rate_limited, std::size_t session_count,
                                 std::size_t shard_count) {
  read_packet_count_ += observation.read_packet_count;
  cpu_time_ += observation.cpu_time;
  if (observation.read_packet_count != 0 && observation.min_socket_wait > 1ms) {
    backlog_time_ += observation.cpu_time;
  }
  send_time_ += observation.send_time;
  if (now < start_time_ + get_measurement_timeout({})) {
    return;
  }
  const double seconds = to_seconds(now - std::exchange(start_time_, now));
  const auto packet_count = static_cast<double>(std::exchange(read_packet_count_, 0) + 1);
  const Duration overload_time =
      from_seconds(kOverloadFraction * seconds * static_cast<double>(shard_count));
  const bool is_busy = std::exchange(cpu_time_, {}) > overload_time;
  const bool is_backlogged = std::exchange(backlog_time_, {}) > overload_time;
  const bool is_send_bound = std::exchange(send_time_, {}) > overload_time;
  if (is_backlogged || is_send_bound) {
    const Duration useful_interval = from_seconds(
        kPacketsPerReply * static_cast<double>(session_count) * seconds / packet_count);
    const Duration max_interval =
        is_backlogged ? kMaxReplyInterval : std::max(interval_, kMinTimeout);
    interval_ = std::min({useful_interval, max_interval, 2 * interval_ + kMinTimeout / 2});
  } else if (!is_busy) {
    interval_ = std::max(Duration(), interval_ / 2 - kMinTimeout / 8);
  } else if (!is_rate_limited) {
    // A faster decrease would restore the overload.
    interval_ = std::max(Duration(), interval_ - interval_ / 8 - kMinTimeout / 8);
  }
}

}  // namespace pullwire
