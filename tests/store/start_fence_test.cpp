// The start of a named outbox in memory ends every ownership of its earlier starts.
#include <barrier>
#include <thread>

#include "store/backends/memory_receipts.hpp"
#include "tests/store/store_backends.hpp"

namespace pullwire {
namespace {

TestConnection make_connection(const UniqueId& instance_id, const std::string& outbox_name,
                               const std::string& name) {
  TestConnection connection;
  connection.key = {"gw", outbox_name, name};
  connection.request.instance_id = instance_id;
  return connection;
}

class StartFenceTest : public testing::Test {
 protected:
  Receipt attach_instance(std::uint8_t instance, const std::string& outbox_name,
                          const std::string& name) {
    TestConnection connection = make_connection(make_id(instance), outbox_name, name);
    require_value(connection.try_attach(store_, connection.make_attach(false)));
    return connection.make_receipt(0);
  }

  ClaimResult claim_receipt(const Receipt& receipt) {
    return claim_receipts(**store_.begin_transaction(TransactionKind::write), {&receipt, 1})->at(0);
  }

  MemoryReceiptStore store_{make_id(1), true, true};
};

TEST_F(StartFenceTest, HeldMessageCannotCommitAfterAStartAtAnotherMember) {
  const Receipt held = attach_instance(1, "ledger", "first");
  attach_instance(2, "ledger", "second");
  EXPECT_EQ(claim_receipt(held), ClaimResult::fenced);
}

TEST_F(StartFenceTest, FurtherConnectionAndOtherOutboxFenceNothing) {
  const Receipt held = attach_instance(1, "ledger", "first");
  attach_instance(1, "ledger", "second");
  attach_instance(2, "ledger2", "first");
  EXPECT_EQ(claim_receipt(held), ClaimResult::granted);
}

/// Attaches as a receiver does, whose contest ends without an answer.
void attach_after_contest(ReceiptStore& store, TestConnection& connection) {
  AttachOperation operation = connection.make_attach(false);
  do {
    const Result<AttachResult> result = connection.try_attach(store, operation);
    ASSERT_TRUE(result) << result.error().message;
    operation.expired_contest_mark = result->contest_mark;
  } while (operation.expired_contest_mark);
}

TEST(PostgresStartFenceTest, ConcurrentAttachesOfOneStartFenceOnlyTheEarlierStart) {
  constexpr std::size_t kMemberCount = 6;
  const PostgresBackend backend;
  std::vector<std::shared_ptr<ReceiptStore>> stores(kMemberCount);
  std::ranges::generate(stores, [&] { return require_value(backend.open_store()); });
  std::vector<TestConnection> earlier;
  for (std::uint8_t start = 1; start <= 10; ++start) {
    // Each start replaces one member.
    std::vector<TestConnection> connections;
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      connections.push_back(
          make_connection(make_id(start), "ledger", std::to_string(start + index)));
    }
    std::barrier barrier(kMemberCount);
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      threads.emplace_back([&, index] {
        barrier.arrive_and_wait();
        attach_after_contest(*stores[index], connections[index]);
      });
    }
    threads.clear();
    for (const TestConnection& connection : earlier) {
      EXPECT_EQ(run_write(*stores[0], connection.make_write({{0, 1}})), "fenced");
    }
    for (const TestConnection& connection : connections) {
      EXPECT_EQ(run_write(*stores[0], connection.make_write({{0, 1}})), "0-1 consumed");
    }
    earlier = std::move(connections);
  }
}

}  // namespace
}  // namespace pullwire
