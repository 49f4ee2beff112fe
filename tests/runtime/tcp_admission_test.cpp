#include "runtime/receiver/tcp_admission.hpp"

#include <gmock/gmock.h>

namespace pullwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TcpAdmissionTest : public testing::Test {
 protected:
  bool add_connection(std::uint64_t id, std::uint32_t host = 1) {
    return admission_.add_connection(now_, id, Address::from_ipv4(host, 1000 + id));
  }
  bool record_reply(std::uint64_t id, std::uint32_t session_number) {
    return admission_.record_reply(now_, id, {.session_id = {.number = session_number}});
  }
  std::vector<std::uint64_t> expire_after(Duration duration) {
    now_ += duration;
    admission_.evict_expired_connections(now_);
    return admission_.take_evictions();
  }

  Instant now_;
  TcpAdmission admission_{{.anonymous_count = 2, .authenticated_count = 2}};
};

TEST_F(TcpAdmissionTest, OnlyRepliesExtendTheLifetime) {
  ASSERT_TRUE(add_connection(1) && add_connection(2) && record_reply(2, 7));
  EXPECT_THAT(expire_after(9s), IsEmpty());
  admission_.record_input(1, 1);
  EXPECT_THAT(expire_after(1s), ElementsAre(1));
  record_reply(2, 7);
  EXPECT_THAT(expire_after(29s), IsEmpty());
  admission_.record_input(2, 1);
  EXPECT_THAT(expire_after(1s), ElementsAre(2));
}

TEST_F(TcpAdmissionTest, FloodDisplacesNeitherSessionsNorOtherSources) {
  ASSERT_TRUE(add_connection(1) && record_reply(1, 7) && add_connection(2) && add_connection(3));
  EXPECT_FALSE(add_connection(4));
  EXPECT_TRUE(add_connection(5, 2));
  EXPECT_FALSE(add_connection(6));
  EXPECT_THAT(expire_after(2s), ElementsAre(2));
  EXPECT_TRUE(add_connection(7));
  EXPECT_THAT(admission_.take_evictions(), ElementsAre(3));
}

TEST_F(TcpAdmissionTest, PathKeepsOnlyItsLatestConnection) {
  for (std::uint64_t id = 1; id <= 5; ++id) {
    now_ += 2s;
    ASSERT_TRUE(add_connection(id) && record_reply(id, 7));
  }
  EXPECT_THAT(expire_after(10s), ElementsAre(1, 2, 3, 4));
}

TEST_F(TcpAdmissionTest, SourcesShareTheAuthenticatedLimit) {
  for (std::uint32_t id = 1; id <= 3; ++id) {
    ASSERT_TRUE(add_connection(id));
    EXPECT_EQ(record_reply(id, id), id <= 2);
  }
  EXPECT_TRUE(add_connection(4, 2) && record_reply(4, 4));
  EXPECT_THAT(expire_after(10s), ElementsAre(1, 3));
}

TEST_F(TcpAdmissionTest, AnonymousInputIsBounded) {
  ASSERT_TRUE(add_connection(1) && add_connection(2) && record_reply(2, 7));
  admission_.record_input(1, 5000);
  admission_.record_input(2, 5000);
  EXPECT_THAT(admission_.take_evictions(), ElementsAre(1));
}

}  // namespace
}  // namespace pullwire
