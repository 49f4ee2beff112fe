// The format of compressed payloads, and their frames.
#include "wire/compression.hpp"

#include <gtest/gtest.h>

#include <random>

#include "wire/frames.hpp"
#include "wire/headers.hpp"

namespace pullwire {
namespace {

using Bytes = std::vector<std::byte>;

/// The blocks whose bits are set in `random_mask` are incompressible.
Bytes make_text(std::size_t size, unsigned random_mask = 0) {
  std::mt19937 random(static_cast<unsigned>(size));
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) {
    const bool is_random = (random_mask >> (index / kCompressionBlockSize) & 1U) != 0;
    bytes[index] = static_cast<std::byte>(is_random || index % 16 == 0 ? random() : index % 16);
  }
  return bytes;
}

Bytes copy_bytes(const std::optional<SharedPayload>& payload) {
  return payload ? Bytes(payload->bytes.begin(), payload->bytes.end()) : Bytes();
}

class CompressionTest : public testing::TestWithParam<Compression> {
 protected:
  Bytes compress_bytes(const Bytes& original) {
    return copy_bytes(codec_.compress_payload(GetParam(), original));
  }

  PayloadCodec codec_;
};

TEST_P(CompressionTest, EveryMixOfBlocksIsRestoredWithItsHeaders) {
  const std::vector<Header> headers = {{"trace-id", "17"}};
  for (const std::size_t size : {std::size_t{300}, kCompressionBlockSize, kCompressionBlockSize + 1,
                                 3 * kCompressionBlockSize - 7}) {
    for (unsigned mask = 0; mask < (size > 2 * kCompressionBlockSize ? 7U : 1U); ++mask) {
      const Bytes original = make_text(size, mask);
      const Bytes compressed = compress_bytes(original);
      ASSERT_FALSE(compressed.empty());
      ASSERT_LT(compressed.size(), size);
      const std::size_t saved_size = size - compressed.size();
      EXPECT_TRUE(copy_bytes(codec_.decompress_copy(compressed, saved_size, false)) == original);
      EXPECT_TRUE(copy_bytes(codec_.decompress_copy(append_headers(compressed, headers).bytes,
                                                    saved_size, true)) ==
                  copy_bytes(append_headers(original, headers)));
    }
  }
}

TEST_P(CompressionTest, PayloadThatDoesNotShrinkIsNotCompressed) {
  for (const std::size_t size : {0U, 1U, 2U, 3U, 1000U, 600'000U}) {
    EXPECT_FALSE(codec_.compress_payload(GetParam(), make_text(size, 7))) << size;
  }
  EXPECT_FALSE(codec_.compress_payload(Compression::none, make_text(1000)));
}

TEST_P(CompressionTest, AnotherStatedSizeIsRefused) {
  for (const std::size_t size : {std::size_t{1000}, 2 * kCompressionBlockSize}) {
    const Bytes compressed = compress_bytes(make_text(size));
    const std::size_t saved_size = size - compressed.size();
    for (const std::size_t stated :
         {std::size_t{0}, std::size_t{1}, saved_size - 1, saved_size + 1, saved_size + 64_MiB}) {
      EXPECT_FALSE(codec_.decompress_copy(compressed, stated, false)) << size << " " << stated;
    }
  }
}

TEST_P(CompressionTest, MalformedTrailerIsRefused) {
  constexpr std::size_t kSize = 2 * kCompressionBlockSize;
  const Bytes compressed = compress_bytes(make_text(kSize));
  for (std::size_t distance = 1; distance <= 5; ++distance) {
    Bytes changed = compressed;
    changed[changed.size() - distance] ^= std::byte{3};
    EXPECT_FALSE(codec_.decompress_copy(changed, kSize - changed.size(), false)) << distance;
  }
  EXPECT_FALSE(codec_.decompress_copy({}, 100, false));
}

INSTANTIATE_TEST_SUITE_P(Codecs, CompressionTest,
                         testing::Values(Compression::lz4, Compression::zstd));

TEST(Compression, Lz4MatchAtDistanceZeroRevealsNoEarlierContents) {
  // One literal, a match of 59 bytes at distance 0, 12 literals, and the codec.
  Bytes message(72, std::byte{0xee});
  const std::array<std::uint8_t, 19> stored = {0x1f, 1, 0, 0, 40, 0xc0, 1, 1, 1, 1,
                                               1,    1, 1, 1, 1,  1,    1, 1, 1};
  std::ranges::copy(std::as_bytes(std::span(stored)), message.begin());
  EXPECT_TRUE(!PayloadCodec().decompress_in_place(message, message.size() - stored.size(), false) ||
              std::ranges::count(message, std::byte{0xee}) == 0);
}

TEST(Compression, FramesCarryTheSavedSizeWithinTheSizeLimit) {
  const Bytes bytes(10);
  const auto parse_frames = [&](std::uint32_t data_size, std::uint32_t listed_size, Bytes& body,
                                SenderPacket& packet) {
    ByteWriter writer(body);
    const DataFrame frame{.message_size = 10, .bytes = bytes, .saved_size = data_size};
    write_frame(writer, frame);
    EXPECT_EQ(writer.get_size(), get_header_size(frame) + bytes.size());
    write_spend_frame(writer, 0);
    write_frame(writer, WaitingFrame{.sizes = {10, 10, 10}, .saved_sizes = {0, listed_size}});
    return parse_packet(body, packet);
  };
  constexpr auto kMaxSavedSize = static_cast<std::uint32_t>(kMaxEncodedMessageSize - 10);
  Bytes body(100);
  SenderPacket packet;
  ASSERT_TRUE(parse_frames(kMaxSavedSize, kMaxSavedSize, body, packet));
  EXPECT_EQ(packet.data.at(0).saved_size, kMaxSavedSize);
  EXPECT_EQ(packet.waiting_lists.at(0).saved_sizes, (std::vector{0U, kMaxSavedSize}));
  EXPECT_FALSE(parse_frames(kMaxSavedSize + 1, kMaxSavedSize, body, packet));
  EXPECT_FALSE(parse_frames(kMaxSavedSize, kMaxSavedSize + 1, body, packet));
}

}  // namespace
}  // namespace pullwire
