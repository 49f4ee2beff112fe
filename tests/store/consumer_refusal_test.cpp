// Which failed statements count toward max_delivery_count: a bad message's, and not a database's.
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint32_t kMaxDeliveryCount = 3;
/// The ledger's constraint refuses this tag.
constexpr std::uint64_t kBadTag = 1000;

template <typename Backend>
class ConsumerRefusal : public ConsumerTest<Backend> {
 protected:
  void execute_sql(const std::string& text) {
    ASSERT_TRUE(this->backend_.execute_sql(text.c_str())) << text;
  }

  /// Each message runs `statement`, whose parameter is its tag.
  void open_with_statement(const std::string& statement,
                           std::uint32_t max_delivery_count = kMaxDeliveryCount) {
    this->open_consumer({.receiver = {.max_delivery_count = max_delivery_count},
                         .apply = [statement](sql::Transaction& transaction, Messages messages) {
                           for (const Message* message : messages) {
                             transaction.execute(statement, message->tag());
                           }
                           return Status();
                         }});
  }

  void send_tags(const std::vector<std::uint64_t>& tags) {
    for (const std::uint64_t tag : tags) {
      send_message(this->connection_, tag);
    }
  }

  /// Returns once there were enough failures to reject each of `head_count` messages twice.
  void expect_retries_without_outcome(int head_count = 1) {
    wait_until([&] {
      return this->failure_count_ >= 2 * head_count * int{kMaxDeliveryCount} ||
             this->sender_.flush(0s);
    });
    EXPECT_THAT(this->sender_.poll_completions(0s), IsEmpty());
  }

  /// The insertion of a row into `entries` fails until `accounts` has the row 1.
  void create_unfilled_reference_table(const std::string& constraint_options = "") {
    execute_sql(
        "CREATE TABLE accounts (id BIGINT PRIMARY KEY);"
        "CREATE TABLE entries (tag BIGINT, account BIGINT DEFAULT 1 REFERENCES accounts " +
        constraint_options + ")");
  }
};

using Backends = ::testing::Types<SqliteBackend, PostgresBackend, DatabaseSqlBackend>;
TYPED_TEST_SUITE(ConsumerRefusal, Backends, );

constexpr const char* kInsertEntry = "INSERT INTO entries (tag) VALUES ($1)";

TYPED_TEST(ConsumerRefusal, AConstraintThatRefusesEveryMessageRejectsNone) {
  this->execute_sql("CREATE TABLE entries (tag BIGINT, region TEXT NOT NULL)");
  this->send_tags({1, 2, 3});
  this->open_with_statement(kInsertEntry);
  this->expect_retries_without_outcome();
  this->execute_sql("BEGIN; DROP TABLE entries; CREATE TABLE entries (tag BIGINT); COMMIT");
  expect_delivered(this->sender_, 3);
  EXPECT_EQ(this->query_value("SELECT sum(tag) FROM entries"), "6");
}

TYPED_TEST(ConsumerRefusal, ADeferredConstraintThatRefusesEveryMessageRejectsNone) {
  this->create_unfilled_reference_table("DEFERRABLE INITIALLY DEFERRED");
  this->send_tags({1, 2, 3});
  this->open_with_statement(kInsertEntry);
  this->expect_retries_without_outcome();
  this->execute_sql("INSERT INTO accounts VALUES (1)");
  expect_delivered(this->sender_, 3);
}

TYPED_TEST(ConsumerRefusal, SingleMessagesOfSeveralSendersShowThatTheDatabaseRefusesAll) {
  constexpr int kSenderCount = 6;
  this->create_unfilled_reference_table();
  this->open_with_statement(kInsertEntry);
  std::vector<Sender> senders;
  std::vector<Connection> connections;
  for (int index = 0; index < kSenderCount; ++index) {
    senders.push_back(open_sender({.credentials = issue_credentials(fmt::format("gw{}", index))}));
    connections.push_back(connect_sender(senders.back(), {get_private_address()}));
    wait_for_event(senders.back(), EventKind::connected);
  }
  for (Connection& connection : connections) {
    send_message(connection, 1);
  }
  const auto has_outcome = [](Sender& sender) { return static_cast<bool>(sender.flush(0s)); };
  wait_until([&] {
    return this->failure_count_ >= 2 * kSenderCount * int{kMaxDeliveryCount} ||
           std::ranges::any_of(senders, has_outcome);
  });
  this->execute_sql("INSERT INTO accounts VALUES (1)");
  for (Sender& sender : senders) {
    expect_delivered(sender, 1);
  }
}

