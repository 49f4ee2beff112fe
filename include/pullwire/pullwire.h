/* The C ABI. It mirrors the C++ API, whose headers state the semantics and the threading rules.
 *
 * - A function that can fail returns a status; pullwire_get_last_error() then has the message.
 *   The variants in pullwire/with_error.h return it, for callers that change threads.
 *   Output parameters are written only on success. No C++ exception leaves the library.
 * - An options struct starts with `struct_size`; set it to the struct's sizeof. A zero or NULL
 *   field selects the default, as does one beyond `struct_size`. Any nonzero `bool` is true.
 * - Input pointers are borrowed for the duration of the call. Strings end with NUL, and handles
 *   and output parameters are not NULL, unless stated. A `_free` function accepts NULL.
 * - A function that returns a status refuses NULL with PULLWIRE_INVALID_ARGUMENT.
 * - Structs that the library allocates are read-only, and may grow at the end.
 * - Timeouts are nanoseconds; a negative value never expires. Rates are bytes per second.
 */
#ifndef PULLWIRE_PULLWIRE_H
#define PULLWIRE_PULLWIRE_H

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
  PULLWIRE_EVENT_STORAGE_DAMAGED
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
} pullwire_event;

/* `event` is valid until the callback returns. The callback may call into the library.
 * Polling with a NULL callback discards the events. */
typedef void (*pullwire_event_callback)(void* context, const pullwire_event* event);

/* ---- Statistics ---- */

typedef struct pullwire_path_statistics {
  uint32_t index;
  const char* remote_address;
  bool usable;
  int64_t round_trip_time;
  uint64_t rate;
  uint32_t mtu;
  uint64_t packets;
  uint64_t bytes;
  uint64_t lost_packets;
  const char* uplink;
} pullwire_path_statistics;

typedef struct pullwire_connection_statistics {
  const char* peer_name;
  bool connected;
  pullwire_limiter limiter;
  int64_t oldest_unconfirmed_age;
  uint64_t buffered_bytes;
  uint64_t pending_messages;
  uint64_t delivered_messages;
  uint64_t rejected_messages;
  uint64_t delivered_bytes;
  uint64_t reconnects;
  const pullwire_path_statistics* const* paths;
  size_t path_count;
} pullwire_connection_statistics;

typedef struct pullwire_health_statistics {
  /* Seconds since 1970. */
  int64_t certificate_expiry_time;
  bool storage_failing;
  uint64_t storage_faults;
  uint64_t failing_deliveries;
} pullwire_health_statistics;

typedef struct pullwire_sender_statistics {
  uint64_t packets_sent;
  uint64_t packets_received;
  uint64_t invalid_packets;
  uint64_t retransmitted_bytes;
  const pullwire_connection_statistics* const* connections;
  size_t listed_connection_count;
  pullwire_health_statistics health;
} pullwire_sender_statistics;

typedef struct pullwire_receiver_statistics {
  uint64_t packets_received;
  uint64_t packets_sent;
  uint64_t invalid_packets;
  uint64_t trimmed_packets;
  uint64_t socket_drops;
  uint64_t revocations;
  uint64_t handshakes;
  uint64_t failed_handshakes;
  uint64_t consumed_messages;
  uint64_t rejected_messages;
  uint64_t connection_count;
  uint64_t unconsumed_bytes;
  uint64_t peak_unconsumed_bytes;
  uint64_t memory_budget;
  uint64_t link_estimate;
  struct {
    uint64_t granted, arrived, lost, written_off, expired, outstanding, late;
  } credit;
  const pullwire_connection_statistics* const* connections;
  size_t listed_connection_count;
  pullwire_health_statistics health;
  uint64_t unacknowledged_reports;
} pullwire_receiver_statistics;

void pullwire_sender_statistics_free(pullwire_sender_statistics* statistics);
void pullwire_receiver_statistics_free(pullwire_receiver_statistics* statistics);

/* ---- Credentials ---- */

typedef struct pullwire_credentials pullwire_credentials;

/* The parameters are file paths or PEM texts. `revocation_list` may be NULL. */
pullwire_status pullwire_credentials_load_files(const char* certificate, const char* private_key,
                                                const char* authority, const char* revocation_list,
                                                pullwire_credentials** credentials);
pullwire_status pullwire_credentials_parse_pem(const char* certificate, const char* private_key,
                                               const char* authority, const char* revocation_list,
                                               pullwire_credentials** credentials);
const char* pullwire_credentials_get_name(const pullwire_credentials* credentials);
/* Senders and receivers that use the credentials are not affected. */
void pullwire_credentials_free(pullwire_credentials* credentials);

