// The receiving end of the C ABI.
#include "c_api/conversions.hpp"

namespace pullwire::c_api {
namespace {

struct MessageHandle : pullwire_message {
  explicit MessageHandle(Message source) : pullwire_message(), message(std::move(source)) {
    static_cast<pullwire_message&>(*this) = convert_message(message, header_storage);
  }

  std::shared_ptr<const void> context_owner;
  Message message;
  HeaderStorage header_storage;
  /// Owns the strings of the last exported receipt.
  std::unique_ptr<Receipt> receipt;
};

template <typename Handle>
auto& read_receiver(Handle* receiver) {
  return dereference(receiver, "receiver").receiver;
}

template <typename Settle>
pullwire_status settle_message(pullwire_message* message, Settle settle) {
  const std::unique_ptr<MessageHandle> handle(static_cast<MessageHandle*>(message));
  return call_guarded([&] { settle(dereference(handle.get(), "message").message); });
}

template <typename Make>
pullwire_status export_receipt(pullwire_message* message, pullwire_receipt* receipt, Make make) {
  auto* handle = static_cast<MessageHandle*>(message);
  return call_guarded([&] {
    check_not_null(handle, "message");
    check_not_null(receipt, "receipt");
    handle->receipt = std::make_unique<Receipt>(make(handle->message));
    handle->receipt->outbox_name = escape_name(handle->receipt->outbox_name);
    handle->receipt->connection_name = escape_name(handle->receipt->connection_name);
    *receipt = convert_receipt(*handle->receipt);
  });
}

}  // namespace

pullwire_message convert_message(const Message& source, HeaderStorage& storage) {
  storage.headers = source.headers();
  storage.converted = convert_headers(storage.headers);
  return {.payload = reinterpret_cast<const std::uint8_t*>(source.payload().data()),
          .size = source.payload().size(),
          .id = convert_id(source.id()),
          .sender_name = source.sender_name().c_str(),
          .tag = source.tag(),
          .epoch = source.epoch(),
          .redelivered = source.redelivered(),
          .ordered = source.ordered(),
          .delivery_count = source.delivery_count(),
          .connection_name = source.connection_name().c_str(),
          .headers = storage.converted.data(),
          .header_count = storage.converted.size(),
          .priority = static_cast<pullwire_priority>(source.priority())};
}

ReceiverOptions convert_receiver_options(const pullwire_receiver_options& source) {
  ReceiverOptions options{.credentials = read_credentials(source.credentials),
                          .listen = read_strings(source.listen, source.listen_count, "listen"),
                          .receipts = source.receipts != nullptr ? source.receipts->store : nullptr,
                          .io_threads = source.io_threads,
                          .max_delivery_count = source.max_delivery_count,
                          .explicit_acknowledgement = read_bool(source.explicit_acknowledgement),
                          .log = wrap_log(source.log, source.context),
                          .key_log = wrap_key_log(source.key_log, source.context),
                          .server_id = source.server_id};
  options.known_headers =
      read_strings(source.known_headers, source.known_header_count, "known_headers");
  options.transactional = read_bool(source.transactional);
  options.udp_only = read_bool(source.udp_only);
  assign_if_set(options.link_rate, source.link_rate);
  assign_if_set(options.link_buffer, source.link_buffer);
  assign_if_set(options.memory_budget, source.memory_budget);
  assign_if_set(options.max_message_size, source.max_message_size);
  options.audit.directory = read_optional_string(source.audit_directory);
  assign_if_set(options.audit.max_size, source.audit_max_size);
  assign_if_set(options.max_connections, source.max_connections);
  options.ingress_rule = read_bool(source.ingress_rule);
  options.member = {
      read_optional_string(source.member_group_name),
      read_strings(source.member_addresses, source.member_address_count, "member_addresses"),
      static_cast<std::uint32_t>(std::clamp<std::uint64_t>(source.member_weight, 1, UINT32_MAX))};
  if (read_bool(source.has_standing_credit)) {
    options.standing_credit = source.standing_credit;
  }
  if (source.authorize != nullptr) {
    options.authorize = [authorize = source.authorize, context = source.context](auto name) {
      return read_bool(authorize(context, std::string(name).c_str()));
    };
  }
  return options;
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_status pullwire_receiver_open(const pullwire_receiver_options* options,
                                       pullwire_receiver** receiver) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(receiver), "receiver");
    const pullwire_receiver_options source = read_options(options);
    auto result = Receiver::open(convert_receiver_options(source));
    if (!result) {
      return result.error();
    }
    *receiver = new pullwire_receiver(std::move(*result));
    (*receiver)->context_owner =
        source.receipts != nullptr ? source.receipts->context_owner : nullptr;
    return {};
  });
}

