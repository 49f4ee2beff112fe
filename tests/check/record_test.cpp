#include <gmock/gmock.h>

#include <csignal>

#include "lab/record/record_file.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire::lab {
namespace {

using testing::HasSubstr;

TEST(Histogram, PercentileIsUpperBoundWithinOneSixteenth) {
  for (std::int64_t value = 1; value < Histogram::kMaxValueNs / 2; value += value / 7 + 1) {
    Histogram histogram;
    histogram.add_value(value, 99);
    histogram.add_value(2 * value);
    EXPECT_GE(histogram.get_percentile_ns(0.99), value);
    EXPECT_LE(histogram.get_percentile_ns(0.99), value + value / 16);
    EXPECT_EQ(histogram.get_percentile_ns(1), 2 * value);
  }
}

TEST(Histogram, ClampsValuesOutsideRange) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile_ns(0.5), 0);
  histogram.add_value(-5);
  histogram.add_value(INT64_MAX);
  EXPECT_EQ(histogram.get_percentile_ns(0.5), 0);
  EXPECT_EQ(histogram.get_percentile_ns(1), Histogram::kMaxValueNs);
}

TEST(RecordFile, SurvivesSigkill) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "aggregator.records";
  const auto record_and_exit = [&] {
    const auto file = *RecordFile<ReceiveRecord>::open(path, 1000);
    file[700].record_hand_over({1, 2, 3}, 55, 0, false, true);
    file[700].record_application();
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(record_and_exit(), testing::KilledBySignal(SIGKILL), "");

  EXPECT_FALSE((*RecordFile<ReceiveRecord>::open(path, 1000))[700].record_application_once());
  const Records records = *read_records(directory.get_path());
  ASSERT_EQ(records.receives.size(), 1);
  EXPECT_EQ(records.receives[0].key, (MessageKey{1, 2, 3}));
  EXPECT_EQ(records.receives[0].handed_ns, 55);
  EXPECT_EQ(records.receives[0].applied_count, 1);
}

TEST(RecordFile, RefusesOtherTypeSizeOrContent) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "gateway.records";
  ASSERT_TRUE(RecordFile<SendRecord>::open(path, 10));
  EXPECT_FALSE(RecordFile<SendRecord>::open(path, 11));
  EXPECT_FALSE(RecordFile<ReceiveRecord>::open(path, 10));
  for (const std::size_t size : {100, 3, 0}) {
    std::filesystem::resize_file(path, size);
    EXPECT_THAT(read_records(directory.get_path()).error().message,
                HasSubstr("gateway.records is truncated"));
  }
  EXPECT_THAT(read_records(directory.get_path() / "absent").error().message, HasSubstr("absent"));
}

}  // namespace
}  // namespace pullwire::lab
