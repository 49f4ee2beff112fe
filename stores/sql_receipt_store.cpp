#include "sql_receipt_store.hpp"

#include <sys/random.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <map>
#include <mutex>

namespace pullwire::sql {
namespace {

constexpr std::int64_t kSchemaVersion = 1;
/// A takeover of many senders needs more connections than the server should keep for one receiver.
constexpr std::chrono::seconds kIdleConnectionTimeout{10};

constexpr const char* kCreateStoreTable = R"(
  CREATE TABLE IF NOT EXISTS pullwire_store (
    row_key BIGINT PRIMARY KEY CHECK (row_key = 1),
    schema_version BIGINT NOT NULL,
    store_id BYTEA NOT NULL))";
constexpr const char* kCreateSenderTable = R"(
  CREATE TABLE IF NOT EXISTS pullwire_senders (
    sender_name TEXT PRIMARY KEY,
    epoch BIGINT NOT NULL,
    owner_id BYTEA NOT NULL))";
constexpr const char* kCreateReceiptTable = R"(
  CREATE TABLE IF NOT EXISTS pullwire_receipts (
    sender_name TEXT NOT NULL,
    stream_id BYTEA NOT NULL,
    begin_sequence BIGINT NOT NULL,
    end_sequence BIGINT NOT NULL,
    stream_index BIGINT NOT NULL,
    verdict BIGINT NOT NULL CHECK (verdict BETWEEN 0 AND 2),
    tag BIGINT,
    rejection_code BIGINT NOT NULL,
    rejection_reason BYTEA NOT NULL,
    PRIMARY KEY (sender_name, stream_id, end_sequence, begin_sequence)))";
constexpr const char* kInsertStore =
    "INSERT INTO pullwire_store VALUES (1, $1, $2) ON CONFLICT DO NOTHING";
constexpr const char* kSelectStore = "SELECT schema_version, store_id FROM pullwire_store";
constexpr const char* kProbeTables =
    "SELECT 1 FROM pullwire_senders, pullwire_receipts WHERE 1 = 0";
constexpr const char* kInsertSender =
    "INSERT INTO pullwire_senders VALUES ($1, 1, $2) ON CONFLICT DO NOTHING";
constexpr const char* kChangeOwner = R"(
  UPDATE pullwire_senders SET epoch = epoch + 1, owner_id = $2
  WHERE sender_name = $1 AND owner_id <> $2)";
/// One statement, so that the epoch and the receipts come from one snapshot.
constexpr const char* kSelectSender = R"(
  SELECT epoch, owner_id, stream_id, begin_sequence, end_sequence, stream_index, verdict, tag,
         rejection_code, rejection_reason
  FROM (SELECT 1) AS one_row
  LEFT JOIN pullwire_senders ON pullwire_senders.sender_name = $1
  LEFT JOIN pullwire_receipts ON pullwire_receipts.sender_name = $1)";
/// The attaches of receiver $1 leave this sum unchanged, and any other change of owner raises it.
constexpr const char* kCountTakeovers = R"(
  SELECT CAST(COALESCE(SUM(CASE WHEN owner_id = $1 THEN epoch - 1 ELSE epoch END), 0) AS BIGINT)
  FROM pullwire_senders)";
constexpr const char* kInsertReceipt = R"(
  INSERT INTO pullwire_receipts VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)
  ON CONFLICT DO NOTHING)";
constexpr const char* kClaimReceipt = R"(
  INSERT INTO pullwire_receipts SELECT $1, $2, $3, $4, $5, $6, $7, $8, $9
  WHERE EXISTS (SELECT 1 FROM pullwire_senders WHERE sender_name = $1 AND epoch = $10)
    AND NOT EXISTS (SELECT 1 FROM pullwire_receipts WHERE sender_name = $1 AND stream_id = $2
                    AND end_sequence > $3 AND begin_sequence < $4)
  ON CONFLICT DO NOTHING)";
constexpr const char* kSelectRanges = R"(
  SELECT begin_sequence, end_sequence FROM pullwire_receipts
  WHERE sender_name = $1 AND stream_id = $2 AND begin_sequence < $3)";
constexpr const char* kDeleteReceipts =
    "DELETE FROM pullwire_receipts WHERE sender_name = $1 AND stream_id = $2 AND end_sequence <= "
    "$3";

/// A value of 2^63 or more is stored as a negative number.
Value encode_integer(std::uint64_t value) {
  return static_cast<std::int64_t>(value);
}

Value encode_id(const UniqueId& id) {
  return Blob{{id.bytes.begin(), id.bytes.end()}};
}

