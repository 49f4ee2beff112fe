// Receipts that earlier builds wrote. Never regenerate a fixture: add one for each new version.
#include <fstream>
#include <sstream>

#include "store/backends/directory_receipts.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

void load_fixture(const DirectoryBackend& backend, const std::string& name) {
  std::filesystem::copy(get_fixture_path(name), backend.directory.get_path());
}

void load_fixture(const SqliteBackend& backend, const std::string& name) {
  std::filesystem::copy(get_fixture_path(name + ".db"), backend.get_path(),
                        std::filesystem::copy_options::overwrite_existing);
}

void load_fixture(const PostgresBackend& backend, const std::string& name) {
  std::ostringstream script;
  script << std::ifstream(get_fixture_path(name + ".sql")).rdbuf();
  ASSERT_TRUE(backend.execute_sql(script.str().c_str()));
}

StreamId parse_id(const std::string& digits) {
  StreamId id;
  for (std::size_t index = 0; index < id.bytes.size(); ++index) {
    id.bytes[index] =
        static_cast<std::uint8_t>(std::stoi(digits.substr(2 * index, 2), nullptr, 16));
  }
  return id;
}

template <typename Backend>
void expect_first_fixture(const std::string& name) {
  const Backend backend;
  load_fixture(backend, name);
  TestConnection connection("gw", make_id(1));
  for (const char* expected :
       {"0-4 consumed, 4-5 rejected 7 bad", "0-4 consumed, 4-5 rejected 7 bad, 5-6 consumed"}) {
    const auto store = require_value(backend.open_store());
    EXPECT_EQ(store->get_id(), make_id(0x1122334455667788));
    EXPECT_EQ(connection.read_outcomes(*store), expected);
    EXPECT_EQ(run_write(*store, connection.make_write({{5, 6}})), "5-6 consumed");
  }
}

TEST(Migration, ReceiptLogVersions1And2) {
  expect_first_fixture<DirectoryBackend>("receipts-v1");
  expect_first_fixture<DirectoryBackend>("receipts-v2");
}

TEST(Migration, PagesWithOneCopyGetASecond) {
  for (std::size_t offset = 0, file_size = 1; offset < file_size; offset += kFileBlockSize) {
    const DirectoryBackend backend;
    load_fixture(backend, "receipts-v3-pages");
    TestConnection("new").attach(*require_value(backend.open_store()));
    const std::filesystem::path path = backend.directory.get_path() / "receipts.pages";
    file_size = std::filesystem::file_size(path);
    std::fstream(path).seekp(static_cast<std::streamoff>(offset))
        << std::string(kFileBlockSize, '\0');
    const auto store = require_value(backend.open_store());
    for (std::uint8_t index = 1; index <= 4; ++index) {
      EXPECT_EQ(TestConnection(fmt::format("gw{}", index), make_id(index)).read_outcomes(*store),
                "0-3 consumed");
    }
  }
}

TEST(Migration, SqliteSchemaVersion1) {
  expect_first_fixture<SqliteBackend>("sqlite-v1");
}

// 639a5f2 has migrated "gw" in a copy of that fixture.
TEST(Migration, StreamRowWithAVerdictSummary) {
  expect_first_fixture<SqliteBackend>("sqlite-v1-migrated");
}

TEST(Migration, PostgresSchemaVersion1) {
  expect_first_fixture<PostgresBackend>("postgres-v1");
  expect_first_fixture<JdbcBackend>("postgres-v1");
}

TEST(Migration, PostgresStoreInALaterSchemaOfTheSearchPath) {
  const PostgresBackend backend;
  load_fixture(backend, "postgres-v1");
  ASSERT_TRUE(
      backend.execute_sql("CREATE SCHEMA books; ALTER ROLE test SET search_path = books, public"));
  EXPECT_EQ(TestConnection("gw", make_id(1)).read_outcomes(*require_value(backend.open_store())),
            "0-4 consumed, 4-5 rejected 7 bad");
}

TEST(Migration, PostgresDropsLaterReceiptsAfterARestoreOfSchemaVersion1) {
  const PostgresBackend backend;
  for (int count = 0; count < 2; ++count) {
    load_fixture(backend, "postgres-v1");
    const auto store = require_value(backend.open_store());
    TestConnection connection("gw", make_id(1));
    EXPECT_EQ(connection.read_outcomes(*store), "0-4 consumed, 4-5 rejected 7 bad");
    EXPECT_EQ(run_write(*store, connection.make_write({{5, 6}})), "5-6 consumed");
    ASSERT_TRUE(
        backend.execute_sql("DROP TABLE pullwire_store, pullwire_senders, pullwire_receipts"));
  }
}

