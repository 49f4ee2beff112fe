// `Transaction::insert_row` has the effects of `execute`, with fewer statements.
#include <numeric>

#include "stores/insert_joiner.hpp"
#include "tests/store/consumer_fixture.hpp"

namespace pullwire {
namespace {

constexpr const char* kInsertParent = "INSERT INTO parents VALUES ($1)";
constexpr const char* kInsertChild = "INSERT INTO children VALUES ($1)";

TEST(InsertStatementTest, OnlyTheParametersOfTheExpressionsAreReplaced) {
  const auto statement = sql::InsertStatement::parse(
      R"x(insert into Books."Values" (a, "b)") Values($2::numeric, 'it''s $1)', CAST($1 AS char(2)) || (a$1), $3)
          ON CONFLICT (a) DO NOTHING;)x");
  ASSERT_TRUE(statement);
  EXPECT_EQ(statement->get_parameter_count(), 3U);
  EXPECT_EQ(statement->format_array_statement({false, true, true}),
            R"x(insert into Books."Values" (a, "b)")  SELECT  pullwire_2 ::numeric, 'it''s $1)', )x"
            "CAST( NULL  AS char(2)) || (a$1),  pullwire_3  FROM (SELECT pg_catalog.unnest($1) AS "
            "pullwire_2, "
            "pg_catalog.unnest($2) AS pullwire_3) AS pullwire_values \n"
            "          ON CONFLICT (a) DO NOTHING;");
}

TEST(InsertStatementTest, OtherFormsAreDeclined) {
  for (const char* text : {"",
                           "INSERT INTO",
                           "INSERT INTO t VALUES ($1",
                           "INSERT INTO t VALUES ('a)",
                           "UPDATE t SET a = $1",
                           "INSERT INTO t SELECT $1",
                           "INSERT INTO t (SELECT 1) UNION VALUES ($1)",
                           "INSERT INTO t VALUES ($1), ($2)",
                           "INSERT INTO t VALUES ($1) RETURNING a",
                           "INSERT INTO t VALUES ($1, DEFAULT)",
                           "INSERT INTO t VALUES ($1, (SELECT count(*) FROM t))",
                           "INSERT INTO t VALUES ($1) ON CONFLICT (a) DO UPDATE SET b = 1",
                           "INSERT INTO t VALUES ($1) ON CONFLICT (a) WHERE b = $1 DO NOTHING",
                           "INSERT INTO t VALUES ($1, $$ $2 $$)",
                           "INSERT INTO t VALUES ($1, $tag$ $2 $tag$)",
                           "INSERT INTO t VALUES ($1, E'\\' $2 \\'')",
                           "INSERT INTO t VALUES ($1 /* $2 */)",
                           "INSERT INTO t VALUES ($1 -- $2\n)",
                           "INSERT INTO t VALUES ($1, lastval())",
                           "INSERT INTO t VALUES ($1, books.now())",
                           "INSERT INTO t VALUES ($1, \"Next\" (1))",
                           "INSERT INTO t VALUES ($1 + 1)",
                           "INSERT INTO t VALUES (1 + $1)",
                           "INSERT INTO t VALUES (CAST(1 + $1 AS int))",
                           "INSERT INTO t VALUES (coalesce($1, 1))",
                           "INSERT INTO t VALUES (ARRAY[1, $1, 2])",
                           "INSERT INTO t VALUES ($1, ($2::numeric, $3::text))",
                           "INSERT INTO t VALUES ($0)",
                           "INSERT INTO t VALUES ($99999999999999999999999)"}) {
    EXPECT_FALSE(sql::InsertStatement::parse(text)) << text;
  }
}

/// Returns the first letter of each statement's table, and its number of rows.
std::string join_rows(const std::vector<std::pair<std::string, sql::Value>>& calls) {
  std::string result;
  const auto queue_statement = [&](const sql::Statement& statement) {
    if (!statement.is_probe) {
      result += statement.text.at(std::string_view("INSERT INTO ").size());
      result += std::to_string(std::max<std::size_t>(statement.batch.size(), 1));
    }
  };
  const std::string probe = "SELECT";
  sql::InsertJoiner joiner(
      queue_statement, [&](const std::string& /*table_name*/) { return &probe; }, true);
  for (const auto& [text, value] : calls) {
    joiner.add_row(text, {value});
  }
  joiner.flush_rows();
  return result;
}

