// The consumer keeps committing beside slow statements, locks and outages in PostgreSQL.
#include <sys/socket.h>

#include <numeric>

#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

struct ConfigurableBackend : PostgresBackend {
  Result<Consumer> open_consumer(ConsumerOptions options) const {
    return postgres::open_consumer(store_options, std::move(options));
  }

  postgres::StoreOptions store_options{server.get_connection_string()};
};

using ConsumerProgress = ConsumerTest<ConfigurableBackend>;

TEST_F(ConsumerProgress, TheStatementTimeoutAppliesToEachStatementOfABatch) {
  backend_.store_options.statement_timeout = 2s;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    for (int count = 0; count < 25; ++count) {
      transaction.execute("SELECT pg_sleep(0.1)");
    }
    const auto rows = transaction.run_statements();
    return rows ? Status() : rows.error();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(ConsumerProgress, TheTcpTimeoutDoesNotEndAPayloadThatWaitsBehindASlowStatement) {
  const std::string host = get_private_address().substr(0, get_private_address().find(':'));
  backend_.server.crash_server();
  backend_.server.start_server(host);
  backend_.store_options.connection_string += " tcp_user_timeout=500 host=" + host;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages /*messages*/) {
    transaction.execute("SELECT pg_sleep(2)");
    transaction.execute("SELECT length($1)", std::string(4'000'000, 'x'));
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(ConsumerProgress, ACopyStatementFailsItsBatch) {
  open_consumer({.apply = [this](sql::Transaction& transaction, Messages /*messages*/) {
    if (failure_count_ < 2) {
      transaction.execute(failure_count_ == 0 ? "COPY ledger FROM STDIN" : "COPY ledger TO STDOUT");
    }
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(failure_count_, 2);
}

TEST_F(ConsumerProgress, AReplyCommitsAfterApplyHasChangedItsRoleAndSearchPath) {
  ASSERT_TRUE(backend_.execute_sql("CREATE ROLE tenant"));
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    transaction.execute("SET LOCAL search_path = tenant");
    transaction.execute("SET LOCAL ROLE tenant");
    transaction.set_reply(*messages.front(), "reference");
    return Status();
  }});
  send_message(connection_, 1);
  EXPECT_EQ(collect_completions(sender_, 1).front().reply(), "reference");
}

TEST_F(ConsumerProgress, AReplyCommitsAfterApplyHasResetAllSettings) {
  open_consumer({.receiver = {.max_delivery_count = 2},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   transaction.execute("RESET ALL");
                   transaction.set_reply(*messages.front(), "reference");
                   return Status();
                 }});
  send_message(connection_, 1);
  EXPECT_EQ(collect_completions(sender_, 1).front().reply(), "reference");
}

TEST_F(ConsumerProgress, AReplyCommitsWithASearchPathThatWasSetForTheSession) {
  ASSERT_TRUE(backend_.execute_sql("CREATE SCHEMA books"));
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    transaction.execute("SET search_path = books, public");
    transaction.set_reply(*messages.front(), "reference");
    return Status();
  }});
  send_message(connection_, 0);
  expect_delivered(sender_, 1);
  // The store's other sessions need this function only for writes.
  ASSERT_TRUE(
      backend_.execute_sql("ALTER FUNCTION pullwire_replace_rows SET SCHEMA books;"
                           "CREATE FUNCTION pullwire_replace_rows() RETURNS int RETURN 0"));
  send_message(connection_, 0);
  wait_until([&] { return failure_count_ > 0 || !sender_.poll_completions(0s).empty(); });
  EXPECT_EQ(failure_count_, 0);
}

