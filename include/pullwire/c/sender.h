/* Senders, connections and groups. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_SENDER_H
#define PULLWIRE_C_SENDER_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/common.h"
#include "pullwire/c/statistics.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct pullwire_sender pullwire_sender;
/* Owned by its sender, and valid until pullwire_sender_free. */
typedef struct pullwire_connection pullwire_connection;

typedef struct pullwire_uplink {
  const char* interface_name;
  const char* local_address;
  bool backup;
} pullwire_uplink;

typedef enum pullwire_compression {
  PULLWIRE_COMPRESSION_NONE,
  PULLWIRE_COMPRESSION_LZ4,
  PULLWIRE_COMPRESSION_ZSTD
} pullwire_compression;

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
  bool udp_only;
  /* See AuditOptions. */
  const char* audit_directory;
  uint64_t audit_max_size;
  /* A pullwire_compression. It is off because the size of a compressed message can reveal its
     contents; see SenderOptions::compression. */
  uint64_t compression;
  /* 0 or 1; see SenderOptions::wrapper_acknowledges. */
  uint64_t wrapper_acknowledges;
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
  /* 1 to 32 enables lanes, and makes `members` the seeds. 8 suits most senders. */
  uint64_t lane_count;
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
  /* Nanoseconds since the Unix epoch; 0 is never. */
  int64_t expires_at;
  const pullwire_header* headers;
  size_t header_count;
  /* A pullwire_priority. */
  uint64_t priority;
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
  /* Arbitrary bytes, followed by a NUL. */
  const char* reply;
  size_t reply_size;
  bool reply_dropped;
  pullwire_cancellation cancellation;
  pullwire_priority priority;
} pullwire_completion;

/* Takes ownership of `completion`: acknowledge or free it, now or later. */
typedef void (*pullwire_completion_callback)(void* context, pullwire_completion* completion);

typedef struct pullwire_recovered_state {
  const uint64_t* pending_tags;
  size_t pending_tag_count;
  bool has_last_stored_tag;
  uint64_t last_stored_tag;
  bool has_last_high_priority_tag;
  uint64_t last_high_priority_tag;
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
  const char* reply;
  size_t reply_size;
  const pullwire_header* headers;
  size_t header_count;
  pullwire_cancellation cancellation;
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
/* See Sender::cancel. */
pullwire_status pullwire_sender_cancel(pullwire_sender* sender, const pullwire_message_id* id,
                                       int64_t timeout);
/* Waits up to `timeout` for a completion or an event, then calls `callback` per completion. */
pullwire_status pullwire_sender_poll_completions(pullwire_sender* sender, int64_t timeout,
                                                 pullwire_completion_callback callback,
                                                 void* context);
pullwire_status pullwire_sender_poll_events(pullwire_sender* sender,
                                            pullwire_event_callback callback, void* context);
/* Acknowledges all polled reports. It does nothing while the callback of a poll has yet to get
 * one of them, so that callback can call it after each report. */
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
pullwire_status pullwire_connection_set_input_backlog(pullwire_connection* connection,
                                                      uint64_t message_count, uint64_t byte_count,
                                                      int64_t oldest_age);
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
/* The lanes or the members come first, in order. Returns NULL after the last one. */
pullwire_connection* pullwire_group_get_connection(pullwire_group* group, size_t index);
/* These return false, and leave `*tag`, if the outbox had none. */
bool pullwire_group_get_last_stored_tag(const pullwire_group* group, uint64_t* tag);
bool pullwire_group_get_last_high_priority_tag(const pullwire_group* group, uint64_t* tag);
size_t pullwire_group_get_member_index(const pullwire_group* group, uint64_t key);

/* A flush for event loops and bindings, which occupies no thread. It covers the messages that were
 * accepted before it began. Free it before its sender. */
typedef struct pullwire_flush pullwire_flush;
pullwire_status pullwire_sender_begin_flush(pullwire_sender* sender, pullwire_flush** flush);
pullwire_status pullwire_connection_begin_flush(pullwire_connection* connection,
                                                pullwire_flush** flush);
pullwire_status pullwire_group_begin_flush(pullwire_group* group, pullwire_flush** flush);
/* Never waits, and returns PULLWIRE_TIMEOUT while one of the messages has no outcome. Call it after
 * each poll of completions and at least every 25 ms, which keeps a backlog on the disk draining. */
pullwire_status pullwire_flush_poll(pullwire_flush* flush);
void pullwire_flush_free(pullwire_flush* flush);

/* Gives up the wait for PULLWIRE_EVENT_STORED after a `try_send`, as the timeout of a `send` does.
 * A disk that has not failed gets 250 ms. Returns PULLWIRE_OK if the message is stored, and
 * PULLWIRE_TIMEOUT if it is aborted: it is then never sent, and gets no completion. */
pullwire_status pullwire_sender_abort_unstored_message(pullwire_sender* sender,
                                                       const pullwire_message_id* id);

/* For a call that waits for space by repeating `try_send`. Returns whether higher tags of the
 * connection, or of its group, now wait for `tag` as they would for a waiting `send`. If so,
 * release the tag when the call ends, and do not queue the call behind one with a higher tag. */
bool pullwire_connection_reserve_tag(pullwire_connection* connection, uint64_t tag);
void pullwire_connection_release_tag(pullwire_connection* connection, uint64_t tag);

/* Lets the outbox forget the outcome, and frees `completion`. */
pullwire_status pullwire_completion_acknowledge(pullwire_completion* completion);
/* Does that for each of `completions`, with less locking. If it fails, they are only freed. */
pullwire_status pullwire_completion_acknowledge_all(pullwire_completion* const* completions,
                                                    size_t count);
/* Frees `completion` unacknowledged: it keeps counting against the send buffer. */
void pullwire_completion_free(pullwire_completion* completion);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_SENDER_H */
