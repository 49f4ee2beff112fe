/* The TestPair of pullwire/testing.hpp. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_TESTING_H
#define PULLWIRE_C_TESTING_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/receiver.h"
#include "pullwire/c/sender.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* The pair owns these handles. */
typedef struct pullwire_test_pair {
  pullwire_sender* sender;
  pullwire_connection* connection;
  pullwire_receiver* receiver;
} pullwire_test_pair;

/* Either options may be NULL. */
pullwire_status pullwire_test_pair_open(const pullwire_sender_options* sender_options,
                                        const pullwire_receiver_options* receiver_options,
                                        pullwire_test_pair** pair);
pullwire_status pullwire_test_pair_force_redelivery(pullwire_test_pair* pair, int64_t timeout);
pullwire_status pullwire_test_pair_force_rejection(pullwire_test_pair* pair, uint32_t code,
                                                   const char* reason, int64_t timeout);
void pullwire_test_pair_set_outage(pullwire_test_pair* pair, int is_active);
void pullwire_test_pair_free(pullwire_test_pair* pair);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_TESTING_H */