// A pooler may give the session to another client as it is.
TEST_F(ConsumerProgress, AWorkersSessionIsWritableBetweenItsTransactions) {
  const auto handle = std::make_shared<PGconn*>();
  open_consumer(
      {.apply =
           [handle](sql::Transaction& transaction, Messages messages) {
             *handle = static_cast<PGconn*>(require_value(transaction.get_native_handle()));
             if (messages.front()->delivery_count() == 1) {
               // This shows the state in which a commit leaves the session.
               PQclear(PQexec(*handle, "CLOSE ALL; COMMIT"));
               EXPECT_STREQ(PQparameterStatus(*handle, "default_transaction_read_only"), "off");
               PQclear(PQexec(*handle, "SET default_transaction_read_only = on"));
               PQclear(PQexec(*handle, "BEGIN"));
             }
             return Error{ErrorCode::storage, "injected"};
           },
       .handle_failure =
           [handle](const Message& /*message*/, const Error& /*error*/) {
             EXPECT_STREQ(PQparameterStatus(*handle, "default_transaction_read_only"), "off");
           }});
  send_message(connection_, 1);
  wait_until([&] { return failure_count_ > 0; });
}

TEST_F(ConsumerProgress, ABacklogOfRejectedMessagesDoesNotDelayAnotherSender) {
  constexpr std::size_t kBacklogCount = 2000;
  constexpr std::size_t kHealthyCount = 150;
  const auto last_rejected_tag = std::make_shared<std::atomic<std::uint64_t>>(0);
  const auto apply = [last_rejected_tag](sql::Transaction& transaction, Messages messages) {
    for (const Message* message : messages) {
      if (message->sender_name() != kSenderName) {
        transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", last_rejected_tag->load());
        continue;
      }
      transaction.reject(*message, 1, "refused");
      *last_rejected_tag = message->tag();
    }
    return Status();
  };
  std::vector<std::uint64_t> tags(kBacklogCount);
  std::iota(tags.begin(), tags.end(), 1);
  queue_batch({.apply = apply, .worker_count = 1, .max_batch_size = 50}, tags);
  const auto get_held_bytes = [this] {
    return consumer_->get_receiver().get_statistics().unconsumed_bytes;
  };
  const std::uint64_t message_bytes = get_held_bytes() / (kBacklogCount + 1);
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(other, {get_private_address()});
  for (std::uint64_t tag = 1; tag <= kHealthyCount; ++tag) {
    send_message(connection, tag);
  }
  wait_until([&] { return get_held_bytes() >= (kBacklogCount + kHealthyCount) * message_bytes; });
  is_blocked_ = false;
  expect_delivered(other, kHealthyCount);
  EXPECT_LT(std::stoul(query_value("SELECT max(tag) FROM ledger")), kBacklogCount);
}

TEST_F(ConsumerProgress, ASingleMessageDoesNotWaitForABatchOfEachBacklog) {
  constexpr std::size_t kBacklogCount = 40;
  constexpr std::size_t kBatchSize = 20;
  queue_batch({.apply = insert_messages, .worker_count = 1, .max_batch_size = kBatchSize}, {});
  const auto get_held_bytes = [this] {
    return consumer_->get_receiver().get_statistics().unconsumed_bytes;
  };
  const std::uint64_t message_bytes = get_held_bytes();
  std::vector<Sender> senders;
  std::size_t held_count = 1;
  for (const std::size_t count : {kBacklogCount, kBacklogCount, kBacklogCount, std::size_t{1}}) {
    const std::string name = fmt::format("sender{}.test", senders.size());
    senders.push_back(open_sender({.credentials = issue_credentials(name)}));
    Connection connection = connect_sender(senders.back(), {get_private_address()});
    for (std::uint64_t tag = 1; tag <= count; ++tag) {
      send_message(connection, tag);
    }
    held_count += count;
    wait_until([&] { return get_held_bytes() >= held_count * message_bytes; });
  }
  // Nothing shows the step to the receiver's queue, so each batch leaves time for it.
  ASSERT_TRUE(backend_.execute_sql(
      "ALTER TABLE ledger ADD position SERIAL, ADD delay TEXT DEFAULT pg_sleep(0.02)::text"));
  std::this_thread::sleep_for(1s);
  is_blocked_ = false;
  expect_delivered(senders.back(), 1);
  EXPECT_LE(
      std::stoul(query_value("SELECT position FROM ledger WHERE sender_name = 'sender3.test'")),
      3 * kBatchSize);
}

