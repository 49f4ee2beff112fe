// The bytes of one message as they arrive, directly or through repair frames.
#pragma once

#include <span>
#include <vector>

#include "budget/memory_ledger.hpp"
#include "wire/erasure_code.hpp"
#include "wire/frames.hpp"

namespace pullwire {

class PartialMessage {
 public:
  /// `payload` and `memory` must outlive the object. A repair row is kept only if `memory` has
  /// room.
  PartialMessage(std::span<std::byte> payload, MemoryLedger& memory)
      : payload_(payload), repair_memory_(memory) {}

  /// Returns false if `frame` contradicts earlier ones, the message has too many gaps, or the
  /// whole payload does not match the checksum of its first frame.
  [[nodiscard]] bool add_frame(const DataFrame& frame);
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  std::uint64_t get_missing_bytes() const { return payload_.size() - received_bytes_; }
  bool is_complete() const {
    return has_frame_ && received_bytes_ == payload_.size() &&
           checksum_ == expected_checksum_.value_or(checksum_);
  }

 private:
  struct RepairBlock {
    Interval range;
    std::vector<RepairRow> rows;
  };

  void store_repair_row(const DataFrame& frame);
  /// Returns whether the block is no longer needed.
  bool try_recover(RepairBlock& block);

  std::span<std::byte> payload_;
  IntervalSet received_;
  std::uint64_t received_bytes_ = 0;
  bool has_frame_ = false;
  std::optional<std::uint32_t> expected_checksum_;
  /// The CRC-32C of the first `checksummed_size_` bytes, which no later frame overwrites.
  std::uint32_t checksum_ = 0;
  std::uint64_t checksummed_size_ = 0;
  std::vector<RepairBlock> repair_blocks_;
  ScopedReservation repair_memory_;
};

}  // namespace pullwire
