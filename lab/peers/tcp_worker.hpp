// One thread of a TCP aggregator: it reads, decrypts, runs the application and acknowledges.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <stop_token>
#include <unordered_map>

#include "lab/load/aggregator_application.hpp"
#include "lab/peers/reassembler.hpp"
#include "lab/peers/tls_stream.hpp"
#include "wire/compression.hpp"

namespace pullwire::lab {

class TcpWorker;

/// What the workers of one aggregator share. Immutable once they run.
struct TcpServer {
  AggregatorApplication& application;
  Credentials credentials;
  UniqueDescriptor listener;
  std::vector<std::unique_ptr<TcpWorker>> workers;
};

/// Any worker accepts and shakes hands; all connections of a gateway then move to one worker.
class TcpWorker {
 public:
  static Result<std::unique_ptr<TcpWorker>> open(const TcpServer& server);
  TcpWorker(const TcpServer& server, UniqueDescriptor poller, UniqueDescriptor inbox_signal);

  void run_until(const std::stop_token& stop);
  /// Returns the most unconsumed bytes since the previous call. Thread-safe.
  std::uint64_t take_peak_bytes();

 private:
  struct Session {
    std::uint32_t gateway = 0;
    Reassembler reassembler;
    /// The stream that last brought a chunk is first.
    std::vector<TlsStream*> streams;
    std::vector<AckFrame> acks;
    bool has_output = false;
    bool is_paused = false;
  };
  struct Connection {
    std::unique_ptr<TlsStream> stream;
    /// Null during the handshake.
    Session* session = nullptr;
  };
  struct HeldMessage {
    AssembledMessage message;
    HandOver hand_over;
    Session* session;
  };

  void wait_and_read(Duration timeout);
  void accept_connection();
  Connection& add_connection(std::unique_ptr<TlsStream> stream);
  std::unique_ptr<TlsStream> remove_connection(int descriptor);
  void handle_readable(Connection& connection);
  bool has_free_memory() const;
  /// Without free memory, stops reading from a session that has no partial message, and returns
  /// false. Its data then waits in the kernel, and its window closes.
  bool admit_session(Session& session);
  void resume_session(Session& session);
  void dispatch_connection(std::unique_ptr<TlsStream> stream);
  void adopt_connections();
  /// Removes the connection if it has failed.
  void read_chunks(Connection& connection);
  /// Returns false if the chunk is malformed.
  bool read_chunk(TlsStream& stream, Session& session, const ChunkHeader& chunk);
  void hand_over_message(Session& session, AssembledMessage message, bool redelivered);
  void settle_ready_messages();
  void queue_ack(Session& session, const AckFrame& ack);
  void flush_acks();

  const TcpServer& server_;
  const Scenario& scenario_;
  std::uint32_t max_message_size_;
  UniqueDescriptor poller_;

  UniqueDescriptor inbox_signal_;
  std::mutex inbox_mutex_;
  std::vector<std::pair<std::uint32_t, std::unique_ptr<TlsStream>>> inbox_;

  std::unordered_map<int, Connection> connections_;
  std::map<std::uint32_t, Session> sessions_;
  std::vector<Session*> sessions_with_output_;
  std::deque<Session*> paused_sessions_;
  ConsumerQueue<HeldMessage> queue_;
  std::vector<std::byte> scratch_;
  std::vector<std::byte> discarded_;
  PayloadCodec codec_;

  /// Of the messages in `queue_`.
  std::uint64_t held_bytes_ = 0;
  /// The sum over the sessions' reassemblers.
  std::uint64_t reserved_bytes_ = 0;
  /// Of the messages in `queue_`, and the received part of the partial messages.
  std::atomic<std::uint64_t> unconsumed_bytes_{0};
  std::atomic<std::uint64_t> peak_bytes_{0};
};

}  // namespace pullwire::lab
