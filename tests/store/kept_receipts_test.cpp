// What trimming, a purge, damage and an upgrade must leave of the receipts.
#include "store/backends/memory_receipts.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

constexpr std::uint64_t kMessageCount = 400;

/// Rejects every second of kMessageCount messages, and returns the outcomes.
std::string settle_messages(ReceiptStore& store, TestConnection& connection) {
  connection.attach(store);
  for (std::uint64_t sequence = 0; sequence < kMessageCount; ++sequence) {
    const Verdict verdict = sequence % 2 == 0 ? Verdict::consumed : Verdict::rejected;
    run_write(store, connection.make_write({{sequence, sequence + 1}, verdict, 7, "bad"}));
  }
  return connection.read_outcomes(store);
}

void confirm_messages(ReceiptStore& store, TestConnection& connection, std::uint64_t count) {
  connection.request.confirmed.insert({0, count});
  connection.attach(store);
  connection.request.confirmed.clear();
}

class KeptReceipts : public ::testing::Test {
 protected:
  void consume_range(std::uint64_t begin, std::uint64_t end) {
    run_write(store_, connection_.make_write({{begin, end}}));
  }
  void damage_stream(const TestConnection& connection) {
    RowMap rows = store_.copy_rows();
    rows[make_stream_key(connection.request.streams.back().stream_id)] = {1, "damaged"};
    store_.restore_rows(rows);
  }

  MemoryReceiptStore store_{make_id(1), true, true};
  TestConnection connection_;
};