TEST(InsertJoinerTest, OnlyConsecutiveRowsAreJoined) {
  const std::vector<std::pair<std::string, sql::Value>> calls{{kInsertParent, 1.0},
                                                              {kInsertChild, 1.0},
                                                              {kInsertChild, 1.0},
                                                              {kInsertParent, 1.0},
                                                              {kInsertChild, 1.0}};
  EXPECT_EQ(join_rows(calls), "p1c2p1c1");
}

TEST(InsertJoinerTest, AnotherTextOrTypeKeepsTheOrderOfATable) {
  const std::string other_text = "INSERT INTO public.PARENTS (id) VALUES ($1)";
  EXPECT_EQ(join_rows({{kInsertParent, 1.0}, {other_text, 1.0}, {kInsertParent, 1.0}}), "p1p1p1");
  EXPECT_EQ(join_rows({{kInsertParent, {}}, {kInsertParent, 1.0}, {kInsertParent, "a"}}), "p2p1");
}

TEST(InsertJoinerTest, LargeRowsBeginAnotherStatement) {
  const std::string value(40_KiB, 'x');
  EXPECT_EQ(join_rows({{kInsertChild, value}, {kInsertChild, value}, {kInsertChild, "a"}}), "c1c2");
}

template <typename Backend>
class JoinedInsertTest : public ConsumerTest<Backend> {
 protected:
  /// Applies the messages with the tags 1 to `count` in one batch.
  void apply_batch(std::size_t count,
                   const std::function<void(sql::Transaction&, std::uint64_t tag)>& apply_message) {
    std::vector<std::uint64_t> tags(count);
    std::iota(tags.begin(), tags.end(), 1);
    const auto apply = [apply_message](sql::Transaction& transaction, Messages messages) {
      for (const Message* message : messages) {
        apply_message(transaction, message->tag());
      }
      return Status();
    };
    this->queue_batch({.receiver = {.max_delivery_count = 2}, .apply = apply}, tags);
    this->is_blocked_ = false;
  }
};

using Backends = ::testing::Types<SqliteBackend, PostgresBackend>;
TYPED_TEST_SUITE(JoinedInsertTest, Backends, );

TYPED_TEST(JoinedInsertTest, EveryValueIsStoredAsByExecute) {
  for (const std::string table : {"joined", "plain"}) {
    ASSERT_TRUE(this->backend_.execute_sql(
        ("CREATE TABLE " + table +
         " (tag BIGINT, a BIGINT, b DOUBLE PRECISION, c TEXT, d BYTEA, e DATE, f NUMERIC, g TEXT)")
            .c_str()));
  }
  const auto make_values = [](std::uint64_t tag) {
    const std::array<sql::Value, 3> integers{INT64_MIN, {}, INT64_MAX};
    const std::array<std::optional<double>, 4> numbers{-0.5, std::nullopt, 1e300, 0};
    const std::array<std::optional<std::string>, 5> texts{
        "", std::nullopt, "NULL", "{\"a\",\\} $1 \u20ac", "'); DROP TABLE plain; --"};
    const std::array<sql::Value, 3> blobs{sql::Blob{}, sql::Blob{std::string("\0\xff", 2)}, {}};
    const sql::Value amount = tag > 20 ? sql::Value(0.25) : sql::make_value(tag);
    return sql::make_row(tag, integers.at(tag % 3), numbers.at(tag % 4), texts.at(tag % 5),
                         blobs.at(tag % 3), std::nullopt, amount);
  };
  this->apply_batch(1, [make_values](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    const std::string values = " VALUES ($1, $2, $3, $4, $5, $6, $7, '$1')";
    for (std::uint64_t tag = 0; tag < 24; ++tag) {
      transaction.queue_insert("INSERT INTO joined" + values, make_values(tag));
    }
    for (std::uint64_t tag = 0; tag < 24; ++tag) {
      transaction.queue_statement("INSERT INTO plain" + values, make_values(tag));
    }
  });
  expect_delivered(this->sender_, 2);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM joined"), "24");
  EXPECT_EQ(
      this->query_value(
          "SELECT count(*) FROM (SELECT * FROM joined INTERSECT SELECT * FROM plain) AS equal"),
      "24");
}

