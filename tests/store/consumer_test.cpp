// The transactional consumer, with real senders.
#include "tests/store/consumer_fixture.hpp"
#include "tests/support/forked_child.hpp"

namespace pullwire {
namespace {

using Backends = ::testing::Types<SqliteBackend, PostgresBackend, DatabaseSqlBackend, JdbcBackend>;
TYPED_TEST_SUITE(ConsumerTest, Backends, );

TYPED_TEST(ConsumerTest, AFailingRowDelaysOnlyWhatIsOrderedBehindIt) {
  for (const std::uint64_t tag : {1, 2, 1000, 3, 4}) {
    send_message(this->connection_, tag);
  }
  require_value(this->connection_.try_send(make_payload(5, 1), {.tag = 5, .ordered = false}));
  this->open_consumer();
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection other_connection = connect_sender(other, {get_private_address()});
  for (std::uint64_t tag = 0; tag < 200; ++tag) {
    send_message(other_connection, tag);
  }
  expect_delivered(other, 200);
  expect_delivered(this->sender_, 3);
  wait_until([&] { return this->failure_count_ > 3; });
  EXPECT_EQ(this->failed_tag_, 1000U);
  EXPECT_TRUE(this->log_.contains("cannot apply the message with tag 1000 of sender.test"));
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger WHERE sender_name = 'sender.test'"),
            "8");
}

TYPED_TEST(ConsumerTest, AForkedChildLeavesItsParentsConsumerAlone) {
  this->open_consumer();
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  ForkedChild child([this] {
    const bool is_refused = !this->consumer_->close(kNoTimeout);
    this->consumer_.reset();
    return is_refused;
  });
  EXPECT_TRUE(child.join_child());
  send_message(this->connection_, 2);
  expect_delivered(this->sender_, 1);
}

TYPED_TEST(ConsumerTest, RandomFailuresKeepTheOrderAndApplyEachMessageOnce) {
  std::atomic<std::uint64_t> call_count = 0;
  const auto consumer = this->open_scoped_consumer(
      {.apply = [&](sql::Transaction& transaction, Messages messages) -> Status {
         require_success(insert_messages(transaction, messages));
         require_value(transaction.query("SELECT 1"));
         if (std::mt19937_64(++call_count)() % 3 == 0) {
           throw std::runtime_error("injected");
         }
         return {};
       },
       .max_batch_size = 8});
  for (std::uint64_t tag = 0; tag < 300; ++tag) {
    send_message(this->connection_, tag);
  }
  expect_delivered(this->sender_, 300);
  ASSERT_THAT(this->consumer_->close(kTestTimeout), IsOk());
  EXPECT_GT(this->failure_count_, 0);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "300");
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger WHERE tag <> row_index"), "0");
}

TYPED_TEST(ConsumerTest, OnlyAMessagesOwnFailuresCountTowardTheDeliveryLimit) {
  this->open_consumer({.receiver = {.max_delivery_count = 2},
                       .apply = [](sql::Transaction& transaction, Messages messages) {
                         if (messages.front()->tag() == 1 &&
                             messages.front()->delivery_count() < 5) {
                           transaction.execute("SELECT * FROM missing_table");
                         }
                         return insert_messages(transaction, messages);
                       }});
  for (const std::uint64_t tag : {1, 1000, 2}) {
    send_message(this->connection_, tag);
  }
  for (const Completion& completion : collect_completions(this->sender_, 3)) {
    EXPECT_EQ(completion.rejection_code(),
              completion.tag() == 1000 ? kRejectedTooManyDeliveries : 0);
  }
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger"), "3");
}

TYPED_TEST(ConsumerTest, ARejectedMessageLeavesNoRow) {
  for (std::uint64_t tag = 0; tag < 10; ++tag) {
    send_message(this->connection_, tag);
  }
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    for (const Message* message : messages) {
      if (message->tag() == 4) {
        transaction.reject(*message, 7, "bad");
      }
    }
    return insert_messages(transaction, messages);
  }});
  for (const Completion& completion : collect_completions(this->sender_, 10)) {
    EXPECT_EQ(completion.outcome(), completion.tag() == 4 ? Outcome::rejected : Outcome::delivered);
    EXPECT_EQ(completion.rejection_reason(), completion.tag() == 4 ? "bad" : "");
  }
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM ledger"), "41");
}

TYPED_TEST(ConsumerTest, EachRepeatedCallOfApplyIsFlagged) {
  constexpr std::uint64_t kMessageCount = 40;
  std::array<std::atomic<int>, kMessageCount> call_counts{};
  std::atomic<int> repeat_count = 0;
  std::atomic<int> unflagged_count = 0;
  for (std::uint64_t tag = 0; tag < kMessageCount; ++tag) {
    send_message(this->connection_, tag);
  }
  // A failure splits the batch, and a rejection repeats it.
  const auto consumer =
      this->open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        for (const Message* message : messages) {
          const bool is_repeat = call_counts.at(message->tag())++ != 0;
          repeat_count += is_repeat ? 1 : 0;
          unflagged_count += message->redelivered() ? 0 : 1;
          EXPECT_TRUE(!is_repeat || message->redelivered()) << "tag " << message->tag();
          if (message->tag() == 10) {
            transaction.reject(*message, 7, "bad");
          } else if (message->tag() == 30 && message->delivery_count() == 1) {
            transaction.execute("SELECT * FROM missing_table");
          }
        }
        return insert_messages(transaction, messages);
      }});
  collect_completions(this->sender_, kMessageCount);
  EXPECT_GT(repeat_count, 0);
  EXPECT_GT(unflagged_count, 0);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "39");
}

