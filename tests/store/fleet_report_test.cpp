// The rows in which a store keeps the reports of its senders.
#include <fmt/core.h>

#include "receiver/fleet/fleet_writer.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr WallTime kStartTime(std::chrono::days(20'000));

template <typename Backend>
class FleetReportTest : public StoreTest<Backend> {
 protected:
  /// The times are offsets from kStartTime.
  static GatewayUpdate make_update(std::string sender_name, std::string outbox_name,
                                   Duration contact_time, GatewayReport report = {}) {
    return {std::move(sender_name),
            std::move(outbox_name),
            {.receiver_name = "agg",
             .contact_time = kStartTime + contact_time,
             .has_durable_outbox = true,
             .report = std::move(report)}};
  }

  void write_updates(Duration time, std::vector<GatewayUpdate> updates) {
    const FleetOperation operation{kStartTime + time, std::move(updates)};
    require_value(write_fleet_reports(*this->store_, {&operation, 1}));
  }

  void write_update(const GatewayUpdate& update) {
    write_updates(update.row.contact_time - kStartTime, {update});
  }

  /// Writes a load of the member "agg", and returns its status with a weight of 0.
  MemberStatus write_load(Duration start_time, Duration time, std::uint32_t shard_index,
                          std::uint64_t connection_count) {
    require_success(add_group_member(*this->store_, "ledger", {"agg", {"agg:1"}, 0}));
    const FleetOperation operation{
        .time = kStartTime + time,
        .receiver_name = "agg",
        .shard_index = shard_index,
        .load = MemberLoadRow{kStartTime + start_time, kStartTime + time, connection_count}};
    require_value(write_fleet_reports(*this->store_, {&operation, 1}));
    return require_value(list_group_members(*this->store_)).at(0);
  }

  std::vector<GatewayStatus> list_statuses(Duration time) {
    return require_value(read_gateways(*this->store_, kStartTime + time));
  }

  std::vector<std::string> list_outboxes(Duration time) {
    std::vector<std::string> names;
    for (const GatewayStatus& status : list_statuses(time)) {
      names.push_back(fmt::format("{}/{} {} {}", status.sender_name, status.outbox_name,
                                  status.online ? "online" : "offline", status.lag / 1s));
    }
    return names;
  }
};

using Backends = ::testing::Types<SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(FleetReportTest, Backends, );

TYPED_TEST(FleetReportTest, ListsTheFurthestBehindFirst) {
  const GatewayReport backlog{.pending_message_count = 3, .oldest_age = 50s};
  this->write_updates(
      1000s,
      {this->make_update("idle", "a", 990s), this->make_update("slow", "a", 990s, backlog),
       this->make_update("slow", "b", 990s),
       this->make_update("closed", "a", 980s, {.is_final = true}),
       this->make_update("silent", "a", 800s), this->make_update("stuck", "a", 800s, backlog)});
  EXPECT_THAT(this->list_outboxes(1000s),
              ElementsAre("stuck/a offline 250", "silent/a offline 200", "slow/a online 50",
                          "closed/a offline 20", "idle/a online 0", "slow/b online 0"));
  EXPECT_EQ(this->list_statuses(1000s).front().oldest_acceptance_time, kStartTime + 750s);
}

TYPED_TEST(FleetReportTest, ALateWriteDoesNotReplaceANewerReport) {
  this->write_update(this->make_update("gw", "a", 20s, {.last_stored_tag = 2}));
  this->write_updates(30s, {this->make_update("gw", "a", 10s, {.last_stored_tag = 1})});
  EXPECT_EQ(this->list_statuses(30s).at(0).last_stored_tag, 2U);
}

TYPED_TEST(FleetReportTest, AClockThatIsAheadBlocksNoReport) {
  this->write_update(this->make_update("gw", "a", 24h, {.last_stored_tag = 1}));
  this->write_update(this->make_update("gw", "a", 10s, {.last_stored_tag = 2}));
  EXPECT_EQ(this->list_statuses(10s).at(0).last_stored_tag, 2U);
}

TYPED_TEST(FleetReportTest, AReportFromTheFutureDoesNotKeepAGatewayOnline) {
  this->write_update(this->make_update("near", "a", 1min));
  this->write_update(this->make_update("far", "a", 24h));
  EXPECT_THAT(this->list_outboxes(0s), ElementsAre("far/a offline 0", "near/a online 0"));
}

TYPED_TEST(FleetReportTest, AReceiverKeepsTheOldLoadsOfItsOwnShards) {
  this->write_load(1ns, 1s, 1, 3);
  EXPECT_EQ(this->write_load(1ns, 1h, 0, 0).connection_count, 3U);
}

