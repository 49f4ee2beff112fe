#include "lab/fake_crypto/checksum_protector.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

using Lanes = std::array<std::uint64_t, 4>;
using Tag = std::array<std::uint64_t, 2>;
static_assert(sizeof(Tag) == kAuthenticationTagSize);

// A bijection in each argument, so a change to one word always changes the result.
constexpr std::uint64_t mix_word(std::uint64_t state, std::uint64_t word) {
  return std::rotl((state ^ word) * 0x9e3779b97f4a7c15U, 29);
}

void mix_block(Lanes& lanes, const Lanes& block) {
  lanes = {mix_word(lanes[0], block[0]), mix_word(lanes[1], block[1]), mix_word(lanes[2], block[2]),
           mix_word(lanes[3], block[3])};
}

Tag compute_tag(std::uint64_t key, std::uint8_t path_index, std::uint64_t packet_number,
                std::span<const std::byte> bytes) {
  Lanes lanes = {mix_word(1, key), mix_word(2, path_index), mix_word(3, packet_number),
                 mix_word(4, bytes.size())};
  for (Lanes block; bytes.size() >= sizeof(block); bytes = bytes.subspan(sizeof(block))) {
    std::memcpy(block.data(), bytes.data(), sizeof(block));
    mix_block(lanes, block);
  }
  Lanes last_block{};
  std::memcpy(last_block.data(), bytes.data(), bytes.size());
  mix_block(lanes, last_block);
  return {mix_word(mix_word(0, lanes[0]), lanes[1]), mix_word(mix_word(0, lanes[2]), lanes[3])};
}

}  // namespace

void ChecksumProtector::seal_packet(std::uint8_t path_index, std::uint64_t packet_number,
                                    std::span<std::byte> packet) {
  PW_CHECK(packet.size() >= kPacketHeaderSize + kPacketTrailerSize);
  std::memset(packet.last(kPacketTrailerSize).data(), 0, kNonceSaltSize);
  const Tag tag =
      compute_tag(seal_key_, path_index, packet_number, packet.first(packet.size() - sizeof(Tag)));
  std::memcpy(packet.last(sizeof(Tag)).data(), tag.data(), sizeof(Tag));
}

bool ChecksumProtector::open_packet(std::uint8_t path_index, std::uint64_t packet_number,
                                    std::span<std::byte> packet) {
  if (packet.size() < kPacketHeaderSize + kPacketTrailerSize) {
    return false;
  }
  const Tag tag =
      compute_tag(open_key_, path_index, packet_number, packet.first(packet.size() - sizeof(Tag)));
  return std::memcmp(packet.last(sizeof(Tag)).data(), tag.data(), sizeof(Tag)) == 0;
}

}  // namespace pullwire
