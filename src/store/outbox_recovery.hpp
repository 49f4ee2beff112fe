// Rebuilds an outbox's state from its journal, also from damaged frames.
#pragma once

#include "store/log_recovery.hpp"
#include "store/outbox_block.hpp"
#include "store/outbox_state.hpp"

namespace pullwire {

class OutboxRecovery {
 public:
  /// Both refer to this object.
  ReplayCallback get_replay_callback();
  SalvageCallback get_salvage_callback();

  /// Call it after the log has been read. If that found damage, adds it to the state's report and
  /// takes in the segment files that the journal no longer names. Returns the ids of the segment
  /// files that are not needed.
  Result<std::vector<std::uint64_t>> finish_recovery(Directory& directory,
                                                     const LogDescription& log);

  OutboxState& get_state() { return state_; }
  /// Returns whether a damaged frame of format 1 or 2 may have started a stream, so that the ids of
  /// pending messages may be wrong.
  bool has_uncertain_message_ids() const;

 private:
  void replay_frame(FrameKind kind, ByteReader& body);
  void salvage_range(FrameKind kind, const UniqueId& log_id, ByteSpan bytes);
  /// Returns false if `records` are malformed.
  bool apply_records(ByteSpan records, ByteSpan payloads);
  bool apply_block(const Block& block, ByteSpan bytes);
  Status adopt_segments(Directory& directory, const UniqueId& log_id,
                        std::span<const std::uint64_t> ids);

  OutboxState state_;
  bool has_checkpoint_ = false;
  bool has_legacy_frames_ = false;
  /// Set at damage that may have destroyed a StreamStart. By connection name, the first sequence of
  /// the next stream that is known.
  std::optional<std::map<std::string, std::uint64_t>> certain_sequences_;
};

/// Returns the ids of the segment files in `directory`.
Result<std::vector<std::uint64_t>> list_segments(Directory& directory);

}  // namespace pullwire
