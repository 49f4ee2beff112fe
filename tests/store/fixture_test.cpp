// Files that earlier builds wrote. Never regenerate one: add a fixture for each new version.
#include <fstream>
#include <sstream>

#include "store/directory_outbox.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

std::filesystem::path get_fixture_path(const char* name) {
  return std::filesystem::path(PULLWIRE_SOURCE_DIR) / "tests/store/fixtures" / name;
}

void expect_version1_receipts(ReceiptStore& store) {
  const Receipt rejection{"gw", make_id(1), 1, {4, 5}, Verdict::rejected, std::nullopt, 7, "bad"};
  EXPECT_EQ(store.get_id(), make_id(0x1122334455667788));
  EXPECT_THAT(require_value(store.load_sender("gw")).receipts,
              ::testing::UnorderedElementsAre(make_receipt("gw", 0, 4), rejection));
  EXPECT_TRUE(commit_receipt(store, make_receipt("gw", 5, 6)));
}

TEST(Fixture, OutboxVersion1) {
  const TemporaryDirectory directory;
  std::filesystem::copy(get_fixture_path("outbox-v1"), directory.get_path());
  SystemRandom random;
  const OpenedOutbox outbox =
      require_value(open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  EXPECT_EQ(describe_outbox(outbox.recovered),
            "agg: next 4, tag 103, store 9\n"
            "stream 1 from 0\n"
            "stream 2 from 3\n"
            "message 2: tag 102, ordered true, 0 bytes, intact true\n"
            "message 3: tag 103, ordered false, 300 bytes, intact true\n"
            "outcome 1: tag 101, rejected, code 7, 'bad'\n");
}

TEST(Fixture, ReceiptDirectoryVersion1) {
  const DirectoryBackend backend;
  std::filesystem::copy(get_fixture_path("receipts-v1"), backend.directory.get_path());
  expect_version1_receipts(*require_value(backend.open_store()));
}

TEST(Fixture, SqliteSchemaVersion1) {
  const SqliteBackend backend;
  std::filesystem::copy(get_fixture_path("sqlite-v1.db"), backend.get_path(),
                        std::filesystem::copy_options::overwrite_existing);
  expect_version1_receipts(*require_value(backend.open_store()));
}

TEST(Fixture, PostgresSchemaVersion1) {
  const PostgresBackend backend;
  std::ostringstream script;
  script << std::ifstream(get_fixture_path("postgres-v1.sql")).rdbuf();
  ASSERT_TRUE(backend.execute_sql(script.str().c_str()));
  expect_version1_receipts(*require_value(backend.open_store()));
}

}  // namespace
}  // namespace pullwire
