// One TLS connection from a TCP gateway to an aggregator.
#pragma once

#include <poll.h>

#include <deque>
#include <memory>
#include <vector>

#include "lab/peers/frames.hpp"
#include "lab/peers/tcp_socket.hpp"
#include "lab/peers/tls_stream.hpp"

namespace pullwire::lab {

struct SubflowConfig {
  Credentials credentials;
  std::string server_name;
  Address remote;
  TcpOptions options;
  bool is_backup = false;
};

/// A chunk that TCP has not acknowledged yet.
struct SentChunk {
  ChunkHeader header;
  /// The stream offset after its record.
  std::uint64_t end_offset = 0;
  /// Estimated when it was written.
  Instant departure;
  Instant deadline;
};

class Subflow {
 public:
  explicit Subflow(SubflowConfig config) : config_(std::move(config)) {}

  /// Connects, or drops a failed connection and connects again after a delay.
  /// Returns true if it dropped one that had been established.
  bool recover_connection(Instant now);
  /// Returns when to call `recover_connection`, or kNever.
  Instant get_reconnect_time() const { return stream_ ? kNever : reconnect_time_; }

  pollfd get_poll_request() const;
  /// Handles `events` from poll() and appends the received frames to `acks`.
  void handle_events(short events, std::span<std::byte> scratch, std::vector<AckFrame>& acks);

  bool is_established() const { return stream_ && stream_->is_established(); }
  /// Whether the socket has taken everything so far.
  bool can_accept_chunk() const { return is_established() && !is_blocked_; }
  void write_chunk(const ChunkHeader& header, std::span<const std::byte> bytes);
  void flush_output();

  // The rest serves striping.

  /// Reads TCP_INFO, on which the following methods depend.
  void refresh_state(Instant now);
  /// Returns how long TCP needs to transmit the backlog and `size` more bytes.
  Duration estimate_departure(std::uint64_t size) const;
  /// Returns how long those bytes would take to arrive. A stall is expected to last as long again
  /// as it has so far.
  Duration estimate_arrival(std::uint64_t size, Instant now) const;
  /// Starts the reinjection timer of the chunk that was written last.
  void track_chunk(const ChunkHeader& header, Instant now);
  /// The tracked chunks, oldest first.
  std::deque<SentChunk>& get_sent_chunks() { return sent_chunks_; }
  bool has_acknowledged(const SentChunk& chunk) const {
    return chunk.end_offset <= state_.acknowledged_bytes;
  }
  /// The subflow is stalled until TCP acknowledges `chunk`.
  void mark_overdue(const SentChunk& chunk) { overdue_chunks_.push_back(chunk); }
  bool is_stalled() const { return !overdue_chunks_.empty(); }
  bool is_backup() const { return config_.is_backup; }

 private:
  SubflowConfig config_;
  std::unique_ptr<TlsStream> stream_;
  Instant reconnect_time_;
  bool was_established_ = false;
  bool is_blocked_ = false;

  TcpState state_;
  Instant next_restart_time_;
  /// The stream offset up to which TCP had transmitted at `refresh_state`.
  std::uint64_t transmitted_offset_ = 0;
  std::deque<SentChunk> overdue_chunks_;
  std::deque<SentChunk> sent_chunks_;
};

}  // namespace pullwire::lab