TYPED_TEST(ConsumerRefusal, EachLoneBadMessageIsRejectedAfterMaxDeliveryCountAttempts) {
  this->open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount}});
  for (int count = 1; count <= 2; ++count) {
    this->send_tags({kBadTag});
    EXPECT_THAT(this->collect_tags(1, Outcome::rejected), ElementsAre(kBadTag));
    EXPECT_EQ(this->failure_count_, count * int{kMaxDeliveryCount});
    this->send_tags({1});
    expect_delivered(this->sender_, 1);
  }
}

TYPED_TEST(ConsumerRefusal, ALoneBadMessageIsRejectedAfterAnotherOne) {
  this->open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount}});
  for (int count = 1; count <= 2; ++count) {
    this->send_tags({kBadTag});
    EXPECT_THAT(this->collect_tags(1, Outcome::rejected), ElementsAre(kBadTag));
  }
}

TYPED_TEST(ConsumerRefusal, AMessageThatArrivesAfterTheLastAttemptOfALoneOneRevealsAFault) {
  this->create_unfilled_reference_table();
  this->open_with_statement(kInsertEntry);
  this->send_tags({1});
  wait_until([&] { return this->failure_count_ >= int{kMaxDeliveryCount}; });
  // This exceeds the wait after each earlier attempt.
  ASSERT_FALSE(this->sender_.flush(300ms));
  this->send_tags({2});
  this->expect_retries_without_outcome();
  this->execute_sql("INSERT INTO accounts VALUES (1)");
  expect_delivered(this->sender_, 2);
}

TYPED_TEST(ConsumerRefusal, AFaultStopsRejectingMessagesThatArriveOneAtATime) {
  constexpr std::uint64_t kMaxRejectionCount = 5;
  this->create_unfilled_reference_table();
  this->open_with_statement(kInsertEntry);
  std::uint64_t tag = 0;
  // Each message is rejected, until one has more failures than could count.
  do {
    ASSERT_LE(++tag, kMaxRejectionCount);
    const int failure_limit = this->failure_count_ + int{kMaxDeliveryCount};
    this->send_tags({tag});
    wait_until([&] { return this->failure_count_ > failure_limit || this->sender_.flush(0s); });
  } while (this->sender_.flush(0s) && !this->collect_tags(1, Outcome::rejected).empty());
  this->send_tags({tag + 1});
  this->execute_sql("INSERT INTO accounts VALUES (1)");
  EXPECT_THAT(this->collect_tags(2, Outcome::delivered), ElementsAre(tag, tag + 1));
}

TYPED_TEST(ConsumerRefusal, AValidMessageBehindBadOnesGetsThemRejectedAndCommitsOnceInOrder) {
  this->send_tags({kBadTag, kBadTag, 1, kBadTag, kBadTag, 2, kBadTag});
  this->open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount}});
  EXPECT_THAT(this->collect_tags(7, Outcome::delivered), ElementsAre(1, 2));
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger"), "2");
  EXPECT_EQ(this->query_value("SELECT count(*) FROM ledger WHERE tag = row_index + 1"), "2");
}

TYPED_TEST(ConsumerRefusal, BadMessagesWaitUntilTheDatabaseAcceptsOneMessageOfAnotherSender) {
  this->send_tags({kBadTag, kBadTag});
  this->open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount}});
  this->expect_retries_without_outcome();
  Sender other = open_sender({.credentials = issue_credentials("other.test")});
  Connection connection = connect_sender(other, {get_private_address()});
  send_message(connection, 1);
  expect_delivered(other, 1);
  EXPECT_THAT(this->collect_tags(2, Outcome::delivered), IsEmpty());
}

TYPED_TEST(ConsumerRefusal, AnErrorOfApplyItselfCountsAlthoughEveryMessageGetsIt) {
  this->send_tags({1, 2, 3});
  this->open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount},
                       .apply = [](sql::Transaction& /*transaction*/, Messages /*messages*/) {
                         return Status(Error{ErrorCode::invalid_argument, "malformed payload"});
                       }});
  EXPECT_THAT(this->collect_tags(3, Outcome::rejected), ElementsAre(1, 2, 3));
}

