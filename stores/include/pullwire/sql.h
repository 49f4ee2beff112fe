/* The SQL receipt stores and the transactional consumer in C. sqlite.hpp, postgres.hpp and
 * consumer.hpp describe them. Link pullwire::sqlite or pullwire::postgres. */
#ifndef PULLWIRE_SQL_H
#define PULLWIRE_SQL_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/pullwire.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

struct pg_conn;
struct sqlite3;
typedef struct pullwire_consumer pullwire_consumer;
typedef struct pullwire_transaction pullwire_transaction;

typedef enum pullwire_value_type {
  PULLWIRE_VALUE_NULL = 0,
  PULLWIRE_VALUE_INTEGER = 1,
  PULLWIRE_VALUE_DOUBLE = 2,
  PULLWIRE_VALUE_TEXT = 3,
  PULLWIRE_VALUE_BLOB = 4
} pullwire_value_type;

/* Only the field of `type` is used; text and blobs use `bytes`. */
typedef struct pullwire_value {
  pullwire_value_type type;
  int64_t integer;
  double number;
  pullwire_bytes bytes;
} pullwire_value;

/* The arguments of a callback are valid until it returns. Its messages must not be settled. */
typedef struct pullwire_consumer_options {
  size_t struct_size;
  /* Its `receipts` must be NULL. */
  const pullwire_receiver_options* receiver;
  const char* const* schema;
  size_t schema_count;
  void* context;
  /* Required. If it fails, it returns a call's status or pullwire_set_last_error(...). */
  pullwire_status (*apply)(void* context, pullwire_transaction* transaction,
                           const pullwire_message* messages, size_t message_count);
  size_t max_batch_size;
  uint32_t worker_count;
  void (*handle_event)(void* context, pullwire_receiver* receiver, const pullwire_event* event);
  void (*handle_failure)(void* context, const pullwire_message* message, pullwire_status status,
                         const char* error_message);
} pullwire_consumer_options;

/* Zero timeouts are the defaults. */
typedef struct pullwire_sqlite_options {
  size_t struct_size;
  const char* path;
  int64_t busy_timeout;
} pullwire_sqlite_options;

typedef struct pullwire_postgres_options {
  size_t struct_size;
  const char* connection_string;
  int64_t statement_timeout;
  int64_t takeover_timeout;
} pullwire_postgres_options;

pullwire_status pullwire_sqlite_open_receipt_store(const pullwire_sqlite_options* database,
                                                   pullwire_receipt_store** store);
pullwire_status pullwire_sqlite_open_consumer(const pullwire_sqlite_options* database,
                                              const pullwire_consumer_options* options,
                                              pullwire_consumer** consumer);
/* `results` has `receipt_count` elements. */
pullwire_status pullwire_sqlite_claim_receipts(struct sqlite3* database,
                                               const pullwire_receipt* receipts,
                                               size_t receipt_count,
                                               pullwire_claim_result* results);

pullwire_status pullwire_postgres_open_receipt_store(const pullwire_postgres_options* database,
                                                     pullwire_receipt_store** store);
pullwire_status pullwire_postgres_open_consumer(const pullwire_postgres_options* database,
                                                const pullwire_consumer_options* options,
                                                pullwire_consumer** consumer);
pullwire_status pullwire_postgres_promote_store(const pullwire_postgres_options* database);
pullwire_status pullwire_postgres_claim_receipts(struct pg_conn* connection,
                                                 const pullwire_receipt* receipts,
                                                 size_t receipt_count, int64_t timeout,
                                                 pullwire_claim_result* results);

/* The consumer owns the result. Do not free it, and do not receive messages or events from it. */
pullwire_receiver* pullwire_consumer_get_receiver(pullwire_consumer* consumer);
/* In a callback of the consumer, this fails with PULLWIRE_INVALID_ARGUMENT. Such a callback
 * must not free the consumer. */
pullwire_status pullwire_consumer_close(pullwire_consumer* consumer, int64_t timeout);
void pullwire_consumer_free(pullwire_consumer* consumer);

/* An error of one of the following functions fails the transaction, even if `apply` ignores it.
 * The first three copy their arguments. */
pullwire_status pullwire_transaction_execute(pullwire_transaction* transaction, const char* text,
                                             const pullwire_value* parameters,
                                             size_t parameter_count);
pullwire_status pullwire_transaction_insert_row(pullwire_transaction* transaction, const char* text,
                                                const pullwire_value* parameters,
                                                size_t parameter_count);
pullwire_status pullwire_transaction_query(pullwire_transaction* transaction, const char* text,
                                           const pullwire_value* parameters, size_t parameter_count,
                                           void (*handle_row)(void* context,
                                                              const pullwire_value* values,
                                                              size_t value_count),
                                           void* context);
/* `message_index` is the message's index in the arguments of `apply`. */
pullwire_status pullwire_transaction_reject(pullwire_transaction* transaction, size_t message_index,
                                            uint32_t code, const char* reason, size_t reason_size);
pullwire_status pullwire_transaction_set_reply(pullwire_transaction* transaction,
                                               size_t message_index, const char* reply,
                                               size_t reply_size);
pullwire_status pullwire_transaction_get_native_handle(pullwire_transaction* transaction,
                                                       void** handle);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_SQL_H */
