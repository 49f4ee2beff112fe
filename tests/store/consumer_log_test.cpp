// A PostgreSQL consumer's receipt log: recalls during `apply`, frozen workers and lost connections.
#include <future>

#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

constexpr const char* kOtherName = "other.test";

/// The parameter is the default isolation level, "pooler" or "driver".
class ConsumerLog : public ConsumerTest<OptionalDriverBackend>,
                    public ::testing::WithParamInterface<std::string> {
 protected:
  ConsumerLog() {
    backend_.store_options.statement_timeout = 2 * kTestTimeout;
    if (GetParam() == "driver") {
      backend_.driver_style = DriverStyle::database_sql;
    } else if (GetParam() == "pooler") {
      backend_.store_options.connection_string = backend_.server.start_pooler();
    } else {
      EXPECT_TRUE(backend_.execute_sql(
          ("ALTER ROLE test SET default_transaction_isolation = '" + GetParam() + "'").c_str()));
    }
  }

  /// Delivers the tag 1, and returns while `apply` is blocked in its first call with the tag 2.
  void block_second_apply(bool is_transaction_open) {
    const auto apply = [=, this](sql::Transaction& transaction, Messages messages) {
      require_success(insert_messages(transaction, messages));
      if (messages.front()->tag() == 2 && ++call_count_ == 1) {
        if (is_transaction_open) {
          require_value(transaction.run_statements());
        }
        is_blocked_ = true;
        wait_until([this] { return !is_blocked_; });
      }
      return Status();
    };
    open_consumer({.apply = apply, .worker_count = 1});
    send_message(connection_, 1);
    expect_delivered(sender_, 1);
    send_message(connection_, 2);
    wait_until([this] { return is_blocked_.load(); });
  }

  /// Ends the ownership from another store object. The sender then attaches again.
  void take_connection(const std::string& sender_name = kSenderName) const {
    const auto store =
        require_value(postgres::open_receipt_store({backend_.store_options.connection_string}));
    EXPECT_EQ(require_value(purge_receipts(*store, sender_name)), 1U);
  }

  std::string list_tags() {
    return query_value("SELECT string_agg(tag::text, ' ' ORDER BY row_index) FROM ledger");
  }
  std::string list_logs() {
    return query_value(R"(SELECT string_agg(DISTINCT encode(key, 'hex'), ' ') FROM pullwire_rows
                          WHERE substr(key, 1, 2) = '\xff6c')");
  }

  std::atomic<int> call_count_ = 0;
};

/// With a driver, the transaction is always open during `apply`.
class PipelinedConsumerLog : public ConsumerLog {};

TEST_P(PipelinedConsumerLog, ATakeoverFencesAnApplyThatHasSentNothing) {
  block_second_apply(false);
  take_connection();
  is_blocked_ = false;
  expect_delivered(sender_, 1);
  EXPECT_EQ(call_count_, 2);
  EXPECT_EQ(list_tags(), "1 2");
  EXPECT_EQ(failure_count_, 0);
}

TEST_P(PipelinedConsumerLog, ATakeoverFencesAnApplyThatThenRunsItsStatements) {
  const auto apply = [this](sql::Transaction& transaction, Messages messages) {
    if (messages.front()->tag() == 2 && ++call_count_ == 1) {
      take_connection();
    }
    require_success(insert_messages(transaction, messages));
    const auto rows = transaction.run_statements();
    return rows ? Status() : rows.error();
  };
  open_consumer({.apply = apply, .worker_count = 1});
  for (std::uint64_t tag = 1; tag <= 2; ++tag) {
    send_message(connection_, tag);
    expect_delivered(sender_, 1);
  }
  EXPECT_EQ(call_count_, 2);
  EXPECT_EQ(list_tags(), "1 2");
  EXPECT_EQ(failure_count_, 0);
}

