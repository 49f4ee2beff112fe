/* Errors, values, events and credentials. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_COMMON_H
#define PULLWIRE_C_COMMON_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define PULLWIRE_NO_TIMEOUT INT64_C(-1)
#define PULLWIRE_MILLISECOND INT64_C(1000000)
#define PULLWIRE_SECOND INT64_C(1000000000)
/* The rejection code of a message above the receiver's `max_message_size`. */
#define PULLWIRE_REJECTED_TOO_LARGE UINT32_MAX
/* The rejection code of a message that reached the receiver's `max_delivery_count`. */
#define PULLWIRE_REJECTED_TOO_MANY_DELIVERIES (UINT32_MAX - 1)
/* The rejection code of a message with a `must_understand` header that is not known. */
#define PULLWIRE_REJECTED_UNKNOWN_HEADER (UINT32_MAX - 2)
/* The rejection code of a compressed message that does not expand to its stated size. */
#define PULLWIRE_REJECTED_MALFORMED (UINT32_MAX - 3)
#define PULLWIRE_MAX_REPLY_SIZE 1024

/* ---- Errors and values ---- */

typedef enum pullwire_status {
  PULLWIRE_OK = 0,
  PULLWIRE_INVALID_ARGUMENT = 1,
  PULLWIRE_WOULD_BLOCK = 2,
  PULLWIRE_MESSAGE_TOO_LARGE = 3,
  PULLWIRE_TIMEOUT = 4,
  PULLWIRE_CLOSED = 5,
  PULLWIRE_NETWORK = 6,
  PULLWIRE_STORAGE = 7,
  PULLWIRE_CORRUPT_STORAGE = 8,
  PULLWIRE_STORAGE_LOCKED = 9,
  PULLWIRE_AUTHENTICATION = 10,
  PULLWIRE_UNAUTHORIZED = 11,
  PULLWIRE_VERSION_MISMATCH = 12,
  PULLWIRE_LIMIT_EXCEEDED = 13,
  PULLWIRE_SUPERSEDED = 14,
  PULLWIRE_FENCED = 15,
  PULLWIRE_STORE_MISMATCH = 16,
  PULLWIRE_PROTOCOL = 17,
  PULLWIRE_STORE_UNAVAILABLE = 18,
  PULLWIRE_OUT_OF_MEMORY = 100,
  PULLWIRE_INTERNAL = 101
} pullwire_status;

typedef enum pullwire_outcome {
  PULLWIRE_OUTCOME_DELIVERED,
  PULLWIRE_OUTCOME_REJECTED,
  PULLWIRE_OUTCOME_NOT_DELIVERED,
  PULLWIRE_OUTCOME_UNKNOWN
} pullwire_outcome;

typedef enum pullwire_cancellation {
  PULLWIRE_CANCELLATION_NONE,
  PULLWIRE_CANCELLATION_REQUESTED,
  PULLWIRE_CANCELLATION_EXPIRED
} pullwire_cancellation;

/* See SendOptions::priority. */
typedef enum pullwire_priority {
  PULLWIRE_PRIORITY_NORMAL,
  PULLWIRE_PRIORITY_HIGH
} pullwire_priority;

/* See Header in types.hpp. */
typedef struct pullwire_header {
  const char* name;
  const char* value;
  bool must_understand;
} pullwire_header;

typedef enum pullwire_event_kind {
  PULLWIRE_EVENT_CONNECTED,
  PULLWIRE_EVENT_DISCONNECTED,
  PULLWIRE_EVENT_CONNECT_FAILED,
  PULLWIRE_EVENT_WRITABLE,
  PULLWIRE_EVENT_STORED,
  PULLWIRE_EVENT_STORAGE_FAILED,
  PULLWIRE_EVENT_STORAGE_RECOVERED,
  PULLWIRE_EVENT_RECEIPTS_LOST,
  PULLWIRE_EVENT_OUTBOX_BEHIND,
  PULLWIRE_EVENT_DELIVERY_FAILING,
  PULLWIRE_EVENT_STORAGE_DAMAGED,
  PULLWIRE_EVENT_INGRESS_RULE_MISSING,
  PULLWIRE_EVENT_FAILED_OVER
} pullwire_event_kind;