/* ---- Sending ---- */

typedef struct pullwire_sender pullwire_sender;
/* Owned by its sender, and valid until pullwire_sender_free. */
typedef struct pullwire_connection pullwire_connection;

typedef struct pullwire_uplink {
  const char* interface_name;
  const char* local_address;
  bool backup;
} pullwire_uplink;

typedef struct pullwire_sender_options {
  size_t struct_size;
  const pullwire_credentials* credentials;
  const pullwire_uplink* uplinks;
  size_t uplink_count;
  /* Set exactly one of these two. */
  const char* outbox_directory;
  bool outbox_in_memory;
  uint64_t max_message_size;
  pullwire_log_callback log;
  pullwire_key_log_callback key_log;
  void* context;
  /* See pullwire/outbox.hpp. */
  const char* outbox_name;
  uint64_t outbox_max_size;
  /* With true, reports need pullwire_sender_acknowledge_reports; see SenderOptions. */
  bool explicit_acknowledgement;
  /* The negation of SenderOptions::increasing_tags. */
  bool arbitrary_tags;
} pullwire_sender_options;

typedef struct pullwire_receiver_address {
  const char* name;
  const char* const* addresses;
  size_t address_count;
} pullwire_receiver_address;

typedef struct pullwire_connect_options {
  size_t struct_size;
  const char* name;
  const char* const* addresses;
  size_t address_count;
  const pullwire_receiver_address* standbys;
  size_t standby_count;
  uint64_t send_buffer;
  bool diagnostic;
} pullwire_connect_options;

/* See GroupOptions and Group in group.hpp. The sender owns a group, as it does a connection. */
typedef struct pullwire_group pullwire_group;
typedef struct pullwire_group_options {
  size_t struct_size;
  const char* name;
  const pullwire_receiver_address* members;
  size_t member_count;
  uint64_t send_buffer;
} pullwire_group_options;

typedef struct pullwire_send_options {
  size_t struct_size;
  uint64_t tag;
  bool unordered;
  /* If set, the payload is not copied. `release_payload(release_context)` is called exactly once,
   * from any thread, when the library no longer needs the bytes; also if the send fails.
   * It must not call into the library. */
  void (*release_payload)(void* release_context);
  void* release_context;
  /* For a group only. */
  bool has_key;
  uint64_t key;
} pullwire_send_options;

typedef struct pullwire_completion {
  pullwire_message_id id;
  uint64_t tag;
  pullwire_outcome outcome;
  uint32_t rejection_code;
  /* Arbitrary bytes, followed by a NUL. */
  const char* rejection_reason;
  size_t rejection_reason_size;
  uint32_t connection_index;
} pullwire_completion;

/* Takes ownership of `completion`: acknowledge or free it, now or later. */
typedef void (*pullwire_completion_callback)(void* context, pullwire_completion* completion);

typedef struct pullwire_recovered_state {
  const uint64_t* pending_tags;
  size_t pending_tag_count;
  bool has_last_stored_tag;
  uint64_t last_stored_tag;
} pullwire_recovered_state;

/* A message in a directory outbox, or its unacknowledged outcome. See pullwire/outbox.hpp. */
typedef struct pullwire_outbox_entry {
  pullwire_message_id id;
  bool has_tag;
  uint64_t tag;
  bool unordered;
  bool pending;
  bool has_payload;
  const void* payload;
  size_t size;
  pullwire_outcome outcome;
  uint32_t rejection_code;
  const char* rejection_reason;
  size_t rejection_reason_size;
} pullwire_outbox_entry;

/* `entry` is valid during the call. */
typedef void (*pullwire_outbox_entry_callback)(void* context, const pullwire_outbox_entry* entry);

pullwire_status pullwire_sender_open(const pullwire_sender_options* options,
                                     pullwire_sender** sender);
pullwire_status pullwire_sender_connect(pullwire_sender* sender,
                                        const pullwire_connect_options* options,
                                        pullwire_connection** connection);
pullwire_status pullwire_sender_connect_group(pullwire_sender* sender,
                                              const pullwire_group_options* options,
                                              pullwire_group** group);
/* Returns NULL after the last name. The sender owns the string. */
const char* pullwire_sender_get_recovered_name(const pullwire_sender* sender, size_t index);
/* Calls `callback` for the next few MiB of entries of the connection `name`; at the end, never. */
pullwire_status pullwire_sender_read_outbox(const pullwire_sender* sender, const char* name,
                                            uint64_t first_sequence,
                                            pullwire_outbox_entry_callback callback, void* context);