const char* pullwire_receiver_get_address(const pullwire_receiver* receiver, size_t index) {
  return find_string(receiver->addresses, index);
}

pullwire_status pullwire_receiver_receive_batch(pullwire_receiver* receiver, int64_t timeout,
                                                pullwire_message** messages, size_t capacity,
                                                size_t* count) {
  return call_guarded([&] {
    if (capacity == 0) {
      throw std::invalid_argument("capacity is 0; expected at least 1");
    }
    check_not_null(static_cast<const void*>(messages), "messages");
    check_not_null(count, "count");
    auto batch = read_receiver(receiver).receive_batch(read_timeout(timeout), capacity);
    // If an allocation fails, every message is released and no handle leaks.
    std::vector<std::unique_ptr<MessageHandle>> handles;
    handles.reserve(batch.size());
    for (Message& message : batch) {
      handles.push_back(std::make_unique<MessageHandle>(std::move(message)));
      handles.back()->context_owner = receiver->context_owner;
    }
    std::ranges::transform(handles, messages, [](auto& handle) { return handle.release(); });
    *count = handles.size();
  });
}

pullwire_status pullwire_receiver_poll_events(pullwire_receiver* receiver,
                                              pullwire_event_callback callback, void* context) {
  return call_guarded(
      [&] { dispatch_events(read_receiver(receiver).poll_events(), callback, context); });
}

int pullwire_receiver_get_descriptor(const pullwire_receiver* receiver) {
  return receiver->receiver.get_descriptor();
}

pullwire_status pullwire_receiver_acknowledge_lost_receipts(pullwire_receiver* receiver,
                                                            const char* sender_name) {
  return call_guarded([&] {
    read_receiver(receiver).acknowledge_lost_receipts(read_string(sender_name, "sender_name"));
  });
}

pullwire_status pullwire_receiver_acknowledge_outbox_behind(pullwire_receiver* receiver,
                                                            const char* sender_name) {
  return call_guarded([&] {
    read_receiver(receiver).acknowledge_outbox_behind(read_string(sender_name, "sender_name"));
  });
}

pullwire_status pullwire_receiver_disconnect_sender(pullwire_receiver* receiver,
                                                    const char* sender_name) {
  return call_guarded(
      [&] { read_receiver(receiver).disconnect_sender(read_string(sender_name, "sender_name")); });
}

pullwire_status pullwire_receiver_set_sender_policy(pullwire_receiver* receiver,
                                                    const char* sender_name,
                                                    const pullwire_sender_policy* policy) {
  return call_guarded([&] {
    const pullwire_sender_policy source = read_options(policy);
    SenderPolicy converted{.rate_cap = source.rate_cap,
                           .memory_quota = source.memory_quota,
                           .paused = read_bool(source.paused)};
    assign_if_set(converted.weight, source.weight);
    return read_receiver(receiver).set_sender_policy(read_string(sender_name, "sender_name"),
                                                     converted);
  });
}

pullwire_status pullwire_receiver_set_link_rate(pullwire_receiver* receiver, uint64_t link_rate) {
  return call_guarded([&] { return read_receiver(receiver).set_link_rate(link_rate); });
}

