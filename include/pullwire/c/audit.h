/* Reads an audit log; see pullwire/audit.hpp. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_AUDIT_H
#define PULLWIRE_C_AUDIT_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/common.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* Times are nanoseconds since 1970. */
typedef struct pullwire_audit_record {
  const char* sender_name;
  const char* connection_name;
  pullwire_message_id id;
  uint64_t tag;
  uint64_t size;
  pullwire_outcome outcome;
  uint32_t rejection_code;
  uint32_t delivery_count;
  int64_t start_time;
  int64_t end_time;
} pullwire_audit_record;

typedef struct pullwire_audit_gap {
  /* "deleted", "crash", "overflow", "damage", "unclosed" or "closed". */
  const char* cause;
  /* INT64_MIN and INT64_MAX if unlimited. */
  int64_t begin_time;
  int64_t end_time;
} pullwire_audit_gap;

/* The second argument is valid during the call. */
typedef void (*pullwire_audit_record_callback)(void* context, const pullwire_audit_record* record);
typedef void (*pullwire_audit_gap_callback)(void* context, const pullwire_audit_gap* gap);

/* A NULL `sender_name` or `tag` matches every record. Either callback may be NULL. */
pullwire_status pullwire_read_audit_log(const char* directory, const char* sender_name,
                                        const uint64_t* tag,
                                        pullwire_audit_record_callback record_callback,
                                        pullwire_audit_gap_callback gap_callback, void* context);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_AUDIT_H */
