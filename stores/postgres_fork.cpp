#include "postgres_fork.hpp"

#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdint>
#include <map>
#include <mutex>

namespace pullwire::postgres {
namespace {

struct PrivateSockets {
  /// Held during a `fork`.
  std::mutex mutex;
  /// By descriptor. libpq closes a socket without notice, so only its cookie tells whether the
  /// descriptor still refers to it.
  std::map<int, std::uint64_t> cookies;
};

// It is never destroyed, as threads may connect during `exit`.
PrivateSockets& get_private_sockets() {
  static PrivateSockets* const sockets = new PrivateSockets;
  return *sockets;
}

/// Returns a number that no other socket ever has, or 0 if `descriptor` is no socket.
std::uint64_t read_cookie(int descriptor) {
  std::uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  ::getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size);
  return cookie;
}

// The child never uses or closes its copies of the connections, so their numbers may be reused.
void close_sockets_in_child() {
  PrivateSockets& sockets = get_private_sockets();
  for (const auto& [descriptor, cookie] : sockets.cookies) {
    if (read_cookie(descriptor) == cookie) {
      ::close(descriptor);
    }
  }
  sockets.mutex.unlock();
}

[[gnu::constructor(101)]] void register_socket_fork_handlers() {
  pthread_atfork([] { get_private_sockets().mutex.lock(); },
                 [] { get_private_sockets().mutex.unlock(); }, close_sockets_in_child);
}

}  // namespace

void mark_socket_private(int descriptor) {
  if (const std::uint64_t cookie = read_cookie(descriptor); cookie != 0) {
    const std::scoped_lock lock(get_private_sockets().mutex);
    get_private_sockets().cookies[descriptor] = cookie;
  }
}

}  // namespace pullwire::postgres
