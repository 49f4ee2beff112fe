// Conversions between the C ABI and the C++ API, and the exception barrier. The shared library
// exports some of them for the C ABI of the SQL stores, which are separate libraries.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>
#include <type_traits>

#include "pullwire/pullwire.h"
#include "pullwire/pullwire.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C header names these types.
struct pullwire_credentials {
  pullwire::Credentials credentials;
  std::string name;
};

struct pullwire_receipt_store {
  std::shared_ptr<pullwire::ReceiptStore> store;
  /// Null unless the store is custom. Its last copy calls `destroy_context`.
  std::shared_ptr<const void> context_owner;
};

struct pullwire_receiver {
  explicit pullwire_receiver(pullwire::Receiver&& source)
      : owned(std::move(source)), receiver(*owned) {}
  /// For the receiver of a consumer.
  explicit pullwire_receiver(pullwire::Receiver& borrowed) : receiver(borrowed) {}

  /// Outlasts `close`, which releases the store.
  std::shared_ptr<const void> context_owner;
  std::optional<pullwire::Receiver> owned;
  pullwire::Receiver& receiver;
  std::vector<std::string> addresses = receiver.get_addresses();
};
// NOLINTEND(readability-identifier-naming)

namespace pullwire::c_api {

/// Records `error` as this thread's last error.
PULLWIRE_API pullwire_status report_error(const Error& error);
/// Records the exception that is being handled as this thread's last error.
PULLWIRE_API pullwire_status report_exception() noexcept;

/// Runs `function`, which returns void or a Status, and turns its failure into a C status.
template <typename Function>
pullwire_status call_guarded(Function&& function) noexcept {
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      function();
      return PULLWIRE_OK;
    } else {
      const Status status = function();
      return status ? PULLWIRE_OK : report_error(status.error());
    }
  } catch (...) {
    return report_exception();
  }
}

/// The three functions below throw std::invalid_argument, naming `parameter`.
PULLWIRE_API void check_not_null(const void* pointer, const char* parameter);

template <typename T>
std::span<const T> read_array(const T* items, std::size_t count, const char* parameter) {
  if (count > 0) {
    check_not_null(static_cast<const void*>(items), parameter);
  }
  return {items, count};
}

PULLWIRE_API std::vector<std::string> read_strings(const char* const* items, std::size_t count,
                                                   const char* parameter);

/// Copies the `size` bytes at `options` to the start of `known`. Throws unless they are a version
/// of that struct: whole words, and zero in every field that this library does not know.
/// It checks those fields after the copy.
PULLWIRE_API void copy_options(const void* options, std::size_t size, std::span<std::byte> known);

/// The fields that an older caller does not have are zero. A new field must therefore not lie in
/// the trailing padding of a released struct.
template <typename Options>
void read_options(const Options* options, Options& result) {
  check_not_null(options, "options");
  std::size_t size = 0;
  std::memcpy(&size, options, sizeof size);
  copy_options(options, size, std::as_writable_bytes(std::span(&result, 1)));
}

template <typename Options>
Options read_options(const Options* options) {
  Options result{};
  read_options(options, result);
  return result;
}

/// Returns `*pointer`, for a handle or an output parameter.
template <typename T>
T& dereference(T* pointer, const char* parameter) {
  check_not_null(static_cast<const void*>(pointer), parameter);
  return *pointer;
}

/// Accepts any nonzero byte as true. Foreign function interfaces write bytes such as 0xFF, which a
/// C++ `bool` must not hold.
inline bool read_bool(const bool& value) {
  return *reinterpret_cast<const volatile unsigned char*>(&value) != 0;
}

inline std::string read_optional_string(const char* text) {
  return text == nullptr ? std::string() : text;
}

inline std::string read_string(const char* text, const char* parameter) {
  check_not_null(text, parameter);
  return text;
}

inline std::string_view read_reason(const char* reason, std::size_t size) {
  return {read_array(reason, size, "reason").data(), size};
}

inline Duration read_timeout(std::int64_t timeout) {
  return timeout < 0 ? kNoTimeout : Duration(timeout);
}

const Credentials& read_credentials(const pullwire_credentials* credentials);

/// Keeps the default in `target` if `value` is 0.
template <typename T>
void assign_if_set(T& target, T value) {
  target = value == 0 ? target : value;
}

