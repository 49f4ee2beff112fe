/* What an operator does to a receipt store after a failover or a restore; see
 * pullwire/promotion.hpp. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_PROMOTION_H
#define PULLWIRE_C_PROMOTION_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/receipts.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef enum pullwire_promotion_mode {
  /* Only for pullwire_postgres_promote_store, where it stands for no mode. */
  PULLWIRE_PROMOTION_NONE,
  PULLWIRE_PROMOTION_REPLAY,
  PULLWIRE_PROMOTION_DISCARD
} pullwire_promotion_mode;

/* Messages that a promoted store lacks, and that their sender has not sent again. */
typedef struct pullwire_lost_messages {
  /* Opaque ASCII text for pullwire_acknowledge_losses. */
  const char* id;
  const char* sender_name;
  /* In these two, a byte 0 or 0xC0 is written as 0xC0 and its complement. */
  const char* outbox_name;
  const char* connection_name;
  pullwire_stream_range lost_range;
  bool has_previous_tag;
  uint64_t previous_tag;
  bool has_max_tag;
  uint64_t max_tag;
  uint64_t generation;
} pullwire_lost_messages;

/* Called on the caller's thread, after the store has been read. `loss` is valid during the call. */
typedef void (*pullwire_loss_callback)(void* context, const pullwire_lost_messages* loss);

/* A PostgreSQL replica or copy needs pullwire_postgres_promote_store instead. */
pullwire_status pullwire_promote_store(pullwire_receipt_store* store, pullwire_promotion_mode mode);
/* The generation is 0 if the store was never promoted. */
pullwire_status pullwire_read_store_generation(pullwire_receipt_store* store, uint64_t* generation);
pullwire_status pullwire_list_losses(pullwire_receipt_store* store, pullwire_loss_callback callback,
                                     void* context);
/* Deletes the losses with `ids`, and ignores an id that the store does not have. */
pullwire_status pullwire_acknowledge_losses(pullwire_receipt_store* store, const char* const* ids,
                                            size_t id_count);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_PROMOTION_H */
