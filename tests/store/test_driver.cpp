#include "tests/store/test_driver.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <bit>

#include "stores/application_calls.hpp"
#include "stores/c_api.hpp"
#include "stores/postgres_connection.hpp"
#include "stores/postgres_driver_text.hpp"
#include "stores/postgres_store.hpp"

namespace pullwire {
namespace {

using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

bool has_failed(const ResultHandle& result) {
  return PQresultStatus(result.get()) != PGRES_COMMAND_OK &&
         PQresultStatus(result.get()) != PGRES_TUPLES_OK;
}

/// The result borrows from `result`.
pullwire_sql_error convert_report(const PGresult* result) {
  const auto get_field = [result](int field) { return PQresultErrorField(result, field); };
  return {sizeof(pullwire_sql_error),         get_field(PG_DIAG_SQLSTATE),
          PQresultErrorMessage(result),       get_field(PG_DIAG_MESSAGE_DETAIL),
          get_field(PG_DIAG_SCHEMA_NAME),     get_field(PG_DIAG_TABLE_NAME),
          get_field(PG_DIAG_CONSTRAINT_NAME), get_field(PG_DIAG_SOURCE_FILE),
          get_field(PG_DIAG_SOURCE_FUNCTION)};
}

int fail_call(pullwire_sql_call* call, const char* message) {
  const pullwire_sql_error error{.struct_size = sizeof error, .message = message};
  pullwire_sql_call_set_error(call, &error);
  return 0;
}

std::string number_placeholders(std::string_view text) {
  std::string numbered;
  for (int number = 0; const char character : text) {
    numbered += character == '?' ? "$" + std::to_string(++number) : std::string(1, character);
  }
  return numbered;
}

}  // namespace

class TestDriver::Connection {
 public:
  explicit Connection(TestDriver& driver)
      : driver_(driver),
        handle_(PQconnectdb(driver.options.connection_string.c_str()), PQfinish),
        is_in_transaction_(!driver.has_auto_commit) {
    const auto receive_notice = [](void* context, const PGresult* notice) {
      const auto& self = *static_cast<Connection*>(context);
      if (self.call_ != nullptr && self.is_jdbc()) {
        const pullwire_sql_error warning = convert_report(notice);
        pullwire_sql_call_add_warning(self.call_, &warning);
      }
    };
    PQsetNoticeReceiver(get_handle(), receive_notice, this);
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { ::close(descriptor_); }

  static Connection& from_number(std::uint64_t number) {
    return *std::bit_cast<Connection*>(number);
  }
  PGconn* get_handle() const { return handle_.get(); }
  void abort() const { ::shutdown(descriptor_, SHUT_RDWR); }

  ResultHandle run_text(const std::string& text, std::span<const char* const> parameters = {},
                        bool has_rows = false) const {
    if (is_jdbc() && is_in_transaction_ && PQtransactionStatus(get_handle()) == PQTRANS_IDLE) {
      PQclear(PQexec(get_handle(), "BEGIN"));
    }
    return {has_rows ? PQexecParams(get_handle(), text.c_str(), static_cast<int>(parameters.size()),
                                    nullptr, parameters.data(), nullptr, nullptr, 1)
                     : PQexec(get_handle(), text.c_str()),
            PQclear};
  }

  /// Runs `function` as the callback `name`, with its fault.
  int run_call(std::string_view name, std::string_view text, pullwire_sql_call* call,
               const std::function<int()>& function) {
    const Fault fault = driver_.select_fault ? driver_.select_fault(name, text) : Fault::none;
    if (fault == Fault::hang) {
      std::unique_lock lock(driver_.mutex_);
      driver_.changed_.wait(lock, [this] { return driver_.resume_count_ != 0; });
    }
    if (fault == Fault::hang || fault == Fault::failure) {
      return 0;
    }
    call_ = call;
    const int result = function();
    call_ = nullptr;
    if (fault == Fault::lost_reply) {
      abort();
      return fail_call(call, "the connection was reset");
    }
    return result;
  }

  int execute_script(const std::string& script) const { return report_result(run_text(script)); }

  int run_query(const char* text, std::span<const char* const> parameters) const {
    const ResultHandle result =
        run_text(is_jdbc() ? number_placeholders(text) : text, parameters, true);
    if (!has_failed(result)) {
      EXPECT_EQ(PQntuples(result.get()) * PQnfields(result.get()), 1);
      EXPECT_EQ(PQgetisnull(result.get(), 0, 0), 0);
      pullwire_sql_call_set_result(call_, PQgetvalue(result.get(), 0, 0),
                                   PQgetlength(result.get(), 0, 0));
    }
    return report_result(result);
  }

  int begin_transaction() {
    EXPECT_FALSE(is_in_transaction_);
    EXPECT_NE(PQtransactionStatus(get_handle()), PQTRANS_INTRANS);
    const int result = is_jdbc() ? 1 : execute_script("BEGIN");
    is_in_transaction_ = result == 1;
    return result;
  }

  int end_transaction(const char* command) {
    EXPECT_TRUE(std::exchange(is_in_transaction_, false));
    if (PQtransactionStatus(get_handle()) == PQTRANS_IDLE) {
      return is_jdbc() ? 1 : fail_call(call_, "unexpected transaction status idle");
    }
    return execute_script(command);
  }

 private:
  bool is_jdbc() const { return driver_.style == DriverStyle::jdbc; }

  int report_result(const ResultHandle& result) const {
    if (has_failed(result)) {
      const pullwire_sql_error error = convert_report(result.get());
      pullwire_sql_call_set_error(call_, &error);
    }
    return has_failed(result) ? 0 : 1;
  }

  TestDriver& driver_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> handle_;
  /// libpq closes its own descriptor when the connection breaks.
  int descriptor_ = ::fcntl(PQsocket(get_handle()), F_DUPFD_CLOEXEC, 3);
  bool is_in_transaction_;
  pullwire_sql_call* call_ = nullptr;
};

namespace {

/// What a binding gives to `apply`.
class DriverTransaction final : public sql::Transaction {
 public:
  DriverTransaction(sql::Transaction& transaction, TestDriver::Connection& connection)
      : transaction_(transaction), connection_(connection) {}

