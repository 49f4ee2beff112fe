// No tag is stored ahead of a lower one that a restart after `last_stored_tag` would then skip.
#include <deque>
#include <future>
#include <random>

#include "tests/runtime/endpoints.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxSize = 64_KiB;

/// A sender without a receiver. The parameter is the number of lanes, or 0 for a plain connection.
class TagOrderTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  TagOrderTest() { restart_sender(); }

  /// Returns `last_stored_tag`.
  std::optional<std::uint64_t> restart_sender(std::uint64_t max_size = 1_MiB) {
    sender_.reset();
    Outbox outbox = Outbox::in_directory(directory_.get_path());
    outbox.max_size = max_size;
    sender_ = open_sender(
        {.outbox = outbox, .max_message_size = kMaxSize, .increasing_tags = has_increasing_tags_});
    if (GetParam() == 0) {
      connection_ = connect_sender(*sender_, {get_private_address()});
      return connection_->get_recovered_state().last_stored_tag;
    }
    group_ =
        unwrap_result(sender_->connect_group({.name = "ledger",
                                              .members = {{kReceiverName, {get_private_address()}}},
                                              .lane_count = GetParam()}));
    return group_->get_last_stored_tag();
  }

  /// Without `timeout`, it calls `try_send`.
  Result<MessageId> send_tag(SendOptions options, std::size_t size = 100,
                             std::optional<Duration> timeout = kTestTimeout) {
    options.key = options.key.value_or(0);
    options.sync_timeout = kTestTimeout;
    const std::vector<std::byte> payload(size);
    const auto send = [&](auto& target) {
      return timeout ? target.send(payload, options, *timeout) : target.try_send(payload, options);
    };
    return group_ ? send(*group_) : send(*connection_);
  }

  /// Returns the first tag that finds no room.
  std::uint64_t fill_outbox() {
    std::uint64_t tag = 1;
    while (send_tag({.tag = tag}, kMaxSize, 0s)) {
      ++tag;
    }
    return tag;
  }

  /// The same for the high priority. A small normal message still finds room.
  std::uint64_t fill_urgent_lane() {
    std::uint64_t tag = 1;
    while (send_tag({.tag = tag, .priority = Priority::high}, kMaxSize, 0s)) {
      ++tag;
    }
    return tag;
  }

  /// Returns once the call blocks higher tags.
  std::future<Result<MessageId>> start_send(std::uint64_t tag) {
    // This replaces the reservation that the last timeout has left to the calling thread.
    const auto is_blocked = [&] {
      return send_tag({.tag = tag + 1000}, kMaxSize + 1, std::nullopt).error().code ==
             ErrorCode::would_block;
    };
    EXPECT_FALSE(is_blocked());
    auto result =
        std::async(std::launch::async, [=, this] { return send_tag({.tag = tag}, kMaxSize); });
    wait_until(is_blocked);
    return result;
  }

  TemporaryDirectory directory_;
  bool has_increasing_tags_ = true;
  std::optional<Sender> sender_;
  std::optional<Connection> connection_;
  std::optional<Group> group_;
};

TEST_P(TagOrderTest, HigherTagIsNotStoredWhileALowerOneWaits) {
  const std::uint64_t tag = fill_outbox();
  auto waiting_send = start_send(tag);
  EXPECT_THAT(send_tag({.tag = tag + 1, .priority = Priority::high}, 100, 20ms),
              IsError(ErrorCode::timeout, "lower tag"));
  for (std::uint64_t key = 0; key < 8; ++key) {
    EXPECT_THAT(send_tag({.tag = tag + 1, .key = key}, 100, std::nullopt),
                IsError(ErrorCode::would_block, "lower tag"));
  }
  // A message without a new tag still passes.
  EXPECT_THAT(send_tag({.priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = 1, .priority = Priority::high}), IsOk());
  std::ignore = sender_->close(0s);
  EXPECT_THAT(waiting_send.get(), IsError(ErrorCode::closed, ""));
  EXPECT_EQ(restart_sender(), tag - 1);
}

TEST_P(TagOrderTest, BlockedCallsContinueAfterTheLowerTag) {
  const std::uint64_t tag = fill_outbox();
  auto waiting_send = start_send(tag);
  auto blocked_send = std::async(
      std::launch::async, [&] { return send_tag({.tag = tag + 1, .priority = Priority::high}); });
  Receiver receiver = open_receiver({.listen = {get_private_address()}});
  wait_until([&] {
    while (std::optional<Message> message = receiver.receive(0s)) {
      message->consume();
    }
    return blocked_send.wait_for(0s) == std::future_status::ready;
  });
  EXPECT_THAT(waiting_send.get(), IsOk());
  EXPECT_THAT(blocked_send.get(), IsOk());
  EXPECT_EQ(restart_sender(), tag + 1);
}

