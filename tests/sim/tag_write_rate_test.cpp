// How often a receiver writes tag rows to the application's database.
#include "store/receipts/receipt_rows.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

class TagWriteRateTest : public WorldTest {
 protected:
  void start_gateways(std::size_t gateway_count, ReceiptMode mode = ReceiptMode::transaction) {
    config_.receipt_mode = mode;
    config_.deployment.shard_count = 1;
    add_gateways(gateway_count, {make_path(2ms, 1000)});
    start_world();
  }

  std::uint64_t count_tag_row_writes() {
    std::uint64_t write_count = 0;
    for (const auto& [key, row] : world_->get_store(0)->take_backup()) {
      write_count += key.starts_with(static_cast<char>(RowKind::tags)) ? row.version : 0;
    }
    return write_count;
  }
};

TEST_F(TagWriteRateTest, BusyConnectionsShareAWriteAmongSeveralMessages) {
  constexpr std::size_t kGatewayCount = 200;
  start_gateways(kGatewayCount);
  const std::uint64_t initial_count = count_tag_row_writes();
  run_steady_load(300ms, 100);
  expect_all_delivered_once(5s);
  const std::uint64_t write_count = count_tag_row_writes() - initial_count;
  EXPECT_GE(write_count, kGatewayCount);
  EXPECT_LT(write_count, get_messages().size() / 3);
  EXPECT_LT(get_max_latency(), 150ms);
}

TEST_F(TagWriteRateTest, FewConnectionsWaitForNoInterval) {
  start_gateways(8);
  run_steady_load(300ms, 100);
  expect_all_delivered_once(5s);
  EXPECT_LT(get_max_latency(), 20ms);
}

TEST_F(TagWriteRateTest, SteadyConnectionRenewsItsReservationAboutOnceASecond) {
  start_gateways(4, ReceiptMode::database);
  run_steady_load(2s, 100);
  const std::uint64_t initial_count = count_tag_row_writes();
  run_steady_load(10s, 100);
  EXPECT_LE(count_tag_row_writes() - initial_count, 4U * 12);
}

TEST_F(TagWriteRateTest, OpenStreamWritesOnlyItsFirstTag) {
  config_.scenario.durable = true;
  start_gateways(4);
  const std::uint64_t initial_count = count_tag_row_writes();
  run_steady_load(3s, 100);
  expect_all_delivered_once(5s);
  EXPECT_EQ(count_tag_row_writes() - initial_count, 4U);
}

}  // namespace
}  // namespace pullwire::sim
