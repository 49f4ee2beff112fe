// The parts of the C ABI that both ends share: errors, names, credentials and events.
#include <fmt/format.h>

#include "c_api/conversions.hpp"

namespace pullwire::c_api {
namespace {

// A fixed buffer, so that reporting a failed allocation allocates nothing.
thread_local std::array<char, 1024> last_error{"no call has failed"};

static_assert(PULLWIRE_REJECTED_MALFORMED == kRejectedMalformed);
static_assert(PULLWIRE_COMPRESSION_LZ4 == static_cast<int>(Compression::lz4) &&
              PULLWIRE_COMPRESSION_ZSTD == static_cast<int>(Compression::zstd));
static_assert(PULLWIRE_REJECTED_TOO_LARGE == kRejectedTooLarge);
static_assert(PULLWIRE_REJECTED_TOO_MANY_DELIVERIES == kRejectedTooManyDeliveries);
static_assert(PULLWIRE_INVALID_ARGUMENT == static_cast<int>(ErrorCode::invalid_argument));
static_assert(PULLWIRE_STORE_UNAVAILABLE == static_cast<int>(ErrorCode::store_unavailable));
static_assert(PULLWIRE_OUTCOME_UNKNOWN == static_cast<int>(Outcome::unknown));
static_assert(PULLWIRE_EVENT_FAILED_OVER == static_cast<int>(EventKind::failed_over));
static_assert(PULLWIRE_LIMITER_STORAGE == static_cast<int>(Limiter::storage));
static_assert(PULLWIRE_LOG_ERROR == static_cast<int>(LogLevel::error));
static_assert(PULLWIRE_VERDICT_FORGOTTEN == static_cast<int>(Verdict::forgotten));

// The C++ names are string literals, so they end with NUL.
template <typename Enum>
const char* get_name(int value, int first, int last) {
  return value < first || value > last ? "invalid" : to_string(static_cast<Enum>(value)).data();
}

Status export_credentials(Result<Credentials> result, pullwire_credentials** credentials) {
  if (!result) {
    return result.error();
  }
  check_not_null(static_cast<const void*>(credentials), "credentials");
  *credentials = new pullwire_credentials{*result, result->name()};
  return {};
}

}  // namespace

pullwire_status report_error(const Error& error) {
  return pullwire_set_last_error(static_cast<pullwire_status>(error.code), error.message.c_str());
}

pullwire_status report_exception() noexcept {
  try {
    throw;
  } catch (const std::invalid_argument& error) {
    return pullwire_set_last_error(PULLWIRE_INVALID_ARGUMENT, error.what());
  } catch (const std::bad_alloc&) {
    return pullwire_set_last_error(PULLWIRE_OUT_OF_MEMORY, "memory allocation failed");
  } catch (const std::exception& error) {
    return pullwire_set_last_error(PULLWIRE_INTERNAL, error.what());
  } catch (...) {
    return pullwire_set_last_error(PULLWIRE_INTERNAL, "unknown exception");
  }
}

void check_not_null(const void* pointer, const char* parameter) {
  if (pointer == nullptr) {
    throw std::invalid_argument(fmt::format("{} is NULL", parameter));
  }
}

std::vector<std::string> read_strings(const char* const* items, std::size_t count,
                                      const char* parameter) {
  std::vector<std::string> strings;
  for (const char* item : read_array(items, count, parameter)) {
    strings.push_back(read_string(item, parameter));
  }
  return strings;
}

void copy_options(const void* options, std::size_t size, std::span<std::byte> known) {
  constexpr std::size_t kMaxStructSize = 4096;
  if (size == 0 || size % sizeof(std::size_t) != 0 || size > kMaxStructSize) {
    throw std::invalid_argument(
        fmt::format("struct_size is {}; expected the struct's sizeof, {}", size, known.size()));
  }
  const std::size_t common_size = std::min(size, known.size());
  std::memcpy(known.data(), options, common_size);
  const auto unknown = std::span(static_cast<const char*>(options), size).subspan(common_size);
  if (std::ranges::any_of(unknown, [](char byte) { return byte != 0; })) {
    throw std::invalid_argument(
        fmt::format("an option is set that pullwire {} does not have", pullwire_version()));
  }
}

const Credentials& read_credentials(const pullwire_credentials* credentials) {
  check_not_null(credentials, "credentials");
  return credentials->credentials;
}

LogCallback wrap_log(pullwire_log_callback log, void* context) {
  if (log == nullptr) {
    return {};
  }
  return [log, context](LogLevel level, std::string_view text) {
    log(context, static_cast<pullwire_log_level>(level), std::string(text).c_str());
  };
}

KeyLogCallback wrap_key_log(pullwire_key_log_callback key_log, void* context) {
  if (key_log == nullptr) {
    return {};
  }
  return [key_log, context](std::string_view line) { key_log(context, std::string(line).c_str()); };
}

void dispatch_events(const std::vector<Event>& events, pullwire_event_callback callback,
                     void* context) {
  if (callback == nullptr) {
    return;
  }
  for (const Event& event : events) {
    std::vector<pullwire_stream_range> ranges;
    ranges.reserve(event.ranges.size());
    for (const StreamRange& range : event.ranges) {
      ranges.push_back({convert_id(range.stream_id), range.sequences.begin, range.sequences.end});
    }
    std::vector<pullwire_settled_tags> settled_tags;
    settled_tags.reserve(event.settled_tags.size());
    for (const SettledTags& tags : event.settled_tags) {
      settled_tags.push_back({convert_id(tags.stream_id), tags.through_tag.has_value(),
                              tags.through_tag.value_or(0), tags.later_tags.data(),
                              tags.later_tags.size()});
    }
    const pullwire_event converted{
        .kind = static_cast<pullwire_event_kind>(event.kind),
        .peer_name = event.peer_name.c_str(),
        .error_code = event.error ? static_cast<pullwire_status>(event.error->code) : PULLWIRE_OK,
        .error_message = event.error ? event.error->message.c_str() : "",
        .ranges = ranges.data(),
        .range_count = ranges.size(),
        .settled_tags = settled_tags.data(),
        .settled_tags_count = settled_tags.size(),
        .receiver_name = event.receiver_name.c_str(),
        .priority = static_cast<pullwire_priority>(event.priority)};
    callback(context, &converted);
  }
}

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

const char* pullwire_version() {
  return PULLWIRE_VERSION;
}

const char* pullwire_get_last_error() {
  return last_error.data();
}

pullwire_status pullwire_set_last_error(pullwire_status status, const char* message) {
  const std::size_t size = message == nullptr ? 0 : strnlen(message, last_error.size() - 1);
  if (size > 0) {
    std::memmove(last_error.data(), message, size);
  }
  last_error[size] = '\0';
  return status;
}

const char* pullwire_get_status_name(pullwire_status status) {
  switch (status) {
    case PULLWIRE_OK:
      return "ok";
    case PULLWIRE_OUT_OF_MEMORY:
      return "out_of_memory";
    case PULLWIRE_INTERNAL:
      return "internal";
    default:
      return get_name<ErrorCode>(status, PULLWIRE_INVALID_ARGUMENT, PULLWIRE_STORE_UNAVAILABLE);
  }
}

const char* pullwire_get_outcome_name(pullwire_outcome outcome) {
  return get_name<Outcome>(outcome, 0, PULLWIRE_OUTCOME_UNKNOWN);
}

const char* pullwire_get_event_name(pullwire_event_kind kind) {
  return get_name<EventKind>(kind, 0, PULLWIRE_EVENT_FAILED_OVER);
}

const char* pullwire_get_limiter_name(pullwire_limiter limiter) {
  return get_name<Limiter>(limiter, 0, PULLWIRE_LIMITER_STORAGE);
}

void pullwire_format_id(const pullwire_id* id, char* text) {
  *fmt::format_to(text, "{:02x}", fmt::join(id->bytes, "")) = '\0';
}

pullwire_status pullwire_credentials_load_files(const char* certificate, const char* private_key,
                                                const char* authority, const char* revocation_list,
                                                pullwire_credentials** credentials) {
  return pullwire_credentials_load_files_with_passphrase(certificate, private_key, authority,
                                                         revocation_list, nullptr, credentials);
}

pullwire_status pullwire_credentials_load_files_with_passphrase(
    const char* certificate, const char* private_key, const char* authority,
    const char* revocation_list, const char* passphrase, pullwire_credentials** credentials) {
  return call_guarded([&] {
    return export_credentials(
        Credentials::load_files(
            {read_string(certificate, "certificate"), read_string(private_key, "private_key"),
             read_string(authority, "authority"), read_optional_string(revocation_list)},
            read_optional_string(passphrase)),
        credentials);
  });
}

pullwire_status pullwire_credentials_parse_pem(const char* certificate, const char* private_key,
                                               const char* authority, const char* revocation_list,
                                               pullwire_credentials** credentials) {
  return pullwire_credentials_parse_pem_with_passphrase(certificate, private_key, authority,
                                                        revocation_list, nullptr, credentials);
}

pullwire_status pullwire_credentials_parse_pem_with_passphrase(
    const char* certificate, const char* private_key, const char* authority,
    const char* revocation_list, const char* passphrase, pullwire_credentials** credentials) {
  return call_guarded([&] {
    return export_credentials(
        Credentials::parse_pem(
            {read_string(certificate, "certificate"), read_string(private_key, "private_key"),
             read_string(authority, "authority"), read_optional_string(revocation_list)},
            read_optional_string(passphrase)),
        credentials);
  });
}

const char* pullwire_credentials_get_name(const pullwire_credentials* credentials) {
  return credentials->name.c_str();
}

void pullwire_credentials_free(pullwire_credentials* credentials) {
  delete credentials;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
