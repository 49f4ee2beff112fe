#include "path/ack_verifier.hpp"

namespace pullwire {
namespace {

/// The tag of a missing packet is kept until the acks are this many packets further.
constexpr std::uint64_t kMaxReorderDistance = 256;

}  // namespace

bool AckVerifier::verify_ack(const AckFrame& ack) {
  const std::uint64_t end = ack.ranges[0].end;
  if (end > first_number_ + tags_.size()) {
    return false;
  }
  if (ack.digest.packet_count < digest_.packet_count) {
    return true;
  }
  PacketDigest expected = std::exchange(digest_, ack.digest);
  for (const Interval& range : std::span(ack.ranges).first(ack.range_count)) {
    for (std::uint64_t number = counted_numbers_.find_absent(range.begin); number < range.end;
         number = counted_numbers_.find_absent(number + 1)) {
      ++expected.packet_count;
      expected.tag_sum += tags_[number - first_number_];
    }
    counted_numbers_.insert(range);
  }
  // The digest can include packets that no ack has listed. A later ack must not add them again.
  const bool is_comparable = expected.packet_count == digest_.packet_count;
  counted_numbers_.insert({0, is_comparable ? end - std::min(end, kMaxReorderDistance) : end});
  for (const std::uint64_t first = counted_numbers_.find_absent(0); first_number_ < first;
       ++first_number_) {
    tags_.pop_front();
  }
  return !is_comparable || expected.tag_sum == digest_.tag_sum;
}

}  // namespace pullwire
