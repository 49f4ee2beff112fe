#include "receiver/delivery/ready_queue.hpp"

#include <gtest/gtest.h>

#include <random>

namespace pullwire {
namespace {

/// Each sender's name is one character. In upper case, it stands for that sender's urgent lane.
class ReadyQueueTest : public testing::Test {
 protected:
  void push_deliveries(std::string_view sender_names) {
    for (const char name : sender_names) {
      auto& source = sources_[name];
      if (!source) {
        source = std::make_shared<DeliverySource>(
            ConnectionKey{.sender_name = {static_cast<char>(std::tolower(name))},
                          .connection_name = std::isupper(name) != 0 ? "r/urgent" : "r"});
      }
      queue_.push_delivery(std::make_unique<Delivery>(
          Delivery{.source = source, .retry = {.ticket = ++last_ticket_}}));
    }
  }

  /// Returns the sender names of the next batch, and moves it to `batch_`.
  std::string take_batch(std::size_t count, const SenderBatchLimits& limits = {}) {
    // A call that waits for an ownership check selects before and after it.
    queue_.select_deliveries(count, &limits, separates_urgent_);
    queue_.select_deliveries(count, &limits, separates_urgent_);
    batch_.clear();
    std::string names;
    for (auto& selection = queue_.get_selection(); !selection.empty() && names.size() < count;
         selection.pop_front()) {
      const auto& source = batch_.emplace_back(std::move(selection.front()))->source;
      names += std::ranges::find(sources_, source, [](const auto& entry) {
                 return entry.second;
               })->first;
    }
    return names;
  }

