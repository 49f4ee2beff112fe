#include "budget/admission_queue.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

TEST(AdmissionQueueTest, RequestThatBecomesSmallStaysAheadOfLaterSmallOnes) {
  for (const TransferClass initial_class :
       {TransferClass::fast, TransferClass::medium, TransferClass::slow}) {
    const AccountTable accounts(3);
    MemoryLedger memory(4096, 4096);
    AdmissionQueue queue(accounts, memory);
    queue.push_request(0, {4096, initial_class});
    queue.push_request(1, {4096, TransferClass::small});
    queue.push_request(0, {4096, TransferClass::small});
    queue.push_request(2, {4096, TransferClass::small});
    std::vector<AdmissionQueue::Admission> admissions;
    queue.admit_requests(1e6, admissions);
    ASSERT_EQ(admissions.size(), 1U);
    EXPECT_EQ(admissions[0].index, 0U);
  }
}

TEST(AdmissionQueueTest, IdlePartitionPassesALaggingOneWithinItsAllowance) {
  const AccountTable accounts(2);
  MemoryLedger memory(16_MiB, 64_KiB);
  AdmissionQueue queue(accounts, memory);
  ASSERT_TRUE(memory.try_reserve_scheduled(1_MiB));
  memory.count_queued(1_MiB, false);
  memory.set_idle_partitions(0b10);
  memory.update_consumption(Instant(1s));
  memory.update_consumption(Instant(2s));
  queue.push_request(0, {.bytes = 64_KiB, .partition_index = 0});
  std::vector<AdmissionQueue::Admission> admissions;
  for (int count = 0; count < 100; ++count) {
    queue.push_request(1, {.bytes = 64_KiB, .partition_index = 1});
    queue.admit_requests(1e6, admissions);
  }
  EXPECT_EQ(admissions.size(), 2_MiB / 64_KiB);
  memory.update_consumption(Instant(3s));
  queue.admit_requests(1e6, admissions);
  EXPECT_FALSE(queue.contains(1));
  EXPECT_TRUE(queue.contains(0));
}

}  // namespace
}  // namespace pullwire
