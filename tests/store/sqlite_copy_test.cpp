// SQLite: a copy beside its original is refused. Any other counts as a restored backup.
#include <fstream>

#include "tests/runtime/endpoints.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using SqliteCopy = StoreTest<SqliteBackend>;

std::filesystem::path add_suffix(std::filesystem::path path, const char* suffix) {
  return path += suffix;
}

void expect_refusal(const std::filesystem::path& path) {
  const auto store = sqlite::open_receipt_store(path);
  ASSERT_FALSE(store) << path;
  EXPECT_EQ(store.error().code, ErrorCode::store_mismatch);
}

/// Returns the path of a store that no connection has open.
std::filesystem::path create_closed_store(const SqliteBackend& backend) {
  std::filesystem::path path = add_suffix(backend.get_path(), ".original");
  require_value(sqlite::open_receipt_store(path));
  return path;
}

TEST_F(SqliteCopy, IsRefusedWhileItsOriginalRuns) {
  const auto copy_path = add_suffix(backend_.get_path(), ".copy");
  ASSERT_TRUE(backend_.execute_sql(("VACUUM INTO '" + copy_path.string() + "'").c_str()));
  expect_refusal(copy_path);
  EXPECT_TRUE(backend_.open_store());
}

TEST_F(SqliteCopy, BecomesTheOriginalOnceThatIsMovedAway) {
  const auto path = create_closed_store(backend_);
  const auto copy_path = add_suffix(path, ".copy");
  std::filesystem::copy_file(path, copy_path);
  expect_refusal(copy_path);
  std::filesystem::rename(path, add_suffix(path, ".retired"));
  EXPECT_TRUE(sqlite::open_receipt_store(copy_path));
  std::filesystem::copy_file(copy_path, path);
  expect_refusal(path);
}

TEST_F(SqliteCopy, ALinkAndARenamedFileAreNoCopies) {
  const auto path = create_closed_store(backend_);
  std::filesystem::create_symlink(path, add_suffix(path, ".link"));
  EXPECT_TRUE(sqlite::open_receipt_store(add_suffix(path, ".link")));
  std::filesystem::rename(path, add_suffix(path, ".archive"));
  EXPECT_TRUE(sqlite::open_receipt_store(path));
  EXPECT_TRUE(sqlite::open_receipt_store(add_suffix(path, ".archive")));
}

TEST_F(SqliteCopy, AMovedStoreOpensWhileItsFormerPathHasNoStoreOrAnotherOne) {
  // These characters have a meaning in a URI.
  auto path = add_suffix(backend_.get_path(), " ?#%41");
  require_value(sqlite::open_receipt_store(path));
  for (const bool has_other_store : {false, true}) {
    // A move to another file system copies the file.
    const auto former_path = std::exchange(path, add_suffix(path, ".moved"));
    std::filesystem::copy_file(former_path, path);
    expect_refusal(path);
    std::filesystem::remove(former_path);
    std::ofstream(former_path).close();
    if (has_other_store) {
      require_value(sqlite::open_receipt_store(former_path));
    }
    EXPECT_TRUE(sqlite::open_receipt_store(path)) << has_other_store;
  }
}

TEST_F(SqliteCopy, FencesTheOriginalsOwnerAndReportsWhatOnlyTheOriginalHas) {
  TestConnection connection;
  connection.attach(*store_);
  const SqliteBackend copy;
  ASSERT_TRUE(backend_.execute_sql(("VACUUM INTO '" + copy.get_path().string() + "'").c_str()));
  const auto copied_store =
      require_value(open_copy_without_original(copy.get_path(), backend_.get_path()));
  EXPECT_EQ(run_write(*copied_store, connection.make_write({{0, 1}})), "fenced");

  Sender sender = open_sender();
  Connection sending = connect_sender(sender, {get_private_address()});
  {
    Receiver original = open_receiver({.listen = {get_private_address()}, .receipts = store_});
    send_message(sending, 1);
    receive_message(original).consume();
    expect_delivered(sender, 1);
  }
  send_message(sending, 2);
  Receiver receiver = open_receiver({.listen = {get_private_address()}, .receipts = copied_store});
  wait_for_event(sender, EventKind::receipts_lost);
  wait_for_event(receiver, EventKind::receipts_lost);
  EXPECT_FALSE(receiver.receive(100ms));
}

}  // namespace
}  // namespace pullwire
