// What ReceiptStore requires, checked against all four stores.
#include <thread>

#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;
using ::testing::UnorderedElementsAreArray;

template <typename Backend>
using Conformance = StoreTest<Backend>;
using Backends = ::testing::Types<MemoryBackend, DirectoryBackend, SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(Conformance, Backends, );

TYPED_TEST(Conformance, KeepsEveryFieldAndSkipsExistingKeys) {
  const std::string name = "gw'); DROP TABLE pullwire_receipts; --$1\\\xc3\xa9";
  const std::vector<Receipt> receipts{
      {name,
       make_id(UINT64_MAX),
       UINT64_MAX,
       {1ULL << 40U, (1ULL << 40U) + 1},
       Verdict::rejected,
       UINT64_MAX,
       UINT32_MAX,
       std::string("a\0\xff'", 4)},
      {name, make_id(0), 0, {0, 5}, Verdict::forgotten, std::nullopt},
      {name, make_id(0), 0, {0, 9}, Verdict::consumed, 0}};
  EXPECT_THAT(this->load_receipts(name), IsEmpty());
  require_success(this->store_->commit_receipts(receipts, {}));
  Receipt same_key = receipts[0];
  same_key.verdict = Verdict::consumed;
  require_success(commit_receipt(*this->store_, same_key));
  require_success(this->store_->commit_receipts({}, {}));

  const SenderReceipts attached = require_value(this->store_->attach_sender(name, make_id(1)));
  EXPECT_THAT(attached.receipts, UnorderedElementsAreArray(receipts));
  EXPECT_EQ(require_value(this->store_->load_sender(name)).epoch, attached.epoch);
  EXPECT_EQ(this->attach_sender(name, 1), attached.epoch);
  EXPECT_THAT(this->load_receipts("other"), IsEmpty());
}

TYPED_TEST(Conformance, CountsTakeoversAndKeepsEpochsIfDurable) {
  const auto count_takeovers = [this] {
    return require_value(this->store_->count_takeovers(make_id(1))).value();
  };
  const std::uint64_t initial_count = count_takeovers();
  EXPECT_EQ(this->attach_sender("gw", 1), 1);
  EXPECT_EQ(this->attach_sender("other", 1), 1);
  EXPECT_EQ(count_takeovers(), initial_count);
  EXPECT_EQ(this->attach_sender("gw", 2), 2);
  EXPECT_GT(count_takeovers(), initial_count);
  EXPECT_FALSE(require_value(this->store_->attach_sender("gw", make_id(2))).is_first_owner);
  EXPECT_EQ(this->attach_sender("gw", 1), 3);
  EXPECT_GT(count_takeovers(), initial_count);
  this->store_.reset();
  this->store_ = require_value(this->backend_.open_store());
  EXPECT_EQ(this->attach_sender("gw", 3), TypeParam::kIsDurable ? 4 : 1);
}

TYPED_TEST(Conformance, KeepsAndReplacesAReceiptWithAnEmptyRange) {
  const std::vector receipts{make_receipt("gw", 0, 1)};
  Receipt renewal = make_receipt("gw", 0, 0);
  renewal.verdict = Verdict::forgotten;
  for (renewal.stream_index = 1; renewal.stream_index < 3; ++renewal.stream_index) {
    const std::vector<ReceiptCompaction> compactions{{"gw", make_id(1), 0, {renewal}}};
    require_success(this->store_->commit_receipts(receipts, compactions));
    EXPECT_THAT(this->load_receipts("gw"), UnorderedElementsAre(receipts[0], renewal));
  }
}

TYPED_TEST(Conformance, CompactionReplacesOnlyReceiptsThatEndAtOrBelowItsBound) {
  Receipt other_stream = make_receipt("gw", 0, 1);
  other_stream.stream_id = make_id(2);
  const std::vector receipts{make_receipt("gw", 0, 2), make_receipt("gw", 2, 4),
                             make_receipt("gw", 3, 5), other_stream, make_receipt("other", 0, 1)};
  const std::vector<ReceiptCompaction> compactions{
      {"gw", make_id(1), 4, {make_receipt("gw", 0, 4)}}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    require_success(this->store_->commit_receipts(receipts, compactions));
    EXPECT_THAT(this->load_receipts("gw"),
                UnorderedElementsAre(make_receipt("gw", 0, 4), receipts[2], other_stream));
  }
  const std::vector<ReceiptCompaction> erasure{{"gw", make_id(1), UINT64_MAX, {}}};
  require_success(this->store_->commit_receipts({}, erasure));
  EXPECT_THAT(this->load_receipts("gw"), ElementsAre(other_stream));
  EXPECT_THAT(this->load_receipts("other"), ElementsAre(receipts[4]));
}

TYPED_TEST(Conformance, ConcurrentCommitsAreKeptAcrossAReopeningIfDurable) {
  constexpr std::uint64_t kThreadCount = 4;
  constexpr std::uint64_t kCommitCount = 100;
  std::vector<std::jthread> threads;
  for (std::uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([this, name = std::to_string(index)] {
      this->attach_sender(name, 1);
      for (std::uint64_t sequence = 0; sequence < kCommitCount; ++sequence) {
        require_success(commit_receipt(*this->store_, make_receipt(name, sequence, sequence + 1)));
        ASSERT_EQ(this->load_receipts(name).size(), sequence + 1);
      }
    });
  }
  threads.clear();
  const UniqueId id = this->store_->get_id();
  this->store_.reset();
  this->store_ = require_value(this->backend_.open_store());
  EXPECT_EQ(this->store_->is_durable(), TypeParam::kIsDurable);
  EXPECT_EQ(this->store_->get_id() == id, TypeParam::kIsDurable);
  for (std::uint64_t index = 0; index < kThreadCount; ++index) {
    EXPECT_EQ(this->load_receipts(std::to_string(index)).size(),
              TypeParam::kIsDurable ? kCommitCount : 0);
  }
}

}  // namespace
}  // namespace pullwire