TEST_P(PipelinedConsumerLog, ARecallForAnotherMessageRepeatsNoApply) {
  block_second_apply(false);
  const SendOptions expired{.tag = 3, .expires_at = std::chrono::system_clock::now() - 1s};
  require_value(connection_.send(make_payload(3, 100), expired));
  EXPECT_EQ(collect_completions(sender_, 1).front().outcome(), Outcome::not_delivered);
  is_blocked_ = false;
  expect_delivered(sender_, 1);
  EXPECT_EQ(call_count_, 1);
  EXPECT_EQ(list_tags(), "1 2");
  EXPECT_EQ(failure_count_, 0);
}

TEST_P(PipelinedConsumerLog, ATakeoverOfAnotherConnectionRepeatsNoApply) {
  // The guard of a transaction stays only if it has a statement that is no data statement.
  std::atomic<bool> needs_guard = false;
  std::atomic<int> call_count = 0;
  const auto apply = [&](sql::Transaction& transaction, Messages messages) {
    if (messages.front()->sender_name() == kSenderName && messages.front()->tag() != 0) {
      ++call_count;
      take_connection(kOtherName);
    }
    if (needs_guard) {
      transaction.execute("SET LOCAL work_mem = '5MB'");
    }
    return insert_messages(transaction, messages);
  };
  const auto scope = open_scoped_consumer({.apply = apply, .worker_count = 1});
  Sender other = open_sender({.credentials = issue_credentials(kOtherName)});
  Connection other_connection = connect_sender(other, {get_private_address()});
  for (std::uint64_t tag = 0; tag <= 2; ++tag) {
    needs_guard = tag == 2;
    send_message(other_connection, tag);
    expect_delivered(other, 1);
    send_message(connection_, tag);
    expect_delivered(sender_, 1);
  }
  EXPECT_EQ(call_count, 2);
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "6");
  EXPECT_EQ(failure_count_, 0);
}

// A fold holds such locks on most of a worker's connections.
TEST_P(ConsumerLog, TheCheckoutOfANewConnectionLocksNoOtherConnection) {
  backend_.store_options.takeover_timeout = 2 * kTestTimeout;
  block_second_apply(false);
  ASSERT_TRUE(backend_.execute_sql(fmt::format(R"(
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SELECT FROM pullwire_rows WHERE get_byte(key, 0) = {} FOR UPDATE; SAVEPOINT locked)",
                                               static_cast<int>(RowKind::connection))
                                       .c_str()));
  const auto get_held_bytes = [this] {
    return consumer_->get_receiver().get_statistics().unconsumed_bytes;
  };
  std::uint64_t message_bytes = 0;
  wait_until([&] { return (message_bytes = get_held_bytes()) != 0; });
  Sender other = open_sender({.credentials = issue_credentials(kOtherName)});
  Connection other_connection = connect_sender(other, {get_private_address()});
  send_message(connection_, 3);
  send_message(other_connection, 1);
  wait_until([&] { return get_held_bytes() >= 3 * message_bytes; });
  // Nothing shows the step to the worker's queue. If it takes longer, the batches are smaller.
  std::this_thread::sleep_for(100ms);
  is_blocked_ = false;
  EXPECT_NO_THROW(expect_delivered(other, 1));
  ASSERT_TRUE(backend_.execute_sql("ROLLBACK"));
  expect_delivered(sender_, 2);
}

using ConsumerFold = ConsumerTest<OptionalDriverBackend>;

