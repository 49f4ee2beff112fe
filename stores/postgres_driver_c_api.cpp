// The functions of pullwire/sql_driver.h.
#include "c_api.hpp"
#include "postgres_driver_connection.hpp"
#include "postgres_lexer.hpp"
#include "postgres_store.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire {

postgres::SharedDriver postgres::read_driver(const pullwire_sql_driver* driver) {
  const auto release = [](const pullwire_sql_driver* released) {
    if (released->release != nullptr) {
      released->release(released->context);
    }
    delete released;
  };
  const std::shared_ptr<pullwire_sql_driver> shared(new pullwire_sql_driver{}, release);
  c_api::read_options(driver, *shared);
  if (shared->open == nullptr || shared->execute == nullptr || shared->query == nullptr ||
      shared->begin == nullptr || shared->commit == nullptr || shared->rollback == nullptr ||
      shared->abort == nullptr || shared->close == nullptr) {
    throw std::invalid_argument("a callback of driver is NULL; only release is optional");
  }
  if (const auto style = std::bit_cast<unsigned>(shared->placeholder_style);
      style > PULLWIRE_PLACEHOLDER_QUESTION_MARK) {
    throw std::invalid_argument("placeholder_style is " + std::to_string(style) +
                                "; expected 0 or 1");
  }
  const StoreOptions defaults;
  shared->statement_timeout =
      c_api::read_timeout(shared->statement_timeout, defaults.statement_timeout).count();
  shared->takeover_timeout =
      c_api::read_timeout(shared->takeover_timeout, defaults.takeover_timeout).count();
  return shared;
}

namespace c_api {
namespace {

postgres::ErrorReport read_report(const pullwire_sql_error* error) {
  const pullwire_sql_error source = read_options(error);
  return {read_optional_string(source.sqlstate),    read_optional_string(source.message),
          read_optional_string(source.detail),      read_optional_string(source.schema_name),
          read_optional_string(source.table_name),  read_optional_string(source.constraint_name),
          read_optional_string(source.source_file), read_optional_string(source.source_function)};
}

/// If `store` throws, the call has failed, whatever its callback returns.
void store_in_call(pullwire_sql_call* call, auto store) {
  if (call != nullptr && call_guarded(store) != PULLWIRE_OK) {
    call->error.emplace();
    call_guarded([&] { call->error->message = pullwire_get_last_error(); });
  }
}

postgres::DriverConnection* find_connection(const pullwire_transaction* transaction) {
  return static_cast<postgres::DriverConnection*>(
      transaction != nullptr ? transaction->driver_connection : nullptr);
}

Error fail_transaction(pullwire_transaction& handle, const postgres::ErrorReport& report) {
  postgres::DriverConnection& connection =
      dereference(find_connection(&handle), "the driver of transaction");
  // The error of this statement decides how the transaction has failed.
  connection.set_application_error(report);
  const Result<void*> result = handle.transaction.get_native_handle();
  connection.set_application_error(std::nullopt);
  return result ? Error{ErrorCode::invalid_argument, report.message} : result.error();
}

}  // namespace

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

void pullwire_sql_call_set_result(pullwire_sql_call* call, const void* data, size_t size) {
  store_in_call(call, [&] {
    call->result = read_bytes({static_cast<const char*>(data), size}, "data");
  });
}

void pullwire_sql_call_set_error(pullwire_sql_call* call, const pullwire_sql_error* error) {
  store_in_call(call, [&] { call->error = read_report(error); });
}

void pullwire_sql_call_add_warning(pullwire_sql_call* call, const pullwire_sql_error* warning) {
  store_in_call(call, [&] { call->warnings.push_back(read_report(warning)); });
}

void pullwire_sql_call_set_session(pullwire_sql_call* call, int64_t process_id,
                                   int needs_deallocation) {
  store_in_call(call, [&] { call->session = {process_id, needs_deallocation != 0}; });
}

pullwire_status pullwire_postgres_open_driver_consumer(const pullwire_sql_driver* driver,
                                                       const pullwire_consumer_options* options,
                                                       pullwire_consumer** consumer) {
  return call_guarded([&] {
    const postgres::SharedDriver shared = postgres::read_driver(driver);
    return export_consumer(options, std::bind_front(postgres::open_driver_consumer, shared),
                           dereference(consumer, "consumer"), true);
  });
}

pullwire_status pullwire_postgres_open_driver_receipt_store(const pullwire_sql_driver* driver,
                                                            pullwire_receipt_store** store) {
  return call_guarded([&] {
    postgres::SharedDriver shared = postgres::read_driver(driver);
    pullwire_receipt_store*& output = dereference(store, "store");
    return export_store(postgres::open_driver_receipt_store(std::move(shared)), output);
  });
}

uint64_t pullwire_transaction_get_connection(const pullwire_transaction* transaction) {
  const postgres::DriverConnection* connection = find_connection(transaction);
  return connection != nullptr ? connection->get_lent_connection() : 0;
}

int pullwire_postgres_has_transaction_end(const char* text, size_t size) {
  return text != nullptr && postgres::has_transaction_end({text, size}) ? 1 : 0;
}

int pullwire_transaction_has_session_guard(const pullwire_transaction* transaction) {
  const postgres::DriverConnection* connection = find_connection(transaction);
  return connection != nullptr && connection->needs_session_guard() ? 1 : 0;
}

pullwire_status pullwire_transaction_require_session_guard(pullwire_transaction* transaction) {
  return call_guarded([&]() -> Status {
    dereference(find_connection(transaction), "the driver of transaction").require_session_guard();
    const Result<void*> result = transaction->transaction.get_native_handle();
    return result ? Status() : result.error();
  });
}

pullwire_status pullwire_transaction_set_statement_error(pullwire_transaction* transaction,
                                                         const pullwire_sql_error* error) {
  return call_guarded([&] {
    dereference(find_connection(transaction), "the driver of transaction")
        .set_statement_error(read_report(error));
  });
}

pullwire_status pullwire_transaction_fail(pullwire_transaction* transaction,
                                          const pullwire_sql_error* error) {
  return call_guarded([&]() -> Status {
    return fail_transaction(dereference(transaction, "transaction"), read_report(error));
  });
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace c_api
}  // namespace pullwire
