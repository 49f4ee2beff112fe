/* Receipt stores. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_RECEIPTS_H
#define PULLWIRE_C_RECEIPTS_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/common.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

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
  /* In these two, a byte 0 or 0xC0 is written as 0xC0 and the byte's complement. */
  const char* outbox_name;
  const char* connection_name;
  uint64_t epoch;
  pullwire_id owner_token;
  uint64_t incarnation;
  uint64_t first_sequence;
  uint64_t min_watermark;
  uint64_t completed_sequence;
  /* The application may set these two before it claims the receipt. */
  const char* reply;
  size_t reply_size;
  /* See ReceiptFingerprint in receipts.hpp. Keep these three unchanged. */
  uint64_t fingerprint_sequence;
  uint32_t fingerprint;
  uint32_t previous_fingerprint;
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

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_RECEIPTS_H */
