// The native methods of receivers and their messages.
#include <algorithm>

#include "endpoint.hpp"

namespace pullwire::java {
namespace {

/// The store is in memory if `directory` is null.
pullwire_receipt_store* open_receipt_store(const char* directory) {
  using Store = pullwire_receipt_store;
  return directory == nullptr
             ? create_handle<Store>(pullwire_receipt_store_open_memory)
             : create_handle<Store>(pullwire_receipt_store_open_directory, directory);
}

pullwire_receiver* open_receiver(Options options, Context* context, bool has_authorizer) {
  const auto converted = decode_receiver_options(options, context, has_authorizer);
  return create_handle<pullwire_receiver>(pullwire_receiver_open, &converted);
}

/// Returns a `long[]` of the messages, or releases them if the heap has no room for it.
jobject receive_batch(pullwire_receiver* receiver, std::int64_t timeout, std::uint32_t max_count) {
  std::vector<pullwire_message*> messages(max_count);
  std::size_t count = 0;
  check_status(
      pullwire_receiver_receive_batch(receiver, timeout, messages.data(), max_count, &count));
  messages.resize(count);
  try {
    return Mapping<decltype(messages)>::to_java(find_environment(), messages);
  } catch (const PendingException&) {
    std::ranges::for_each(messages, pullwire_message_release);
    throw;
  }
}

pullwire_status set_sender_policy(pullwire_receiver* receiver, const char* sender_name,
                                  Options policy) {
  const auto converted = policy.decode_value<pullwire_sender_policy>();
  return pullwire_receiver_set_sender_policy(receiver, sender_name, &converted);
}

auto take_snapshot(const pullwire_receiver* receiver, bool includes_connections) {
  return std::shared_ptr<pullwire_receiver_statistics>(
      create_handle<pullwire_receiver_statistics>(pullwire_receiver_get_statistics, receiver,
                                                  includes_connections),
      pullwire_receiver_statistics_free);
}

std::string get_statistics(const pullwire_receiver* receiver, bool includes_connections) {
  return encode_value(*take_snapshot(receiver, includes_connections));
}

std::string get_metrics(const pullwire_receiver* receiver, const Context* context) {
  return format_metrics<pullwire_metrics_format_receiver>(context,
                                                          take_snapshot(receiver, true).get());
}

pullwire_status consume_messages(std::vector<pullwire_message*> messages) {
  std::erase(messages, nullptr);
  return pullwire_message_consume_all(messages.data(), messages.size());
}

pullwire_status consume_with_reply(pullwire_message* message, std::string_view reply) {
  return pullwire_message_consume_with_reply(message, reply.data(), reply.size());
}

pullwire_status reject_message(pullwire_message* message, std::uint32_t code,
                               std::string_view reason) {
  return pullwire_message_reject(message, code, reason.data(), reason.size());
}

}  // namespace

pullwire_receiver_options decode_receiver_options(Options& options, Context* context,
                                                  bool has_authorizer) {
  auto converted = options.decode_value<pullwire_receiver_options>();
  context->install_callbacks(converted);
  if (has_authorizer) {
    converted.authorize = [](void* self, const char* sender_name) {
      return call_java(static_cast<Context*>(self)->get_callbacks(), "authorizeSender",
                       sender_name);
    };
  }
  return converted;
}

std::vector<NativeMethod> list_receiver_methods() {
  return {bind_method<open_receipt_store>("openReceiptStore"),
          bind_method<pullwire_receipt_store_free>("freeReceiptStore"),
          bind_method<open_receiver>("openReceiver"),
          bind_method<pullwire_receiver_get_address>("getAddress"),
          bind_method<receive_batch>("receiveBatch"),
          bind_method<poll_events<pullwire_receiver_poll_events, pullwire_receiver>>(
              "pollReceiverEvents"),
          bind_method<pullwire_receiver_acknowledge_lost_receipts>("acknowledgeLostReceipts"),
          bind_method<pullwire_receiver_acknowledge_outbox_behind>("acknowledgeOutboxBehind"),
          bind_method<pullwire_receiver_disconnect_sender>("disconnectSender"),
          bind_method<set_sender_policy>("setSenderPolicy"),
          bind_method<pullwire_receiver_set_link_rate>("setLinkRate"),
          bind_method<pullwire_receiver_set_memory_budget>("setMemoryBudget"),
          bind_method<pullwire_receiver_pause>("pauseReceiver"),
          bind_method<pullwire_receiver_resume>("resumeReceiver"),
          bind_method<pullwire_receiver_set_credentials>("setReceiverCredentials"),
          bind_method<get_statistics>("getReceiverStatistics"),
          bind_method<get_metrics>("getReceiverMetrics"),
          bind_method<pullwire_receiver_close>("closeReceiver"),
          bind_method<pullwire_receiver_free>("freeReceiver"),
          bind_method<encode_value<const pullwire_message*>>("encodeMessage"),
          bind_method<pullwire_message_is_expired>("isMessageExpired"),
          bind_method<pullwire_message_consume>("consumeMessage"),
          bind_method<consume_messages>("consumeMessages"),
          bind_method<consume_with_reply>("consumeWithReply"),
          bind_method<reject_message>("rejectMessage"),
          bind_method<pullwire_message_release>("releaseMessage"),
          bind_method<pullwire_message_release_after>("releaseMessageAfter")};
}

}  // namespace pullwire::java
