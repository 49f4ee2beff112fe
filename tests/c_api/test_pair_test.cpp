#include "pullwire/testing.hpp"
#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

TEST(TestPairApi, ForcesFaultsInCpp) {
  constexpr Duration kTimeout(kTestTimeout);
  TestPair pair = *TestPair::open();
  ASSERT_TRUE(pair.connection.send(std::span<const std::byte>()));
  ASSERT_TRUE(pair.force_rejection(7, "forced", kTimeout));
  ASSERT_TRUE(pair.sender.flush(kTimeout));
  EXPECT_EQ(pair.sender.poll_completions({}).at(0).rejection_reason(), "forced");
  pair.set_outage(true);
  ASSERT_TRUE(pair.connection.send(std::span<const std::byte>()));
  EXPECT_EQ(pair.force_redelivery(std::chrono::milliseconds(100)).error().code, ErrorCode::timeout);
  pair.set_outage(false);
  ASSERT_TRUE(pair.force_redelivery(kTimeout));
  EXPECT_TRUE(pair.receiver.receive(kTimeout).value().redelivered());
}

TEST(TestPairApi, ForcesFaultsInC) {
  pullwire_test_pair* pair = nullptr;
  ASSERT_OK(pullwire_test_pair_open(nullptr, nullptr, &pair));
  pullwire_test_pair_set_outage(pair, 1);
  ASSERT_OK(pullwire_connection_send(pair->connection, "x", 1, nullptr, kTestTimeout, nullptr));
  EXPECT_EQ(pullwire_test_pair_force_redelivery(pair, 100 * PULLWIRE_MILLISECOND),
            PULLWIRE_TIMEOUT);
  pullwire_test_pair_set_outage(pair, 0);
  ASSERT_OK(pullwire_test_pair_force_redelivery(pair, kTestTimeout));
  ASSERT_OK(pullwire_test_pair_force_rejection(pair, 7, "forced", kTestTimeout));
  ASSERT_OK(pullwire_sender_flush(pair->sender, kTestTimeout));
  pullwire_test_pair_free(pair);
}

}  // namespace
}  // namespace pullwire
