#include "wire/erasure_code.hpp"

#include <gtest/gtest.h>

#include "lab/fake_crypto/fake_random.hpp"
#include "receiver/session/partial_message.hpp"

namespace pullwire {
namespace {

std::vector<RepairRow> encode_rows(std::span<const std::byte> block, std::size_t stride,
                                   std::span<const std::uint8_t> indexes) {
  std::vector<RepairRow> rows;
  for (const std::uint8_t index : indexes) {
    rows.push_back({index, std::vector<std::byte>(stride)});
  }
  add_coded_block(block, rows);
  return rows;
}

DataFrame make_frame(std::span<const std::byte> message, std::size_t offset, std::size_t size) {
  return {.message_size = static_cast<std::uint32_t>(message.size()),
          .offset = static_cast<std::uint32_t>(offset),
          .bytes = message.subspan(offset, size)};
}

TEST(ErasureCodeTest, AnyRowsRepairAsManyUnalignedPackets) {
  FakeRandom random(1);
  for (int round = 0; round < 400; ++round) {
    const std::size_t stride = 1 + random.draw_value<std::uint16_t>() % 1500;
    const std::size_t size =
        stride + random.draw_value<std::uint32_t>() % ((kMaxBlockSymbols - 1) * stride + 1);
    const std::vector<std::byte> expected = random.draw_bytes(size);
    std::vector<std::byte> block = expected;
    std::vector<std::uint8_t> indexes;
    IntervalSet missing;
    for (std::uint8_t index = 0; index < kMaxRepairRows; ++index) {
      if (random.draw_fraction() < 0.5 || (index == kMaxRepairRows - 1 && indexes.empty())) {
        indexes.push_back(index);
        const std::size_t begin = random.draw_value<std::uint32_t>() % size;
        const std::size_t end = std::min(size, begin + stride);
        missing.insert({begin, end});
        random.fill_bytes(std::span(block).subspan(begin, end - begin));
      }
    }
    std::vector<RepairRow> rows = encode_rows(expected, stride, indexes);
    ASSERT_TRUE(recover_block(block, missing, rows)) << "round " << round;
    ASSERT_TRUE(block == expected) << "round " << round;
  }
}

TEST(ErasureCodeTest, TwoErasuresInOneColumnNeedTwoRows) {
  std::vector<std::byte> block = FakeRandom(2).draw_bytes(1000);
  const std::vector<std::byte> expected = block;
  std::vector<RepairRow> rows = encode_rows(block, 100, std::vector<std::uint8_t>{0});
  IntervalSet missing;
  missing.insert({10, 20});
  missing.insert({315, 325});
  EXPECT_FALSE(recover_block(block, missing, rows));
  EXPECT_EQ(block, expected);
}

TEST(PartialMessageTest, RepairFrameThatArrivesFirstCompletesTheMessageLater) {
  const std::vector<std::byte> message = FakeRandom(3).draw_bytes(3500);
  const std::vector<RepairRow> rows = encode_rows(message, 1200, std::vector<std::uint8_t>{0});
  std::vector<std::byte> payload(message.size());
  MemoryLedger memory(1_MiB, 4_KiB);
  PartialMessage partial(payload, memory);
  ASSERT_TRUE(partial.add_frame({.message_size = 3500, .repair_row = 0, .bytes = rows[0].bytes}));
  ASSERT_TRUE(partial.add_frame(make_frame(message, 0, 1150)));
  EXPECT_FALSE(partial.is_complete());
  ASSERT_TRUE(partial.add_frame(make_frame(message, 2350, 1150)));
  EXPECT_TRUE(partial.is_complete());
  EXPECT_EQ(payload, message);
}

TEST(PartialMessageTest, RepairRowsCountAgainstTheMemoryBudget) {
  const std::vector<std::byte> row(1000);
  std::vector<std::byte> payload(100'000);
  MemoryLedger memory(payload.size() + 2500, payload.size());
  {
    PartialMessage partial(payload, memory);
    for (std::uint8_t index = 0; index < 4; ++index) {
      ASSERT_TRUE(partial.add_frame({.message_size = 100'000, .repair_row = index, .bytes = row}));
    }
    EXPECT_EQ(memory.get_reserved(), 2000U);
  }
  EXPECT_EQ(memory.get_reserved(), 0U);
}

TEST(PartialMessageTest, RefusesAnotherSizeAndExcessiveFragmentation) {
  const std::vector<std::byte> message(4096);
  std::vector<std::byte> payload(message.size());
  MemoryLedger memory(1_MiB, 4_KiB);
  PartialMessage partial(payload, memory);
  EXPECT_FALSE(partial.add_frame(make_frame(std::span(message).first(4000), 0, 100)));
  std::size_t offset = 0;
  while (offset < message.size() && partial.add_frame(make_frame(message, offset, 1))) {
    offset += 2;
  }
  EXPECT_LT(offset, 100U);
}

}  // namespace
}  // namespace pullwire