TEST_F(ConsumerProgress, TheBacklogOfABlockedWorkerDoesNotStopTheOthers) {
  queue_batch({.receiver = {.memory_budget = 64_MiB}, .apply = insert_messages, .worker_count = 8},
              {1});
  const auto send_backlog = [&](std::uint64_t first_tag, std::uint64_t end_tag,
                                std::uint64_t held_bytes) {
    for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
      send_message(connection_, tag, 60'000);
    }
    wait_until(
        [&] { return consumer_->get_receiver().get_statistics().unconsumed_bytes >= held_bytes; });
  };
  // The receiver admits a sixteenth of its budget for a lagging application. It notices the lag at
  // its first update after half of that is queued, and admits without that limit until then.
  send_backlog(2, 52, 50 * 60'000);
  std::this_thread::sleep_for(500ms);
  send_backlog(52, 200, 4_MiB);
  // Some of these have another worker.
  std::vector<Sender> senders;
  for (int index = 0; index < 4; ++index) {
    const std::string name = fmt::format("sender{}.test", index);
    senders.push_back(open_sender({.credentials = issue_credentials(name)}));
    Connection connection = connect_sender(senders.back(), {get_private_address()});
    send_message(connection, 1);
  }
  wait_until([&] { return query_value("SELECT count(*) FROM ledger") != "0"; });
  EXPECT_TRUE(is_blocked_);
  EXPECT_LT(consumer_->get_receiver().get_statistics().unconsumed_bytes, 8_MiB);
  is_blocked_ = false;
}

TEST_F(ConsumerProgress, AWorkerThatCannotConnectRaisesStorageFailed) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE ROLE aggregator LOGIN; GRANT ALL ON SCHEMA public TO aggregator"));
  backend_.store_options.connection_string += " user=aggregator";
  const auto process_id = std::make_shared<std::atomic<int>>();
  open_consumer({.apply = [process_id](sql::Transaction& transaction, Messages /*messages*/) {
    *process_id = PQbackendPID(static_cast<PGconn*>(*transaction.get_native_handle()));
    return Status();
  }});
  send_message(connection_, 0);
  expect_delivered(sender_, 1);
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE aggregator NOLOGIN"));
  query_value(fmt::format("SELECT pg_terminate_backend({}, 60000)", process_id->load()).c_str());
  send_message(connection_, 1);
  wait_until([&] { return log_.contains("storage_failed"); });
  ASSERT_TRUE(backend_.execute_sql("ALTER ROLE aggregator LOGIN"));
  expect_delivered(sender_, 1);
  wait_until([&] { return log_.contains("storage_recovered"); });
}

TEST_F(ConsumerProgress, TheRetriesOfABlockedMessageWaitOnlyBriefly) {
  backend_.store_options.statement_timeout = 2s;
  open_consumer();
  ASSERT_TRUE(backend_.execute_sql("BEGIN; LOCK TABLE ledger"));
  send_message(connection_, 1);
  wait_until([&] { return log_.contains("due to lock timeout"); });
  ASSERT_TRUE(backend_.execute_sql("COMMIT"));
  expect_delivered(sender_, 1);
}

