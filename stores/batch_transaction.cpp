#include "batch_transaction.hpp"

#include <algorithm>
#include <utility>

#include "application_calls.hpp"

namespace pullwire::sql {

BatchTransaction::BatchTransaction(WorkerTransaction& rows, Connection& connection,
                                   std::span<PendingMessage* const> batch,
                                   std::span<Receipt> receipts, bool may_join)
    : rows_(rows),
      connection_(connection),
      batch_(batch),
      receipts_(receipts),
      inserts_(std::bind_front(&BatchTransaction::append_statement, this),
               std::bind_front(&Connection::find_table_probe, &connection), may_join) {
  // It is that of an earlier transaction.
  std::ignore = connection_.take_statement_error();
}

void BatchTransaction::catch_failed_allocation(const auto& call) {
  try {
    call();
  } catch (const std::bad_alloc&) {
    keep_error(make_allocation_error());
  }
}

void BatchTransaction::reject(const Message& message, std::uint32_t code, std::string_view reason) {
  // After a failed statement every query fails, so further rejections mean nothing.
  if (const auto index = find_index(message); index && (!error_ || rejections_.empty())) {
    if (has_lent_handle_ && !error_ && rejections_.empty()) {
      connection_.record_native_error();
    }
    rejections_.emplace_back(batch_[*index], message.make_rejection_receipt(code, reason));
  }
}

void BatchTransaction::set_reply(const Message& message, std::string_view reply) {
  if (const Status status = validate_reply(reply); !status) {
    keep_error(status.error());
  } else if (const auto index = find_index(message)) {
    receipts_[*index].reply = reply;
    has_replies_ = true;
  }
}

Result<void*> BatchTransaction::get_native_handle() {
  has_other_statements_ = has_lent_handle_ = true;
  // The rows of the last statement are converted, which fails for some column types.
  inserts_.flush_rows();
  append_statement({.text = "SELECT 1", .is_instant = true, .has_unused_rows = true});
  const auto rows = run_statements();
  if (!rows) {
    return rows.error();
  }
  void* handle = connection_.get_native_handle();
  if (connection_.needs_session_guard() && !rows_.has_session_guard()) {
    must_repeat_ = true;
    keep_error(
        {ErrorCode::storage, "the session needs a guard first; the worker repeats its batch"});
    return get_error();
  }
  return handle;
}

Result<bool> BatchTransaction::apply_and_commit(const Dialect& dialect, const ApplyFunction& apply,
                                                const ReplyWriter& write_replies) {
  call_apply(apply);
  if (rejections_.empty()) {
    if (commit(dialect, write_replies)) {
      return true;
    }
  } else if (has_lent_handle_ && !must_repeat_ && (!error_ || is_statement_error_)) {
    find_native_error(dialect);
  }
  examine_error();
  if (rejections_.empty() || has_database_fault() || must_repeat_) {
    return get_error();
  }
  for (auto& [pending, receipt] : rejections_) {
    pending->receipt = std::move(receipt);
  }
  return false;
}

Status BatchTransaction::commit(const Dialect& dialect, const ReplyWriter& write_replies) {
  // The application's statements run first, so that their failure is not taken for an outage.
  if (has_replies_ && run_statements()) {
    if (dialect.suspend_apply_settings != nullptr) {
      rows_.queue_statement({.text = dialect.suspend_apply_settings, .is_instant = true});
    }
    if (const Status status = write_replies(receipts_); !status) {
      keep_error(status.error());
    }
    // Deferred triggers may need them.
    if (dialect.resume_apply_settings != nullptr) {
      rows_.queue_statement({.text = dialect.resume_apply_settings, .is_instant = true});
    }
  }
  // The probe of a table has shown that its inserts write nothing else.
  const bool must_verify = dialect.verify_writes_at_commit != nullptr &&
                           (has_other_statements_ || inserts_.has_unprobed_rows());
  if (must_verify) {
    rows_.queue_statement({.text = dialect.verify_writes_at_commit, .is_instant = true});
  }
  rows_.queue_commit();
  if (must_verify) {
    rows_.queue_statement({dialect.end_write_verification});
  }
  const auto rows = run_statements();
  return rows ? Status() : rows.error();
}

void BatchTransaction::find_native_error(const Dialect& dialect) {
  if (const std::optional<Error> error = connection_.take_statement_error()) {
    error_.reset();
    keep_statement_error(*error);
  } else if (!error_) {
    // It fails if an unseen error has aborted or ended the transaction.
    const auto rows = connection_.run_statement({dialect.end_apply});
    keep_statement_error(rows ? Status() : rows.error());
  }
}

void BatchTransaction::examine_error() {
  const bool may_be_final = is_statement_error_ && !has_database_fault() && batch_.size() == 1;
  must_repeat_ =
      must_repeat_ || inserts_.has_failed_probe() || (may_be_final && inserts_.has_joined_rows());
  if (must_repeat_ || !may_be_final || !is_refused()) {
    return;
  }
  const SequenceFault fault = connection_.find_sequence_fault(batch_.front()->message.id());
  needs_proof_ = fault == SequenceFault::possible;
  if (fault == SequenceFault::likely) {
    error_ = {ErrorCode::storage, get_error().message};
  }
}

bool BatchTransaction::has_database_fault() const {
  return error_ && is_database_at_fault(*error_) && !is_error_ambiguous_;
}

bool BatchTransaction::apply_without_commit(const ApplyFunction& apply) {
  call_apply(apply);
  if (run_statements() && rejections_.empty()) {
    keep_statement_error(connection_.check_deferred_constraints());
  }
  return !error_ && rejections_.empty();
}

void BatchTransaction::call_apply(const ApplyFunction& apply) {
  std::vector<const Message*> messages;
  for (PendingMessage* pending : batch_) {
    if (pending->receipt.verdict != Verdict::rejected) {
      if (std::exchange(pending->was_passed_to_apply, true)) {
        pending->message.set_redelivered();
      }
      messages.push_back(&pending->message);
    }
  }
  const Status applied = call_application(
      "apply", [&] { return messages.empty() ? Status() : apply(*this, messages); });
  if (!applied) {
    keep_error(applied.error());
  }
  inserts_.flush_rows();
  rows_.end_apply(has_replies_);
}

void BatchTransaction::queue_statement(std::string_view text, Row parameters) {
  has_other_statements_ = true;
  catch_failed_allocation([&] {
    inserts_.flush_rows();
    append_statement({std::string(text), std::move(parameters)});
  });
}

void BatchTransaction::queue_insert(std::string_view text, Row parameters) {
  if (connection_.has_array_parameters()) {
    catch_failed_allocation([&] { inserts_.add_row(text, std::move(parameters)); });
  } else {
    queue_statement(text, std::move(parameters));
  }
}

void BatchTransaction::append_statement(Statement statement) {
  if (statement.text.find('\0') != std::string::npos) {
    keep_error({ErrorCode::invalid_argument, "the text of a statement has a NUL character"});
  }
  if (const auto has_transaction_end = rows_.get_dialect().has_transaction_end;
      has_transaction_end != nullptr && has_transaction_end(statement.text)) {
    keep_error({ErrorCode::storage, "apply must not end its transaction"});
  }
  rows_.queue_statement(std::move(statement));
}

Result<std::vector<Row>> BatchTransaction::run_statements() {
  Result<std::vector<Row>> rows = std::vector<Row>();
  catch_failed_allocation([&] {
    inserts_.flush_rows();
    if (!error_) {
      rows = rows_.run_statements();
      keep_statement_error(rows ? Status() : rows.error());
    }
  });
  return error_ ? *error_ : std::move(rows);
}

void BatchTransaction::keep_statement_error(const Status& status) {
  if (!status) {
    is_statement_error_ = true;
    is_error_ambiguous_ = connection_.has_ambiguous_error() && !rows_.has_unconfirmed_claims();
    keep_error(status.error());
  }
}

std::optional<std::size_t> BatchTransaction::find_index(const Message& message) {
  const auto found = std::ranges::find_if(
      batch_, [&](const PendingMessage* pending) { return &pending->message == &message; });
  if (found == batch_.end()) {
    keep_error({ErrorCode::invalid_argument, "message is not in this batch"});
    return std::nullopt;
  }
  return found - batch_.begin();
}

void BatchTransaction::keep_error(const Error& error) {
  if (!error_ || (is_database_at_fault(error) && !is_database_at_fault(*error_))) {
    error_ = error;
  }
}

}  // namespace pullwire::sql
