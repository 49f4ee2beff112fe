#include "path/received_packets.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxReplayRanges = 48;
/// Ranges that end further than this below the highest packet were acknowledged many times.
constexpr std::uint64_t kAckHistory = 512;

}  // namespace

bool ReceivedPackets::is_duplicate(const PacketHeader& header) const {
  const std::uint64_t number = expand_truncated(header.truncated_number, expected_number_);
  return number < expected_number_ && (number < window_begin_ || numbers_.contains(number));
}

ReceivedPackets::Duplicate ReceivedPackets::open_duplicate(PacketProtector& protector,
                                                           const PacketHeader& header,
                                                           std::span<std::byte> packet) const {
  const std::uint64_t number = expand_truncated(header.truncated_number, expected_number_);
  const Fingerprint& original = fingerprints_[number % fingerprints_.size()];
  if (packet.size() < kPacketHeaderSize + kPacketTrailerSize ||
      (original.number == number && original.tag == read_tag_prefix(packet)) ||
      !protector.open_packet(header.path_index, number, packet)) {
    return Duplicate::ignored;
  }
  return original.number == number ? Duplicate::reused_number : Duplicate::old_number;
}

std::optional<ReceivedPackets::Arrival> ReceivedPackets::open_packet(PacketProtector& protector,
                                                                     const PacketHeader& header,
                                                                     std::span<std::byte> packet) {
  const std::uint64_t number = expand_truncated(header.truncated_number, expected_number_);
  const Arrival arrival{number >= expected_number_, number != expected_number_};
  if (packet.size() < kPacketHeaderSize + kPacketTrailerSize || is_duplicate(header) ||
      !protector.open_packet(header.path_index, number, packet)) {
    return std::nullopt;
  }
  expected_number_ = std::max(expected_number_, number + 1);
  numbers_.insert_value(number);
  ++digest_.packet_count;
  digest_.tag_sum += static_cast<std::uint32_t>(read_tag_prefix(packet));
  fingerprints_[number % fingerprints_.size()] = {number, read_tag_prefix(packet)};
  if (numbers_.size() > kMaxReplayRanges) {
    window_begin_ = numbers_.front().end;
    numbers_.erase(numbers_.front());
  }
  return arrival;
}

void ReceivedPackets::fill_ack_ranges(AckFrame& frame) const {
  frame.digest = digest_;
  frame.range_count = 0;
  for (auto range = numbers_.end(); range != numbers_.begin();) {
    --range;
    if (frame.range_count == kMaxAckRanges || range->end + kAckHistory < expected_number_) {
      break;
    }
    frame.ranges[frame.range_count++] = *range;
  }
}

}  // namespace pullwire