inline pullwire_id convert_id(const UniqueId& id) {
  return std::bit_cast<pullwire_id>(id);
}
inline UniqueId convert_id(const pullwire_id& id) {
  return std::bit_cast<UniqueId>(id);
}
inline pullwire_message_id convert_id(const MessageId& id) {
  return {convert_id(id.stream_id), id.sequence};
}

/// Encodes the NUL bytes of a peer's name, so that it fits a C string. UTF-8 text is unchanged.
std::string escape_name(std::string_view name);
std::string unescape_name(const char* text);

/// The result borrows the strings of `receipt`, whose outbox and connection names must be escaped.
pullwire_receipt convert_receipt(const Receipt& receipt);
PULLWIRE_API Receipt convert_receipt(const pullwire_receipt& receipt);

inline pullwire_bytes convert_bytes(const std::string& bytes) {
  return {bytes.data(), bytes.size()};
}

inline std::string read_bytes(const pullwire_bytes& bytes, const char* parameter) {
  const std::span<const char> data = read_array(bytes.data, bytes.size, parameter);
  return {data.begin(), data.end()};
}

/// Calls a callback of the application, and returns the error that it has set.
template <typename Callback>
Status invoke_callback(const char* name, Callback callback) {
  pullwire_set_last_error(PULLWIRE_OK, "no message");
  const pullwire_status status = callback();
  if (status == PULLWIRE_OK) {
    return {};
  }
  const bool is_error_code =
      status >= PULLWIRE_INVALID_ARGUMENT && status <= PULLWIRE_STORE_UNAVAILABLE;
  return Error{is_error_code ? static_cast<ErrorCode>(status) : ErrorCode::storage,
               std::string(name) + " failed: " + pullwire_get_last_error()};
}

inline Status export_claim_results(const Result<std::vector<ClaimResult>>& claims,
                                   pullwire_claim_result* results) {
  for (std::size_t index = 0; claims && index < claims->size(); ++index) {
    results[index] = static_cast<pullwire_claim_result>((*claims)[index]);
  }
  return claims ? Status() : claims.error();
}

/// The result borrows the strings of `headers`.
inline std::vector<pullwire_header> convert_headers(const std::vector<Header>& headers) {
  std::vector<pullwire_header> converted;
  converted.reserve(headers.size());
  for (const Header& header : headers) {
    converted.push_back({header.name.c_str(), header.value.c_str(), header.must_understand});
  }
  return converted;
}

/// What the headers of a pullwire_message point to.
struct HeaderStorage {
  std::vector<Header> headers;
  std::vector<pullwire_header> converted;
};

/// The result borrows from `source` and `storage`.
PULLWIRE_API pullwire_message convert_message(const Message& source, HeaderStorage& storage);
PULLWIRE_API ReceiverOptions convert_receiver_options(const pullwire_receiver_options& source);

LogCallback wrap_log(pullwire_log_callback log, void* context);
KeyLogCallback wrap_key_log(pullwire_key_log_callback key_log, void* context);

PULLWIRE_API void dispatch_events(const std::vector<Event>& events,
                                  pullwire_event_callback callback, void* context);

/// The caller frees the result with the matching `_statistics_free`.
pullwire_sender_statistics* export_statistics(SenderStatistics statistics);
pullwire_receiver_statistics* export_statistics(ReceiverStatistics statistics);

inline const char* find_string(const std::vector<std::string>& strings, std::size_t index) {
  return index < strings.size() ? strings[index].c_str() : nullptr;
}

/// Calls `consume` with the `member` of each handle. Frees the handles, also after an error.
template <typename Base, typename Handle, typename Value>
pullwire_status consume_handles(Base* const* handles, std::size_t count, const char* parameter,
                                Value Handle::*member, void (*consume)(std::span<Value>)) {
  const pullwire_status status = call_guarded([&] {
    const std::string element_name = std::string(parameter) + "[]";
    std::vector<Value> batch;
    batch.reserve(count);
    for (Base* handle : read_array(handles, count, parameter)) {
      batch.push_back(
          std::move(dereference(static_cast<Handle*>(handle), element_name.c_str()).*member));
    }
    consume(batch);
  });
  for (Base* handle : std::span(handles, handles == nullptr ? 0 : count)) {
    delete static_cast<Handle*>(handle);
  }
  return status;
}

}  // namespace pullwire::c_api
