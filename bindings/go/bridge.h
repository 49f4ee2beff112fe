/* The calls that take a callback. Go cannot put a number into a `void*`, so these take the number
 * under which callbacks.go has registered the callback's target. */
#ifndef PULLWIRE_GO_BRIDGE_H
#define PULLWIRE_GO_BRIDGE_H

#include <pullwire/with_error.h>
#include <stdlib.h>

typedef struct bridge_callbacks {
  uintptr_t target;
  /* Without it, the log gets only warnings and errors. */
  bool has_log;
  bool has_key_log;
  bool has_authorize;
} bridge_callbacks;

/* `items` is from malloc. */
typedef struct bridge_completion_list {
  pullwire_completion** items;
  size_t count;
  size_t capacity;
} bridge_completion_list;

void bridge_set_sender_callbacks(pullwire_sender_options* options, bridge_callbacks callbacks);
void bridge_set_receiver_callbacks(pullwire_receiver_options* options, bridge_callbacks callbacks);

/* Sends through `group`, or through `connection` if that is NULL. cgo would scan the whole object
 * behind a `void*` payload for pointers. */
pullwire_status bridge_try_send(pullwire_connection* connection, pullwire_group* group,
                                const char* payload, size_t size,
                                const pullwire_send_options* options, pullwire_message_id* id,
                                pullwire_error* error);
/* Waits without a timeout, and replaces the contents of `list`. */
void bridge_poll_completions(pullwire_sender* sender, bridge_completion_list* list);
void bridge_poll_sender_events(pullwire_sender* sender, uintptr_t target);
void bridge_poll_receiver_events(pullwire_receiver* receiver, uintptr_t target);
pullwire_status bridge_read_outbox(const pullwire_sender* sender, const char* name,
                                   uint64_t first_sequence, uintptr_t target,
                                   pullwire_error* error);
pullwire_status bridge_read_audit_log(const char* directory, const char* sender_name,
                                      const uint64_t* tag, uintptr_t target, pullwire_error* error);

pullwire_status bridge_list_members(pullwire_receipt_store* store, uintptr_t target,
                                    pullwire_error* error);
pullwire_status bridge_list_gateways(pullwire_receipt_store* store, uintptr_t target,
                                     pullwire_error* error);
/* Formats the one of the two statistics that is not NULL. */
pullwire_status bridge_format_metrics(pullwire_metrics* metrics,
                                      const pullwire_sender_statistics* sender_statistics,
                                      const pullwire_receiver_statistics* receiver_statistics,
                                      uintptr_t target, pullwire_error* error);

#endif /* PULLWIRE_GO_BRIDGE_H */
