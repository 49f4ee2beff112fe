/* The calls of libpullwire_postgres; see bridge.h. */
#ifndef PULLWIRE_GO_POSTGRES_BRIDGE_H
#define PULLWIRE_GO_POSTGRES_BRIDGE_H

#include <pullwire/sql_driver.h>

#include "bridge.h"

typedef enum bridge_transaction_step {
  BRIDGE_BEGIN,
  BRIDGE_COMMIT,
  BRIDGE_ROLLBACK
} bridge_transaction_step;

typedef struct bridge_driver {
  /* That of the pool. */
  uintptr_t target;
  int64_t statement_timeout;
  int64_t takeover_timeout;
} bridge_driver;

pullwire_status bridge_open_store(bridge_driver source, pullwire_receipt_store** store,
                                  pullwire_error* error);
/* Adds the callbacks to `options`. */
pullwire_status bridge_open_consumer(bridge_driver source, pullwire_consumer_options options,
                                     uintptr_t target, pullwire_consumer** consumer,
                                     pullwire_error* error);
pullwire_status bridge_close_consumer(pullwire_consumer* consumer, int64_t timeout,
                                      pullwire_error* error);

#endif /* PULLWIRE_GO_POSTGRES_BRIDGE_H */