TEST_F(KeptReceipts, RowGrowthCoversTheRepliesOfOneLargeWrite) {
  connection_.attach(store_);
  WriteOperation write = connection_.make_write({{0, 1}});
  for (std::uint64_t sequence = 1; sequence < kMessageCount; ++sequence) {
    write.streams[0].entries.push_back(
        {{.sequences = {sequence, sequence + 1}, .reply = std::string(kMaxReplySize, 'x')}});
  }
  const WriteResult result = require_value(write_receipts(store_, {&write, 1})).at(0);
  EXPECT_NEAR(result.row_growth, kMessageCount * kMaxReplySize, 100'000);
  const WriteResult repeated = require_value(write_receipts(store_, {&write, 1})).at(0);
  EXPECT_EQ(std::ranges::count(repeated.outcomes.at(0), std::string(kMaxReplySize, 'x'),
                               &OutcomeRun::reply),
            kMessageCount - 1);
}

TEST_F(KeptReceipts, OnlySyncedOutcomesAreTrimmed) {
  MemoryReceiptStore store(make_id(2));
  const std::string outcomes = settle_messages(store, connection_);
  connection_.request.is_first_attach = false;
  confirm_messages(store, connection_, kMessageCount);
  EXPECT_EQ(connection_.read_outcomes(store), outcomes);
  connection_.request.is_first_attach = true;
  confirm_messages(store, connection_, kMessageCount);
  EXPECT_THAT(connection_.read_outcomes(store), HasSubstr("forgotten"));
}

TEST_F(KeptReceipts, DurableStoreKeepsTrimmedVerdictsUntilAPurge) {
  const std::string outcomes = settle_messages(store_, connection_);
  for (const std::uint64_t count : {300, 350, 400}) {
    confirm_messages(store_, connection_, count);
  }
  EXPECT_EQ(connection_.read_outcomes(store_), outcomes);
  connection_.request.confirmed.insert({0, 60});
  connection_.request.confirmed.insert({62, kMessageCount});
  EXPECT_EQ(connection_.read_outcomes(store_), "60-61 consumed, 61-62 rejected 7 bad");
  require_value(purge_receipts(store_, "gw"));
  EXPECT_THAT(
      list_all_rows(store_),
      ElementsAre(::testing::Field(&StoredRow::key,
                                   make_stream_key(connection_.request.streams[0].stream_id)),
                  ::testing::Field(&StoredRow::key, make_tag_key(connection_.key))));
}

TEST_F(KeptReceipts, TagsAfterASecondGapAreReportedOnceTheFirstIsSettled) {
  connection_.attach(store_);
  for (std::uint64_t sequence = 1; sequence < 2000; ++sequence) {
    if (sequence != 1996) {
      consume_range(sequence, sequence + 1);
    }
  }
  consume_range(0, 1);
  const SettledTags tags = connection_.attach(store_).positions.at(0).tags;
  EXPECT_EQ(tags.through_tag, 2095U);
  EXPECT_THAT(tags.later_tags, ElementsAre(2097, 2098, 2099));
}

TEST_F(KeptReceipts, PurgeForgetsOnlyVerdictsAndHidesNoLaterOne) {
  connection_.attach(store_);
  consume_range(5, 6);
  require_value(purge_receipts(store_, "gw"));
  EXPECT_EQ(connection_.read_outcomes(store_), "5-6 forgotten");
  consume_range(6, 7);
  EXPECT_THAT(TestConnection().attach(store_).positions, SizeIs(1));
}

TEST_F(KeptReceipts, PurgeKeepsTagsThatWereSettledWithoutATagRow) {
  connection_.attach(store_);
  consume_range(0, 3);
  const LegacyReceipt receipt{"migrated", draw_id(), 1, {0, 3}, Verdict::consumed, 102};
  require_success(import_legacy_receipts(store_, {&receipt, 1}));
  for (const char* name : {"gw", "migrated"}) {
    require_value(purge_receipts(store_, name));
    TestConnection connection(name);
    connection.request.has_increasing_tags = true;
    EXPECT_EQ(connection.attach(store_).max_handed_tag, 102U) << name;
  }
}

TEST_F(KeptReceipts, PurgeEndsTheRefusalForAStreamWithoutAReceipt) {
  connection_.attach(store_);
  damage_stream(connection_);
  connection_.restart_sender(1);
  EXPECT_FALSE(connection_.try_attach(store_));
  require_value(purge_receipts(store_, "gw"));
  EXPECT_TRUE(connection_.try_attach(store_));
}

// Every key in the range of a damaged page reads like this.
TEST_F(KeptReceipts, DamageUnderTheKeyOfANewStreamRefusesNothing) {
  connection_.attach(store_);
  connection_.restart_sender(1);
  damage_stream(connection_);
  ASSERT_TRUE(connection_.try_attach(store_));
  EXPECT_EQ(run_write(store_, connection_.make_write({{1, 2}})), "1-2 consumed");
}

TEST_F(KeptReceipts, DamagedStreamOfAnotherUnnamedOutboxIsReported) {
  connection_.key.outbox_name = "@first";
  connection_.attach(store_);
  consume_range(0, 1);
  damage_stream(connection_);
  TestConnection other;
  other.key.outbox_name = "@second";
  const Result<AttachResult> result = other.try_attach(store_);
  EXPECT_TRUE(result && result->unlisted_tag);
}

TEST_F(KeptReceipts, CopyThatGetsANameContestsTheUnnamedOriginal) {
  connection_.key.outbox_name = "@original";
  connection_.attach(store_);
  TestConnection copy = connection_;
  copy.key.outbox_name = "named";
  copy.restart_sender(1);
  EXPECT_TRUE(require_value(copy.try_attach(store_, copy.make_attach(false))).contest_mark);
  EXPECT_FALSE(connection_.is_fenced(store_));
}

TEST_F(KeptReceipts, LossWithMoreRangesThanAReplyHoldsIsWidened) {
  for (std::uint64_t index = 0; index <= kMaxPendingMessages; ++index) {
    connection_.request.confirmed.insert({200 * index, 200 * index + 199});
  }
  const auto reply = decode_attach_reply(
      encode_attach_reply(AttachReply{.receipts_lost = connection_.attach(store_).receipts_lost}));
  EXPECT_EQ(require_value(reply).receipts_lost.value().lost_ranges.at(0).sequences,
            (SequenceRange{0, connection_.request.confirmed.back().end}));
}

TEST_F(KeptReceipts, MigratedStreamsBelongToTheConnectionThatListsThem) {
  const std::vector<LegacyReceipt> receipts{
      {"gw", draw_id(), 1, {0, 1}}, {"gw", connection_.request.streams[0].stream_id, 2, {0, 2}}};
  require_success(import_legacy_receipts(store_, receipts));
  confirm_messages(store_, connection_, 2);
  TestConnection other;
  EXPECT_THAT(other.attach(store_).positions, Not(IsEmpty()));
  other = TestConnection();
  other.key.connection_name = "agg2";
  EXPECT_THAT(other.attach(store_).positions, IsEmpty());
}

TEST_F(KeptReceipts, UpgradeFlagsFromTheLowestTagOnlyIfEveryTagIsKnown) {
  const StreamId exact_id = draw_id();
  const std::vector<LegacyReceipt> receipts{
      {"exact", exact_id, 1, {0, 1}, Verdict::consumed, 1000},
      {"exact", exact_id, 1, {1, 2}, Verdict::consumed, 1002},
      {"merged", draw_id(), 1, {0, 2}, Verdict::consumed, 1002}};
  require_success(import_legacy_receipts(store_, receipts));
  for (const auto& [name, min_tag] : {std::pair("exact", 1000U), std::pair("merged", 0U)}) {
    TestConnection connection(name);
    connection.request.has_increasing_tags = true;
    connection.attach(store_);
    const std::string key = make_tag_key(connection.key);
    const VersionedValue row = store_.copy_rows().at(key);
    const auto tags = std::get<TagRow>(decode_row(key, {key, row.version, row.value}).value());
    ASSERT_THAT(tags.ranges, SizeIs(1));
    EXPECT_EQ(tags.ranges[0].min_tag, min_tag);
    EXPECT_EQ(tags.ranges[0].max_tag, 1002U);
  }
}

TEST(PostgresLineage, OutlastsOnlyACleanRestart) {
  PostgresServer server;
  const auto read_lineage = [&] {
    const auto store =
        require_value(postgres::open_receipt_store({server.get_connection_string()}));
    return TestConnection().attach(*store).lineage;
  };
  const std::uint64_t lineage = read_lineage();
  EXPECT_NE(lineage, 0U);
  server.stop_server();
  server.start_server();
  EXPECT_EQ(read_lineage(), lineage);
  server.crash_server();
  server.start_server();
  EXPECT_NE(read_lineage(), lineage);
}

std::shared_ptr<ReceiptStore> open_fixture(const SqliteBackend& backend, const std::string& name) {
  std::filesystem::copy_file(get_fixture_path(name), backend.get_path(),
                             std::filesystem::copy_options::overwrite_existing);
  return require_value(backend.open_store());
}

TEST(EarlierRows, PurgeIncludesANameThatWasNotMigrated) {
  const SqliteBackend backend;
  EXPECT_EQ(require_value(purge_receipts(*open_fixture(backend, "sqlite-v1-evicted.db"), "idle")),
            1U);
}

TEST(EarlierRows, TrimmedVerdictsOfFormat1CountAsSettled) {
  const SqliteBackend backend;
  const auto store = open_fixture(backend, "sqlite-rows-v1.db");
  EXPECT_EQ(TestConnection("rejected").attach(*store).positions.at(0).tags.through_tag, 299U);
}

TEST(EarlierRows, StreamRowOfFormat1KeepsEveryField) {
  const SqliteBackend backend;
  const auto store = open_fixture(backend, "sqlite-rows-v1.db");
  TestConnection connection("gw", {{1, 2, 3, 4, 5, 6, 7, 8, 0x70, 0x77, 0x75, 0, 9, 10, 11, 12}});
  // The write stores the row in the current format.
  for (int count = 0; count < 2; ++count) {
    const AttachResult result = connection.attach(*store);
    ASSERT_EQ(describe_runs(result.outcomes),
              "0-1 consumed, 1-2 consumed, 2-3 rejected 7 bad, 3-4 forgotten, 4-5 consumed, "
              "6-7 consumed");
    EXPECT_TRUE(result.outcomes[0].is_reply_dropped);
    EXPECT_EQ(result.outcomes[1].reply, "kept");
    EXPECT_EQ(result.positions.at(0).max_tag, 106U);
    EXPECT_EQ(result.positions[0].tags.through_tag, 102U);
    EXPECT_THAT(result.positions[0].tags.later_tags, ElementsAre(104, 106));
    run_write(*store, connection.make_write({{6, 7}}));
  }
}

}  // namespace
}  // namespace pullwire
