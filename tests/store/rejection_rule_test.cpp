// Whether `reject` stands after a failed statement is the same with libpq and with a driver.
#include "tests/store/postgres_consumer_fixture.hpp"

namespace pullwire {
namespace {

class RejectionRule : public PostgresConsumerTest {
 protected:
  /// `apply` rejects the tag 1 if `text` fails, and returns no error.
  void send_to_rejecting_consumer(const char* text) {
    open_consumer({.apply = [text](sql::Transaction& transaction, Messages messages) {
      if (!transaction.query(text)) {
        transaction.reject(*messages.front(), 7, "the statement has failed");
      }
      return Status();
    }});
    send_message(connection_, 1);
  }

  /// The same on the native handle, whose errors a TestDriver does not see.
  void send_to_native_consumer(const char* text) {
    open_consumer({.apply = [text](sql::Transaction& transaction, Messages messages) {
      auto* handle = static_cast<PGconn*>(require_value(transaction.get_native_handle()));
      PQclear(PQexec(handle, text));
      if (PQtransactionStatus(handle) == PQTRANS_INERROR) {
        transaction.reject(*messages.front(), 7, "the statement has failed");
      }
      return Status();
    }});
    send_message(connection_, 1);
  }

  void expect_delivery_after(const char* repair) {
    wait_until([&] { return failure_count_ >= 2 || !sender_.poll_completions(0s).empty(); });
    ASSERT_GE(failure_count_, 2);
    run_script(repair);
    EXPECT_EQ(wait_for_outcome(), Outcome::delivered);
  }
};

TEST_P(RejectionRule, ItStandsAfterAViolatedConstraint) {
  send_to_rejecting_consumer("INSERT INTO ledger (tag) VALUES (1000)");
  EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
}

TEST_P(RejectionRule, ItStandsAfterAnErrorThatAValueMayHaveCaused) {
  run_script("CREATE EXTENSION pgcrypto");
  send_to_rejecting_consumer("SELECT pgp_sym_decrypt('no ciphertext', 'secret')");
  EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
}

TEST_P(RejectionRule, ATimeoutOverridesItAlsoAfterAnotherError) {
  run_script("CREATE EXTENSION pgcrypto");
  backend_.store_options.statement_timeout = 2s;
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    const Message& message = *messages.front();
    // The server reports no error before the consumer gives up.
    transaction.execute("SET LOCAL statement_timeout = 0");
    if (!transaction.query(message.tag() == 1 ? "SELECT pgp_sym_decrypt('no ciphertext', $1::text)"
                                              : "SELECT pg_sleep($1)::text",
                           message.delivery_count() == 1 ? 60 : 0)) {
      transaction.reject(message, 7, "the statement has failed");
    }
    return Status();
  }});
  send_message(connection_, 1);
  EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
  send_message(connection_, 2);
  EXPECT_EQ(wait_for_outcome(), Outcome::delivered);
}

TEST_P(RejectionRule, AMissingTableOverridesIt) {
  send_to_rejecting_consumer("INSERT INTO entries VALUES (1)");
  expect_delivery_after("CREATE TABLE entries (tag BIGINT)");
}

TEST_P(RejectionRule, AMissingTableOnTheNativeHandleOverridesIt) {
  send_to_native_consumer("INSERT INTO entries VALUES (1)");
  expect_delivery_after("CREATE TABLE entries (tag BIGINT)");
}

TEST_P(RejectionRule, ASequenceThatRepeatsKeysOverridesIt) {
  run_script(
      "CREATE TABLE entries (id SERIAL PRIMARY KEY); INSERT INTO entries VALUES (1), (2), (3)");
  send_to_rejecting_consumer("INSERT INTO entries DEFAULT VALUES");
  EXPECT_EQ(wait_for_outcome(), Outcome::delivered);
}

INSTANTIATE_TEST_SUITE_P(Drivers, RejectionRule, list_driver_styles(), name_driver_style);

class NativeRejectionRule : public RejectionRule {};

TEST_P(NativeRejectionRule, ItStandsAfterAViolatedConstraintOnTheHandleOfLibpq) {
  send_to_native_consumer("INSERT INTO ledger (tag) VALUES (1000)");
  EXPECT_EQ(wait_for_outcome(), Outcome::rejected);
}

INSTANTIATE_TEST_SUITE_P(Drivers, NativeRejectionRule, ::testing::Values(std::nullopt),
                         name_driver_style);

using SqliteRejectionRule = ConsumerTest<SqliteBackend>;

TEST_F(SqliteRejectionRule, AMissingTableOnTheNativeHandleOverridesIt) {
  open_consumer({.apply = [](sql::Transaction& transaction, Messages messages) {
    auto* handle = static_cast<sqlite3*>(require_value(transaction.get_native_handle()));
    const char* text = messages.front()->delivery_count() == 1 ? "DELETE FROM absent" : "SELECT 1";
    if (sqlite3_exec(handle, text, nullptr, nullptr, nullptr) != SQLITE_OK) {
      transaction.reject(*messages.front(), 7, "the statement has failed");
    }
    return Status();
  }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
}

/// A parameter whose copy finds no memory.
struct OversizedText {
  // NOLINTNEXTLINE(google-explicit-constructor): `make_value` needs an implicit conversion.
  operator std::string_view() const { throw std::bad_alloc(); }
};

using AllocationRule = ConsumerTest<SqliteBackend>;

TEST_F(AllocationRule, AParameterThatFindsNoMemoryRejectsNothing) {
  open_consumer({.receiver = {.max_delivery_count = 1},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   if (messages.front()->delivery_count() == 1) {
                     transaction.execute("SELECT $1", OversizedText());
                   }
                   return Status();
                 }});
  send_message(connection_, 1);
  expect_delivered(sender_, 1);
  EXPECT_EQ(failure_count_, 1);
}

}  // namespace
}  // namespace pullwire