typedef enum pullwire_limiter {
  PULLWIRE_LIMITER_NONE,
  PULLWIRE_LIMITER_APPLICATION,
  PULLWIRE_LIMITER_MEMORY,
  PULLWIRE_LIMITER_LINK_BUDGET,
  PULLWIRE_LIMITER_UPLINK,
  PULLWIRE_LIMITER_NO_PATH,
  PULLWIRE_LIMITER_STORAGE
} pullwire_limiter;

typedef enum pullwire_log_level {
  PULLWIRE_LOG_DEBUG,
  PULLWIRE_LOG_INFO,
  PULLWIRE_LOG_WARNING,
  PULLWIRE_LOG_ERROR
} pullwire_log_level;

/* Returns the library's version, "major.minor.patch". */
const char* pullwire_version(void);
/* Returns the message of this thread's last failed call; valid until its next failure. */
const char* pullwire_get_last_error(void);
/* Each returns a static name such as "would_block", or "invalid" for a value out of range. */
const char* pullwire_get_status_name(pullwire_status status);
const char* pullwire_get_outcome_name(pullwire_outcome outcome);
const char* pullwire_get_event_name(pullwire_event_kind kind);
const char* pullwire_get_limiter_name(pullwire_limiter limiter);

typedef struct pullwire_id {
  uint8_t bytes[16];
} pullwire_id;

typedef struct pullwire_message_id {
  pullwire_id stream_id;
  uint64_t sequence;
} pullwire_message_id;

/* Writes 32 hexadecimal digits and a NUL. */
void pullwire_format_id(const pullwire_id* id, char text[33]);

/* Called from library threads with the `context` of the options. */
typedef void (*pullwire_log_callback)(void* context, pullwire_log_level level, const char* text);
typedef void (*pullwire_key_log_callback)(void* context, const char* line);

/* ---- Events ---- */

/* The sequence numbers [begin, end) of one stream. */
typedef struct pullwire_stream_range {
  pullwire_id stream_id;
  uint64_t begin;
  uint64_t end;
} pullwire_stream_range;

typedef struct pullwire_settled_tags {
  pullwire_id stream_id;
  bool has_through_tag;
  uint64_t through_tag;
  const uint64_t* later_tags;
  size_t later_tag_count;
} pullwire_settled_tags;

typedef struct pullwire_event {
  pullwire_event_kind kind;
  const char* peer_name;
  /* PULLWIRE_OK and "" if the event has no error. */
  pullwire_status error_code;
  const char* error_message;
  const pullwire_stream_range* ranges;
  size_t range_count;
  const pullwire_settled_tags* settled_tags;
  size_t settled_tags_count;
  const char* receiver_name;
  /* The class of the messages that the event concerns; see Event::priority. */
  pullwire_priority priority;
} pullwire_event;

/* `event` is valid until the callback returns. The callback may call into the library.
 * Polling with a NULL callback discards the events. */
typedef void (*pullwire_event_callback)(void* context, const pullwire_event* event);

/* ---- Credentials ---- */

typedef struct pullwire_credentials pullwire_credentials;

/* The parameters are file paths or PEM texts. The path `private_key` may also be a URI, such as
 * "pkcs11:token=gateway;object=key". `revocation_list` may be NULL. */
pullwire_status pullwire_credentials_load_files(const char* certificate, const char* private_key,
                                                const char* authority, const char* revocation_list,
                                                pullwire_credentials** credentials);
pullwire_status pullwire_credentials_parse_pem(const char* certificate, const char* private_key,
                                               const char* authority, const char* revocation_list,
                                               pullwire_credentials** credentials);
/* `passphrase` decrypts the private key, or is the PIN of its token. It may be NULL. */
pullwire_status pullwire_credentials_load_files_with_passphrase(
    const char* certificate, const char* private_key, const char* authority,
    const char* revocation_list, const char* passphrase, pullwire_credentials** credentials);
pullwire_status pullwire_credentials_parse_pem_with_passphrase(
    const char* certificate, const char* private_key, const char* authority,
    const char* revocation_list, const char* passphrase, pullwire_credentials** credentials);
const char* pullwire_credentials_get_name(const pullwire_credentials* credentials);
/* Senders and receivers that use the credentials are not affected. */
void pullwire_credentials_free(pullwire_credentials* credentials);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_COMMON_H */
