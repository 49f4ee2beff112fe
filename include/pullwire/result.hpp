// Errors as values.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#define PULLWIRE_API __attribute__((visibility("default")))

namespace pullwire {

enum class ErrorCode {
  invalid_argument = 1,
  would_block,        ///< The send buffer is full; EventKind::writable follows.
  message_too_large,  ///< Larger than `max_message_size`.
  timeout,
  closed,
  network,            ///< A socket or name resolution failed.
  storage,            ///< A read, write or sync failed. Nothing was confirmed.
  corrupt_storage,    ///< Stored data is damaged or has an unknown format version.
  storage_locked,     ///< Another process has the directory open.
  authentication,     ///< A certificate is unusable, expired, revoked or for another name.
  unauthorized,       ///< The receiver's `authorize` callback refused the sender.
  version_mismatch,   ///< The two ends share no protocol version.
  limit_exceeded,     ///< A documented limit on connections or streams was reached.
  superseded,         ///< Another sender with a copy of this outbox holds the stream.
  fenced,             ///< Another receiver has taken over this connection in the shared store.
  store_mismatch,     ///< A standby receiver uses another receipt store.
  protocol,           ///< The peer violated the protocol.
  store_unavailable,  ///< The receiver cannot reach its receipt store.
};

/// Returns the enumerator's name, such as "would_block".
PULLWIRE_API std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;
};

/// A `T` or an Error. Accessing the absent alternative throws std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

/// Success (the default) or an Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}

  explicit operator bool() const { return !error_.has_value(); }
  const Error& error() const { return error_.value(); }

 private:
  std::optional<Error> error_;
};

}  // namespace pullwire