TYPED_TEST(JoinedInsertTest, ABadRowRejectsOnlyItsOwnMessage) {
  this->apply_batch(20, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row("INSERT INTO ledger (tag) VALUES ($1)", tag);
    transaction.insert_row("INSERT INTO ledger (tag) VALUES ($1)", tag == 7 ? 1000 : 0);
  });
  EXPECT_THAT(this->collect_tags(21, Outcome::rejected), ::testing::ElementsAre(7));
  EXPECT_EQ(this->query_value("SELECT count(*) || ' ' || sum(tag) FROM ledger"), "38 203");
}

TYPED_TEST(JoinedInsertTest, OtherStatementsSeeTheEarlierRows) {
  this->apply_batch(10, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row("INSERT INTO ledger (tag) VALUES ($1)", tag);
    if (tag == 3) {
      transaction.execute("UPDATE ledger SET row_index = 1");
    } else if (tag == 6) {
      transaction.insert_row("INSERT INTO ledger VALUES ('', $1, (SELECT count(*) FROM ledger))",
                             0);
    } else if (tag == 9) {
      EXPECT_EQ(require_value(transaction.query("SELECT count(*) FROM ledger")).at(0),
                sql::make_row(10));
    }
  });
  expect_delivered(this->sender_, 11);
  EXPECT_EQ(this->query_value("SELECT sum(row_index) FROM ledger"), "9");
}

TYPED_TEST(JoinedInsertTest, AChildBeforeTheFirstParentRejectsNothing) {
  ASSERT_TRUE(this->backend_.execute_sql(
      "CREATE TABLE parents (id BIGINT PRIMARY KEY); INSERT INTO parents VALUES (0);"
      "CREATE TABLE children (id BIGINT REFERENCES parents)"));
  this->apply_batch(4, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row(kInsertChild, 0);
    transaction.insert_row(kInsertParent, tag);
    transaction.insert_row(kInsertChild, tag);
  });
  expect_delivered(this->sender_, 5);
  EXPECT_EQ(this->failure_count_, 0);
  EXPECT_EQ(this->query_value("SELECT count(*) FROM children"), "8");
}

using PostgresJoinedInsertTest = JoinedInsertTest<PostgresBackend>;

TEST_F(PostgresJoinedInsertTest, ABatchTakesOneStatementAndKeepsItsOrder) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE entries (position SERIAL, tag BIGINT UNIQUE, amount NUMERIC, note JSONB)"));
  apply_batch(1, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    for (const int tag : {5, 3, 5, 9, 1}) {
      transaction.insert_row(
          "INSERT INTO entries (tag, amount, note) VALUES ($1, $2::numeric / 2, $3::jsonb) ON "
          "CONFLICT DO NOTHING",
          tag, "0.1", "{}");
    }
  });
  expect_delivered(sender_, 2);
  EXPECT_EQ(query_value("SELECT string_agg(tag::text, '' ORDER BY position) FROM entries"), "5391");
  EXPECT_EQ(query_value("SELECT count(DISTINCT cmin::text) FROM entries WHERE amount = 0.05"), "1");
}

