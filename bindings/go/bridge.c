#include "bridge.h"

#include "_cgo_export.h"

static void forward_log(void* target, pullwire_log_level level, const char* text) {
  pullwireHandleLog((uintptr_t)target, level, (char*)text);
}

static void forward_warning(void* target, pullwire_log_level level, const char* text) {
  if (level >= PULLWIRE_LOG_WARNING) {
    forward_log(target, level, text);
  }
}

static void forward_key_log(void* target, const char* line) {
  pullwireHandleKeyLog((uintptr_t)target, (char*)line);
}

static bool forward_authorize(void* target, const char* sender_name) {
  return pullwireAuthorize((uintptr_t)target, (char*)sender_name);
}

static void forward_event(void* target, const pullwire_event* event) {
  pullwireVisit((uintptr_t)target, (void*)event);
}

static void forward_outbox_entry(void* target, const pullwire_outbox_entry* entry) {
  pullwireVisit((uintptr_t)target, (void*)entry);
}

static void forward_member(void* target, const pullwire_member_status* status) {
  pullwireVisit((uintptr_t)target, (void*)status);
}

static void forward_gateway(void* target, const pullwire_gateway_status* status) {
  pullwireVisit((uintptr_t)target, (void*)status);
}

static void forward_text(void* target, const char* text, size_t size) {
  pullwire_bytes bytes = {text, size};
  pullwireVisit((uintptr_t)target, &bytes);
}

static void forward_audit_record(void* target, const pullwire_audit_record* record) {
  pullwireVisitAuditLog((uintptr_t)target, (pullwire_audit_record*)record, NULL);
}

static void forward_audit_gap(void* target, const pullwire_audit_gap* gap) {
  pullwireVisitAuditLog((uintptr_t)target, NULL, (pullwire_audit_gap*)gap);
}

/* A failed allocation ends the process, as in Go: the completion has left the sender. */
static void append_completion(void* context, pullwire_completion* completion) {
  bridge_completion_list* list = context;
  if (list->count == list->capacity) {
    list->capacity = 2 * list->capacity + 64;
    list->items = reallocarray(list->items, list->capacity, sizeof *list->items);
    if (list->items == NULL) {
      abort();
    }
  }
  list->items[list->count++] = completion;
}

void bridge_set_sender_callbacks(pullwire_sender_options* options, bridge_callbacks callbacks) {
  options->context = (void*)callbacks.target;
  options->log = callbacks.has_log ? forward_log : forward_warning;
  options->key_log = callbacks.has_key_log ? forward_key_log : NULL;
}

void bridge_set_receiver_callbacks(pullwire_receiver_options* options, bridge_callbacks callbacks) {
  options->context = (void*)callbacks.target;
  options->log = callbacks.has_log ? forward_log : forward_warning;
  options->key_log = callbacks.has_key_log ? forward_key_log : NULL;
  options->authorize = callbacks.has_authorize ? forward_authorize : NULL;
}

pullwire_status bridge_try_send(pullwire_connection* connection, pullwire_group* group,
                                const char* payload, size_t size,
                                const pullwire_send_options* options, pullwire_message_id* id,
                                pullwire_error* error) {
  return group != NULL
             ? pullwire_group_try_send_with_error(group, payload, size, options, id, error)
             : pullwire_connection_try_send_with_error(connection, payload, size, options, id,
                                                       error);
}

void bridge_poll_completions(pullwire_sender* sender, bridge_completion_list* list) {
  list->count = 0;
  pullwire_sender_poll_completions(sender, PULLWIRE_NO_TIMEOUT, append_completion, list);
}

void bridge_poll_sender_events(pullwire_sender* sender, uintptr_t target) {
  pullwire_sender_poll_events(sender, forward_event, (void*)target);
}

void bridge_poll_receiver_events(pullwire_receiver* receiver, uintptr_t target) {
  pullwire_receiver_poll_events(receiver, forward_event, (void*)target);
}

pullwire_status bridge_read_outbox(const pullwire_sender* sender, const char* name,
                                   uint64_t first_sequence, uintptr_t target,
                                   pullwire_error* error) {
  return pullwire_sender_read_outbox_with_error(sender, name, first_sequence, forward_outbox_entry,
                                                (void*)target, error);
}

pullwire_status bridge_read_audit_log(const char* directory, const char* sender_name,
                                      const uint64_t* tag, uintptr_t target,
                                      pullwire_error* error) {
  return pullwire_read_audit_log_with_error(directory, sender_name, tag, forward_audit_record,
                                            forward_audit_gap, (void*)target, error);
}

pullwire_status bridge_list_members(pullwire_receipt_store* store, uintptr_t target,
                                    pullwire_error* error) {
  return pullwire_list_group_members_with_error(store, forward_member, (void*)target, error);
}

pullwire_status bridge_list_gateways(pullwire_receipt_store* store, uintptr_t target,
                                     pullwire_error* error) {
  return pullwire_list_gateways_with_error(store, forward_gateway, (void*)target, error);
}

pullwire_status bridge_format_metrics(pullwire_metrics* metrics,
                                      const pullwire_sender_statistics* sender_statistics,
                                      const pullwire_receiver_statistics* receiver_statistics,
                                      uintptr_t target, pullwire_error* error) {
  return sender_statistics != NULL
             ? pullwire_metrics_format_sender_with_error(metrics, sender_statistics, forward_text,
                                                         (void*)target, error)
             : pullwire_metrics_format_receiver_with_error(metrics, receiver_statistics,
                                                           forward_text, (void*)target, error);
}
