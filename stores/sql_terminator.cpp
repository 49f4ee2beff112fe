#include "sql_terminator.hpp"

#include <algorithm>
#include <utility>

#include "scoped_signal_mask.hpp"
#include "sql_transaction.hpp"

namespace pullwire::sql {
namespace {

constexpr Duration kRequestLifetime = 5 * kMaxWaitInterval;
/// On a saturated server every statement waits, and so causes requests. After each, the thread
/// pauses this many times as long as it took, and at most kRequestLifetime.
constexpr int kPauseFactor = 4;
constexpr std::size_t kMaxErrorCount = 64;

}  // namespace

Status Terminator::request_termination(Request request) {
  const std::scoped_lock lock(mutex_);
  if (const auto failed = std::ranges::find(errors_, request.marker, &MarkedError::first);
      failed != errors_.end()) {
    const Error error = std::move(failed->second);
    errors_.erase(failed);
    return error;
  }
  if (!thread_.joinable()) {
    const ScopedSignalMask scope(make_full_signal_set());
    try {
      thread_ = std::jthread(std::bind_front(&Terminator::run_thread, this));
    } catch (const std::system_error&) {
      // The caller repeats its request, until `statement_timeout`.
      return {};
    }
  }
  auto queued = std::ranges::find(requests_, request.marker,
                                  [](const QueuedRequest& other) { return other.request.marker; });
  if (queued == requests_.end()) {
    queued = requests_.emplace(queued);
  }
  *queued = {std::move(request), Clock::now() + kRequestLifetime};
  changed_.notify_one();
  return {};
}

std::optional<Terminator::Request> Terminator::take_request() {
  const std::scoped_lock lock(mutex_);
  while (!requests_.empty()) {
    QueuedRequest queued = std::move(requests_.front());
    requests_.pop_front();
    if (Clock::now() < queued.expiry_time) {
      return std::move(queued.request);
    }
  }
  return std::nullopt;
}

void Terminator::run_thread(const std::stop_token& stop_token) {
  for (Clock::time_point resume_time;;) {
    if (std::unique_lock lock(mutex_); resume_time > Clock::now()) {
      changed_.wait_until(lock, stop_token, resume_time, [] { return false; });
    }
    if (std::unique_lock lock(mutex_); !changed_.wait(lock, stop_token, [this] {
          return !requests_.empty();
        }) || stop_token.stop_requested()) {
      return;
    }
    auto lease = pool_.take_connection(TransactionKind::read, kRequestLifetime);
    std::optional<Request> request = take_request();
    if (!lease) {
      continue;
    }
    if (!request) {
      lease->mark_reusable();
      continue;
    }
    const std::int64_t marker = request->marker;
    const bool has_timed_out = request->wait_time >= database_.takeover_timeout;
    const Clock::time_point start_time = Clock::now();
    const Status status = run_request(*lease, std::move(*request));
    const Clock::time_point now = Clock::now();
    resume_time = now + std::min<Duration>(kPauseFactor * (now - start_time), kRequestLifetime);
    if (!status && has_timed_out) {
      const std::scoped_lock lock(mutex_);
      errors_.emplace_back(marker, status.error());
      if (errors_.size() > kMaxErrorCount) {
        errors_.pop_front();
      }
    }
  }
}

Status Terminator::run_request(ConnectionPool::Lease& lease, Request request) const {
  // The age of another role's transaction is hidden, but it is at least the time of this wait.
  const bool has_timed_out = request.wait_time >= database_.takeover_timeout;
  const auto min_age_ms = database_.takeover_timeout / std::chrono::milliseconds(1);
  // A batch cannot be empty, and no row has this key.
  request.keys.emplace_back();
  const Statement statement{
      database_.dialect.terminate_blockers,
      {request.marker, min_age_ms, make_value(has_timed_out), activity_.format_active_markers(),
       request.scope == Scope::all_blockers ? Value()
                                            : Value(activity_.format_abandoned_markers())},
      make_key_batch(request.keys)};
  Connection& connection = *lease->connection;
  auto rows = connection.run_statement(statement);
  if (!rows) {
    // After SET ROLE, only the user who logged in may have the right to end its own sessions.
    rows = connection.run_statements(
        std::vector<Statement>{{database_.dialect.assume_login_role}, statement}, {});
  }
  if (!rows) {
    return rows.error();
  }
  lease.mark_reusable();
  return {};
}

}  // namespace pullwire::sql
