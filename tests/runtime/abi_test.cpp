// Programs that were linked to libpullwire.so.0.3 depend on these sizes. A change needs a new
// soname.
#include <gtest/gtest.h>

#include "pullwire/pullwire.hpp"
#include "pullwire/testing.hpp"

namespace pullwire {
namespace {

TEST(AbiTest, PublicTypesKeepTheirSizes) {
  EXPECT_EQ(sizeof(AuditOptions), 48U);
  EXPECT_EQ(sizeof(AuditRecord), 104U);
  EXPECT_EQ(sizeof(AuditGap), 40U);
  EXPECT_EQ(sizeof(AuditQuery), 56U);
  EXPECT_EQ(sizeof(CredentialFiles), 160U);
  EXPECT_EQ(sizeof(CredentialPem), 128U);
  EXPECT_EQ(sizeof(Credentials), 16U);
  EXPECT_EQ(sizeof(GroupOptions), 72U);
  EXPECT_EQ(sizeof(Group), 80U);
  EXPECT_EQ(sizeof(Outbox), 88U);
  EXPECT_EQ(sizeof(OutboxEntry), 192U);
  EXPECT_EQ(sizeof(ConnectionKey), 96U);
  EXPECT_EQ(sizeof(Ownership), 32U);
  EXPECT_EQ(sizeof(Receipt), 296U);
  EXPECT_EQ(sizeof(LegacyReceipt), 136U);
  EXPECT_EQ(sizeof(StoredRow), 72U);
  EXPECT_EQ(sizeof(RowRange), 72U);
  EXPECT_EQ(sizeof(SenderPolicy), 32U);
  EXPECT_EQ(sizeof(GroupMember), 64U);
  EXPECT_EQ(sizeof(MemberOptions), 64U);
  EXPECT_EQ(sizeof(MemberStatus), 120U);
  EXPECT_EQ(sizeof(GatewayStatus), 216U);
  EXPECT_EQ(sizeof(ReceiverOptions), 376U);
  EXPECT_EQ(sizeof(Message), 24U);
  EXPECT_EQ(sizeof(Receiver), 8U);
  EXPECT_EQ(sizeof(Error), 40U);
  EXPECT_EQ(sizeof(Uplink), 72U);
  EXPECT_EQ(sizeof(SenderOptions), 272U);
  EXPECT_EQ(sizeof(ReceiverAddress), 56U);
  EXPECT_EQ(sizeof(ConnectOptions), 96U);
  EXPECT_EQ(sizeof(SendOptions), 96U);
  EXPECT_EQ(sizeof(RecoveredState), 104U);
  EXPECT_EQ(sizeof(Completion), 136U);
  EXPECT_EQ(sizeof(Connection), 24U);
  EXPECT_EQ(sizeof(Sender), 16U);
  EXPECT_EQ(sizeof(PathStatistics), 136U);
  EXPECT_EQ(sizeof(ConnectionStatistics), 184U);
  EXPECT_EQ(sizeof(CreditStatistics), 56U);
  EXPECT_EQ(sizeof(HealthStatistics), 32U);
  EXPECT_EQ(sizeof(SenderStatistics), 88U);
  EXPECT_EQ(sizeof(ReceiverStatistics), 264U);
  EXPECT_EQ(sizeof(TestNetwork), 40U);
  EXPECT_EQ(sizeof(TestPair), 56U);
  EXPECT_EQ(sizeof(Header), 72U);
  EXPECT_EQ(sizeof(MessageId), 24U);
  EXPECT_EQ(sizeof(SharedPayload), 32U);
  EXPECT_EQ(sizeof(StreamRange), 32U);
  EXPECT_EQ(sizeof(SettledTags), 56U);
  EXPECT_EQ(sizeof(Event), 176U);
}

}  // namespace
}  // namespace pullwire
