// The sessions of one shard.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "receiver/session/receiver_session.hpp"

namespace pullwire {

class SessionTable {
 public:
  explicit SessionTable(ShardContext& context) : context_(context) {}

  auto begin() const { return sessions_.begin(); }
  auto end() const { return sessions_.end(); }
  std::size_t size() const { return sessions_.size(); }
  ReceiverSession* find_session(std::uint32_t number);

  struct OpenedSession {
    ReceiverSession* session = nullptr;
    std::uint64_t first_window = 0;
  };
  Result<OpenedSession> open_session(Instant now, SenderRecord& sender, AuthenticatedPeer peer);
  /// Queues a close frame with `error` and destroys the session.
  void end_session(Instant now, ReceiverSession& session, const Error& error);
  /// For a session that its sender has not been told of.
  void remove_session(Instant now, ReceiverSession& session);
  /// Ends each session for which `check` fails.
  void check_sessions(Instant now, const std::function<Status(ReceiverSession&)>& check);
  void take_close_packets(TransmitQueue& output) { output.move_datagrams(close_packets_); }

  /// Overlaps the cache misses that the handling of `datagrams` would take one by one.
  void prefetch_sessions(std::span<const Datagram> datagrams);

 private:
  struct CacheEntry {
    std::uint32_t number = 0;
    ReceiverSession* session = nullptr;
  };

  CacheEntry& get_cache_entry(std::uint32_t number) { return cache_[number & (cache_.size() - 1)]; }
  /// Frees a session slot of the sender name, or returns why there is none.
  Status limit_sessions(Instant now, SenderRecord& sender);

  ShardContext& context_;
  std::unordered_map<std::uint32_t, std::unique_ptr<ReceiverSession>> sessions_;
  /// Results of `find_session`, by the low bits of the number. A lookup in `sessions_` takes three
  /// dependent cache misses. The size is a power of two.
  std::vector<CacheEntry> cache_{1};
  std::vector<const ReceiverSession*> prefetched_sessions_;
  TransmitQueue close_packets_;
};

}  // namespace pullwire