std::vector<Value> encode_receipt(const Receipt& receipt) {
  return {receipt.sender_name,
          encode_id(receipt.stream_id),
          encode_integer(receipt.sequences.begin),
          encode_integer(receipt.sequences.end),
          encode_integer(receipt.stream_index),
          static_cast<std::int64_t>(receipt.verdict),
          receipt.tag ? encode_integer(*receipt.tag) : Value(),
          encode_integer(receipt.rejection_code),
          Blob{receipt.rejection_reason}};
}

std::vector<Value> encode_compaction(const ReceiptCompaction& compaction) {
  return {compaction.sender_name, encode_id(compaction.stream_id),
          encode_integer(std::min<std::uint64_t>(compaction.below, INT64_MAX))};
}

/// Reads columns in order. A column of another type reads as zero and makes the row invalid.
class RowReader {
 public:
  explicit RowReader(const Row& row) : row_(row) {}

  /// Moves past the next column if it is NULL.
  bool skip_null() {
    const bool is_null = std::holds_alternative<std::monostate>(row_.at(index_));
    index_ += is_null ? 1 : 0;
    return is_null;
  }
  std::uint64_t read_integer() { return static_cast<std::uint64_t>(read_value<std::int64_t>()); }
  std::string read_blob() { return read_value<Blob>().bytes; }

  UniqueId read_id() {
    const std::string bytes = read_blob();
    UniqueId id;
    is_valid_ &= bytes.size() == id.bytes.size();
    std::memcpy(id.bytes.data(), bytes.data(), std::min(bytes.size(), id.bytes.size()));
    return id;
  }

  bool is_valid() const { return is_valid_; }

 private:
  template <typename T>
  T read_value() {
    const T* value = std::get_if<T>(&row_.at(index_++));
    is_valid_ &= value != nullptr;
    return value != nullptr ? *value : T();
  }

  const Row& row_;
  std::size_t index_ = 0;
  bool is_valid_ = true;
};

struct SenderRows {
  SenderReceipts contents;
  std::optional<UniqueId> owner_id;
};

/// Decodes the result of kSelectSender.
Result<SenderRows> decode_sender(const std::string& sender_name, const StatementResult& result) {
  SenderRows sender;
  for (const Row& row : result.rows) {
    RowReader reader(row);
    sender.contents.epoch = reader.skip_null() ? 0 : reader.read_integer();
    sender.owner_id = reader.skip_null() ? std::nullopt : std::optional(reader.read_id());
    if (!reader.skip_null()) {
      Receipt& receipt = sender.contents.receipts.emplace_back();
      receipt.sender_name = sender_name;
      receipt.stream_id = reader.read_id();
      receipt.sequences = {reader.read_integer(), reader.read_integer()};
      receipt.stream_index = reader.read_integer();
      receipt.verdict = static_cast<Verdict>(reader.read_integer());
      receipt.tag = reader.skip_null() ? std::nullopt : std::optional(reader.read_integer());
      receipt.rejection_code = static_cast<std::uint32_t>(reader.read_integer());
      receipt.rejection_reason = reader.read_blob();
    }
    if (!reader.is_valid()) {
      return Error{ErrorCode::corrupt_storage,
                   "a row of pullwire_senders or pullwire_receipts has a malformed value"};
    }
  }
  return sender;
}

/// Runs `statements`, then reads the store's identifier.
Result<UniqueId> read_store_id(Connection& connection, std::vector<Statement> statements) {
  statements.push_back({kSelectStore});
  const auto results = connection.execute_statements(statements);
  if (!results) {
    return results.error();
  }
  for (const Row& row : results->back().rows) {
    RowReader reader(row);
    if (const std::uint64_t version = reader.read_integer(); version != kSchemaVersion) {
      return Error{ErrorCode::corrupt_storage, "pullwire_store has schema_version " +
                                                   std::to_string(version) + "; this build reads " +
                                                   std::to_string(kSchemaVersion)};
    }
    if (const UniqueId id = reader.read_id(); reader.is_valid()) {
      return id;
    }
  }
  return Error{ErrorCode::corrupt_storage, "pullwire_store has no valid store_id"};
}

/// Creates whatever is missing, and returns the store's identifier.
Result<UniqueId> create_tables(const Dialect& dialect, Connection& connection) {
  UniqueId new_id;
  if (::getentropy(new_id.bytes.data(), new_id.bytes.size()) != 0) {
    return Error{ErrorCode::storage, "cannot draw a store_id: getentropy failed"};
  }
  return read_store_id(connection, {{dialect.begin_write},
                                    {dialect.lock_schema},
                                    {kCreateStoreTable},
                                    {kCreateSenderTable},
                                    {kCreateReceiptTable},
                                    {kInsertStore, {kSchemaVersion, encode_id(new_id)}},
                                    {"COMMIT"}});
}

