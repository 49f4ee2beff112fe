// Groups through the C ABI.
#include "tests/c_api/c_api_fixture.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, GroupSendsThroughItsMembersConnection) {
  open_receiver();
  sender_options.outbox_name = "spool";
  ASSERT_OK(pullwire_sender_open(&sender_options, &sender));
  const char* target = address.c_str();
  const pullwire_receiver_address member{"node", &target, 1};
  const pullwire_group_options options{
      .struct_size = sizeof options, .name = "ledger", .members = &member, .member_count = 1};
  pullwire_group* group = nullptr;
  ASSERT_OK(pullwire_sender_connect_group(sender, &options, &group));
  EXPECT_EQ(pullwire_sender_connect_group(sender, &options, &group), PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(pullwire_connection_get_index(
                pullwire_group_get_connection(group, pullwire_group_get_member_index(group, 7))),
            0U);
  EXPECT_EQ(pullwire_group_get_connection(group, 1), nullptr);
  std::uint64_t tag = 0;
  EXPECT_FALSE(pullwire_group_get_last_stored_tag(group, &tag));
  EXPECT_FALSE(pullwire_group_get_last_high_priority_tag(group, &tag));

  const pullwire_send_options keyed{
      .struct_size = sizeof keyed, .tag = 1, .has_key = true, .key = 7};
  ASSERT_OK(pullwire_group_send(group, "a", 1, &keyed, kTestTimeout, nullptr));
  ASSERT_OK(pullwire_group_try_send(group, "b", 1, nullptr, nullptr));
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(pullwire_message_consume(receive_message()));
  }
  ASSERT_OK(pullwire_group_flush(group, kTestTimeout));
  EXPECT_EQ(take_outcomes(), (Outcomes{{0, "delivered 0 "}, {1, "delivered 0 "}}));
  ASSERT_OK(pullwire_sender_acknowledge_reports(sender));
  EXPECT_EQ(pullwire_group_flush(nullptr, 0), PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CApi, GroupHasAConnectionForEachLane) {
  open_receiver();
  sender_options.outbox_name = "spool";
  ASSERT_OK(pullwire_sender_open(&sender_options, &sender));
  const char* target = address.c_str();
  const pullwire_receiver_address seed{"node", &target, 1};
  pullwire_group_options options{.struct_size = sizeof options,
                                 .name = "ledger",
                                 .members = &seed,
                                 .member_count = 1,
                                 .lane_count = (std::uint64_t{1} << 32U) + 3};
  pullwire_group* group = nullptr;
  EXPECT_EQ(pullwire_sender_connect_group(sender, &options, &group), PULLWIRE_INVALID_ARGUMENT);
  options.lane_count = 3;
  ASSERT_OK(pullwire_sender_connect_group(sender, &options, &group));
  EXPECT_NE(pullwire_group_get_connection(group, 2), nullptr);
  EXPECT_EQ(pullwire_group_get_connection(group, 3), nullptr);
  ASSERT_OK(pullwire_group_send(group, "a", 1, nullptr, kTestTimeout, nullptr));
  ASSERT_OK(pullwire_message_consume(receive_message()));
  ASSERT_OK(pullwire_group_flush(group, kTestTimeout));
}

}  // namespace
}  // namespace pullwire