/// The error alone must decide these cases, because each has one message at a time.
/// The parameter is whether the consumer has a driver.
class PostgresRefusal : public ConsumerRefusal<OptionalDriverBackend>,
                        public ::testing::WithParamInterface<bool> {
 protected:
  PostgresRefusal() {
    backend_.driver_style = GetParam() ? std::optional(DriverStyle::jdbc) : std::nullopt;
  }

  void expect_delivery_after_repair(const std::string& repair) {
    open_with_statement(kInsertEntry, 1);
    send_tags({1});
    expect_retries_without_outcome();
    execute_sql(repair);
    expect_delivered(sender_, 1);
  }

  void expect_rejection_after_valid_message(std::uint64_t bad_tag) {
    open_with_statement(kInsertEntry);
    send_tags({1});
    expect_delivered(sender_, 1);
    send_tags({bad_tag});
    EXPECT_THAT(collect_tags(1, Outcome::rejected), ElementsAre(bad_tag));
  }
};

TEST_P(PostgresRefusal, ASequenceThatOverflowsItsColumnRejectsNothing) {
  execute_sql(R"(CREATE SEQUENCE ids START 2147483648;
                 CREATE TABLE entries (tag BIGINT, id INTEGER DEFAULT nextval('ids')))");
  expect_delivery_after_repair("ALTER TABLE entries ALTER id TYPE BIGINT");
}

TEST_P(PostgresRefusal, AValueThatOverflowsItsColumnIsRejectedBesideALargeSequence) {
  execute_sql(R"(CREATE SEQUENCE ids START 2147483648;
                 CREATE TABLE entries (id BIGINT DEFAULT nextval('ids'), tag INTEGER))");
  expect_rejection_after_valid_message(std::uint64_t{1} << 40U);
}

TEST_P(PostgresRefusal, AValueThatOverflowsItsColumnIsRejectedAfterALargeKeyWasDrawn) {
  execute_sql(R"(
    CREATE TABLE entries (id BIGINT GENERATED ALWAYS AS IDENTITY (START 2147483648), tag BIGINT);
    CREATE TABLE amounts (amount INTEGER);
    CREATE FUNCTION copy_tag() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO amounts VALUES (NEW.tag); RETURN NULL; END';
    CREATE TRIGGER copy_tag AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION copy_tag())");
  open_with_statement(kInsertEntry);
  send_tags({std::uint64_t{1} << 40U});
  expect_retries_without_outcome();
  send_tags({1});
  EXPECT_THAT(collect_tags(2, Outcome::delivered), ElementsAre(1));
}

TEST_P(PostgresRefusal, AKeyThatOverflowsAReferringColumnRejectsNothingWhileOthersCommit) {
  execute_sql(R"(
    CREATE TABLE entries (id BIGSERIAL PRIMARY KEY, tag BIGINT);
    ALTER SEQUENCE entries_id_seq RESTART 2147483648;
    CREATE TABLE notes (entry_id INTEGER REFERENCES entries))");
  open_with_statement(R"(
    WITH entry AS (INSERT INTO entries (tag) VALUES ($1) RETURNING *)
    INSERT INTO notes SELECT id FROM entry WHERE tag = 1)");
  send_tags({1, 2});
  expect_retries_without_outcome();
  execute_sql("ALTER TABLE notes ALTER entry_id TYPE BIGINT");
  expect_delivered(sender_, 2);
}

// Logical replication copies no sequence.
TEST_P(PostgresRefusal, ASequenceThatRepeatsAKeyRejectsNothing) {
  execute_sql(R"(CREATE TABLE entries (id SERIAL PRIMARY KEY, tag BIGINT);
                 INSERT INTO entries SELECT generate_series(1, 1000))");
  expect_delivery_after_repair("ALTER SEQUENCE entries_id_seq RESTART 2000");
}

TEST_P(PostgresRefusal, AnIdentityColumnOfAPartitionedTableThatRepeatsAKeyRejectsNothing) {
  execute_sql(R"(
    CREATE TABLE entries (id BIGINT GENERATED BY DEFAULT AS IDENTITY, tag BIGINT,
                          PRIMARY KEY (id, tag)) PARTITION BY RANGE (tag);
    CREATE TABLE all_entries PARTITION OF entries DEFAULT;
    INSERT INTO entries SELECT generate_series(1, 1000), 1)");
  expect_delivery_after_repair("ALTER TABLE entries ALTER id RESTART 2000");
}

TEST_P(PostgresRefusal, ARepeatedKeyOfTheMessageIsRejectedBesideASequence) {
  execute_sql(
      "CREATE TABLE entries (id SERIAL PRIMARY KEY, tag BIGINT, UNIQUE (tag) INCLUDE (id))");
  expect_rejection_after_valid_message(1);
}

TEST_P(PostgresRefusal, ARepeatedKeyOfTheMessageIsRejectedInAColumnThatHasASequence) {
  execute_sql("CREATE TABLE entries (id SERIAL, tag BIGSERIAL PRIMARY KEY)");
  expect_rejection_after_valid_message(1);
}

