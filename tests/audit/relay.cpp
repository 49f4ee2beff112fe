// Forwards UDP on loopback, and drops, delays, duplicates and corrupts datagrams.
// Arguments: SEED LINK_COUNT. Each line of standard input configures one link:
// LINK_INDEX TARGET_PORT UP_LOSS DOWN_LOSS MAX_DELAY_MS DAMAGE REPLY_LOSS, with probabilities in
// percent.
#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>

#include <map>

#include "node.hpp"

namespace audit {
namespace {

constexpr std::size_t kMaxUpstreamCount = 32;

struct Link {
  int descriptor = -1;
  /// 0 while the aggregator is down.
  std::uint16_t target_port = 0;
  unsigned up_loss = 0;
  unsigned down_loss = 0;
  unsigned max_delay_ms = 0;
  /// The probability of a duplicate, and that of a corrupted byte.
  unsigned damage = 0;
  /// The probability of losing a datagram of an attach reply.
  unsigned reply_loss = 0;
  /// The indexes of the sockets towards the aggregator, one per gateway port, oldest first.
  std::vector<std::size_t> upstreams;
};

struct Endpoint {
  Link* link;
  /// 0 for the link's own socket.
  std::uint16_t gateway_port;
};

struct Datagram {
  int descriptor;
  Endpoint destination;
  std::string bytes;
};

sockaddr_in make_address(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

/// Whether `bytes` is a `server_data` packet whose `next_index` acknowledges more than the
/// ClientHello; see docs/contributors/handshake.md.
bool is_attach_reply(std::string_view bytes) {
  constexpr std::size_t kNextIndexOffset = 37;
  return bytes.size() > kNextIndexOffset && bytes[0] == '\x83' && bytes[kNextIndexOffset] > 1;
}

class Relay {
 public:
  Relay(std::uint64_t seed, std::size_t link_count) : random_(seed), links_(link_count) {
    std::string ports;
    for (Link& link : links_) {
      link.descriptor = open_socket({&link, 0});
      sockaddr_in address{};
      socklen_t size = sizeof(address);
      ::getsockname(link.descriptor, reinterpret_cast<sockaddr*>(&address), &size);
      ports += " " + std::to_string(ntohs(address.sin_port));
    }
    write_record("opened", ports);
  }

  void run_until_end_of_input() {
    while (true) {
      ::poll(requests_.data(), requests_.size(), queue_.empty() ? -1 : 1);
      if (requests_[0].revents != 0 && !read_commands()) {
        return;
      }
      for (std::size_t index = 1; index < requests_.size(); ++index) {
        for (int count = 0; requests_[index].revents != 0 && count < 64; ++count) {
          if (!receive_datagram(requests_[index].fd, endpoints_[index])) {
            break;
          }
        }
      }
      send_due_datagrams();
    }
  }

 private:
  int open_socket(Endpoint endpoint) {
    const int descriptor = ::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    const sockaddr_in address = make_address(0);
    if (::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      std::abort();
    }
    requests_.push_back({.fd = descriptor, .events = POLLIN});
    endpoints_.push_back(endpoint);
    return descriptor;
  }

  /// Like a NAT, reuses the oldest socket: thousands of starts would exhaust the host's ports.
  int find_or_open_upstream(Link& link, std::uint16_t gateway_port) {
    for (const std::size_t index : link.upstreams) {
      if (endpoints_[index].gateway_port == gateway_port) {
        return requests_[index].fd;
      }
    }
    if (link.upstreams.size() < kMaxUpstreamCount) {
      link.upstreams.push_back(requests_.size());
      return open_socket({&link, gateway_port});
    }
    std::ranges::rotate(link.upstreams, link.upstreams.begin() + 1);
    endpoints_[link.upstreams.back()].gateway_port = gateway_port;
    return requests_[link.upstreams.back()].fd;
  }

  /// Each command is one atomic write, and the buffer is as large as a pipe.
  bool read_commands() {
    const ssize_t size = ::read(STDIN_FILENO, buffer_.data(), buffer_.size());
    std::istringstream input(buffer_.substr(0, std::max<ssize_t>(size, 0)));
    for (std::size_t index = 0; input >> index;) {
      Link& link = links_.at(index);
      input >> link.target_port >> link.up_loss >> link.down_loss >> link.max_delay_ms >>
          link.damage >> link.reply_loss;
    }
    return size > 0;
  }

  bool receive_datagram(int descriptor, Endpoint source) {
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    const ssize_t size = ::recvfrom(descriptor, buffer_.data(), buffer_.size(), 0,
                                    reinterpret_cast<sockaddr*>(&address), &address_size);
    if (size <= 0) {
      return false;
    }
    Link& link = *source.link;
    Datagram datagram{link.descriptor, source, buffer_.substr(0, size)};
    if (datagram.bytes.find(kPlaintextMarker) != std::string::npos) {
      write_record("plaintext");
    }
    if (source.gateway_port == 0) {
      datagram.descriptor = find_or_open_upstream(link, ntohs(address.sin_port));
    }
    if (is_attach_reply(datagram.bytes) && random_() % 100 < link.reply_loss) {
      return true;
    }
    if (random_() % 100 >= (source.gateway_port == 0 ? link.up_loss : link.down_loss)) {
      queue_datagram(link, std::move(datagram));
    }
    return true;
  }

  void queue_datagram(const Link& link, Datagram datagram) {
    const auto draw_due_time = [&] {
      return read_clock() +
             static_cast<std::int64_t>(random_() % (link.max_delay_ms * 1000 + 1)) * 1000;
    };
    if (random_() % 100 < link.damage) {
      queue_.emplace(draw_due_time(), datagram);
    }
    if (random_() % 100 < link.damage) {
      datagram.bytes[random_() % datagram.bytes.size()] ^= 1;
    }
    queue_.emplace(draw_due_time(), std::move(datagram));
  }

  void send_due_datagrams() {
    const std::int64_t now = read_clock();
    for (; !queue_.empty() && queue_.begin()->first <= now; queue_.erase(queue_.begin())) {
      const auto& [descriptor, destination, bytes] = queue_.begin()->second;
      const sockaddr_in address = make_address(
          destination.gateway_port != 0 ? destination.gateway_port : destination.link->target_port);
      if (address.sin_port != 0) {
        ::sendto(descriptor, bytes.data(), bytes.size(), 0,
                 reinterpret_cast<const sockaddr*>(&address), sizeof(address));
      }
    }
  }

  std::mt19937_64 random_;
  std::vector<Link> links_;
  /// Standard input, then the sockets.
  std::vector<pollfd> requests_{{.fd = STDIN_FILENO, .events = POLLIN}};
  std::vector<Endpoint> endpoints_{{}};
  std::multimap<std::int64_t, Datagram> queue_;
  std::string buffer_ = std::string(64_KiB, '\0');
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  audit::Relay(std::stoull(arguments.at(0)), std::stoull(arguments.at(1))).run_until_end_of_input();
}
