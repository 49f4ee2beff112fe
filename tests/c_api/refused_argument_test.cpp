#include "tests/c_api/c_api_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, StoreFunctionsRefuseNull) {
  const TemporaryDirectory directory;
  const pullwire_row row{};
  std::uint64_t stream_count = 0;
  const std::array statuses{
      pullwire_receipt_store_open_memory(nullptr),
      pullwire_receipt_store_open_directory(directory.get_path().c_str(), nullptr),
      pullwire_receipt_store_import_legacy(nullptr, nullptr, 0),
      pullwire_receipt_store_purge(nullptr, "node", &stream_count),
      pullwire_row_list_append(nullptr, &row)};
  EXPECT_THAT(statuses, testing::Each(PULLWIRE_INVALID_ARGUMENT));
}

TEST_F(CApi, SendWithAnUnknownOptionReleasesItsPayload) {
  open_receiver();
  open_sender();
  int release_count = 0;
  struct {
    pullwire_send_options known;
    std::uint64_t unknown = 1;
  } const options{{.struct_size = sizeof options,
                   .release_payload = [](void* count) { ++*static_cast<int*>(count); },
                   .release_context = &release_count}};
  EXPECT_EQ(pullwire_connection_try_send(connection, "x", 1, &options.known, nullptr),
            PULLWIRE_INVALID_ARGUMENT);
  EXPECT_EQ(release_count, 1);
}

}  // namespace
}  // namespace pullwire
