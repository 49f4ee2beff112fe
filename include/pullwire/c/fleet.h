/* The members and the senders of a shared receipt store; see pullwire/fleet.hpp.
 * pullwire/pullwire.h states the conventions. Times are nanoseconds since 1970. */
#ifndef PULLWIRE_C_FLEET_H
#define PULLWIRE_C_FLEET_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/receipts.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct pullwire_member_status {
  const char* group_name;
  const char* name;
  const char* const* addresses;
  size_t address_count;
  /* 0 while it is draining. It is drained once it has reported a `connection_count` of 0. */
  uint32_t weight;
  uint64_t connection_count;
  /* 0 if it has never reported. */
  int64_t report_time;
} pullwire_member_status;

typedef struct pullwire_gateway_status {
  const char* sender_name;
  /* In `outbox_name` and `version`, a byte 0 or 0xC0 is written as 0xC0 and its complement. */
  const char* outbox_name;
  const char* receiver_name;
  const char* version;
  bool online;
  bool has_last_stored_tag;
  uint64_t last_stored_tag;
  /* In nanoseconds. */
  int64_t lag;
  uint64_t pending_messages;
  uint64_t pending_bytes;
  int64_t last_contact_time;
  /* These two are 0 if there is none. */
  int64_t oldest_acceptance_time;
  int64_t certificate_expiry_time;
} pullwire_gateway_status;

/* Called on the caller's thread, after the store has been read. `status` is valid during the call.
 */
typedef void (*pullwire_member_callback)(void* context, const pullwire_member_status* status);
typedef void (*pullwire_gateway_callback)(void* context, const pullwire_gateway_status* status);

pullwire_status pullwire_list_group_members(pullwire_receipt_store* store,
                                            pullwire_member_callback callback, void* context);
/* A `weight` of 0 is not the default: it lists the member as draining. */
pullwire_status pullwire_add_group_member(pullwire_receipt_store* store, const char* group_name,
                                          const char* member_name, const char* const* addresses,
                                          size_t address_count, uint32_t weight);
pullwire_status pullwire_drain_group_member(pullwire_receipt_store* store, const char* group_name,
                                            const char* member_name);
pullwire_status pullwire_remove_group_member(pullwire_receipt_store* store, const char* group_name,
                                             const char* member_name);

pullwire_status pullwire_list_gateways(pullwire_receipt_store* store,
                                       pullwire_gateway_callback callback, void* context);
/* `outbox_name` is as in pullwire_gateway_status, or NULL for all outboxes of the sender. */
pullwire_status pullwire_forget_gateway(pullwire_receipt_store* store, const char* sender_name,
                                        const char* outbox_name, uint64_t* outbox_count);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_FLEET_H */
