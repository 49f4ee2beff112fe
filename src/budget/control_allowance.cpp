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
/// Threads that spend more than this part of their time sending are overloaded too.
constexpr double kMaxSendFraction = 0.3;

}  // namespace

Duration get_control_interval(std::size_t session_count, double link_rate) {
  return std::min(kMaxRoundTripTime, from_seconds(static_cast<double>(session_count) *
                                                  kBytesPerControlPacket / link_rate));
}

void ReplyPacer::update_interval(Instant now, const LinkObservation& observation,
                                 bool is_overloaded, std::size_t session_count,
                                 std::size_t shard_count) {
  read_packet_count_ += observation.read_packet_count;
  send_time_ += observation.send_time;
  if (now < start_time_ + get_measurement_timeout({})) {
    return;
  }
  const double seconds = to_seconds(now - std::exchange(start_time_, now));
  const double packet_rate =
      static_cast<double>(std::exchange(read_packet_count_, 0) + 1) / seconds;
  const bool is_send_bound = to_seconds(std::exchange(send_time_, {})) >
                             kMaxSendFraction * seconds * static_cast<double>(shard_count);
  if (is_overloaded || is_send_bound) {
    const double target_seconds =
        std::min(kPacketsPerReply * static_cast<double>(session_count) / packet_rate,
                 to_seconds(kMaxReplyInterval));
    interval_ = std::min(from_seconds(target_seconds), 2 * interval_ + kMinTimeout / 2);
  } else {
    // A faster decrease would restore the overload.
    interval_ = std::max(Duration(), interval_ - interval_ / 8 - kMinTimeout / 8);
  }
}

}  // namespace pullwire