  void reject(const Message& message, std::uint32_t code, std::string_view reason) override {
    // After a failed statement every query fails, so only the first rejection means anything.
    if (!failure_ || !has_rejection_) {
      transaction_.reject(message, code, reason);
    }
    has_rejection_ = true;
  }
  void set_reply(const Message& message, std::string_view reply) override {
    transaction_.set_reply(message, reply);
  }
  Result<void*> get_native_handle() override { return connection_.get_handle(); }

  void queue_statement(std::string_view text, sql::Row parameters) override {
    if (failure_) {
      return;
    }
    std::string script;
    // A driver sends no statement that it cannot encode.
    const bool is_valid = text.find('\0') == std::string_view::npos &&
                          postgres::append_to_script({std::string(text), parameters}, script);
    result_ = connection_.run_text(is_valid ? script : "invalid statement", {}, true);
    if (has_failed(result_)) {
      failure_ = std::move(result_);
    }
  }

  Result<std::vector<sql::Row>> run_statements() override {
    if (failure_) {
      return Error{ErrorCode::invalid_argument, PQresultErrorMessage(failure_.get())};
    }
    return postgres::convert_result(result_.get());
  }

  const PGresult* get_statement_error() const { return failure_.get(); }
  const PGresult* get_failure() const { return has_rejection_ ? nullptr : failure_.get(); }

 private:
  sql::Transaction& transaction_;
  TestDriver::Connection& connection_;
  ResultHandle result_{nullptr, PQclear};
  ResultHandle failure_{nullptr, PQclear};
  bool has_rejection_ = false;
};

}  // namespace

TestDriver::~TestDriver() {
  resume_calls();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return user_count_ == 0; });
  EXPECT_EQ(connection_count_, 0);
}

pullwire_sql_driver TestDriver::make_callbacks() {
  change_count(user_count_, 1);
  using Call = pullwire_sql_call;
  return {.struct_size = sizeof(pullwire_sql_driver),
          .context = this,
          .placeholder_style = style == DriverStyle::jdbc ? PULLWIRE_PLACEHOLDER_QUESTION_MARK
                                                          : PULLWIRE_PLACEHOLDER_NUMBERED,
          .reports_warnings = style == DriverStyle::jdbc ? 1 : 0,
          .statement_timeout = options.statement_timeout.count(),
          .takeover_timeout = options.takeover_timeout.count(),
          .open =
              [](void* context, std::int64_t timeout, std::uint64_t* number, Call* call) {
                return static_cast<TestDriver*>(context)->open_connection(Duration(timeout),
                                                                          *number, call);
              },
          .execute =
              [](void* /*context*/, std::uint64_t number, const char* script, Call* call) {
                Connection& connection = Connection::from_number(number);
                return connection.run_call("execute", script, call,
                                           [&] { return connection.execute_script(script); });
              },
          .query =
              [](void* /*context*/, std::uint64_t number, const char* text,
                 const char* const* parameters, std::size_t count, Call* call) {
                Connection& connection = Connection::from_number(number);
                return connection.run_call("query", text, call, [&] {
                  return connection.run_query(text, {parameters, count});
                });
              },
          .begin =
              [](void* /*context*/, std::uint64_t number, Call* call) {
                Connection& connection = Connection::from_number(number);
                return connection.run_call("begin", "", call,
                                           [&] { return connection.begin_transaction(); });
              },
          .commit =
              [](void* /*context*/, std::uint64_t number, Call* call) {
                Connection& connection = Connection::from_number(number);
                return connection.run_call("commit", "", call,
                                           [&] { return connection.end_transaction("COMMIT"); });
              },
          .rollback =
              [](void* /*context*/, std::uint64_t number, Call* call) {
                Connection& connection = Connection::from_number(number);
                return connection.run_call("rollback", "", call,
                                           [&] { return connection.end_transaction("ROLLBACK"); });
              },
          .abort = [](void* /*context*/,
                      std::uint64_t number) { Connection::from_number(number).abort(); },
          .close =
              [](void* context, std::uint64_t number) {
                delete &Connection::from_number(number);
                auto& self = *static_cast<TestDriver*>(context);
                self.change_count(self.connection_count_, -1);
              },
          .release =
              [](void* context) {
                auto& self = *static_cast<TestDriver*>(context);
                self.change_count(self.user_count_, -1);
              }};
}