/* Durably deletes the entries below `end_sequence` of `name`, which must not be connected. */
pullwire_status pullwire_sender_remove_from_outbox(pullwire_sender* sender, const char* name,
                                                   uint64_t end_sequence, int64_t timeout);
/* Waits up to `timeout` for a completion or an event, then calls `callback` per completion. */
pullwire_status pullwire_sender_poll_completions(pullwire_sender* sender, int64_t timeout,
                                                 pullwire_completion_callback callback,
                                                 void* context);
pullwire_status pullwire_sender_poll_events(pullwire_sender* sender,
                                            pullwire_event_callback callback, void* context);
pullwire_status pullwire_sender_acknowledge_reports(pullwire_sender* sender);
/* Returns a level-triggered descriptor. The sender owns it; do not read or close it. */
int pullwire_sender_get_descriptor(const pullwire_sender* sender);
pullwire_status pullwire_sender_add_uplink(pullwire_sender* sender, const pullwire_uplink* uplink);
pullwire_status pullwire_sender_remove_uplink(pullwire_sender* sender,
                                              const pullwire_uplink* uplink);
pullwire_status pullwire_sender_set_credentials(pullwire_sender* sender,
                                                const pullwire_credentials* credentials);
pullwire_status pullwire_sender_get_statistics(const pullwire_sender* sender,
                                               pullwire_sender_statistics** statistics);
pullwire_status pullwire_sender_flush(pullwire_sender* sender, int64_t timeout);
pullwire_status pullwire_sender_close(pullwire_sender* sender, int64_t timeout);
/* Closes with no time to drain, and unlocks the outbox although outcomes are unacknowledged. */
pullwire_status pullwire_sender_release_outbox(pullwire_sender* sender);
/* Closes with no time to drain. No other call on the sender may be in progress. */
void pullwire_sender_free(pullwire_sender* sender);

/* `options` and `id` may be NULL; so may `payload` if `size` is 0. */
pullwire_status pullwire_connection_send(pullwire_connection* connection, const void* payload,
                                         size_t size, const pullwire_send_options* options,
                                         int64_t timeout, pullwire_message_id* id);
pullwire_status pullwire_connection_try_send(pullwire_connection* connection, const void* payload,
                                             size_t size, const pullwire_send_options* options,
                                             pullwire_message_id* id);
pullwire_status pullwire_connection_announce(pullwire_connection* connection, uint64_t size,
                                             int64_t delay);
pullwire_status pullwire_connection_flush(pullwire_connection* connection, int64_t timeout);
uint32_t pullwire_connection_get_index(const pullwire_connection* connection);
/* The connection owns the result. NULL if the tags of a long backlog could not be read. */
const pullwire_recovered_state* pullwire_connection_get_recovered_state(
    const pullwire_connection* connection);

/* As for a connection. */
pullwire_status pullwire_group_send(pullwire_group* group, const void* payload, size_t size,
                                    const pullwire_send_options* options, int64_t timeout,
                                    pullwire_message_id* id);
pullwire_status pullwire_group_try_send(pullwire_group* group, const void* payload, size_t size,
                                        const pullwire_send_options* options,
                                        pullwire_message_id* id);
pullwire_status pullwire_group_flush(pullwire_group* group, int64_t timeout);
/* Those of the members come first, in their order. Returns NULL after the last one. */
pullwire_connection* pullwire_group_get_connection(pullwire_group* group, size_t index);
/* Returns false, and leaves `*tag`, if the outbox had none. */
bool pullwire_group_get_last_stored_tag(const pullwire_group* group, uint64_t* tag);
size_t pullwire_group_get_member_index(const pullwire_group* group, uint64_t key);

/* Lets the outbox forget the outcome, and frees `completion`. */
pullwire_status pullwire_completion_acknowledge(pullwire_completion* completion);
/* Frees `completion` unacknowledged: it keeps counting against the send buffer. */
void pullwire_completion_free(pullwire_completion* completion);

/* ---- Receipt stores ---- */

typedef struct pullwire_receipt_store pullwire_receipt_store;
typedef struct pullwire_row_list pullwire_row_list;

typedef enum pullwire_verdict {
  PULLWIRE_VERDICT_CONSUMED = 0,
  PULLWIRE_VERDICT_REJECTED = 1,
  PULLWIRE_VERDICT_FORGOTTEN = 2
} pullwire_verdict;

typedef enum pullwire_transaction_kind {
  PULLWIRE_TRANSACTION_READ = 0,
  PULLWIRE_TRANSACTION_WRITE = 1,
  PULLWIRE_TRANSACTION_TAKEOVER = 2
} pullwire_transaction_kind;