TYPED_TEST(FleetReportTest, TheLoadOfAnotherReceiverCountsUntilItStopsReporting) {
  this->write_load(0s, 10s, 0, 3);
  this->write_load(0s, 20s, 1, 4);
  EXPECT_EQ(this->write_load(5s, 45s, 0, 1).connection_count, 8U);
  EXPECT_TRUE(this->write_load(5s, 55s, 0, 0).is_drained());
}

TYPED_TEST(FleetReportTest, AnEarlierStartWithAClockThatWasAheadHidesNoLoad) {
  this->write_load(24h, 24h, 0, 0);
  this->write_load(24h, 24h, 1, 0);
  const MemberStatus status = this->write_load(0s, 1s, 0, 5);
  EXPECT_EQ(status.connection_count, 5U);
  EXPECT_EQ(status.report_time, kStartTime + 1s);
}

TYPED_TEST(FleetReportTest, AnUnnamedOutboxReplacesOnlyAPredecessorWithNothingToSend) {
  const GatewayReport backlog{.pending_message_count = 1, .is_final = true};
  GatewayUpdate in_memory = this->make_update("gw", "@memory", 0s, backlog);
  in_memory.row.has_durable_outbox = false;
  this->write_updates(0s, {in_memory, this->make_update("gw", "@lost", 0s, backlog),
                           this->make_update("gw", "@empty", 0s, {.is_final = true}),
                           this->make_update("gw", "named", 0s, {.is_final = true}),
                           this->make_update("gw", "@parallel", 0s)});
  EXPECT_EQ(this->list_statuses(1s).size(), 5U);
  this->write_update(this->make_update("gw", "@new", 5s));
  EXPECT_THAT(this->list_outboxes(5s), ElementsAre("gw/@lost offline 5", "gw/named offline 5",
                                                   "gw/@new online 0", "gw/@parallel online 0"));
  // It ran beside the new one, so its silence is a fault.
  this->write_update(this->make_update("gw", "@parallel", 30s));
  EXPECT_THAT(this->list_outboxes(1h), ::testing::Contains("gw/@parallel offline 3570"));
}

TYPED_TEST(FleetReportTest, TheRowsOfOneSenderAreBounded) {
  for (int index = 0; index < 10; ++index) {
    this->write_update(
        this->make_update("gw", fmt::format("@{}", index), index * 1s, {.is_final = true}));
  }
  EXPECT_EQ(list_all_rows(*this->store_).size(), 2U);
  for (int batch = 0; batch < 3; ++batch) {
    std::vector<GatewayUpdate> updates;
    for (int index = 50 * batch; index < 50 * (batch + 1); ++index) {
      updates.push_back(this->make_update("gw", fmt::to_string(index), 10s + index * 1ms));
    }
    this->write_updates(11s, updates);
  }
  EXPECT_EQ(list_all_rows(*this->store_).size(), kMaxReportedOutboxCount);
  EXPECT_THAT(this->list_outboxes(11s), ::testing::Contains("gw/149 online 0"));
}

TYPED_TEST(FleetReportTest, ListsMoreThanOnePageAndSkipsADamagedRow) {
  std::vector<GatewayUpdate> updates;
  for (int index = 0; index < 5100; ++index) {
    updates.push_back(this->make_update(fmt::format("gw{}", index), "a", 0s));
  }
  this->write_updates(0s, updates);
  require_success(commit_rows(*this->store_, {{make_gateway_key("gw7", "a"), 2, "damaged"}}));
  EXPECT_EQ(this->list_statuses(0s).size(), updates.size() - 1);
  this->write_update(updates[7]);
  EXPECT_EQ(this->list_statuses(0s).size(), updates.size());
}

TYPED_TEST(FleetReportTest, ForgetAndPurgeDeleteOnlyTheirSender) {
  this->write_updates(0s, {this->make_update("gw", "a", 0s), this->make_update("gw", "b", 0s),
                           this->make_update("gw", "c", 0s), this->make_update("gw2", "a", 0s)});
  EXPECT_EQ(require_value(forget_gateway(*this->store_, "gw", "b")), 1U);
  EXPECT_EQ(require_value(forget_gateway(*this->store_, "gw")), 2U);
  EXPECT_THAT(this->list_outboxes(0s), ElementsAre("gw2/a online 0"));
  require_value(purge_receipts(*this->store_, "gw2"));
  EXPECT_THAT(this->list_outboxes(0s), IsEmpty());
}

TEST(FleetWriterTest, ARepeatedCloseKeepsTheLastWriteDue) {
  const MemberListCache member_lists;
  FleetWriter writer({.has_joined = true, .read_wall_clock = [] { return kStartTime; }},
                     member_lists);
  writer.begin_close();
  writer.begin_close();
  EXPECT_FALSE(writer.is_closed());
  EXPECT_NE(writer.take_request(Instant(), 1), nullptr);
}

}  // namespace
}  // namespace pullwire
