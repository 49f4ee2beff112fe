// Decides when a connection leaves a silent receiver. See journal/failover-policy.md.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// Silence after which a connection that has a standby leaves its receiver.
inline constexpr Duration kFailoverSilence = 500ms;
/// Neither pauses nor waits delay the first failover by more than this.
inline constexpr Duration kMaxSuspicionTime = 3s;

/// A connection leaves a receiver that is silent for longer than its recent pauses explain.
class FailoverPolicy {
 public:
  /// An attachment that ends sooner raises the backoff of the next move or return.
  static constexpr Duration kStableAttachmentTime = 15s;

  /// Returns for how long a receiver may be silent although another answers.
  static Duration get_suspicion_time(Duration recurring_pause);
  /// Returns the silence after which the connection leaves. With `is_confirmed`, FailoverDetector
  /// has found that another receiver answers.
  Duration get_max_silence(Duration recurring_pause, bool is_confirmed) const;
  /// Returns whether silence has ended an attachment since the latest `record_progress`.
  bool has_left_silent_receiver() const { return silence_count_ != 0; }
  void record_silence() { ++silence_count_; }
  void record_progress() { silence_count_ = 0; }

 private:
  /// Counts the attachments that silence has ended since the last outcome.
  std::uint32_t silence_count_ = 0;
};

}  // namespace pullwire
