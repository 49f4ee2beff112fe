#include "worker_transaction.hpp"

#include <algorithm>
#include <utility>

namespace pullwire::sql {

Status WorkerTransaction::commit() {
  queue_lazy_commit();
  const auto rows = run_own_statements();
  return rows ? Status() : rows.error();
}

std::span<const char* const> WorkerTransaction::get_guard() const {
  return has_session_guard_ ? get_dialect().begin_apply : get_dialect().begin_pooled_apply;
}

void WorkerTransaction::begin_apply() {
  has_session_guard_ = connection_.needs_session_guard();
  for (bool is_first = true; const char* text : get_guard()) {
    queue_statement(
        {.text = text, .is_instant = true, .begins_apply = std::exchange(is_first, false)});
  }
  has_begun_apply_ = true;
}

void WorkerTransaction::end_claims(std::span<const std::string> connection_keys) {
  get_queued_statements().back().success_flag = &has_claims_;
  get_queued_statements().back().has_unused_rows = true;
  connection_keys_ = connection_keys;
  has_ended_claims_ = true;
}

void WorkerTransaction::end_apply(bool has_replies) {
  std::vector<Statement>& statements = get_queued_statements();
  const std::size_t guard_size = get_guard().size();
  // No data statement can end a transaction block. Replies need the settings that the guard saves.
  // After a failed renewal of its claims, the transaction is not open, and its guard is gone.
  if (get_dialect().has_receipt_log() && !is_open_ && !has_sent_claims_ && !has_replies &&
      std::ranges::all_of(std::span(statements).subspan(guard_size), is_data_statement,
                          &Statement::text)) {
    statements.erase(statements.begin() + 1,
                     statements.begin() + static_cast<std::ptrdiff_t>(guard_size));
    statements.front().text = "BEGIN";
    has_dropped_guard_ = true;
  } else {
    queue_statement({.text = get_dialect().end_apply, .is_instant = true});
  }
}

Status WorkerTransaction::roll_back_apply() {
  std::vector<Statement> statements{{"ROLLBACK"}};
  if (get_dialect().close_cursors != nullptr) {
    statements.push_back({get_dialect().close_cursors});
  }
  if (get_dialect().reset_session != nullptr && has_session_guard_) {
    statements.push_back({get_dialect().reset_session});
  }
  const auto rows = is_open_ ? connection_.run_statements(statements, {}) : std::vector<Row>();
  publish_keys({});
  has_begun_apply_ = is_open_ = has_ended_claims_ = has_sent_claims_ = has_claims_ = false;
  return rows ? Status() : rows.error();
}

Result<std::vector<Row>> WorkerTransaction::run_statements() {
  is_open_ = has_begun_apply_;
  has_sent_claims_ = has_ended_claims_;
  // A transaction of one round trip is usually too short to be worth it.
  const std::vector<Statement>& statements = get_queued_statements();
  if (has_sent_claims_ && !statements.empty() && statements.back().text != "COMMIT" &&
      statements.back().text != get_dialect().end_write_verification) {
    publish_keys(connection_keys_);
  }
  const ClaimRenewer renew = std::exchange(renew_claims_, {});
  std::vector<Statement> sent = std::exchange(get_queued_statements(), {});
  auto rows = send_statements(sent);
  if (rows || !renew || has_claims_ || !connection_.has_serialization_failure() ||
      !renew_claims(renew)) {
    return rows;
  }
  if (has_dropped_guard_) {
    queue_statement({.text = get_dialect().end_apply, .is_instant = true});
  }
  std::move(std::ranges::find(sent, &has_claims_, &Statement::success_flag) + 1, sent.end(),
            std::back_inserter(get_queued_statements()));
  return LogTransaction::run_statements();
}

bool WorkerTransaction::renew_claims(const ClaimRenewer& renew) {
  if (!roll_back_apply()) {
    // The worker's own rollback then fails too, and it closes the connection.
    is_open_ = has_sent_claims_ = true;
    return false;
  }
  const Result<bool> is_renewed = renew();
  if (is_renewed && *is_renewed) {
    std::ignore = connection_.take_statement_error();
    return true;
  }
  renewal_status_ = is_renewed ? Status() : is_renewed.error();
  has_sent_claims_ = true;
  return false;
}

Status WorkerTransaction::handle_wait(Duration wait_time) {
  if (has_sent_claims_) {
    publish_keys(connection_keys_);
  }
  // Only a receiver blocks a claim. What blocks `apply` may be any client.
  if (!has_claims_ && get_dialect().has_receipt_log()) {
    store_.terminate_stalled_blockers(get_marker(), wait_time);
  }
  return {};
}

void WorkerTransaction::publish_keys(std::span<const std::string> keys) {
  if (std::exchange(has_published_keys_, !keys.empty()) != !keys.empty()) {
    store_.application_locks->set_keys(worker_, keys);
  }
}

}  // namespace pullwire::sql