TEST_F(PostgresJoinedInsertTest, ARuleRunsForEachRow) {
  ASSERT_TRUE(backend_.execute_sql(R"(
      CREATE TABLE totals AS SELECT 0::bigint AS total;
      CREATE TABLE also_entries (tag BIGINT);
      CREATE RULE add_tag AS ON INSERT TO also_entries DO UPDATE totals SET total = total + NEW.tag;
      CREATE VIEW "Entry view" AS TABLE also_entries;
      CREATE TABLE instead_entries (tag BIGINT);
      CREATE RULE add_tag AS ON INSERT TO instead_entries
        DO INSTEAD UPDATE totals SET total = total + NEW.tag)"));
  apply_batch(1, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    for (const std::string table : {"also_entries", R"(public."Entry view")", "instead_entries"}) {
      for (const int tag : {1, 2, 3}) {
        transaction.insert_row("INSERT INTO " + table + " (tag) VALUES ($1)", tag);
      }
    }
  });
  expect_delivered(sender_, 2);
  EXPECT_EQ(query_value("SELECT total FROM totals"), "18");
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(PostgresJoinedInsertTest, ARuleOfAnUpdatableViewRunsForEachRow) {
  ASSERT_TRUE(backend_.execute_sql(R"(
      CREATE TABLE totals AS SELECT 0::bigint AS total;
      CREATE TABLE entries (tag BIGINT);
      CREATE VIEW entry_view AS TABLE entries;
      CREATE RULE add_tag AS ON INSERT TO entry_view
        DO UPDATE totals SET total = total + NEW.tag)"));
  apply_batch(3, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    transaction.insert_row("INSERT INTO entry_view VALUES ($1)", 1);
  });
  expect_delivered(sender_, 4);
  EXPECT_EQ(query_value("SELECT total FROM totals"), "3");
}

TEST_F(PostgresJoinedInsertTest, TheConditionOfARuleWithoutAnActionSeesTheEarlierRows) {
  ASSERT_TRUE(backend_.execute_sql(R"(
      CREATE TABLE entries (tag BIGINT);
      CREATE RULE skip_duplicate AS ON INSERT TO entries
        WHERE EXISTS (SELECT FROM entries WHERE tag = NEW.tag) DO INSTEAD NOTHING)"));
  apply_batch(3, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    transaction.insert_row("INSERT INTO entries VALUES ($1)", 1);
  });
  expect_delivered(sender_, 4);
  EXPECT_EQ(query_value("SELECT count(*) FROM entries"), "1");
}

TEST_F(PostgresJoinedInsertTest, ARuleRunsForEachRowAfterAChangeOfTheSearchPath) {
  ASSERT_TRUE(backend_.execute_sql(R"(
      CREATE TABLE totals AS SELECT 0::bigint AS total;
      CREATE TABLE entries (tag BIGINT);
      CREATE SCHEMA tenant;
      CREATE TABLE tenant.entries (tag BIGINT);
      CREATE RULE add_tag AS ON INSERT TO tenant.entries
        DO UPDATE totals SET total = total + NEW.tag)"));
  apply_batch(1, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    for (const std::string schema : {"tenant", "public"}) {
      for (const int tag : {1, 2, 3}) {
        transaction.insert_row("INSERT INTO entries VALUES ($1)", tag);
      }
      transaction.execute("SET LOCAL search_path = " + schema);
    }
  });
  expect_delivered(sender_, 2);
  EXPECT_EQ(query_value("SELECT total FROM totals"), "6");
}

/// Its statements create a table `entries`, whose `line` must be the number of rows before it.
class LineNumberTest : public PostgresJoinedInsertTest,
                       public ::testing::WithParamInterface<const char*> {
 protected:
  LineNumberTest() {
    EXPECT_TRUE(backend_.execute_sql(R"(
        CREATE FUNCTION count_entries() RETURNS BIGINT STABLE LANGUAGE plpgsql AS
          'BEGIN RETURN (SELECT count(*) FROM entries); END';
        CREATE FUNCTION set_line() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE entries SET line = count_entries() - 1 WHERE line IS NULL; RETURN NULL; END')"));
  }

  static void insert_entries(sql::Transaction& transaction, std::uint64_t tag) {
    for (int index = 0; index < 3; ++index) {
      transaction.insert_row("INSERT INTO entries (tag) VALUES ($1)", 10 * tag + index);
    }
  }

  void open_inserting_consumer() {
    open_consumer({.receiver = {.max_delivery_count = 1},
                   .apply = [](sql::Transaction& transaction, Messages messages) {
                     insert_entries(transaction, messages.front()->tag());
                     return Status();
                   }});
  }

  void expect_consecutive_lines() {
    send_message(connection_, 9);
    expect_delivered(sender_, 1);
    EXPECT_EQ(query_value("SELECT string_agg(line::text, '' ORDER BY tag) FROM entries"), "012");
    EXPECT_EQ(failure_count_, 0);
  }
};

TEST_P(LineNumberTest, EachRowSeesOnlyTheEarlierOnes) {
  ASSERT_TRUE(backend_.execute_sql(GetParam()));
  open_inserting_consumer();
  expect_consecutive_lines();
}

INSTANTIATE_TEST_SUITE_P(
    Tables, LineNumberTest,
    ::testing::Values(
        "CREATE TABLE entries (tag BIGINT, line BIGINT DEFAULT count_entries())",
        "CREATE DOMAIN line_number AS BIGINT DEFAULT count_entries();"
        "CREATE TABLE entries (tag BIGINT, line line_number)",
        "CREATE TABLE entries (tag BIGINT, line BIGINT);"
        "CREATE TRIGGER a AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION set_line()",
        "CREATE TABLE entries (tag BIGINT, line BIGINT);"
        "CREATE TRIGGER a AFTER INSERT ON entries EXECUTE FUNCTION set_line()",
        "CREATE TABLE entries (tag BIGINT, line BIGINT) PARTITION BY RANGE (tag);"
        "CREATE TABLE part PARTITION OF entries DEFAULT;"
        "CREATE TRIGGER a AFTER INSERT ON part FOR EACH ROW EXECUTE FUNCTION set_line()",
        "CREATE TABLE base (tag BIGINT, line BIGINT DEFAULT count_entries());"
        "CREATE VIEW entries AS TABLE base",
        // Joined rows violate this constraint before the probe runs.
        "CREATE TABLE entries (tag BIGINT, line BIGINT GENERATED ALWAYS AS (tag % 10) STORED,"
        "                      CHECK (tag % 10 = count_entries()))"),
    [](const auto& table) { return "Table" + std::to_string(table.index); });

TEST_F(LineNumberTest, ATriggerTakesEffectInTheNextBatch) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE entries (tag BIGINT, line BIGINT)"));
  open_inserting_consumer();
  for (const std::uint64_t tag : {1, 2}) {
    send_message(connection_, tag);
    expect_delivered(sender_, 1);
  }
  EXPECT_EQ(query_value("SELECT count(DISTINCT (xmin::text, cmin::text)) FROM entries"), "2");
  ASSERT_TRUE(backend_.execute_sql(
      "DELETE FROM entries; CREATE TRIGGER a AFTER INSERT ON entries EXECUTE FUNCTION set_line()"));
  expect_consecutive_lines();
}

TEST_F(LineNumberTest, ADefaultThatIsNewerThanTheSnapshotTakesEffect) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE entries (tag BIGINT, line BIGINT);"
      "ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read'"));
  open_inserting_consumer();
  ASSERT_TRUE(
      backend_.execute_sql("BEGIN; ALTER TABLE entries ALTER line SET DEFAULT count_entries()"));
  std::jthread migration([this] {
    wait_until(
        [this] { return query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") != "0"; });
    EXPECT_TRUE(backend_.execute_sql("COMMIT"));
  });
  send_message(connection_, 9);
  expect_delivered(sender_, 1);
  migration.join();
  EXPECT_EQ(query_value("SELECT string_agg(line::text, '' ORDER BY tag) FROM entries"), "012");
}

TEST_F(PostgresJoinedInsertTest, ARowCannotReferToALaterOne) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE entries (id BIGINT PRIMARY KEY, parent BIGINT REFERENCES entries)"));
  apply_batch(1, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    for (const int id : {1, 2}) {
      transaction.insert_row("INSERT INTO entries VALUES ($1, $2)", id, 2);
    }
  });
  EXPECT_THAT(collect_tags(2, Outcome::rejected), ::testing::ElementsAre(1));
}