TYPED_TEST(ConsumerTest, AnIgnoredErrorOrARollbackIsNoCommit) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    const std::uint32_t count = messages.front()->delivery_count();
    if (count < 3) {
      std::ignore = transaction.query(count == 1 ? "SELECT * FROM missing_table" : "ROLLBACK");
      return Status();
    }
    return insert_messages(transaction, messages);
  }});
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "1");
}

TYPED_TEST(ConsumerTest, OnlyTheCommittedReplyArrives) {
  this->open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    const bool is_first_attempt = messages.front()->delivery_count() == 1;
    for (const Message* message : messages) {
      transaction.set_reply(*message, std::string(kMaxReplySize, is_first_attempt ? 'x' : '\0'));
    }
    if (is_first_attempt) {
      std::ignore = transaction.query("ROLLBACK");
    }
    return is_first_attempt ? Status() : insert_messages(transaction, messages);
  }});
  for (std::uint64_t tag = 0; tag < 10; ++tag) {
    send_message(this->connection_, tag);
  }
  for (const Completion& completion : collect_completions(this->sender_, 10)) {
    EXPECT_EQ(completion.reply(), std::string(kMaxReplySize, '\0'));
  }
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "10");
}

TYPED_TEST(ConsumerTest, ValuesKeepTheirTypes) {
  std::vector<sql::Row> rows;
  const auto consumer =
      this->open_scoped_consumer({.apply = [&](sql::Transaction& transaction, Messages messages) {
        rows = require_value(transaction.query("SELECT $1, $2, $3, $4, CAST($5 AS BIGINT), -2",
                                               UINT64_MAX, -0.5, "it's",
                                               messages.front()->payload(), sql::Value()));
        return Status();
      }});
  send_message(this->connection_, 1, 0);
  expect_delivered(this->sender_, 1);
  this->consumer_.reset();
  const sql::Row expected{std::int64_t{-1}, -0.5, "it's", sql::Blob(), {}, std::int64_t{-2}};
  EXPECT_THAT(rows, ::testing::ElementsAre(expected));
}

TYPED_TEST(ConsumerTest, ItsOwnCallbacksCannotCloseIt) {
  std::atomic<bool> is_open = false;
  std::array<std::atomic<bool>, 3> refusals{};
  const auto try_close = [&](std::size_t index) {
    wait_until([&] { return is_open.load(); });
    const Status status = this->consumer_->close(0s);
    refusals.at(index) = !status && status.error().code == ErrorCode::invalid_argument;
  };
  std::atomic<bool> has_handled_event = false;
  const auto consumer = this->open_scoped_consumer(
      {.apply = [&](sql::Transaction& /*transaction*/, Messages messages) -> Status {
         if (messages.front()->delivery_count() > 1) {
           return {};
         }
         try_close(0);
         return Error{ErrorCode::storage, "injected"};
       },
       .handle_event =
           [&](Receiver& /*receiver*/, const Event& /*event*/) {
             if (!has_handled_event) {
               try_close(1);
               has_handled_event = true;
             }
           },
       .handle_failure = [&](const Message& /*message*/,
                             const Error& /*error*/) { try_close(2); }});
  is_open = true;
  send_message(this->connection_, 1);
  expect_delivered(this->sender_, 1);
  wait_until([&] { return has_handled_event.load(); });
  EXPECT_TRUE(refusals[0] && refusals[1] && refusals[2]);
  EXPECT_THAT(this->consumer_->close(kTestTimeout), IsOk());
}

TYPED_TEST(ConsumerTest, RefusesBadOptions) {
  EXPECT_THAT(this->backend_.open_consumer({}), fails_with(ErrorCode::invalid_argument, "apply"));
  EXPECT_THAT(this->backend_.open_consumer({.apply = insert_messages, .worker_count = 0}),
              fails_with(ErrorCode::invalid_argument, "worker_count is 0"));
  EXPECT_THAT(
      this->backend_.open_consumer({.schema = {"CREATE nothing"}, .apply = insert_messages}),
      fails_with(ErrorCode::storage, "syntax error"));
}

using PostgresConsumer = ConsumerTest<PostgresBackend>;

TEST_F(PostgresConsumer, ACrashOfTheServerCountsTowardNoDeliveryLimit) {
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   if (messages.front()->tag() == 0 && messages.front()->delivery_count() == 1) {
                     transaction.execute("DO 'BEGIN RAISE serialization_failure; END'");
                   }
                   return insert_messages(transaction, messages);
                 }});
  for (std::uint64_t tag = 0; tag < 400; ++tag) {
    send_message(connection_, tag);
    if (tag == 200) {
      wait_until([&] { return query_value("SELECT count(*) FROM ledger") != "0"; });
      backend_.server.crash_server();
    }
  }
  backend_.server.start_server();
  PQreset(backend_.connection.get());
  expect_delivered(sender_, 400);
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger WHERE tag = row_index"), "400");
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "400");
}

}  // namespace
}  // namespace pullwire
