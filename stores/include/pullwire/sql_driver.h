/* The transactional consumer on PostgreSQL through a language's own driver and connection pool,
 * such as database/sql or JDBC. Link pullwire::postgres.
 *
 * A binding forwards each callback to its driver. It never parses, changes or repeats a statement,
 * and needs no timeout, retry or lock of its own. */
#ifndef PULLWIRE_SQL_DRIVER_H
#define PULLWIRE_SQL_DRIVER_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/sql.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Takes the results of one callback, and is valid until that callback returns. */
typedef struct pullwire_sql_call pullwire_sql_call;

/* An error or a warning of the driver. Any string may be NULL. The fields after `message` are
 * those of PostgreSQL's error reports; fill those that the driver has. */
typedef struct pullwire_sql_error {
  size_t struct_size;
  const char* sqlstate;
  const char* message;
  const char* detail;
  const char* schema_name;
  const char* table_name;
  const char* constraint_name;
  const char* source_file;
  const char* source_function;
} pullwire_sql_error;

typedef enum pullwire_placeholder_style {
  /* $1, $2 and so on. */
  PULLWIRE_PLACEHOLDER_NUMBERED = 0,
  /* As in JDBC. */
  PULLWIRE_PLACEHOLDER_QUESTION_MARK = 1
} pullwire_placeholder_style;

/* All callbacks but `release` are required. Those that return `int` return 1 for
 * success; otherwise they call pullwire_sql_call_set_error and return 0. Each connection has one
 * thread of the library, which makes all of its calls but `abort`. Strings are UTF-8. */
typedef struct pullwire_sql_driver {
  size_t struct_size;
  void* context;
  pullwire_placeholder_style placeholder_style;
  /* 1 if `execute` and `commit` pass the server's warnings to pullwire_sql_call_add_warning. */
  int reports_warnings;
  /* As in pullwire_postgres_options. The first also limits each call of `apply`. */
  int64_t statement_timeout;
  int64_t takeover_timeout;

  /* Takes a connection from the pool for exclusive use, in auto-commit mode, and stores any number
   * that identifies it. It should fail after `timeout` nanoseconds. */
  int (*open)(void* context, int64_t timeout, uint64_t* connection, pullwire_sql_call* call);
  /* Runs `script`, which has no parameters and may have several statements, without preparing it,
   * and discards all results: `ExecContext(ctx, script)` or `Statement.execute(script)`. The script
   * may have BEGIN, COMMIT and ROLLBACK, also after `begin`. */
  int (*execute)(void* context, uint64_t connection, const char* script, pullwire_sql_call* call);
  /* Runs one statement with string parameters, none of which is NULL. It returns one row with one
   * BYTEA value, which is not NULL; pass that to pullwire_sql_call_set_result. */
  int (*query)(void* context, uint64_t connection, const char* text, const char* const* parameters,
               size_t parameter_count, pullwire_sql_call* call);
  /* Begins the driver's transaction for `apply`, with default options. `execute` and `query` run in
   * it until `commit` or `rollback`, each of which returns to auto-commit mode even if it fails. */
  int (*begin)(void* context, uint64_t connection, pullwire_sql_call* call);
  int (*commit)(void* context, uint64_t connection, pullwire_sql_call* call);
  int (*rollback)(void* context, uint64_t connection, pullwire_sql_call* call);
  /* Makes the running call or `apply` fail, and all later ones: cancels the connection's context,
   * or calls `Connection.abort`. It comes at most once, before `close`, and must not block. */
  void (*abort)(void* context, uint64_t connection);
  /* The last call for a connection. Ends the session, in any state, and frees its slot in the pool.
   * The pool must not use the session again, because it has the consumer's settings. */
  void (*close)(void* context, uint64_t connection);
  /* The last call of all. It comes once, also if opening the consumer fails. If the driver hangs,
   * it may come after pullwire_consumer_free has returned. */
  void (*release)(void* context);
} pullwire_sql_driver;

/* These three copy their arguments. */
void pullwire_sql_call_set_result(pullwire_sql_call* call, const void* data, size_t size);
void pullwire_sql_call_set_error(pullwire_sql_call* call, const pullwire_sql_error* error);
void pullwire_sql_call_add_warning(pullwire_sql_call* call, const pullwire_sql_error* warning);

/* For `open`. `process_id` is the one that the server has reported at the connection's startup, or
 * 0 if that is unknown. Unless it is that of the session, the connection may lead to a pooler, and
 * the consumer limits its settings to each transaction. Without this call, it assumes no pooler.
 *
 * No statement of `apply` may be one that an earlier transaction has prepared, because it has the
 * parameter types of that time. Either `begin` clears the driver's cache, or `needs_deallocation`
 * is 1, and the first script of each transaction then has DEALLOCATE ALL. */
void pullwire_sql_call_set_session(pullwire_sql_call* call, int64_t process_id,
                                   int needs_deallocation);

/* Like pullwire_postgres_open_consumer. It keeps between `worker_count` + 1 and `worker_count` + 6
 * connections, and fails if the pool cannot provide `worker_count` + 2. */
pullwire_status pullwire_postgres_open_driver_consumer(const pullwire_sql_driver* driver,
                                                       const pullwire_consumer_options* options,
                                                       pullwire_consumer** consumer);

/* Like pullwire_postgres_open_receipt_store, for a receiver or for pullwire/c/fleet.h. It keeps up
 * to 6 connections, and fails if the pool cannot provide 2. */
pullwire_status pullwire_postgres_open_driver_receipt_store(const pullwire_sql_driver* driver,
                                                            pullwire_receipt_store** store);

/* For `apply`. Returns the connection whose transaction it must use, or 0 for a consumer without a
 * driver. `begin` has been called, and the transaction has the claims of the messages. */
uint64_t pullwire_transaction_get_connection(const pullwire_transaction* transaction);
/* Returns 1 if one of the statements in the `size` bytes at `text` would end the transaction, and
 * otherwise 0. The binding must not send such a text of `apply`, nor its commit or rollback: behind
 * a pooler, later statements would commit in another session. It fails that call and the whole
 * `apply`, with the SQLSTATE 2D000. */
int pullwire_postgres_has_transaction_end(const char* text, size_t size);
/* Returns 1 if the session refuses all writes after a ROLLBACK, which behind a pooler it does only
 * on request. While this returns 0, the binding must not give `apply` the driver's own objects. It
 * fails such a call, and when `apply` has ended, it calls the second function and returns that
 * result. The consumer then repeats the batch with the guard, and blames no message. */
int pullwire_transaction_has_session_guard(const pullwire_transaction* transaction);
pullwire_status pullwire_transaction_require_session_guard(pullwire_transaction* transaction);
/* For the end of an `apply` in which the server has failed a statement, whether or not `apply`
 * fails. Pass the latest such error whose SQLSTATE is not 25P02. It decides whether a rejection
 * stands; without it, none does in an aborted transaction. */
pullwire_status pullwire_transaction_set_statement_error(pullwire_transaction* transaction,
                                                         const pullwire_sql_error* error);
/* For an `apply` that fails with an error or exception; return the result from `apply`. Fill the
 * fields from the driver's error if that is among the causes, and otherwise only `message`. The
 * consumer finds out whether the message, the database or the connection is at fault. */
pullwire_status pullwire_transaction_fail(pullwire_transaction* transaction,
                                          const pullwire_sql_error* error);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_SQL_DRIVER_H */
