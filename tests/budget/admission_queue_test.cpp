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

}  // namespace
}  // namespace pullwire
