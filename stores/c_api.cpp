// The transactional consumer in the C ABI.
#include "c_api.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the C header names this type.
struct pullwire_consumer {
  pullwire::Consumer consumer;
  pullwire_receiver receiver{consumer.get_receiver()};
};

namespace pullwire::c_api {
namespace {

sql::Row read_values(const pullwire_value* values, std::size_t count) {
  const auto source = read_array(values, count, "parameters");
  sql::Row row;
  row.reserve(source.size());
  for (const pullwire_value& value : source) {
    const auto type = std::bit_cast<unsigned>(value.type);
    if (type == PULLWIRE_VALUE_NULL) {
      row.emplace_back();
    } else if (type == PULLWIRE_VALUE_INTEGER) {
      row.emplace_back(value.integer);
    } else if (type == PULLWIRE_VALUE_DOUBLE) {
      row.emplace_back(value.number);
    } else if (type == PULLWIRE_VALUE_TEXT) {
      row.emplace_back(read_bytes(value.bytes, "bytes"));
    } else if (type == PULLWIRE_VALUE_BLOB) {
      row.emplace_back(sql::Blob{read_bytes(value.bytes, "bytes")});
    } else {
      throw std::invalid_argument("type is " + std::to_string(type) + "; expected 0 to 4");
    }
  }
  return row;
}

/// The result borrows the strings of `row`.
std::vector<pullwire_value> convert_row(const sql::Row& row) {
  std::vector<pullwire_value> values;
  for (const sql::Value& source : row) {
    pullwire_value& value = values.emplace_back();
    value.type = static_cast<pullwire_value_type>(source.index());
    if (const auto* integer = std::get_if<std::int64_t>(&source)) {
      value.integer = *integer;
    } else if (const auto* number = std::get_if<double>(&source)) {
      value.number = *number;
    } else if (const auto* text = std::get_if<std::string>(&source)) {
      value.bytes = convert_bytes(*text);
    } else if (const auto* blob = std::get_if<sql::Blob>(&source)) {
      value.bytes = convert_bytes(blob->bytes);
    }
  }
  return values;
}

const Message& get_message(pullwire_transaction* transaction, std::size_t message_index) {
  const auto batch = dereference(transaction, "transaction").messages;
  if (message_index >= batch.size()) {
    throw std::invalid_argument("message_index is " + std::to_string(message_index) +
                                "; expected less than " + std::to_string(batch.size()));
  }
  return *batch[message_index];
}

/// Like `call_guarded`, but an exception also fails the transaction, as it does in C++.
template <typename Call>
pullwire_status call_in_transaction(pullwire_transaction* transaction, Call call) {
  const pullwire_status status = call_guarded(call);
  if (transaction != nullptr && transaction->failure == PULLWIRE_OK) {
    transaction->failure = status;
  }
  return status;
}

ConsumerOptions convert_options(const pullwire_consumer_options& source, bool has_driver) {
  ConsumerOptions options{.receiver = convert_receiver_options(read_options(source.receiver)),
                          .schema = read_strings(source.schema, source.schema_count, "schema")};
  assign_if_set(options.worker_count, source.worker_count);
  assign_if_set(options.max_batch_size, source.max_batch_size);
  if (source.apply != nullptr) {
    options.apply = [source, has_driver](sql::Transaction& transaction,
                                         std::span<const Message* const> messages) -> Status {
      // This sends the claims, which must precede the statements of the driver.
      const Result<void*> driver_connection =
          has_driver ? transaction.get_native_handle() : nullptr;
      if (!driver_connection) {
        return driver_connection.error();
      }
      std::vector<pullwire_message> converted;
      converted.reserve(messages.size());
      std::vector<HeaderStorage> storage(messages.size());
      for (const Message* message : messages) {
        converted.push_back(convert_message(*message, storage[converted.size()]));
      }
      pullwire_transaction handle{transaction, messages, *driver_connection};
      Status status = invoke_callback("apply", [&] {
        return source.apply(source.context, &handle, converted.data(), converted.size());
      });
      if (handle.failure == PULLWIRE_OUT_OF_MEMORY) {
        throw sql::StatementAllocationError();
      }
      if (status && handle.failure != PULLWIRE_OK) {
        status =
            Error{ErrorCode::invalid_argument, "a call on the transaction had an invalid argument"};
      }
      return status;
    };
  }
  if (source.handle_event != nullptr) {
    options.handle_event = [source](Receiver& receiver, const Event& event) {
      std::pair context(&source, pullwire_receiver(receiver));
      const auto forward_event = [](void* argument, const pullwire_event* converted) {
        auto& [callbacks, handle] = *static_cast<decltype(context)*>(argument);
        callbacks->handle_event(callbacks->context, &handle, converted);
      };
      dispatch_events({event}, forward_event, &context);
    };
  }
  if (source.handle_failure != nullptr) {
    options.handle_failure = [source](const Message& message, const Error& error) {
      HeaderStorage storage;
      const pullwire_message converted = convert_message(message, storage);
      source.handle_failure(source.context, &converted, static_cast<pullwire_status>(error.code),
                            error.message.c_str());
    };
  }
  return options;
}

}  // namespace

Status export_store(Result<std::shared_ptr<ReceiptStore>> result, pullwire_receipt_store*& store) {
  if (!result) {
    return result.error();
  }
  store = new pullwire_receipt_store{std::move(*result)};
  return {};
}

Status export_consumer(const pullwire_consumer_options* options,
                       const std::function<Result<Consumer>(ConsumerOptions)>& open_consumer,
                       pullwire_consumer*& consumer, bool has_driver) {
  Result<Consumer> result = open_consumer(convert_options(read_options(options), has_driver));
  if (!result) {
    return result.error();
  }
  consumer = new pullwire_consumer{std::move(*result)};
  return {};
}

Status export_claims(
    const pullwire_receipt* receipts, std::size_t receipt_count,
    const std::function<Result<std::vector<ClaimResult>>(std::span<const ReceiptClaim>)>& claim,
    pullwire_claim_result* results) {
  read_array(results, receipt_count, "results");
  std::vector<ReceiptClaim> claims;
  for (const pullwire_receipt& receipt : read_array(receipts, receipt_count, "receipts")) {
    claims.push_back({convert_receipt(receipt), receipt.epoch});
  }
  return export_claim_results(claim(claims), results);
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_receiver* pullwire_consumer_get_receiver(pullwire_consumer* consumer) {
  return consumer == nullptr ? nullptr : &consumer->receiver;
}

pullwire_status pullwire_consumer_close(pullwire_consumer* consumer, int64_t timeout) {
  return call_guarded(
      [&] { return dereference(consumer, "consumer").consumer.close(read_timeout(timeout)); });
}

void pullwire_consumer_free(pullwire_consumer* consumer) {
  delete consumer;
}

pullwire_status pullwire_transaction_execute(pullwire_transaction* transaction, const char* text,
                                             const pullwire_value* parameters,
                                             size_t parameter_count) {
  return call_in_transaction(transaction, [&] {
    dereference(transaction, "transaction")
        .transaction.queue_statement(read_string(text, "text"),
                                     read_values(parameters, parameter_count));
  });
}

pullwire_status pullwire_transaction_insert_row(pullwire_transaction* transaction, const char* text,
                                                const pullwire_value* parameters,
                                                size_t parameter_count) {
  return call_in_transaction(transaction, [&] {
    dereference(transaction, "transaction")
        .transaction.queue_insert(read_string(text, "text"),
                                  read_values(parameters, parameter_count));
  });
}

pullwire_status pullwire_transaction_query(pullwire_transaction* transaction, const char* text,
                                           const pullwire_value* parameters, size_t parameter_count,
                                           void (*handle_row)(void* context,
                                                              const pullwire_value* values,
                                                              size_t value_count),
                                           void* context) {
  const pullwire_status status =
      pullwire_transaction_execute(transaction, text, parameters, parameter_count);
  return status != PULLWIRE_OK ? status : call_guarded([&]() -> Status {
    const auto rows = transaction->transaction.run_statements();
    for (std::size_t index = 0; rows && handle_row != nullptr && index < rows->size(); ++index) {
      const std::vector<pullwire_value> values = convert_row((*rows)[index]);
      handle_row(context, values.data(), values.size());
    }
    return rows ? Status() : rows.error();
  });
}

pullwire_status pullwire_transaction_reject(pullwire_transaction* transaction, size_t message_index,
                                            uint32_t code, const char* reason, size_t reason_size) {
  return call_in_transaction(transaction, [&] {
    const Message& message = get_message(transaction, message_index);
    transaction->transaction.reject(message, code, read_reason(reason, reason_size));
  });
}

pullwire_status pullwire_transaction_set_reply(pullwire_transaction* transaction,
                                               size_t message_index, const char* reply,
                                               size_t reply_size) {
  return call_in_transaction(transaction, [&] {
    const Message& message = get_message(transaction, message_index);
    const std::string bytes = read_bytes({reply, reply_size}, "reply");
    transaction->transaction.set_reply(message, bytes);
    return validate_reply(bytes);
  });
}

pullwire_status pullwire_transaction_get_native_handle(pullwire_transaction* transaction,
                                                       void** handle) {
  return call_guarded([&]() -> Status {
    const Result<void*> result =
        dereference(transaction, "transaction").transaction.get_native_handle();
    dereference(handle, "handle") = result ? *result : nullptr;
    return result ? Status() : result.error();
  });
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