TEST_F(PostgresJoinedInsertTest, RowsAreJoinedForAPartitionedTableWithAForeignKey) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE DOMAIN amount AS BIGINT NOT NULL;"
      "CREATE TABLE tags (id BIGINT PRIMARY KEY); INSERT INTO tags VALUES (1), (2), (3);"
      "CREATE TABLE entries (tag amount UNIQUE DEFERRABLE REFERENCES tags) PARTITION BY RANGE "
      "(tag);"
      "CREATE TABLE all_entries PARTITION OF entries DEFAULT"));
  apply_batch(1, [](sql::Transaction& transaction, std::uint64_t /*tag*/) {
    for (const int tag : {1, 2, 3}) {
      transaction.insert_row("INSERT INTO entries VALUES ($1)", tag);
    }
  });
  expect_delivered(sender_, 2);
  EXPECT_EQ(query_value("SELECT count(*) FROM entries GROUP BY cmin::text"), "3");
}

TEST_F(PostgresJoinedInsertTest, CurrvalIsTheKeyOfTheMessagesOwnParent) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE parents (tag BIGINT, id SERIAL);"
      "CREATE TABLE children (tag BIGINT, id INT DEFAULT currval('parents_id_seq'))"));
  apply_batch(5, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row(kInsertParent, tag);
    transaction.insert_row(kInsertChild, tag);
    transaction.insert_row(kInsertChild, tag);
  });
  expect_delivered(sender_, 6);
  EXPECT_EQ(query_value("SELECT count(*) FROM parents NATURAL JOIN children"), "10");
}

