#include "postgres_bridge.h"

#include "_cgo_export.h"

static int forward_open(void* target, int64_t timeout, uint64_t* connection,
                        pullwire_sql_call* call) {
  return pullwireOpenConnection((uintptr_t)target, timeout, connection, call);
}

static int forward_execute(void* target, uint64_t connection, const char* script,
                           pullwire_sql_call* call) {
  (void)target;
  return pullwireExecute(connection, (char*)script, call);
}

static int forward_query(void* target, uint64_t connection, const char* text,
                         const char* const* parameters, size_t parameter_count,
                         pullwire_sql_call* call) {
  (void)target;
  return pullwireQuery(connection, (char*)text, (char**)parameters, parameter_count, call);
}

static int forward_begin(void* target, uint64_t connection, pullwire_sql_call* call) {
  (void)target;
  return pullwireRunTransactionStep(connection, BRIDGE_BEGIN, call);
}

static int forward_commit(void* target, uint64_t connection, pullwire_sql_call* call) {
  (void)target;
  return pullwireRunTransactionStep(connection, BRIDGE_COMMIT, call);
}

static int forward_rollback(void* target, uint64_t connection, pullwire_sql_call* call) {
  (void)target;
  return pullwireRunTransactionStep(connection, BRIDGE_ROLLBACK, call);
}

static void forward_abort(void* target, uint64_t connection) {
  (void)target;
  pullwireAbortConnection(connection);
}

static void forward_close(void* target, uint64_t connection) {
  (void)target;
  pullwireCloseConnection(connection);
}

static pullwire_status forward_apply(void* target, pullwire_transaction* transaction,
                                     const pullwire_message* messages, size_t message_count) {
  return pullwireApply((uintptr_t)target, transaction, (pullwire_message*)messages, message_count);
}

static void forward_event(void* target, pullwire_receiver* receiver, const pullwire_event* event) {
  (void)receiver;
  pullwireHandleConsumerEvent((uintptr_t)target, (pullwire_event*)event);
}

static void forward_failure(void* target, const pullwire_message* message, pullwire_status status,
                            const char* error_message) {
  pullwireHandleFailure((uintptr_t)target, (pullwire_message*)message, status,
                        (char*)error_message);
}

pullwire_status bridge_open_consumer(pullwire_sql_driver driver, pullwire_consumer_options options,
                                     uintptr_t target, pullwire_consumer** consumer,
                                     pullwire_error* error) {
  driver.context = options.context = (void*)target;
  driver.open = forward_open;
  driver.execute = forward_execute;
  driver.query = forward_query;
  driver.begin = forward_begin;
  driver.commit = forward_commit;
  driver.rollback = forward_rollback;
  driver.abort = forward_abort;
  driver.close = forward_close;
  options.apply = forward_apply;
  options.handle_event = forward_event;
  options.handle_failure = forward_failure;
  return pullwire_copy_error(pullwire_postgres_open_driver_consumer(&driver, &options, consumer),
                             error);
}

pullwire_status bridge_close_consumer(pullwire_consumer* consumer, int64_t timeout,
                                      pullwire_error* error) {
  return pullwire_copy_error(pullwire_consumer_close(consumer, timeout), error);
}

pullwire_status bridge_open_postgres_store(const char* connection_string,
                                           pullwire_receipt_store** store, pullwire_error* error) {
  const pullwire_postgres_options options = {.struct_size = sizeof options,
                                             .connection_string = connection_string};
  return pullwire_copy_error(pullwire_postgres_open_receipt_store(&options, store), error);
}
