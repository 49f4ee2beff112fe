// A pullwire_sql_driver on libpq that is as strict as the drivers of Go and Java, with faults.
#pragma once

#include <libpq-fe.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "pullwire/postgres.hpp"
#include "pullwire/sql_driver.h"

namespace pullwire {

enum class DriverStyle : std::uint8_t {
  /// It has numbered placeholders and no warnings. `begin` needs an idle session, and `commit` and
  /// `rollback` need a transaction block.
  database_sql,
  /// It has question marks and warnings. After `begin`, a statement in an idle session begins a
  /// transaction.
  jdbc,
};

/// Must outlive its consumers.
class TestDriver {
 public:
  class Connection;
  enum class Fault : std::uint8_t {
    none,
    /// The call does nothing and fails.
    failure,
    /// The call takes effect, and then the connection breaks.
    lost_reply,
    /// The call does nothing, ignores `abort`, and returns only after `resume_calls`.
    hang,
  };
  /// Gets the name of the callback, and its text if it has one.
  using FaultSelector = std::function<Fault(std::string_view name, std::string_view text)>;

  TestDriver(std::string connection_string, DriverStyle driver_style)
      : options{std::move(connection_string), std::chrono::seconds(60)}, style(driver_style) {}
  TestDriver(const TestDriver&) = delete;
  TestDriver& operator=(const TestDriver&) = delete;
  /// Waits for `release`.
  ~TestDriver();

  pullwire_sql_driver make_callbacks();
  Result<std::shared_ptr<ReceiptStore>> open_store();
  /// The statements of `consumer_options.apply` use the driver's connection at once, as a binding's
  /// do. Their first error is that of `apply`, unless `ignores_errors`.
  Result<Consumer> open_consumer(ConsumerOptions consumer_options);
  /// For a number from `pullwire_transaction_get_connection`.
  static PGconn* get_handle(std::uint64_t connection);
  void resume_calls();
  int get_connection_count();
  /// Returns how many results of `make_callbacks` are not released.
  int get_user_count();

  /// Set these before a consumer opens.
  postgres::StoreOptions options;
  DriverStyle style;
  int max_connection_count = 100;
  bool has_auto_commit = true;
  bool ignores_errors = false;
  /// Whether `apply` reports only the text of a statement's error.
  bool hides_sqlstate = false;
  FaultSelector select_fault;

 private:
  int open_connection(Duration timeout, std::uint64_t& connection, pullwire_sql_call* call);
  /// Adds `change` to a count, and wakes all waiters.
  void change_count(int& count, int change);

  std::mutex mutex_;
  std::condition_variable changed_;
  int connection_count_ = 0;
  int user_count_ = 0;
  int resume_count_ = 0;
};

}  // namespace pullwire
