/* Receivers and their messages. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_RECEIVER_H
#define PULLWIRE_C_RECEIVER_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/common.h"
#include "pullwire/c/receipts.h"
#include "pullwire/c/statistics.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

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
  const char* const* known_headers;
  size_t known_header_count;
  bool transactional;
  bool udp_only;
  /* See AuditOptions. */
  const char* audit_directory;
  uint64_t audit_max_size;
  bool ingress_rule;
  /* See MemberOptions. */
  const char* member_group_name;
  const char* const* member_addresses;
  size_t member_address_count;
  uint64_t member_weight;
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
  const pullwire_header* headers;
  size_t header_count;
  pullwire_priority priority;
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

/* See Message::is_expired in receiver.hpp. `message` is from pullwire_receiver_receive_batch. */
bool pullwire_message_is_expired(const pullwire_message* message);

/* Each of these settles and frees its messages. If it fails, they are released and freed. */
pullwire_status pullwire_message_consume(pullwire_message* message);
pullwire_status pullwire_message_consume_all(pullwire_message* const* messages, size_t count);
pullwire_status pullwire_message_reject(pullwire_message* message, uint32_t code,
                                        const char* reason, size_t reason_size);
pullwire_status pullwire_message_release(pullwire_message* message);
/* delay is in nanoseconds. A negative delay counts as 0. */
pullwire_status pullwire_message_release_after(pullwire_message* message, int64_t delay);
/* `receipt` is the one made for `message` that the application has committed to its own store. */
pullwire_status pullwire_message_settle_committed(pullwire_message* message,
                                                  const pullwire_receipt* receipt);

/* As pullwire_message_consume, with a reply. If it fails, the message stays unsettled and valid. */
pullwire_status pullwire_message_consume_with_reply(pullwire_message* message, const char* reply,
                                                    size_t reply_size);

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

#endif /* PULLWIRE_C_RECEIVER_H */