/// In these fixtures, "gw" started 1,300 times and sent one message each time, so that its first
/// streams were evicted. Its last start sent three. "idle" started once, and sent three.
struct EvictedFixture {
  const char* name;
  const char* first_stream;
  const char* last_stream;
  const char* idle_stream;
};

void expect_evicted_streams(ReceiptStore& store, const EvictedFixture& fixture) {
  // A sender name that has not been migrated keeps its streams too.
  EXPECT_THAT(TestConnection("clone", parse_id(fixture.idle_stream)).try_attach(store),
              fails_with(ErrorCode::unauthorized, fixture.idle_stream));

  TestConnection current("gw", parse_id(fixture.last_stream));
  current.request.streams[0].sequences.begin = 1299;
  current.restart_sender(1303);
  current.request.exposed_sequence = 1303;
  const AttachResult result = current.attach(store);
  EXPECT_EQ(describe_runs(result.outcomes),
            "1299-1300 consumed, 1300-1301 rejected 7 bad, 1301-1302 consumed");
  ASSERT_EQ(result.positions.size(), kLatestStreamCount);
  EXPECT_EQ(result.positions.front().tags.through_tag, 2292U);
  EXPECT_EQ(result.positions.back().tags.through_tag, 2301U);

  // The backup's own message may have been delivered. Those of its new stream were not.
  TestConnection backup("gw", parse_id(fixture.first_stream));
  backup.restart_sender(1);
  backup.request.exposed_sequence = 5;
  EXPECT_EQ(backup.read_outcomes(store), "0-1 forgotten");
  EXPECT_EQ(run_write(store, backup.make_write({{1, 5}})), "1-5 consumed");
}

/// Runs the statements with which the earlier release attaches, claims and writes.
template <typename Backend>
void expect_older_receiver_refused(const Backend& backend) {
  EXPECT_EQ(backend.query_value("SELECT schema_version FROM pullwire_store"),
            (std::is_same_v<Backend, PostgresBackend> ? "3" : "1"));
  EXPECT_EQ(backend.query_value("SELECT epoch FROM pullwire_senders WHERE sender_name = 'gw'"),
            "2");
  EXPECT_EQ(backend.query_value("SELECT DISTINCT sender_name FROM pullwire_receipts"), "idle");
  for (const std::string name : {"gw", "idle"}) {
    const std::string attach = fmt::format(
        "UPDATE pullwire_senders SET epoch = epoch + 1, owner_id = 'x' WHERE sender_name = '{}'",
        name);
    const std::string claim = fmt::format(
        "INSERT INTO pullwire_receipts SELECT sender_name, 'x', 0, 1, 1, 0, 0, 0, '' "
        "FROM pullwire_senders WHERE sender_name = '{}' AND epoch = 1 RETURNING 1",
        name);
    const std::string write = fmt::format(
        "INSERT INTO pullwire_receipts VALUES ('{}', 'x', 0, 1, 1, 0, 0, 0, '') ON CONFLICT DO "
        "NOTHING",
        name);
    EXPECT_EQ(backend.query_value(claim.c_str()), name == "idle" ? "1" : "");
    EXPECT_EQ(backend.execute_sql(attach.c_str()), name == "idle");
    EXPECT_EQ(backend.execute_sql(write.c_str()), name == "idle");
  }
}

/// Some earlier builds dropped the trigger, and so admitted receipts for a migrated sender.
template <typename Backend>
void expect_late_receipt_migrated(const std::string& name, const char* drop_trigger) {
  const Backend backend;
  load_fixture(backend, name);
  ASSERT_TRUE(backend.execute_sql(
      "CREATE TABLE streams AS SELECT DISTINCT stream_id FROM pullwire_receipts"));
  TestConnection connection("gw", make_id(1));
  connection.attach(*require_value(backend.open_store()));
  ASSERT_TRUE(backend.execute_sql(drop_trigger));
  ASSERT_TRUE(backend.execute_sql(
      "INSERT INTO pullwire_receipts SELECT 'gw', stream_id, 5, 7, 1, 0, 0, 0, stream_id "
      "FROM streams"));
  const auto store = require_value(backend.open_store());
  run_write(*store, connection.make_write({{5, 6}, Verdict::rejected, 8, "first"}));
  EXPECT_EQ(connection.read_outcomes(*store),
            "0-4 consumed, 4-5 rejected 7 bad, 5-6 rejected 8 first, 6-7 consumed");
}

