// The encodings of a member list and of a gateway's report, and the ends of a list's transfer.
#include <gtest/gtest.h>

#include "receiver/fleet/member_list_cache.hpp"
#include "sender/session/member_list_assembler.hpp"

namespace pullwire {
namespace {

MemberList make_list(std::uint64_t version) {
  return {version, {{"a", {"a:1", "[::1]:1"}, 0}, {"b", {"b:1"}, kMaxMemberWeight}}};
}

MemberListFrame make_frame(std::uint64_t transfer_number, std::span<const std::byte> bytes,
                           std::uint32_t offset = 0, std::size_t size = std::dynamic_extent) {
  return {0, transfer_number, static_cast<std::uint32_t>(bytes.size()), offset,
          bytes.subspan(offset, size)};
}

TEST(MemberList, SurvivesItsEncoding) {
  EXPECT_TRUE(*decode_member_list(encode_member_list(make_list(7))) == make_list(7));
  EXPECT_NE(compute_digest(make_list(7)), compute_digest(make_list(8)));
}

TEST(MemberList, DecoderRefusesWhatNoEditorWrites) {
  const std::vector<std::vector<GroupMember>> cases = {
      {{"b", {"b:1"}}, {"a", {"a:1"}}},
      {{"a", {"a:1"}}, {"a", {"a:2"}}},
      {{"a", {}}},
      {{"", {"a:1"}}},
      {{"a\n", {"a:1"}}},
      {{"a", {"a:1\x1b"}}},
      {{"a", {"a:1"}, kMaxMemberWeight + 1}},
      {{"a", std::vector<std::string>(kMaxMemberAddressCount + 1, "a:1")}}};
  for (const std::vector<GroupMember>& members : cases) {
    EXPECT_FALSE(decode_member_list(encode_member_list({1, members}))) << members[0].name;
  }
}

TEST(MemberListAssembler, JoinsFragmentsOnceAndInOrder) {
  const std::vector<std::byte> bytes = encode_member_list(make_list(1));
  MemberListAssembler assembler;
  for (const MemberListFrame& frame :
       {make_frame(1, bytes, 10), make_frame(1, bytes, 0, 10), make_frame(1, bytes, 0, 10)}) {
    assembler.handle_frame(frame);
  }
  EXPECT_EQ(assembler.take_ack(0).received_size, 10U);
  assembler.handle_frame(make_frame(1, bytes, 10));
  EXPECT_TRUE(assembler.take_list() == make_list(1));
  assembler.take_ack(0);
  // The receiver repeats the last fragment if that acknowledgement is lost.
  assembler.handle_frame(make_frame(1, bytes, 10));
  EXPECT_TRUE(assembler.is_ack_due());
  EXPECT_FALSE(assembler.take_list());
}

TEST(MemberListAssembler, IgnoresADelayedEarlierTransfer) {
  MemberListAssembler assembler;
  assembler.handle_frame(make_frame(2, encode_member_list(make_list(1))));
  assembler.handle_frame(make_frame(1, encode_member_list(make_list(9))));
  EXPECT_TRUE(assembler.take_list() == make_list(1));
}

TEST(MemberListCache, IgnoresADamagedRowAndAReadThatAnotherHasOvertaken) {
  MemberListCache cache;
  const std::uint64_t generation = cache.get_generation();
  cache.apply_read(generation, MemberRow{{{"ledger", make_list(2)}}});
  cache.apply_read(generation, MemberRow{{{"ledger", make_list(1)}}});
  cache.apply_read(cache.get_generation(), std::nullopt);
  EXPECT_EQ(cache.get_list("ledger")->list.version, 2U);
  // A restore lowers the version.
  cache.apply_read(cache.get_generation(), MemberRow{{{"ledger", make_list(1)}}});
  EXPECT_EQ(cache.get_list("ledger")->list.version, 1U);
  EXPECT_TRUE(cache.get_list("logs")->list.members.empty());
}

TEST(GatewayReport, DecoderBoundsEveryClaim) {
  const GatewayReport extreme{
      UINT64_MAX, UINT64_MAX, Duration::max(), UINT64_MAX, std::string(100, 'v'), UINT64_MAX, true};
  const std::vector<std::byte> bytes = encode_gateway_report(extreme);
  EXPECT_LE(bytes.size(), kMaxGatewayReportSize);
  const GatewayReport expected{kMaxBacklogCount,
                               kMaxBacklogCount,
                               kMaxBacklogAge,
                               UINT64_MAX,
                               std::string(32, 'v'),
                               Duration::max() / 1s,
                               true};
  EXPECT_TRUE(decode_gateway_report(bytes) == expected);
  EXPECT_FALSE(decode_gateway_report(std::span(bytes).first(bytes.size() - 1)));
}

}  // namespace
}  // namespace pullwire
