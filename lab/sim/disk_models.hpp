// What the oracle knows of the contents of an outbox and of a receipt store. Both are values: a
// snapshot of a disk copies its model, and a restore puts it back.
#pragma once

#include <memory>

#include "lab/sim/message_history.hpp"

namespace pullwire::sim {

struct OutboxModel {
  /// When a process of this outbox first reported each outcome.
  std::map<Tag, Duration> outcome_times;
};

struct StoredReceipt {
  Duration write_time{};
  /// Empty for the application's transaction, and for a receipt that only a read has shown.
  std::optional<ReceiverProcess> writer;
  /// False for Verdict::forgotten.
  bool has_verdict = false;
};

/// How a sender process created a stream.
struct StreamOrigin {
  Duration start_time{};
  WallTime wall_time;
};

using StreamOrigins = std::map<StreamId, StreamOrigin>;

/// An attach whose reply reached the sender.
struct Session {
  Duration start_time{};
  std::vector<StreamRange> streams;
};

struct StreamUse {
  Duration first_attach_time{};
  /// It was attached until at least the first of these times, and at most the second. An attach
  /// that no packet follows counts only for the second; the first begins at the stream's creation.
  Duration min_detach_time{};
  Duration max_detach_time{};
  /// The latest attach before which the store did not have it, or may have evicted it.
  Duration entry_time{};
  /// The sessions that had it while the store had no verdict of it.
  std::vector<std::shared_ptr<const Session>> early_sessions;
  bool has_verdict = false;
  /// Whether enough other streams were attached to evict it, and whether that was ever so.
  bool is_evictable = false;
  bool was_evictable = false;
  bool has_had_packet = false;
  /// Set by an attach for which `NameModel::is_suspect` holds, and cleared by a session of the
  /// process that created it. A copy of the outbox does not know what the original has accepted
  /// since.
  bool is_suspect = false;
};

/// The streams of one sender name that were attached to a store.
struct NameModel {
  std::map<StreamId, StreamUse> streams;
  Duration attach_time = Duration::min();

  void record_attach(std::span<const StreamRange> listed_streams, const StreamOrigins& origins,
                     Duration time, std::size_t kept_count);
  void record_use(std::span<const StreamRange> listed_streams, Duration packet_time,
                  Duration max_detach_time);
  void record_session(std::span<const StreamRange> listed_streams, Duration time);

  /// Whether an attach with `listed_streams` can show that its outbox lacks the message `id`.
  bool can_detect_absence(std::span<const StreamRange> listed_streams, const MessageId& id,
                          const StreamOrigins& origins) const;
  /// Returns the streams outside `listed_streams` that entered the store after one of those.
  std::vector<StreamId> list_later_streams(std::span<const StreamRange> listed_streams) const;
  /// Whether the store may take `stream_id` for an evicted stream: more than `kept_count` others
  /// were attached since it was created or last attached, or it was never attached and its wall
  /// time is no later than that of an older, evicted one.
  bool is_suspect(const StreamId& stream_id, const StreamOrigins& origins,
                  std::size_t kept_count) const;
};

struct StoreModel {
  /// Eviction removes none, so that a wrong eviction excuses nothing.
  std::map<Tag, StoredReceipt> receipts;
  /// By name index.
  std::map<std::uint32_t, NameModel> names;
  /// The aggregators whose receivers have attached senders to it.
  std::set<std::uint32_t> aggregators;
};

}  // namespace pullwire::sim