Result<std::shared_ptr<ReceiptStore>> TestDriver::open_store() {
  const pullwire_sql_driver callbacks = make_callbacks();
  return postgres::open_driver_receipt_store(postgres::read_driver(&callbacks));
}

Result<Consumer> TestDriver::open_consumer(ConsumerOptions consumer_options) {
  const auto apply_with_driver = [this, apply = consumer_options.apply](
                                     sql::Transaction& transaction,
                                     std::span<const Message* const> messages) -> Status {
    const Result<void*> native = transaction.get_native_handle();
    if (!native) {
      return native.error();
    }
    pullwire_transaction handle{transaction, messages, *native};
    DriverTransaction adapter(
        transaction, Connection::from_number(pullwire_transaction_get_connection(&handle)));
    Status status = sql::call_application("apply", [&] { return apply(adapter, messages); });
    if (adapter.get_statement_error() != nullptr && !hides_sqlstate) {
      const pullwire_sql_error error = convert_report(adapter.get_statement_error());
      EXPECT_EQ(pullwire_transaction_set_statement_error(&handle, &error), PULLWIRE_OK);
    }
    const PGresult* failure = ignores_errors ? nullptr : adapter.get_failure();
    if (status ? failure == nullptr : status.error().code == ErrorCode::storage) {
      return status;
    }
    pullwire_sql_error error{.struct_size = sizeof error};
    error = failure != nullptr && !hides_sqlstate ? convert_report(failure) : error;
    error.message =
        failure != nullptr ? PQresultErrorMessage(failure) : status.error().message.c_str();
    return c_api::invoke_callback("apply",
                                  [&] { return pullwire_transaction_fail(&handle, &error); });
  };
  if (consumer_options.apply) {
    consumer_options.apply = apply_with_driver;
  }
  const pullwire_sql_driver callbacks = make_callbacks();
  return postgres::open_driver_consumer(postgres::read_driver(&callbacks),
                                        std::move(consumer_options));
}

PGconn* TestDriver::get_handle(std::uint64_t connection) {
  return Connection::from_number(connection).get_handle();
}

void TestDriver::resume_calls() {
  change_count(resume_count_, 1);
}

int TestDriver::get_connection_count() {
  const std::scoped_lock lock(mutex_);
  return connection_count_;
}

int TestDriver::get_user_count() {
  const std::scoped_lock lock(mutex_);
  return user_count_;
}

int TestDriver::open_connection(Duration timeout, std::uint64_t& connection,
                                pullwire_sql_call* call) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_for(lock, timeout,
                         [this] { return connection_count_ < max_connection_count; })) {
    return fail_call(call, "the pool is exhausted");
  }
  ++connection_count_;
  lock.unlock();
  auto opened = std::make_unique<Connection>(*this);
  if (PQstatus(opened->get_handle()) != CONNECTION_OK) {
    change_count(connection_count_, -1);
    return fail_call(call, PQerrorMessage(opened->get_handle()));
  }
  pullwire_sql_call_set_session(call, PQbackendPID(opened->get_handle()),
                                style == DriverStyle::jdbc ? 1 : 0);
  connection = std::bit_cast<std::uint64_t>(opened.release());
  return 1;
}

void TestDriver::change_count(int& count, int change) {
  const std::scoped_lock lock(mutex_);
  count += change;
  changed_.notify_all();
}

}  // namespace pullwire
