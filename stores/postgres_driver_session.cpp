#include "postgres_driver_session.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "scoped_signal_mask.hpp"

namespace pullwire::postgres {
namespace {

using namespace std::chrono_literals;
using Clock = DriverSession::Clock;

/// How long the store waits for a further connection, before it shares those that it has.
constexpr Duration kGrowthTimeout = 250ms;
/// How long a worker waits, before the store gives up its idle connections.
constexpr Duration kWorkerOpenTimeout = 500ms;
constexpr Duration kCloseTimeout = 2s;

Clock::time_point make_deadline(std::int64_t timeout) {
  return Clock::now() + std::min<Duration>(Duration(timeout), std::chrono::years(1));
}

}  // namespace

struct DriverSession::State {
  enum class Phase : std::uint8_t { opening, open, closing, ended };

  /// `driver` is the thread's own copy.
  void run_thread(SharedDriver driver) {
    pullwire_sql_call call;
    std::uint64_t opened = 0;
    const bool is_open =
        callbacks.open(callbacks.context, callbacks.statement_timeout, &opened, &call) == 1;
    std::unique_lock lock(mutex);
    if (is_open) {
      connection = opened;
      description = call.session;
      phase = phase == Phase::opening ? Phase::open : phase;
      spare_deadline = make_deadline(callbacks.statement_timeout);
      changed.notify_all();
      serve_requests(lock);
      lock.unlock();
      callbacks.close(callbacks.context, opened);
    } else {
      failure = make_postgres_error("the driver cannot open a connection: " +
                                    call.error.value_or(ErrorReport()).message);
      phase = Phase::closing;
      lock.unlock();
    }
    driver.reset();
    lock.lock();
    phase = Phase::ended;
    changed.notify_all();
  }

  void serve_requests(std::unique_lock<std::mutex>& lock) {
    while (phase == Phase::open) {
      const Clock::time_point now = Clock::now();
      if (request) {
        const Request taken = std::exchange(request, {});
        lock.unlock();
        pullwire_sql_call call;
        if (taken(callbacks, connection, &call) != 1 && !call.error) {
          call.error = {.message = "a callback of the driver has failed without an error"};
        }
        lock.lock();
        reply = std::move(call);
        changed.notify_all();
      } else if (is_spare && now >= spare_deadline) {
        phase = Phase::closing;
      } else if (apply_deadline && now >= *apply_deadline) {
        abort_connection(lock, make_postgres_error("apply took longer than statement_timeout"));
      } else {
        // Waking up now and then saves a notification for each new deadline.
        changed.wait_until(lock, std::min(apply_deadline.value_or(Clock::time_point::max()),
                                          make_deadline(callbacks.statement_timeout / 2)));
      }
    }
  }

  void abort_connection(std::unique_lock<std::mutex>& lock, Error cause) {
    apply_deadline.reset();
    if (!failure) {
      failure = std::move(cause);
      lock.unlock();
      callbacks.abort(callbacks.context, connection);
      lock.lock();
    }
  }

  /// Makes the session a spare one if it is still opening at `deadline`.
  Status wait_until_open(Clock::time_point deadline) {
    std::unique_lock lock(mutex);
    if (!changed.wait_until(lock, deadline, [this] { return phase != Phase::opening; })) {
      is_spare = true;
      return make_postgres_error("the driver's pool has no free connection, or cannot connect");
    }
    return failure ? Status(*failure) : Status();
  }

  void request_close() {
    const std::scoped_lock lock(mutex);
    phase = std::max(phase, Phase::closing);
    changed.notify_all();
  }

  const pullwire_sql_driver callbacks;
  const Clock::time_point start_time = Clock::now();
  /// Guards the members below.
  std::mutex mutex;
  std::condition_variable changed;
  Phase phase = Phase::opening;
  std::uint64_t connection = 0;
  /// Constant once it is open.
  SessionDescription description;
  /// Why it did not open, or was aborted.
  std::optional<Error> failure;
  Request request;
  std::optional<pullwire_sql_call> reply;
  std::optional<Clock::time_point> apply_deadline;
  /// A session that no caller has or waits for goes back to the pool at the deadline.
  bool is_spare = false;
  Clock::time_point spare_deadline;
  /// Whether the store has it, and not a worker.
  bool is_shared = false;
};

DriverSession::~DriverSession() {
  if (state_) {
    state_->request_close();
  }
}

pullwire_sql_call DriverSession::run_call(Request request, const sql::WaitCallback& handle_wait) {
  State& state = *state_;
  const Clock::time_point start = Clock::now();
  const Clock::time_point deadline = make_deadline(state.callbacks.statement_timeout);
  std::unique_lock lock(state.mutex);
  state.apply_deadline.reset();
  if (!state.failure) {
    state.request = std::move(request);
    state.changed.notify_all();
  }
  for (Duration interval = sql::kMinWaitInterval; !state.failure;
       interval = std::min<Duration>(2 * interval, sql::kMaxWaitInterval)) {
    if (state.changed.wait_for(lock, interval, [&] { return state.reply.has_value(); })) {
      pullwire_sql_call reply = *std::exchange(state.reply, std::nullopt);
      // The server has not answered, so the state of its session is unknown.
      if (reply.error && reply.error->state.empty()) {
        state.abort_connection(lock, convert_error(*reply.error));
      }
      return reply;
    }
    Status status = make_postgres_error("no reply within statement_timeout");
    if (Clock::now() < deadline) {
      lock.unlock();
      status = handle_wait ? handle_wait(Clock::now() - start) : Status();
      lock.lock();
    }
    if (!status) {
      state.request = {};
      state.abort_connection(lock, status.error());
    }
  }
  return {.error = ErrorReport{}};
}

std::uint64_t DriverSession::lend_connection() {
  const std::scoped_lock lock(state_->mutex);
  state_->apply_deadline = make_deadline(state_->callbacks.statement_timeout);
  return state_->connection;
}

Status DriverSession::get_status() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->failure ? Status(*state_->failure) : Status();
}