/// The consumer's role may not read the sequences, and each message draws from one of them.
class UnprivilegedRefusal : public PostgresRefusal {
 protected:
  void create_tables(const std::string& entry_columns) {
    execute_sql("CREATE TABLE entries (" + entry_columns + R"();
      CREATE TABLE notes (id BIGINT GENERATED ALWAYS AS IDENTITY);
      CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO notes DEFAULT VALUES; RETURN NEW; END';
      CREATE TRIGGER add_note BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_note();
      CREATE ROLE clerk;
      GRANT ALL ON SCHEMA public TO clerk;
      GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
      ALTER ROLE CURRENT_USER SET role = clerk)");
  }

  void create_lagging_sequence() {
    create_tables("id BIGINT GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, tag BIGINT");
    execute_sql("INSERT INTO entries SELECT generate_series(1, 1000)");
  }
};

TEST_P(UnprivilegedRefusal, ARepeatedKeyOfTheMessageIsRejectedInAnIdentityColumn) {
  create_tables("tag BIGINT GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY");
  expect_rejection_after_valid_message(1);
}

TEST_P(UnprivilegedRefusal, ASequenceThatRepeatsAKeyRejectsNothing) {
  create_lagging_sequence();
  expect_delivery_after_repair("ALTER TABLE entries ALTER id RESTART 2000");
}

TEST_P(UnprivilegedRefusal, ASequenceThatRepeatsAnUnreadableKeyRejectsNothing) {
  create_lagging_sequence();
  execute_sql("REVOKE SELECT ON entries FROM clerk");
  expect_delivery_after_repair("ALTER TABLE entries ALTER id RESTART 2000");
}

TEST_P(PostgresRefusal, ARepeatedKeyOfTheMessageIsRejectedAfterAKeyWasDrawnForThatColumn) {
  execute_sql("CREATE TABLE entries (tag BIGSERIAL PRIMARY KEY); INSERT INTO entries VALUES (999)");
  open_with_statement("INSERT INTO entries VALUES (DEFAULT), ($1)");
  send_tags({999});
  EXPECT_THAT(collect_tags(1, Outcome::rejected), ElementsAre(999));
}

TEST_P(PostgresRefusal, AMessageThatViolatesADeferredConstraintIsRejected) {
  execute_sql("CREATE TABLE entries (tag BIGINT UNIQUE DEFERRABLE INITIALLY DEFERRED)");
  expect_rejection_after_valid_message(1);
}

TEST_P(PostgresRefusal, ALimitOfTheServerRejectsNothing) {
  execute_sql(R"(
    CREATE FUNCTION exceed_limit() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN RAISE program_limit_exceeded; END';
    CREATE TABLE entries (tag BIGINT, id INTEGER DEFAULT exceed_limit()))");
  expect_delivery_after_repair("ALTER TABLE entries DROP id");
}

TEST_P(PostgresRefusal, AValueThatIsTooLargeForAnIndexIsRejected) {
  execute_sql(R"(
    CREATE FUNCTION make_text(block_count BIGINT) RETURNS text IMMUTABLE
      RETURN (SELECT string_agg(md5(n::text), '') FROM generate_series(1, block_count) AS n);
    CREATE TABLE entries (tag BIGINT);
    CREATE INDEX ON entries (make_text(tag)))");
  expect_rejection_after_valid_message(200);
}

TEST_P(PostgresRefusal, ARowThatASecurityPolicyRefusesIsRejectedButNotWhileThereIsNoPolicy) {
  execute_sql(R"(CREATE TABLE entries (tag BIGINT); ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
                 CREATE ROLE tenant; GRANT INSERT ON entries TO tenant)");
  send_tags({1, 2, 3});
  open_consumer({.receiver = {.max_delivery_count = kMaxDeliveryCount},
                 .apply = [](sql::Transaction& transaction, Messages messages) {
                   transaction.execute("SET LOCAL ROLE tenant");
                   for (const Message* message : messages) {
                     transaction.execute(kInsertEntry, message->tag());
                   }
                   return Status();
                 }});
  expect_retries_without_outcome();
  execute_sql("CREATE POLICY tags ON entries WITH CHECK (tag <> 2)");
  EXPECT_THAT(collect_tags(3, Outcome::rejected), ElementsAre(2));
}

INSTANTIATE_TEST_SUITE_P(HasDriver, PostgresRefusal, ::testing::Bool());
INSTANTIATE_TEST_SUITE_P(HasDriver, UnprivilegedRefusal, ::testing::Bool());

}  // namespace
}  // namespace pullwire
