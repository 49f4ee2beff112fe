// The native methods of the consumer.
#include "endpoint.hpp"
#include "jdbc_driver.hpp"

namespace pullwire::java {
namespace {

jobject get_callbacks(void* context) {
  return static_cast<Context*>(context)->get_callbacks();
}

pullwire_status apply_batch(void* context, pullwire_transaction* transaction,
                            const pullwire_message* messages, std::size_t message_count) {
  // Java reports a failure with `fail_transaction`, unless the JVM itself has failed.
  pullwire_status status = pullwire_set_last_error(PULLWIRE_STORAGE, "cannot call apply");
  const bool has_succeeded =
      call_java(get_callbacks(context), "applyBatch", transaction,
                pullwire_transaction_get_connection(transaction),
                encode_sequence(std::span(messages, message_count)), &status);
  return has_succeeded ? PULLWIRE_OK : status;
}

void fail_transaction(pullwire_transaction* transaction, Options error, pullwire_status* status) {
  const auto converted = error.decode_value<pullwire_sql_error>();
  *status = pullwire_transaction_fail(transaction, &converted);
}

bool has_session_guard(pullwire_transaction* transaction) {
  return pullwire_transaction_has_session_guard(transaction) == 1;
}

void require_session_guard(pullwire_transaction* transaction, pullwire_status* status) {
  *status = pullwire_transaction_require_session_guard(transaction);
}

pullwire_status set_statement_error(pullwire_transaction* transaction, Options error) {
  const auto converted = error.decode_value<pullwire_sql_error>();
  return pullwire_transaction_set_statement_error(transaction, &converted);
}

pullwire_consumer* open_consumer(Options receiver_options, Options consumer_options,
                                 Options driver_options, jobject jdbc_driver, Context* context,
                                 bool has_authorizer) {
  const auto receiver = decode_receiver_options(receiver_options, context, has_authorizer);
  auto options = consumer_options.decode_value<pullwire_consumer_options>();
  options.receiver = &receiver;
  options.context = context;
  options.apply = apply_batch;
  options.handle_event = [](auto self, auto /*receiver*/, auto event) {
    if (!call_java(get_callbacks(self), "handleEvent", encode_value(*event))) {
      // The consumer then passes a report again.
      throw std::runtime_error("the JVM could not take the event");
    }
  };
  options.handle_failure = [](auto self, auto message, auto status, auto error_message) {
    call_java(get_callbacks(self), "handleFailure", message, static_cast<int>(status),
              error_message);
  };
  const pullwire_sql_driver driver = make_sql_driver(driver_options, jdbc_driver);
  return create_handle<pullwire_consumer>(pullwire_postgres_open_driver_consumer, &driver,
                                          &options);
}

pullwire_status reject_in_transaction(pullwire_transaction* transaction, std::uint32_t index,
                                      std::uint32_t code, std::string_view reason) {
  return pullwire_transaction_reject(transaction, index, code, reason.data(), reason.size());
}

pullwire_status set_reply(pullwire_transaction* transaction, std::uint32_t index,
                          std::string_view reply) {
  return pullwire_transaction_set_reply(transaction, index, reply.data(), reply.size());
}

}  // namespace

std::vector<NativeMethod> list_consumer_methods() {
  return {bind_method<open_consumer>("openConsumer"),
          bind_method<pullwire_consumer_get_receiver>("getConsumerReceiver"),
          bind_method<pullwire_consumer_close>("closeConsumer"),
          bind_method<pullwire_consumer_free>("freeConsumer"),
          bind_method<fail_transaction>("failTransaction"),
          bind_method<has_session_guard>("hasSessionGuard"),
          bind_method<require_session_guard>("requireSessionGuard"),
          bind_method<set_statement_error>("setStatementError"),
          bind_method<reject_in_transaction>("rejectInTransaction"),
          bind_method<set_reply>("setReply")};
}

}  // namespace pullwire::java
