#include "lab/run/wal_relay.hpp"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <deque>

namespace pullwire::lab {
namespace {

constexpr std::size_t kReadSize = 1 << 17;
constexpr std::chrono::milliseconds kWriteRetryInterval{1};

/// One direction of a connection. It never blocks, so a stopped server delays only its own bytes.
class DelayQueue {
 public:
  DelayQueue(int source, int destination) : source_(source), destination_(destination) {}

  /// Queues the available bytes for `delay`. Returns false once the source has closed.
  bool read_bytes(Duration delay) {
    const ssize_t size = ::recv(source_, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (size > 0) {
      chunks_.push_back({read_clock() + delay, buffer_.substr(0, size)});
    }
    return size > 0 || (size < 0 && errno == EAGAIN);
  }

  /// Writes the bytes that are due, and returns when to call it again.
  Instant write_bytes() {
    while (!chunks_.empty() && chunks_.front().due_time <= read_clock()) {
      std::string& bytes = chunks_.front().bytes;
      const ssize_t size =
          ::send(destination_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      bytes.erase(0, std::max<ssize_t>(size, 0));
      if (!bytes.empty()) {
        return read_clock() + kWriteRetryInterval;
      }
      chunks_.pop_front();
    }
    return chunks_.empty() ? kNever : chunks_.front().due_time;
  }

  bool last_chunk_contains(std::string_view text) const {
    return !chunks_.empty() && chunks_.back().bytes.find(text) != std::string::npos;
  }

 private:
  struct Chunk {
    Instant due_time;
    std::string bytes;
  };

  int source_;
  int destination_;
  std::string buffer_ = std::string(kReadSize, '\0');
  std::deque<Chunk> chunks_;
};

/// Returns when either end has closed.
void relay_connection(int replica, int primary, Duration lag) {
  DelayQueue requests(replica, primary);
  DelayQueue wal(primary, replica);
  Duration delay{};
  while (requests.read_bytes(0s) && wal.read_bytes(delay)) {
    // The round trips that open the connection are not delayed. libpq writes a command at once.
    if (requests.last_chunk_contains("START_REPLICATION")) {
      delay = lag;
    }
    const Instant next_time = std::min(requests.write_bytes(), wal.write_bytes());
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::clamp<Duration>(next_time - read_clock(), 0s, 1s));
    std::array<pollfd, 2> descriptors{
        {{.fd = replica, .events = POLLIN}, {.fd = primary, .events = POLLIN}}};
    ::poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
  }
}

/// `attach` is `bind` or `connect`. Returns no descriptor if it fails.
UniqueDescriptor open_socket(const std::filesystem::path& path,
                             int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(std::data(address.sun_path), sizeof(address.sun_path) - 1);
  UniqueDescriptor descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return {};
  }
  return descriptor;
}

}  // namespace

Status run_wal_relay(const std::filesystem::path& listen_path,
                     const std::filesystem::path& primary_path, Duration lag) {
  const UniqueDescriptor listener = open_socket(listen_path, ::bind);
  if (listener.get() < 0 || ::listen(listener.get(), 1) != 0) {
    return make_errno_error("cannot listen on " + listen_path.string());
  }
  while (true) {
    const UniqueDescriptor replica(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (replica.get() < 0) {
      return make_errno_error("cannot accept on " + listen_path.string());
    }
    if (const UniqueDescriptor primary = open_socket(primary_path, ::connect); primary.get() >= 0) {
      relay_connection(replica.get(), primary.get(), lag);
    }
  }
}

}  // namespace pullwire::lab
