// A `touch` of a running sender's outbox does not make its later messages look like a backup's.
#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST(TouchedOutboxTest, KeepsItsStampIfAMessageFollows) {
  const TemporaryDirectory directory;
  const std::filesystem::path stamp_path = directory.get_path() / "outbox.stamp";
  SystemRandom random;
  const auto open_outbox = [&] {
    return require_value(
        open_directory_outbox(get_posix_file_system(), random, directory.get_path()));
  };
  OpenedOutbox outbox = open_outbox();
  // An offset, since two calls within one tick of the kernel's clock give one time.
  std::filesystem::last_write_time(
      stamp_path, std::filesystem::last_write_time(stamp_path) + std::chrono::seconds(1));
  require_success(outbox.store->commit_records(
      Records{{"agg", StreamStart{make_id(1), 0}}, {"agg", make_message(0, 100)}}));
  outbox.store.reset();
  EXPECT_EQ(open_outbox().identity.stamp, outbox.identity.stamp);
}

}  // namespace
}  // namespace pullwire
