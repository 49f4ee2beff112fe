// Keeps the child of a `fork` from holding the library's PostgreSQL connections open.
#pragma once

namespace pullwire::postgres {

/// In a child, `descriptor` will be closed. Otherwise the server would keep the transaction
/// of a dead parent, and its locks, for as long as the child lives. libpq still owns the socket.
void mark_socket_private(int descriptor);

}  // namespace pullwire::postgres
