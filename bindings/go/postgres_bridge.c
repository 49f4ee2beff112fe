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

static void forward_release(void* target) {
  pullwireReleaseDriver((uintptr_t)target);
}

static pullwire_sql_driver make_driver(bridge_driver source) {
  return (pullwire_sql_driver){.struct_size = sizeof(pullwire_sql_driver),
                               .context = (void*)source.target,
                               .statement_timeout = source.statement_timeout,
                               .takeover_timeout = source.takeover_timeout,
                               .open = forward_open,
                               .execute = forward_execute,
                               .query = forward_query,
                               .begin = forward_begin,
                               .commit = forward_commit,
                               .rollback = forward_rollback,
                               .abort = forward_abort,
                               .close = forward_close,
                               .release = forward_release};
}

pullwire_status bridge_open_store(bridge_driver source, pullwire_receipt_store** store,
                                  pullwire_error* error) {
  const pullwire_sql_driver driver = make_driver(source);
  return pullwire_copy_error(pullwire_postgres_open_driver_receipt_store(&driver, store), error);
}

pullwire_status bridge_open_consumer(bridge_driver source, pullwire_consumer_options options,
                                     uintptr_t target, pullwire_consumer** consumer,
                                     pullwire_error* error) {
  const pullwire_sql_driver driver = make_driver(source);
  options.context = (void*)target;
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