TEST_P(TagOrderTest, WritableFollowsWhenTheLowerTagGivesUp) {
  const std::uint64_t tag = fill_outbox();
  std::atomic<bool> is_stopped = false;
  std::jthread waiter([&] {
    while (!is_stopped) {
      EXPECT_THAT(send_tag({.tag = tag}, kMaxSize, 10ms), IsError(ErrorCode::timeout, ""));
    }
  });
  const SendOptions urgent{.tag = tag + 1, .priority = Priority::high};
  EXPECT_NO_THROW(wait_until([&] {
    return send_tag(urgent, kMaxSize + 1, std::nullopt).error().code == ErrorCode::would_block;
  }));
  is_stopped = true;
  waiter.join();
  EXPECT_EQ(wait_for_event(*sender_, EventKind::writable).priority, Priority::high);
  EXPECT_THAT(send_tag(urgent), IsOk());
}

TEST_P(TagOrderTest, LastTagStaysBelowRefusedMessagesThatUrgentOnesHavePassed) {
  const std::uint64_t tag = fill_outbox();
  EXPECT_THAT(send_tag({.tag = tag + 1, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 2}, kMaxSize, std::nullopt),
              IsError(ErrorCode::would_block, ""));
  EXPECT_THAT(send_tag({.tag = tag + 3, .priority = Priority::high}), IsOk());
  EXPECT_EQ(restart_sender(), tag - 1);
  for (std::uint64_t offset = 0; offset < 4; ++offset) {
    EXPECT_EQ(restart_sender(16_MiB), tag + offset - 1);
    const Priority priority = offset % 2 == 0 ? Priority::normal : Priority::high;
    EXPECT_THAT(send_tag({.tag = tag + offset, .priority = priority}), IsOk());
  }
  EXPECT_EQ(restart_sender(), tag + 3);
}

TEST_P(TagOrderTest, LastTagCoversUrgentMessagesOnceTheRefusedOneIsStored) {
  const std::uint64_t tag = fill_outbox();
  EXPECT_THAT(send_tag({.tag = tag + 1, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag, .priority = Priority::high}), IsOk());
  EXPECT_EQ(restart_sender(), tag + 1);
}

TEST_P(TagOrderTest, MessagesHeldBehindARefusedOneAreAcceptedAndNotSkipped) {
  const std::uint64_t tag = fill_outbox();
  EXPECT_THAT(send_tag({.tag = tag + 1, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 4, .priority = Priority::high}), IsOk());
  Receiver receiver = open_receiver({.listen = {get_private_address()}});
  wait_until([&] {
    while (std::optional<Message> message = receiver.receive(0s)) {
      message->consume();
    }
    return static_cast<bool>(sender_->flush(0s));
  });
  // The third is a retry. The application still holds `tag + 3`.
  for (const std::uint64_t offset : {0, 2, 2}) {
    EXPECT_THAT(send_tag({.tag = tag + offset}), IsOk()) << offset;
  }
  EXPECT_EQ(restart_sender(), tag + 2);
}

TEST_P(TagOrderTest, LastTagStaysBelowARefusedHighMessageThatNormalOnesHavePassed) {
  const std::uint64_t tag = fill_urgent_lane();
  for (std::uint64_t offset = 1; offset < 4; ++offset) {
    EXPECT_THAT(send_tag({.tag = tag + offset, .key = offset}), IsOk());
  }
  EXPECT_EQ(restart_sender(), tag - 1);
  for (std::uint64_t offset = 0; offset < 5; ++offset) {
    EXPECT_EQ(restart_sender(16_MiB), tag + offset - 1);
    const Priority priority = offset == 0 ? Priority::high : Priority::normal;
    EXPECT_THAT(send_tag({.tag = tag + offset, .priority = priority}), IsOk());
  }
  EXPECT_EQ(restart_sender(), tag + 4);
}

TEST_P(TagOrderTest, HighMessagesHeldBehindARefusedOneAreAcceptedAndNotSkipped) {
  const std::uint64_t tag = fill_urgent_lane();
  EXPECT_THAT(send_tag({.tag = tag + 1}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 4, .key = 1}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 2, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 3, .priority = Priority::high}, kMaxSize, std::nullopt),
              IsError(ErrorCode::would_block, ""));
  EXPECT_THAT(send_tag({.tag = tag + 5, .key = 2}), IsOk());
  EXPECT_EQ(restart_sender(), tag + 2);
}

