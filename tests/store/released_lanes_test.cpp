// The outbox of a group with lanes, and a PostgreSQL store with an unfolded receipt log, as release
// 0.3.0 wrote them. tests/compatibility/write_fixture.py describes them.
#include <fstream>

#include "tests/store/consumer_fixture.hpp"
#include "tests/support/build_paths.hpp"

namespace pullwire {
namespace {

TEST(ReleasedLanes, EachPendingMessageOfBothPrioritiesIsAppliedOnceAndInOrder) {
  constexpr std::uint64_t kLastTag = 70;
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(get_build_path("tests/store/release-8a219a2/postgres-lanes"), path,
                        std::filesystem::copy_options::recursive);
  const PostgresBackend backend;
  std::ostringstream script;
  script << std::ifstream(path / "receipts.sql").rdbuf();
  ASSERT_TRUE(backend.execute_sql(script.str().c_str()));
  ASSERT_NE(backend.query_value(R"(SELECT count(*) FROM pullwire_rows WHERE key >= '\xff')"), "0");
  ASSERT_NE(backend.query_value("SELECT count(*) FROM ledger WHERE tag > 20"), "0");
  ASSERT_TRUE(backend.execute_sql("ALTER SEQUENCE ledger_position_seq RESTART 100"));
  ASSERT_THAT(postgres::promote_store({backend.server.get_connection_string()}), IsOk());

  LogRecorder log;
  const auto apply_messages = [](sql::Transaction& transaction, Messages messages) {
    for (const Message* message : messages) {
      const std::uint64_t tag = message->tag();
      const std::vector payload(tag > 30 && tag % 4 == 1 ? 1'200'000 : 100,
                                static_cast<std::byte>(tag));
      EXPECT_TRUE(std::ranges::equal(message->payload(), payload)) << tag;
      EXPECT_EQ(message->priority(), tag % 5 == 0 ? Priority::high : Priority::normal) << tag;
      transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", tag);
    }
    return Status();
  };
  Consumer consumer = unwrap_result(
      backend.open_consumer({.receiver = {.credentials = issue_credentials(kReceiverName),
                                          .listen = {get_private_address()},
                                          .log = log.make_callback()},
                             .apply = apply_messages}));
  Sender sender =
      open_sender({.outbox = Outbox::in_directory(path / "outbox"), .log = log.make_callback()});
  const Group group = unwrap_result(sender.connect_group(
      {.name = "ledger", .members = {{kReceiverName, {get_private_address()}}}, .lane_count = 8}));
  EXPECT_EQ(group.get_last_stored_tag(), kLastTag);
  expect_delivered(sender, kLastTag - 20);

  EXPECT_EQ(backend.query_value("SELECT count(*) || ' ' || count(DISTINCT tag) FROM ledger"),
            "70 70");
  EXPECT_EQ(backend.query_value(R"(
      SELECT count(*) FROM ledger a, ledger b WHERE a.tag < b.tag AND a.position > b.position AND
        CASE WHEN a.tag % 5 = 0 THEN b.tag % 5 = 0 ELSE b.tag % 5 <> 0 AND a.tag % 4 = b.tag % 4 END)"),
            "0");
  for (const char* report : {"receipts_lost", "outbox_behind", "storage_damaged"}) {
    EXPECT_FALSE(log.contains(report)) << report;
  }
}

}  // namespace
}  // namespace pullwire