// A duplicate of the socket hides the end of the connection from the server, as a pooler may.
TEST_F(ConsumerProgress, AWorkerEndsTheTransactionThatItHasAbandoned) {
  const auto duplicate = std::make_shared<std::atomic<int>>(-1);
  open_consumer({.apply = [duplicate](sql::Transaction& transaction, Messages messages) {
    if (*duplicate < 0) {
      const int descriptor =
          PQsocket(static_cast<PGconn*>(require_value(transaction.get_native_handle())));
      *duplicate = ::dup(descriptor);
      const int unconnected = ::socket(AF_UNIX, SOCK_STREAM, 0);
      ::dup2(unconnected, descriptor);
      ::close(unconnected);
    }
    return insert_messages(transaction, messages);
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  ::close(*duplicate);
}

TEST_F(ConsumerProgress, AFailureFarBelowTheTimeoutLeavesTheRetryItsWholeLockWait) {
  backend_.store_options.statement_timeout = kTestTimeout;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) -> Status {
    if (messages.front()->delivery_count() == 1) {
      std::this_thread::sleep_for(700ms);
      return Error{ErrorCode::storage, "injected"};
    }
    transaction.execute("INSERT INTO ledger VALUES (current_setting('lock_timeout'))");
    return {};
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(query_value("SELECT sender_name FROM ledger"), "0");
}

TEST_F(ConsumerProgress, TheServerEndsTheStatementOfAWorkerWhoseConnectionHasClosed) {
  backend_.store_options.statement_timeout = 1h;
  backend_.store_options.takeover_timeout = 1h;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    if (messages.front()->delivery_count() == 1) {
      auto* handle = static_cast<PGconn*>(require_value(transaction.get_native_handle()));
      EXPECT_EQ(PQsendQuery(handle, "SELECT pg_sleep(1000)"), 1);
      ::shutdown(PQsocket(handle), SHUT_RDWR);
    }
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

TEST_F(ConsumerProgress, ACancellationWaitsForASlowApplyWithoutFailing) {
  backend_.store_options.statement_timeout = 2s;
  const auto has_failed = std::make_shared<std::atomic<bool>>(false);
  const auto handle_event = [has_failed](Receiver& /*receiver*/, const Event& event) {
    *has_failed = *has_failed || event.kind == EventKind::storage_failed;
  };
  queue_batch({.apply = insert_messages, .handle_event = handle_event}, {1});
  ASSERT_THAT(sender_.cancel(message_ids_[1]), IsOk());
  // The write outlasts statement_timeout, outside the database.
  std::this_thread::sleep_for(2500ms);
  wait_until([&] { return query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0"; });
  is_blocked_ = false;
  EXPECT_THAT(collect_tags(2, Outcome::delivered), ::testing::Contains(0));
  EXPECT_FALSE(*has_failed);
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(ConsumerProgress, ACancellationBehindASlowApplyDelaysNoOtherSendersWrite) {
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(other, {get_private_address()});
  queue_batch({.receiver = {.io_threads = 1}, .apply = insert_messages}, {1});
  wait_for_event(other, EventKind::connected);
  ASSERT_THAT(sender_.cancel(message_ids_[0]), IsOk());
  wait_until([this] { return is_blocked_message_cancelled_.load(); });
  const SendOptions expired{.tag = 2, .expires_at = std::chrono::system_clock::now() - 1s};
  require_value(connection.send(make_payload(2, 100), expired));
  EXPECT_EQ(collect_completions(other, 1).front().outcome(), Outcome::not_delivered);
  EXPECT_EQ(query_value("SELECT count(*) FROM ledger"), "0");
  EXPECT_EQ(failure_count_, 0);
  is_blocked_ = false;
  expect_delivered(sender_, 2);
}

TEST_F(ConsumerProgress, CloseStartsNoTransactionAfterItsTimeout) {
  const auto call_count = std::make_shared<std::atomic<int>>(0);
  const auto apply = [call_count](sql::Transaction& /*transaction*/, Messages /*messages*/) {
    if (++*call_count == 1) {
      std::this_thread::sleep_for(3s);
    }
    return Error{ErrorCode::storage, "injected"};
  };
  queue_batch({.apply = apply}, {1, 2, 3, 4});
  is_blocked_ = false;
  wait_until([&] { return *call_count > 0; });
  std::ignore = consumer_->close(0s);
  EXPECT_EQ(*call_count, 1);
}

}  // namespace
}  // namespace pullwire
