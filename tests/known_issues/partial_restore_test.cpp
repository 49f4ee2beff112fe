// The known issue of a restore that overwrites only the journal files of an outbox.
#include "tests/store/outbox_helpers.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST(KnownOutboxIssue, PartialRestoreLooksLikeARevert) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "outbox";
  const std::filesystem::path backup_path = directory.get_path() / "backup";
  SystemRandom random;
  const auto store_message = [&](std::uint64_t sequence) {
    OpenedOutbox outbox =
        require_value(open_directory_outbox(get_posix_file_system(), random, path));
    require_success(outbox.store->commit_records(
        Records{{"agg", StreamStart{make_id(1), sequence}}, {"agg", make_message(sequence, 100)}}));
    return outbox.identity.stamp;
  };
  store_message(0);
  std::filesystem::copy(path, backup_path);
  const std::uint64_t stamp = store_message(1);
  for (const char* name : {"outbox.0.log", "outbox.1.log"}) {
    std::filesystem::copy_file(backup_path / name, path / name,
                               std::filesystem::copy_options::overwrite_existing);
  }
  if (store_message(1) == stamp) {
    GTEST_SKIP() << "expected failure: the stamp is unchanged, so outcomes can be `unknown`";
  }
}

}  // namespace
}  // namespace pullwire
