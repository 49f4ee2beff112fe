// Finds the messages that may be the cause of a connection's losing one receiver after another.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

namespace pullwire {

/// An *interruption* is the end of an attachment whose receiver has fallen silent or restarted. A
/// message is a suspect once it has been announced before three in a row, between which the first
/// pending message has stayed the same. See SuspectIsolator.
class InterruptionTracker {
 public:
  /// `first_sequence` is the first pending one, and none from `end_sequence` on was announced.
  void record_interruption(std::uint64_t first_sequence, std::uint64_t end_sequence) {
    if (first_sequence != first_sequence_) {
      end_sequences_ = {};
    }
    first_sequence_ = first_sequence;
    std::shift_left(end_sequences_.begin(), end_sequences_.end(), 1);
    end_sequences_.back() = end_sequence;
    suspect_end_ = std::max(suspect_end_, end_sequences_.front());
  }

  /// Returns the end of the suspects, unless none is pending.
  std::optional<std::uint64_t> find_suspect_end(std::uint64_t first_sequence) const {
    return first_sequence < suspect_end_ ? std::optional(suspect_end_) : std::nullopt;
  }

 private:
  std::uint64_t first_sequence_ = 0;
  /// Of the latest interruptions with `first_sequence_`, the oldest first.
  std::array<std::uint64_t, 3> end_sequences_{};
  std::uint64_t suspect_end_ = 0;
};

}  // namespace pullwire