const SessionDescription& DriverSession::get_description() const {
  return state_->description;
}

DriverConnector::~DriverConnector() {
  const Clock::time_point deadline = Clock::now() + kCloseTimeout;
  for (const StatePointer& state : sessions_) {
    state->request_close();
  }
  for (const StatePointer& state : sessions_) {
    std::unique_lock lock(state->mutex);
    state->changed.wait_until(lock, deadline,
                              [&] { return state->phase == DriverSession::State::Phase::ended; });
  }
}

Status DriverConnector::reserve_sessions(std::size_t count) {
  std::vector<StatePointer> reserved;
  while (reserved.size() < count) {
    Result<StatePointer> state = take_session();
    if (!state) {
      return state.error();
    }
    reserved.push_back(std::move(*state));
  }
  const Clock::time_point deadline = make_deadline(driver_->statement_timeout);
  std::size_t open_count = 0;
  Status status;
  for (const StatePointer& state : reserved) {
    if (Status opened = state->wait_until_open(deadline); opened) {
      ++open_count;
    } else {
      status = std::move(opened);
    }
  }
  for (const StatePointer& state : reserved) {
    const std::scoped_lock lock(state->mutex);
    state->is_spare = true;
  }
  if (status || open_count == 0) {
    return status;
  }
  return Error{ErrorCode::storage, "the consumer needs worker_count + 2 = " +
                                       std::to_string(count) + " connections, and got " +
                                       std::to_string(open_count) + ": " + status.error().message};
}

Result<DriverSession> DriverConnector::open_session(sql::ConnectionPurpose purpose) {
  Result<StatePointer> state = take_session();
  const Status status =
      state ? (*state)->wait_until_open(Clock::now() + get_open_timeout(**state, purpose))
            : state.error();
  if (!status) {
    return status.error();
  }
  const std::scoped_lock lock((*state)->mutex);
  (*state)->is_shared = purpose != sql::ConnectionPurpose::apply;
  return DriverSession(*state);
}

Duration DriverConnector::get_open_timeout(const DriverSession::State& state,
                                           sql::ConnectionPurpose purpose) {
  const auto is_shared = [](const StatePointer& other) {
    const std::scoped_lock lock(other->mutex);
    return other->is_shared && other->phase == DriverSession::State::Phase::open;
  };
  const std::scoped_lock lock(mutex_);
  if (purpose == sql::ConnectionPurpose::setup || std::ranges::none_of(sessions_, is_shared)) {
    return make_deadline(driver_->statement_timeout) - Clock::now();
  }
  return purpose == sql::ConnectionPurpose::apply
             ? kWorkerOpenTimeout
             : state.start_time + kGrowthTimeout - Clock::now();
}

Result<DriverConnector::StatePointer> DriverConnector::take_session() {
  using enum DriverSession::State::Phase;
  const std::scoped_lock lock(mutex_);
  std::erase_if(sessions_, [](const StatePointer& state) {
    const std::scoped_lock state_lock(state->mutex);
    return state->phase == ended;
  });
  for (const auto phase : {open, opening}) {
    for (const StatePointer& state : sessions_) {
      const std::scoped_lock state_lock(state->mutex);
      // An `open` that ignores its timeout must not keep the others from being tried.
      const bool is_overdue = phase == opening && Clock::now() - state->start_time >
                                                      Duration(driver_->statement_timeout);
      if (state->phase == phase && !is_overdue && std::exchange(state->is_spare, false)) {
        return state;
      }
    }
  }
  auto state = std::make_shared<DriverSession::State>(*driver_);
  const ScopedSignalMask scope(make_full_signal_set());
  try {
    std::thread(&DriverSession::State::run_thread, state, driver_).detach();
  } catch (const std::system_error& error) {
    return Error{ErrorCode::storage, std::string("cannot start a thread: ") + error.what()};
  }
  sessions_.push_back(state);
  return state;
}

}  // namespace pullwire::postgres