/// Returns the first sequence that has a verdict in the summary, but none in `ranges`.
std::optional<std::uint64_t> find_missing_sequence(const ReceiptCompaction& compaction,
                                                   std::vector<SequenceRange> ranges) {
  std::ranges::sort(ranges, {}, &SequenceRange::begin);
  for (const Receipt& receipt : compaction.summary) {
    std::uint64_t sequence = receipt.sequences.begin;
    for (const SequenceRange& range : ranges) {
      sequence = range.begin <= sequence ? std::max(sequence, range.end) : sequence;
    }
    if (sequence < receipt.sequences.end && receipt.verdict != Verdict::forgotten) {
      return sequence;
    }
  }
  return std::nullopt;
}

/// A database can be rolled back while its receiver runs. A summary, which comes from the
/// receiver's memory, would then replace the lost receipts and hide that their effects are gone.
Status verify_compactions(Connection& connection, std::span<const Receipt> new_receipts,
                          std::span<const ReceiptCompaction> compactions) {
  std::vector<Statement> statements;
  for (const ReceiptCompaction& compaction : compactions) {
    statements.push_back({kSelectRanges, encode_compaction(compaction)});
  }
  const auto results = connection.execute_statements(statements);
  if (!results) {
    return results.error();
  }
  for (std::size_t index = 0; index < compactions.size(); ++index) {
    const ReceiptCompaction& compaction = compactions[index];
    std::vector<SequenceRange> ranges;
    for (const Row& row : (*results)[index].rows) {
      RowReader reader(row);
      ranges.push_back({reader.read_integer(), reader.read_integer()});
    }
    for (const Receipt& receipt : new_receipts) {
      if (receipt.stream_id == compaction.stream_id &&
          receipt.sender_name == compaction.sender_name) {
        ranges.push_back(receipt.sequences);
      }
    }
    if (const auto sequence = find_missing_sequence(compaction, std::move(ranges))) {
      return Error{ErrorCode::corrupt_storage,
                   "the database has lost the committed receipt of sequence " +
                       std::to_string(*sequence) + " in stream " + to_string(compaction.stream_id) +
                       " of sender " + compaction.sender_name};
    }
  }
  return {};
}

class SqlReceiptStore final : public ReceiptStore {
 public:
  SqlReceiptStore(const Dialect& dialect, ConnectionFactory open_connection, const UniqueId& id,
                  std::unique_ptr<Connection> connection)
      : dialect_(dialect), open_connection_(std::move(open_connection)), id_(id) {
    idle_connections_.push_back({std::move(connection), Clock::now()});
  }