typedef enum pullwire_claim_result {
  PULLWIRE_CLAIM_GRANTED = 0,
  PULLWIRE_CLAIM_FENCED = 1,
  PULLWIRE_CLAIM_ALREADY_SETTLED = 2
} pullwire_claim_result;

/* See Receipt in receipts.hpp. */
typedef struct pullwire_receipt {
  const char* sender_name;
  pullwire_id stream_id;
  /* Only for pullwire_receipt_store_import_legacy, which ignores the fields from `outbox_name`. */
  uint64_t stream_index;
  uint64_t begin;
  uint64_t end;
  pullwire_verdict verdict;
  bool has_tag;
  uint64_t tag;
  uint32_t rejection_code;
  /* Arbitrary bytes. */
  const char* rejection_reason;
  size_t rejection_reason_size;
  const char* outbox_name;
  const char* connection_name;
  uint64_t epoch;
  pullwire_id owner_token;
  uint64_t incarnation;
  uint64_t first_sequence;
  uint64_t min_watermark;
  uint64_t completed_sequence;
} pullwire_receipt;

typedef struct pullwire_bytes {
  const char* data;
  size_t size;
} pullwire_bytes;

typedef struct pullwire_row {
  pullwire_bytes key;
  uint64_t version;
  pullwire_bytes value;
} pullwire_row;

/* An application-owned store; see ReceiptStore and ReceiptTransaction in receipts.hpp. The
 * callbacks are called from several threads. One that fails returns pullwire_set_last_error(...).
 */
typedef struct pullwire_receipt_store_callbacks {
  size_t struct_size;
  void* context;
  /* Drawn at random when the store was created, and kept with it. */
  pullwire_id id;
  bool durable;
  /* Whether only one process at a time can use the store. */
  bool exclusive;
  pullwire_status (*begin_transaction)(void* context, pullwire_transaction_kind kind,
                                       void** transaction);
  pullwire_status (*lock_rows)(void* transaction, const pullwire_bytes* keys, size_t key_count);
  /* These two call pullwire_row_list_append for each row. */
  pullwire_status (*read_rows)(void* transaction, const pullwire_bytes* keys, size_t key_count,
                               pullwire_row_list* rows);
  pullwire_status (*list_rows)(void* transaction, const pullwire_bytes* begin,
                               const pullwire_bytes* end, size_t max_count,
                               pullwire_row_list* rows);
  pullwire_status (*write_rows)(void* transaction, const pullwire_row* rows, size_t row_count);
  pullwire_status (*commit)(void* transaction);
  /* The last call for each transaction. Rolls it back unless it was committed. */
  void (*end_transaction)(void* transaction);
  /* Optional. */
  uint64_t (*get_incarnation)(void* transaction);
  /* Optional. Called once the handle, its receivers and their messages are all freed. */
  void (*destroy_context)(void* context);
} pullwire_receipt_store_callbacks;

pullwire_status pullwire_receipt_store_open_memory(pullwire_receipt_store** store);
pullwire_status pullwire_receipt_store_open_directory(const char* directory,
                                                      pullwire_receipt_store** store);
pullwire_status pullwire_receipt_store_open_custom(
    const pullwire_receipt_store_callbacks* callbacks, pullwire_receipt_store** store);
/* Receivers that use the store are not affected. */
void pullwire_receipt_store_free(pullwire_receipt_store* store);
pullwire_status pullwire_receipt_store_import_legacy(pullwire_receipt_store* store,
                                                     const pullwire_receipt* receipts,
                                                     size_t receipt_count);
pullwire_status pullwire_receipt_store_purge(pullwire_receipt_store* store, const char* sender_name,
                                             uint64_t* stream_count);
/* Claims `receipts` in the application's own `transaction`, through the callbacks that lock, read
 * and write. It neither commits nor ends it. `results` has `receipt_count` elements. */
pullwire_status pullwire_claim_receipts(const pullwire_receipt_store_callbacks* callbacks,
                                        void* transaction, const pullwire_receipt* receipts,
                                        size_t receipt_count, pullwire_claim_result* results);
/* Copies `row`. */
pullwire_status pullwire_row_list_append(pullwire_row_list* rows, const pullwire_row* row);
/* Sets this thread's error message and returns `status`. */
pullwire_status pullwire_set_last_error(pullwire_status status, const char* message);

/* ---- Receiving ---- */

typedef struct pullwire_receiver pullwire_receiver;