  ReadyQueue queue_;
  bool separates_urgent_ = false;
  std::map<char, std::shared_ptr<DeliverySource>> sources_;
  std::uint64_t last_ticket_ = 0;
  DeliveryList batch_;
};

TEST_F(ReadyQueueTest, MessagesThatFitKeepTheOrderOfArrival) {
  push_deliveries("abacb");
  EXPECT_EQ(take_batch(5), "abacb");
  EXPECT_TRUE(queue_.empty());
}

TEST_F(ReadyQueueTest, TurnOfARecoveryTakesTheMessagesThatItsSenderHadAtItsStart) {
  queue_.set_turn_batch_count(8);
  push_deliveries("aaaaabbbbbb");
  EXPECT_EQ(take_batch(3), "aaa");
  push_deliveries("aaa");
  EXPECT_EQ(take_batch(3), "aab");
  EXPECT_EQ(take_batch(3), "bbb");
  EXPECT_EQ(take_batch(3), "bba");
}

TEST_F(ReadyQueueTest, TurnOfARecoveryIsLimitedInBatchesAndBySenderLimits) {
  queue_.set_turn_batch_count(2);
  push_deliveries("aaaaaaaaaaaabbbbbbbbb");
  EXPECT_EQ(take_batch(3), "aaa");
  EXPECT_EQ(take_batch(3), "aaa");
  EXPECT_EQ(take_batch(3), "bbb");
  EXPECT_EQ(take_batch(3, {{"b", 1}}), "baa");
}

TEST_F(ReadyQueueTest, BacklogsTakeTurnsOfOneBatch) {
  push_deliveries("aaaaaaabbbbbbb");
  EXPECT_EQ(take_batch(3), "aaa");
  EXPECT_EQ(take_batch(3), "bbb");
  EXPECT_EQ(take_batch(3), "aaa");
  EXPECT_EQ(take_batch(3), "bbb");
  EXPECT_EQ(take_batch(3), "ab");
}

TEST_F(ReadyQueueTest, SingleMessagesTakeUpToHalfOfTheNextBatch) {
  push_deliveries("aaaaaaaabbbbbbbb");
  EXPECT_EQ(take_batch(4), "aaaa");
  push_deliveries("cde");
  EXPECT_EQ(take_batch(4), "cdbb");
}

TEST_F(ReadyQueueTest, LimitedSenderLeavesTheRestOfTheBatchToOthers) {
  push_deliveries("aaaaab");
  EXPECT_EQ(take_batch(8, {{"a", 2}}), "baa");
  EXPECT_EQ(take_batch(8, {{"a", 2}}), "aa");
}

TEST_F(ReadyQueueTest, OnlyOneBatchOfReturnedMessagesPrecedesTheOtherSenders) {
  push_deliveries("aaaaaaaa");
  take_batch(8);
  DeliveryList returned = std::move(batch_);
  push_deliveries("bbbbbb");
  EXPECT_EQ(take_batch(2), "bb");
  queue_.merge_deliveries(std::move(returned));
  EXPECT_EQ(take_batch(2), "aa");
  EXPECT_EQ(take_batch(2), "bb");
}

TEST_F(ReadyQueueTest, UrgentMessageGoesFirstAndIsRepaidFromItsSendersTurn) {
  push_deliveries("aaaaaaaabbbbbbbbB");
  EXPECT_EQ(take_batch(4), "Baaa");
  EXPECT_EQ(take_batch(4), "bbba");
}

TEST_F(ReadyQueueTest, UrgentMessagesOfASlowApplicationGetTheirOwnBatch) {
  separates_urgent_ = true;
  push_deliveries("aaaaAB");
  EXPECT_EQ(take_batch(8), "AB");
  EXPECT_EQ(take_batch(8), "aaaa");
}

TEST_F(ReadyQueueTest, SenderWithOnlyUrgentMessagesIsAtMostEightAhead) {
  push_deliveries(std::string(100, 'A') + std::string(100, 'b'));
  std::string names;
  while (names.size() < 100) {
    names += take_batch(1);
  }
  EXPECT_EQ(std::ranges::count(names, 'A'), 54);
}

TEST_F(ReadyQueueTest, NormalMessageGetsEveryEighthTurnAmongManyUrgentSenders) {
  push_deliveries("aaBCDEFGHIJKLMNOP");
  std::string names;
  while (names.size() < 8) {
    names += take_batch(1);
  }
  EXPECT_EQ(names, "BCDEFGHa");
}

TEST_F(ReadyQueueTest, RemovedUrgentArrivalLeavesAnEmptyQueue) {
  push_deliveries("A");
  queue_.visit_deliveries([](std::unique_ptr<Delivery>& delivery) { delivery.reset(); });
  EXPECT_EQ(take_batch(1), "");
}

/// The parameter has the names to draw from.
class RandomReadyQueueTest : public ReadyQueueTest,
                             public testing::WithParamInterface<std::string_view> {};

TEST_P(RandomReadyQueueTest, EachConnectionsOldestMessageComesFirst) {
  std::mt19937 random(1);
  std::map<const DeliverySource*, std::set<std::uint64_t>> queued_tickets;
  DeliveryList removed;
  for (int step = 0; step < 20'000 || !queue_.empty(); ++step) {
    const auto operation = step < 20'000 ? random() % 8 : 0;
    separates_urgent_ = step % 1000 < 300;
    if (operation < 3) {
      take_batch(1 + random() % 6,
                 random() % 4 == 0 ? SenderBatchLimits{{"a", 1}} : SenderBatchLimits{});
      for (auto& delivery : batch_) {
        auto& tickets = queued_tickets[delivery->source.get()];
        ASSERT_EQ(tickets.extract(tickets.begin()).value(), delivery->retry.ticket);
        if (random() % 4 == 0) {
          removed.push_back(std::move(delivery));
        }
      }
    } else if (operation < 6) {
      const auto name = GetParam()[random() % GetParam().size()];
      for (auto count = random() % 6; count > 0; --count) {
        push_deliveries({&name, 1});
        queued_tickets[sources_[name].get()].insert(last_ticket_);
      }
    } else if (operation == 6) {
      queue_.visit_deliveries([&](std::unique_ptr<Delivery>& delivery) {
        if (random() % 16 == 0) {
          queued_tickets[delivery->source.get()].erase(delivery->retry.ticket);
          removed.push_back(std::move(delivery));
        }
      });
    } else if (!removed.empty()) {
      for (const auto& delivery : removed) {
        queued_tickets[delivery->source.get()].insert(delivery->retry.ticket);
      }
      queue_.merge_deliveries(std::exchange(removed, {}));
    }
  }
  for (const auto& [source, tickets] : queued_tickets) {
    EXPECT_TRUE(tickets.empty());
  }
}

INSTANTIATE_TEST_SUITE_P(Names, RandomReadyQueueTest, testing::Values("abcd", "abcABD"));

}  // namespace
}  // namespace pullwire
