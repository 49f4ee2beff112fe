// Decides which voluntary moves a shard admits. See journal/move-admission.md.
#pragma once

#include <optional>

#include "wire/move_request.hpp"

namespace pullwire {

/// The state of the receiver that a decision depends on.
struct ReceiverLoad {
  DelayReport delays;
  /// See DelayReporter::get_peak_stall_time.
  Duration peak_stall_time{};
  /// See DelayReporter::is_idle.
  bool is_idle = false;
  /// How long a request to the shared store takes, or 0 if that is not known.
  Duration store_time{};
  /// The present link estimate and what arrives, in bytes per second, over all shards.
  double link_rate = 0;
  double delivery_rate = 0;
  /// See ShardContext::socket_wait.
  Duration socket_wait{};
  bool is_memory_open = true;
  std::uint32_t shard_count = 1;
};

/// The waits and rates show the effect of a move only after a *settling time*. Each admitted move
/// therefore reserves a part of that time, and no move is admitted while all of it is reserved.
class MoveAdmission {
 public:
  /// Call it at regular intervals.
  void add_sample(Instant now, const ReceiverLoad& load);
  /// Returns nothing if the move is admitted, and otherwise when its sender may ask again.
  std::optional<Duration> admit_move(Instant now, const MoveRequest& request,
                                     const ReceiverLoad& load);

 private:
  /// Returns by how much a request to the store exceeds its base time and usual variation.
  Duration get_store_queue_time(const ReceiverLoad& load) const;
  /// Returns whether no queue stands in front of the link, the memory, the application or the
  /// store.
  bool has_spare_capacity(const MoveRequest& request, const ReceiverLoad& load) const;
  /// Returns whether `load` rules out moves of `request.kind`.
  bool is_too_busy(const MoveRequest& request, const ReceiverLoad& load) const;
  /// Returns whether the previous move is too recent for a store that has a queue.
  bool exceeds_store_share(Instant now, const MoveRequest& request, const ReceiverLoad& load) const;

  Instant sample_time_;
  /// The smoothed `ReceiverLoad::delivery_rate`.
  double delivery_rate_ = 0;
  /// The peak wait and the store's time without a queue. Each is a minimum that rises slowly.
  /// They start low, because the first samples may already include a queue.
  Duration base_wait_ = kSlowWait;
  Duration base_store_time_ = 100ms;
  /// A decaying maximum, since a saturated store also answers some requests at once.
  Duration peak_store_time_{};
  Instant reservation_end_time_;
  /// When the latest move was admitted.
  Instant admission_time_ = Instant::min();
};

}  // namespace pullwire
