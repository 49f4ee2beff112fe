// The safeguards around a sender's change of address.
#include "receiver/session/receiver_path.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

class CountingRandom final : public RandomSource {
 public:
  void fill_bytes(std::span<std::byte> output) override {
    std::ranges::fill(output, static_cast<std::byte>(++count_));
  }

 private:
  int count_ = 0;
};

constexpr std::uint64_t kFirstToken = 0x0101010101010101;

class ReceiverPathTest : public testing::Test {
 protected:
  ReceiverPathTest() { path.set_validated_route(old_route); }

  bool receive_packet(const Route& route, bool is_highest = true) {
    return path.handle_packet({route, {}, now}, 100, is_highest, random);
  }

  std::size_t get_challenge_size() const {
    std::array<std::byte, 32> bytes{};
    ByteWriter writer(bytes);
    path.write_challenge(writer);
    return writer.get_size();
  }

  const Route old_route{0, Address::from_ipv4(1, 1)};
  const Route new_route{0, Address::from_ipv4(2, 2)};
  Instant now = Instant(10s);
  CountingRandom random;
  ReceiverPath path;
};

TEST_F(ReceiverPathTest, ANewAddressGetsThreeTimesItsOwnBytes) {
  ASSERT_TRUE(receive_packet(new_route));
  EXPECT_EQ(path.get_send_allowance(), 300 - 28);
  path.count_sent_packet(200);
  EXPECT_EQ(path.get_send_allowance(), 300 - 228 - 28);
  path.count_sent_packet(path.get_send_allowance());
  EXPECT_EQ(path.get_send_allowance(), 0);
}

TEST_F(ReceiverPathTest, RepliesThroughTwoInterfacesShareTheAllowance) {
  receive_packet({.remote = new_route.remote, .reply_interface_index = 3});
  EXPECT_EQ(path.get_send_allowance(), 150 - 28);
}

TEST_F(ReceiverPathTest, AllowanceDoesNotCarryOverToAnotherAddress) {
  for (int index = 0; index < 10; ++index) {
    receive_packet(old_route);
  }
  receive_packet(new_route);
  EXPECT_EQ(path.get_send_allowance(), 300 - 28);
}

TEST_F(ReceiverPathTest, OnlyTheTokenOfTheCurrentAddressValidatesIt) {
  receive_packet(new_route);
  path.handle_response(kFirstToken + 1);
  EXPECT_GT(get_challenge_size(), 0);
  receive_packet({0, Address::from_ipv4(3, 3)});
  path.handle_response(kFirstToken);
  EXPECT_LT(path.get_send_allowance(), kBaseDatagramSize);
  path.handle_response(2 * kFirstToken);
  EXPECT_EQ(path.get_send_allowance(), kBaseDatagramSize);
  EXPECT_EQ(get_challenge_size(), 0);
}

TEST_F(ReceiverPathTest, AnOldPacketDoesNotMoveThePath) {
  EXPECT_FALSE(receive_packet(new_route, false));
  EXPECT_EQ(path.get_route(), old_route);
}

TEST_F(ReceiverPathTest, AnAddressThatFailsValidationReverts) {
  receive_packet(new_route);
  path.revert_unvalidated_route(now + 300ms, 100ms);
  EXPECT_EQ(path.get_route(), new_route);
  path.revert_unvalidated_route(now + 1s, 100ms);
  EXPECT_EQ(path.get_route(), old_route);
  EXPECT_EQ(path.get_send_allowance(), kBaseDatagramSize);

  receive_packet(new_route);
  path.handle_response(2 * kFirstToken);
  path.revert_unvalidated_route(now + 1h, 100ms);
  EXPECT_EQ(path.get_route(), new_route);
}

}  // namespace
}  // namespace pullwire
