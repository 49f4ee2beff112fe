// Rebuilds an outbox's state from its journal, also from damaged frames.
#pragma once

#include "store/log/log_recovery.hpp"
#include "store/outbox/outbox_block.hpp"
#include "store/outbox/outbox_state.hpp"

namespace pullwire {

class OutboxRecovery {
 public:
  /// Both refer to this object.
  ReplayCallback get_replay_callback();
  SalvageCallback get_salvage_callback();

  /// Call it after the log has been read. If that found damage, adds it to the state's report and
  /// takes in the segment files that the journal no longer names. Returns the ids of the segment
  /// files that are not needed. `random_id` is for sequences whose stream is lost.
  Result<std::vector<std::uint64_t>> finish_recovery(Directory& directory,
                                                     const LogDescription& log,
                                                     const StreamId& random_id);

  OutboxState& get_state() { return state_; }

 private:
  void replay_frame(FrameKind kind, ByteReader& body);
  void salvage_range(FrameKind kind, const UniqueId& log_id, ByteSpan bytes);
  /// Returns false if `records` are malformed.
  bool apply_records(ByteSpan records, ByteSpan payloads);
  bool apply_block(const Block& block, ByteSpan bytes);
  /// Notes that commits are missing before the next one.
  void mark_gap();
  void end_uncertain_range(const std::string& name, std::uint64_t end_sequence);
  void resolve_gaps(const StreamId& random_id);
  /// Returns the ids of the known segments that may have the only record of a stream.
  std::vector<std::uint64_t> list_uncertain_segments();
  /// Adds what the journal has lost of the latest snapshot in the segments `ids`.
  Status apply_latest_snapshot(Directory& directory, const UniqueId& log_id,
                               std::span<const std::uint64_t> ids);
  Status adopt_segments(Directory& directory, const UniqueId& log_id,
                        std::span<const std::uint64_t> ids);

  OutboxState state_;
  bool has_checkpoint_ = false;
  /// By connection name, the sequences that follow a gap and precede the next StreamStart. Their
  /// own may have been in the gap.
  std::map<std::string, IntervalSet> uncertain_sequences_;
  /// By connection name, where such a range has begun.
  std::map<std::string, std::uint64_t> uncertain_begins_;
};

/// Returns the ids of the segment files in `directory`.
Result<std::vector<std::uint64_t>> list_segments(Directory& directory);

}  // namespace pullwire