  UniqueId get_id() const override { return id_; }
  bool is_durable() const override { return true; }

  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& receiver_id) override {
    // A reconnect to the same owner needs no write lock.
    Result<SenderRows> sender = read_sender(sender_name, {});
    if (sender && sender->owner_id != receiver_id) {
      const std::vector<Value> parameters{sender_name, encode_id(receiver_id)};
      sender = read_sender(sender_name, {{dialect_.begin_write},
                                         {kInsertSender, parameters},
                                         {kChangeOwner, parameters, true},
                                         {"COMMIT"}});
    }
    if (!sender) {
      return sender.error();
    }
    if (sender->owner_id != receiver_id) {
      return Error{ErrorCode::fenced, "another receiver attached the sender at the same time"};
    }
    return std::move(sender->contents);
  }

  Result<SenderReceipts> load_sender(const std::string& sender_name) override {
    Result<SenderRows> sender = read_sender(sender_name, {});
    if (!sender) {
      return sender.error();
    }
    return std::move(sender->contents);
  }

  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& receiver_id) override {
    const Statement statement{kCountTakeovers, {encode_id(receiver_id)}};
    const auto results = use_connection([&](Connection& connection) {
      return connection.execute_statements({&statement, 1});
    });
    if (!results) {
      return results.error();
    }
    return std::optional(RowReader(results->front().rows.at(0)).read_integer());
  }

  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    std::vector<Statement> statements{{dialect_.begin_write}};
    const auto add_insertions = [&statements](std::span<const Receipt> rows) {
      for (const Receipt& receipt : rows) {
        statements.push_back({kInsertReceipt, encode_receipt(receipt)});
      }
    };
    add_insertions(receipts);
    for (const ReceiptCompaction& compaction : compactions) {
      statements.push_back({kDeleteReceipts, encode_compaction(compaction)});
      add_insertions(compaction.summary);
    }
    statements.push_back({"COMMIT"});
    // One connection, which no rollback outlives, makes both round trips.
    const auto results = use_connection([&](Connection& connection) -> Results {
      const Status status =
          compactions.empty() ? Status() : verify_compactions(connection, receipts, compactions);
      return status ? connection.execute_statements(statements) : status.error();
    });
    return results ? Status() : results.error();
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Results = Result<std::vector<StatementResult>>;

  struct IdleConnection {
    std::unique_ptr<Connection> connection;
    Clock::time_point use_time;
  };

  /// Runs `statements`, then reads the sender.
  Result<SenderRows> read_sender(const std::string& sender_name,
                                 std::vector<Statement> statements) {
    statements.push_back({kSelectSender, {sender_name}});
    const auto results = use_connection(
        [&](Connection& connection) { return connection.execute_statements(statements); });
    return results ? decode_sender(sender_name, results->back()) : results.error();
  }

  Results use_connection(const std::function<Results(Connection&)>& execute) {
    auto connection = take_connection();
    if (!connection) {
      return connection.error();
    }
    auto results = execute(**connection);
    const std::scoped_lock lock(mutex_);
    if (results) {
      const Clock::time_point now = Clock::now();
      std::erase_if(idle_connections_, [&](const IdleConnection& idle) {
        return now > idle.use_time + kIdleConnectionTimeout;
      });
      idle_connections_.push_back({std::move(*connection), now});
    } else {
      idle_connections_.clear();  // After a server restart, all are broken.
    }
    return results;
  }

  Result<std::unique_ptr<Connection>> take_connection() {
    if (const std::scoped_lock lock(mutex_); !idle_connections_.empty()) {
      std::unique_ptr<Connection> connection = std::move(idle_connections_.back().connection);
      idle_connections_.pop_back();
      return connection;
    }
    auto connection = open_connection_();
    const Result<UniqueId> id = connection ? read_store_id(**connection, {}) : connection.error();
    if (!id) {
      return id.error();
    }
    if (*id != id_) {
      return Error{ErrorCode::store_mismatch, "the database now holds receipt store " +
                                                  to_string(*id) + ", not " + to_string(id_)};
    }
    return connection;
  }

  Dialect dialect_;
  ConnectionFactory open_connection_;
  UniqueId id_;
  std::mutex mutex_;
  std::vector<IdleConnection> idle_connections_;
};

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_receipt_store(const Dialect& dialect,
                                                         ConnectionFactory open_connection) {
  // Opening an existing store needs neither the write lock nor the privilege to create tables.
  auto connection = open_connection();
  Result<UniqueId> id =
      connection ? read_store_id(**connection, {{kProbeTables}}) : connection.error();
  if (connection && !id) {
    connection = open_connection();  // A connection is not used again after an error.
    id = connection ? create_tables(dialect, **connection) : connection.error();
  }
  if (!id) {
    return id.error();
  }
  return std::shared_ptr<ReceiptStore>(std::make_shared<SqlReceiptStore>(
      dialect, std::move(open_connection), *id, std::move(*connection)));
}

Result<std::vector<ClaimResult>> claim_receipts(const Dialect& dialect, Connection& connection,
                                                std::vector<Statement> statements,
                                                std::span<const ReceiptClaim> claims) {
  std::map<std::string_view, std::size_t> epoch_indexes;
  for (const ReceiptClaim& claim : claims) {
    if (epoch_indexes.try_emplace(claim.receipt.sender_name, statements.size()).second) {
      statements.push_back({dialect.lock_epoch, {claim.receipt.sender_name}});
    }
  }
  std::size_t claim_index = statements.size();
  for (const ReceiptClaim& claim : claims) {
    statements.push_back({kClaimReceipt, encode_receipt(claim.receipt)});
    statements.back().parameters.push_back(encode_integer(claim.epoch));
  }
  const auto results = connection.execute_statements(statements);
  if (!results) {
    return results.error();
  }
  std::vector<ClaimResult> claim_results;
  for (const ReceiptClaim& claim : claims) {
    const std::vector<Row>& epochs = (*results)[epoch_indexes[claim.receipt.sender_name]].rows;
    if ((*results)[claim_index++].changed_row_count == 1) {
      claim_results.push_back(ClaimResult::granted);
    } else if (epochs.empty() || RowReader(epochs.front()).read_integer() != claim.epoch) {
      claim_results.push_back(ClaimResult::fenced);
    } else {
      claim_results.push_back(ClaimResult::already_settled);
    }
  }
  return claim_results;
}

}  // namespace pullwire::sql