TEST(Migration, SqliteKeepsALateReceipt) {
  expect_late_receipt_migrated<SqliteBackend>("sqlite-v1",
                                              "DROP TRIGGER pullwire_receipt_migration");
}

TEST(Migration, PostgresKeepsALateReceipt) {
  expect_late_receipt_migrated<PostgresBackend>(
      "postgres-v1", "DROP TRIGGER pullwire_migration ON pullwire_receipts");
}

TEST(Migration, ARepeatedImportKeepsALaterWithdrawal) {
  const auto store = ReceiptStore::in_memory();
  const std::vector<LegacyReceipt> receipts{{"gw", make_id(1), 1, {0, 3}, Verdict::consumed, 102}};
  require_success(import_legacy_receipts(*store, receipts));
  TestConnection connection("gw", make_id(1));
  connection.attach(*store);
  WriteOperation write = connection.make_write({{4, 5}});
  write.streams[0].entries.insert(write.streams[0].entries.begin(), {{{3, 4}, Verdict::cancelled}});
  require_value(write_receipts(*store, {&write, 1}));
  require_success(import_legacy_receipts(*store, receipts));
  const AttachResult result = connection.attach(*store);
  ASSERT_FALSE(result.positions.empty());
  EXPECT_EQ(result.positions.back().tags.through_tag, 102U);
}

TEST(Migration, ReceiptLogWithEvictedStreams) {
  constexpr EvictedFixture kFixture{"receipts-v2-evicted", "463f45c59fe88efa70777429e581f22d",
                                    "d0565719f61c08c170777429e5821909",
                                    "2e45e3f22be7581270777429e581f22a"};
  const DirectoryBackend backend;
  load_fixture(backend, kFixture.name);
  const auto inspect = [&] {
    return require_value(inspect_receipts(get_posix_file_system(), backend.directory.get_path()));
  };
  const StreamReceipts receipts = inspect().senders["idle"][parse_id(kFixture.idle_stream)];
  EXPECT_EQ(receipts.find_tag(1), 1001U);
  EXPECT_EQ(inspect().log.format_version, 2U);
  require_value(backend.open_store());
  // Earlier releases refuse this version.
  EXPECT_EQ(inspect().log.format_version, 3U);
  expect_evicted_streams(*require_value(backend.open_store()), kFixture);
}

TEST(Migration, SqliteWithEvictedStreams) {
  constexpr EvictedFixture kFixture{"sqlite-v1-evicted", "05829005d940045370777429e581f22e",
                                    "9ad07df829f0ce5e70777429e5821934",
                                    "1b944385331de3ec70777429e581f22a"};
  const SqliteBackend backend;
  load_fixture(backend, kFixture.name);
  expect_evicted_streams(*require_value(backend.open_store()), kFixture);
  expect_older_receiver_refused(backend);
}

TEST(Migration, PostgresWithEvictedStreams) {
  constexpr EvictedFixture kFixture{"postgres-v1-evicted", "b238306d7ba34ef570777429e581f233",
                                    "f0f6db97f77d62d570777429e582195e",
                                    "60d4e7b5a582d49570777429e581f22f"};
  const PostgresBackend backend;
  load_fixture(backend, kFixture.name);
  // An older receiver is paused in a claim.
  ASSERT_TRUE(backend.begin_transaction());
  const auto store = require_value(backend.open_store(std::chrono::milliseconds(20)));
  backend.query_value("SELECT epoch FROM pullwire_senders WHERE sender_name = 'gw' FOR SHARE");
  expect_evicted_streams(*store, kFixture);
  EXPECT_FALSE(backend.execute_sql("COMMIT"));
  PQreset(backend.connection.get());
  expect_older_receiver_refused(backend);
}

TEST(Migration, ACustomStoreImportsItsReceiptsRepeatably) {
  const auto store = ReceiptStore::in_memory();
  const std::vector<LegacyReceipt> receipts{
      {"gw", make_id(1), 1, {0, 3}, Verdict::consumed, 102},
      {"gw", make_id(1), 1, {1, 2}, Verdict::rejected, 101, 7, "bad"},
      {"clone", make_id(1), 1, {3, 4}}};
  for (int count = 0; count < 2; ++count) {
    require_success(import_legacy_receipts(*store, receipts));
  }
  for (const char* name : {"gw", "clone"}) {
    EXPECT_EQ(TestConnection(name, make_id(1)).read_outcomes(*store),
              "0-1 consumed, 1-2 rejected 7 bad, 2-4 consumed");
  }
}

}  // namespace
}  // namespace pullwire
