#include "batch_transaction.hpp"

#include <algorithm>

#include "application_calls.hpp"

namespace pullwire::sql {

void BatchTransaction::reject(const Message& message, std::uint32_t code, std::string_view reason) {
  // After a failed statement every query fails, so further rejections mean nothing.
  if (const auto index = find_index(message); index && (!error_ || rejections_.empty())) {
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
  // The rows of the last statement are converted, which fails for some column types.
  inserts_.flush_rows();
  append_statement({.text = "SELECT 1", .is_instant = true, .has_unused_rows = true});
  const auto rows = run_statements();
  return rows ? Result(connection_.get_native_handle()) : rows.error();
}

Result<bool> BatchTransaction::apply_and_commit(const Dialect& dialect, const ApplyFunction& apply,
                                                const ReplyWriter& write_replies) {
  call_apply(apply);
  // The application's statements run first, so that their failure is not taken for an outage.
  if (has_replies_ && rejections_.empty() && run_statements()) {
    if (dialect.suspend_apply_settings != nullptr) {
      rows_.queue_statement({dialect.suspend_apply_settings});
    }
    if (const Status status = write_replies(receipts_); !status) {
      keep_error(status.error());
    }
    // Deferred triggers may need them.
    if (dialect.resume_apply_settings != nullptr) {
      rows_.queue_statement({dialect.resume_apply_settings});
    }
  }
  if (rejections_.empty() || (error_ && is_database_at_fault(*error_))) {
    rows_.queue_commit();
    const auto rows = run_statements();
    return rows ? Result(true) : rows.error();
  }
  for (auto& [pending, receipt] : rejections_) {
    pending->receipt = std::move(receipt);
  }
  return false;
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
  for (const PendingMessage* pending : batch_) {
    if (pending->receipt.verdict != Verdict::rejected) {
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
  inserts_.flush_rows();
  append_statement({std::string(text), std::move(parameters)});
}

void BatchTransaction::queue_insert(std::string_view text, Row parameters) {
  if (connection_.has_array_parameters()) {
    inserts_.add_row(text, std::move(parameters));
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
  inserts_.flush_rows();
  if (error_) {
    return *error_;
  }
  auto rows = rows_.run_statements();
  keep_statement_error(rows ? Status() : rows.error());
  return rows;
}

void BatchTransaction::keep_statement_error(const Status& status) {
  if (!status) {
    is_statement_error_ = true;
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
