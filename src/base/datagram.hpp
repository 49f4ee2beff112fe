// How datagrams enter and leave the protocol core.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace pullwire {

/// The largest UDP payload that the core sends or accepts.
inline constexpr std::size_t kMaxDatagramSize = 8952;
/// The UDP payload size that every path must carry.
inline constexpr std::size_t kBaseDatagramSize = 1200;

/// One received UDP payload. The core decrypts `bytes` in place.
struct Datagram {
  Route route;
  std::span<std::byte> bytes;
  /// When the host received it; earlier than `now` if it waited in a socket buffer.
  Instant arrival_time;
};

/// Datagrams for one route, back to back. All but the last have `segment_size` bytes.
struct Transmit {
  Route route;
  std::size_t offset = 0;
  std::size_t size = 0;
  std::size_t segment_size = 0;
  /// Whether one of them asks for a reply on this route.
  bool has_probe = false;
};

/// The back-pressure of a route whose transport has a congestion controller of its own.
struct SendState {
  /// Whether the socket takes more data. The core is polled when this becomes true.
  bool is_writable = false;
  /// In bytes per second. The default is an initial window per 50 ms.
  double rate = 240'000;
  /// When all that was written is expected to have left the host.
  Instant drain_time;
};

/// Collects outgoing datagrams, merging consecutive ones into batches that fit one UDP_SEGMENT
/// send. Storage is reused after `clear`.
class TransmitQueue {
 public:
  /// Returns space for one datagram, valid until the next call of any method.
  std::span<std::byte> reserve_datagram(std::size_t capacity);
  /// Queues the first `size` bytes of the reserved space.
  /// With `is_separate`, the datagram is merged with no other, as an MTU probe requires.
  void commit_datagram(const Route& route, std::size_t size, bool is_separate = false);
  /// Sets `Transmit::has_probe` for the last datagram.
  void mark_probe() { transmits_.back().has_probe = true; }
  /// Datagrams of different classes share no batch, as a router may judge one by its first
  /// datagram.
  void set_batch_class(std::uint8_t batch_class) {
    is_last_open_ &= batch_class_ == batch_class;
    batch_class_ = batch_class;
  }
  void push_datagram(const Route& route, std::span<const std::byte> bytes);
  /// Appends and clears `source`.
  void move_datagrams(TransmitQueue& source);

  std::span<const Transmit> get_transmits() const { return transmits_; }
  std::span<const std::byte> get_bytes(const Transmit& transmit) const {
    return std::span(storage_).subspan(transmit.offset, transmit.size);
  }
  std::size_t get_byte_count() const { return used_size_; }
  void clear();

 private:
  std::vector<std::byte> storage_;
  std::size_t used_size_ = 0;
  std::vector<Transmit> transmits_;
  bool is_last_open_ = false;
  std::uint8_t batch_class_ = 0;
};

}  // namespace pullwire