TEST_P(TagOrderTest, GapsDoNotHoldTheLastTagOnceTheRefusedHighMessageIsStored) {
  const std::uint64_t tag = fill_urgent_lane();
  EXPECT_THAT(send_tag({.tag = tag + 10}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 20}), IsOk());
  EXPECT_EQ(restart_sender(), tag + 20);
}

TEST_P(TagOrderTest, LaterHighMessageShowsThatTheRefusedOneWasDropped) {
  const std::uint64_t tag = fill_urgent_lane();
  EXPECT_THAT(send_tag({.tag = tag + 1}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 2, .priority = Priority::high}), IsOk());
  EXPECT_THAT(send_tag({.tag = tag + 3}), IsOk());
  EXPECT_EQ(restart_sender(), tag + 3);
}

TEST_P(TagOrderTest, RandomRefusalsOfBothPrioritiesSkipNoTag) {
  // From here on, a message of kMaxSize is refused in both priorities, and a small one is not.
  std::uint64_t last_tag = fill_urgent_lane() - 1;
  restart_sender();
  std::mt19937 random(GetParam());
  std::map<std::uint64_t, Priority> rows;
  std::set<std::uint64_t> accepted_tags;
  for (std::uint64_t tag = last_tag; rows.size() < 80;) {
    tag += 1 + random() % 3 / 2;
    rows[tag] = random() % 2 == 0 ? Priority::high : Priority::normal;
  }
  while (last_tag < rows.rbegin()->first) {
    std::map<Priority, std::deque<std::uint64_t>> held_tags;
    const auto send_held_tags = [&](Priority priority) {
      for (std::deque<std::uint64_t>& tags = held_tags[priority]; !tags.empty(); tags.pop_front()) {
        const Result<MessageId> id =
            send_tag({.tag = tags.front(), .key = random(), .priority = priority},
                     random() % 3 == 0 ? kMaxSize : 1, 0s);
        if (!id) {
          EXPECT_THAT(id, IsError(ErrorCode::timeout, ""));
          return;
        }
        accepted_tags.insert(tags.front());
      }
    };
    auto row = rows.upper_bound(last_tag);
    for (auto count = 1 + random() % 8; count > 0 && row != rows.end(); --count, ++row) {
      held_tags[row->second].push_back(row->first);
      // Otherwise the row waits behind a refused one.
      if (held_tags[row->second].size() == 1 || random() % 2 == 0) {
        send_held_tags(row->second);
      }
    }
    const std::uint64_t previous_tag = std::exchange(last_tag, restart_sender().value());
    for (row = rows.begin(); row != rows.upper_bound(last_tag); ++row) {
      ASSERT_TRUE(accepted_tags.contains(row->first)) << row->first << " of " << last_tag;
    }
    ASSERT_GE(last_tag, previous_tag);
  }
}

TEST_P(TagOrderTest, TagThatArrivesAfterAHigherOneIsRefused) {
  EXPECT_THAT(send_tag({.tag = 2}), IsOk());
  for (const Priority priority : {Priority::normal, Priority::high}) {
    EXPECT_THAT(send_tag({.tag = 1, .key = 5, .priority = priority}),
                IsError(ErrorCode::invalid_argument, "under one lock"));
  }
  has_increasing_tags_ = false;
  restart_sender();
  EXPECT_THAT(send_tag({.tag = 9}), IsOk());
  EXPECT_THAT(send_tag({.tag = 8}), IsOk());
}

TEST_P(TagOrderTest, ResubmissionsAreAccepted) {
  EXPECT_THAT(send_tag({.tag = 5}), IsOk());
  restart_sender();
  for (const std::uint64_t tag : {10, 20, 10, 20, 5, 3, 0}) {
    EXPECT_THAT(send_tag({.tag = tag}), IsOk()) << tag;
  }
  // Another connection has its own order, and may take over a message.
  Connection other =
      unwrap_result(sender_->connect({.name = "other.test", .addresses = {get_private_address()}}));
  for (const std::uint64_t tag : {15, 30, 10}) {
    send_message(other, tag);
  }
}

INSTANTIATE_TEST_SUITE_P(Lanes, TagOrderTest, testing::Values(0, 8));

}  // namespace
}  // namespace pullwire
