// The receipts of all senders in memory, and their encoding in log frames.
#pragma once

#include <deque>
#include <map>
#include <tuple>
#include <unordered_map>

#include "pullwire/receipts.hpp"
#include "store/log_frame.hpp"

namespace pullwire {

/// The arguments of one call of `ReceiptStore::commit_receipts`.
struct ReceiptChanges {
  std::span<const Receipt> receipts;
  std::span<const ReceiptCompaction> compactions;
};

void encode_receipt_changes(const ReceiptChanges& changes, FrameBody& body);

/// Not thread-safe.
class ReceiptTable {
 public:
  void apply_changes(const ReceiptChanges& changes);
  /// A ReplayCallback.
  void replay_frame(FrameKind kind, ByteReader& body);

  /// Writes records that rebuild this table.
  void encode_state(FrameBody& body) const;
  /// Returns about how many bytes `encode_state` writes.
  std::uint64_t estimate_encoded_size() const { return encoded_size_; }

  /// Sorted by stream identifier and sequence.
  std::vector<Receipt> find_receipts(const std::string& sender_name) const;
  std::map<std::string, std::vector<Receipt>> export_senders() const;

 private:
  /// The stream, and the begin and end of the sequences.
  using Key = std::tuple<StreamId, std::uint64_t, std::uint64_t>;

  /// Most receipts are erased by the next compaction, so only its survivors enter the tree.
  struct SenderEntries {
    std::map<Key, Receipt> sorted;
    /// May repeat a key.
    std::deque<Receipt> appended;
  };

  static Key get_key(const Receipt& receipt);
  void insert_receipt(const Receipt& receipt);
  void erase_receipts(const std::string& sender_name, const StreamId& stream_id,
                      std::uint64_t below);

  std::unordered_map<std::string, SenderEntries> senders_;
  std::uint64_t encoded_size_ = 0;
};

}  // namespace pullwire
