#include "receiver/session/receiver_path.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kAmplificationFactor = 3;
/// An ack rides on this many control packets, so that the loss of one costs nothing.
constexpr std::uint32_t kAckRepeats = 3;
/// A challenge expires after three round trips and this.
constexpr Duration kValidationAllowance = 200ms;

}  // namespace

bool ReceiverPath::handle_packet(const Datagram& datagram, std::uint32_t wire_size, bool is_highest,
                                 RandomSource& random) {
  ack_repeat_count_ = kAckRepeats;
  ++packet_count_;
  byte_count_ += wire_size;
  if (!is_highest) {
    return false;
  }
  highest_arrival_time_ = datagram.arrival_time;
  const bool is_new_route = route_ != datagram.route;
  if (is_new_route) {
    route_ = datagram.route;
    challenge_token_ = random.draw_value<std::uint64_t>();
    amplification_credit_ = 0;
  }
  amplification_credit_ += kAmplificationFactor * wire_size / datagram.route.get_copy_count();
  return is_new_route;
}

void ReceiverPath::handle_response(std::uint64_t token) {
  if (token == challenge_token_) {
    validated_route_ = route_;
  }
}

void ReceiverPath::revert_unvalidated_route(Instant now, Duration round_trip_time) {
  // A sender that has really moved keeps sending from its new address, which then applies again.
  const Instant deadline = highest_arrival_time_ + 3 * round_trip_time + kValidationAllowance;
  if (validated_route_ && route_ != validated_route_ && now >= deadline) {
    route_ = validated_route_;
    challenge_token_.reset();
  }
}

std::size_t ReceiverPath::get_send_allowance() const {
  if (!route_) {
    return 0;
  }
  if (route_ == validated_route_) {
    return kBaseDatagramSize;
  }
  const std::uint64_t header_size = route_->get_header_size();
  return std::clamp(amplification_credit_, header_size, header_size + kBaseDatagramSize) -
         header_size;
}

void ReceiverPath::write_challenge(ByteWriter& writer) const {
  if (route_ != validated_route_ && challenge_token_) {
    write_frame(writer, FrameType::path_challenge, *challenge_token_);
  }
}

void ReceiverPath::count_sent_packet(std::size_t size) {
  amplification_credit_ -=
      std::min<std::uint64_t>(amplification_credit_, size + get_route().get_header_size());
}

void ReceiverPath::write_ack(Instant now, std::uint8_t path_index, ByteWriter& writer) {
  if (ack_repeat_count_ == 0) {
    return;
  }
  AckFrame frame{.path_index = path_index, .delay = now - highest_arrival_time_};
  received_packets_.fill_ack_ranges(frame);
  // `repeat_ack` may be called for a path that has had no packet.
  if (frame.range_count == 0) {
    ack_repeat_count_ = 0;
    return;
  }
  while (frame.range_count > 1 && get_max_size(frame) > writer.get_remaining() / 4) {
    --frame.range_count;
  }
  if (get_max_size(frame) <= writer.get_remaining()) {
    write_frame(writer, frame);
    --ack_repeat_count_;
  }
}

PathStatistics ReceiverPath::get_statistics(Instant now) const {
  return {.remote_address = to_string(get_route().remote),
          .usable = now < highest_arrival_time_ + 2 * kKeepAliveInterval + keep_alive_delay_,
          .packets = packet_count_,
          .bytes = byte_count_,
          .tcp = get_route().is_tcp};
}

}  // namespace pullwire