TEST_F(PostgresJoinedInsertTest, AFunctionInFieldNotationSeesTheEarlierRows) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE entries (tag BIGINT, line BIGINT); CREATE FUNCTION count_entries(BIGINT) "
      "RETURNS BIGINT STABLE LANGUAGE SQL AS 'SELECT count(*) FROM entries'"));
  apply_batch(4, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row("INSERT INTO entries VALUES ($1, ($1::bigint).count_entries)", tag);
  });
  expect_delivered(sender_, 5);
  EXPECT_EQ(query_value("SELECT count(DISTINCT line) FROM entries"), "4");
}

TEST_F(PostgresJoinedInsertTest, AStableFunctionSeesTheEarlierRows) {
  ASSERT_TRUE(backend_.execute_sql(
      "CREATE TABLE entries (tag BIGINT, line BIGINT); CREATE FUNCTION count_entries() "
      "RETURNS BIGINT STABLE LANGUAGE SQL AS 'SELECT count(*) FROM entries'"));
  apply_batch(4, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row("INSERT INTO entries VALUES ($1, count_entries())", tag);
  });
  expect_delivered(sender_, 5);
  EXPECT_EQ(query_value("SELECT string_agg(line::text, '' ORDER BY tag) FROM entries"), "0123");
}

TEST_F(PostgresJoinedInsertTest, ANullDoesNotTakeTheTypeOfAnotherMessagesValue) {
  ASSERT_TRUE(backend_.execute_sql("CREATE TABLE entries (amount NUMERIC)"));
  apply_batch(2, [](sql::Transaction& transaction, std::uint64_t tag) {
    transaction.insert_row("INSERT INTO entries VALUES (coalesce($1, $2))",
                           tag == 1 ? sql::Value(0.5) : sql::Value(), INT64_MAX);
  });
  expect_delivered(sender_, 3);
  EXPECT_EQ(query_value("SELECT max(amount)::text FROM entries"), std::to_string(INT64_MAX));
}

TEST_F(PostgresJoinedInsertTest, InvalidTextRejectsOnlyItsOwnMessage) {
  apply_batch(8, [](sql::Transaction& transaction, std::uint64_t tag) {
    const std::string text = tag == 2 ? "\xff" : std::string(1, tag == 6 ? '\0' : 'a');
    transaction.insert_row("INSERT INTO ledger VALUES ($1)", "");
    transaction.insert_row("INSERT INTO ledger VALUES ($1)", text);
  });
  EXPECT_THAT(collect_tags(9, Outcome::rejected), ::testing::ElementsAre(2, 6));
}

}  // namespace
}  // namespace pullwire
