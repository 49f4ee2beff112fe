#include "jdbc_driver.hpp"

#include <atomic>

namespace pullwire::java {
namespace {

jobject get_object(void* context) {
  return static_cast<jobject>(context);
}

int open_connection(void* context, std::int64_t /*timeout*/, std::uint64_t* connection,
                    pullwire_sql_call* call) {
  static std::atomic<std::uint64_t> last_connection = 0;
  *connection = ++last_connection;
  return call_java(get_object(context), "openConnection", *connection, call);
}

void set_sql_result(pullwire_sql_call* call, std::string_view result) {
  pullwire_sql_call_set_result(call, result.data(), result.size());
}

void set_sql_session(pullwire_sql_call* call, std::int64_t process_id, bool keeps_statements) {
  pullwire_sql_call_set_session(call, process_id, keeps_statements ? 1 : 0);
}

bool has_transaction_end(std::string_view text) {
  return pullwire_postgres_has_transaction_end(text.data(), text.size()) == 1;
}

template <auto kReport>
void report_sql_error(pullwire_sql_call* call, Options error) {
  const auto converted = error.decode_value<pullwire_sql_error>();
  kReport(call, &converted);
}

pullwire_receipt_store* open_database_store(Options options, jobject jdbc_driver) {
  const pullwire_sql_driver driver = make_sql_driver(options, jdbc_driver);
  return create_handle<pullwire_receipt_store>(pullwire_postgres_open_driver_receipt_store,
                                               &driver);
}

}  // namespace

pullwire_sql_driver make_sql_driver(Options& options, jobject jdbc_driver) {
  auto driver = options.decode_value<pullwire_sql_driver>();
  driver.placeholder_style = PULLWIRE_PLACEHOLDER_QUESTION_MARK;
  driver.reports_warnings = 1;
  driver.open = open_connection;
  driver.execute = [](auto context, auto connection, auto script, auto call) -> int {
    return call_java(get_object(context), "executeScript", connection, script, call);
  };
  driver.query = [](auto context, auto connection, auto text, auto parameters, auto parameter_count,
                    auto call) -> int {
    return call_java(get_object(context), "runQuery", connection, text,
                     encode_sequence(std::span(parameters, parameter_count)), call);
  };
  driver.begin = [](auto context, auto connection, auto call) -> int {
    return call_java(get_object(context), "beginTransaction", connection, call);
  };
  driver.commit = [](auto context, auto connection, auto call) -> int {
    return call_java(get_object(context), "commitTransaction", connection, call);
  };
  driver.rollback = [](auto context, auto connection, auto call) -> int {
    return call_java(get_object(context), "rollBackTransaction", connection, call);
  };
  driver.abort = [](auto context, auto connection) {
    call_java(get_object(context), "abortConnection", connection);
  };
  driver.close = [](auto context, auto connection) {
    call_java(get_object(context), "closeConnection", connection);
  };
  driver.release = [](void* context) { delete_global_reference(get_object(context)); };
  driver.context = find_environment()->NewGlobalRef(jdbc_driver);
  return driver;
}

std::vector<NativeMethod> list_driver_methods() {
  return {bind_method<set_sql_result>("setSqlResult"),
          bind_method<report_sql_error<pullwire_sql_call_set_error>>("setSqlError"),
          bind_method<report_sql_error<pullwire_sql_call_add_warning>>("addSqlWarning"),
          bind_method<set_sql_session>("setSqlSession"),
          bind_method<has_transaction_end>("hasTransactionEnd"),
          bind_method<open_database_store>("openDatabaseStore")};
}

}  // namespace pullwire::java