pullwire_status pullwire_receiver_set_memory_budget(pullwire_receiver* receiver,
                                                    uint64_t memory_budget) {
  return call_guarded([&] { return read_receiver(receiver).set_memory_budget(memory_budget); });
}

pullwire_status pullwire_receiver_pause(pullwire_receiver* receiver) {
  return call_guarded([&] { read_receiver(receiver).pause(); });
}

pullwire_status pullwire_receiver_resume(pullwire_receiver* receiver) {
  return call_guarded([&] { read_receiver(receiver).resume(); });
}

pullwire_status pullwire_receiver_set_credentials(pullwire_receiver* receiver,
                                                  const pullwire_credentials* credentials) {
  return call_guarded(
      [&] { return read_receiver(receiver).set_credentials(read_credentials(credentials)); });
}

pullwire_status pullwire_receiver_get_statistics(const pullwire_receiver* receiver,
                                                 bool include_connections,
                                                 pullwire_receiver_statistics** statistics) {
  return call_guarded([&] {
    pullwire_receiver_statistics*& output = dereference(statistics, "statistics");
    output =
        export_statistics(read_receiver(receiver).get_statistics(read_bool(include_connections)));
  });
}

pullwire_status pullwire_receiver_close(pullwire_receiver* receiver, int64_t timeout) {
  return call_guarded([&] { return read_receiver(receiver).close(read_timeout(timeout)); });
}

void pullwire_receiver_free(pullwire_receiver* receiver) {
  delete receiver;
}

bool pullwire_message_is_expired(const pullwire_message* message) {
  return message != nullptr && static_cast<const MessageHandle*>(message)->message.is_expired();
}

pullwire_status pullwire_message_consume(pullwire_message* message) {
  return settle_message(message, [](Message& inner) { inner.consume(); });
}

pullwire_status pullwire_message_consume_with_reply(pullwire_message* message, const char* reply,
                                                    size_t reply_size) {
  auto* handle = static_cast<MessageHandle*>(message);
  const pullwire_status status = call_guarded([&] {
    return dereference(handle, "message")
        .message.consume_with_reply(read_bytes({reply, reply_size}, "reply"));
  });
  if (status == PULLWIRE_OK) {
    delete handle;
  }
  return status;
}

pullwire_status pullwire_message_consume_all(pullwire_message* const* messages, size_t count) {
  return consume_handles(messages, count, "messages", &MessageHandle::message,
                         Message::consume_all);
}

pullwire_status pullwire_message_reject(pullwire_message* message, uint32_t code,
                                        const char* reason, size_t reason_size) {
  return settle_message(
      message, [&](Message& inner) { inner.reject(code, read_reason(reason, reason_size)); });
}

pullwire_status pullwire_message_release(pullwire_message* message) {
  return settle_message(message, [](Message& inner) { inner.release(); });
}

pullwire_status pullwire_message_release_after(pullwire_message* message, int64_t delay) {
  return settle_message(
      message, [&](Message& inner) { inner.release(Duration(std::max<std::int64_t>(delay, 0))); });
}

pullwire_status pullwire_message_settle_committed(pullwire_message* message,
                                                  const pullwire_receipt* receipt) {
  return settle_message(message, [&](Message& inner) {
    check_not_null(receipt, "receipt");
    if (!inner.settle_committed(convert_receipt(*receipt))) {
      throw std::invalid_argument("receipt was not made for this message");
    }
  });
}

pullwire_status pullwire_message_make_receipt(pullwire_message* message,
                                              pullwire_receipt* receipt) {
  return export_receipt(message, receipt,
                        [](const Message& inner) { return inner.make_receipt(); });
}

pullwire_status pullwire_message_make_rejection_receipt(pullwire_message* message, uint32_t code,
                                                        const char* reason, size_t reason_size,
                                                        pullwire_receipt* receipt) {
  return export_receipt(message, receipt, [&](const Message& inner) {
    return inner.make_rejection_receipt(code, read_reason(reason, reason_size));
  });
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