TEST_F(ConsumerFold, ALogThatHasGrownIsFoldedInBoundedSteps) {
  constexpr std::size_t kMessageCount = 6_MiB / kMaxReplySize;
  backend_.store_options.statement_timeout = 2 * kTestTimeout;
  const auto apply = [](sql::Transaction& transaction, Messages messages) {
    for (const Message* message : messages) {
      transaction.set_reply(*message, std::string(kMaxReplySize, 'x'));
    }
    return Status();
  };
  open_consumer({.apply = apply, .max_batch_size = 512_KiB / kMaxReplySize});
  ASSERT_TRUE(backend_.execute_sql(R"(
    CREATE TABLE fold_sizes (size BIGINT);
    ALTER FUNCTION pullwire_delete_entries RENAME TO delete_entries;
    CREATE FUNCTION pullwire_delete_entries(log_key BYTEA, begin_index BIGINT, end_index BIGINT)
    RETURNS void AS $$
      INSERT INTO fold_sizes SELECT sum(length(entry))
      FROM pullwire_read_entries(ARRAY[log_key], ARRAY[begin_index], ARRAY[end_index]);
      SELECT delete_entries(log_key, begin_index, end_index) $$ LANGUAGE sql)"));
  send_message(connection_, 0);
  expect_delivered(sender_, 1);
  ASSERT_TRUE(backend_.execute_sql(
      fmt::format("BEGIN; SELECT FROM pullwire_rows WHERE get_byte(key, 0) = {} FOR UPDATE;"
                  "SAVEPOINT locked",
                  static_cast<int>(RowKind::log))
          .c_str()));
  for (std::uint64_t tag = 1; tag <= kMessageCount; ++tag) {
    send_message(connection_, tag);
  }
  expect_delivered(sender_, kMessageCount);
  ASSERT_TRUE(backend_.execute_sql("ROLLBACK"));
  ASSERT_THAT(consumer_->close(kTestTimeout), IsOk());
  EXPECT_GE(std::stoul(query_value("SELECT sum(size) FROM fold_sizes")), 6_MiB);
  EXPECT_LE(std::stoul(query_value("SELECT max(size) FROM fold_sizes")), 3_MiB);
}

TEST_P(ConsumerLog, ATakeoverEndsAWorkerThatIsFrozenInItsTransaction) {
  block_second_apply(true);
  take_connection();
  EXPECT_EQ(query_value("SELECT count(*) FROM pg_locks WHERE relation = 'ledger'::regclass"), "0");
  is_blocked_ = false;
  expect_delivered(sender_, 1);
  EXPECT_EQ(list_tags(), "1 2");
}

TEST_P(ConsumerLog, ALostConnectionReplacesTheLogAndCloseLeavesNone) {
  block_second_apply(true);
  const std::string first_log = list_logs();
  query_value(R"(SELECT pg_terminate_backend(pid, 60000) FROM pg_locks
                 WHERE relation = 'ledger'::regclass)");
  is_blocked_ = false;
  expect_delivered(sender_, 1);
  wait_until([&] { return list_logs().size() == first_log.size() && list_logs() != first_log; });
  ASSERT_THAT(consumer_->close(kTestTimeout), IsOk());
  EXPECT_EQ(list_logs(), "");
  EXPECT_EQ(list_tags(), "1 2");
}

TEST_P(ConsumerLog, CloseWaitsForABlockedRetirementOnlyUntilItsTimeout) {
  open_consumer({.apply = insert_messages});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  ASSERT_TRUE(backend_.execute_sql("BEGIN; LOCK pullwire_rows"));
  auto result = std::async(std::launch::async, [this] { return consumer_->close(200ms); });
  EXPECT_EQ(result.wait_for(kTestTimeout), std::future_status::ready);
  ASSERT_TRUE(backend_.execute_sql("ROLLBACK"));
}

std::string get_first_word(const ::testing::TestParamInfo<std::string>& test) {
  return test.param.substr(0, test.param.find(' '));
}

INSTANTIATE_TEST_SUITE_P(Sessions, ConsumerLog,
                         ::testing::Values("read committed", "repeatable read", "serializable",
                                           "pooler", "driver"),
                         get_first_word);
INSTANTIATE_TEST_SUITE_P(Sessions, PipelinedConsumerLog,
                         ::testing::Values("read committed", "repeatable read", "serializable",
                                           "pooler"),
                         get_first_word);

}  // namespace
}  // namespace pullwire
