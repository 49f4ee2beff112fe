/* The C ABI. It wraps the C++ API, whose headers state the semantics and the threading rules.
 * A send has no `sync_timeout`: its `timeout` covers the sync. No receipt that an application
 * makes has the verdict `cancelled`, so pullwire_verdict omits it.
 *
 * - A function that can fail returns a status; pullwire_get_last_error() then has the message.
 *   The variants in pullwire/with_error.h return it, for callers that change threads.
 *   Output parameters are written only on success. No C++ exception leaves the library.
 * - An options struct starts with `struct_size`; set it to the struct's sizeof. A zero or NULL
 *   field selects the default, as does one beyond `struct_size`. Any nonzero `bool` is true.
 * - Input pointers are borrowed for the duration of the call. Strings end with NUL, and handles
 *   and output parameters are not NULL, unless stated. A `_free` function accepts NULL.
 * - A function that returns a status refuses NULL with PULLWIRE_INVALID_ARGUMENT.
 * - Structs that the library allocates are read-only, and may grow at the end.
 * - Timeouts are nanoseconds; a negative value never expires. Rates are bytes per second.
 */
#ifndef PULLWIRE_PULLWIRE_H
#define PULLWIRE_PULLWIRE_H

#include "pullwire/c/audit.h"
#include "pullwire/c/common.h"
#include "pullwire/c/fleet.h"
#include "pullwire/c/receipts.h"
#include "pullwire/c/receiver.h"
#include "pullwire/c/sender.h"
#include "pullwire/c/statistics.h"
#include "pullwire/c/testing.h"

#endif /* PULLWIRE_PULLWIRE_H */
