#include "sql_transaction.hpp"

#include <strings.h>

#include <algorithm>
#include <array>
#include <utility>

namespace pullwire::sql {
namespace {

/// A damaged SQLite row may have a column of another type. It reads as zero, and fails the
/// checksum.
template <typename T>
T take_column(Row& row, std::size_t index) {
  T* value = std::get_if<T>(&row.at(index));
  return value != nullptr ? std::move(*value) : T();
}

std::uint64_t take_integer(Row& row, std::size_t index) {
  return static_cast<std::uint64_t>(take_column<std::int64_t>(row, index));
}

StoredRow take_row(Row& row) {
  return {take_column<Blob>(row, 0).bytes, take_integer(row, 1), take_column<Blob>(row, 2).bytes};
}

/// `row` has the columns of pullwire_receipts.
Result<LegacyReceipt> take_legacy_receipt(Row& row) {
  const std::optional<UniqueId> stream_id = decode_id(row.at(1));
  const auto is_integer = [&](std::size_t index) {
    return std::holds_alternative<std::int64_t>(row.at(index));
  };
  if (!stream_id || !std::ranges::all_of(std::array{2, 3, 4, 5, 7}, is_integer) ||
      take_integer(row, 5) > static_cast<std::uint64_t>(Verdict::forgotten)) {
    return Error{ErrorCode::corrupt_storage, "a row of pullwire_receipts has a malformed value"};
  }
  return LegacyReceipt{.sender_name = take_column<std::string>(row, 0),
                       .stream_id = *stream_id,
                       .stream_index = take_integer(row, 4),
                       .sequences = {take_integer(row, 2), take_integer(row, 3)},
                       .verdict = static_cast<Verdict>(take_integer(row, 5)),
                       .tag = is_integer(6) ? std::optional(take_integer(row, 6)) : std::nullopt,
                       .rejection_code = static_cast<std::uint32_t>(take_integer(row, 7)),
                       .rejection_reason = take_column<Blob>(row, 8).bytes};
}

/// Takes no lock and writes nothing.
class DryRunTransaction final : public RowTransaction {
 public:
  using RowTransaction::RowTransaction;
  Status lock_rows(std::span<const std::string> /*keys*/) override { return {}; }
  Status write_rows(std::vector<StoredRow> /*rows*/) override { return {}; }
};

Result<std::vector<ClaimResult>> run_claims(RowTransaction&& transaction,
                                            std::span<const Receipt> receipts) {
  auto results = pullwire::claim_receipts(transaction, receipts);
  if (const auto rows = results ? transaction.run_statements() : results.error(); !rows) {
    return results ? Error{ErrorCode::storage, rows.error().message} : rows.error();
  }
  return results;
}

}  // namespace

bool is_data_statement(const std::string& text) {
  constexpr std::array<std::string_view, 6> kCommands{"SELECT", "INSERT", "UPDATE",
                                                      "DELETE", "MERGE",  "WITH"};
  const char* start = text.c_str() + std::min(text.find_first_not_of(" \t\r\n"), text.size());
  return std::ranges::any_of(kCommands, [&](std::string_view command) {
    return ::strncasecmp(start, command.data(), command.size()) == 0;
  });
}

std::vector<Row> make_key_batch(std::span<const std::string> keys) {
  std::vector<Row> batch;
  for (const std::string& key : keys) {
    batch.emplace_back().emplace_back(Blob{key});
  }
  return batch;
}

Value encode_id(const UniqueId& id) {
  return Blob{{id.bytes.begin(), id.bytes.end()}};
}

std::optional<UniqueId> decode_id(const Value& value) {
  const auto* blob = std::get_if<Blob>(&value);
  UniqueId id;
  if (blob == nullptr || blob->bytes.size() != id.bytes.size()) {
    return std::nullopt;
  }
  std::ranges::copy(blob->bytes, id.bytes.begin());
  return id;
}

Status RowTransaction::lock_rows(std::span<const std::string> keys) {
  if (dialect_.lock_rows != nullptr && !keys.empty()) {
    queue_statement({.text = dialect_.lock_rows, .batch = make_key_batch(keys)});
  }
  return {};
}

Result<std::vector<StoredRow>> RowTransaction::read_rows(std::span<const std::string> keys) {
  std::vector<StoredRow> stored;
  auto rows = keys.empty() ? std::vector<Row>()
                           : run_query({.text = dialect_.read_rows, .batch = make_key_batch(keys)});
  if (!rows) {
    return rows.error();
  }
  for (Row& row : *rows) {
    if (StoredRow taken = take_row(row); taken.key.empty()) {
      incarnation_ = taken.version;
    } else {
      stored.push_back(std::move(taken));
    }
  }
  return stored;
}

Result<std::vector<std::vector<StoredRow>>> RowTransaction::list_rows(
    std::span<const RowRange> ranges) {
  Statement statement{dialect_.list_rows};
  for (const RowRange& range : ranges) {
    statement.batch.push_back({make_value(statement.batch.size()), Blob{range.begin},
                               Blob{range.end},
                               make_value(std::min<std::uint64_t>(range.max_count, INT64_MAX))});
  }
  auto rows = ranges.empty() ? std::vector<Row>() : run_query(std::move(statement));
  if (!rows) {
    return rows.error();
  }
  std::vector<std::vector<StoredRow>> stored(ranges.size());
  for (Row& row : *rows) {
    stored.at(take_integer(row, 3)).push_back(take_row(row));
  }
  return stored;
}

Result<std::uint64_t> RowTransaction::read_lineage() {
  if (dialect_.read_lineage == nullptr) {
    return 0;
  }
  auto rows = run_query({dialect_.read_lineage});
  return rows ? Result(take_integer(rows->at(0), 0)) : rows.error();
}

Status RowTransaction::write_rows(std::vector<StoredRow> rows) {
  Statement insertion{dialect_.insert_rows};
  Statement update{dialect_.update_rows};
  Statement deletion{dialect_.delete_rows};
  for (StoredRow& row : rows) {
    Statement& statement = row.value.empty() ? deletion : (row.version == 1 ? insertion : update);
    statement.batch.push_back(
        {Blob{std::move(row.key)}, make_value(row.version), Blob{std::move(row.value)}});
  }
  for (Statement* statement : {&insertion, &update, &deletion}) {
    if (!statement->batch.empty()) {
      statement->must_change_row = true;
      queue_statement(std::move(*statement));
    }
  }
  return {};
}

Status RowTransaction::roll_back() {
  has_failed_ = false;
  const auto rows = run_query({"ROLLBACK"});
  return rows ? Status() : rows.error();
}

void append_commit(const Dialect& dialect, std::vector<Statement>& statements) {
  if (dialect.prepare_commit != nullptr) {
    statements.push_back({.text = dialect.prepare_commit, .is_instant = true});
  }
  statements.push_back({"COMMIT"});
}

Result<IsolationLevel> read_isolation_level(const Dialect& dialect, Connection& connection) {
  const char* check_level = dialect.read_isolation_level;
  auto rows = connection.run_statement({check_level != nullptr ? check_level : "SELECT 0"});
  return rows ? Result(static_cast<IsolationLevel>(take_integer(rows->at(0), 0))) : rows.error();
}

void RowTransaction::queue_commit() {
  append_commit(dialect_, statements_);
}

Status RowTransaction::commit() {
  queue_commit();
  const auto rows = run_own_statements();
  return rows ? Status() : rows.error();
}

Result<std::vector<LegacyReceipt>> RowTransaction::take_legacy_receipts(
    std::span<const std::string> sender_names, std::span<const StreamId> stream_ids) {
  std::vector<LegacyReceipt> receipts;
  const auto add_receipts = [&](Statement statement) -> Status {
    auto rows = statement.batch.empty() ? std::vector<Row>() : run_query(std::move(statement));
    for (std::size_t index = 0; rows && index < rows->size(); ++index) {
      Result<LegacyReceipt> receipt = take_legacy_receipt((*rows)[index]);
      if (!receipt) {
        return receipt.error();
      }
      receipts.push_back(std::move(*receipt));
    }
    return rows ? Status() : rows.error();
  };
  if (sender_names.empty()) {
    return receipts;
  }
  std::vector<Row> names;
  for (const std::string& name : sender_names) {
    names.push_back({name});
  }
  // The triggers on the legacy tables know a migrated name by this owner.
  queue_statement({dialect_.take_legacy_senders, {Blob{"pullwire-schema2"}}, names});
  Status status = add_receipts({.text = dialect_.select_legacy_receipts, .batch = names});
  if (!receipts.empty() && dialect_.delete_legacy_receipts != nullptr) {
    queue_statement({.text = dialect_.delete_legacy_receipts, .batch = names});
  }
  Statement search{dialect_.find_legacy_streams};
  for (const StreamId& stream_id : stream_ids) {
    search.batch.push_back({encode_id(stream_id)});
  }
  status = status ? add_receipts(std::move(search)) : status;
  return status ? Result(std::move(receipts)) : status.error();
}

Result<std::vector<Row>> RowTransaction::run_statements() {
  return send_statements(std::exchange(statements_, {}));
}

Result<std::vector<Row>> RowTransaction::send_statements(std::span<const Statement> statements) {
  if (statements.empty()) {
    return std::vector<Row>();
  }
  auto rows = connection_.run_statements(
      statements, [this](Duration wait_time) { return handle_wait(wait_time); });
  has_started_ = true;
  has_failed_ = has_failed_ || !rows;
  return rows;
}

Result<std::vector<Row>> RowTransaction::run_query(Statement statement) {
  queue_statement(std::move(statement));
  return run_own_statements();
}

Result<std::vector<Row>> RowTransaction::run_own_statements() {
  auto rows = run_statements();
  if (!rows && rows.error().code == ErrorCode::invalid_argument) {
    return Error{ErrorCode::storage, rows.error().message};
  }
  return rows;
}

Result<std::vector<ClaimResult>> claim_receipts(const Dialect& dialect, Connection& connection,
                                                std::vector<Statement> statements,
                                                std::span<const ReceiptClaim> claims) {
  std::vector<Receipt> receipts;
  for (const ReceiptClaim& claim : claims) {
    receipts.emplace_back(claim.receipt).ownership.epoch = claim.epoch;
  }
  if (dialect.lock_rows == nullptr) {
    return run_claims({dialect, connection, std::move(statements)}, receipts);
  }
  // A fenced claim must keep no lock: the owner would wait for it, and no takeover would end it.
  auto results =
      run_claims(DryRunTransaction(dialect, connection, std::move(statements)), receipts);
  std::vector<Receipt> owned;
  for (std::size_t index = 0; results && index < receipts.size(); ++index) {
    if ((*results)[index] != ClaimResult::fenced) {
      owned.push_back(std::move(receipts[index]));
    }
  }
  // A copy has another incarnation, so it fences every claim. Only this statement says why.
  if (results && owned.size() != receipts.size()) {
    if (const auto rows = connection.run_statement({dialect.verify_location}); !rows) {
      return rows.error();
    }
  }
  auto owned_results = results ? run_claims({dialect, connection, {}}, owned) : results;
  if (!owned_results) {
    return owned_results;
  }
  if (std::ranges::count(*owned_results, ClaimResult::fenced) != 0) {
    std::ignore = connection.run_statement({dialect.abort_transaction});
    return Error{ErrorCode::storage,
                 "a connection was taken over during claim_receipts; roll back"};
  }
  auto next = owned_results->begin();
  for (ClaimResult& result : *results) {
    result = result == ClaimResult::fenced ? result : *next++;
  }
  return results;
}

}  // namespace pullwire::sql