typedef struct pullwire_receiver_options {
  size_t struct_size;
  const pullwire_credentials* credentials;
  const char* const* listen;
  size_t listen_count;
  const pullwire_receipt_store* receipts;
  uint64_t link_rate;
  uint64_t link_buffer;
  uint64_t memory_budget;
  uint64_t max_message_size;
  bool has_standing_credit;
  uint64_t standing_credit;
  uint32_t io_threads;
  uint32_t max_connections;
  bool (*authorize)(void* context, const char* sender_name);
  pullwire_log_callback log;
  pullwire_key_log_callback key_log;
  void* context;
  uint32_t max_delivery_count;
  bool explicit_acknowledgement;
  uint8_t server_id;
} pullwire_receiver_options;

typedef struct pullwire_sender_policy {
  size_t struct_size;
  uint32_t weight;
  uint64_t rate_cap;
  uint64_t memory_quota;
  bool paused;
} pullwire_sender_policy;

/* Valid, with everything that it points to, until it is settled. It may outlive its receiver. */
typedef struct pullwire_message {
  const uint8_t* payload;
  size_t size;
  pullwire_message_id id;
  const char* sender_name;
  uint64_t tag;
  uint64_t epoch;
  bool redelivered;
  bool ordered;
  uint32_t delivery_count;
  const char* connection_name;
} pullwire_message;

pullwire_status pullwire_receiver_open(const pullwire_receiver_options* options,
                                       pullwire_receiver** receiver);
/* Returns the bound address of `listen[index]`, or NULL after the last. The receiver owns it. */
const char* pullwire_receiver_get_address(const pullwire_receiver* receiver, size_t index);
/* Writes up to `capacity` messages; `*count` is 0 after a timeout, an event or a close. */
pullwire_status pullwire_receiver_receive_batch(pullwire_receiver* receiver, int64_t timeout,
                                                pullwire_message** messages, size_t capacity,
                                                size_t* count);
pullwire_status pullwire_receiver_poll_events(pullwire_receiver* receiver,
                                              pullwire_event_callback callback, void* context);
/* Returns a level-triggered descriptor. The receiver owns it; do not read or close it. */
int pullwire_receiver_get_descriptor(const pullwire_receiver* receiver);
pullwire_status pullwire_receiver_acknowledge_lost_receipts(pullwire_receiver* receiver,
                                                            const char* sender_name);
pullwire_status pullwire_receiver_acknowledge_outbox_behind(pullwire_receiver* receiver,
                                                            const char* sender_name);
pullwire_status pullwire_receiver_disconnect_sender(pullwire_receiver* receiver,
                                                    const char* sender_name);
pullwire_status pullwire_receiver_set_sender_policy(pullwire_receiver* receiver,
                                                    const char* sender_name,
                                                    const pullwire_sender_policy* policy);
pullwire_status pullwire_receiver_set_link_rate(pullwire_receiver* receiver, uint64_t link_rate);
pullwire_status pullwire_receiver_set_memory_budget(pullwire_receiver* receiver,
                                                    uint64_t memory_budget);
pullwire_status pullwire_receiver_pause(pullwire_receiver* receiver);
pullwire_status pullwire_receiver_resume(pullwire_receiver* receiver);
pullwire_status pullwire_receiver_set_credentials(pullwire_receiver* receiver,
                                                  const pullwire_credentials* credentials);
pullwire_status pullwire_receiver_get_statistics(const pullwire_receiver* receiver,
                                                 bool include_connections,
                                                 pullwire_receiver_statistics** statistics);
pullwire_status pullwire_receiver_close(pullwire_receiver* receiver, int64_t timeout);
/* Closes with no time to drain. No other call on the receiver may be in progress. */
void pullwire_receiver_free(pullwire_receiver* receiver);

/* Each of these settles and frees its messages. If it fails, they are released and freed. */
pullwire_status pullwire_message_consume(pullwire_message* message);
pullwire_status pullwire_message_consume_all(pullwire_message* const* messages, size_t count);
pullwire_status pullwire_message_reject(pullwire_message* message, uint32_t code,
                                        const char* reason, size_t reason_size);
pullwire_status pullwire_message_release(pullwire_message* message);
pullwire_status pullwire_message_release_after(pullwire_message* message, int64_t delay);
/* `receipt` is the one made for `message` that the application has committed to its own store. */
pullwire_status pullwire_message_settle_committed(pullwire_message* message,
                                                  const pullwire_receipt* receipt);

/* The strings of `*receipt` are valid until `message` is settled or makes another receipt. */
pullwire_status pullwire_message_make_receipt(pullwire_message* message, pullwire_receipt* receipt);
pullwire_status pullwire_message_make_rejection_receipt(pullwire_message* message, uint32_t code,
                                                        const char* reason, size_t reason_size,
                                                        pullwire_receipt* receipt);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_PULLWIRE_H */
